package node

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// maxCuts is how many cuts a peer may send unasked for one batch.
const maxCuts = 8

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

func (c *closer) candidate(name mtc.Hash) *candidate {
	if i := slices.IndexFunc(c.candidates, func(cut *candidate) bool { return cut.name == name }); i >= 0 {
		return c.candidates[i]
	}
	return nil
}

func (c *closer) hearOf(name mtc.Hash) *candidate {
	cut := c.candidate(name)
	if cut == nil {
		cut = &candidate{name: name}
		c.candidates = append(c.candidates, cut)
	}
	return cut
}

func (c *closer) addCut(reports lane.Cut) *candidate {
	cut := c.hearOf(reports.Name(c.Policy))
	if cut.reports == nil {
		cut.reports = reports
		c.store(reports.Batch(), cut.name, message.Join(message.Cut, reports.Marshal()))
	}
	return cut
}

func (c *closer) receiveCut(from int, reports lane.Cut) {
	sent := 0
	for _, cut := range c.candidates {
		if cut.from == from {
			sent++
		}
	}
	if sent >= maxCuts && !c.restoring && c.candidate(reports.Name(c.Policy)) == nil {
		return
	}
	cut := c.addCut(reports)
	if cut.from == 0 {
		cut.from = from
	}
	for _, r := range reports {
		c.receiveReport(r, message.Join(message.Report, r.Marshal()))
	}
}

// evaluate says how far the tally of a cut is, and moves it on if it can. Cuts
// are tallied one at a time.
func (c *closer) evaluate(name mtc.Hash) (*candidate, agree.Progress) {
	cut := c.hearOf(name)
	if cut.needed.IsZero() {
		cut.needed, c.fetcher.suspect = c.now, true
	}
	if cut.result != nil {
		return cut, agree.Done
	}
	var tips []*lane.Link
	for _, r := range cut.reports {
		named, ok := c.lanes.tipsOf(r)
		if !ok {
			return cut, agree.Missing
		}
		tips = append(tips, named...)
	}
	if cut.reports == nil {
		return cut, agree.Missing
	}
	if cut.complete.IsZero() {
		cut.complete = c.now
		c.takeSignatures(tips)
	}
	if !c.busy {
		in := c.tallyInput(tips)
		in.Cut, in.Reporters = name, cut.reports.Reporters()
		in.Format, in.Time = cut.reports.Format(c.Policy), cut.reports.Time(c.Policy)
		c.busy = true
		c.compute(&Tally{Input: in, Cache: c.cache})
	}
	return cut, agree.Computing
}

// takeSignatures publishes the signatures that a cut's lanes have on the head.
// The tally takes them to make entries usable, and a liar may show them nowhere else.
func (c *closer) takeSignatures(tips []*lane.Link) {
	for _, tip := range tips {
		if c.batch > 0 && tip.Batch == c.batch && tip.Cosignature != nil {
			c.signer.addIfGood(*tip.Cosignature)
		}
	}
}

func (c *closer) tallyInput(tips []*lane.Link) *tally.Input {
	in := &tally.Input{Policy: c.newest.At(c.batch + 1), Tips: tips, Tallied: c.lanes.Tallied()}
	if head := c.signer.head; head != nil {
		in.Window, in.Outcomes, in.History, in.Carried = head.Window, c.signer.history.Last(), c.signer.history, c.carry.carried
		in.Signed = func(s window.Signature) bool { return c.Keys.Cosigned(in.Policy, in.Window, s) }
	}
	return in
}

// release takes back a task's cache, and reports whether it is this batch's.
func (c *closer) release(cache *tally.Cache) bool {
	if cache == c.cache {
		c.busy = false
	}
	return cache == c.cache
}

// tallied puts a result on disk while the votes travel. A vote need not wait for
// that, since the cut's data is synced and the result follows from it.
func (c *closer) tallied(t *Tally) {
	if !c.release(t.Cache) {
		return
	}
	if t.Result == nil {
		c.fail(errors.New("a parcel of the cut is not in the write-ahead log"))
		return
	}
	cut, result := c.candidate(t.Input.Cut), t.Result
	cut.result, cut.window, cut.tallied, cut.unstaged = result, result.Window.Hash(), c.now, 2
	c.start(&StageBatch{Window: result.Window, Bundles: result.Bundles, Revocations: result.Revocations})
	c.start(&StageOutcomes{Cut: cut.name, List: result.Outcomes})
	c.compute(&Index{List: result.Outcomes})
}

func (c *closer) staged(name mtc.Hash) {
	if cut := c.candidate(name); cut != nil && cut.result != nil {
		cut.unstaged--
	}
}

// rehearse tallies the lanes as they stand, twice before the close: once for
// the bulk of the batch, and once at the last moment for what came since.
func (c *closer) rehearse() {
	period := c.Policy.Period
	leads := []time.Duration{period / 4, min(period/20, 1500*time.Millisecond), 0}
	due := c.rehearsals
	for due < len(leads) && c.passed(c.Policy.Close(c.batch).Add(-leads[due])) {
		due++
	}
	if due == c.rehearsals || due == len(leads) || c.busy || !c.carry.active() {
		return
	}
	c.rehearsals, c.busy = due, true
	in := c.tallyInput(c.lanes.reportable())
	in.Format, in.Time = window.Format2, c.Policy.Close(c.batch).Unix()
	c.compute(&Rehearse{Input: in, Cache: c.cache, Last: due > 1})
}
