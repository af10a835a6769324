package native

import (
	"cmp"
	"time"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// keepTime outlasts a request's way into the log, and its owner's calls at other doors.
	keepTime = 10 * time.Minute
	// perResult is the memory of a result, less its detail.
	perResult = 192
	// turnPatience is how long a check may go with no verdict in one door's turn, before it waits in another asker's too.
	turnPatience = 5 * time.Second
)

// A Check is this operator's own validation of a request.
type Check struct {
	ID      request.ID
	Request *request.Request
	Door    int        // the first to ask, which pays for its evidence
	Others  policy.Set // the later askers in whose turns it is to wait too

	// Runner is for whoever runs the check.
	Runner any

	askers  policy.Set
	passing *request.Verdict // its no so far
	began   time.Duration
}

// A result is the last verdict of a check. It stays while any door that has asked pays for it,
// so that none can push out another's.
type result struct {
	id      request.ID
	keepers policy.Set
	until   time.Duration
	verdict request.Verdict
}

func (r *result) size() int { return perResult + len(r.verdict.Detail) }

// An account is what one door has at this operator.
type account struct {
	door     int
	checking footprint
	kept     []*result // oldest first
	bytes    int       // of those
}

type responder struct {
	// Rations has the doors' shares of the disk, on which each pass leaves evidence. It may be nil.
	Rations *ration.Ledger

	checks   map[request.ID]*Check
	results  map[request.ID]*result
	accounts []*account
}

func newResponder() responder {
	return responder{checks: map[request.ID]*Check{}, results: map[request.ID]*result{}}
}

func (c *responder) account(door int) *account {
	for _, a := range c.accounts {
		if a.door == door {
			return a
		}
	}
	c.accounts = append(c.accounts, &account{door: door})
	return c.account(door)
}

// Pass returns this operator's own result on a request, for its endorsement.
func (m *Machine) Pass(id request.ID) verdict.Fact {
	if r := m.result(id); r != nil {
		return verdict.Of(r.verdict)
	}
	return verdict.Fact{}
}

// Forget drops this operator's result on a request, as a restart does. The next door to ask has it checked again.
func (m *Machine) Forget(id request.ID) { delete(m.results, id) }

// Begun reports whether some door has had this operator check a request.
func (m *Machine) Begun(id request.ID) bool { return m.checks[id] != nil || m.result(id) != nil }

func (m *Machine) result(id request.ID) *result {
	if r := m.results[id]; r != nil && m.now < r.until {
		return r
	}
	return nil
}

// asked has one check answer every door.
func (m *Machine) asked(door int, a Ask) {
	if r := m.result(a.ID); r != nil {
		m.keep(door, r)
		m.send(only(door), Answer{a.ID, r.verdict})
		return
	}
	c := m.checks[a.ID]
	if c == nil {
		c = &Check{ID: a.ID, Request: needed(a.Request), Door: door, began: m.now}
	}
	if !c.askers.Has(door) {
		if excuse := m.excuse(door, c.Request); excuse != "" {
			m.send(only(door), Answer{a.ID, request.Verdict{Problem: request.ServerInternal, Detail: excuse}})
			return
		}
		m.join(door, c)
	}
	if c.passing != nil {
		m.send(only(door), Answer{a.ID, *c.passing})
	} else if m.now-c.began >= turnPatience && door != c.Door && !c.Others.Has(door) {
		c.Others, m.out.Shared = c.Others.With(door), append(m.out.Shared, c)
	}
}

// needed returns what a verdict needs of a request, in memory of its own. Only that on an ACME revocation reads the proof.
func needed(r *request.Request) *request.Request {
	if r.Method == request.ACME || len(r.Proof) == 0 {
		return r
	}
	unsigned := *r
	unsigned.Proof = nil
	copied, _ := request.Parse(unsigned.Append(nil)) // Only one of this door's own could be malformed.
	return cmp.Or(copied, r)
}

// excuse says why a door cannot have a request checked just now.
func (m *Machine) excuse(door int, r *request.Request) string {
	switch price := priceOf(r); {
	case r.Batch > m.Batch+1 || m.Batch >= r.Batch+m.Policy.At(r.Batch).Lifetime:
		return "the request is not for the batch that is open at this operator"
	case m.account(door).checking[price.part]+price.bytes > peerBudget[price.part]:
		return "this operator is checking too many of the front door's requests"
	case r.Method.IsChallenge() && !m.Rations.Take(door, ration.Cost{Issues: r.Revocation == nil}):
		return "the front door has used its share of this operator's disk"
	}
	return ""
}

// join charges the first door for the proof too, until the check ends.
func (m *Machine) join(door int, c *Check) {
	price := priceOf(c.Request)
	if c.askers == 0 {
		m.checks[c.ID], m.out.Checks = c, append(m.out.Checks, c)
		m.account(door).checking[price.part] += len(c.Request.Proof)
	}
	c.askers = c.askers.With(door)
	m.account(door).checking[price.part] += price.bytes
}

func (m *Machine) leave(door int, c *Check) {
	price := priceOf(c.Request)
	m.account(door).checking[price.part] -= price.bytes
	if c.Others.Has(door) {
		c.Others, m.out.Shared = c.Others&^only(door), append(m.out.Shared, c)
	}
	if c.askers &^= only(door); c.askers == 0 {
		delete(m.checks, c.ID)
		m.account(c.Door).checking[price.part] -= len(c.Request.Proof)
		m.out.Dropped = append(m.out.Dropped, c)
	}
}

func (m *Machine) dropped(door int, id request.ID) {
	if c := m.checks[id]; c != nil && c.askers.Has(door) {
		m.leave(door, c)
	}
}

// Checked takes a check's verdict. A yes must have its evidence on disk.
func (m *Machine) Checked(c *Check, v request.Verdict) {
	if v.Yes() {
		m.Rations.Owe(c.Door, ration.OfChecks(c.Request))
	}
	askers := c.askers
	if askers == 0 {
		return
	}
	if !v.Yes() && !v.Final {
		c.passing = &v
		m.send(askers, Answer{c.ID, v})
		return
	}
	r := &result{id: c.ID, until: m.now + m.keepFor(c.Request), verdict: v}
	for door := range askers.All() {
		// A request with no challenge has no salt, so its owner could not get round a no that was kept.
		if m.leave(door, c); v.Yes() || c.Request.Method.IsChallenge() {
			m.keep(door, r)
		}
	}
	m.send(askers, Answer{c.ID, v})
}

// keepFor is longer where an entry is found to be short only at its close.
func (m *Machine) keepFor(r *request.Request) time.Duration {
	if r.Revocation != nil || m.Policy.At(m.Batch).Instant {
		return keepTime
	}
	return min(keepTime+2*m.Policy.Period, verdict.MaxAge/2)
}

func (m *Machine) keep(door int, r *result) {
	if r.keepers.Has(door) {
		return
	}
	a := m.account(door)
	m.results[r.id], r.keepers = r, r.keepers.With(door)
	a.kept, a.bytes = append(a.kept, r), a.bytes+r.size()
	m.forgetResults(a)
}

func (m *Machine) forgetResults(a *account) {
	for len(a.kept) > 0 && (a.bytes > limit.NativeResults.Most || a.kept[0].until <= m.now) {
		r := shift(&a.kept)
		a.bytes -= r.size()
		if r.keepers &^= only(a.door); r.keepers == 0 && m.results[r.id] == r {
			delete(m.results, r.id)
		}
	}
}

// shift removes and returns the first of a queue.
func shift[T any](queue *[]*T) *T {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}
