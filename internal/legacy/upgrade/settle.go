package upgrade

import (
	"context"
	"errors"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
)

// settle packs the held requests, records what became of each, and drops them all when their time has come.
func (u *Upgrade) settle(ctx context.Context, held *holdings, issuer Issuer, validator Validator) {
	var jobs sync.WaitGroup
	keeping, stop := context.WithCancel(ctx)
	offered := held.amendment
	jobs.Go(func() { u.adopt(keeping, held) })
	jobs.Go(func() { u.pack(keeping, held, issuer, validator) })
	jobs.Go(func() { u.offer(keeping, issuer, offered) })
	r := &recorder{Upgrade: u, holdings: held}
	over := pace.Poll(ctx, u.Log.Policy().Tick(), func() bool {
		if err := r.record(ctx); err != nil {
			u.Logger.Debug("cannot yet tell what became of the held requests", "error", err)
		}
		last, over := u.grace(u.lastLane())
		return over && u.isForgotten(last)
	})
	stop()
	if jobs.Wait(); over {
		u.discard(heldFolder, u.held.Swap(nil).close())
	}
}

// offer gives the slicer an amendment that this operator had taken. It refuses one that a window has recorded.
func (u *Upgrade) offer(ctx context.Context, issuer Issuer, encoded []byte) {
	if a, err := policy.ParseAmendment(encoded); err == nil {
		pace.Poll(ctx, retryPause, func() bool { return !errors.As(issuer.Amend(ctx, a), new(*api.RetryError)) })
	}
}
