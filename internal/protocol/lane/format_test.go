package lane_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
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

func TestCutNeedsAQuorumOfOneBatch(t *testing.T) {
	p := consortium()
	for name, c := range map[string]struct {
		cut  lane.Cut
		good bool
	}{
		"a quorum":    {lanetest.Cut(5, 1, 2, 4), true},
		"everyone":    {lanetest.Cut(5, 1, 2, 3, 4), true},
		"one short":   {lanetest.Cut(5, 1, 2), false},
		"a repeat":    {lanetest.Cut(5, 1, 2, 2), false},
		"disorder":    {lanetest.Cut(5, 2, 1, 3), false},
		"a stranger":  {lanetest.Cut(5, 1, 2, 5), false},
		"two batches": {append(lanetest.Cut(5, 1, 2), lanetest.Cut(6, 3)...), false},
	} {
		if _, err := lane.ParseCut(p, c.cut.Marshal()); (err == nil) != c.good {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestPackStopsAtEitherLimit(t *testing.T) {
	p, large := consortium(), lanetest.Request(0, 0)
	large.Proof = make([]byte, request.MaxProofSize)
	for want, r := range map[int]*request.Request{lane.MaxParcelRequests: lanetest.Request(0, 0), 31: large} {
		body, packed := lane.Pack(1, 0, time.Time{}, slices.Repeat([]*request.Request{r}, 300))
		if parcel := lanetest.Parse(p, body); packed != want || len(parcel.IDs) != want || parcel.Cost < len(body)/1024 {
			t.Errorf("packed %d in %d bytes at cost %d, want %d", packed, len(body), parcel.Cost, want)
		}
	}
}

func TestParcelCountsOnlyWhileAllItsRequestsDo(t *testing.T) {
	p := consortium()
	for _, c := range []struct {
		older, newer uint64
		want         []uint64
	}{{5, 5, []uint64{5, 6}}, {3, 5, []uint64{5}}, {2, 5, nil}, {5, 6, []uint64{6}}} {
		parcel := lanetest.Parse(p, lanetest.Parcel(5, 0, lanetest.Request(c.older, 0), lanetest.Request(c.newer, 1)))
		for n := range uint64(10) {
			if got := parcel.CountsIn(p, n); got != slices.Contains(c.want, n) {
				t.Errorf("with requests of %d and %d, CountsIn(%d) is %t", c.older, c.newer, n, got)
			}
		}
	}
}

func FuzzParseParcel(f *testing.F) {
	p := consortium()
	f.Add(lanetest.Parcel(1, 2, lanetest.Request(0, 0), lanetest.Request(1, 1)))
	f.Fuzz(func(t *testing.T, b []byte) {
		parcel, _, err := lane.ParseParcel(p, b)
		if err != nil {
			return
		}
		spans, _ := lane.Spans(p, b)
		for i, id := range parcel.IDs {
			r, err := request.Parse(b[spans[i].Start:spans[i].End])
			if err != nil || r.ID(p) != id {
				t.Fatalf("request %d does not read back: %v", i, err)
			}
			if subject, _ := mtc.AppendSubject(nil, r.Key, r.Names); !bytes.Equal(subject, parcel.Contents().Subject(i)) {
				t.Errorf("request %d would get another's entry", i)
			}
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

func FuzzParseCut(f *testing.F) {
	p, cut := consortium(), lanetest.Cut(5, 1, 2, 4)
	cut[0].Tips = []mtc.Hash{{1}, {2}}
	f.Add(cut.Marshal())
	f.Add(cut[0].Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := lane.ParseReport(p, b); err == nil && !bytes.Equal(c.Marshal(), b) {
			t.Error("a report has two encodings")
		}
		if c, err := lane.ParseCut(p, b); err == nil && (!bytes.Equal(c.Marshal(), b) || c.Reporters().Len() < p.Quorum) {
			t.Errorf("accepted a cut of %v", c.Reporters())
		}
	})
}

func TestACutsFormatAndTimeAreNotTheLiars(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	closed := p.Close(5).Unix()
	for name, c := range map[string]struct {
		clocks []int64 // after the close; -1 for a report in format 1
		format window.Format
		time   int64
	}{
		"two fast liars":      {[]int64{1 << 30, 3, 1 << 30, 1, 2}, window.Format2, 3},
		"two slow liars":      {[]int64{-100, 300, -100, 100, 200}, window.Format2, 100},
		"six reports":         {[]int64{1 << 30, 3, 1 << 30, 1, 2, 4}, window.Format2, 4},
		"two hold it back":    {[]int64{-1, 7, -1, 8, 9}, window.Format2, 7},
		"two bring it about":  {[]int64{-1, 7, -1, 8, -1}, window.Format1, 0},
		"the first release's": {[]int64{-1, -1, -1, -1, -1}, window.Format1, 0},
	} {
		cut := lanetest.Cut(5, []int{1, 2, 3, 4, 5, 6}[:len(c.clocks)]...)
		for i, clock := range c.clocks {
			cut[i].Format1, cut[i].Clock = clock == -1, closed+clock
		}
		cut, err := lane.ParseCut(p, cut.Marshal())
		if err != nil || cut.Format(p) != c.format || cut.Time(p) != closed+c.time {
			t.Errorf("%s: format %d at %d: %v", name, cut.Format(p), cut.Time(p)-closed, err)
		}
	}
}
