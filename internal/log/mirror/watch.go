package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/window"
)

const (
	// longPoll stays within the idle limits of common proxies.
	longPoll = 50 * time.Second
	// newsInterval is the least time between two polls of one source.
	newsInterval = 100 * time.Millisecond
	// turnTimeout is how long one source's news waits for another's, which is
	// most likely the same.
	turnTimeout = 500 * time.Millisecond
)

// watch follows the tip of one source.
func (f *Follower) watch(ctx context.Context, s *source) {
	// A source that does not hold a poll, such as an export, is asked at this rate.
	idle := min(f.store.Policy().Period/4, 10*time.Second)
	var etag string
	var last *api.Tip
	var sliced []api.TipCosignature // when its slices were last taken
	for ctx.Err() == nil {
		next := time.Now().Add(idle)
		tip, tag, err := f.poll(ctx, s, etag)
		if tip != nil && (last == nil || !slices.Equal(tip.Windows, last.Windows) || !slices.Equal(tip.Earlier, last.Earlier) || !slices.Equal(tip.Cosigned, last.Cosigned)) {
			next = time.Now().Add(newsInterval)
		}
		if tip != nil {
			if last, err = tip, f.takeNews(ctx, s, tip); err == nil {
				err = f.takeCosignatures(ctx, s, tip)
			}
			if err == nil && len(tip.Cosigned) > 0 && !slices.Equal(tip.Cosigned, sliced) {
				if err = f.takeSlices(ctx, s); err == nil {
					sliced = tip.Cosigned
				}
			}
		}
		if err == nil || isLocal(err) {
			f.sources.clear(s)
		}
		if etag = tag; err != nil {
			etag, next = "", time.Now().Add(idle/10)
		}
		if isLocal(err) {
			f.cannotStore("a window", err)
			next = time.Now().Add(idle)
		}
		pace.For(ctx, max(time.Until(next), s.Shunned()))
	}
}

func (f *Follower) poll(ctx context.Context, s *source, etag string) (tip *api.Tip, tag string, err error) {
	var wait time.Duration
	if etag != "" {
		wait = longPoll
	}
	err = f.sources.try(ctx, s, wait, func(ctx context.Context, s *source) (err error) {
		tip, tag, err = s.client.Tip(ctx, etag, wait)
		return blameMissing(err)
	})
	if tip != nil {
		f.sources.update(func() { s.tip = tip })
	}
	return tip, tag, err
}

// takeSlices fetches the slices behind a source's cosignatures. An export or an earlier release has none.
func (f *Follower) takeSlices(ctx context.Context, s *source) error {
	return f.sources.try(ctx, s, 0, func(ctx context.Context, s *source) error {
		kept, err := s.client.Slices(ctx, f.store.Policy())
		if err != nil && !lacks(err) && !errors.Is(err, logclient.ErrForbidden) {
			return err
		}
		return local(f.store.KeepSlices(kept...))
	})
}

// blameMissing makes a failure of the absence of what a source must have.
func blameMissing(err error) error {
	if lacks(err) {
		return errors.New(err.Error())
	}
	return err
}

// takeNews fetches the windows of a tip that the store lacks in any way.
func (f *Follower) takeNews(ctx context.Context, s *source, tip *api.Tip) error {
	windows := slices.Concat(tip.Windows, f.store.LacksSigners(tip))
	if !slices.ContainsFunc(windows, f.store.Lacks) || !pace.For(ctx, f.options.Grace) {
		return nil
	}
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-time.After(turnTimeout):
	}
	for _, listed := range windows {
		if !f.store.Lacks(listed) {
			continue
		}
		err := f.sources.try(ctx, s, 0, func(ctx context.Context, s *source) error {
			if err := f.copyWindow(ctx, s, listed.Number); err != nil {
				return blameMissing(err)
			}
			if f.store.Lacks(listed) {
				return fmt.Errorf("window %d is not as the source's tip lists it", listed.Number)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// keepRival has the store keep, as evidence of a fork, the newest window of a source
// that has a quorum under another policy.
func (f *Follower) keepRival(ctx context.Context, s *source) {
	view, err := s.client.Rival(ctx)
	if err == nil && errors.Is(view[0].CheckKnown(f.store.Policy()), window.ErrNotInForce) {
		f.log.Error("a quorum has signed a window that ignores an amendment", "source", s.client.URL(), "error", f.store.Publish(view[0]))
	}
}

func (f *Follower) copyWindow(ctx context.Context, s *source, n uint64) error {
	w, err := s.client.Window(ctx, n)
	if errors.Is(err, window.ErrNotInForce) {
		f.keepRival(ctx, s)
	}
	if err != nil {
		return err
	}
	err = f.store.Publish(w)
	if errors.Is(err, logstore.ErrConflict) {
		return &logclient.WrongError{Path: api.WindowPath(n), Err: err}
	}
	return local(err)
}
