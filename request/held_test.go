package request_test

import (
	"bytes"
	"crypto"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// receiptFor returns a receipt from operators 1 to 5, in batch, for the second
// of three requests made in batch 7.
func receiptFor(t testing.TB, batch uint64) (*policy.Policy, request.ID, *request.HeldReceipt) {
	p, keys := policytest.New(policy.Policy{}, 7)
	var leaves []mtc.Hash
	reqs := signed(t, p, seededKey(1), 3)
	for _, r := range reqs {
		id := r.ID(p)
		leaves = append(leaves, mtc.LeafHash(id[:]))
	}
	tree := mtc.NewTree(leaves)
	receipt := &request.HeldReceipt{Batch: batch, Digest: mtc.Hash{1}, Count: 3, Index: 1, Path: tree.Proof(1)}
	for i, k := range keys[:5] {
		parcels := []mtc.Hash{{9}, request.ParcelName(p, 3, tree.Root(), receipt.Digest)}
		h := request.Hold{Operator: i + 1, Batch: batch, Parcels: parcels, Rest: mtc.Hash{byte(i)}}
		h.Signature = must(k.Peer.Sign(nil, h.Message(p), crypto.Hash(0)))
		receipt.Holds = append(receipt.Holds, h)
	}
	return p, reqs[1].ID(p), receipt
}

func TestSpoiltReceipts(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*request.HeldReceipt)
		want  string
	}{
		"four holds":       {func(r *request.HeldReceipt) { r.Holds = r.Holds[:4] }, "from 4 operators"},
		"repeated holder":  {func(r *request.HeldReceipt) { r.Holds[4] = r.Holds[0] }, "two holds"},
		"unknown holder":   {func(r *request.HeldReceipt) { r.Holds[0].Operator = 8 }, "does not list"},
		"wrapped holder":   {func(r *request.HeldReceipt) { r.Holds[0].Operator += 256 }, "does not list"},
		"another's hold":   {func(r *request.HeldReceipt) { r.Holds[0].Operator = 6 }, "bad signature"},
		"changed record":   {func(r *request.HeldReceipt) { r.Holds[2].Rest[5] ^= 1 }, "bad signature"},
		"changed parcels":  {func(r *request.HeldReceipt) { r.Holds[2].Parcels[0][5] ^= 1 }, "bad signature"},
		"no signature":     {func(r *request.HeldReceipt) { r.Holds[2].Signature = nil }, "bad signature"},
		"another batch":    {func(r *request.HeldReceipt) { r.Batch++ }, "not for this request"},
		"another parcel":   {func(r *request.HeldReceipt) { r.Digest[0]++ }, "not for this request"},
		"another place":    {func(r *request.HeldReceipt) { r.Index = 0 }, "not for this request"},
		"another count":    {func(r *request.HeldReceipt) { r.Count = 4 }, "not for this request"},
		"a negative place": {func(r *request.HeldReceipt) { r.Index = -1 }, "-1 of 3"},
		"a short path":     {func(r *request.HeldReceipt) { r.Path = r.Path[:1] }, "path"},
	} {
		p, id, receipt := receiptFor(t, 7)
		remembering := request.NewReceiptVerifier(p)
		if err := remembering.Verify(receipt, id); err != nil {
			t.Fatal(err)
		}
		test.spoil(receipt)
		for _, err := range []error{receipt.Verify(p, id), remembering.Verify(receipt, id)} {
			if err == nil || !strings.Contains(err.Error(), test.want) {
				t.Errorf("%s: got %v, want an error with %q", name, err, test.want)
			}
		}
	}
}

func TestReceiptMustBeWithinTheLifetime(t *testing.T) {
	for batch, want := range map[uint64]bool{6: false, 7: true, 9: true, 10: false} {
		p, id, receipt := receiptFor(t, batch)
		if err := receipt.Verify(p, id); (err == nil) != want {
			t.Errorf("batch %d with a lifetime of %d: %v", batch, p.Lifetime, err)
		}
	}
}

func TestReceiptSurvivesJSON(t *testing.T) {
	_, _, receipt := receiptFor(t, 7)
	var got *request.HeldReceipt
	if err := json.Unmarshal(must(json.Marshal(receipt)), &got); err != nil || !reflect.DeepEqual(got, receipt) {
		t.Errorf("got %+v, %v; want %+v", got, err, receipt)
	}
}

func FuzzParseHold(f *testing.F) {
	_, _, receipt := receiptFor(f, 7)
	f.Add(receipt.Holds[0].Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := request.ParseHold(b); err == nil && !bytes.Equal(h.Append(nil), b) {
			t.Error("a hold has two encodings")
		}
	})
}

func BenchmarkReceipt(b *testing.B) {
	p, id, receipt := receiptFor(b, 7)
	remembering := request.NewReceiptVerifier(p)
	for name, verify := range map[string]func() error{
		"fresh":      func() error { return receipt.Verify(p, id) },
		"remembered": func() error { return remembering.Verify(receipt, id) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := verify(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
