package order

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// An operator learns of a finalized order when it is asked to endorse it, or from its entry.
// One that has neither asks its peers when the owner turns up.
//
// A quorum has endorsed an order that is sealed, so f+1 honest operators know its key
// and its stamp. That many peers must agree before either is believed, and 2f must
// deny it before the order is called not finalized. An entry from before format 3 cannot be
// found by its order, so one peer is enough if the log has an entry for what it says.
//
// A denial is true only of its moment. So each call has a search of its own, which hears only the answers to its own number.

const (
	// seekSettles is how long a denial may be due to a parcel that is on its way.
	seekSettles = time.Second
	// SeekWithin outlasts a recovery, and not the patience of a client.
	SeekWithin = 10 * time.Second
)

// ErrUnsure means that too few peers have said whether an order was finalized.
var ErrUnsure = errors.New("this operator cannot tell yet whether the order was finalized")

// Sought is the end of a search. Err is nil if the order is now stored as finalized,
// and otherwise [ErrUnknown] or [ErrUnsure].
type Sought struct {
	Number uint64
	Err    error
	// Claims are what too few peers have said. One that the log bears out goes to [Machine.Adopt].
	Claims []Found
	// Passes are those that most peers have kept of this front door's own order. A wrong one only fails its maker.
	Passes Passes
	// Unstamped says that 2f peers have no stamp for it, so no quorum can have endorsed it.
	Unstamped bool
	// PeersShareStamp says that so many have this operator's stamp that no quorum can endorse another.
	PeersShareStamp bool
}

type seek struct {
	number   uint64
	order    mtc.Hash
	began    time.Duration
	denied   policy.Set
	claims   map[int]Found  // by peer
	passes   map[int]Passes // by peer
	surveyed *Order         // if it is a survey
}

// Seek asks the other operators whether an order was finalized. A [Sought] with the returned number follows.
func (m *Machine) Seek(id mtc.Hash) uint64 {
	s := &seek{number: m.nextNumber(), order: id, began: m.now, claims: map[int]Found{}, passes: map[int]Passes{}}
	m.seeks = append(m.seeks, s)
	m.askPeers(s)
	return s.number
}

// nextNumber counts up from Life, perhaps through zero, so that no answer to an earlier run is heard.
func (m *Machine) nextNumber() uint64 {
	m.numbered++
	return m.numbered
}

// saying returns the peers whose claims pass a test.
func (s *seek) saying(test func(Binding) bool) (peers policy.Set) {
	for peer, f := range s.claims {
		if test(f.Binding) {
			peers = peers.With(peer)
		}
	}
	return peers
}

// heard returns the members that have answered, with this operator.
func (m *Machine) heard(s *seek) policy.Set {
	return m.members & (s.denied | s.saying(func(Binding) bool { return true })).With(m.Self)
}

// askPeers asks those that may have more to say.
func (m *Machine) askPeers(s *seek) {
	m.sendAll(m.members&^s.saying(func(b Binding) bool { return b.Stamped }).With(m.Self), Seek{Number: s.number, Order: s.order})
}

// answerSeek denies an order only if neither the store nor the log can have it.
func (m *Machine) answerSeek(from int, s Seek) {
	o, err := m.order(s.Order)
	if err == nil && o.door() == from && len(o.Passes) > 0 {
		m.send(from, Kept{s.Number, o.Passes})
	}
	switch {
	case s.Entered != nil:
		m.send(from, s.Entered.found(s.Number))
	case err == nil && o.IsFinalized():
		m.send(from, o.found(s.Number))
	case !s.Unsure && (err == nil || errors.Is(err, ErrUnknown)):
		m.send(from, Found{Number: s.Number, Order: s.Order})
	}
}

func (o *Order) found(number uint64) Found {
	return Found{number, o.ID, o.Terms, Binding{o.KeyHash, o.Stamp, o.Stamped}}
}

func (m *Machine) findSeek(number uint64) (i int, open bool) {
	return slices.BinarySearchFunc(m.seeks, number, func(s *seek, n uint64) int { return cmp.Compare(int64(s.number-n), 0) })
}

func (s *seek) commonestPasses() (passes Passes) {
	count := map[string]int{}
	for _, peer := range slices.Sorted(maps.Keys(s.passes)) {
		theirs := s.passes[peer]
		if count[string(theirs)]++; count[string(theirs)] > count[string(passes)] {
			passes = theirs
		}
	}
	return passes
}

func (m *Machine) weigh(from int, f Found) {
	i, open := m.findSeek(f.Number)
	if !open || m.seeks[i].order != f.Order {
		return
	}
	s := m.seeks[i]
	if f.KeyHash != (mtc.Hash{}) && f.Terms.Hash(m.Policy) == f.Order {
		s.claims[from] = f
	}
	claiming := s.saying(func(Binding) bool { return true })
	s.denied = s.denied.With(from) &^ claiming
	switch claim := s.claims[from]; {
	case s.surveyed != nil:
		m.reviewSurvey(i)
	case claim.Stamped && s.saying(func(b Binding) bool { return b == claim.Binding }).Len() > m.Policy.Faults():
		m.endSeek(i, Sought{Err: m.Adopt(claim)})
	case m.members&^(s.denied|claiming).With(m.Self) == 0:
		m.endSeek(i, m.settleFor(s, ErrUnknown))
	}
}

// settleFor ends a search that has found no stamp: with a key if enough peers agree on one, or else with an error.
func (m *Machine) settleFor(s *seek, otherwise error) Sought {
	sought := Sought{Err: otherwise}
	for _, peer := range slices.Sorted(maps.Keys(s.claims)) {
		f := s.claims[peer]
		if s.saying(func(b Binding) bool { return b.KeyHash == f.KeyHash }).Len() > m.Policy.Faults() {
			return Sought{Err: m.Adopt(f.WithoutStamp())}
		}
		sought.Claims = append(sought.Claims, f)
	}
	return sought
}

// WithoutStamp is for a claim of which only the key has been borne out.
func (f Found) WithoutStamp() Found {
	f.Stamped = false
	return f
}

// Adopt stores an order as finalized, on better evidence than one peer's word.
func (m *Machine) Adopt(f Found) error {
	o, err := m.orderOrNew(f.Order, f.Terms)
	if err != nil {
		return ErrUnsure
	}
	if m.finalize(o, f.KeyHash) == nil && f.Stamped {
		_ = m.bind(o, f.KeyHash, f.Stamp) // If it has another key or stamp here, that stands.
	}
	return nil
}

func (m *Machine) endSeek(i int, sought Sought) {
	sought.Unstamped = m.seeks[i].isUnstamped(m.Policy)
	sought.Number, sought.Passes = m.seeks[i].number, m.seeks[i].commonestPasses()
	m.out.Sought = append(m.out.Sought, sought)
	m.seeks = slices.Delete(m.seeks, i, i+1)
}

func (m *Machine) reviewSeeks() {
	for i := len(m.seeks) - 1; i >= 0; i-- {
		switch s := m.seeks[i]; {
		case s.surveyed != nil:
			if !m.reviewSurvey(i) {
				m.askPeers(s)
			}
		case m.now-s.began >= seekSettles && s.denied.Len() >= m.Policy.Quorum-1:
			m.endSeek(i, m.settleFor(s, ErrUnknown))
		case m.now-s.began >= SeekWithin, m.now-s.began >= seekSettles && s.lacksOnlyAStamp(m.Policy):
			m.endSeek(i, m.settleFor(s, ErrUnsure))
		default:
			m.askPeers(s)
		}
	}
}

// lacksOnlyAStamp reports whether f+1 peers have the order as finalized, and 2f have no stamp for it.
func (s *seek) lacksOnlyAStamp(p *policy.Policy) bool {
	return len(s.claims) > p.Faults() && s.isUnstamped(p)
}

func (s *seek) isUnstamped(p *policy.Policy) bool {
	return (s.denied | s.saying(func(b Binding) bool { return !b.Stamped })).Len() >= p.Quorum-1
}
