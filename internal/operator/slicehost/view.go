package slicehost

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
)

// A View is where the slicer stood after a step. Only its field given changes.
type View struct {
	slicer.Summary
	At time.Time
	// unsignedAt is since when a decided slice has waited for its signatures while no other got them, or zero.
	unsignedAt time.Time
	// restored is the last slice that was decided before this life. Its entries may have been acknowledged.
	restored uint64
	// inherited is the log's size when this life's recovery ended. An earlier life may have given those entries' certificates.
	inherited uint64
	// given is one past the highest index whose certificate this life has given. All its views share it.
	given *atomic.Uint64
	// apartAt is since when less than a quorum has been up, or zero.
	apartAt time.Time
}

// View returns the latest.
func (h *Host) View() *View { return h.view.Load() }

// Signed returns the number of the newest slice that the log has with a quorum's signatures.
func (v *View) Signed() uint64 {
	if last := v.Signatures.Last(); last != nil {
		return last.Number
	}
	return 0
}

func (v *View) noteGiven(index uint64) {
	for v.given != nil {
		if given := v.given.Load(); index < given || v.given.CompareAndSwap(given, index+1) {
			return
		}
	}
}

// mayHaveGiven reports whether this operator may have given an entry's certificate, in this life or an earlier one.
func (v *View) mayHaveGiven(index uint64) bool {
	return index < v.inherited || v.given != nil && index < v.given.Load()
}

// Waited returns for how long a seal has waited for its slice, or a slice for its signatures.
func (v *View) Waited() time.Duration {
	if v.unsignedAt.IsZero() {
		return v.OldestSeal
	}
	return max(v.OldestSeal, v.At.Sub(v.unsignedAt))
}

// Forgetful is [slicer.Summary.Forgetful], and is also true while the live log has a gap.
func (h *Host) Forgetful() bool { return h.View().Forgetful || h.store.LiveGaps() > 0 }

// look runs on the loop.
func (h *Host) look() {
	old, v := h.View(), &View{Summary: h.summarize(), At: time.Now()}
	v.restored, v.inherited, v.given = old.restored, old.inherited, old.given
	if old.Recovering && v.Head != nil {
		v.inherited = v.Head.Size
	}
	if !v.hasQuorum() {
		v.apartAt = cmp.Or(old.apartAt, v.At)
	}
	if v.Signed() < v.Applied {
		if v.unsignedAt = old.unsignedAt; v.unsignedAt.IsZero() || v.Signed() > old.Signed() {
			v.unsignedAt = v.At
		}
	}
	h.view.Store(v)
}

func (h *Host) summarize() slicer.Summary {
	s := h.machine.Summary()
	select {
	case <-h.mended:
		s.Recovering = s.Recovering || h.lacking > 0
	default:
		s.Recovering = true
	}
	return s
}

func (v *View) hasQuorum() bool {
	return (v.Up & v.Policy.At(v.Batch).Members()).Len() >= v.Policy.Quorum
}

// Apart returns for how long the slicer has been in touch with less than a quorum.
func (v *View) Apart() time.Duration { return v.At.Sub(cmp.Or(v.apartAt, v.At)) }

// Closed returns an *api.RetryError while the slicer can get nothing issued.
func (v *View) Closed() error {
	switch {
	case v.Recovering, v.Behind:
		return ErrCatchingUp()
	case !v.Serves:
		return &api.RetryError{Reason: "the policy in force does not list this operator's keys", After: time.Second}
	case !v.hasQuorum():
		return &api.RetryError{Reason: "this operator cannot reach a quorum", After: time.Second}
	}
	return nil
}

// ErrCatchingUp returns the answer to clients while a slicer is recovering or not open.
func ErrCatchingUp() error {
	return &api.RetryError{Reason: "this operator is catching up with the others", After: time.Second}
}

// Adrift returns an [*api.RetryError] if so many peers' clocks are far from this operator's that it could seal nothing.
func (v *View) Adrift() error {
	far := 0
	for _, p := range v.Peers {
		if p.Up && p.ClockOffset.Abs() > slicer.MaxDrift {
			far++
		}
	}
	if far == 0 || far <= v.Policy.Faults() {
		return nil
	}
	return &api.RetryError{Reason: "this operator's clock is far from the others'", After: time.Second}
}
