package lane_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/lane/lanetest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

func consortium() *policy.Policy {
	p, _ := policytest.New(policy.Policy{Capacity: 30, Lifetime: 3}, 4)
	return p
}

func fullRecord() *lane.Record {
	cosignature, _ := window.ParseSignature(append([]byte{2}, make([]byte, window.SignatureSize-1)...))
	return &lane.Record{
		Operator: 2, Batch: 7, Seq: 1, Parent: mtc.Hash{1}, Cosignature: &cosignature,
		Holds: []lane.ParcelRef{{Name: mtc.Hash{2}, Batch: 6, Cost: 3}}, Yes: []request.ID{{3}},
		No: []lane.Refusal{{ID: request.ID{4}, Verdict: request.Verdict{Problem: request.CAA, Final: true, Detail: "forbidden"}}},
	}
}

func TestRecordNameCoversEveryByte(t *testing.T) {
	p, c := consortium(), fullRecord()
	body := c.Sign(p, lanetest.Unsigned)
	if got, err := lane.ParseRecord(p, body); err != nil || got.Name != c.Name {
		t.Fatalf("parsed %v, %v", got, err)
	}
	for i := range len(body) - len(c.Head.Signature) {
		changed := slices.Clone(body)
		changed[i] ^= 1
		if got, err := lane.ParseRecord(p, changed); err == nil && got.Name == c.Name {
			t.Fatalf("byte %d is outside the signed head", i)
		}
	}
}

func TestMalformedRecords(t *testing.T) {
	p := consortium()
	for want, change := range map[string]func(*lane.Record){
		"has no parent":           func(c *lane.Record) { c.Seq = 0 },
		"holds a parcel of batch": func(c *lane.Record) { c.Holds[0].Batch = 5 },
		"over the limit of 128":   func(c *lane.Record) { c.Holds = slices.Repeat(c.Holds, lane.MaxHolds+1) },
		"over the limit of 8192":  func(c *lane.Record) { c.Yes = slices.Repeat(c.Yes, lane.MaxVerdicts+1) },
		"needs a problem":         func(c *lane.Record) { c.No[0].Problem = 0 },
		"printable detail":        func(c *lane.Record) { c.No[0].Detail = "\x1b[2J" },
		"another operator's":      func(c *lane.Record) { c.Cosignature.Operator = 3 },
	} {
		c := fullRecord()
		change(c)
		if _, err := lane.ParseRecord(p, c.Sign(p, lanetest.Unsigned)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParseParcel(f *testing.F) {
	_, body := lanetest.Parcel(1, lanetest.Request(0, 0), lanetest.Request(1, 1))
	f.Add(body)
	f.Fuzz(func(t *testing.T, b []byte) {
		parcel, err := lane.ParseParcel(b)
		if size := 21 + 4*len(parcel) + len(bytes.Join(parcel, nil)); err == nil && size != len(b) {
			t.Errorf("%d bytes are read as %d", len(b), size)
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	p, c := consortium(), fullRecord()
	f.Add(c.Sign(p, lanetest.Unsigned))
	c.Cosignature = nil
	f.Add(c.Sign(p, lanetest.Unsigned))
	f.Fuzz(func(t *testing.T, b []byte) {
		c, err := lane.ParseRecord(p, b)
		if err != nil {
			return
		}
		signature := c.Head.Signature
		if !bytes.Equal(c.Sign(p, func([]byte) []byte { return signature }), b) {
			t.Error("a record has two encodings")
		}
	})
}

func FuzzParseReport(f *testing.F) {
	p := consortium()
	f.Add((&lane.Report{Operator: 1, Batch: 5, Tips: []mtc.Hash{{1}, {2}}, Signature: lanetest.Unsigned(nil)}).Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := lane.ParseReport(p, b); err == nil && !bytes.Equal(c.Marshal(), b) {
			t.Error("a report has two encodings")
		}
	})
}
