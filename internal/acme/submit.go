package acme

import (
	"bytes"
	"container/list"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The core has a finalized order's request until its last word on it, whatever becomes of the
// call. The request may have reached the others, and only the log can say that it got no entry.

// A submission is one request in the core. It is safe for concurrent use.
type submission struct {
	id    request.ID
	order mtc.Hash
	batch uint64
	names []string

	issuing  sync.Mutex // The core may give news before Issue returns.
	signer   []byte     // the account's key when it last finalized, if that was in this run
	withdraw func()
	place    *list.Element // in the backlog

	mu      sync.Mutex
	stage   slicer.Stage
	stamp   uint64
	reasons []order.OperatorResult
	news    chan struct{}
	// standalone says that the core has what makes that form. It does not change once the stage is final.
	standalone bool
}

// progress returns how far the request has come, and a channel that is closed when it gets further.
func (u *submission) progress() (slicer.Stage, <-chan struct{}) {
	if u == nil {
		return 0, nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.stage, u.news
}

// objections returns the noes to a request that is [slicer.Opposed], or nil.
func (u *submission) objections() []api.Verdict {
	if stage, _ := u.progress(); stage != slicer.Opposed {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return verdictsOf(u.reasons, u.names)
}

// forgetObjections gives a new copy of the request a new start.
func (u *submission) forgetObjections() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.stage == slicer.Opposed {
		u.reasons = nil
	}
}

// submissions has those that are under way, and those that were rejected. It is safe for concurrent use.
type submissions struct {
	mu   sync.Mutex
	byID map[request.ID]*submission

	surveys surveys // of any front door
}

func (s *submissions) find(id request.ID) *submission {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byID[id]
}

// add returns the submission that the request already has, or else u.
func (s *submissions) add(u *submission) *submission {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID == nil {
		s.byID = map[request.ID]*submission{}
	}
	if s.byID[u.id] == nil {
		s.byID[u.id] = u
	}
	return s.byID[u.id]
}

func (s *submissions) remove(id request.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byID, id)
}

func (s *submissions) prune(oldest uint64) {
	s.surveys.prune(oldest)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.byID, func(_ request.ID, u *submission) bool { return u.batch < oldest })
}

// resumeSubmissions goes on with those that the last run left.
func (s *Server) resumeSubmissions(ctx context.Context) {
	for o := range s.Orders.TakeUnsent(ctx) {
		if r, err := request.Parse(o.Unsent); err == nil {
			s.submit(o, r, nil)
		}
	}
}

// submit gives an order's request to the core, unless that has it from the same key of the account.
// A copy from a newer key takes the place of one that the operators may refuse.
func (s *Server) submit(o *order.Order, r *request.Request, signer []byte) *submission {
	u := s.submissions.add(&submission{id: r.ID(s.Policy), order: o.ID, batch: o.Batch, names: o.Names, news: make(chan struct{})})
	u.issuing.Lock()
	defer u.issuing.Unlock()
	switch stage, _ := u.progress(); {
	case stage.Final():
		s.Orders.Settle(o.ID, nil)
		return u
	case u.withdraw == nil:
		var passerCount order.PasserCount
		s.Orders.Look(func(m *order.Machine) { passerCount = m.PasserCount(m.Passers(o.ID)) })
		u.place = s.backlog.join(passerCount)
	case signer == nil, bytes.Equal(u.signer, signer):
		return u
	default:
		u.withdraw()
		u.forgetObjections()
	}
	var passers policy.Set
	u.signer, u.withdraw = signer, s.Issuer.Issue(r, 0, func(a slicer.Answer) { s.hear(u, a) })
	s.Orders.Look(func(m *order.Machine) { passers = m.Passers(o.ID) }) // after Issue, or a late pass could fall between
	s.Issuer.Passed(u.id, passers)
	if (passers & s.Orders.Line.Up()).Len() < s.Policy.Quorum { // It waits for an operator, and not for a seal.
		s.backlog.drop(u.place)
		s.forecast.forget(string(o.ID[:]))
	}
	return u
}

// hear takes the core's news of a request. It does not block.
func (s *Server) hear(u *submission, a slicer.Answer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !a.Stage.Follows(u.stage) && u.stage != slicer.Opposed || u.stage.Final() { // A core that was opened again begins again.
		return
	}
	if u.stage == 0 {
		s.backlog.leave(u.place)
	}
	if !isEntered(u.stage) && (isEntered(a.Stage) || a.Stage.Final()) {
		s.forecast.finish(string(u.order[:]), isEntered(a.Stage))
	}
	u.reasons, u.stamp = nil, a.Stamp
	for _, no := range a.Reasons {
		u.reasons = append(u.reasons, order.OperatorResult{Operator: no.Operator, Verdict: no.Verdict})
	}
	u.standalone = a.Signed != nil && a.Entry != nil && s.newest().At(a.Entry.Batch).Instant
	close(u.news)
	if u.stage, u.news = a.Stage, make(chan struct{}); !a.Stage.Final() {
		return
	}
	if s.Orders.Settle(u.order, u.reasons); a.Stage != slicer.Rejected {
		s.submissions.remove(u.id)
	}
}

func isEntered(s slicer.Stage) bool { return s == slicer.Included || s == slicer.Complete }

// Status returns that of an order's request which is pending or was rejected at this front door, or else nil.
// The log has the last word.
func (s *Server) Status(id request.ID) *api.Status {
	u := s.submissions.find(id)
	if u == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.stage == slicer.Rejected {
		return &api.Status{ID: id, State: api.Rejected, Verdicts: verdictsOf(u.reasons, u.names), Detail: "The order ended before five operators had endorsed it."}
	}
	return &api.Status{ID: id, State: api.Pending, Verdicts: verdictsOf(u.reasons, u.names), Detail: "The order is finalized, and waits for five operators to endorse it."}
}

// hasLeft reports whether this operator's seat is gone. Its clock counts too, since nothing final follows.
func (s *Server) hasLeft() bool {
	p := s.newest()
	return !p.Members().Has(s.Self) && !p.At(max(s.published(), s.Policy.OpenBatch(s.Now()))).Members().Has(s.Self)
}

func errLeft() error {
	return tryLater(time.Second, "this operator has left the consortium; poll the order at another, or order again there")
}
