package order

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// clockSlack is how far a front door's clock may be ahead of a checker's.
const clockSlack = time.Minute

// ChallengeTime returns how long an operator keeps trying a challenge, given its validator's
// time-out. That is one for the lookups, one for the visit, and time to wait for both.
func ChallengeTime(timeout time.Duration) time.Duration {
	return 2*timeout + max(timeout/3, 2*time.Second)
}

// A Check is a challenge for this operator to try, with CAA, within [ChallengeTime].
type Check struct {
	Authz  AuthzID
	Batch  uint64
	Name   string
	Method request.Method
	// Account is the account's ID, and Thumbprint that of its present key.
	Account, Thumbprint string
	Door                int // that asked first
}

// A Verdict is this operator's yes or final no on a finalized order.
type Verdict struct {
	Request request.ID
	request.Verdict
	// A yes also has the order, its account's ID, and the challenge by which each
	// name passed, or zero where that is no longer known.
	Order   mtc.Hash
	Account string
	Methods []request.Method
}

// checker is the state of an operator's own checks. It tries each challenge once.
type checker struct {
	trials   map[mtc.Hash]*trial
	putOff   []*Case // until the accounts or the order can be read
	recalls  map[mtc.Hash][]recall
	hearings map[mtc.Hash][]*hearing
	// By front door: what it has made this operator store, and its part of trying.
	spent    [policy.MaxOperator + 1]budget
	inFlight [policy.MaxOperator + 1]int
}

// A trial is an order of which some challenges are being tried.
type trial struct {
	terms      Terms
	thumbprint string
	byName     []attempt
	running    int
	parked     []*Case // whose verdicts wait for its end
}

type attempt struct {
	doors  policy.Set // that wait for its result; none unless it is running
	method request.Method
	payer  uint8 // the door that asked first
}

// consider answers a front door's request for a challenge, or begins to.
func (m *Machine) consider(door int, ask Ask) {
	ask = ask.Hashed(m.Policy)
	c, id := &m.checker, AuthzID{ask.Order, ask.Name}
	t := c.trials[id.Order]
	if t != nil && id.Name < len(t.byName) && t.byName[id.Name].doors.Has(door) {
		return
	}
	o, unread := m.order(id.Order)
	if t != nil {
		ask.Terms, ask.Thumbprint = t.terms, t.thumbprint
	} else if o != nil && ask.IsBrief() {
		ask = ask.With(o.Terms)
	}
	if id.Name >= len(ask.Terms.Names) { // The door will ask again, with the terms.
		m.answer(door, id, Result{})
		return
	}
	owner, err := m.vet(door, &ask.Terms, ask.Thumbprint)
	switch {
	case err != nil:
		m.answer(door, id, refusalOf(err, ask.Name))
	case t != nil && t.byName[id.Name].doors != 0:
		t.byName[id.Name].doors = t.byName[id.Name].doors.With(door)
	case o != nil && o.Results[id.Name].Tried:
		m.answer(door, id, o.Results[id.Name])
	case t != nil && len(t.parked) > 0, len(c.recalls[id.Order]) > 0: // A door could otherwise keep a verdict, and so a close, waiting.
		m.answer(door, id, Result{})
	case unread != nil && !errors.Is(unread, ErrUnknown), c.inFlight[door] >= maxTrying(m.Policy), c.spent[door].debt(m.Policy, m.now) >= periodsOfCredit:
		m.answer(door, id, Result{})
	default:
		cost := recordSize
		if t == nil && o == nil {
			cost += ask.Terms.size()
		}
		c.spent[door].spend(m.Policy, m.now, cost)
		c.begin(t, door, &ask)
		m.out.Checks = append(m.out.Checks, Check{id, ask.Terms.Batch, ask.Terms.Names[id.Name], ask.Method, owner.ID, owner.Thumbprint, door})
	}
}

// begin adds an attempt to an order's trial, which is nil if it has none yet.
func (c *checker) begin(t *trial, door int, ask *Ask) {
	if t == nil {
		t = &trial{terms: ask.Terms, thumbprint: ask.Thumbprint, byName: make([]attempt, len(ask.Terms.Names))}
		c.trials[ask.Order] = t
	}
	t.byName[ask.Name] = attempt{doors: policy.Set(0).With(door), method: ask.Method, payer: uint8(door)}
	t.running++
	c.inFlight[door]++
}

// vet checks that an order is in date and is door's, and returns its open account.
//
// It needs no signature of the client's. A pass shows that the site serves this
// order's token for this account's key, and is of no use without the account's
// signature on the finalize request.
func (m *Machine) vet(door int, t *Terms, thumbprint string) (account.Account, error) {
	if door != m.Self { // it made its own orders by the log, whatever its clock says
		if err := cmp.Or(m.checkDate(t), m.checkSalt(door, t)); err != nil {
			return account.Account{}, err
		}
	}
	owner, err := m.accountOf(t.Account, thumbprint, thumbprint)
	if err == nil && owner.Closed {
		err = account.ErrDeactivated
	}
	return owner, err
}

func (m *Machine) checkDate(t *Terms) error {
	switch {
	case t.Batch > m.Policy.OpenBatch(m.clock.Add(clockSlack)):
		return errors.New("the order is dated ahead")
	case !m.clock.Before(t.Expiry(m.Policy)):
		return errors.New("the order has expired")
	}
	return nil
}

// refusalOf returns the answer to an ask that was not tried, which is not stored.
// An honest front door with a right clock asks for nothing that is refused, so only
// a deactivation is the owner's doing.
func refusalOf(err error, name int) Result {
	switch {
	case errors.Is(err, errBehind):
		return Result{}
	case errors.Is(err, account.ErrDeactivated):
		return Result{Tried: true, Verdict: request.Refusal(request.Unauthorized, name, err.Error())}
	}
	return Result{Tried: true, Verdict: request.Refusal(request.ServerInternal, name, err.Error())}
}

func (m *Machine) answer(door int, id AuthzID, result Result) {
	a := Answer{Authz: id, Tried: result.Tried, Verdict: result.Verdict}
	if result.Passed() {
		a.Pass = m.passFor(id)
	}
	m.send(door, a)
}

// Checked takes the result of a [Check]. A ServerInternal means that this operator
// could not tell, and does not use up its one try.
func (m *Machine) Checked(id AuthzID, verdict request.Verdict) {
	t := m.checker.trials[id.Order]
	if t == nil || t.byName[id.Name].doors == 0 {
		return
	}
	tried := t.byName[id.Name]
	t.byName[id.Name] = attempt{}
	m.checker.inFlight[tried.payer]--
	var result Result
	if o, err := m.orderOrNew(id.Order, t.terms); err == nil && verdict.Problem != request.ServerInternal {
		result = Result{Tried: true, Verdict: verdict}
		if verdict.Yes() {
			result.Method = tried.method
		}
		m.setResult(o, id.Name, result)
		m.checker.spent[tried.payer].spend(m.Policy, m.now, len(verdict.Detail))
	}
	for door := range tried.doors.All() {
		m.answer(door, id, result)
	}
	if t.running--; t.running == 0 {
		delete(m.checker.trials, id.Order)
		for _, c := range t.parked {
			m.Judge(c)
		}
	}
}

// Judge asks for the verdict on a request. Each call leads to one [Verdict], sooner or later.
func (m *Machine) Judge(c *Case) {
	verdict := Verdict{Request: c.id, Order: c.Order}
	o, err := m.orderOrNew(c.Order, c.terms)
	if err != nil {
		m.checker.putOff = append(m.checker.putOff, c)
		return
	}
	verdict.Account, err = m.admit(o, c)
	switch {
	case errors.Is(err, errBehind):
		m.checker.putOff = append(m.checker.putOff, c)
		return
	case errors.Is(err, account.ErrReplaced) && !c.heard:
		m.callWitnesses(o, c)
		return
	case err != nil:
		verdict.Verdict = request.Refusal(request.Unauthorized, 0, err.Error())
	case m.checker.trials[c.Order] != nil: // as at an operator that the front door did not wait for
		t := m.checker.trials[c.Order]
		t.parked = append(t.parked, c)
		return
	default:
		if verdict.Verdict = m.verdictOn(o, c.passes); verdict.Problem == request.ServerInternal && m.recallPass(c) {
			return
		}
		for _, result := range o.Results {
			verdict.Methods = append(verdict.Methods, result.Method)
		}
	}
	m.out.Verdicts = append(m.out.Verdicts, verdict)
}

// admit finalizes an order with a key, if the request's signer acts for the account
// now, or is known to have then, and the order has no other. Two quorums share an honest operator, so at most
// one key gets a certificate. It returns the account's ID.
func (m *Machine) admit(o *Order, c *Case) (string, error) {
	owner, err := m.accountOf(o.Account, c.Thumbprint, c.Signer)
	if err := cmp.Or(err, c.untraced); err != nil {
		return "", err
	}
	// A change of key leaves the orders that were finalized before it.
	if err := owner.Allows(c.Signer); err != nil && (!c.Renews && !c.early || owner.Closed) {
		return "", err
	}
	if err := m.finalize(o, c.keyHash, min(NextBatch(m.Log), max(c.FirstChance, o.Batch))); err != nil {
		return "", err
	}
	if len(o.Passes) == 0 { // for a client that repeats its finalize here
		m.edit(o).Passes = slices.Clone(c.passes)
	}
	return owner.ID, nil
}

// finalize gives an order its key, unless it has one. From then on this operator can
// answer the order's polls.
func (m *Machine) finalize(o *Order, keyHash mtc.Hash, due uint64) error {
	if !o.IsFinalized() {
		o = m.edit(o)
		o.KeyHash, o.Due = keyHash, due
	}
	if o.KeyHash != keyHash {
		return ErrOtherKey
	}
	return nil
}

// verdictOn returns a yes or a final no: by now the client has taken its
// responses down. A yes is as old as its oldest check. If only this operator's pass
// is left of one, it dates from the opening of the order's batch.
func (m *Machine) verdictOn(o *Order, passes Passes) request.Verdict {
	// The pass beats a failure, which can only be a second try after a lost disk.
	lacking := slices.IndexFunc(o.Results, func(r Result) bool { return !r.Passed() })
	if lacking >= 0 && !m.gave(passes.of(m.Policy, m.Self), o.ID, len(o.Names)) {
		name := slices.IndexFunc(o.Results, Result.Failed)
		if name < 0 {
			return request.Refusal(request.ServerInternal, lacking, "this operator has no result for the challenge: it was down or was not asked")
		}
		verdict := o.Results[name].Verdict
		verdict.Final, verdict.Name = true, uint8(name)
		return verdict
	}
	yes := request.Verdict{Checked: o.Results[0].Verdict.Checked}
	for _, result := range o.Results {
		yes.Checked = min(yes.Checked, result.Verdict.Checked)
	}
	if yes.Checked == 0 {
		yes.Checked = m.Policy.Close(o.Batch).Add(-m.Policy.Period - clockSlack).Unix()
	}
	return yes
}

func (m *Machine) reviewChecker() {
	c := &m.checker
	// Each may wait for another account, and there may be too many to look at all in vain.
	const mostInVain = 1024
	for n, inVain := len(c.putOff), 0; n > 0 && inVain < mostInVain; n-- {
		first := c.putOff[0]
		c.putOff[0], c.putOff = nil, c.putOff[1:]
		left := len(c.putOff)
		m.Judge(first)
		inVain += len(c.putOff) - left
	}
}
