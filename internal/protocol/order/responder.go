package order

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// clockSlack is how far a front door's clock may be ahead of a responder's.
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
	Names  int // that its order has
	Method request.Method
	// Account is the account's ID, and Thumbprint that of its present key.
	Account, Thumbprint string
	// Former are thumbprints that it has had since the order was made. The response may have been put up under any.
	Former []string
	Door   int // that asked first
}

// formerKeys returns [Check.Former]. Each may cost a visit, so they are only the order's own and the last before the present one.
func formerKeys(owner *account.Account, ordering string) []string {
	if owner.Thumbprint == ordering || !owner.Had(ordering) {
		return nil
	}
	return slices.Compact([]string{owner.Changes[len(owner.Changes)-1].Thumbprint, ordering})
}

// responder is the state of an operator's own checks. It tries each challenge once.
type responder struct {
	trials map[mtc.Hash]*trial
	// By front door: what it has made this operator store, and its part of trying.
	spent    [policy.MaxOperator + 1]credit
	inFlight [policy.MaxOperator + 1]int
}

// A trial is an order of which some challenges are being tried.
type trial struct {
	terms      Terms
	thumbprint string
	byName     []attempt
	running    int
}

type attempt struct {
	doors  policy.Set // that wait for its result; none unless it is running
	method request.Method
	payer  uint8 // the door that asked first
	// postponed says that it is past its deadline, which each repeated question is told.
	postponed bool
}

// consider answers a front door's request for a challenge, or begins to.
func (m *Machine) consider(door int, ask Ask) {
	ask = ask.Hashed(m.Policy)
	c, id := &m.responder, AuthzID{ask.Order, ask.Name}
	t := c.trials[id.Order]
	if t != nil && id.Name < len(t.byName) && t.byName[id.Name].doors.Has(door) {
		if t.byName[id.Name].postponed {
			m.send(door, Postponed{id})
		}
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
	case unread != nil && !errors.Is(unread, ErrUnknown), c.inFlight[door] >= maxTrying(m.Policy), c.spent[door].debt(m.Policy, m.now) >= periodsOfCredit:
		m.answer(door, id, Result{})
	default:
		cost := recordSize
		if t == nil && o == nil {
			cost += ask.Terms.size()
		}
		c.spent[door].spend(m.Policy, m.now, cost)
		c.begin(t, door, &ask)
		m.out.Checks = append(m.out.Checks, Check{id, ask.Terms.Batch, ask.Terms.Names[id.Name], len(ask.Terms.Names), ask.Method, owner.ID, owner.Thumbprint, formerKeys(&owner, ask.Thumbprint), door})
	}
}

// begin adds an attempt to an order's trial, which is nil if it has none yet.
func (c *responder) begin(t *trial, door int, ask *Ask) {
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

var errExpired = errors.New("the order has expired")

func (m *Machine) checkDate(t *Terms) error {
	switch {
	case t.Batch > m.Policy.OpenBatch(m.clock.Add(clockSlack)):
		return errors.New("the order is dated ahead")
	case !m.clock.Before(t.Expiry(m.Policy)):
		return errExpired
	}
	return nil
}

// MetExpiry reports whether a name of the order was concluded after its expiry, and some operator had refused it for that.
func (o *Order) MetExpiry(p *policy.Policy, name int) bool {
	a := o.Authzs[name]
	return a.At >= o.Expiry(p).Unix() && slices.ContainsFunc(a.Results, func(r OperatorResult) bool { return r.Detail == errExpired.Error() })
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

func isFinding(v request.Verdict) bool {
	return v.Problem != request.ServerInternal || v.Detail == verdict.LostAnswer
}

// Postpone takes the news that a [Check] is past its deadline, and waits for a host that throttles.
func (m *Machine) Postpone(id AuthzID) {
	if t := m.responder.trials[id.Order]; t != nil && t.byName[id.Name].doors != 0 {
		t.byName[id.Name].postponed = true
		m.sendAll(t.byName[id.Name].doors, Postponed{id})
	}
}

// Checked takes the result of a [Check]. A ServerInternal means that this operator
// could not tell, and does not use up its one try, unless the front door can.
func (m *Machine) Checked(id AuthzID, verdict request.Verdict) {
	t := m.responder.trials[id.Order]
	if t == nil || t.byName[id.Name].doors == 0 {
		return
	}
	tried := t.byName[id.Name]
	t.byName[id.Name] = attempt{}
	m.responder.inFlight[tried.payer]--
	var result Result
	if o, err := m.orderOrNew(id.Order, t.terms); err == nil && isFinding(verdict) {
		result = Result{Tried: true, Verdict: verdict, GivenUp: o.Results[id.Name].GivenUp}
		if verdict.Yes() {
			result.Method = tried.method
		}
		m.setResult(o, id.Name, result)
		m.responder.spent[tried.payer].spend(m.Policy, m.now, len(verdict.Detail))
	}
	for door := range tried.doors.All() {
		m.answer(door, id, result)
	}
	if t.running--; t.running == 0 {
		delete(m.responder.trials, id.Order)
	}
}
