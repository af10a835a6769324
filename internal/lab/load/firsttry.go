package load

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// aftermath is how long after its end an event is still named in the cause of a loss.
const aftermath = 30 * time.Second

// noteTaken counts a good owner's first order towards what each sudden fault of its door may cost.
func (o *orderer) noteTaken() {
	if !o.byName || o.firstRunOver {
		return
	}
	for i, e := range o.Scenario.Events {
		ahead := time.Until(e.Due(o.policy, o.Scenario.Load.First))
		if e.IsSudden(o.policy.Faults()) && slices.Contains(e.Operators, o.home) && ahead > 0 && ahead <= scenario.Excused {
			o.countGood(func() { o.counts.FirstRuns.Struck(i, o.home).Allowed++ })
		}
	}
}

// endFirstRun counts the end of a good owner's first run: with a certificate that verifies, or with
// an error. Whatever its client does afterwards changes nothing.
func (o *orderer) endFirstRun(err error) {
	if !o.byName || o.firstRunOver {
		return
	}
	o.firstRunOver = true
	o.countGood(func() {
		runs := &o.counts.FirstRuns
		if err == nil {
			runs.Succeeded++
			o.noteIfSlow()
			return
		}
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
			runs.Miss("the lab ran out of sockets", 1, err.Error())
			o.violations.Addf(judge.IncompleteTrial, "the load ran out of sockets, so first_try says nothing of the operators; give it more processes")
			return
		}
		doors, why := []int{int(o.reached.Load()), o.home}, cause(o.step, err)
		if event, door, ok := o.suddenFault(doors); ok && !isWrongAnswer(err) {
			runs.Struck(event, door).Lost.Add(o.describe(event)+": "+why, 1)
			return
		}
		why = o.circumstances(doors) + ": " + why
		runs.Miss(why, 1, fmt.Sprintf("%s (%s, %s, %d names), at door %d: %.1000v", o.Base(), o.Class.Name, o.Client, o.Names, doors[0], err))
	})
}

// noteIfSlow says what kind of run has just succeeded too late for the bound on the wait. It needs mu.
func (o *orderer) noteIfSlow() {
	if bound := o.Scenario.Bounds.WaitP99.Duration; bound == 0 || o.Names > maxTimedNames || time.Since(o.started) <= bound {
		return
	}
	site := o.Class.Name
	if slices.ContainsFunc(o.Scenario.Load.HostLimits, func(l scenario.HostLimit) bool { return l.Host == o.Host }) && !o.Method.ByDNS() {
		site = "host that throttles"
	}
	for trait, value := range map[string]string{
		"client": o.Client, "names": strconv.Itoa(o.Names), "site": site,
		"longest step": o.longestStep, "fault": o.circumstances([]int{o.home}),
	} {
		o.counts.FirstRuns.NoteSlow(trait, value, 1)
	}
}

// isWrongAnswer reports whether a good owner's site was blamed, or its certificate was false. No fault excuses that.
func isWrongAnswer(err error) bool {
	return errors.Is(verdictOrOutage(err), acmeclient.ErrInvalid) || errors.Is(err, errFalseCertificate)
}

// suddenFault returns the event that may excuse a run which has just failed at one of the doors. It must
// have struck during the run, or so little before it that the door was still out and the DNS could not know.
// It must also be the last to have struck them: a run that outlived a crash is not excused a full disk.
func (o *orderer) suddenFault(doors []int) (event, door int, ok bool) {
	if event = o.latestEvent(doors...); event < 0 {
		return 0, 0, false
	}
	e := o.Scenario.Events[event]
	s := spanOf(e, o.policy, o.Scenario.Load.First)
	door = doors[slices.IndexFunc(doors, func(door int) bool { return slices.Contains(e.Operators, door) })]
	return event, door, e.IsSudden(o.policy.Faults()) && s.overlaps(o.started, time.Now()) && o.started.Sub(s.from) <= scenario.Excused
}

// isStranded reports whether the client of a finalized order has exited at a door that is out, from which
// its owner would have moved it, if it had known another.
func (o *orderer) isStranded() bool {
	return o.byName && (!o.roster.has(o.door) || slices.ContainsFunc(o.Scenario.Events, func(e scenario.Event) bool {
		struck := slices.Contains(e.Operators, o.door) || slices.Contains(e.Operators, int(o.reached.Load()))
		return struck && explains(e, o.unanswered) && spanOf(e, o.policy, o.Scenario.Load.First).overlaps(o.finalized.Add(-callTimeout), time.Now())
	}))
}

// latestEvent returns the last event to begin of those that bear on the owner's run so far, or -1. It must
// have struck one of the doors, if any are given.
func (o *orderer) latestEvent(doors ...int) int {
	latest, began := -1, time.Time{}
	for i, e := range o.Scenario.Events {
		s := spanOf(e, o.policy, o.Scenario.Load.First)
		struck := len(doors) == 0 || slices.ContainsFunc(doors, func(door int) bool { return slices.Contains(e.Operators, door) })
		if struck && s.overlaps(o.started.Add(-aftermath), time.Now()) && s.from.After(began) {
			latest, began = i, s.from
		}
	}
	return latest
}

// circumstances names the fault that a run met at the doors, or else the one that others had meanwhile.
func (o *orderer) circumstances(doors []int) string {
	if event := o.latestEvent(doors...); event >= 0 {
		return o.describe(event)
	}
	if event := o.latestEvent(); event >= 0 {
		return "beside " + o.describe(event)
	}
	return "no fault"
}

func (l *Load) describe(event int) string { return judge.NameEvent(l.Scenario, event) }
