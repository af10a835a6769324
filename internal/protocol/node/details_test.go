package node

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAFloodOfNoesIsToldBriefly(t *testing.T) {
	s := newStage(t, policy.Policy{Period: time.Minute})
	s.recover()
	const noes, usual = 20 * lane.MaxVerdicts, 100
	say := func(count int) uint64 {
		for i := range count {
			no := request.Refusal(request.Unauthorized, 0, strings.Repeat("x", request.MaxDetailSize))
			s.checks.no = append(s.checks.no, lane.Refusal{ID: madeUp(i), Verdict: no})
		}
		s.run(10*time.Second, nothing)
		return s.lanes.Tip(s.Self, 0).Load.Details
	}
	if size := say(usual); size != usual*request.MaxDetailSize {
		t.Errorf("%d noes have %d bytes of detail", usual, size)
	}
	if size := say(noes); size < noes*briefDetail || size > wordyRoom(s.Policy)+noes*briefDetail {
		t.Errorf("%d noes have %d bytes of detail", noes, size)
	}
}
