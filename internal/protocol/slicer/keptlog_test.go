package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// strandFor leaves an order short, with nobody to mend it, while operator 7 issues for so many slices.
func strandFor(t *testing.T, slices int, copies bool) (*cast, request.ID) {
	c, _, id := orphanUnder(t, policy.Policy{Instant: true, Period: time.Hour})
	c.op(1).crash()
	c.op(2).crash()
	c.op(6).refuses, c.op(6).refusesOnly = notYet("not yet"), id
	for _, a := range c.actors {
		a.ordersFail = !copies
	}
	for range slices {
		c.op(7).submit(c.request())
		c.wait(time.Second)
	}
	c.expectEntries(id, 0, 1)
	return c, id
}

func TestAKeptOrderOutlastsSnapshotsAndARestart(t *testing.T) {
	for name, test := range map[string]struct {
		slices         int
		copies, copied bool
	}{
		"in its parcel":                {snapshotEvery + 5, true, false},
		"with the orders":              {170, true, true},
		"while the orders' disk fails": {170, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, id := strandFor(t, test.slices, test.copies)
			for _, a := range c.actors[2:5] {
				if copied := len(a.keptOrders) > 0; copied != test.copied || copied && a.wal[0].Until <= a.newest.Lapse()+1 {
					t.Errorf("operator %d has %d requests with its orders, and its log begins at slice %d", a.number, len(a.keptOrders), a.wal[0].Until)
				}
			}
			for _, a := range c.actors[2:] {
				a.crash()
			}
			c.op(6).refuses = request.Verdict{}
			for _, a := range c.actors[2:] {
				a.boot()
			}
			c.expectEntries(id, 10*time.Second, 1, 3)
		})
	}
}

func TestAnOrderThatIsCompleteInTimeIsNeverCopied(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: time.Hour}, 7)
	c.op(7).crash()
	c.op(2).sees = func(r Ready) {
		for _, task := range r.Tasks {
			if task, ok := task.(*Inherit); ok && len(task.Copies)+len(task.Ended) > 0 {
				t.Fatalf("the orders are asked for %+v", task)
			}
		}
	}
	for range 70 {
		c.op(1).submit(c.order())
		c.wait(time.Second)
	}
	if c.wait(10 * time.Second); len(c.op(2).machine.mender.keptOrders)+len(c.op(2).machine.mender.parcels) > 0 {
		t.Error("keptOrders are left")
	}
}
