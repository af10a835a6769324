package node

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// A writer puts this operator's holds, verdicts and signature into its lane.
type writer struct {
	*env
	peers    *peers
	signer   *signer
	lanes    *lanes
	checks   *checks
	intake   *intake
	follower *follower
	amender  *amender

	writeAt time.Time
	echoed  *lane.Link // the last of a forked lane that [writer.echo] has read
}

// write writes at once after a quiet spell, and otherwise at its pace.
func (w *writer) write() {
	waiting := len(w.intake.asked) + len(w.checks.yes.ids) + len(w.checks.no) + len(w.amender.unwritten())
	if w.peers.recovering() || waiting == 0 || !w.serves(w.nextLane()) || !w.due(w.writeAt) {
		return
	}
	if w.flush() {
		w.writeAt = w.now.Add(w.pace.write)
	}
	if len(w.intake.asked) > 0 {
		w.due(w.now.Add(w.pace.write))
	}
}

// flush writes all that waits, and reports whether there was anything.
func (w *writer) flush() (wrote bool) {
	for batch := w.nextLane(); w.serves(batch) && w.writeRecord(batch); batch = w.nextLane() {
		wrote = true
	}
	return wrote
}

// nextLane returns the batch of the next record. A yes for a request on its last chance goes in that
// batch's lane even after this operator's report, since those who have yet to report can name it there.
func (w *writer) nextLane() uint64 {
	next, own := w.signer.next(), w.lanes.own()
	if next == own || !w.lanes.ownsWord(next) || !w.serves(next) {
		return own
	}
	ids, _ := w.checks.yes.front()
	for _, id := range ids {
		if slot, ok := w.lanes.Find(id); ok && w.checks.carry.isOpen(slot) {
			return next
		}
	}
	return own
}

// Every operator keeps every detail for two weeks, and a site chooses much of the text. So once
// a lane has far more of them than a usual batch, the rest are cut to briefDetail.
const briefDetail = 24

func wordyRoom(p *policy.Policy) uint64 { return 8*p.Capacity + 1<<20 }

// blank returns an empty record on the tip of a lane, and the lane's load.
func (w *writer) blank(batch uint64) (c *lane.Record, load lane.Load) {
	c = &lane.Record{Format1: w.FirstRelease, Operator: w.Self, Batch: batch}
	if tip := w.lanes.Tip(w.Self, batch); tip != nil {
		c.Seq, c.Parent, load = tip.Seq+1, tip.Name, tip.Load
	}
	return c, load
}

func (w *writer) writeRecord(batch uint64) bool {
	c, load := w.blank(batch)
	inForce, tip := w.newest.At(batch), w.lanes.Tip(w.Self, batch)
	if head := w.signer.head; head != nil && c.Batch == head.Number+1 && (tip == nil || tip.Cosignature == nil) {
		c.Cosignature = head.signatureOf(w.Self)
	}
	if batch == w.lanes.own() { // A hold must come before its author's report.
		c.Amendment, c.Holds = w.amender.unwritten(), w.intake.takeHolds(c.Batch, load)
	}
	c.Yes, c.Checked = w.checks.yes.front()
	c.No = w.checks.no[:min(len(w.checks.no), lane.MaxVerdicts)]
	if load.Plus(c.Load()).Details > wordyRoom(inForce) {
		for i, no := range c.No {
			c.No[i].Detail = no.Detail[:min(len(no.Detail), briefDetail)]
		}
	}
	if !load.Plus(c.Load()).Fits(inForce) {
		for i := range c.No {
			c.No[i].Detail = "" // Their room runs out first.
		}
	}
	if len(c.Holds)+len(c.Yes)+len(c.No)+len(c.Amendment) == 0 && c.Cosignature == nil || !load.Plus(c.Load()).Fits(inForce) {
		return false
	}
	w.checks.yes.pop(len(c.Yes))
	w.checks.no = w.checks.no[len(c.No):]
	return w.commit(c)
}

// commit signs a record, stores it and sends it to all.
func (w *writer) commit(c *lane.Record) bool {
	raw := message.Join(message.Record, c.Sign(w.newest.At(c.Batch), func(head []byte) []byte { return w.signMessage(c.Batch, head) }))
	// The tally must read here what it reads at the peers, and after a restart.
	m, err := message.Parse(w.newest, raw)
	if err != nil {
		w.fail(fmt.Errorf("this operator's own record: %w", err))
		return false
	}
	c = m.Body.(*lane.Record)
	w.store(c.Batch, c.Name, raw)
	w.send(w.others(), raw)
	w.intake.countHolds(&c.Head)
	w.follower.completed(w.lanes.Write(c))
	w.checks.examine() // so that the next holds find these in the backlog
	return true
}
