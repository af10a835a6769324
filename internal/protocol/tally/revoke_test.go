package tally_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/protocol/tally/tallytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

const (
	four, five, seven policy.Set = 0b11110, 0b111110, 0b11111110
	first, sixth      policy.Set = 1 << 1, 1 << 6
)

func newScript() *tallytest.Script {
	p, _ := policytest.New(policy.Policy{Lifetime: 3}, 7)
	return tallytest.New(p)
}

func indexes(indexes ...uint64) *revocation.List {
	var ranges []revocation.Range
	for _, index := range indexes {
		ranges = append(ranges, revocation.One(index))
	}
	return revocation.New(ranges, nil)
}

func byOwner(s *tallytest.Script, origin *request.Request, list *revocation.List) *request.Request {
	return &request.Request{
		Batch: s.Open(), Method: request.Signature, Account: origin.Key, Key: origin.Key, Names: origin.Names,
		Revocation: &request.Revocation{List: list, Origin: origin.ID(s.Policy)},
	}
}

func byOperators(s *tallytest.Script, list *revocation.List) *request.Request {
	return &request.Request{Batch: s.Open(), Method: request.Approval, Revocation: &request.Revocation{List: list}}
}

func wantBatch(t *testing.T, got *tally.Result, entries uint64, list *revocation.List) {
	t.Helper()
	if w := got.Window; w.Head().Size() != entries || w.RevocationsOf(w.Number) != list.Hash() || got.Revocations.Hash() != list.Hash() {
		t.Fatalf("batch %d has %d entries and revokes %v, want %d and %v",
			w.Number, w.Head().Size(), slices.Collect(got.Revocations.Ranges()), entries, slices.Collect(list.Ranges()))
	}
}

func TestARevocationNeedsAQuorumAndFormat2(t *testing.T) {
	s := newScript()
	s.Format = window.Format1
	s.Say(lanetest.Request(0, 1), seven)
	list := indexes(s.Close().Window.Head().Start)
	s.Say(byOperators(s, list), seven)
	wantBatch(t, s.Close(), 0, nil)
	wantBatch(t, s.Close(), 0, nil)

	s.Format = window.Format2
	r := byOperators(s, list)
	s.Say(r, four)
	wantBatch(t, s.Close(), 0, nil)
	s.Say(r, five)
	result := s.Close()
	wantBatch(t, result, 0, list)
	if o, _ := result.Outcomes.Find(r.ID(s.Policy)); o.State != tally.Revoked {
		t.Errorf("the outcome is %+v", o)
	}
}

func TestARevocationCoversLaterEntries(t *testing.T) {
	for name, anonymous := range map[string]bool{"owner": false, "operators": true} {
		t.Run(name, func(t *testing.T) {
			s, site, other := newScript(), lanetest.Request(0, 1), lanetest.Request(0, 2)
			s.Say(site, five)
			s.Say(other, five)
			one := s.Close().Window.Head().Start
			r := byOwner(s, site, indexes(one))
			if anonymous {
				r = byOperators(s, indexes(one))
			}

			s.Absent = first
			s.Say(site, sixth)
			s.Say(other, sixth)
			two := s.Close().Window.Head().Start

			// Both would be entered a third time, now or in the next batch.
			s.Absent = first | sixth
			s.Say(r, five)
			s.Say(other, seven)
			wantBatch(t, s.Close(), 1, indexes(one, two))
			s.Say(site, seven)
			wantBatch(t, s.Close(), 0, nil)
		})
	}
}

// The entry that the owner names has left the history, and the one after it has not.
func TestTheOriginLeadsToAnEntryThatTheOwnerNeverSaw(t *testing.T) {
	s, site := newScript(), lanetest.Request(0, 1)
	s.Say(site, five)
	one := s.Close().Window.Head().Start
	s.Absent = first
	for range 3 {
		s.Close()
	}
	r := byOwner(s, site, indexes(one))
	s.Say(site, sixth)
	two := s.Close().Window.Head().Start
	s.Absent = 0
	s.Close()
	s.Say(r, four)
	s.Close()
	s.Say(r, five)
	wantBatch(t, s.Close(), 0, indexes(one, two))
}

func TestAListedKeyGetsNoEntry(t *testing.T) {
	s, site := newScript(), lanetest.Request(0, 1)
	s.Say(site, seven)
	s.Say(lanetest.Request(0, 2), five)
	list := revocation.New([]revocation.Range{revocation.One(s.Close().Window.Head().Start)}, []mtc.Hash{sha256.Sum256(site.Key)})

	s.Absent = first
	s.Say(lanetest.Request(0, 2), sixth) // a second entry
	s.Say(lanetest.Request(1, 3), seven)
	s.Say(byOwner(s, site, list), five)
	wantBatch(t, s.Close(), 0, list)

	// Its verdicts were given before the list was known, and it takes all the time that it can.
	late := lanetest.Request(2, 4)
	s.Close()
	s.Close()
	s.Say(late, four)
	s.Close()
	s.Say(late, five)
	sound := lanetest.Request(s.Open(), 5)
	sound.Key = append(slices.Clone(sound.Key[:len(sound.Key)-1]), 1)
	s.Say(sound, five)
	result := s.Close()
	wantBatch(t, result, 1, nil)
	if o, _ := result.Outcomes.Find(late.ID(s.Policy)); !o.Barred(s.Policy.Quorum) || o.Lapsed(s.Policy) {
		t.Errorf("the outcome is %+v", o)
	}
}

func BenchmarkMassRevocation(b *testing.B) {
	const count, part = 840_000, 15_000
	for b.Loop() {
		b.StopTimer()
		s := newScript()
		for start := uint64(0); start < count; start += part {
			ranges := make([]revocation.Range, part)
			for i := range ranges {
				ranges[i] = revocation.One(100 * (start + uint64(i)))
			}
			s.Say(byOperators(s, revocation.New(ranges, nil)), seven)
		}
		b.StartTimer()
		if got := s.Close().Revocations.Count(); got != count {
			b.Fatal(got)
		}
	}
}
