package node

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// maxCatchUp is how much longer than the policy's patience a report may wait in all. With
// the default one, a batch is still published within ten minutes.
const maxCatchUp = 6 * time.Minute

// longOutage, with no waiting in it, refills the budget. The batch is late by then for want of a
// quorum, and those who return deserve what they would have had after a first outage.
const longOutage = 10 * time.Minute

// shortOutage gives those who return another patience for the absent, out of what is left of the budget.
const shortOutage = 10 * time.Second

// noteEvery is the most of the budget that a restart gives back.
const noteEvery = time.Second

// patience decides how long a report waits after its close.
//
// A report is final: it closes this operator's lane, and its clock dates the cut. So none is
// made without a quorum at work, however long that takes. With one, it waits for verdicts that
// could still save a request on its last chance, and pays for that from one budget, which a
// run of overdue batches shares. Only a batch that is on time refills it, or a long outage.
type patience struct {
	*env
	peers   *peers
	signer  *signer
	lanes   *lanes
	carry   *carry
	backlog *backlog
	aging   *aging

	spent    time.Duration
	forgiven time.Duration // what had been spent at the last outage
	lost     bool          // the quorum, since the close last waited
	waitedAt time.Time     // the last step, if the close was waiting then
	noted    message.Wait  // as the disk has it
	lastWait int64         // when the close last waited, in Unix seconds

	arrears arrears
}

// arrears is the last count of [backlog.arrears] in a batch.
type arrears struct {
	batch            uint64
	count            int
	countAt, movedAt time.Time
}

// spend is called at each step, and is told whether the close waits for a report. Waiting for
// another's counts too, or operators could spend their budgets one after another.
func (p *patience) spend(waiting bool) {
	if !p.waitedAt.IsZero() {
		// A long gap is a pause, in which nothing was validated. Short ones count in full, since a peer can stall the loop.
		p.spent += min(p.now.Sub(p.waitedAt), max(p.Policy.Patience/4, p.pace.gossip))
		p.waitedAt, p.lastWait = time.Time{}, p.clock.Unix()
	}
	if p.lost = p.lost || !p.peers.atWork; !p.isOverdue() {
		p.spent, p.forgiven = 0, 0
	} else if waiting && p.peers.atWork {
		p.waitedAt = p.now
		p.note()
	}
}

// note keeps the budget through a restart. A note holds for its own batch only: an operator
// that was away for longer cannot tell whether one has been on time since.
func (p *patience) note() {
	batch, noted := p.signer.next(), time.Duration(0)
	gap := p.clock.Sub(time.Unix(max(p.lastWait, p.noted.At), 0))
	if gap > longOutage {
		p.spent, p.noted = 0, message.Wait{}
	}
	if p.lastWait = p.clock.Unix(); p.noted.Batch == batch {
		noted = p.noted.Spent
	}
	if p.spent = max(p.spent, noted); p.spent-noted >= noteEvery && noted < p.Policy.Patience+maxCatchUp {
		p.noted, p.needsSync = message.Wait{Batch: batch, Spent: p.spent, At: p.lastWait}, true
		p.store(batch, mtc.Hash{}, message.Join(message.Waited, p.noted.Marshal()))
	}
	if gap > longOutage || p.lost && gap > shortOutage {
		p.forgiven = p.spent
	}
	p.lost = false
}

// isFresh reports whether less than one patience has been spent since the last outage, and some budget is left.
func (p *patience) isFresh() bool { return p.spent < p.Policy.Patience+min(p.forgiven, maxCatchUp) }

func (p *patience) isOverdue() bool { return p.passed(p.Policy.Close(p.signer.next())) }

// holdsBack reports whether the report of the first batch that is not decided must wait.
// A spent budget does not cut CAA checks short, since no yes would count without them.
func (p *patience) holdsBack() bool {
	return !p.isOverdue() || !p.peers.atWork || p.aging.renewing() || p.spent < p.Policy.Patience+maxCatchUp && p.awaitsVerdicts()
}

// isPatient reports whether the policy's patience has yet to pass.
func (p *patience) isPatient(since time.Time) bool { return !p.due(since.Add(p.Policy.Patience)) }

// awaitsVerdicts waits for the policy's patience after an outage, or after the last sign that
// operators who are behind are catching up. At a normal close both are long past.
func (p *patience) awaitsVerdicts() bool {
	p.watchArrears()
	resumed, behind := p.isPatient(p.peers.resumedAt), p.isPatient(p.arrears.movedAt)
	if !resumed && !behind {
		return false
	}
	// Those who are absent may be about to return too, and an outage may have cut off the retries
	// after a passing no. But either can last for good, so they get one patience for each outage.
	lenient, awaited := resumed && p.isFresh(), p.peers.up()
	if lenient || behind && p.arrears.count > 0 {
		awaited = p.Policy.Members()
	}
	return p.carry.anyUndecided(func(slot lane.Slot) policy.Set {
		if lenient {
			return awaited &^ p.lanes.At(slot).No
		}
		return awaited &^ p.lanes.Objectors(slot)
	})
}

// watchArrears notes when the backlog's arrears are first seen, and whenever they change.
func (p *patience) watchArrears() {
	a, batch := &p.arrears, p.signer.next()
	if a.batch != batch {
		*a = arrears{batch: batch}
	}
	if !p.due(a.countAt) {
		return
	}
	a.countAt = p.now.Add(p.pace.gossip)
	// No request on its last chance gets a receipt so late, but liars could add their holds, parcel by parcel.
	heldBy := p.Policy.Close(batch).Add(-p.Policy.Period / 4)
	if count := p.backlog.arrears(heldBy); count != a.count {
		a.count, a.movedAt = count, p.now
	}
}
