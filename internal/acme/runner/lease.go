package runner

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// A door must take no step for a key whose end was confirmed. To ask a quorum for each call would cost a round trip. So it
// asks all the time, on the pulses that it sends anyway, and trusts its log for [account.LeaseTime] from when it asked. In
// return, an ending is confirmed to its owner only that long after its slice was signed.

const (
	renewEvery = account.LeaseTime / 4
	// renewWithin outlasts the slowest round of an overloaded door. One that ends late still serves the calls that came before it.
	renewWithin = 20 * time.Second
)

func (a *Accounts) renewLease(ctx context.Context) {
	for ctx.Err() == nil {
		asked := time.Now()
		round, cancel := context.WithTimeout(ctx, renewWithin)
		pause := renewEvery / 10
		if a.Current(round) == nil {
			if !a.IsCurrent() {
				a.startedIn.CompareAndSwap(nil, new(order.NextBatch(a.Log)))
				a.leaseStart.Store(new(time.Now()))
			}
			a.leaseEnd.Store(new(asked.Add(account.LeaseTime)))
			pause = renewEvery
		}
		cancel()
		pace.For(ctx, time.Until(asked.Add(pause)))
	}
}

// IsCurrentFor reports whether the log here has every ending that was confirmed before a moment. It waits for no lock.
func (a *Accounts) IsCurrentFor(moment time.Time) bool {
	end := a.leaseEnd.Load()
	return end != nil && moment.Before(*end)
}

// IsCurrent implements [account.Keeper].
func (a *Accounts) IsCurrent() bool { return a.IsCurrentFor(time.Now()) }

// firstLeasedIn returns the first batch that was unpublished when this operator first had its lease.
func (a *Accounts) firstLeasedIn() uint64 {
	if batch := a.startedIn.Load(); batch != nil {
		return *batch
	}
	return math.MaxUint64
}

// InTouchSince returns when this operator last got its quorum back, which is now if it has none. It waits for no lock.
func (a *Accounts) InTouchSince() time.Time {
	if !a.IsCurrent() {
		return time.Now()
	}
	return *a.leaseStart.Load()
}

// ConfirmEnd is [Options.End]. If the log has ended the key, by this ending or another, it returns once no door can overlook that.
func (a *Accounts) ConfirmEnd(ctx context.Context, e *ending.Ending) error {
	err := a.End(ctx, e)
	if err == nil || errors.Is(err, ending.ErrEnded) {
		time.Sleep(account.LeaseTime)
	}
	return err
}
