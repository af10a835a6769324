package acme

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
)

// endings are those of the world's one log.
type endings struct {
	mu     sync.Mutex
	table  endingtest.Table
	list   []*ending.Ending
	paused atomic.Bool // No slice takes any.
	short  atomic.Bool
	// unsignedFor, unless it is zero, is a door that lacks the slices from now on. It passes for current, since no quorum has signed them.
	unsignedFor atomic.Int64
}

// A logCopy stands in for one life of an operator's table of endings. It follows the world's only while that operator has its quorum.
type logCopy struct {
	w      *world
	door   int
	table  endingtest.Table
	count  int // under the world's endings.mu
	copied atomic.Bool
}

func (l *logCopy) Ended(thumbprint string) (*ending.Ending, error) {
	if !l.copied.Load() {
		return nil, ending.ErrNotCopied
	}
	return l.table.Ended(thumbprint)
}

func (l *logCopy) Took(thumbprint string) (*ending.Ending, error) {
	if !l.copied.Load() {
		return nil, ending.ErrNotCopied
	}
	return l.table.Took(thumbprint)
}

func (l *logCopy) current(context.Context) error {
	var inTouch bool
	l.w.locked(func() { inTouch = l.w.operators[l.door] != nil && len(l.w.operators) >= l.w.policy.Quorum })
	if lost := l.w.lost.Load(); !inTouch || lost != nil && *lost == "" {
		return &api.RetryError{Reason: "too few operators are reachable", After: time.Second}
	}
	if err := l.w.Closed(); err != nil {
		return err
	}
	l.w.endings.mu.Lock()
	defer l.w.endings.mu.Unlock()
	if l.w.endings.unsignedFor.Load() != int64(l.door) {
		l.table.Add(l.w.endings.list[l.count:]...)
		l.count = len(l.w.endings.list)
	}
	l.copied.Store(true)
	return nil
}

func (l *logCopy) signed(ctx context.Context) error {
	if l.w.endings.unsignedFor.Load() != 0 {
		return errors.New("a slice is being signed")
	}
	return l.current(ctx)
}

// end has a slice take an ending, once a quorum of the real runners vouch for it.
func (l *logCopy) end(ctx context.Context, e *ending.Ending) error {
	for pace.For(ctx, time.Second/10) {
		if err := l.current(ctx); err != nil {
			return err
		}
		err := l.w.offerEnding(e)
		for n := range l.w.policy.Members().All() {
			if o := l.w.operator(n); o != nil {
				_ = o.log.current(ctx)
			}
		}
		if errors.Is(err, ending.ErrLogged) {
			return nil
		} else if ending.IsSettled(err) {
			return err
		}
	}
	return ctx.Err()
}

func (w *world) FewEndingsLeft() bool { return w.endings.short.Load() }

// offerEnding returns what the log then says of an ending.
func (w *world) offerEnding(e *ending.Ending) error {
	yeses := 0
	for n := range w.policy.Members().All() {
		if o := w.operator(n); o != nil && e.Check() == nil && o.Accounts.Vouch(e).Holds() {
			yeses++
		}
	}
	w.endings.mu.Lock()
	defer w.endings.mu.Unlock()
	if yeses >= w.policy.Quorum && !w.endings.paused.Load() && ending.Judge(&w.endings.table, e) == nil {
		w.endings.table.Add(e)
		w.endings.list = append(w.endings.list, e)
	}
	return ending.Judge(&w.endings.table, e)
}
