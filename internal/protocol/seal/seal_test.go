package seal_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

var founding, _ = policytest.New(policy.Policy{}, 7)

func items(n int) (items []seal.Item) {
	for i := range n {
		items = append(items, sealtest.Item(founding, i, 0))
	}
	return items
}

// statements returns door 3's parcel of a batch, and a seal by operators 2 to 6, all with their keys in p.
func statements(p *policy.Policy, batch uint64) (*seal.Parcel, *seal.Seal) {
	some := items(3)
	some[1].Related = sealtest.Entries(256, 300)
	parcel := seal.Pack(p, 3, batch, 9, some, sealtest.Signer(p, 3))
	var endorsements []*seal.Endorsement
	for _, operator := range []int{6, 2, 3, 5, 4} {
		yes := seal.Bitmap{}.With(0).With(operator % 3)
		endorsements = append(endorsements, seal.Endorse(p, parcel.Ref, operator, yes, 17, p.Start, sealtest.Signer(p, operator)))
	}
	return parcel, seal.New(p, endorsements, sealtest.Signer(p, 3))
}

type statement interface {
	Marshal() []byte
	Verify(*policy.Policy, seal.Verifier) error
}

var parsers = []func([]byte) (statement, error){
	func(b []byte) (statement, error) { return seal.ParseParcel(founding, b) },
	func(b []byte) (statement, error) { return seal.ParseEndorsement(founding, b) },
	func(b []byte) (statement, error) { return seal.Parse(founding, b) },
}

func samples() []statement {
	parcel, s := statements(founding, 0)
	return []statement{parcel, s.Endorsements[0], s}
}

func TestEveryByteIsSigned(t *testing.T) {
	for kind, sample := range samples() {
		check := func(b []byte) error {
			got, err := parsers[kind](b)
			if err != nil {
				return err
			}
			return got.Verify(founding, message.NewVerifier())
		}
		encoded := sample.Marshal()
		if err := check(encoded); err != nil {
			t.Fatalf("%T: %v", sample, err)
		}
		for i := range encoded {
			changed := bytes.Clone(encoded)
			changed[i] ^= 1 << (i % 8)
			if check(changed) == nil || check(encoded[:i]) == nil {
				t.Errorf("%T is accepted with byte %d changed, or cut there", sample, i)
			}
		}
	}
}

func TestAParsedSealIsTheOneThatWasMade(t *testing.T) {
	parcel, s := statements(founding, 0)
	gotParcel, err := seal.ParseParcel(founding, parcel.Marshal())
	if err != nil || gotParcel.Ref != parcel.Ref || gotParcel.Items[1].Related.Count() != 2 || gotParcel.Items[2].ID != parcel.Items[2].ID {
		t.Fatalf("got the parcel %+v and %v, want %+v", gotParcel, err, parcel)
	}
	got, err := seal.Parse(founding, s.Marshal())
	if err != nil || !reflect.DeepEqual(got, s) {
		t.Fatalf("got the seal %+v and %v, want %+v", got, err, s)
	}
	if all, some := got.Endorsers().String(), seal.Yeses(got.Endorsements, 2).String(); all != "2, 3, 4, 5, 6" || some != "2, 5" {
		t.Errorf("%s endorsed, and %s said yes to the last", all, some)
	}
}

func TestADoorCannotForgeAnEndorsement(t *testing.T) {
	_, s := statements(founding, 0)
	forged := *s.Endorsements[0]
	forged.Yes = forged.Yes.With(1)
	s = seal.New(founding, append(s.Endorsements[1:], &forged), sealtest.Signer(founding, 3))
	if s.Verify(founding, message.NewVerifier()) == nil {
		t.Error("a seal with a forged yes verifies")
	}
}

func TestOnlyTheKeysOfTheParcelsBatchCount(t *testing.T) {
	rotated, err := founding.Amend(policytest.Amendment(founding, policytest.Rotate(3)), 0)
	if err != nil {
		t.Fatal(err)
	}
	for batch := range uint64(3) {
		for _, keys := range []*policy.Policy{founding, rotated} {
			parcel, s := statements(keys, batch)
			for _, c := range []statement{parcel, s.Endorsements[1], s} {
				if got, want := c.Verify(rotated, message.NewVerifier()) == nil, keys == rotated.At(batch); got != want {
					t.Errorf("batch %d, revision %d: %T verifies: %v", batch, keys.Revision(), c, got)
				}
			}
		}
	}
}

func TestASealNeedsAQuorumOfDifferentEndorsers(t *testing.T) {
	_, s := statements(founding, 0)
	four := slices.Clip(s.Endorsements[:4])
	for name, endorsements := range map[string][]*seal.Endorsement{"four": four, "one twice": append(four, four[0])} {
		if _, err := seal.Parse(founding, seal.New(founding, endorsements, sealtest.Unsigned).Marshal()); err == nil {
			t.Errorf("a seal of %s is parsed", name)
		}
	}
}

func TestAYesIsForARequestOfTheParcel(t *testing.T) {
	for _, count := range []int{1, 63, 64, 65, 255, 256} {
		for item := range seal.MaxItems {
			e := seal.Endorse(founding, seal.Ref{Door: 1, Count: count}, 1, seal.Bitmap{}.With(item), 0, founding.Start, sealtest.Unsigned)
			if _, err := seal.ParseEndorsement(founding, e.Marshal()); (err == nil) != (item < count) {
				t.Errorf("a yes to request %d of %d: %v", item, count, err)
			}
		}
	}
}

func TestPackStopsWhereAParserWould(t *testing.T) {
	large := items(40)
	for _, it := range large {
		it.Request.Proof = make([]byte, request.MaxProofSize)
	}
	for name, c := range map[string]struct {
		items []seal.Item
		want  int
	}{
		"too many":     {items(300), seal.MaxItems},
		"too large":    {large, 31},
		"a repeat":     {append(items(2), items(1)...), 2},
		"another kind": {append(items(4), sealtest.Revocation(founding, 0, 0, 256, false)), 4},
	} {
		parcel := seal.Pack(founding, 1, 0, 0, c.items, sealtest.Unsigned)
		if got, err := seal.ParseParcel(founding, parcel.Marshal()); err != nil || got.Ref != parcel.Ref || len(got.Items) != c.want {
			t.Errorf("%s: %d were packed, want %d; parsing gives %v", name, len(parcel.Items), c.want, err)
		}
	}
}

func TestParcelsThatNoHonestDoorMakes(t *testing.T) {
	const head = 1 + 8 + 8 + 4
	encode := func(it seal.Item) []byte {
		return seal.Pack(founding, 1, 0, 0, []seal.Item{it}, sealtest.Unsigned).Marshal()
	}
	both := func(a, b seal.Item) []byte {
		first := encode(a)
		first[head-1] = 2
		return append(first[:len(first)-64], encode(b)[head:]...)
	}
	related := func(it seal.Item, list *revocation.List) []byte {
		it.Related = list
		return encode(it)
	}
	one, revoking, key := items(1)[0], sealtest.Revocation(founding, 0, 0, 256, false), revocation.New(nil, []mtc.Hash{{1}})
	for _, c := range []struct {
		body []byte
		want string
	}{
		{both(one, one), "a repeat"},
		{both(one, revoking), "another kind"},
		{related(one, key), "have a key"},
		{related(revoking, key), "have a key"},
		{related(one, revocation.New([]revocation.Range{{End: 1 << 40}}, nil)), "are over 256"},
	} {
		if _, err := seal.ParseParcel(founding, c.body); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestAStampCountsForTwoBatchesOfTheLifetime(t *testing.T) {
	it := sealtest.Item(founding, 0, 10) // The lifetime is three batches.
	if it.Stamp = 12; !it.CountsIn(founding, 12) || it.CountsIn(founding, 13) {
		t.Error("a native request must count up to the last batch of its lifetime, and in no later one")
	}
	it.Request.Method = request.ACME
	for stamp, want := range map[uint64][]uint64{9: nil, 10: {10, 11}, 11: {11, 12}, 12: nil} {
		var got []uint64
		it.Stamp = stamp
		for batch := range uint64(20) {
			if it.CountsIn(founding, batch) {
				got = append(got, batch)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("stamp %d counts in %v, want %v", stamp, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, sample := range samples() {
		f.Add(sample.Marshal())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, parse := range parsers {
			got, err := parse(b)
			if err != nil {
				continue
			}
			want := len(b)
			if c, ok := got.(*seal.Parcel); ok {
				got, want = seal.Pack(founding, c.Door, c.Batch, c.Serial, c.Items, sealtest.Unsigned), want-64
			}
			if again := got.Marshal(); len(again) != len(b) || !bytes.Equal(again[:want], b[:want]) {
				t.Errorf("%T has two encodings", got)
			}
		}
	})
}
