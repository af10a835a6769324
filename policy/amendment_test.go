package policy_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

type changes = []policytest.Change

func amended(t testing.TB, p *policy.Policy, window uint64, changes ...policytest.Change) *policy.Policy {
	t.Helper()
	next, err := p.Amend(policytest.Amendment(p, changes...), window)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// thrice returns a policy in which 8 has replaced 1, 2 has new keys, and 3 has left.
func thrice(t testing.TB) *policy.Policy {
	p, _ := policytest.New(policy.Policy{}, 7)
	p = amended(t, p, 10, policytest.Evict(1), policytest.Admit(8))
	p = amended(t, p, 12, policytest.Rotate(2), func(next *policy.Policy) {
		next.CAAIdentities, next.Operators[3].ACMEURL = []string{"ca.example"}, "https://acme.example"
	})
	return amended(t, p, 20, policytest.Evict(3))
}

func TestEachBatchHasOnePolicy(t *testing.T) {
	p := thrice(t)
	for batch, want := range map[uint64]struct{ inForce, pending int }{
		0: {0, 0}, 9: {0, 0}, 10: {0, 1}, 11: {0, 1}, 12: {1, 2}, 13: {1, 2}, 14: {2, 0}, 19: {2, 0}, 21: {2, 3}, 22: {3, 0},
	} {
		pending := 0
		if q := p.Pending(batch); q != nil {
			pending = q.Revision()
		}
		if got := p.At(batch).Revision(); got != want.inForce || pending != want.pending {
			t.Errorf("batch %d: %d is in force and %d pending, want %+v", batch, got, pending, want)
		}
	}
	if p.Hash() != p.Founding().Hash() || p.Faults() != 2 || p.Quorum != 5 || p.Seats() != 7 || len(p.Operators) != 6 {
		t.Errorf("an empty seat changed the identity or the quorum: %d of %d, with %d faults", p.Quorum, p.Seats(), p.Faults())
	}
	if p.Operator(1) != nil || p.Latest(1) == nil || p.Everyone().Len() != 8 {
		t.Error("a departed operator is still seated, or forgotten")
	}
	other := amended(t, p.Founding(), 11, policytest.Evict(1), policytest.Admit(8))
	if !p.Extends(p.At(12)) || p.At(12).Extends(p) || p.Extends(other) {
		t.Error("the same amendment, recorded by another window, must make another policy")
	}
}

func TestWhatNoAmendmentMayDo(t *testing.T) {
	p := thrice(t) // seats 2, 4, 5, 6, 7 and 8
	first := p.Founding()
	last := func(next *policy.Policy) *policy.Operator { return &next.Operators[len(next.Operators)-1] }
	for _, c := range []struct {
		want    string
		changes changes
	}{
		{"changes nothing", nil},
		{"the CA ID", changes{func(p *policy.Policy) { p.CAID = "32473.2" }}},
		{"the start", changes{func(p *policy.Policy) { p.Start = p.Start.Add(time.Hour) }}},
		{"the period", changes{func(p *policy.Policy) { p.Period = time.Minute * 30 }}},
		{"the window length", changes{func(p *policy.Policy) { p.WindowLength++ }}},
		{"the quorum", changes{func(p *policy.Policy) { p.Quorum = 3 }}},
		{"the test suffixes", changes{func(p *policy.Policy) { p.TestSuffixes = []string{"com"} }}},
		{"lifetime 9", changes{func(p *policy.Policy) { p.Lifetime = 9 }}},
		{"only 7 seats", changes{policytest.Admit(9), policytest.Admit(10)}},
		{"3 seats would be empty", changes{policytest.Evict(4), policytest.Evict(5)}},
		{"3 seats would be empty", changes{policytest.Evict(4), policytest.Evict(5), policytest.Admit(9)}},
		{"3 seats would change", changes{policytest.Rotate(4), policytest.Rotate(5), policytest.Rotate(6)}},
		{"3 seats would change", changes{policytest.Rotate(4), policytest.Rotate(5), policytest.Admit(9)}},
		{"number is never reused", changes{policytest.Admit(3)}},
		{"key is never reused", changes{policytest.Admit(9), func(p *policy.Policy) { last(p).CosignKey = first.Operator(1).CosignKey }}},
		{"key is never reused", changes{func(p *policy.Policy) { p.Operators[0].PeerKey = first.Operator(2).PeerKey }}},
		{"same cosigning key", changes{policytest.Admit(9), func(p *policy.Policy) { last(p).CosignKey = p.Operator(4).CosignKey }}},
		{"cosigner ID that operator 1 had", changes{policytest.Admit(9), func(p *policy.Policy) { last(p).CosignerID = first.Operator(1).CosignerID }}},
		{"cosigner ID changes only with the cosigning key", changes{func(p *policy.Policy) { last(p).CosignerID = "32473.9" }}},
	} {
		if _, err := policytest.Draft(p, c.changes...); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestANewcomerThatNeverSignsCanBeRemoved(t *testing.T) {
	p, silent := thrice(t), policy.Set(0).With(8)
	if amended(t, p, 30, policytest.Evict(4)).CheckNewcomers(silent) == nil {
		t.Error("four operators and a silent newcomer were taken for a quorum")
	}
	for _, changes := range []changes{{policytest.Evict(8)}, {policytest.Evict(8), policytest.Admit(9)}} {
		if err := amended(t, p, 30, changes...).CheckNewcomers(silent); err != nil {
			t.Error(err)
		}
	}
}

func TestWhatAnAmendmentNeeds(t *testing.T) {
	p := thrice(t)
	draft, _ := policytest.Draft(p, policytest.Admit(9))
	good := policytest.Approve(p, draft, 2, 4, 5, 6, 7)
	if _, err := p.Amend(policytest.Approve(p, draft, 2, 4, 5, 6, 6), 30); !errors.Is(err, policy.ErrUnapproved) {
		t.Errorf("four approvals: %v", err)
	}
	for name, k := range map[string]struct{ number, owner int }{
		"an evicted operator": {1, 1}, "a key that was rotated out": {2, 2}, "the newcomer": {9, 9}, "another's key": {4, 5},
	} {
		if _, err := draft.Approve(p, k.number, policytest.Keys(k.owner, 0).Cosign); err == nil {
			t.Errorf("%s approved", name)
		}
	}

	values := p.Edit()
	policytest.Admit(9)(&values)
	unproved, _ := p.Draft(values, p.Close(30))
	unproved = policytest.Approve(p, unproved, 2, 4, 5, 6, 7)
	if _, err := p.Amend(unproved, 30); !errors.Is(err, policy.ErrUnapproved) {
		t.Errorf("no proof of possession: %v", err)
	}
	own, other := policytest.Keys(9, 0), policytest.Keys(10, 0)
	if _, err := unproved.Prove(p, 9, other.Cosign, own.Peer); err == nil {
		t.Error("proved without the cosigning key")
	}
	if _, err := unproved.Prove(p, 9, own.Cosign, other.Peer); err == nil {
		t.Error("proved without the peer key")
	}
	brief, _ := unproved.Prove(p, 9, own.Cosign, own.Peer)
	if _, err := p.Amend(brief, 30); err != nil {
		t.Errorf("at its expiry: %v", err)
	}
	if _, err := p.Amend(brief, 31); !errors.Is(err, policy.ErrExpired) {
		t.Errorf("after its expiry: %v", err)
	}
	if _, err := p.Amend(good, p.First()-1); err == nil {
		t.Error("taken while another is on its way")
	}
}

func TestAnAmendmentCannotBeReplayed(t *testing.T) {
	first, _ := policytest.New(policy.Policy{Capacity: 100}, 7)
	capacity := func(n uint64) policytest.Change { return func(p *policy.Policy) { p.Capacity = n } }
	second := amended(t, first, 0, capacity(200))
	third := amended(t, second, 2, capacity(100)) // the values of the first again
	if _, err := third.Amend(second.Amendment(), 4); !errors.Is(err, policy.ErrNotNext) {
		t.Errorf("replayed: %v", err)
	}
	another, _ := policytest.New(policy.Policy{Capacity: 101}, 7) // with the same keys
	if _, err := another.Amend(second.Amendment(), 4); !errors.Is(err, policy.ErrNotNext) {
		t.Errorf("in another consortium: %v", err)
	}
}

func TestEveryByteOfAnAmendmentCounts(t *testing.T) {
	p := thrice(t).At(14)
	good := p.Amendment().Marshal()
	for i := 0; i < len(good); i += 1 + i/200 {
		bad := bytes.Clone(good)
		bad[i] ^= 1
		if a, err := policy.ParseAmendment(bad); err == nil && a.Verify(p.Previous()) == nil {
			t.Errorf("byte %d of %d can be changed", i, len(good))
		}
	}
}

func TestTheFileOfAnAmendedPolicy(t *testing.T) {
	p := thrice(t)
	file := string(p.Marshal())
	for _, text := range []string{file, "\ufeff" + strings.ReplaceAll(file, "\n", "\r\n"), strings.TrimSpace(file)} {
		if again, err := policy.Parse([]byte(text)); err != nil || again.RevisionHash() != p.RevisionHash() || again.Operator(5).ACMEURL == "" {
			t.Errorf("the policy does not survive being written: %v", err)
		}
	}
	middle := len(file) - 1000 // in an approval
	for name, text := range map[string]string{
		"a forged approval":     file[:middle] + "AAAAAAAA" + file[middle+8:],
		"an amendment left out": strings.Replace(file, "\n12 = ", "\n# ", 1),
		"cut short":             file[:middle],
	} {
		if _, err := policy.Parse([]byte(text)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestTheHashCoversWhatCAARecordsName(t *testing.T) {
	plain, _ := policytest.New(policy.Policy{}, 4)
	identity, _ := policytest.New(policy.Policy{CAAIdentities: []string{"ca.example"}}, 4)
	door, _ := policytest.New(policy.Policy{Operators: []policy.Operator{{ACMEURL: "https://acme.example"}}}, 4)
	for _, p := range []*policy.Policy{identity, door} {
		if again, err := policy.Parse(p.Marshal()); err != nil || again.Hash() != p.Hash() || p.Hash() == plain.Hash() {
			t.Errorf("the hash or the file leaves a value out: %v", err)
		}
	}
}

func FuzzParseAmendment(f *testing.F) {
	p := thrice(f).At(14)
	f.Add(p.Amendment().Marshal())
	f.Add(p.Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if q, err := policy.Parse(data); err == nil && q.Revision() > 0 && q.Amendment().Verify(q.Previous()) != nil {
			t.Error("a policy file brought in an invalid amendment")
		}
		a, err := policy.ParseAmendment(data)
		if err != nil {
			return
		}
		if !bytes.Equal(a.Marshal(), data) {
			t.Error("an amendment has two encodings")
		}
		if a.Verify(p.Previous()) == nil && a.Hash() != p.Amendment().Hash() {
			t.Error("made an amendment that nobody approved")
		}
	})
}
