package slicer

import (
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/request"
)

// An earlier release's receipts are for the batch in which slices begin, and may need the yes of an operator that
// leaves with it. So that batch lingers for the held requests, even if the upgrade's pause has outlasted it.
//
// Its slices must be dated before its close, and their endorsements within [apply.MaxSkew] of them. Yet an
// endorsement's date is what bounds the time from a CAA check to issuance. So after that close, endorsers'
// dates do not stop, but run slowly, and a voter reads the true time from them.

const (
	// slowdown and lingerLead leave room in MaxSkew for a pause of 13 days.
	slowdown = 10_000
	// lingerLead is how long before the close the slices' dates fall behind, so that some are left.
	lingerLead = 3 * time.Minute
	// maxLinger bounds the lingering, and maxLull that since a held request's last entry. Only time with a quorum counts.
	maxLinger, maxLull = 5 * time.Minute, 10 * time.Second
)

// A Debt is the held requests that may yet get their outcomes in the first batch of slices. No method may block.
type Debt interface {
	Any() bool
	Has(request.ID) bool
	// Waited adds to the time for which that batch has lingered, in all of the operator's lives, and returns it.
	Waited(time.Duration) time.Duration
}

// A linger is for how long a slicer has waited for held requests.
type linger struct {
	timedAt     time.Time
	lookAt      time.Time // for those that await a leaver
	total, lull time.Duration
}

// isFirst reports whether the open batch is that in which an upgraded log's slices began.
func (e *env) isFirst() bool {
	if e.Start == nil {
		return e.Owing != nil && e.state.Batch() == 0
	}
	return e.Owing != nil && e.state.Batch() == e.Start.Batch()
}

func (e *env) lingers() bool {
	halfSpent := e.newest.Close(e.state.Batch() + uint64(e.newest.WindowLength+1)/2) // of its certificates' life
	return e.isFirst() && e.clock.Before(halfSpent) && !e.state.Closes(e.state.Earliest()) &&
		e.linger.total < maxLinger && e.linger.lull < min(maxLull, e.newest.Period) && e.Owing.Any()
}

// lingeringDate returns that of the next slice, once the clock is past it.
func (e *env) lingeringDate() time.Time {
	return slices.MaxFunc([]time.Time{e.state.Earliest(), e.newest.Close(e.state.Batch()).Add(-lingerLead)}, time.Time.Compare)
}

func (c *Machine) timeLinger() {
	l := &c.linger
	if c.lingers() && c.peers.acts() && c.peers.reachable().Len() >= c.inForce().Quorum {
		step := min(c.now.Sub(l.timedAt), silence)
		l.total, l.lull = c.Owing.Waited(step), l.lull+step
		if !c.now.Before(l.lookAt) {
			if l.lookAt = c.now.Add(c.tick); c.door.awaitsLeaver() {
				l.lull = 0
			}
		}
	}
	l.timedAt = c.now
}

func (e *env) noteRepaid(change *apply.Change) {
	if e.isFirst() && slices.ContainsFunc(change.Records, func(r apply.Record) bool { return e.Owing.Has(r.ID) }) {
		e.linger.lull = 0
	}
}

// awaitsLeaver reports whether a held request could get a quorum's yeses, with a leaver's among them, once those who are away have come.
func (d *door) awaitsLeaver() bool {
	members := d.inForce().Members()
	leavers, away := members&^d.newest.Members(), members&^d.peers.reachable()
	if leavers == 0 || away == 0 {
		return false
	}
	for _, t := range d.tickets {
		willing := t.passers & members
		for _, r := range t.reasons {
			if r.Final || r.Problem != request.ServerInternal {
				willing &^= only(r.Operator)
			}
		}
		if t.Held && !t.isLogged() && willing.Len() >= d.inForce().Quorum && willing&leavers != 0 && willing&away != 0 {
			return true
		}
	}
	return false
}

// endorsementDate returns the date of an endorsement that is given at some time.
func (e *env) endorsementDate(at time.Time) time.Time {
	if closes := e.newest.Close(e.state.Batch()); e.isFirst() && at.After(closes) {
		return closes.Add(at.Sub(closes) / slowdown)
	}
	return at
}

// offsetOf returns how far from now an endorsement was given. After the first batch's close, that is to within ten seconds.
func (e *env) offsetOf(yes *seal.Endorsement) time.Duration {
	at := yes.Clock
	if closes := e.newest.Close(e.state.Batch()); e.isFirst() && at.After(closes) {
		at = closes.Add(min(at.Sub(closes), math.MaxInt64/slowdown) * slowdown)
	}
	return e.clock.Sub(at).Abs()
}

// ageOfSeals returns the greatest offset of their endorsements.
func (e *env) ageOfSeals(seals ...*seal.Seal) (age time.Duration) {
	for _, s := range seals {
		for _, yes := range s.Endorsements {
			age = max(age, e.offsetOf(yes))
		}
	}
	return age
}

// ageOf returns how old a proposal is. One that had to be dated back is as old as its seals.
func (e *env) ageOf(body *apply.Proposal) time.Duration {
	age := e.clock.Sub(body.Time)
	if e.isFirst() && e.state.Closes(e.clock) && !e.state.Closes(body.Time) {
		return min(age, e.ageOfSeals(body.Seals...))
	}
	return age
}
