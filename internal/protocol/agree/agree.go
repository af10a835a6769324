// Package agree decides one slice with Tendermint: Algorithm 1 of Buchman, Kwon
// and Milosevic, "The latest gossip on BFT consensus" (arXiv 1807.04938). Line
// numbers in comments are the paper's.
//
// An [Instance] does no I/O and keeps no state that is not a signed message.
// Its round, its step and its lock all follow from its own votes, so a restart
// and a recovery from peers are the same thing: add the messages again.
package agree

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Host is the operator around an Instance.
type Host interface {
	// Cut returns the name of a body that this operator would propose, if it is time for one.
	Cut() (mtc.Hash, bool)
	// Yield returns the hash of the head that a body yields, if this operator
	// has computed it. Asking sets the work going.
	Yield(cut mtc.Hash) (mtc.Hash, Progress)
	// Reachable reports whether an operator has been heard from lately.
	Reachable(operator int) bool
	// Propose and Vote sign the message in place, sync it, and then send it.
	Propose(*Proposal)
	Vote(*Vote)
	// Keep syncs a quorum's prevotes, as one message, no later than the next vote,
	// and passes them on: a liar may have shown its own to only some.
	Keep(Votes)
}

// Progress says how far a Host is with a body.
type Progress int

const (
	Missing Progress = iota // it lacks data: wait, but only until the timeout
	Done
	Invalid // it yields nothing
)

// roundsAhead bounds the future rounds for which single messages are kept.
const roundsAhead = 8

type round struct {
	proposal *Proposal
	votes    [2]Votes // by step: each operator's first vote
	quorum   [2]Votes // by step: a quorum for one value, if one is known

	began time.Time    // when this operator was ready for its proposal
	voted [2]time.Time // by step: when a quorum had voted
}

func (r *round) vote(step Step, operator int) *Vote {
	for _, v := range r.votes[step] {
		if v.Operator == operator {
			return v
		}
	}
	return nil
}

// An Instance is one operator's part in the agreement on one slice.
type Instance struct {
	policy  *policy.Policy
	self    int
	batch   uint64
	slice   uint64
	leaders []int
	rhythm  Rhythm

	round    int
	rounds   map[int]*round
	highest  map[int]int // the highest round in which each operator was seen
	lock     *Vote       // our latest precommit for a value
	decision Votes
}

// New starts the agreement on a slice of a batch, for which p is in force. The
// members lead in turn, whatever is known of them: liars could frame an honest one.
func New(p *policy.Policy, self int, batch, slice uint64, rhythm Rhythm) *Instance {
	members := slices.Collect(p.Members().All())
	first := slice % uint64(len(members))
	return &Instance{
		policy: p, self: self, batch: batch, slice: slice, rhythm: rhythm, leaders: slices.Concat(members[first:], members[:first]),
		rounds: map[int]*round{}, highest: map[int]int{},
	}
}

// IsOn reports whether the agreement is on that slice of that batch.
func (in *Instance) IsOn(batch, slice uint64) bool { return in.batch == batch && in.slice == slice }

// Leader returns who proposes in a round.
func (in *Instance) Leader(round int) int { return in.leaders[round%len(in.leaders)] }

// Round returns the current round.
func (in *Instance) Round() int { return in.round }

// Decision returns a quorum of precommits for a value, or nil (line 49).
func (in *Instance) Decision() Votes { return in.decision }

func (in *Instance) at(number int) *round {
	if in.rounds[number] == nil {
		in.rounds[number] = &round{}
	}
	return in.rounds[number]
}

// see notes that an operator is in a round, and reports whether its message
// there is worth keeping.
func (in *Instance) see(operator, round int) bool {
	in.highest[operator] = max(in.highest[operator], round)
	if operator == in.self {
		in.round = max(in.round, round)
	}
	return round <= in.round+roundsAhead
}

// AddProposal adds a proposal whose signature is good. It reports whether that
// was news, and returns the leader's other proposal if there is one.
func (in *Instance) AddProposal(c *Proposal) (news bool, rival *Proposal) {
	if c.Operator != in.Leader(c.Round) || !in.see(c.Operator, c.Round) {
		return false, nil
	}
	r := in.at(c.Round)
	if r.proposal == nil {
		r.proposal = c
		return true, nil
	}
	if r.proposal.Cut != c.Cut || r.proposal.ValidRound != c.ValidRound {
		return false, r.proposal
	}
	return false, nil
}

// AddVotes adds votes whose signatures are good. It reports whether they were
// news, and returns each pair of votes that shows a voter contradicting itself.
func (in *Instance) AddVotes(votes Votes) (news bool, conflicts [][2]*Vote) {
	number, step := votes[0].Round, votes[0].Step
	shown := votes.quorum(in.policy.Quorum)
	keep := shown != nil
	for _, v := range votes {
		keep = in.see(v.Operator, number) || keep
	}
	if !keep {
		return false, nil
	}
	r := in.at(number)
	for _, v := range votes {
		if v.Operator == in.self && step == Precommit && !v.Value.IsNil() && (in.lock == nil || in.lock.Round < number) {
			in.lock = v
		}
		if first := r.vote(step, v.Operator); first == nil {
			r.votes[step], news = append(r.votes[step], v), true
		} else if first.Value != v.Value {
			conflicts = append(conflicts, [2]*Vote{first, v})
		}
	}
	slices.SortFunc(r.votes[step], func(a, b *Vote) int { return a.Operator - b.Operator })
	if r.quorum[step] == nil {
		if shown == nil {
			shown = r.votes[step].quorum(in.policy.Quorum)
		}
		r.quorum[step], news = shown, news || shown != nil
	}
	if q := r.quorum[Precommit]; q != nil && !q[0].Value.IsNil() && in.decision == nil {
		in.decision = q
	}
	return news, conflicts
}

// Advance applies the paper's rules until none applies. It returns the time of
// the next timeout, or the zero time.
func (in *Instance) Advance(now time.Time, host Host) time.Time {
	for in.decision == nil {
		t := turn{Instance: in, host: host, now: now, r: in.at(in.round), timeouts: TimeoutsOf(in.policy, in.round, in.rhythm.Step())}
		if !t.skip() && !t.propose() && !t.prevote() && !t.precommit() && !t.leave() && !t.abstain() {
			return t.wake
		}
	}
	return time.Time{}
}

// A turn is one pass over the rules, in the current round. Each rule reports
// whether it acted.
type turn struct {
	*Instance
	host     Host
	now      time.Time
	r        *round
	timeouts Timeouts
	wake     time.Time
}

// expired starts a timer if it is not running, and reports whether it has run out.
func (t *turn) expired(since *time.Time, timeout time.Duration) bool {
	if since.IsZero() {
		*since = t.now
	}
	deadline := since.Add(timeout)
	if !t.now.Before(deadline) {
		return true
	}
	if t.wake.IsZero() || deadline.Before(t.wake) {
		t.wake = deadline
	}
	return false
}

func (t *turn) cast(step Step, value Value) bool { return t.castIn(t.round, step, value) }

func (t *turn) castIn(round int, step Step, value Value) bool {
	v := &Vote{Operator: t.self, Batch: t.batch, Slice: t.slice, Round: round, Step: step, Value: value}
	if step == Precommit && !value.IsNil() {
		t.host.Keep(t.r.quorum[Prevote])
	}
	t.host.Vote(v)
	t.AddVotes(Votes{v})
	return true
}

// skip joins a later round that f+1 operators have reached (line 55).
func (t *turn) skip() bool {
	if len(t.highest) <= t.policy.Faults() {
		return false
	}
	rounds := slices.Sorted(maps.Values(t.highest))
	reached := rounds[len(rounds)-1-t.policy.Faults()]
	if reached <= t.round {
		return false
	}
	t.round = reached
	return true
}

// propose proposes the latest value that a quorum prevoted for, which is the
// paper's validValue, or else a body of our own (lines 14 to 19).
func (t *turn) propose() bool {
	if t.Leader(t.round) != t.self || t.r.proposal != nil || t.r.vote(Prevote, t.self) != nil {
		return false
	}
	c := &Proposal{Operator: t.self, Batch: t.batch, Slice: t.slice, Round: t.round, ValidRound: -1}
	for _, number := range slices.Sorted(maps.Keys(t.rounds)) {
		if q := t.rounds[number].quorum[Prevote]; q != nil && !q[0].Value.IsNil() && number < t.round && t.has(q[0].Value.Cut) {
			c.ValidRound, c.Cut = number, q[0].Value.Cut
		}
	}
	if c.ValidRound < 0 {
		var ok bool
		if c.Cut, ok = t.host.Cut(); !ok {
			return false
		}
	}
	t.host.Propose(c)
	t.r.proposal = c
	return true
}

// prevote answers the proposal (lines 22 to 33), or gives up on it (line 57).
func (t *turn) prevote() bool {
	if t.r.vote(Prevote, t.self) != nil {
		return false
	}
	ready := t.round > 0 || t.rhythm.Due() // The wait for a proposal has begun.
	if ready && t.r.began.IsZero() {
		t.r.began = t.now
	}
	if t.r.vote(Precommit, t.self) != nil {
		return t.cast(Prevote, Value{}) // The first went with a disk, and peers may wait for it.
	}
	timeout := t.timeouts.Proposal
	if c := t.r.proposal; c != nil && !t.citesNothing(c) {
		timing := t.timing(c)
		if timing == Stale {
			return t.cast(Prevote, Value{})
		}
		timeout = t.timeouts.Data
		window, progress := t.host.Yield(c.Cut)
		value := Value{c.Cut, window}
		switch {
		case progress == Invalid:
			return t.cast(Prevote, Value{})
		case timing == Early:
		case progress == Done && (c.ValidRound < 0 || t.prevoted(c.ValidRound, value)):
			if t.locked() && t.lock.Round > c.ValidRound && t.lock.Value != value {
				value = Value{}
			}
			return t.cast(Prevote, value)
		}
	}
	if !ready && t.round == 0 && len(t.r.votes[Prevote]) <= t.policy.Faults() {
		return false
	}
	// A leader that is known to be down costs no timeout. This is a guess, so it
	// is made once for each leader, and the paper's liveness argument holds after.
	down := t.r.proposal == nil && t.round < len(t.leaders) && !t.host.Reachable(t.Leader(t.round))
	return (down || t.hopeless(Prevote) || t.expired(&t.r.began, timeout)) && t.cast(Prevote, Value{})
}

func (in *Instance) prevoted(round int, value Value) bool {
	r := in.rounds[round]
	return r != nil && r.quorum[Prevote] != nil && r.quorum[Prevote][0].Value == value
}

// locked reports whether the lock binds: only together with the prevotes that
// led to it, since no leader could propose its value without them. They are
// synced with it, so they are missing only after a lost disk, and the operator
// then counts as faulty in any case.
func (in *Instance) locked() bool { return in.lock != nil && in.prevoted(in.lock.Round, in.lock.Value) }

// precommit answers a quorum of prevotes (lines 34 to 46, and 61). A precommit
// for a value is the lock.
func (t *turn) precommit() bool {
	if t.r.vote(Prevote, t.self) == nil || t.r.vote(Precommit, t.self) != nil {
		return false
	}
	if q := t.r.quorum[Prevote]; q != nil {
		value := q[0].Value
		if value.IsNil() {
			return t.cast(Precommit, value)
		}
		if window, progress := t.host.Yield(value.Cut); progress == Done && window == value.Window {
			return t.cast(Precommit, value)
		}
	}
	return (t.hopeless(Prevote) || t.lapsed(Prevote) && t.expired(&t.r.began, t.timeouts.Prevotes)) && t.cast(Precommit, Value{})
}

// leave starts the next round (lines 47 and 65). After a quorum for nil there is
// nothing to wait for, nor in a hasty round that this operator has given up.
func (t *turn) leave() bool {
	own := t.r.vote(Precommit, t.self)
	gaveUp := own != nil && (hasty(t.policy, t.round) && own.Value.IsNil() || t.hopeless(Precommit))
	if !gaveUp && t.r.quorum[Precommit] == nil && !t.lapsed(Precommit) {
		return false
	}
	t.round++
	return true
}

// abstain votes nil where this operator has passed over a round that a peer is
// still in. The paper's gossip would bring that peer whatever moved us on, but
// that can be gone with a disk, or have been too far ahead to keep. The peer may
// then need our vote to leave the round, and a vote for nil is always safe.
func (t *turn) abstain() bool {
	for operator := range t.policy.Members().All() {
		number, seen := t.highest[operator]
		for _, step := range []Step{Prevote, Precommit} {
			if seen && operator != t.self && number < t.round && t.at(number).vote(step, t.self) == nil {
				return t.castIn(number, step, Value{})
			}
		}
	}
	return false
}

// lapsed reports whether a quorum has voted in a step, and the wait for the
// others is over.
func (t *turn) lapsed(step Step) bool {
	return len(t.r.votes[step]) >= t.policy.Quorum && t.expired(&t.r.voted[step], t.timeouts.Votes)
}

// hopeless reports whether a hasty round has too few votes left in a step to
// give any value a quorum.
func (t *turn) hopeless(step Step) bool {
	votes, most := t.r.votes[step], 0
	counts := map[Value]int{}
	for _, v := range votes {
		if !v.Value.IsNil() {
			counts[v.Value]++
			most = max(most, counts[v.Value])
		}
	}
	return hasty(t.policy, t.round) && most+len(t.policy.Operators)-len(votes) < t.policy.Quorum
}

// Gossip returns what a peer may have missed and needs to go on: this round,
// the one before and the peer's, every quorum for a value, and all of the peer's
// own votes, which it may have forgotten.
func (in *Instance) Gossip(peer int) (proposals []*Proposal, votes []Votes) {
	for _, number := range slices.Sorted(maps.Keys(in.rounds)) {
		r, recent := in.rounds[number], number <= in.round && (number+1 >= in.round || number == in.highest[peer])
		if r.proposal != nil && (recent || r.proposal.Operator == peer) {
			proposals = append(proposals, r.proposal)
		}
		for _, step := range []Step{Prevote, Precommit} {
			if q := r.quorum[step]; q != nil && !q[0].Value.IsNil() {
				votes = append(votes, q)
			}
			if own := r.vote(step, peer); recent && len(r.votes[step]) > 0 {
				votes = append(votes, slices.Clone(r.votes[step]))
			} else if own != nil {
				votes = append(votes, Votes{own})
			}
		}
	}
	return proposals, votes
}
