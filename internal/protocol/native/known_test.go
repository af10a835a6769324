package native

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestKnownBugARequestLapsesWhileItsFifthValidatorIsStarved(t *testing.T) {
	b := opened(t)
	b.say(yes, 1, 2, 3, 4)
	b.Batch = consortium.Lifetime
	b.wait(maxAskGap)
	b.say(yes, 5, 6, 7)
	var failure error
	if !slices.ContainsFunc(b.News(), func(n News) bool { return n.Event == Passed }) {
		failure = errors.New("it had its turn, and all have passed it, but it must be made again")
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugWithASeatEmptyTwoNoesLeaveARequestPending(t *testing.T) {
	ca, b := policytest.NewCA(policy.Policy{Instant: true}), newBench(t)
	ca.Amend([]policytest.Change{policytest.Evict(7)})
	b.Policy, b.Batch = ca.Policy, ca.Policy.First()
	b.a = ask(0, func(r *request.Request) { r.Batch = b.Batch })
	b.Open(b.a.ID, b.a.Request)
	b.say(finalNo, 1, 2)
	b.say(yes, 3, 4, 5, 6)
	b.Advance(keepTime - time.Second)
	var failure error
	if !b.Status(b.a.ID).Rejected {
		failure = errors.New("all six have answered, and only four with a yes, but it is still pending")
	}
	knownbug.Shows(t, failure)
}
