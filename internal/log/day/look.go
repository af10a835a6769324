package day

import (
	"bytes"
	"context"
	"os"
	"sync"
	"time"

	"github.com/google/renameio/v2/maybe"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
)

const lookSeconds = 3

// saveBurst is how many changes in a row are each saved at once. After that there is one save for each look.
const saveBurst = 10

// Run looks at the peers and saves the report, until ctx ends.
func (r *Recorder) Run(ctx context.Context, health func() api.Health) {
	if info, err := os.Stat(r.path); err == nil {
		r.noteDown(info.ModTime(), r.now())
	}
	var saving sync.WaitGroup // apart, since a disk can hang
	defer saving.Wait()
	saving.Go(func() { r.keepSaved(ctx) })
	for slice, last := uint64(0), time.Now(); pace.For(ctx, lookSeconds*time.Second); last = time.Now() {
		h := health()
		if gap, now := time.Since(last), r.now(); gap > 2*lookSeconds*time.Second {
			r.noteDown(now.Add(-gap), now) // It was paused, and has yet to hear its peers again.
		} else {
			r.look(h, slice)
		}
		slice = h.Slice
		r.encode()
	}
}

// keepSaved saves each change. The file's date says until when the operator ran. Others tell of a disk that fails.
func (r *Recorder) keepSaved(ctx context.Context) {
	var saved []byte
	saves := rate.NewLimiter(rate.Every(lookSeconds*time.Second), saveBurst)
	for ended := false; !ended; {
		select {
		case <-r.changed:
		case <-ctx.Done():
			ended = true
		}
		if !bytes.Equal(r.encode(), saved) {
			pace.For(ctx, saves.Reserve().Delay())
			if encoded := r.encode(); maybe.WriteFile(r.path, encoded, 0o600) == nil {
				saved = encoded
			}
		}
		_ = os.Chtimes(r.path, time.Time{}, r.now())
	}
}

// noteDown shares a time for which the operator saw nothing among the day's spans.
func (r *Recorder) noteDown(from, to time.Time) {
	for n := 0; n < Spans && to.After(from) && to.After(r.policy.Start); n++ {
		last := to.Add(-1)
		start := r.policy.Opening(SpanAt(r.policy, last))
		r.change(last, func(s *Span) { s.addDown(max(from.Unix(), start.Unix()), to.Unix()) })
		to = start
	}
}

// look takes this operator's health, and its newest slice at the last look.
func (r *Recorder) look(h api.Health, slice uint64) {
	if now := r.now(); h.Recovering {
		r.noteDown(now.Add(-lookSeconds*time.Second), now)
		return
	}
	r.change(r.now(), func(s *Span) {
		var absent, heard policy.Set
		for _, peer := range h.Peers {
			if peer.Up {
				heard = heard.With(peer.Operator)
			}
			if !peer.TakesPart() || peer.Halted != "" {
				s.Absent[peer.Operator], absent = s.Absent[peer.Operator]+lookSeconds, absent.With(peer.Operator)
			} else if peer.Slice < slice {
				s.Behind[peer.Operator] += lookSeconds
			}
		}
		if h.Issuing().Len() >= r.policy.Quorum {
			return
		}
		if s.Stopped += lookSeconds; heard.Len() < r.policy.Faults() {
			s.Alone += lookSeconds
			return
		}
		if due := r.policy.OpenBatch(r.now().Add(-Overdue(r.policy))); due > h.Published && s.HeldUp[due-1] == 0 {
			if s.HeldUp == nil {
				s.HeldUp = map[uint64]policy.Set{}
			}
			s.HeldUp[due-1] = absent
		}
	})
}
