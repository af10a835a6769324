package tally_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally/tallytest"
	"github.com/lantern-trust/lantern/policy"
)

// Operators 1 to 5 validate an entry of the old policy's last batch, and all sign it.
// Operator 3 has no lane in the next cut, which therefore lacks its signature.
func TestAnEntryThatADepartingOperatorSignedIsNotMadeAgain(t *testing.T) {
	entriesAfter := func(change policytest.Change) uint64 {
		p, _ := policytest.New(policy.Policy{}, 7)
		s, r := tallytest.New(p), lanetest.Request(1, 0)
		s.Close()
		s.Say(r, 0b111110)
		if s.Close().Window.Head().Size() != 1 {
			t.Fatal("the request has no first entry")
		}
		s.Policy, _ = p.Amend(policytest.Amendment(p, change), 0)
		s.Say(r, s.Policy.Members())
		return s.Close().Window.Head().Size()
	}
	if entriesAfter(policytest.Move(3, "127.0.0.1:1")) != 0 {
		t.Fatal("it is entered again though nobody leaves")
	}
	var failure error
	if entriesAfter(policytest.Evict(3)) != 0 {
		failure = errors.New("a request whose certificate verifies is entered again")
	}
	knownbug.Shows(t, failure)
}
