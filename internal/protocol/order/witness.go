package order

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A JWS has no date, so a finalize that reaches an operator after a key change looks like a thief's.
// Before it says no, the operator sends each peer a Seek, and says "not yet". A peer that took the finalize
// while its signer still acted for the account says so in its [Found], whether or not it passed
// the challenges. Five witnesses share an honest operator with the five that confirmed the change, so
// the finalize came first.

const (
	// hearingKept outlasts a front door's longest rest between two parcels for one order.
	hearingKept = 2 * time.Minute
	// mostHearings bounds what the orders of one front door can make an operator keep.
	mostHearings = 4096
)

// A hearing asks the peers when an order was finalized with a key.
type hearing struct {
	number              uint64
	keyHash             mtc.Hash
	door                int
	witnesses, answered policy.Set
	began               time.Duration
}

// witnessed returns the key with which this operator saw an order finalized in time, or zero. It may have
// the key on others' word, which shows nothing: only [Machine.Facts] gives it another door's passes.
func (o *Order) witnessed() mtc.Hash {
	if !o.IsOwn() && len(o.Passes) > 0 {
		return o.KeyHash
	}
	return o.Reserved
}

// cameFirst reports whether a finalize came before its signer was replaced, if that is known yet.
func (m *Machine) cameFirst(o *Order, c *Case) (early, known bool) {
	if c.Entered || o.witnessed() == c.keyHash { // An entry has a quorum of witnesses.
		return true, true
	}
	h, self := m.checker.hearings[c.Order], policy.Set(0).With(m.Self)
	if door := o.door(); h == nil && m.checker.heardFor[door] < mostHearings {
		number := m.nextNumber()
		m.checker.hearings[c.Order] = &hearing{number: number, keyHash: c.keyHash, door: door, answered: self, began: m.now}
		m.checker.heardFor[door]++
		m.sendAll(m.members&^self, Seek{Number: number, Order: c.Order})
	}
	if h == nil || h.keyHash != c.keyHash {
		return false, false
	}
	early = (m.members & h.witnesses).Len() >= m.Policy.Quorum
	return early, early || (m.members&(h.witnesses|^h.answered)).Len() < m.Policy.Quorum
}

func (m *Machine) hearWitness(from int, f Found) {
	h := m.checker.hearings[f.Order]
	if h == nil || h.number != f.Number {
		return
	}
	if h.answered = h.answered.With(from); f.Witnessed && f.KeyHash == h.keyHash {
		h.witnesses = h.witnesses.With(from)
	}
}

// reviewHearings forgets the old ones. For the new ones it asks again, since a Seek can be lost,
// and a peer answers only so many at a time.
func (m *Machine) reviewHearings() {
	var asked [policy.MaxOperator + 1]int
	for _, id := range slices.SortedFunc(maps.Keys(m.checker.hearings), func(a, b mtc.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		switch h := m.checker.hearings[id]; {
		case m.now-h.began >= hearingKept:
			delete(m.checker.hearings, id)
			m.checker.heardFor[h.door]--
		case m.now-h.began >= reviewEvery && m.now-h.began < SeekWithin:
			for peer := range (m.members &^ h.answered).All() {
				if asked[peer]++; asked[peer] <= mostQuestions {
					m.send(peer, Seek{Number: h.number, Order: id})
				}
			}
		}
	}
}
