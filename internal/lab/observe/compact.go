package observe

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A signedSize is how much of the log an operator had signed, by a view that was seen at some time.
type signedSize struct {
	size uint64
	seen time.Time
}

// fetchSizes reads the source's view, if its tip claims a signed size that no source has shown.
func (s *source) fetchSizes(ctx context.Context, tip *api.Tip) error {
	if !slices.ContainsFunc(tip.Cosigned, s.ledger.lacks) {
		return nil
	}
	view, err := s.view(ctx)
	if err == nil {
		s.ledger.noteSizes(view, time.Now())
	}
	return err
}

func (s *source) view(ctx context.Context) (window.View, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return s.client.View(ctx)
}

func (l *ledger) lacks(c api.TipCosignature) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reached(c.Operator, c.Size).IsZero()
}

func (l *ledger) noteSizes(view window.View, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range view {
		for _, c := range w.Cosignatures() {
			if l.reached(c.Operator, c.Size).IsZero() {
				l.sizes[c.Operator] = append(l.sizes[c.Operator], signedSize{c.Size, now})
			}
		}
	}
}

// reached returns when a view first had an operator's signature on a log of at least this size, or zero. It needs mu.
func (l *ledger) reached(operator int, size uint64) time.Time {
	for _, s := range l.sizes[operator] {
		if s.size >= size {
			return s.seen
		}
	}
	return time.Time{}
}

// usable returns when the compact form of an entry was first seen to have the signatures
// of a quorum of its validators, or zero if it has not been.
func (l *ledger) usable(e api.Entry) time.Time {
	instant := l.newest().At(e.Batch).Instant
	l.mu.Lock()
	defer l.mu.Unlock()
	times := make([]time.Time, 0, policy.MaxOperator)
	for operator := range e.Validators.All() {
		at, ok := l.since[place{operator, e.Batch}]
		if sized := l.reached(operator, e.Index+1); instant && !sized.IsZero() && (!ok || sized.Before(at)) {
			at, ok = sized, true
		}
		if ok {
			times = append(times, at)
		}
	}
	if len(times) < l.policy.Quorum {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[l.policy.Quorum-1]
}

// awaitCompact demands that each source which must be up has a view by which the compact forms
// of some entries verify, if their batches are before end.
func (o *Observer) awaitCompact(ctx context.Context, entries []api.Entry, end uint64) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e api.Entry) bool { return e.Batch >= end })
	if len(entries) == 0 {
		return
	}
	deadline := time.Now().Add(catchUp)
	for _, s := range o.bound() {
		var err error
		if s.servedBefore.Load() >= end && !o.await(ctx, deadline, func() bool { err = s.vouchesFor(ctx, entries); return err == nil }) {
			o.violations.Addf(judge.Stranded, "at %s: %v", s.name, err)
		}
	}
}

func (s *source) vouchesFor(ctx context.Context, entries []api.Entry) error {
	view, err := s.view(ctx)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if signers := view.SignersOf(s.Observer.newest(), e.Index) & e.Validators; e.Batch >= view[0].First() && signers.Len() < s.policy.Quorum {
			return fmt.Errorf("entry %d of batch %d had a standalone certificate, but of its validators %v the view has only %v", e.Index, e.Batch, e.Validators, signers)
		}
	}
	return nil
}
