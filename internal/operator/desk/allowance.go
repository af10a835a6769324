package desk

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/request"
)

// Charge charges a claim of the ACME door, or returns an *api.RetryError. The refund is for
// a request that the operators never get to.
func (d *Desk) Charge(c ration.Claim) (refund func(), _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.checkAllowance(c)
	if wait := d.untilRoom(); err == nil && c.Issues && !c.Owed && wait > 0 {
		err = &api.RetryError{Reason: "this front door can have no more certificates in this batch; try another operator", After: wait}
	}
	if err != nil {
		d.with.Refused(1)
		return nil, err
	}
	undo := d.allowance.Charge(c)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		undo()
	}, nil
}

// IsSpent reports whether it takes no new ACME order, since it has had its part of the batch. A full batch
// does not count: no other door would do, and a revocation by control of names needs an order.
func (d *Desk) IsSpent() bool { return d.untilRoom() > 0 }

// untilRoom returns how long it is until an order could wait in line for the next batch.
func (d *Desk) untilRoom() time.Duration {
	batch, spent := d.with.Rations.HasHadQuota(d.with.Self)
	if !spent {
		return 0
	}
	return d.operator.Newest().Close(batch).Sub(d.with.Now()) - line.Patience
}

// claimOf returns what a native request asks of its source's allowance. It needs no registered
// account, and takes its room before anyone knows whether it is junk. It needs mu.
func (d *Desk) claimOf(o line.Owner, r *request.Request) ration.Claim {
	if r.Revocation != nil && r.Method == request.Approval { // Anyone can send it again, so later copies are their sources'.
		hash := r.Revocation.List.Hash()
		if payer := fmt.Sprintf("decision %x", hash[:]); !d.allowance.HasRevoked(payer) {
			return ration.Claim{Cost: ration.Of(r), Payer: payer, Decided: true}
		}
	}
	c := ration.ClaimOf(r)
	c.Payer, c.Known = o.Source, d.record.Standing(o) == line.Passed
	usual := max(min(d.operator.Newest().Capacity, ration.LeastCapacity)/ration.Parts, api.MaxBulk)
	c.Weight = max(float64(d.with.PerSource)/float64(usual), d.with.Weigh(o).Disk)
	c.Count = 1 + r.Size()/1024 + c.Entries // Every verifier downloads those. Keys have a room of their own.
	return c
}

// checkAllowance needs mu.
func (d *Desk) checkAllowance(c ration.Claim) error {
	if reason, wait := d.allowance.Check(d.operator.Newest(), d.with.Now(), c); reason != "" {
		return &api.RetryError{Reason: reason, After: wait}
	}
	if c.Issues && !c.Owed && d.with.DiskFull() { // The others' room would let it go on filling its own disk.
		return &api.RetryError{Reason: "this operator is short of disk, and takes no new certificates; try another", After: time.Minute}
	}
	return nil
}
