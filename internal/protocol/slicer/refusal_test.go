package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAPeerThatNeverAnswersDoesNotHoldUpARefusal(t *testing.T) {
	c := newCast(t, instant, 7)
	for _, a := range c.actors[:4] {
		a.refuses = request.Refusal(request.BadPublicKey, 0, "revoked")
	}
	c.op(7).stalls = is[*Examine]
	c.expect(c.op(1).submit(c.request()), firstWait+time.Second, Rejected)
}

// A short entry is revoked while its door mends it. Two say so: too few to reject the request, and too many for a quorum of the rest.
func TestTwoThatFindAnEntryRevokedDoNotLeaveItsRequestWaiting(t *testing.T) {
	slow := instant
	slow.Period = time.Hour
	c := newCast(t, slow, 7)
	c.op(5).stalls = is[*Sign]
	c.lose = dropping(set(1), set(6, 7), message.SliceParcel)
	id := c.op(1).submit(c.request())
	entry := c.expect(id, 2*c.founding.Tick(), Included).Entry
	c.op(5).crash()
	c.lose = dropping(set(1), c.newest.Everyone(), message.SliceParcel)
	c.wait(4 * time.Second)
	c.expect(c.op(2).submit(sealtest.Revocation(c.founding, c.sites, 0, entry.Index, false).Request), 2*time.Second, Granted)
	c.lose = dropping(set(1), set(4, 6, 7), message.SliceParcel)
	c.expect(id, 3*time.Second, Included)
	c.lose = dropping(set(4, 6, 7), set(1), message.SliceReply)
	c.expect(id, 30*time.Second, Rejected)
}

// An endorser that has restarted has the parcel on disk, and has forgotten its check.
func TestALostRefusalOfAStoredParcelIsRepeated(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: time.Hour}, 7)
	c.lose = dropping(everyone, set(1), message.SliceReply)
	id := c.op(1).submit(c.request())
	c.wait(time.Second)
	for _, a := range c.actors[1:4] {
		a.crash()
		a.refuses = notYet("this operator has not checked the request")
		a.boot()
	}
	c.wait(2 * resendEvery)
	c.lose = nil
	for _, a := range c.actors[1:4] {
		a.refuses = request.Verdict{}
	}
	c.expect(id, resendEvery+2*time.Second, Complete)
}
