package node

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestARevocationOfLiarsAloneIsNotRecalled(t *testing.T) {
	liars := only(6) | only(liar)
	for _, c := range []struct {
		holders, yes policy.Set
		recalled     int
	}{{liars, liars, 0}, {only(1), 0, 1}, {liars.With(2), 0, 1}, {0, only(1), 1}, {0, liars.With(2), 1}} {
		s := newStage(t, policy.Policy{})
		list := revocation.New([]revocation.Range{revocation.One(5)}, nil)
		raw := message.Join(message.Parcel, lanetest.Parcel(0, 0, &request.Request{Method: request.Approval, Revocation: &request.Revocation{List: list}}))
		p := s.follower.addParcel(s.parse(raw).Body.(*message.Unpacked), raw, false)
		p.holders, s.lanes.At(p.Slots[0]).Yes = c.holders, c.yes
		if got := len(s.Revocations()); got != c.recalled {
			t.Errorf("held by %v and passed by %v, it is recalled %d times", c.holders, c.yes, got)
		}
	}
}
