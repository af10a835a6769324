package tally_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

func isValid(s window.Signature) bool { return s.Window[0] == 1 }

// A world makes up lanes, with forks, repeats and requests out of date, and
// gives them to the naive tally and to two operators.
type world struct {
	*rand.Rand
	naive
	size      int // the most requests in a parcel
	requests  []*request.Request
	lanes     map[uint64][]*lane.Record
	operators [2]*operator
}

// An operator tallies as a node does. Each gets the data in an order of its own,
// so their slots differ.
type operator struct {
	pool    *lane.Pool
	history tally.History
	window  *window.Window
	inbox   []func()
}

func newWorld(seed uint64, size int) *world {
	p, _ := policytest.New(policy.Policy{Lifetime: 3}, 4)
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), size: size, lanes: map[uint64][]*lane.Record{}, naive: naive{
		policy: p, records: map[mtc.Hash]*lane.Record{}, parcels: map[mtc.Hash]*lane.Parcel{}, tallied: map[request.ID]bool{},
	}}
	for i := range w.operators {
		o := &operator{}
		o.pool, w.operators[i] = lane.NewPool(p, func(id request.ID) bool { return o.history.Has(id) }), o
	}
	return w
}

func (w *world) addParcel(batch uint64) lane.ParcelRef {
	requests := make([]*request.Request, 1+w.IntN(w.size))
	for i := range requests {
		w.requests = append(w.requests, lanetest.Request(batch+uint64(w.IntN(8)/7), len(w.requests)))
		if requests[i] = w.requests[len(w.requests)-1]; w.IntN(4) == 0 {
			requests[i] = w.requests[w.IntN(len(w.requests))]
		}
	}
	body := lanetest.Parcel(batch, len(w.requests), requests...)
	for _, o := range w.operators {
		o.inbox = append(o.inbox, func() { o.pool.AddParcel(lanetest.Parse(w.policy, body)) })
	}
	parcel := lanetest.Parse(w.policy, body)
	w.parcels[parcel.Name] = parcel
	return parcel.Ref()
}

func (w *world) addRecord(batch uint64, operator int, parent *lane.Record) *lane.Record {
	c := lane.Record{Operator: operator, Batch: batch, Format1: w.format != window.Format2 || w.IntN(8) == 0}
	if !c.Format1 {
		c.Checked = w.now - w.Int64N(9*3600)
	}
	if w.IntN(2) == 0 {
		c.Holds = append(c.Holds, w.addParcel(batch))
	}
	if others := w.lanes[batch]; len(others) > 0 && w.IntN(2) == 0 {
		c.Holds = append(c.Holds, others[w.IntN(len(others))].Holds...)
	}
	for _, r := range w.requests[max(0, len(w.requests)-6*w.size):] {
		switch w.IntN(8) {
		case 0, 1, 2:
			c.Yes = append(c.Yes, r.ID(w.policy))
		case 3:
			v := request.Verdict{Problem: request.Problem(1 + w.IntN(3)), Final: w.IntN(2) == 0}
			c.No = append(c.No, lane.Refusal{ID: r.ID(w.policy), Verdict: v})
		}
	}
	if parent == nil && w.IntN(4) > 0 {
		s, _ := window.ParseSignature(append([]byte{byte(operator), byte(min(1, w.IntN(4)))}, make([]byte, window.SignatureSize-2)...))
		c.Cosignature = &s
	}
	record := lanetest.Record(w.policy, parent, c)
	if w.records[record.Name] == nil {
		w.records[record.Name], w.lanes[batch] = record, append(w.lanes[batch], record)
		for _, o := range w.operators {
			o.inbox = append(o.inbox, func() { o.pool.AddRecord(record) })
		}
	}
	return record
}

// cut writes a batch's lanes, and returns some records of it and the one before.
func (w *world) cut(batch uint64) (tips []mtc.Hash) {
	chains := map[int][]*lane.Record{}
	for range w.IntN(20) {
		operator := 1 + w.IntN(4)
		var parent *lane.Record
		if at := len(chains[operator]) - 1 - w.IntN(5)/4; at >= 0 {
			parent = chains[operator][at]
		}
		chains[operator] = append(chains[operator], w.addRecord(batch, operator, parent))
	}
	for _, c := range slices.Concat(w.lanes[batch-1], w.lanes[batch]) {
		if w.IntN(2) == 0 {
			tips = append(tips, c.Name)
		}
	}
	return tips
}

func (o *operator) input(w *world, tips []mtc.Hash) *tally.Input {
	in := &tally.Input{
		Policy: w.policy, Tallied: o.pool.Tallied(), Window: o.window, Outcomes: o.history.Last(),
		Carried: map[mtc.Hash]*lane.Parcel{}, Signed: isValid, Format: w.format, Time: w.now,
	}
	for _, i := range w.Perm(len(tips)) {
		in.Tips = append(in.Tips, o.pool.Complete(tips[i]))
	}
	for _, parcel := range o.pool.Parcels() {
		in.Carried[parcel.Name] = parcel
	}
	return in
}

func (o *operator) tally(w *world, tips []mtc.Hash) *tally.Result {
	for _, i := range w.Perm(len(o.inbox)) {
		o.inbox[i]()
	}
	var cache tally.Cache
	rehearsal := o.input(w, tips[:w.IntN(len(tips)+1)])
	rehearsal.Format, rehearsal.Time = window.Format2, w.now+w.Int64N(3600)-1800
	tally.Rehearse(rehearsal, &cache)
	result := tally.Run(o.input(w, tips), &cache)
	o.inbox, o.window, o.history = nil, result.Window, o.history.With(w.policy, result.Outcomes)
	o.pool.MarkTallied(result.Tallied)
	carried := map[mtc.Hash]bool{}
	for outcome := range result.Outcomes.Carried(w.policy) {
		carried[outcome.Parcel] = true
	}
	o.pool.Prune(o.window.Number, func(c *lane.Parcel) bool { return carried[c.Name] })
	o.pool.Sweep(math.MaxInt, func(lane.Slot) {})
	return result
}

func (w *world) compare(t *testing.T, batch uint64, got *tally.Result, want []tally.Outcome) {
	var leaves []mtc.Hash
	var counts [tally.Revoked + 1]int
	for _, o := range want {
		if found, _ := got.Outcomes.Find(o.ID); fmt.Sprint(found) != fmt.Sprint(o) {
			t.Fatalf("batch %d has\n%+v, want\n%+v", batch, found, o)
		}
		if counts[o.State]++; o.State == tally.Included {
			entry := w.policy.Template(batch).AppendEntry(nil, w.parcels[o.Parcel].Contents().Subject(o.Position), uint64(o.Yes))
			leaves = append(leaves, mtc.LeafHash(entry))
		}
	}
	if scores := naiveScores(w.policy, want); got.Outcomes.Scores(w.policy) != scores {
		t.Fatalf("batch %d has scores %v, want %v", batch, got.Outcomes.Scores(w.policy), scores)
	}
	if head, _ := got.Window.Batch(batch); got.Outcomes.Counts() != counts || head.Hash != mtc.Root(leaves) {
		t.Fatalf("batch %d has outcomes %v and head %v, want %v and %v", batch, got.Outcomes.Counts(), head.Hash, counts, mtc.Root(leaves))
	}
}

func naiveScores(p *policy.Policy, outcomes []tally.Outcome) (scores [policy.MaxOperator + 1]tally.Score) {
	for _, o := range outcomes {
		if o.State == tally.Waiting || o.Lapsed(p) {
			continue
		}
		note := func(operator int, yes bool) {
			if scores[operator].Verdicts++; yes != (o.State == tally.Included) {
				scores[operator].Disagreements++
			}
		}
		for operator := range o.Yes.All() {
			note(operator, true)
		}
		for _, no := range o.No {
			if no.Problem != request.ServerInternal {
				note(no.Operator, false)
			}
		}
	}
	return scores
}

func TestAnOperatorThatCouldNotTellDoesNotDisagree(t *testing.T) {
	p, _ := found()
	o := tally.Outcome{State: tally.Included, FirstChance: true, Finding: tally.Finding{Yes: 0b111110, No: []lane.Objection{
		{Operator: 6, Verdict: request.Verdict{Problem: request.DNS}}, {Operator: 7, Verdict: request.Verdict{Problem: request.ServerInternal}},
	}}}
	if scores := tally.NewList(p, tally.Header{}, []tally.Outcome{o}).Scores(p); scores[6].Disagreements != 1 || scores[7] != (tally.Score{}) {
		t.Errorf("a no scores %+v, and no result %+v", scores[6], scores[7])
	}
}

func TestAgainstNaiveTally(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(seed, 3)
			if seed < 2 { // several bundles and pages
				w = newWorld(seed, lane.MaxParcelRequests)
			}
			included := map[request.ID]bool{}
			for batch := range uint64(8) {
				if w.now = max(w.now, w.policy.Close(batch).Unix()) + w.Int64N(2*3600); batch >= seed%9 {
					w.format = window.Format2
				}
				tips := w.cut(batch)
				want, a, b := w.tally(batch, tips), w.operators[0].tally(w, tips), w.operators[1].tally(w, tips)
				if w.compare(t, batch, a, want); a.Window.Hash() != b.Window.Hash() {
					t.Fatalf("batch %d depends on the order of arrival", batch)
				}
				for _, o := range want {
					seen[fmt.Sprint(o.State, o.FirstChance, included[o.ID])] = true
					included[o.ID] = o.Entered()
				}
			}
		})
	}
	// Three states at the first chance, two at the last, a second entry, and a stranded one.
	if len(seen) != 7 {
		t.Errorf("the lanes led only to %v", seen)
	}
}

func FuzzParseList(f *testing.F) {
	w := newWorld(3, 3)
	for batch := range uint64(3) {
		list := w.operators[0].tally(w, w.cut(batch)).Outcomes
		f.Add(list.Marshal())
		for _, page := range list.Pages {
			f.Add(page.Body)
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := tally.ParseHeader(w.policy, b); err == nil && !bytes.Equal(h.Marshal(), b) {
			t.Error("a header has two encodings")
		}
		page, err := tally.ParsePage(w.policy, b)
		if err != nil {
			return
		}
		list := &tally.List{Pages: []*tally.Page{page}}
		list.Scores(w.policy)
		for o := range list.Carried(w.policy) {
			if _, ok := list.Find(o.ID); !ok {
				t.Errorf("%v is not in the index", o.ID)
			}
		}
	})
}
