package operator

import (
	"context"
	"iter"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/request"
)

const (
	// barrierTimeout bounds the wait for peers to confirm that a request is unknown.
	barrierTimeout = 3 * time.Second
	// A call looks up lookupTurn IDs, builds about turnBytes of answers, or opens about
	// turnFiles lists, before it queues again.
	lookupTurn = 64
	turnFiles  = 64
	turnBytes  = 128 << 10
)

// Changed implements frontdoor.Issuer.
func (o *Operator) Changed() <-chan struct{} { return o.changed.wait() }

// Evidence implements frontdoor.Issuer.
func (o *Operator) Evidence() [][]byte { return o.evidence.served() }

// A queue calls f once one of the cores that look-ups share is free, unless ctx ends first. However
// many callers there are, they then wait parked, and not in the run queue ahead of the loop.
type queue func(s *session, ctx context.Context, f func()) error

// inPublicTurn is the queue for what anyone may ask. ctx is the call's.
func (s *session) inPublicTurn(ctx context.Context, f func()) error {
	return s.lookups.Do(ctx, serve.SourceOf(ctx), f)
}

// inOwnTurn is the queue for the ACME server's look-ups, which are of orders that it knows.
func (s *session) inOwnTurn(ctx context.Context, f func()) error { return s.lookups.DoFirst(ctx, f) }

// Status returns all at once what Statuses yields. It is for a few IDs.
func (o *Operator) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	return collect(o.Statuses(ctx, ids))
}

// ownStatus is Status for the ACME server and its runner.
func (o *Operator) ownStatus(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	return collect(o.statuses(ctx, (*session).inOwnTurn, ids))
}

func collect(answers iter.Seq2[*api.Status, error]) (statuses []*api.Status, errs []error) {
	for status, err := range answers {
		statuses, errs = append(statuses, status), append(errs, err)
	}
	return statuses, errs
}

// Statuses implements frontdoor.Issuer.
func (o *Operator) Statuses(ctx context.Context, ids []request.ID) iter.Seq2[*api.Status, error] {
	return o.statuses(ctx, (*session).inPublicTurn, ids)
}

func (o *Operator) statuses(ctx context.Context, q queue, ids []request.ID) iter.Seq2[*api.Status, error] {
	return func(yield func(*api.Status, error) bool) {
		l := &lookup{queue: q, ids: ids, findings: make([]finding, len(ids))}
		left := make([]int, len(ids))
		for i := range left {
			left[i] = i
		}
		var err error
		if l.session, err = o.ready(); err == nil {
			left, err = l.run(ctx, left)
		}
		for _, i := range left {
			l.findings[i].err = err
		}
		for rest := l.findings; len(rest) > 0; {
			turn := l.describeSome(ctx, rest)
			for _, a := range turn {
				if !yield(a.status, a.err) {
					return
				}
			}
			rest = rest[len(turn):]
		}
	}
}

// A lookup is one call of Statuses. Its methods take the indexes of the IDs that
// have no finding yet, and return those that still have none.
type lookup struct {
	*session
	queue    queue
	ids      []request.ID
	findings []finding
}

// A finding is what a status is built from. It is small, and a status with many
// long names is not.
type finding struct {
	id      request.ID
	old     bool          // only the archive has all the lists that could have it
	history tally.History // if it has settled the request
	pending *tally.Outcome
	err     error
}

type described struct {
	status *api.Status
	err    error
}

// run also returns the answer for whatever is left. A request is unknown only
// after enough peers have confirmed that this operator has missed nothing.
func (l *lookup) run(ctx context.Context, left []int) ([]int, error) {
	left, barrier, err := l.find(ctx, left)
	if len(left) == 0 || err != nil {
		return left, err
	}
	if !l.awaitBarrier(ctx, barrier) {
		return left, &api.RetryError{Reason: "too few operators are reachable to rule this request out", After: time.Second}
	}
	if left, _, err = l.find(ctx, left); err != nil {
		return left, err
	}
	return left, api.ErrUnknown
}

func (l *lookup) find(ctx context.Context, left []int) (_ []int, barrier uint64, err error) {
	history := l.view.Load().Outcomes
	left, err = l.inTurns(ctx, left, func(i int) bool { return l.findSettled(history, i) })
	if len(left) == 0 || err != nil {
		return left, 0, err
	}
	pending, served := make(map[int]tally.Outcome, len(left)), l.store.Latest()
	err = l.ask(func(n *node.Node) {
		history, barrier = n.Summary().Outcomes, n.Barrier()
		for _, i := range left {
			if o, ok := n.Pending(l.ids[i]); ok {
				pending[i] = o
			}
		}
	})
	if err != nil {
		return left, 0, err
	}
	// The log also follows the peers' public ports, so it can pass a node that is cut off.
	behind := served != nil && (history.Last() == nil || history.Last().Batch < served.Number)
	left, err = l.inTurns(ctx, left, func(i int) bool {
		o, isPending := pending[i]
		switch {
		case l.findSettled(history, i):
		case isPending && behind:
			l.findings[i].err = errCatchingUp()
		case isPending:
			l.findings[i].pending = &o
		default:
			return false
		}
		return true
	})
	return left, barrier, err
}

// inTurns tries to answer each ID, a few at a time.
func (l *lookup) inTurns(ctx context.Context, left []int, answer func(i int) bool) (rest []int, _ error) {
	for done := 0; done < len(left); done += lookupTurn {
		err := l.queue(l.session, ctx, func() {
			for _, i := range left[done:min(done+lookupTurn, len(left))] {
				if !answer(i) {
					rest = append(rest, i)
				}
			}
		})
		if err != nil {
			return append(rest, left[done:]...), errCancelled()
		}
	}
	return rest, nil
}

// findSettled reports whether the lists have the last word on an ID. For an old
// request they do, whatever the lanes say of a copy that came later.
func (l *lookup) findSettled(history tally.History, i int) bool {
	if len(history) > 0 && l.ids[i].Batch() < history[0].Batch {
		l.findings[i] = finding{id: l.ids[i], old: true}
		return true
	}
	for _, o := range history.Find(l.ids[i]) {
		if o.State != tally.Waiting {
			l.findings[i] = finding{id: l.ids[i], history: history}
			return true
		}
	}
	return false
}

// describeSome answers the first finding, and as many more as make a turn.
func (l *lookup) describeSome(ctx context.Context, findings []finding) (turn []described) {
	if findings[0].err != nil {
		return []described{{err: findings[0].err}}
	}
	if l.queue(l.session, ctx, func() { turn = l.describeTurn(findings) }) != nil {
		return []described{{err: errCancelled()}}
	}
	return turn
}

func (s *session) describeTurn(findings []finding) (turn []described) {
	d := describer{session: s, reader: s.archive.NewReader()}
	defer d.reader.Close()
	for size := 0; len(turn) < min(len(findings), lookupTurn) && size < turnBytes && d.reader.Opened() < turnFiles; {
		status, err := d.describe(findings[len(turn)])
		turn = append(turn, described{status, err})
		if status != nil {
			size += status.Size()
		}
	}
	return turn
}

func (s *session) awaitBarrier(ctx context.Context, barrier uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		next := s.confirmation.wait()
		if s.view.Load().Confirmed >= barrier {
			return true
		}
		select {
		case <-next:
		case <-ctx.Done():
			return false
		}
	}
}

func errCancelled() error { return &api.RetryError{Reason: "the call was cancelled"} }
