package schedule

import "time"

const (
	// settled is how many answers a window needs to know a target's usual time.
	settled = 16
	// slack is a delay too small to mean that a target is struggling.
	slack = 25 * time.Millisecond
	// failureCost is what a broken exchange takes from a window. An answer adds one.
	failureCost = 4
)

// A window is how many tasks a target may be working on. Like TCP's, it doubles each
// round trip while the target keeps up. It stops when answers begin to take longer,
// since more tasks would only lengthen a queue at the target until it broke.
type window struct {
	size    int
	answers int
	usual   time.Duration // follows the median, which a few slow tenants do not move
	least   time.Duration // that it has been
}

// answered takes an answer that came while so many tasks were being worked on.
func (w *window) answered(took time.Duration, working int, limits *Limits) {
	w.observe(took)
	switch {
	case w.usual > 3*w.least+2*slack:
		if w.size == limits.Window {
			w.least += (w.usual - w.least) / 64 // the delay is not of our making
		}
		w.shrink(1, limits)
	case w.usual > 2*w.least+slack, 2*working < w.size:
	case took >= limits.Linger:
		w.size = min(w.size+2, limits.TargetSlots) // and what its lingering took away
	default:
		w.size = min(w.size+1, limits.TargetSlots)
	}
}

func (w *window) observe(took time.Duration) {
	w.answers++
	switch {
	case w.answers <= settled:
		w.usual += (took - w.usual) / time.Duration(w.answers)
		w.least = w.usual
	case took > w.usual:
		w.usual += w.usual/32 + time.Microsecond
	default:
		w.usual -= w.usual / 32
		w.least = min(w.least, w.usual)
	}
}

// shrink takes back growth, but no more: on a shared host a failure is mostly one
// tenant's, and its neighbours must not pay for it.
func (w *window) shrink(by int, limits *Limits) { w.size = max(limits.Window, w.size-by) }
