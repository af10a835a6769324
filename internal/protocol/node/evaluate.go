package node

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// maxCuts is how many cuts a peer may send unasked at one height.
const maxCuts = 8

// An evaluator tallies one height's cuts, one at a time.
type evaluator struct {
	candidates []*candidate
	own        *candidate
	cache      tally.Cache
	busy       bool // a job has the cache
	rehearsals int
}

// A candidate is a cut that this operator has, or has heard of.
type candidate struct {
	name     mtc.Hash
	from     int
	reports  lane.Cut // nil while it is only heard of
	result   *tally.Result
	window   mtc.Hash
	unstaged int // parts of the result that are not yet on disk

	// When a proposal or a quorum first named it, its data was all here, and its tally ended.
	needed, complete, tallied time.Time
}

func (e *evaluator) candidate(name mtc.Hash) *candidate {
	if i := slices.IndexFunc(e.candidates, func(c *candidate) bool { return c.name == name }); i >= 0 {
		return e.candidates[i]
	}
	return nil
}

func (e *evaluator) hearOf(name mtc.Hash) *candidate {
	c := e.candidate(name)
	if c == nil {
		c = &candidate{name: name}
		e.candidates = append(e.candidates, c)
	}
	return c
}

func (n *Node) addCut(cut lane.Cut) *candidate {
	c := n.height.hearOf(cut.Name(n.Policy))
	if c.reports == nil {
		c.reports = cut
		n.store(cut.Batch(), c.name, message.Join(message.Cut, cut.Marshal()))
	}
	return c
}

func (n *Node) receiveCut(from int, cut lane.Cut) {
	sent := 0
	for _, c := range n.height.candidates {
		if c.from == from {
			sent++
		}
	}
	if sent >= maxCuts && !n.restoring && n.height.candidate(cut.Name(n.Policy)) == nil {
		return
	}
	if c := n.addCut(cut); c.from == 0 {
		c.from = from
	}
	for _, r := range cut {
		n.receiveReport(r, message.Join(message.Report, r.Marshal()))
	}
}

// evaluate says how far the tally of a cut is, and moves it on if it can.
func (n *Node) evaluate(name mtc.Hash) (*candidate, agree.Progress) {
	h := n.height
	c := h.hearOf(name)
	if c.needed.IsZero() {
		c.needed, n.suspect = n.now, true
	}
	if c.result != nil {
		return c, agree.Done
	}
	var tips []*lane.Link
	for _, r := range c.reports {
		named, ok := n.tipsOf(r)
		if !ok {
			return c, agree.Missing
		}
		tips = append(tips, named...)
	}
	if c.reports == nil {
		return c, agree.Missing
	}
	if c.complete.IsZero() {
		c.complete = n.now
		n.takeCosignatures(tips)
	}
	if !h.busy {
		in := n.tallyInput(tips)
		in.Cut, in.Reporters = name, c.reports.Reporters()
		var result *tally.Result
		h.busy = true
		n.compute(true, func() { result = tally.Run(in, &h.cache) }, func() {
			if h.busy = false; h == n.height {
				n.stage(c, result)
			}
		})
	}
	return c, agree.Computing
}

func (n *Node) tallyInput(tips []*lane.Link) *tally.Input {
	in := &tally.Input{Policy: n.Policy, Tips: tips, Tallied: n.pool.Tallied()}
	if n.head != nil {
		in.Window, in.Outcomes, in.Carried = n.head.Window, n.history.Last(), n.carried
		in.Signed = func(s window.Signature) bool { return n.Keys.Cosigned(in.Window, s) }
	}
	return in
}

// stage puts a result on disk while the votes travel. A vote need not wait for
// that, since the cut's data is synced and the result follows from it.
func (n *Node) stage(c *candidate, result *tally.Result) {
	c.result, c.window, c.tallied, c.unstaged = result, result.Window.Hash(), n.now, 2
	staged := func() { c.unstaged-- }
	n.onDisk(true, func(s Store) error { return s.StageBatch(result.Window, result.Bundles) }, staged)
	n.onDisk(true, func(s Store) error { return s.Stage(listEntries(result.Outcomes)) }, staged)
	n.compute(false, result.Outcomes.Index, nothing)
}

func listEntries(l *tally.List) []wal.Entry {
	entries := []wal.Entry{entry(l.Batch, l.Name, message.Join(message.Header, l.Marshal()))}
	for _, page := range l.Pages {
		entries = append(entries, entry(l.Batch, page.Name, message.Join(message.Page, page.Body)))
	}
	return entries
}

// rehearse tallies the lanes as they stand, twice before the close: once for
// the bulk of the batch, and once at the last moment for what came since.
func (n *Node) rehearse() {
	h, period := n.height, n.Policy.Period
	leads := []time.Duration{period / 4, min(period/20, 1500*time.Millisecond), 0}
	due := h.rehearsals
	for due < len(leads) && n.passed(n.Policy.Close(h.number).Add(-leads[due])) {
		due++
	}
	if due == h.rehearsals || due == len(leads) || h.busy || !n.active() {
		return
	}
	h.rehearsals, h.busy = due, true
	in := n.tallyInput(n.pool.Tips(n.floor(), h.number))
	n.compute(due > 1, func() { tally.Rehearse(in, &h.cache) }, func() { h.busy = false })
}
