package node

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// passedBy has some peers pass a request.
func passedBy(t *testing.T, r *request.Request, passers ...int) *hearing {
	h := newHearing(t, policy.Policy{Period: time.Hour})
	h.forged, h.id = r, r.ID(h.Policy)
	h.offer(0, 2, 3, 4, 5, 6)
	for _, operator := range passers {
		h.pass(lane.Record{Operator: operator, Checked: h.clock.Unix()})
	}
	return h
}

// outliveYeses plays an outage of ten hours. Operators 1 to 5 return, and the peers
// among them renew their yeses. It returns the request's outcome.
func (h *hearing) outliveYeses() (last tally.Outcome) {
	h.late = 10 * time.Hour
	h.Tick(h.Policy.Close(0).Add(h.late))
	for operator := 2; operator <= 5; operator++ {
		h.pass(lane.Record{Operator: operator, Checked: h.clock.Unix()})
	}
	if h.settle(); !h.closer.hasReported() {
		h.t.Fatal("the operator has not reported")
	}
	h.publish(h.Policy.Members())
	h.publish(h.Policy.Members())
	for _, o := range h.signer.history.Find(h.id) {
		last = o
	}
	return last
}

func TestARevocationThatFivePassedOutlivesALongOutage(t *testing.T) {
	list := revocation.New([]revocation.Range{revocation.One(5)}, nil)
	r := &request.Request{Method: request.Approval, Revocation: &request.Revocation{List: list}}
	if o := passedBy(t, r, 2, 3, 4, 5, 6).outliveYeses(); o.State != tally.Revoked {
		t.Errorf("five had passed it, and it ends with the yeses of %v", o.Yes)
	}
	if o := passedBy(t, r, 2, 3, 4, 5).outliveYeses(); o.Yes.Has(1) {
		t.Error("the operator says yes on the word of four")
	}

	h := passedBy(t, r, 2, 3, 4, 5)
	h.write(lane.Record{Operator: liar})
	delete(h.tips, [2]uint64{liar, 0})
	h.pass(lane.Record{Operator: liar, Checked: h.clock.Unix()})
	if o := h.outliveYeses(); o.State != tally.Revoked {
		t.Errorf("with the fifth yes in a fork, it ends with the yeses of %v", o.Yes)
	}

	h = passedBy(t, r, 2, 3, 4, 5, 6)
	h.closer.patience.aging.lookedAt = h.Policy.Close(0).Add(10 * time.Hour)
	if o := h.outliveYeses(); o.State != tally.Revoked {
		t.Errorf("if the yeses come after its last look at their dates, it ends with the yeses of %v", o.Yes)
	}

	h = passedBy(t, r, 2, 3, 4, 5, 6)
	h.run(h.Policy.Period+time.Second, nothing)
	if !h.closer.hasReported() {
		t.Fatal("the operator has not reported before the outage")
	}
	h.Tick(h.clock.Add(10 * time.Hour))
	h.run(10*time.Second, nothing)
	if slot, _ := h.lanes.Find(h.id); !h.lanes.At(slot).Yes.Has(1) {
		t.Error("one that reported before the outage says no yes after it")
	}
}

// Operator 1 cannot pass the request, and operator 6 is not among the first five to return.
func TestKnownBugALongOutageRejectsARequestWhosePassersAreAway(t *testing.T) {
	o := passedBy(t, lanetest.Request(0, 2), 2, 3, 4, 5, 6).outliveYeses()
	if o.Yes.Has(1) {
		t.Fatal("the operator says yes to a certificate with no check of its own")
	}
	var failure error
	if o.State == tally.Rejected {
		failure = errors.New("five had passed it, and it is rejected")
	}
	knownbug.Shows(t, failure)
}
