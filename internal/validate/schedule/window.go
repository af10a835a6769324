package schedule

import "time"

const (
	// settled is how many answers a window needs to know a target's usual time.
	settled = 16
	// slack is a delay too small to mean that a target is struggling.
	slack = 25 * time.Millisecond
	// failureCost is what a broken exchange takes from a window. An answer adds one.
	failureCost = 4
	// ownDelay is the most that an operator's own load is taken to add to an answer. A tenant that
	// delays its answers by more must not raise the least time, or its host would be sent a long queue.
	ownDelay = 250 * time.Millisecond
	// easeEvery is how many answers that are only a little late take one from a window. It must not rest
	// then, since only its least size shows whether the delay is of its making.
	easeEvery = 8
)

// A window is how many tasks a target may be working on. Like TCP's, it doubles each
// round trip while the target keeps up. It stops when answers begin to take longer,
// since more tasks would only lengthen a queue at the target until it broke.
type window struct {
	size    int
	answers int
	atLeast int           // those of them since the window, and the tasks in it, were last above its least size
	usual   time.Duration // follows the median, which a few slow tenants do not move
	least   time.Duration // that it has been
}

// answered takes an answer that came while so many tasks were being worked on.
func (w *window) answered(took time.Duration, working int, limits *Limits) {
	w.observe(took)
	if w.atLeast++; max(w.size, working) > limits.Window {
		w.atLeast = 0
	}
	late := 2*w.least + slack
	switch {
	case w.atLeast > limits.Window && min(w.usual, took) > late && took < ownDelay:
		w.least = min(w.usual, took) // this task met no queue of a larger window
	case w.usual > 3*w.least+2*slack:
		if w.size == limits.Window {
			w.least += (w.usual - w.least) / 64 // the delay is not of our making
		}
		w.shrink(1, limits)
	case w.usual > late:
		if w.answers%easeEvery == 0 && w.usual < ownDelay {
			w.shrink(1, limits)
		}
	case 2*working < w.size:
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
