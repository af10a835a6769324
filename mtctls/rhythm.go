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
	for calls, first := 0, true; ; first = false {
		r := round{most: maxAsked, headStart: patientHeadStart, wantsDue: first}
		if u.overdue(u.verifier.View()) {
			calls = 0
		} else {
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
		if !u.sleep(ctx, u.pause(calls < callsPerPeriod)) {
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

// pause returns the time until Run's next round. Jitter keeps relying parties
// from arriving together.
func (u *Updater) pause(callsLeft bool) time.Duration {
	now, period := u.now(), u.policy.Period
	step := max(period/240, 100*time.Millisecond)
	untilClose := min(u.policy.Close(u.policy.OpenBatch(now)).Sub(now), period)
	wait := untilClose + step
	switch view := u.verifier.View(); {
	case u.overdue(view):
		wait = step
	case awaitsSigner(view) && callsLeft:
		wait = min(wait, period/12)
	}
	return wait + rand.N(step)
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
	open := u.policy.OpenBatch(u.now())
	return open > 0 && (len(view) == 0 || view[0].Number < open-1)
}

// awaitsSigner reports whether an operator has signed the last window but one,
// and not the last. One that is further behind is taken to be down.
func awaitsSigner(view window.View) bool { return len(view) > 1 && view[1].Number+1 == view[0].Number }
