package day

import (
	"context"
	"os"
	"time"

	"github.com/google/renameio/v2/maybe"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
)

const lookSeconds = 3

// Run looks at the peers and saves the report, until ctx ends. The file's date is that of the last look.
func (r *Recorder) Run(ctx context.Context, health func() api.Health) {
	if info, err := os.Stat(r.path); err == nil {
		r.noteDown(info.ModTime(), r.now())
	}
	// Others tell of a disk that fails.
	save, date := func() { _ = maybe.WriteFile(r.path, r.encode(), 0o600) }, func() { _ = os.Chtimes(r.path, time.Time{}, r.now()) }
	defer date()
	defer save()
	saves := rate.Sometimes{Interval: time.Minute}
	for slice := uint64(0); pace.For(ctx, lookSeconds*time.Second); date() {
		h := health()
		r.look(h, slice)
		slice = h.Slice
		r.encode()
		saves.Do(save)
	}
}

// noteDown shares the time for which the operator was not running among the day's spans.
func (r *Recorder) noteDown(from, to time.Time) {
	for n := 0; n < Spans && to.After(from) && to.After(r.policy.Start); n++ {
		last := to.Add(-1)
		start := r.policy.Opening(SpanAt(r.policy, last))
		r.change(last, func(s *Span) { s.Down += uint32(min(to.Sub(from), to.Sub(start)) / time.Second) })
		to = start
	}
}

// look takes this operator's health, and its newest slice at the last look.
func (r *Recorder) look(h api.Health, slice uint64) {
	r.change(r.now(), func(s *Span) {
		if h.Recovering {
			s.Down += lookSeconds
			return
		}
		var absent policy.Set
		for _, peer := range h.Peers {
			if !peer.TakesPart() {
				s.Absent[peer.Operator], absent = s.Absent[peer.Operator]+lookSeconds, absent.With(peer.Operator)
			} else if peer.Slice < slice {
				s.Behind[peer.Operator] += lookSeconds
			}
		}
		if h.Active().Len() >= r.policy.Quorum {
			return
		}
		s.Stopped += lookSeconds
		if due := r.policy.OpenBatch(r.now().Add(-Overdue(r.policy))); due > h.Published && s.HeldUp[due-1] == 0 {
			if s.HeldUp == nil {
				s.HeldUp = map[uint64]policy.Set{}
			}
			s.HeldUp[due-1] = absent
		}
	})
}
