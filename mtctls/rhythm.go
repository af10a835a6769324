package mtctls

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/window"
)

const (
	// callsPerPeriod is what Run allows itself once it has the period's window.
	callsPerPeriod = 3
	// While a window is late, so many rounds ask every source for it, and then one in lateStride.
	// The rest ask one, which spares the sources in an outage.
	eagerRounds, lateStride = 8, 4
	// patientHeadStart is long enough that a far source is not asked in vain.
	patientHeadStart = roundTimeout / 3
	// clockLook is how long a resumed machine may take to notice that a round is due.
	clockLook = 5 * time.Second
)

// Run fetches each window soon after its close, which normally takes one call.
// While the window is late it goes on asking. If an operator
// that signed the window before is missing from it, it asks up to twice more. It
// passes each failed refresh to report, and returns when ctx ends.
func (u *Updater) Run(ctx context.Context, report func(error)) {
	// calls counts from the round that brought the newest window.
	for calls, late, hinted := 0, 0, false; ; {
		r := round{most: maxAsked, headStart: patientHeadStart}
		switch view := u.verifier.View(); {
		case u.overdue(view):
			if late < eagerRounds || late%lateStride == 0 {
				r.wants = u.policy.OpenBatch(u.now())
			}
			calls, late = 0, late+1
		case hinted:
			calls, r.wants = 0, view.Published()+1
		default:
			r.most = max(callsPerPeriod-calls, 1)
		}
		asked, err := u.ask(ctx, r)
		calls += asked
		err = errors.Join(err, u.save())
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			report(err)
		}
		view, wait := u.verifier.View(), u.pause(calls < callsPerPeriod)
		if !u.overdue(view) {
			late = 0
		}
		if wait, hinted = u.hints.hasten(wait, u.policy.Close(view.Published()), u.step()); !u.sleep(ctx, wait+rand.N(u.step())) {
			return
		}
	}
}

// sleep waits until d has passed by the timers or by the clock, and reports whether ctx is
// still alive. Timers stand still while a machine is suspended, and a clock can be set back.
func (u *Updater) sleep(ctx context.Context, d time.Duration) bool {
	for due := u.options.Now().Round(0).Add(d); d > 0; d = min(d-clockLook, due.Sub(u.options.Now())) {
		if !pace.For(ctx, min(d, clockLook)) {
			return false
		}
	}
	return ctx.Err() == nil
}

// step is how long a window has after its close. As much jitter keeps relying parties from arriving together.
func (u *Updater) step() time.Duration { return max(u.policy.Period/240, 100*time.Millisecond) }

// pause returns the time until Run's next round, by the local clock.
func (u *Updater) pause(callsLeft bool) time.Duration {
	now, period := u.now(), u.policy.Period
	step := u.step()
	untilClose := min(u.policy.Close(u.policy.OpenBatch(now)).Sub(now), period)
	wait := untilClose + step
	switch view := u.verifier.View(); {
	case u.overdue(view):
		wait = step
	case awaitsSigner(view) && callsLeft:
		wait = min(wait, period/12)
	}
	return wait
}

// now is the clock, which is never earlier than a close that a quorum has signed.
func (u *Updater) now() time.Time {
	now := u.options.Now()
	if view := u.verifier.View(); len(view) > 0 && now.Before(u.policy.Close(view[0].Number)) {
		return u.policy.Close(view[0].Number)
	}
	return now
}

// overdue reports whether a view lacks the batch that closed last.
func (u *Updater) overdue(view window.View) bool {
	return view.Published() < u.policy.OpenBatch(u.now())
}

// awaitsSigner reports whether an operator has signed the last window but one,
// and not the last. One that is further behind is taken to be down.
func awaitsSigner(view window.View) bool { return len(view) > 1 && view[1].Number+1 == view[0].Number }
