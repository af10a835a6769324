package slicer

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
)

// staleAfter is how old a fresh proposal may be when it gets a vote. Its leader can hold back what it names.
const staleAfter = 5 * time.Minute

// maxStep bounds what an outage or a liar can add to the timeouts of later slices.
const maxStep = 500 * time.Millisecond

// Cut makes this operator's proposal, if it is time for one.
func (v *voter) Cut() (mtc.Hash, bool) {
	body := v.compose()
	if body == nil {
		return mtc.Hash{}, false
	}
	name := body.Name(v.newest)
	v.candidate(name).body = body
	v.Yield(name)
	return name, true
}

func (v *voter) compose() *apply.Proposal {
	closes := v.newest.Close(v.state.Batch())
	lingers := v.lingers()
	if v.passed(closes) && !lingers {
		if last := v.lastSlice(closes); last != nil {
			return last
		}
		return &apply.Proposal{Rules: seal.CurrentRules, Number: v.next(), Time: v.dated(v.state.Time()), Amendment: v.amender.recordable(), Proofs: v.amender.proofs()}
	}
	// A leader whose clock is slow goes by the time since the last decision.
	earliest := v.state.Earliest()
	if !earliest.Before(closes) || !v.passed(earliest) && !v.due(v.enteredAt.Add(v.tick)) {
		return nil
	}
	seals, _ := v.listable()
	if len(seals) == 0 && v.agreement.Round() == 0 && !v.isAwaited() {
		return nil
	}
	date := v.dated(earliest)
	if lingers && date.After(closes.Add(-lingerLead)) {
		if date = v.lingeringDate(); !v.due(v.enteredAt.Add(v.tick)) {
			return nil
		}
	}
	return &apply.Proposal{Rules: seal.CurrentRules, Number: v.next(), Time: date, Seals: v.state.Fit(seals)}
}

// listable leaves out the seals that would make a slice stale which is dated back.
func (v *voter) listable() ([]*seal.Seal, time.Time) {
	seals, oldest := v.pool.listable()
	if v.state.Closes(v.clock) {
		seals = slices.DeleteFunc(seals, func(s *seal.Seal) bool { return v.ageOfSeals(s) > staleAfter-MaxDrift })
	}
	return seals, oldest
}

// dated returns the clock's time, or the earliest if that is later.
func (v *voter) dated(earliest time.Time) time.Time {
	if t := seal.Rounded(v.clock); t.After(earliest) {
		return t
	}
	return earliest
}

// needsSlice reports whether this operator does. In an idle log, it would otherwise stay forgetful for a third close.
func (v *voter) needsSlice() bool {
	return v.pool.isWaiting() || v.headSigner.fresh == 1 && v.state.Head().Closes()
}

// isAwaited reports whether any operator needs a slice, though it may be empty. They share that, since
// one that waited alone would only give up on the leader.
func (v *voter) isAwaited() bool {
	return v.needsSlice() || v.peers.where(func(s *message.Pulse) bool { return s.Waiting && s.Next == v.next() })&v.inForce().Members() != 0
}

// Due goes by the time since the last decision, so that a fast clock gives up on no ordinary slice.
func (v *voter) Due() bool {
	closes := v.newest.Close(v.state.Batch())
	if v.passed(closes) && !v.lingers() {
		return true
	}
	if !v.state.Earliest().Before(closes) || !v.due(v.enteredAt.Add(v.tick)) {
		return false
	}
	seals, oldest := v.listable()
	return len(seals) > 0 && v.due(oldest.Add(v.tick/2)) || v.isAwaited()
}

// Step is a running mean of the time from a decision to a quorum's signatures on it. No leader has a part in that.
func (v *voter) Step() time.Duration { return v.step }

// join is called once the last slice has those signatures.
func (v *voter) join() {
	if !v.joined && v.last != nil {
		v.step = (v.step + min(v.now.Sub(v.enteredAt), maxStep)) / 2
	}
	v.joined = true
}

// Timing keeps a leader from dating a slice ahead, from closing early, from leaving out an
// amendment, from having everyone fetch old parcels, and from putting off the current rules.
func (v *voter) Timing(c *agree.Proposal) agree.Timing {
	body := v.candidate(c.Cut).body
	if body == nil {
		return agree.Timely
	}
	closes := v.state.Closes(body.Time)
	switch {
	case body.Rules != seal.CurrentRules:
		return agree.Stale // One that was locked before the upgrade does not come here.
	case v.ageOf(body) > staleAfter, v.pool.spentBytes(body.Seals) > seal.MaxParcelSize:
		return agree.Stale
	case closes && body.Amendment == nil && c.Round < v.newest.Faults() && v.amender.isOverdue():
		return agree.Stale // Liars lead no more than those rounds in a row.
	case !v.passed(body.Time.Add(-v.tick)), closes && !v.passed(v.newest.Close(v.state.Batch())):
		return agree.Early
	case v.lingers() && v.state.Closes(v.clock) && body.Time.After(v.lingeringDate()): // It would leave less room, or none.
		return agree.Early
	}
	return agree.Timely
}
