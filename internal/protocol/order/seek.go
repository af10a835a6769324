package order

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// An operator learns of a finalized order when it is asked for its verdict.
// One that was away then, or is back from an old or empty disk, asks its peers
// when the owner turns up.
//
// A quorum holds an acknowledged order, so f+1 honest operators have judged it and
// know its key. That many peers must agree before the key is believed, and 2f must
// deny it before the order is called not finalized. Disks that are lost in turn can leave
// fewer that know. One is then enough, if the log has an entry for what it says.

const (
	// seekSettles is how long a denial may be due to a verdict that is on its way.
	seekSettles = time.Second
	// SeekWithin outlasts a recovery, and not the patience of a client.
	SeekWithin = 10 * time.Second
)

// ErrUnsure means that too few peers have said whether an order was finalized.
var ErrUnsure = errors.New("this operator cannot tell yet whether the order was finalized")

// Sought is the end of a search. Err is nil if the order is now stored as finalized,
// and otherwise [ErrUnknown] or [ErrUnsure].
type Sought struct {
	Order mtc.Hash
	Err   error
	// Claims are what too few peers have said. One that the log bears out goes to [Machine.Adopt].
	Claims []Found
}

type seek struct {
	order  mtc.Hash
	began  time.Duration
	denied policy.Set
	claims map[mtc.Hash]policy.Set // by the key's hash
	heard  policy.Set              // those in claims
	found  []Found                 // one for each key in claims
}

// Seek asks the other operators whether an order was finalized. A [Sought] follows.
func (m *Machine) Seek(id mtc.Hash) {
	if m.seekOf(id) < 0 {
		s := &seek{order: id, began: m.now, claims: map[mtc.Hash]policy.Set{}}
		m.seeks = append(m.seeks, s)
		m.askPeers(s)
	}
}

func (m *Machine) seekOf(id mtc.Hash) int {
	return slices.IndexFunc(m.seeks, func(s *seek) bool { return s.order == id })
}

func (m *Machine) askPeers(s *seek) {
	m.sendAll(m.members&^s.heard.With(m.Self), Seek{s.order})
}

func (m *Machine) answerSeek(from int, id mtc.Hash) {
	o, err := m.order(id)
	if err == nil {
		m.returnPass(from, o)
		if w, ok := witnessOf(o); ok {
			m.send(from, w)
		}
	}
	switch {
	case err == nil && o.IsFinalized():
		m.send(from, Found{id, o.Terms, o.KeyHash})
	case len(m.checker.putOff) > 0: // it may be among those
	case err == nil || errors.Is(err, ErrUnknown):
		m.send(from, Found{Order: id})
	}
}

func (m *Machine) weigh(from int, f Found) {
	i := m.seekOf(f.Order)
	if i < 0 || m.seeks[i].heard.Has(from) {
		return
	}
	s := m.seeks[i]
	if f.KeyHash == (mtc.Hash{}) || f.Terms.Hash(m.Policy) != f.Order {
		s.denied = s.denied.With(from)
		if m.members&^s.denied.With(m.Self) == 0 {
			m.endSeek(i, ErrUnknown)
		}
		return
	}
	if s.claims[f.KeyHash] == 0 {
		s.found = append(s.found, f)
	}
	s.heard, s.claims[f.KeyHash] = s.heard.With(from), s.claims[f.KeyHash].With(from)
	s.denied &^= s.heard
	if s.claims[f.KeyHash].Len() <= m.Policy.Faults() {
		return
	}
	if m.Adopt(f) == nil {
		m.endSeek(i, nil)
	}
}

// Adopt stores an order as finalized, on better evidence than one peer's word.
func (m *Machine) Adopt(f Found) error {
	o, err := m.orderOrNew(f.Order, f.Terms)
	if err == nil {
		_ = m.finalize(o, f.KeyHash, o.Batch) // if it has just got another key here, that stands
	}
	return err
}

func (m *Machine) endSeek(i int, err error) {
	sought := Sought{Order: m.seeks[i].order, Err: err}
	if err != nil {
		sought.Claims = m.seeks[i].found
	}
	m.out.Sought = append(m.out.Sought, sought)
	m.seeks = slices.Delete(m.seeks, i, i+1)
}

func (m *Machine) reviewSeeks() {
	for i := len(m.seeks) - 1; i >= 0; i-- {
		switch s := m.seeks[i]; {
		case m.now-s.began >= seekSettles && s.denied.Len() >= m.Policy.Quorum-1:
			m.endSeek(i, ErrUnknown)
		case m.now-s.began >= SeekWithin:
			m.endSeek(i, ErrUnsure)
		default:
			m.askPeers(s)
		}
	}
}
