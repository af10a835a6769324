package node

import (
	"bytes"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A height is the work on one batch, from the decision before it to its own.
type height struct {
	number    uint64
	reports   []*report // each operator's first, or its first that was usable
	usable    lane.Cut  // those of them whose data is all here, as they became so
	agreement *agree.Instance
	accused   map[int][]message.Kind // by operator, the kinds in which it has contradicted itself
	evaluator
}

type report struct {
	*lane.Report
	came   time.Time
	serial uint64 // of the gossip at that time
	usable bool
}

func (n *Node) newHeight(number uint64) *height {
	var lively policy.Set
	if last := n.history.Last(); last != nil {
		lively = last.Reporters
	}
	return &height{number: number, agreement: agree.New(n.Policy, n.Self, number, lively), accused: map[int][]message.Kind{}}
}

func (h *height) reportOf(operator int) *report {
	if i := slices.IndexFunc(h.reports, func(r *report) bool { return r.Operator == operator }); i >= 0 {
		return h.reports[i]
	}
	return nil
}

// report closes this operator's lane and names the tips that it has.
func (n *Node) report() {
	h := n.height
	if n.recovering || !n.active() || n.hasReported() || !n.passed(n.Policy.Close(h.number)) || n.mustWait() {
		return
	}
	n.flush()
	c := &lane.Report{Operator: n.Self, Batch: h.number}
	for _, tip := range n.pool.Tips(n.floor(), h.number) {
		c.Tips = append(c.Tips, tip.Name)
	}
	c.Signature = n.signMessage(c.Message(n.Policy))
	n.keepReport(c)
	n.state(h.number, message.Report, c.Marshal())
}

// hasReported reports whether this operator has a report that stands. One from
// before a lost disk may name data that was on that disk alone. If the others
// need this operator for their quorum, only a second report lets them go on.
func (n *Node) hasReported() bool {
	own := n.height.reportOf(n.Self)
	return own != nil && (own.usable || n.hasData(own.Report) || !n.due(own.came.Add(n.Policy.Patience)))
}

// keepReport puts a report in the place of its operator's last, if there is one.
func (n *Node) keepReport(c *lane.Report) {
	h := n.height
	h.reports = slices.DeleteFunc(h.reports, func(r *report) bool { return r.Operator == c.Operator })
	h.reports = append(h.reports, &report{Report: c, came: n.now, serial: n.serial})
}

// mustWait holds a report back after an outage, for as long as verdicts that it
// delayed could still save a request on its last chance. At a normal close the
// policy's patience ran out long ago.
func (n *Node) mustWait() bool {
	if n.quorate && n.due(n.resumedAt.Add(n.Policy.Patience)) {
		return false
	}
	return n.anyUndecided()
}

func (n *Node) receiveReport(c *lane.Report, raw []byte) {
	if first := n.height.reportOf(c.Operator); first != nil {
		if bytes.Equal(first.Message(n.Policy), c.Message(n.Policy)) {
			return
		}
		n.accuseOf(c.Operator, message.Report, first.Marshal(), c.Marshal())
		if n.hasData(first.Report) || !n.hasData(c) {
			return
		}
	}
	n.keepReport(c)
	n.store(c.Batch, mtc.Hash{}, raw)
}

func (n *Node) receiveProposal(c *agree.Proposal, raw []byte) {
	news, rival := n.height.agreement.AddProposal(c)
	if news {
		n.store(c.Batch, mtc.Hash{}, raw)
	}
	if rival != nil {
		n.accuseOf(c.Operator, message.Proposal, rival.Marshal(), c.Marshal())
	}
}

// receiveVotes stores others' votes too, for a peer that has lost its own.
func (n *Node) receiveVotes(votes agree.Votes, raw []byte) {
	news, conflicts := n.height.agreement.AddVotes(votes)
	if news {
		n.store(votes[0].Batch, mtc.Hash{}, raw)
	}
	for _, pair := range conflicts {
		n.accuseOf(pair[0].Operator, message.Votes, agree.Votes{pair[0]}.Marshal(), agree.Votes{pair[1]}.Marshal())
	}
}

// tipsOf returns the links that a report names, if it may and all are complete.
func (n *Node) tipsOf(c *lane.Report) (tips []*lane.Link, ok bool) {
	for _, name := range c.Tips {
		link := n.pool.Complete(name)
		if link == nil {
			return nil, false
		}
		tips = append(tips, link)
	}
	return tips, n.pool.Admits(c)
}

func (n *Node) hasData(c *lane.Report) bool {
	_, ok := n.tipsOf(c)
	return ok
}

func (n *Node) agree() {
	h := n.height
	if n.recovering || !n.active() {
		return
	}
	for _, r := range h.reports {
		if !r.usable {
			if r.usable = n.hasData(r.Report); r.usable {
				h.usable = append(h.usable, r.Report)
			}
		}
	}
	if wake := h.agreement.Advance(n.now, host{n}); !wake.IsZero() {
		n.due(wake)
	}
}

// host is the node as its agreement sees it.
type host struct{ *Node }

// Cut takes the first quorum of usable reports. Those are the oldest, so the
// others are the most likely to have their data. One whose author has been caught
// lying goes last, since it may name a fork that only this operator has.
func (n host) Cut() (mtc.Hash, bool) {
	h := n.height
	if len(h.usable) < n.Policy.Quorum {
		return mtc.Hash{}, false
	}
	caught := func(r *lane.Report) int { return min(len(h.accused[r.Operator]), 1) }
	cut := slices.Clone(h.usable)
	slices.SortStableFunc(cut, func(a, b *lane.Report) int { return caught(a) - caught(b) })
	cut = cut[:n.Policy.Quorum]
	if h.own == nil || h.own.reports.Reporters() != cut.Reporters() {
		slices.SortFunc(cut, func(a, b *lane.Report) int { return a.Operator - b.Operator })
		h.own = n.addCut(cut)
	}
	return h.own.name, true
}

func (n host) Yield(cut mtc.Hash) (mtc.Hash, agree.Progress) {
	c, progress := n.evaluate(cut)
	return c.window, progress
}

func (n host) Reachable(operator int) bool {
	p := n.peer(operator)
	return p == nil || n.isUp(p) && !p.standing.Recovering
}

func (n host) Propose(c *agree.Proposal) {
	if cut := n.height.candidate(c.Cut); cut != nil && cut.reports != nil {
		n.broadcast(peer.Control, message.Join(message.Cut, cut.reports.Marshal()))
	}
	c.Signature = n.signMessage(c.Message(n.Policy))
	n.state(c.Batch, message.Proposal, c.Marshal())
}

func (n host) Keep(prevotes agree.Votes) {
	n.store(prevotes[0].Batch, mtc.Hash{}, message.Join(message.Votes, prevotes.Marshal()))
}

func (n host) Vote(v *agree.Vote) {
	v.Signature = n.signMessage(v.Message(n.Policy))
	n.state(v.Batch, message.Votes, agree.Votes{v}.Marshal())
}
