package operator

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/node"
	"github.com/lantern-trust/lantern/internal/tally"
	"github.com/lantern-trust/lantern/request"
)

// barrierTimeout bounds the wait for peers to confirm that a request is unknown.
const barrierTimeout = 3 * time.Second

// Changed implements frontdoor.Issuer.
func (o *Operator) Changed() <-chan struct{} { return o.changed.wait() }

// Evidence implements frontdoor.Issuer.
func (o *Operator) Evidence() [][]byte { return o.evidence.all() }

// Status implements frontdoor.Issuer.
func (o *Operator) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	l := &lookup{ids: ids, statuses: make([]*api.Status, len(ids)), errs: make([]error, len(ids))}
	left := make([]int, len(ids))
	for i := range left {
		left[i] = i
	}
	var err error
	if l.session, err = o.ready(); err == nil {
		left, err = l.run(ctx, left)
	}
	for _, i := range left {
		l.errs[i] = err
	}
	return l.statuses, l.errs
}

// A lookup is one call of Status. Its methods take the indexes of the IDs that
// have no answer yet, and return those that still have none.
type lookup struct {
	describer
	ids      []request.ID
	statuses []*api.Status
	errs     []error
}

// run also returns the answer for whatever is left. A request is unknown only
// after enough peers have confirmed that this operator has missed nothing.
func (l *lookup) run(ctx context.Context, left []int) ([]int, error) {
	left, barrier, err := l.find(left)
	if len(left) == 0 || err != nil {
		return left, err
	}
	if !l.awaitBarrier(ctx, barrier) {
		return left, &api.RetryError{Reason: "too few operators are reachable to rule this request out", After: time.Second}
	}
	if left, _, err = l.find(left); err != nil {
		return left, err
	}
	return left, api.ErrUnknown
}

func (l *lookup) find(left []int) (_ []int, barrier uint64, err error) {
	if left = l.findSettled(l.view.Load().outcomes, left); len(left) == 0 {
		return nil, 0, nil
	}
	var history tally.History
	pending := make(map[int]tally.Outcome, len(left))
	err = l.ask(func(n *node.Node) {
		history, barrier = n.Outcomes(), n.Barrier()
		for _, i := range left {
			if o, ok := n.Pending(l.ids[i]); ok {
				pending[i] = o
			}
		}
	})
	if err != nil {
		return left, 0, err
	}
	var unknown []int
	for _, i := range l.findSettled(history, left) {
		// A list that is gone may have settled the request, whatever the lanes
		// say of a copy that came later.
		if len(history) > 0 && l.ids[i].Batch() < history[0].Batch {
			l.errs[i] = api.ErrExpired
		} else if o, ok := pending[i]; ok {
			l.statuses[i] = l.pending(o)
		} else {
			unknown = append(unknown, i)
		}
	}
	return unknown, barrier, nil
}

func (l *lookup) findSettled(history tally.History, left []int) (rest []int) {
	for _, i := range left {
		var found []settled
		for batch, o := range history.Find(l.ids[i]) {
			if o.State != tally.Waiting {
				found = append(found, settled{batch, o})
			}
		}
		if found == nil {
			rest = append(rest, i)
			continue
		}
		l.statuses[i], l.errs[i] = l.settled(found, history.Last().Batch)
	}
	return rest
}

func (s *session) awaitBarrier(ctx context.Context, barrier uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		next := s.confirmation.wait()
		if s.view.Load().confirmed >= barrier {
			return true
		}
		select {
		case <-next:
		case <-ctx.Done():
			return false
		}
	}
}
