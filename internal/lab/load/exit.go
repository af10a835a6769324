package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// errOutOfPatience means that a client has reached its own limit on polls or time.
var errOutOfPatience = errors.New("the client stopped waiting")

// persist calls try until it succeeds, the CA finds fault with the order itself,
// or the owner's client would exit. It begins no new try after giveUp.
func (o *orderer) persist(ctx context.Context, door int, giveUp time.Time, try func(door int) error) error {
	var away map[int]time.Time // until when each door is best left alone
	for {
		err := try(door)
		if err == nil || errors.Is(err, acmeclient.ErrInvalid) {
			return err
		}
		failed, back := door, time.Now()
		if o.byName {
			failed = int(o.reached.Load())
		}
		if problem, ok := errors.AsType[*acmeclient.Problem](err); ok && problem.RetryAfter > 0 {
			o.putOff.Store(true)
			o.turnedAway.Store(true)
			back = back.Add(problem.RetryAfter)
		}
		var wait time.Duration
		switch {
		case o.changesDoor(door, err), !o.byName && slices.Contains(o.Scenario.Lying(), o.door): // A repeated finalize may have ended at a liar's.
			if away == nil {
				away = make(map[int]time.Time)
			}
			away[failed] = back
			door = o.stock.soonest(failed, away, o.Scenario.Load.Scatter)
			wait = max(stockBackoff, time.Until(away[door])) + rand.N(stockBackoff)
		case o.obedient && back.After(time.Now()):
			if o.home != 0 { // To wait for a turn is part of one run, but to order again is not.
				o.endFirstRun(err)
			}
			wait = time.Until(back) + rand.N(stockBackoff)
		case len(o.again) > 0:
			o.endFirstRun(err)
			wait, o.again = o.again[0], o.again[1:]
		default:
			return fmt.Errorf("at operator %d: %w", failed, err)
		}
		if time.Until(giveUp) < wait || !pace.For(ctx, wait) {
			return fmt.Errorf("at operator %d: %w", failed, err)
		}
	}
}

// changesDoor reports whether the owner goes on elsewhere after a failure at a
// door. A stock client never does. But nothing can help it at a door that the
// scenario has taken out, so its owner then moves it by hand, and that is counted.
// An owner who has only the consortium's URL knows of no other door.
func (o *orderer) changesDoor(door int, err error) bool {
	if o.noteFailure(err); o.patient || o.byName {
		return o.patient
	}
	out := o.isOut(door, func(e scenario.Event) bool { return explains(e, o.unanswered) })
	if out && !o.moved {
		o.moved = true
		o.countGood(func() { o.counts.Moved++ })
	}
	return out
}

// isOut reports whether a door lies, or one of the events that count has it out just now.
func (l *Load) isOut(door int, counts func(scenario.Event) bool) bool {
	return !l.roster.has(door) || slices.ContainsFunc(l.Scenario.Events, func(e scenario.Event) bool {
		since := time.Since(e.Due(l.policy, l.Scenario.Load.First))
		return counts(e) && (e.Leader || slices.Contains(e.Operators, door)) && since > -beforeFault && (e.ForGood() || since < e.For.Duration+callTimeout)
	})
}

// longestHold is how long a front door keeps a call that it cannot serve yet.
const longestHold = 20 * time.Second

// noteFailure remembers a call that had no answer. It may have taken effect, and so explain a later refusal.
func (o *orderer) noteFailure(err error) {
	if _, refused := errors.AsType[*acmeclient.Problem](err); !refused && !errors.Is(err, acmeclient.ErrExpired) && !errors.Is(err, errOutOfPatience) {
		o.unanswered = err
	}
}

// explains reports whether an event at a door can fail an owner, whatever the operator does.
// It takes the error of the owner's last call that had no answer, if any.
func explains(e scenario.Event, unanswered error) bool {
	switch e.Action {
	case scenario.Restart:
		return false
	case scenario.Kill, scenario.Stop, scenario.PowerCut:
		return e.Disables() && unanswered != nil
	case scenario.Pause, scenario.Partition:
		return e.Disables() && (e.ForGood() || e.For.Duration >= longestHold)
	default:
		return e.Disables()
	}
}

// cause sums up in a few words why an owner got no further than a step.
func cause(step string, err error) string {
	problem, refused := errors.AsType[*acmeclient.Problem](err)
	switch {
	case errors.Is(err, errOutOfPatience):
		return "out of polls at " + step
	case errors.Is(err, errFalseCertificate):
		return "false certificate"
	case errors.Is(err, acmeclient.ErrInvalid):
		return "invalid at " + step
	case errors.Is(err, acmeclient.ErrExpired):
		return "expired at " + step
	case refused:
		return fmt.Sprintf("%d at %s", problem.Status, step)
	case errors.Is(err, context.DeadlineExceeded):
		return "timeout at " + step
	}
	return "no answer at " + step
}
