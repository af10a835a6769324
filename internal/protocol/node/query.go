package node

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A Summary is what those who answer clients need of a node after each step.
// It does not change, so any goroutine may use it.
type Summary struct {
	// Recovering says that the node has yet to catch up after its start. Until
	// it has, it must not answer clients.
	Recovering bool
	// Outcomes are the lists of the published batches that are still kept. Their
	// last batch never goes back.
	Outcomes tally.History
	// Published is the window of the last of Outcomes. Its decision is synced.
	Published *window.Window
	// Confirmed is the last [Node.Barrier] that has been passed.
	Confirmed uint64
	// Closed is why any parcel would be refused, or zero.
	Closed Refusal
	// Credit is how many names the front door may have let in so far, counted as Load.Arrived is.
	Credit line.Credit
	// Left is what the front door has to share among its clients.
	Left ration.Left
	// Up is this operator and those in force that have been heard from lately, less any that can
	// store no yes. One that is recovering is among them, since it is worth waiting for.
	Up policy.Set
	// ReadLong is this operator, and the peers whose last heartbeat showed that they read long ones.
	ReadLong policy.Set
	// Doors is how many front doors as busy as this one would bring all the requests
	// that are coming, or the number of operators if that is less.
	Doors int
	// Policy is the newest that the node knows, and Windows how many it knows to be published.
	Policy  *policy.Policy
	Windows uint64
}

func (n *Node) Summary() Summary {
	open := n.Policy.OpenBatch(n.clock)
	left := ration.Left{
		Requests: min(int(n.Policy.Capacity)-int(n.intake.offered(open)), int(n.intake.quotaLeft(open))*(n.Policy.Faults()+1)),
		Bytes:    n.admission.diskLeft(), Spent: n.lanes.rations.Spent(n.Self),
	}
	return Summary{
		n.peers.recovering(), n.signer.outcomes, n.signer.latest, n.peers.confirmed, n.intake.closed(), n.intake.credit(),
		left, n.admission.able(), n.readLong(), n.intake.doors(), n.newest, n.signer.publishedCount(),
	}
}

// Pending returns what the node knows of a request beyond its Outcomes: where it
// is, and the verdicts so far.
func (n *Node) Pending(id request.ID) (tally.Outcome, bool) {
	if slot, ok := n.lanes.Find(id); ok && n.lanes.At(slot).Parcel != nil {
		r := n.lanes.At(slot)
		found := tally.Finding{Yes: r.Yes, No: n.lanes.Objections(slot)}
		return tally.Outcome{ID: id, Parcel: r.Parcel.Name, Position: int(r.Position), Finding: found}, true
	}
	for _, o := range n.signer.history.Find(id) {
		o.State = tally.Waiting
		return o, true
	}
	return tally.Outcome{}, false
}

// Has reports whether some parcel has a request.
func (n *Node) Has(id request.ID) bool {
	slot, ok := n.lanes.Find(id)
	return ok && n.lanes.At(slot).Parcel != nil
}

// Barrier returns a mark of the present. Once Confirmed has reached it, the node
// knows of every request that had a receipt before now.
func (n *Node) Barrier() uint64 { return n.peers.serial + 1 }

// Retrieve asks the peers for a parcel that an outcome list names and the disk
// lacks, as it does after a catch-up.
func (n *Node) Retrieve(parcel mtc.Hash) { n.fetcher.retrieve(parcel) }

// Health is a node's account of itself and its peers.
type Health struct {
	Recovering bool
	Published  uint64 // how many windows its log serves
	Round      int
	Backlog    int
	Peers      []PeerHealth
	// Awaits are the operators of an amendment that have not answered, while that keeps
	// a node that started with it out of the handover.
	Awaits policy.Set
	// Offered is the amendment that it has taken and no window has recorded, or nil.
	Offered *policy.Amendment
}

// PeerHealth is what a node knows of one peer.
type PeerHealth struct {
	Operator       int
	Up, Recovering bool
	Published      uint64
	ClockOffset    time.Duration
	tally.Score
}

func (n *Node) Health() Health {
	h := Health{Recovering: n.peers.recovering(), Published: n.signer.served, Round: n.closer.agreement.Round(), Backlog: int(n.checks.backlog.all.checks)}
	h.Offered = n.amender.offered
	shutOut := h.Recovering && n.Policy.First() < n.given.First() && n.serves(n.signer.next()) && !n.gossip.handoverIsOpen()
	for _, p := range n.peers.all {
		if shutOut && p.confirmed == 0 && n.given.Members().Has(p.number) {
			h.Awaits = h.Awaits.With(p.number)
		}
		if !n.Policy.Members().Has(p.number) {
			continue
		}
		peer := PeerHealth{
			Operator: p.number, Up: n.peers.isUp(p), Recovering: p.heartbeat.Recovering, Published: p.heartbeat.Published,
			Score: n.carry.scores[p.number],
		}
		if p.heartbeat.Echo.Boot == n.Boot {
			peer.ClockOffset = (p.lag - p.heartbeat.Lag) / 2 // the two trips cancel
		}
		h.Peers = append(h.Peers, peer)
	}
	return h
}

func (n *Node) readLong() (readers policy.Set) {
	for _, p := range n.peers.all {
		if p.heartbeat.Stamp.ReadsLong() {
			readers = readers.With(p.number)
		}
	}
	return readers.With(n.Self)
}
