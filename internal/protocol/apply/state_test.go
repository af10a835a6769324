package apply_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestProposalsThatNobodyMayVoteFor(t *testing.T) {
	l := newLog(t, policy.Policy{})
	stale := l.seal(l.item(9))
	l.close()
	p, s, closing := l.Policy(), l.seal(l.item(0)), l.Policy().Close(1)
	many := func(count, size int) (seals []*seal.Seal) {
		for i := range count {
			seals = append(seals, &seal.Seal{Parcel: seal.Ref{Name: mtc.Hash{byte(i)}, Door: 1, Batch: 1, Size: size}})
		}
		return seals
	}
	for name, c := range map[string]struct {
		change func(*apply.Proposal)
		valid  bool
	}{
		"as it is":              {func(*apply.Proposal) {}, true},
		"a gap":                 {func(c *apply.Proposal) { c.Number++ }, false},
		"within a tick":         {func(c *apply.Proposal) { c.Time = c.Time.Add(-time.Millisecond) }, false},
		"part of a millisecond": {func(c *apply.Proposal) { c.Time = c.Time.Add(1) }, false},
		"just before the close": {func(c *apply.Proposal) { c.Time = closing.Add(-time.Millisecond) }, true},
		"a close with a seal":   {func(c *apply.Proposal) { c.Time = closing }, false},
		"an amendment too soon": {func(c *apply.Proposal) { c.Amendment = policytest.Amendment(p, policytest.Evict(1)) }, false},
		"a seal twice":          {func(c *apply.Proposal) { c.Seals = append(c.Seals, s.Seal) }, false},
		"the last batch's seal": {func(c *apply.Proposal) { c.Seals[0] = stale.Seal }, false},
		"all of a door's seals": {func(c *apply.Proposal) { c.Seals = many(apply.MaxDoorSeals, 1) }, true},
		"one more":              {func(c *apply.Proposal) { c.Seals = many(apply.MaxDoorSeals+1, 1) }, false},
		"all of a door's bytes": {func(c *apply.Proposal) { c.Seals = many(8, apply.MaxDoorBytes/8) }, true},
		"more bytes":            {func(c *apply.Proposal) { c.Seals = many(8, apply.MaxDoorBytes/8+1) }, false},
		"another door's seal too": {func(c *apply.Proposal) {
			c.Seals = append(many(8, apply.MaxDoorBytes/8), l.sealAt(2, 5, l.item(1)).Seal)
		}, true},
	} {
		proposal, _ := l.propose(l.Earliest(), s)
		c.change(proposal)
		if err := l.Check(proposal, nil); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
	proposal, _ := l.propose(l.Earliest(), s)
	if _, err := apply.Slice(l.State, proposal, []*seal.Parcel{l.seal(l.item(1)).parcel}, nil); err == nil {
		t.Error("a seal is applied to another parcel")
	}
}

func TestOverdueBatchesCloseBeforeAnyEntry(t *testing.T) {
	l := newLog(t, policy.Policy{})
	now := l.Policy().Close(2).Add(time.Minute)
	for batch := range uint64(3) {
		if c, _ := l.propose(now.Add(time.Second), l.seal(l.item(0))); l.Check(c, nil) == nil {
			t.Fatalf("batch %d takes an entry after its close", batch)
		}
		if batch > 0 && l.Check(l.closing(), nil) == nil {
			t.Fatal("a close goes back in time")
		}
		if l.decide(l.propose(now)); l.Window().Number != batch {
			t.Fatalf("window %d came, want %d", l.Window().Number, batch)
		}
	}
	l.enter(l.item(0))
}

func TestHeadsExtendEachOtherAndHaveTheEntries(t *testing.T) {
	l := newLog(t, policy.Policy{WindowLength: 2})
	var leaves []mtc.Hash
	var last *window.Slice
	for n := range 40 {
		if n%9 == 8 {
			l.close()
			must(window.Parse(l.Policy(), l.Window().Marshal()))(t)
		} else {
			entries := l.slice(l.seal(l.item(2*n), l.item(2*n+1))).State.Entries()
			for len(leaves) < int(l.Size())-2 {
				leaves = append(leaves, mtc.LeafHash(make([]byte, 4)))
			}
			leaves = append(leaves, mtc.LeafHash(entries[0]), mtc.LeafHash(entries[1]))
		}
		head := must(window.ParseSlice(l.Policy(), l.Head().Marshal()))(t)
		if head.Root != mtc.Root(leaves) || head.Number != uint64(n+1) || last != nil && head.Extends(last) != nil {
			t.Fatalf("slice %d has the head %+v", n+1, head)
		}
		last = head
	}
}

func TestTheFirstSliceFollowsAWindowOfFormat2(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Issue()
	edge, _ := window.Format2.AppendBatch(mtc.Edge{}, nil, nil)
	s := apply.After(ca.Policy, ca.Window, edge, 0)
	l := &log{TB: t, State: s, follower: s}
	if l.enter(l.item(0)); l.Number() != 1 || l.Head().Previous != ca.Window.Hash() {
		t.Errorf("the first head is %+v", l.Head())
	}
	if l.close(); l.Window().Extends(ca.Window) != nil || l.Window().Boundary3 != 1 {
		t.Errorf("the first window is %+v", l.Window())
	}
}

func TestANewcomerCountsAsAbsentUntilAProofOfItsSignature(t *testing.T) {
	l := newLog(t, policy.Policy{})
	closing := func(proofs []window.Signature, changes ...policytest.Change) *apply.Proposal {
		c := l.closing()
		if c.Proofs = proofs; len(changes) > 0 {
			c.Amendment = policytest.Amendment(l.Policy(), changes...)
		}
		return c
	}
	proof := func(operator int) []window.Signature {
		key := policytest.KeysIn(l.Policy(), operator).Cosign
		return []window.Signature{must(window.Sign(l.Policy(), l.Window(), operator, key, l.Time()))(t)}
	}
	refused := func(why string, c *apply.Proposal) {
		if t.Helper(); l.Check(c, message.NewVerifier()) == nil {
			t.Errorf("a close is valid with %s", why)
		}
	}
	l.decide(closing(nil, policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9)), nil)
	refused("a second amendment on its way", closing(nil, policytest.Move(1, "127.0.0.1:1")))
	l.close()
	l.close()
	old := proof(8)
	l.close()
	refused("a third absent seat", closing(nil, policytest.Evict(1)))
	refused("a signature on an older window", closing(old))
	refused("a founder's proof", closing(proof(1)))
	refused("a proof twice", closing(slices.Concat(proof(8), proof(8))))
	l.decide(closing(proof(8), policytest.Evict(1)), nil)
	if got := l.Unproven().String(); got != "9" || l.Policy().Revision() != 2 {
		t.Errorf("%s are unproven in revision %d", got, l.Policy().Revision())
	}
}

func TestAPeerCannotAlterAnOpening(t *testing.T) {
	l := newLog(t, policy.Policy{})
	l.enter(l.item(0))
	founding, c := l.Policy(), l.closing()
	c.Amendment = policytest.Amendment(founding, policytest.Evict(7), policytest.Admit(8))
	l.decide(c, nil)
	opened := l.Marshal()
	l.enter(l.item(1))

	later := must(l.Policy().Amend(policytest.Amendment(l.Policy(), policytest.Rotate(1)), 2))(t)
	s := must(apply.ParseOpening(later, l.Window(), l.Opening()))(t)
	if !bytes.Equal(s.Marshal(), opened) || s.Policy().Revision() != 1 {
		t.Error("the opening is another state than the close left")
	}
	if _, err := apply.ParseOpening(founding, l.Window(), l.Opening()); err == nil {
		t.Error("it is opened without its amendment")
	}
	for i := range l.Opening() {
		changed := l.Opening()
		changed[i] ^= 1 << (i % 8)
		if _, err := apply.ParseOpening(later, l.Window(), changed); err == nil {
			t.Errorf("byte %d can be changed", i)
		}
	}
}

// changes returns some of each kind, with the state before each.
func changes(t testing.TB) (states []*apply.State, changes []*apply.Change) {
	l := newLog(t, policy.Policy{})
	again := l.item(0)
	again.Related = sealtest.Entries(256)
	for _, step := range []func() *apply.Result{
		func() *apply.Result { return l.slice(l.seal(l.item(0), l.item(1))) },
		func() *apply.Result { return l.slice(l.seal(again), l.seal(l.revocation(0, 256, true))) },
		func() *apply.Result { return l.slice() },
		func() *apply.Result { return l.decide(l.closing(), nil) },
	} {
		states = append(states, l.State)
		changes = append(changes, step().Change)
	}
	return states, changes
}

func TestAPeerCannotAlterAChange(t *testing.T) {
	states, changes := changes(t)
	for n, s := range states {
		want := must(s.Next(changes[n]))(t).Head().Hash()
		for i := range changes[n].Marshal() {
			changed := changes[n].Marshal()
			changed[i] ^= 1 << (i % 8)
			c, err := apply.ParseChange(s.Policy(), changed)
			if err != nil {
				continue
			}
			if next, err := s.Next(c); err == nil && next.Head().Hash() == want {
				t.Errorf("slice %d has the same head with byte %d changed", n+1, i)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	states, changes := changes(f)
	l := &log{TB: f, State: states[2]}
	proposal, _ := l.propose(l.Earliest(), l.seal(l.item(0)))
	f.Add(proposal.Marshal())
	for i, c := range changes {
		f.Add(c.Marshal())
		f.Add(states[i].Marshal())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		p := l.Policy()
		if c, err := apply.ParseProposal(p, b); err == nil {
			if _ = l.Check(c, message.NewVerifier()); !bytes.Equal(c.Marshal(), b) {
				t.Error("a proposal has two encodings")
			}
		}
		if c, err := apply.ParseChange(p, b); err == nil {
			for _, s := range states {
				_, _ = s.Next(c)
			}
			if !bytes.Equal(c.Marshal(), b) {
				t.Error("a change has two encodings")
			}
		}
		_, _ = apply.ParseState(p, b)
	})
}
