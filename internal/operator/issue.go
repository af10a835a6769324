package operator

import (
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Issue is [slicer.Core.Submit], and lasts across the core's lives. Several callers may give one request.
// news gets each stage once, in order, on a goroutine that it must not block. After withdraw it may get one more.
func (o *Operator) Issue(r *request.Request, passers policy.Set, news func(slicer.Answer)) (withdraw func()) {
	return o.tickets.issue(r.ID(o.policy), r, passers, func(a slicer.Answer) {
		if a.Stage == slicer.Complete && r.Method == request.ACME {
			order := r.OrderID(o.policy)
			o.counters.day.Issued(order[:])
		} else if a.Stage == slicer.Complete {
			o.counters.day.Issued(a.ID[:])
		}
		news(a)
	})
}

// Passed says that more operators have passed a request that is being issued.
func (o *Operator) Passed(id request.ID, passers policy.Set) { o.tickets.passed(id, passers) }

// A caller runs functions on a core, in order, and never blocks.
type caller interface{ Do(func(*slicer.Core)) }

// tickets are the requests that this operator's doors are having issued. The core stores none.
type tickets struct {
	mu   sync.Mutex
	byID map[request.ID]*ticket
	core caller // nil while it is closed

	// The core's loop takes only this lock.
	answersMu sync.Mutex
	answers   []slicer.Answer
	stepped   chan struct{} // holds a token if the core has taken a step, opened or closed
}

type ticket struct {
	request   *request.Request
	passers   policy.Set
	latest    slicer.Answer
	listeners []*listener
}

type listener struct {
	news func(slicer.Answer)
	told slicer.Stage // only deliver touches it
}

func newTickets() *tickets {
	return &tickets{byID: map[request.ID]*ticket{}, stepped: make(chan struct{}, 1)}
}

func (ts *tickets) do(f func(*slicer.Core)) {
	if ts.core != nil {
		ts.core.Do(f)
	}
}

func (ts *tickets) issue(id request.ID, r *request.Request, passers policy.Set, news func(slicer.Answer)) (withdraw func()) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t, l := ts.byID[id], &listener{news: news}
	if t == nil {
		t = &ticket{request: r}
		ts.byID[id] = t
	}
	t.passers, t.listeners = t.passers|passers, append(t.listeners, l)
	if ts.submit(t); t.latest.Stage != 0 {
		ts.hear([]slicer.Answer{t.latest})
	}
	return func() { ts.withdraw(id, t, l) }
}

func (ts *tickets) submit(t *ticket) {
	passers := t.passers
	ts.do(func(c *slicer.Core) { c.Submit(t.request, passers) })
}

func (ts *tickets) passed(id request.ID, passers policy.Set) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t := ts.byID[id]; t != nil && passers&^t.passers != 0 {
		t.passers |= passers
		ts.do(func(c *slicer.Core) { c.Passed(id, passers) })
	}
}

func (ts *tickets) withdraw(id request.ID, t *ticket, l *listener) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.listeners = slices.DeleteFunc(slices.Clone(t.listeners), func(other *listener) bool { return other == l })
	if len(t.listeners) == 0 && ts.byID[id] == t {
		ts.end(id)
	}
}

func (ts *tickets) end(id request.ID) {
	delete(ts.byID, id)
	ts.do(func(c *slicer.Core) { c.Withdraw(id) })
}

// attach gives every ticket to a new life of the core. With nil, it says that one has ended.
func (ts *tickets) attach(core caller) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.core = core
	for _, t := range ts.byID {
		ts.submit(t)
	}
	ts.hear(nil)
}

// hear queues the answers of a step.
func (ts *tickets) hear(answers []slicer.Answer) {
	ts.answersMu.Lock()
	ts.answers = append(ts.answers, answers...)
	ts.answersMu.Unlock()
	pace.Wake(ts.stepped)
}

// deliver gives the queued answers to their listeners, with no lock held. It is for one goroutine.
func (ts *tickets) deliver() {
	ts.answersMu.Lock()
	answers := ts.answers
	ts.answers = nil
	ts.answersMu.Unlock()
	for _, a := range answers {
		for _, l := range ts.note(a) {
			if a.Stage.Follows(l.told) {
				l.told = a.Stage
				l.news(a)
			}
		}
	}
}

// note records an answer, and returns who listens for it.
func (ts *tickets) note(a slicer.Answer) []*listener {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byID[a.ID]
	if t == nil {
		return nil
	}
	if a.Stage.Follows(t.latest.Stage) {
		t.latest = a
	}
	if a.Stage.Final() {
		ts.end(a.ID) // It may have been submitted again since the core ended it.
	}
	return t.listeners
}
