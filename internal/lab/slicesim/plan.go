package slicesim

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A plan is the shape of a run.
type plan struct {
	Options
	policy *policy.Policy // the founding one
	began  time.Time
	storm  time.Duration
	// calm runs have liars and no other fault.
	calm bool
	// liarsStay heals every honest operator and leaves the liars running. Other
	// runs heal exactly a quorum, and stop the rest.
	liarsStay bool
	// busy runs have a slice at nearly every tick.
	busy bool
	// cramped runs have a capacity that the owners can fill.
	cramped bool
	// noAccounts runs have only orders that are made up.
	noAccounts bool
	// trueKeys makes every signature on a head a real one, and has package verify judge the certificates.
	trueKeys bool

	everyone policy.Set // those who may ever join among them
	liars    policy.Set
	twins    policy.Set // those liars that are two honest processes with one key
	// healed are the operators of which progress is demanded. They may be any
	// quorum, so one that has just lost its disk is often one that the others need.
	healed policy.Set
	// prevoted have voted under the earlier release in the first batch, and marked have given that release up.
	prevoted, marked policy.Set
	lostEndings      policy.Set
	laggards         policy.Set // that are slow to look at any site
	farOff           policy.Set // whose clocks have been wrong by more than seconds

	syncTime time.Duration // the longest, on a sound disk
	// steadyDisks take just that long for each sync.
	steadyDisks bool
}

const (
	ampleCapacity   = 30_000
	crampedCapacity = 12
)

func (r *run) drawPlan(o Options) {
	r.Options = o
	r.calm = r.OneIn(8) && !o.Outage && !o.Bare
	r.liarsStay = r.calm || r.OneIn(6) && !o.Bare
	r.trueKeys = r.OneIn(40)

	template := policy.Policy{Instant: !r.OneIn(4), Capacity: ampleCapacity, Lifetime: pick[uint64](r, 3, 3, 4, 6)}
	far := r.drawRhythm(&template)
	if r.cramped = template.Period < time.Minute && r.OneIn(12); r.cramped {
		template.Capacity = crampedCapacity
	}
	if !o.Amend && r.OneIn(2) {
		template.MTCDraft = mtc.Draft9
	}
	r.found(template, pick(r, 4, 4, 7), pick(r, 0, 0, 1, 3))
	if template.Period > time.Minute { // The run is near a close, or no close would fall in it.
		r.began = r.policy.Close(r.firstBatch).Add(-min(r.UpTo(r.storm+r.storm/4), template.Period))
	}
	if r.firstBatch > 0 {
		r.began = r.began.Add(pick[time.Duration](r, 0, 0, 1, 8) * template.Period)
	}
	if o.Amend {
		r.makeRoomForAmendments()
	}
	r.count(fmt.Sprintf("runs that begin with instant = %t", template.Instant))
	r.drawParties()
	r.layNetwork(far)
	r.tracef("%d operators, period %v, lifetime %d, instant %t, batch %d closes at %v; paths of up to %v, syncs %v",
		r.policy.Seats(), template.Period, template.Lifetime, template.Instant, r.firstBatch, r.closeOf(r.firstBatch), far, r.syncTime)
	r.tracef("a storm of %v; calm %t, cramped %t; liars %v, twins %v, healed %v; liars stay: %t", r.storm, r.calm, r.cramped, r.liars, r.twins, r.healed, r.liarsStay)
}

// drawRhythm chooses the period, and with it the storm and the disks. It returns the delay of
// the longest path. A period must outlast five slices, so the short ones are on loopback.
func (r *run) drawRhythm(template *policy.Policy) (far time.Duration) {
	const ms = time.Millisecond
	far, r.syncTime = pick(r, 2*ms, 30*ms, 150*ms), pick(r, ms, 10*ms, 40*ms)
	switch kind := r.IntN(16); {
	case r.Outage:
		template.Period, r.storm = pick(r, 20*time.Second, 2*time.Minute, 10*time.Minute), r.Between(10*time.Second, 30*time.Second)
	case kind < 2 && !r.liarsStay:
		template.Period, r.storm = 2*time.Second, r.Between(8*time.Second, 24*time.Second)
		far, r.syncTime = 2*ms, 2*ms
	case kind < 8 && !r.liarsStay:
		template.Period, r.storm = 6*time.Second, r.Between(8*time.Second, 36*time.Second)
		far, r.syncTime = min(far, 30*ms), min(r.syncTime, 10*ms)
	case kind == 13: // Only a long and busy run has enough slices to prune any.
		template.Period, r.storm, r.busy = 20*time.Second, r.Between(100*time.Second, 160*time.Second), true
	case kind < 13 || !template.Instant || r.Amend:
		template.Period, r.storm = 20*time.Second, r.Between(15*time.Second, 60*time.Second)
	default: // Only here can an endorsement lapse before the close.
		template.Period, r.storm = time.Hour, r.Between(30*time.Second, 150*time.Second)
		r.busy = !r.OneIn(3)
	}
	return far
}

// found makes the policy, and a log that has some batches of format 2.
func (r *run) found(template policy.Policy, operators, oldBatches int) {
	template.WindowLength = 16
	r.policy, _ = policytest.New(template, operators)
	r.newest, r.everyone = r.policy, r.policy.Members()
	r.openLedger(oldBatches)
	r.began = r.policy.Opening(r.firstBatch)
	r.owners = r.newOwners()
}

func (r *run) drawParties() {
	liars := r.IntN(r.policy.Faults() + 1)
	if r.liarsStay {
		liars = r.policy.Faults()
	}
	r.liars = r.Some(r.policy.Members(), liars)
	for liar := range r.liars.All() {
		if r.OneIn(4) {
			r.twins = r.twins.With(liar)
		}
	}
	// No one quorum need outlast amendments.
	if r.healed = r.honest(); !r.liarsStay && (!r.Amend || r.Bare) {
		r.healed = r.Some(r.honest()&r.policy.Members(), r.policy.Quorum)
	}
}

func (r *run) honest() policy.Set { return r.everyone &^ r.liars }

func (r *run) liarsIn(batch uint64) policy.Set { return r.liars & r.newest.At(batch).Members() }
