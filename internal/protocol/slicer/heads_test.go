package slicer

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
)

// A relying party checks a certificate with the keys of its own batch.
func TestANewKeyDoesNotCompleteAnEntryOfTheOld(t *testing.T) {
	founding, _ := policytest.New(instant, 7)
	p, err := founding.Amend(policytest.Amendment(founding, policytest.Rotate(3)), 0)
	if err != nil {
		t.Fatal(err)
	}
	head := message.Synced{Batch: p.First(), Number: 9, Signers: everyone}
	before, _ := signersFor(p, Entry{Batch: p.First() - 1}, head)
	after, _ := signersFor(p, Entry{Batch: p.First()}, head)
	if before != everyone&^set(3) || after != everyone {
		t.Errorf("the signers are %v for an entry before the new key, and %v for one under it", before, after)
	}
}
