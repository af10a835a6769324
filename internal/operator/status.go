package operator

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/request"
)

const (
	// A call looks up lookupTurn IDs, or builds about turnBytes of answers, before it queues again.
	lookupTurn = 64
	turnBytes  = 128 << 10
)

// Evidence implements frontdoor.Issuer.
func (o *Operator) Evidence() [][]byte { return o.evidence.served() }

// inPublicTurn calls f once one of the cores that look-ups share is free, unless the call ends first. However
// many callers there are, they then wait parked, and not in the run queue ahead of the slicer's loop.
func (o *Operator) inPublicTurn(ctx context.Context, f func()) error {
	if o.lookups.Do(ctx, serve.SourceOf(ctx), f) != nil {
		return &api.RetryError{Reason: "the call was cancelled"}
	}
	return nil
}

// Status returns all at once what Statuses yields. It is for a few IDs.
func (o *Operator) Status(ctx context.Context, ids ...request.ID) (statuses []*api.Status, errs []error) {
	for status, err := range o.Statuses(ctx, ids) {
		statuses, errs = append(statuses, status), append(errs, err)
	}
	return statuses, errs
}

// Statuses implements frontdoor.Issuer.
func (o *Operator) Statuses(ctx context.Context, ids []request.ID) iter.Seq2[*api.Status, error] {
	return lookup{status: o.status, queue: o.inPublicTurn, barrier: o.Current}.all(ctx, ids)
}

// status is what the log says of a request, or else this operator's doors. A status that a slice or a
// signature from elsewhere would overturn comes with api.ErrUnknown, and so holds only after the gate.
func (o *Operator) status(ctx context.Context, id request.ID) (*api.Status, error) {
	status, err := loggedOrAtDoor(
		func() (*api.Status, error) { return o.Logged(ctx, id) },
		func() *api.Status { return cmp.Or(o.desk.Status(id), o.acmeServer.Status(id)) },
	)
	if errors.Is(err, slicehost.ErrNeverEntered) {
		err = cmp.Or(o.doubtOfExpiry(id), err)
	}
	return provisional(id, status, err)
}

// loggedOrAtDoor keeps the log's error with a door's status.
func loggedOrAtDoor(logged func() (*api.Status, error), atDoor func() *api.Status) (*api.Status, error) {
	status, err := logged()
	if !errors.Is(err, api.ErrUnknown) {
		return status, err
	}
	if status = atDoor(); status != nil && status.State == api.Rejected && !status.SoFar { // Its last batch may have closed since, with its entry.
		if again, unlogged := logged(); !errors.Is(unlogged, api.ErrUnknown) || errors.Is(unlogged, slicehost.ErrUnsigned) {
			return again, unlogged
		}
	}
	return status, err
}

// provisional takes the log's status and error, or a door's status if the log has none.
func provisional(id request.ID, status *api.Status, err error) (*api.Status, error) {
	switch {
	case status != nil && (status.State == api.Pending || status.MissingSigners != 0):
		return status, api.ErrUnknown
	case errors.Is(err, slicehost.ErrUnsigned):
		return &api.Status{ID: id, State: api.Pending}, api.ErrUnknown
	}
	return status, err
}

// A lookup answers a call for many statuses, a few at a time.
type lookup struct {
	status  func(context.Context, request.ID) (*api.Status, error)
	queue   func(context.Context, func()) error
	barrier func(context.Context) error
}

type described struct {
	status *api.Status
	err    error
}

// afterBarrier takes an answer that does not prove itself, and the barrier's error.
func (a described) afterBarrier(refusal error) described {
	if a.status != nil && refusal == nil {
		return described{status: a.status}
	}
	return described{err: cmp.Or(refusal, a.err)}
}

// all calls a request unknown, expired, pending, short or rejected only after the barrier, for which it waits once.
func (l lookup) all(ctx context.Context, ids []request.ID) iter.Seq2[*api.Status, error] {
	return func(yield func(*api.Status, error) bool) {
		var waited bool
		var refusal error
		for rest := ids; len(rest) > 0; {
			for _, a := range l.turn(ctx, rest) {
				if errors.Is(a.err, api.ErrUnknown) || errors.Is(a.err, api.ErrExpired) {
					if !waited {
						waited, refusal = true, l.barrier(ctx)
						break
					}
					a = a.afterBarrier(refusal)
				}
				if rest = rest[1:]; !yield(a.status, a.err) {
					return
				}
			}
		}
	}
}

// turn answers the first ID, and as many more as make a turn.
func (l lookup) turn(ctx context.Context, ids []request.ID) (turn []described) {
	if err := l.queue(ctx, func() {
		for size := 0; len(turn) < min(len(ids), lookupTurn) && size < turnBytes; {
			status, err := l.status(ctx, ids[len(turn)])
			if turn = append(turn, described{status, err}); status != nil {
				size += status.Size()
			}
		}
	}); err != nil {
		return []described{{err: err}}
	}
	return turn
}
