package order

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Nothing on a disk says that it is an old copy. So a front door numbers the commits that change its orders, and
// sends each number to its peers, signed, once it is synced. At every start it asks for the highest back. One that is
// above its own proves that the disk is old: a crash loses no number that has left, and no peer can make one up.
// The door then forgets the orders of its earlier runs, and answers for them as any other operator does.
//
// A quorum stores the number before the door says that an authorization is invalid or deactivated. The 2f peers that
// answer a start share two with the rest of that quorum, and only one of those can be faulty beside a door with an old disk.
// Every start also copies the other doors' numbers from the same answers.

// unsure is a kind of [ErrUnsure].
type unsure string

func (u unsure) Error() string     { return string(u) }
func (unsure) Is(other error) bool { return other == ErrUnsure }

// The reasons for which a front door cannot yet show an order.
var (
	ErrUnrecovered error = unsure("this operator has restarted, and cannot tell what has become of the order until four others answer")
	ErrUnconfirmed error = unsure("five operators have yet to store that an authorization of the order has ended; repeat the call")
)

// StoreCommitsWithin is the longest that a number which nobody waits for should stay off the disk. See [Machine.HasLateNews].
const StoreCommitsWithin = time.Second

// Commits is what an operator stores of those numbers. A value that has left the machine never changes.
type Commits struct {
	// Run counts the starts of this disk. Its own orders of runs before KeptFrom are forgotten.
	Run, KeptFrom uint64
	// ForgottenBefore is a batch before which all of those were made, or zero.
	ForgottenBefore uint64
	// Highest has one for each front door that has any, this one too.
	Highest []Commit
}

// of returns a door's highest, or a Commit that is below all others.
func (c *Commits) of(door int) Commit {
	if i := slices.IndexFunc(c.Highest, func(h Commit) bool { return h.Door == door }); i >= 0 {
		return c.Highest[i]
	}
	return Commit{Door: door}
}

// numbering is this run's state.
type numbering struct {
	Commits
	// unstored says that Commits has changed, and awaited that a Ready is due for that.
	unstored, awaited bool

	answered policy.Set // of the peers that were asked at the start
	returned Commit     // the highest of its own that they gave back
	knows    bool       // whether its disk was old
	nextAsk  time.Duration

	confirmation
	// first must be confirmed for the orders of earlier runs, unconfirmed has what must be for those
	// that have ended since, and wanted is the highest of all those.
	first, wanted uint64
	unconfirmed   map[mtc.Hash]uint64
}

func newNumbering(stored Commits) numbering {
	stored.Run++
	return numbering{Commits: stored, unstored: true, unconfirmed: map[mtc.Hash]uint64{}}
}

// Run returns the [Order.Run] of the orders that this machine places.
func (m *Machine) Run() uint64 { return m.numbering.Run }

// Knows reports whether this front door has learnt if its disk was old.
func (m *Machine) Knows() bool { return m.numbering.knows }

// Confirmed returns the highest commit number that a quorum stores. Only this and [Machine.Knows] end a wait for [Machine.Show].
func (m *Machine) Confirmed() uint64 { return m.numbering.confirmed }

// HasForgotten reports whether this front door may have lost orders of a batch, or of later ones.
func (m *Machine) HasForgotten(batch uint64) bool { return batch < m.numbering.ForgottenBefore }

// Remembered returns what counts of a stored order. Of one that is forgotten, that is what a responder would have.
// A finalize with no stamp has not left by this disk's word, and may have left with another key or stamp since.
func (m *Machine) Remembered(o *Order) *Order {
	if o == nil || !o.IsOwn() || o.Run >= m.numbering.KeptFrom {
		return o
	}
	if !o.Stamped {
		return &Order{ID: o.ID, Terms: o.Terms, Results: o.Results, Abandoned: o.Abandoned}
	}
	kept := *o
	kept.Owner, kept.Replaces, kept.Run, kept.Authzs = "", "", 0, nil
	return &kept
}

// Show returns a stored order as a client may be told of it, or else [ErrUnrecovered] or [ErrUnconfirmed].
// The status of one that has a stamp rests on the log, so that waits only if its authorizations are to be shown or used.
func (m *Machine) Show(o *Order, authzs bool) (*Order, error) {
	n := &m.numbering
	switch o = m.Remembered(o); {
	case o.IsPlain(n.Run), o.Stamped && !authzs:
	case o.Run != n.Run && !n.knows:
		return nil, ErrUnrecovered
	case o.hasEndedAuthz() && (n.unconfirmed[o.ID] > 0 || o.Run != n.Run && n.confirmed < n.first):
		return nil, ErrUnconfirmed
	}
	return o, nil
}

// IsPlain reports whether [Machine.Show] is bound to return the order as it is, in the given run.
func (o *Order) IsPlain(run uint64) bool { return !o.IsOwn() || o.Run == run && !o.hasEndedAuthz() }

func (o *Order) hasEndedAuthz() bool {
	return slices.ContainsFunc(o.Authzs, func(a Authz) bool { return a.State > Valid })
}

// withhold keeps an order from being shown until a quorum stores the next commit number.
func (m *Machine) withhold(id mtc.Hash) {
	n := &m.numbering
	n.wanted = n.of(m.Self).Number + 1
	n.unconfirmed[id] = n.wanted
}

// HasLateNews reports whether a Ready is due within [StoreCommitsWithin]. To have one at once would make the next event wait for a sync.
func (m *Machine) HasLateNews() bool { return m.numbering.unstored }

// numberCommit ends a Ready.
func (m *Machine) numberCommit() {
	n := &m.numbering
	advances := n.knows && slices.ContainsFunc(m.out.Orders, func(o *Order) bool { return o.IsOwn() || o.door() == m.Self })
	if !n.knows {
		advances = m.recover()
	}
	if advances {
		m.advance()
	}
	m.announce(advances)
	if n.unstored && (n.knows || n.awaited || len(m.out.Orders) > 0) {
		m.out.Commits, n.unstored, n.awaited = new(n.Commits), false, false
	}
}

// recover asks the peers for their numbers, and reports whether this front door has just learnt if its disk was old.
func (m *Machine) recover() bool {
	n, self := &m.numbering, policy.Set(0).With(m.Self)
	if (m.members & (n.answered | self)).Len() < m.Policy.Quorum {
		if m.now >= n.nextAsk && m.knowsMembers() {
			n.nextAsk = m.now + reviewEvery
			m.sendAll(m.members&^(n.answered|self), Recall{m.Life})
		}
		return false
	}
	own := n.of(m.Self)
	if signer := m.signingPolicy(); signer == nil || signer.Revision() < max(own.Revision, n.returned.Revision) {
		return false // Its log has yet to bring its key in.
	}
	if n.returned.isAbove(own) {
		// Its log may be behind, and its clock wrong.
		n.KeptFrom, n.ForgottenBefore = n.Run, max(NextBatch(m.Log), m.Policy.OpenBatch(m.clock))+2
		m.out.WasRestored = true
	}
	n.knows, n.first, n.wanted = true, own.Number+1, own.Number+1
	return true
}

// knowsMembers reports whether the log is past the last amendment, or is current. By an old one, retired keys could answer.
func (m *Machine) knowsMembers() bool {
	isFresh := NextBatch(m.Log) >= m.Policy.First() || m.Accounts.IsCurrent()
	return isFresh && m.members == m.Policy.At(NextBatch(m.Log)).Members()
}

// advance signs the next number. That is the clock's if it can be, so that a run outranks those of
// other copies of its disk, of which the peers that answered may not have heard.
func (m *Machine) advance() {
	n, signer := &m.numbering, m.signingPolicy()
	next := Commit{Door: m.Self, Revision: signer.Revision(), Number: max(n.of(m.Self).Number+1, uint64(max(m.clock.UnixMicro(), 0)))}
	if n.returned.Revision == next.Revision && n.returned.Number < mostNumber/2 { // Only a thief of the key signs more, to leave no room above.
		next.Number = max(next.Number, n.returned.Number+1)
	}
	var err error
	if next.Signature, err = m.Keys.Sign(signer, next.Message(m.Policy)); err != nil {
		m.out.Err = cmp.Or(m.out.Err, err)
		return
	}
	m.keepCommit(next)
}

// signingPolicy returns the policy that brought in the newest key that this operator has, or nil.
func (m *Machine) signingPolicy() (first *policy.Policy) {
	for p := range m.Policy.History() {
		switch listed := p.Operator(m.Self); {
		case first == nil && m.Keys.Serves(p):
			first = p
		case first == nil:
		case listed == nil || !listed.PeerKey.Equal(first.Operator(m.Self).PeerKey) || !m.Keys.Serves(p):
			return first
		default:
			first = p
		}
	}
	return first
}

// awaitsPeers reports whether there are questions to repeat.
func (n *numbering) awaitsPeers() bool { return !n.knows || n.confirmed < n.wanted }

func (m *Machine) keepCommit(c Commit) {
	n := &m.numbering
	n.Highest = append(slices.DeleteFunc(slices.Clone(n.Highest), func(h Commit) bool { return h.Door == c.Door }), c)
	n.unstored = true
}

// hearAnnounce checks only the first signature by each key. A front door that sends a bad one after that can only mislead itself.
func (m *Machine) hearAnnounce(door int, a Announce) {
	n := &m.numbering
	if kept := n.of(door); a.Door != door {
		return
	} else if a.isAbove(kept) {
		if (kept.Number == 0 || kept.Revision != a.Revision) && (!m.mayAsk(door, signatureCost) || !m.isSigned(a.Commit)) {
			return
		}
		m.keepCommit(a.Commit)
	}
	if a.Ask > 0 {
		n.awaited = n.unstored
		m.send(door, Stored{a.Number, a.Ask, m.Life})
	}
}

// hearRecalled takes one answer from each peer. One that has a number under a key which this operator's log
// lacks does not count yet, and the peer is asked again.
func (m *Machine) hearRecalled(peer int, r Recalled) {
	n := &m.numbering
	if r.Life != m.Life || !m.knowsMembers() || n.answered.Has(peer) || slices.ContainsFunc(r.Highest, func(c Commit) bool { return c.Revision > m.Policy.Revision() }) {
		return
	}
	n.answered = n.answered.With(peer)
	for _, c := range r.Highest {
		switch {
		case !c.isAbove(n.of(c.Door)) || !m.isSigned(c):
		case c.Door != m.Self:
			m.keepCommit(c)
		case c.isAbove(n.returned):
			n.returned = c
		}
	}
	n.awaited = n.awaited || !n.knows
}

func (m *Machine) isSigned(c Commit) bool {
	for p := range m.Policy.History() {
		if p.Revision() == c.Revision {
			return m.Keys.Signed(p, c.Door, c.Message(m.Policy), c.Signature)
		}
	}
	return false
}
