package mirror

import (
	"context"
	"errors"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/mtc"
)

// fillLists copies revocation lists, apart from the other gaps so that none waits for
// entries. A store serves no window without its live lists, and an operator approves
// no key without all of them.
func (f *Follower) fillLists(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		changed := f.store.Changed()
		if err := f.copyLists(ctx); err != nil {
			if !errors.Is(err, errNoSource) && ctx.Err() == nil {
				f.cannotStore("a revocation list", err)
			}
			pace.For(ctx, pause(min(failures, 4)))
			failures++
			continue
		}
		failures = 0
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// copyLists goes back through the log, and stops at the first failure. Each old window
// that it fetches names the lists of a window's worth of batches.
func (f *Follower) copyLists(ctx context.Context) error {
	for {
		n, hash, ok := f.store.ListGap()
		if !ok {
			return nil
		}
		err := f.sources.ask(ctx, need{number: n}, func(ctx context.Context, s *source) error {
			if hash == (mtc.Hash{}) {
				return f.copyWindow(ctx, s, n)
			}
			list, err := s.client.Revocations(ctx, n, hash)
			if err != nil {
				return err
			}
			return local(f.store.StageRevocations(n, list))
		})
		if err != nil {
			return err
		}
	}
}
