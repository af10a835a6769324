package node

import (
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/request"
)

// writer holds what waits for this operator's next record.
type writer struct {
	yes     []request.ID
	no      []lane.Refusal
	writeAt time.Time
}

// lane returns the batch whose lane this operator writes: the first that it has
// neither reported nor seen decided. A hold is thus always in time for a report.
func (n *Node) lane() uint64 {
	if n.height.reportOf(n.Self) != nil {
		return n.height.number + 1
	}
	return n.height.number
}

// say queues a verdict.
func (n *Node) say(id request.ID, v request.Verdict) {
	if v.Yes() {
		n.yes = append(n.yes, id)
		return
	}
	v.Detail = request.Printable(v.Detail, request.MaxDetailSize)
	n.no = append(n.no, lane.Refusal{ID: id, Verdict: v})
}

// writeLane writes at once after a quiet spell, and otherwise at its pace.
func (n *Node) writeLane() {
	if n.recovering || len(n.asked)+len(n.yes)+len(n.no) == 0 || !n.due(n.writeAt) {
		return
	}
	if n.flush() {
		n.writeAt = n.now.Add(n.pace.write)
	}
	if len(n.asked) > 0 {
		n.due(n.now.Add(n.pace.write))
	}
}

// flush writes all that waits, and reports whether there was anything.
func (n *Node) flush() (wrote bool) {
	for n.writeRecord() {
		wrote = true
	}
	return wrote
}

func (n *Node) writeRecord() bool {
	c := &lane.Record{Operator: n.Self, Batch: n.lane()}
	var load lane.Load
	tip := n.pool.Tip(n.Self, c.Batch)
	if tip != nil {
		c.Seq, c.Parent, load = tip.Seq+1, tip.Name, tip.Load
	}
	if n.head != nil && c.Batch == n.height.number && (tip == nil || tip.Cosignature == nil) {
		c.Cosignature = n.head.signatureOf(n.Self)
	}
	c.Holds = n.takeHolds(c.Batch, load)
	c.Yes, c.No = n.yes[:min(len(n.yes), lane.MaxVerdicts)], n.no[:min(len(n.no), lane.MaxVerdicts)]
	if !load.Plus(c.Load()).Fits(n.Policy) {
		for i := range c.No {
			c.No[i].Detail = "" // Their room runs out first.
		}
	}
	if len(c.Holds)+len(c.Yes)+len(c.No) == 0 && c.Cosignature == nil || !load.Plus(c.Load()).Fits(n.Policy) {
		return false
	}
	n.yes, n.no = n.yes[len(c.Yes):], n.no[len(c.No):]

	raw := message.Join(message.Record, c.Seal(n.Policy, n.signMessage))
	n.store(c.Batch, c.Name, raw)
	n.broadcast(peer.Control, raw)
	n.countHolds(&c.Head)
	n.completed(n.pool.Write(c))
	n.examine() // so that the next holds find these in the backlog
	return true
}
