package node

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A closer takes a batch from its close to its decision. It is the agree.Host.
type closer struct {
	*env
	peers    *peers
	fetcher  *fetcher
	accuser  *accuser
	signer   *signer
	lanes    *lanes
	carry    *carry
	writer   *writer
	checks   *checks
	patience *patience

	closing
}

// closing is the work on one batch.
type closing struct {
	batch     uint64
	reports   []*report // each operator's first, or its first that was usable
	usable    lane.Cut  // those of them whose data is all here, as they became so
	agreement *agree.Instance

	candidates []*candidate
	own        *candidate
	cache      *tally.Cache
	busy       bool // a task has the cache
	rehearsals int

	recountAt time.Time // of the orders that hold up the report
}

type report struct {
	*lane.Report
	came   time.Time
	serial uint64 // the round of heartbeats at that time
	usable bool
}

// open begins the work on the first batch that is not decided.
func (c *closer) open() {
	var lively policy.Set
	if last := c.signer.history.Last(); last != nil {
		lively = last.Reporters
	}
	batch := c.signer.next()
	c.closing = closing{batch: batch, agreement: agree.New(c.Policy, c.Self, batch, lively), cache: &tally.Cache{}}
	c.checks.disown()
}

func (c *closer) reportOf(operator int) *report {
	if i := slices.IndexFunc(c.reports, func(r *report) bool { return r.Operator == operator }); i >= 0 {
		return c.reports[i]
	}
	return nil
}

func (c *closer) mayAct() bool { return !c.peers.recovering() && c.carry.active() && c.serves(c.batch) }

// report closes this operator's lane and names the tips that it has.
func (c *closer) report() {
	c.patience.spend(c.mayAct() && (!c.hasReported() || len(c.usable) < c.Policy.Quorum))
	if !c.mayAct() || !c.signer.hasSigned() || c.hasReported() || c.patience.holdsBack() || c.awaitsLeavers() {
		return
	}
	c.patience.aging.adoptRevocations()
	c.writer.flush()
	r := &lane.Report{Format1: c.FirstRelease, Operator: c.Self, Batch: c.batch, Clock: c.clock.Add(tally.Lead).Unix()}
	for _, tip := range c.lanes.reportable() {
		r.Tips = append(r.Tips, tip.Name)
	}
	r.Signature = c.signMessage(c.batch, r.Message(c.Policy))
	c.keepReport(r)
	c.state(c.batch, message.Report, r.Marshal())
}

// hasReported reports whether this operator has a report that stands. One from
// before a lost disk may name data that was on that disk alone. If the others
// need this operator for their quorum, only a second report lets them go on.
func (c *closer) hasReported() bool {
	own := c.reportOf(c.Self)
	return own != nil && (own.usable || c.lanes.hasData(own.Report) || !c.due(own.came.Add(c.Policy.Patience)))
}

// keepReport puts a report in the place of its operator's last, if there is one.
func (c *closer) keepReport(r *lane.Report) {
	c.reports = slices.DeleteFunc(c.reports, func(old *report) bool { return old.Operator == r.Operator })
	c.reports = append(c.reports, &report{Report: r, came: c.now, serial: c.peers.serial})
	if r.Operator == c.Self {
		c.lanes.closed = r.Batch + 1
		c.checks.disown()
	}
}

func (c *closer) receiveReport(r *lane.Report, raw []byte) {
	if first := c.reportOf(r.Operator); first != nil {
		if bytes.Equal(first.Message(c.Policy), r.Message(c.Policy)) {
			return
		}
		c.accuser.accuseOf(r.Operator, message.Report, first.Marshal(), r.Marshal())
		if c.lanes.hasData(first.Report) || !c.lanes.hasData(r) {
			return
		}
	}
	c.keepReport(r)
	c.store(r.Batch, mtc.Hash{}, raw)
}

func (c *closer) receiveProposal(p *agree.Proposal, raw []byte) {
	news, rival := c.agreement.AddProposal(p)
	if news {
		c.store(p.Batch, mtc.Hash{}, raw)
	}
	if rival != nil {
		c.accuser.accuseOf(p.Operator, message.Proposal, rival.Marshal(), p.Marshal())
	}
}

// receiveVotes stores others' votes too, for a peer that has lost its own.
func (c *closer) receiveVotes(votes agree.Votes, raw []byte) {
	news, conflicts := c.agreement.AddVotes(votes)
	if news {
		c.store(votes[0].Batch, mtc.Hash{}, raw)
	}
	for _, pair := range conflicts {
		c.accuser.accuseOf(pair[0].Operator, message.Votes, agree.Votes{pair[0]}.Marshal(), agree.Votes{pair[1]}.Marshal())
	}
}

func (c *closer) agree() {
	if !c.mayAct() {
		return
	}
	for _, r := range c.reports {
		if !r.usable && c.lanes.hasData(r.Report) {
			r.usable, c.usable = true, append(c.usable, r.Report)
		}
	}
	if wake := c.agreement.Advance(c.now, c); !wake.IsZero() {
		c.due(wake)
	}
}

// conclusion returns the cut that a quorum has chosen, once its result is on
// disk, with the quorum's precommits and the hash of the window that it computed.
// A signed window, if one is at hand, shows the choice as well as precommits do.
func (c *closer) conclusion(signed *window.Signed) (_ *candidate, proof agree.Votes, window mtc.Hash) {
	proof = c.agreement.Decision()
	var value agree.Value
	switch {
	case !c.carry.active():
		return nil, nil, mtc.Hash{}
	case proof != nil:
		value = proof[0].Value
	case signed != nil && signed.Number == c.batch:
		value = agree.Value{Cut: signed.Cut, Window: signed.Hash()}
	default:
		return nil, nil, mtc.Hash{}
	}
	cut, progress := c.evaluate(value.Cut)
	if progress != agree.Done || cut.unstaged > 0 {
		return nil, nil, mtc.Hash{}
	}
	return cut, proof, value.Window
}

// announce passes on a decision's precommits. A liar may have shown its own to
// only some, and the others would wait for a heartbeat to bring them.
func (c *closer) announce(cut *candidate, proof agree.Votes) {
	if proof != nil {
		c.send(c.others(), message.Join(message.Votes, proof.Marshal()))
	}
	since := func(t time.Time) time.Duration {
		return (c.clock.Sub(c.Policy.Close(c.batch)) - c.now.Sub(t)).Round(time.Millisecond)
	}
	c.Log.Info("decided", "batch", c.batch, "round", c.agreement.Round(), "cut", cut.reports.Reporters(),
		slog.Group("after_close", "proposed", since(cut.needed), "complete", since(cut.complete),
			"tallied", since(cut.tallied), "decided", since(c.now)))
}

// Cut takes the first quorum of usable reports. Those are the oldest, so the
// others are the most likely to have their data. One whose author has been caught
// lying goes last, since it may name a fork that only this operator has.
func (c *closer) Cut() (mtc.Hash, bool) {
	if len(c.usable) < c.Policy.Quorum {
		return mtc.Hash{}, false
	}
	var cut, last lane.Cut
	for _, r := range c.usable {
		if c.accuser.caught(r.Operator) {
			last = append(last, r)
		} else {
			cut = append(cut, r)
		}
	}
	cut = append(cut, last...)[:c.Policy.Quorum]
	if c.own == nil || c.own.reports.Reporters() != cut.Reporters() {
		slices.SortFunc(cut, func(a, b *lane.Report) int { return a.Operator - b.Operator })
		c.own = c.addCut(cut)
	}
	return c.own.name, true
}

func (c *closer) Yield(name mtc.Hash) (mtc.Hash, agree.Progress) {
	cut, progress := c.evaluate(name)
	return cut.window, progress
}

func (c *closer) Reachable(operator int) bool {
	p := c.peers.find(operator)
	return p == nil || c.peers.isUp(p) && !p.heartbeat.Recovering
}

func (c *closer) Propose(p *agree.Proposal) {
	if cut := c.candidate(p.Cut); cut != nil && cut.reports != nil {
		c.send(c.others(), message.Join(message.Cut, cut.reports.Marshal()))
	}
	p.Signature = c.signMessage(c.batch, p.Message(c.Policy))
	c.state(p.Batch, message.Proposal, p.Marshal())
}

func (c *closer) Keep(prevotes agree.Votes) {
	c.state(prevotes[0].Batch, message.Votes, prevotes.Marshal())
}

func (c *closer) Vote(v *agree.Vote) {
	v.Signature = c.signMessage(c.batch, v.Message(c.Policy))
	c.state(v.Batch, message.Votes, agree.Votes{v}.Marshal())
}
