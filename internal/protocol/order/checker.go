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
	trying map[AuthzID]*attempt
	putOff []*Case // until the accounts or the order can be read
	// By front door: what it has made this operator store, and its part of trying.
	spent    [policy.MaxOperator + 1]budget
	inFlight [policy.MaxOperator + 1]int
}

type attempt struct {
	terms  Terms
	method request.Method
	payer  int        // the door that asked first
	doors  policy.Set // that wait for its result
	parked []*Case    // whose verdicts do
}

// consider answers a front door's request for a challenge, or begins to.
func (m *Machine) consider(door int, ask Ask) {
	_, order, thumbprint := ask.Hashed(m.Policy)
	id := AuthzID{order, ask.Name}
	running := m.checker.trying[id]
	if running != nil && running.doors.Has(door) {
		return
	}
	owner, err := m.vet(door, &ask.Terms, thumbprint)
	if err != nil {
		m.answer(door, id, refusalOf(err, ask.Name))
		return
	}
	if running != nil {
		running.doors = running.doors.With(door)
		return
	}
	o, first, err := m.orderToTry(id.Order, ask.Terms)
	switch c := &m.checker; {
	case err == nil && o.Results[id.Name].Tried:
		m.answer(door, id, o.Results[id.Name])
	case err != nil || c.inFlight[door] >= maxTrying || c.spent[door].debt(m.Policy, m.now) >= periodsOfCredit:
		m.answer(door, id, Result{})
	default:
		c.spent[door].spend(m.Policy, m.now, o.costOfTry(first))
		c.inFlight[door]++
		if first && o.IsLong() {
			m.edit(o) // so that its tries share one copy of its terms, and pay for one
		}
		c.trying[id] = &attempt{terms: o.Terms, method: ask.Method, payer: door, doors: policy.Set(0).With(door)}
		m.out.Checks = append(m.out.Checks, Check{id, o.Batch, o.Names[id.Name], ask.Method, owner.ID, owner.Thumbprint, door})
	}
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
	owner, err := m.accountOf(t.Account, thumbprint)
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

// orderToTry returns the order that is asked about, and whether it is new here.
func (m *Machine) orderToTry(id mtc.Hash, t Terms) (o *Order, first bool, err error) {
	if o, err = m.order(id); errors.Is(err, ErrUnknown) {
		return newOrder(id, t), true, nil
	}
	return o, false, err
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
	tried := m.checker.trying[id]
	if tried == nil {
		return
	}
	delete(m.checker.trying, id)
	m.checker.inFlight[tried.payer]--
	var result Result
	if o, err := m.orderOrNew(id.Order, tried.terms); err == nil && verdict.Problem != request.ServerInternal {
		result = Result{Tried: true, Verdict: verdict}
		if verdict.Yes() {
			result.Method = tried.method
		}
		o = m.edit(o)
		o.Results[id.Name] = result
		m.checker.spent[tried.payer].spend(m.Policy, m.now, o.costOfDetails(id.Name))
	}
	for door := range tried.doors.All() {
		m.answer(door, id, result)
	}
	for _, c := range tried.parked {
		m.Judge(c)
	}
}

// Judge asks for the verdict on a request. Each call leads to one [Verdict], sooner or later.
func (m *Machine) Judge(c *Case) {
	verdict := Verdict{Request: c.id, Order: c.Order}
	o, err := m.order(c.Order)
	if errors.Is(err, ErrUnknown) {
		o = newOrder(c.Order, TermsOf(c.request))
	} else if err != nil {
		m.checker.putOff = append(m.checker.putOff, c)
		return
	}
	verdict.Account, err = m.admit(o, c)
	switch {
	case errors.Is(err, errBehind):
		m.checker.putOff = append(m.checker.putOff, c)
		return
	case err != nil:
		verdict.Verdict = request.Refusal(request.Unauthorized, 0, err.Error())
	case m.park(c):
		return
	default:
		verdict.Verdict = m.verdictOn(o, c.passes)
		for _, result := range o.Results {
			verdict.Methods = append(verdict.Methods, result.Method)
		}
	}
	m.out.Verdicts = append(m.out.Verdicts, verdict)
}

// admit finalizes an order with a key, if the request's signer acts for the account
// now and the order has no other. Two quorums share an honest operator, so at most
// one key gets a certificate. It returns the account's ID.
func (m *Machine) admit(o *Order, c *Case) (string, error) {
	owner, err := m.accountOf(o.Account, c.Thumbprint)
	if err := cmp.Or(err, c.untraced); err != nil {
		return "", err
	}
	if err := owner.Allows(c.signer); err != nil {
		return "", err
	}
	if err := m.finalize(o, c.keyHash, NextBatch(m.Log)); err != nil {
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

// park sets a request aside if one of its challenges is still being tried, as at an
// operator that the front door did not wait for.
func (m *Machine) park(c *Case) bool {
	for name := range c.request.Names {
		if running := m.checker.trying[AuthzID{c.Order, name}]; running != nil {
			running.parked = append(running.parked, c)
			return true
		}
	}
	return false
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
