package orders

import (
	"math"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
)

// planFaults plans the faults of chaos and what follows the calm, and returns the
// time of the end.
func (r *run) planFaults() time.Duration {
	for r.liars.Len()+r.forgetful.Len() < r.policy.Faults() {
		r.forgetful = r.forgetful.With(r.pick(r.honest))
	}
	r.loss = []float64{0, 0.02, 0.1}[r.rand.IntN(3)]
	for range r.rand.IntN(16) {
		r.at(r.between(begin, calm-10*time.Second), []func(){r.restart, r.restartAll, r.cutPower, r.partition, r.partition, r.loseDisk, r.loseDisk}[r.rand.IntN(7)])
	}
	r.every(500*time.Millisecond, func() bool {
		r.auditAccounts()
		return true
	})
	r.at(calm-10*time.Second, r.loseDisk)
	r.at(calm, r.mend)
	settled := calm + 25*time.Second
	r.at(settled-12*time.Second, r.planLastOwners)
	r.at(settled, r.auditCalm)

	// With time to copy in between, accounts outlive every disk.
	if r.liars == 0 && r.chance(0.3) {
		for n := range r.honest.All() {
			r.at(settled+time.Duration(n+1)/2*4*time.Second, func() { r.restore(r.operators[n], nil, new(ordertest.Accounts), 0) })
		}
		return settled + period
	}
	return settled + time.Second
}

func (r *run) outage() time.Duration { return r.between(0, 8*time.Second) }

func (r *run) restart() {
	r.count("crashes")
	o := r.operators[r.pick(r.honest)]
	o.crash()
	r.after(r.outage(), o.start)
}

func (r *run) restartAll() {
	r.count("crashes of all")
	for n := range r.honest.All() {
		r.operators[n].crash()
		r.after(r.outage()/4, r.operators[n].start)
	}
}

func (r *run) cutPower() { r.operators[r.pick(r.honest)].disk.Fail(r.rand.IntN(12), math.MaxInt32) }

func (r *run) partition() {
	r.count("partitions")
	r.cutOff = 0
	for range 1 + r.rand.IntN(3) {
		r.cutOff = r.cutOff.With(r.pick(r.honest))
	}
	r.logf("%v cut off", r.cutOff)
	r.after(r.outage(), func() { r.cutOff = 0 })
}

// loseDisk has a forgetful operator come back with an empty disk, or an old one.
func (r *run) loseDisk() {
	if r.forgetful == 0 {
		return
	}
	o := r.operators[r.pick(r.forgetful)]
	if r.chance(0.5) {
		r.restore(o, nil, new(ordertest.Accounts), r.outage()/4)
		return
	}
	orders, accounts := o.disk.Snapshot(), o.accounts.Clone()
	r.after(r.outage(), func() { r.restore(o, orders, accounts, r.outage()/4) })
}

func (r *run) restore(o *operator, orders simdisk.Snapshot, accounts *ordertest.Accounts, down time.Duration) {
	r.count("lost disks")
	o.crash()
	r.logf("%d loses its disk", o.number)
	o.disk.Restore(orders)
	o.accounts = accounts
	r.after(down, o.start)
}

func (r *run) mend() {
	r.logf("calm")
	r.cutOff, r.loss = 0, 0
	for n := range r.honest.All() {
		r.operators[n].disk.Fail(0, 0)
		r.operators[n].start()
	}
}
