package request_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cloudflare/circl/pki"
	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func listOf(index uint64, keys ...mtc.Hash) *revocation.List {
	return revocation.New([]revocation.Range{revocation.One(index)}, keys)
}

func verifies(p *policy.Policy, r *request.Request) bool {
	r, err := request.Parse(r.Append(nil))
	return err == nil && request.NewVerifier(p).Verify(r, r.ID(p)) == nil
}

func approved(p *policy.Policy, d *request.Decision, operators ...int) *request.Decision {
	for _, operator := range operators {
		if err := d.Approve(p, operator, policytest.KeysIn(p, operator).Cosign); err != nil {
			panic(err)
		}
	}
	return must(request.ParseDecision(d.Marshal()))
}

func compromise(p *policy.Policy) *request.Request {
	key := spki(seededKey(1))
	r := &request.Request{
		Method: request.Signature, Account: key, Key: key, Names: []string{"a.test"},
		Revocation: &request.Revocation{List: listOf(256, sha256.Sum256(key)), Origin: request.ID{1}},
	}
	return must(r, request.Sign(p, seededKey(1), r))
}

func TestOnlyAKeyListsItself(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	for name, change := range map[string]func(*request.Request){
		"an account":   func(r *request.Request) { r.Account = spki(seededKey(2)) },
		"a challenge":  func(r *request.Request) { r.Method = request.HTTP01 },
		"another key":  func(r *request.Request) { r.Revocation.List = listOf(256, mtc.Hash{1}) },
		"a second key": func(r *request.Request) { r.Revocation.List = listOf(256, sha256.Sum256(r.Key), mtc.Hash{0xff, 0xff}) },
	} {
		r := compromise(p)
		if change(r); r.Check() == nil {
			t.Errorf("%s lists a key", name)
		}
	}
}

func TestEveryBitOfARevocationIsCovered(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	r := compromise(p)
	encoded := r.Append(nil)
	if !verifies(p, r) || len(encoded) != r.Size() {
		t.Fatal("the revocation does not verify, or has another size")
	}
	for bit := range 8 * (len(encoded) - len(r.Proof)) {
		changed := slices.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		if r, err := request.Parse(changed); err == nil && verifies(p, r) {
			t.Fatalf("bit %d is not covered", bit)
		}
	}
}

func TestADecisionTravelsInParts(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	dice, ranges, keys := rand.New(rand.NewPCG(1, 1)), make([]revocation.Range, 100_000), make([]mtc.Hash, 1500)
	for i := range ranges {
		start := dice.Uint64N(1 << (20 + i%28))
		ranges[i] = revocation.Range{Start: start, End: start + 1 + uint64(i%3)}
		keys[i%len(keys)] = sha256.Sum256([]byte{byte(i), byte(i >> 8)})
	}
	list := revocation.New(ranges, keys)
	var parts []*revocation.List
	for _, r := range must(approved(p, &request.Decision{List: list}, 1, 2, 4, 5, 6, 7).Requests(p, 9)) {
		if parts = append(parts, r.Revocation.List); !verifies(p, r) {
			t.Fatalf("part %d does not verify", len(parts))
		}
		if r.Revocation.List = listOf(256); verifies(p, r) {
			t.Fatal("the approvals cover another list")
		}
	}
	if revocation.Merge(parts...).Hash() != list.Hash() {
		t.Errorf("the %d parts are not the list", len(parts))
	}
}

func TestADecisionNeedsAQuorumInForce(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	if _, err := approved(p, &request.Decision{List: listOf(256)}, 1, 2, 3, 4).Requests(p, 0); !errors.Is(err, request.ErrUnapproved) {
		t.Errorf("with four approvals: %v", err)
	}
	r := must(approved(p, &request.Decision{List: listOf(256)}, 1, 2, 3, 4, 5).Requests(p, 9))[0]
	if amended := must(p.Amend(policytest.Amendment(p, policytest.Evict(5)), 1)); !verifies(p, r) || verifies(amended, r) {
		t.Error("an operator's approval does not count, or does after its eviction")
	}

	// A notice is public, so its approvals must not serve to revoke.
	notice := approved(p, &request.Decision{List: listOf(256), RenewFrom: p.Start, RenewBy: p.Close(1)}, 1, 2, 3, 4, 5)
	if notice.RenewFrom, notice.RenewBy = (time.Time{}), (time.Time{}); notice.Verify(p) == nil {
		t.Error("a notice's approvals revoke")
	}
}

func TestANoticeSpreadsRenewalsEvenly(t *testing.T) {
	const hours, each = 10, 1000
	from := time.Unix(1_800_000_000, 0)
	d := &request.Decision{List: revocation.New([]revocation.Range{{Start: 1, End: 1 + hours*each}}, nil), RenewFrom: from, RenewBy: from.Add(hours * time.Hour)}
	var counts [hours]int
	for index := range uint64(2 * hours * each) {
		if at, named := d.RenewAt(index); named {
			counts[at.Sub(from)/time.Hour]++
		}
	}
	if slices.Min(counts[:]) < each*9/10 || slices.Max(counts[:]) > each*11/10 {
		t.Errorf("renewals in each hour: %v", counts)
	}
}

func FuzzParseDecision(f *testing.F) {
	p, _ := policytest.New(policy.Policy{}, 7)
	f.Add(approved(p, &request.Decision{List: listOf(256, mtc.Hash{1})}, 2).Marshal())
	f.Add((&request.Decision{List: listOf(256), RenewFrom: p.Start, RenewBy: p.Close(1)}).Marshal())
	f.Add(compromise(p).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if d, err := request.ParseDecision(b); err == nil && (!bytes.Equal(d.Marshal(), b) || d.Verify(p) == nil) {
			t.Error("a decision has two encodings, or verifies")
		}
		if r, err := request.Parse(b); err == nil && !bytes.Equal(r.Append(nil), b) {
			t.Error("a revocation has two encodings")
		}
	})
}

func TestKeyThatMaySignOnlyItsRevocationGetsNothingElseThroughWithIt(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	public, private := mldsa44.NewKeyFromSeed(new([mldsa44.SeedSize]byte))
	key := must(pki.MarshalPKIXPublicKey(public))
	revocation := &request.Request{
		Method: request.Signature, Account: key, Key: key, Names: []string{"a.test"},
		Revocation: &request.Revocation{List: listOf(256, sha256.Sum256(key)), Origin: request.ID{1}},
	}
	other := &request.Request{Method: request.HTTP01, Key: spki(seededKey(2)), Names: []string{"b.test"}}
	if err := request.Sign(p, private, revocation, other); err != nil {
		t.Fatal(err)
	}
	if !verifies(p, revocation) || verifies(p, other) {
		t.Error("the revocation must verify, and then the other request must not")
	}
}
