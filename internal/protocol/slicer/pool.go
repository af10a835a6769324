package slicer

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// Budget is how many bytes of one door's unsettled parcels an operator takes in for endorsing.
	// With those that others have sealed it holds twice as many.
	Budget = 48 << 20
	// unfolded is how many of those it keeps decoded.
	unfolded = 2 << 20
	// leastCost is what the smallest parcel counts for, which bounds their number.
	leastCost = 24 << 10
)

func cost(ref seal.Ref) int { return max(ref.Size, leastCost) }

// A pool has the parcels and seals that no slice has settled. They leave it only by what decided
// slices show, never by this operator's clock: a lock may outlast any outage.
type pool struct {
	*env
	peers   *peers
	fetcher *fetcher

	all     []*pooled // as they came
	byName  map[mtc.Hash]*pooled
	charged map[int]int         // by door
	settled map[mtc.Hash]uint64 // parcels of recent slices, with the slice
	// leftOut has, by door, the operators that its latest seal lacks.
	leftOut [policy.MaxOperator + 1]policy.Set
}

// pooled is a parcel, or what is known of it.
type pooled struct {
	seal.Ref
	parcel *seal.Parcel // nil while it is being fetched; it may be folded
	seal   *seal.Seal

	since    time.Time
	sealedAt time.Time
	listedAt time.Time  // in a proposal
	until    uint64     // the last slice that is known to need it
	written  uint64     // the Until of its copy on disk
	untold   policy.Set // the peers that may lack its seal
	offered  bool       // its door has sent it
	reply    []byte     // that endorsed it
}

// hold makes room for a parcel, if its door then has at most limit bytes here.
func (p *pool) hold(ref seal.Ref, limit int) *pooled {
	h := p.byName[ref.Name]
	if h == nil && p.charged[ref.Door]+cost(ref) <= limit {
		h = &pooled{Ref: ref, since: p.now}
		p.all, p.byName[ref.Name] = append(p.all, h), h
		p.charged[ref.Door] += cost(ref)
	}
	return h
}

func (p *pool) fill(h *pooled, c *seal.Parcel) {
	if h.parcel = c; p.charged[c.Door] > unfolded && c.Door != p.Self {
		h.parcel = c.Folded()
	}
}

// pin is hold for what has a limit of its own: a proposal's parcels, and this door's.
func (p *pool) pin(ref seal.Ref) *pooled { return p.hold(ref, math.MaxInt) }

// isCurrent reports whether a slice may yet list a parcel. Its door may be a moment ahead, in the next batch.
func (p *pool) isCurrent(ref seal.Ref) bool {
	_, settled := p.settled[ref.Name]
	return !settled && (ref.Batch == p.state.Batch() || ref.Batch == p.state.Batch()+1)
}

// lapse returns the last slice in which an endorsement that is made now can count.
func (p *pool) lapse() uint64 { return p.state.Number() + p.newest.Lapse() }

// keep has a parcel on disk, and in memory, up to a slice.
func (p *pool) keep(h *pooled, until uint64) {
	if h.until = max(h.until, until); h.written < until {
		h.written = until
		p.write(until, h.Name, frame(message.SliceParcel, h.parcel))
	}
}

// receiveSeal forwards a new seal, so that a door cannot show it to only some. While slices follow one another,
// the next will mostly list it anyway, so at first only those get it who have to fetch its parcel.
func (p *pool) receiveSeal(from int, s *seal.Seal) {
	if !p.isCurrent(s.Parcel) || !p.isLive(s) {
		return
	}
	if h := p.hold(s.Parcel, 2*Budget); h != nil && h.seal == nil {
		h.seal, h.sealedAt, h.untold = s, p.now, p.others()&^only(from)&^only(h.Door)
		p.leftOut[h.Door] = p.roster &^ s.Endorsers()
		if from == h.Door && from != p.Self && p.state.Number() > 0 && p.now.Sub(p.enteredAt) < 2*p.tick {
			p.forward(h, p.peers.reachable()&^s.Endorsers())
		} else {
			p.forward(h, h.untold)
		}
	}
}

func (p *pool) forward(h *pooled, to policy.Set) {
	if to &= h.untold; to != 0 {
		h.untold &^= to
		p.relay(to, frame(message.SliceSeal, h.seal))
	}
}

func (p *pool) isLive(s *seal.Seal) bool {
	live := 0
	for _, e := range s.Endorsements {
		if e.Rules == seal.CurrentRules && !p.state.Lapsed(e) {
			live++
		}
	}
	return live >= p.newest.Quorum
}

// spentBytes returns the size of the parcels whose seals are settled or have lapsed. An honest leader
// lists none but for a stray one, which reached it after it had replayed the slice.
func (p *pool) spentBytes(seals []*seal.Seal) (size int) {
	for _, s := range seals {
		if !p.isCurrent(s.Parcel) || !p.isLive(s) {
			size += s.Parcel.Size
		}
	}
	return size
}

// parcelOf returns the parcel of a seal that a proposal lists, or sets out to fetch it.
func (p *pool) parcelOf(s *seal.Seal) *pooled {
	h := p.pin(s.Parcel)
	h.listedAt = p.now
	if h.until = max(h.until, p.next()); h.parcel == nil {
		p.fetch(s, p.others()) // After an outage, only those that precommitted may have it.
	}
	return h
}

func (p *pool) fetch(s *seal.Seal, also policy.Set) {
	from := s.Endorsers()
	if p.now.Sub(p.byName[s.Parcel.Name].since) > 2*firstRetry {
		from |= also
	}
	p.fetcher.need(need{name: s.Parcel.Name, from: from, atOnce: p.newest.Faults() + 1})
}

func (p *pool) repair() {
	for _, h := range p.all {
		if h.seal == nil {
			continue
		}
		if h.parcel == nil {
			p.fetch(h.seal, 0)
		}
		if h.untold != 0 && p.due(h.sealedAt.Add(p.tick*5/4)) && p.due(h.listedAt.Add(p.tick)) {
			p.forward(h, h.untold)
		}
	}
}

// settle drops what the last slice has listed, and what no later one can. Of a slice that
// was replayed the list is not known, so every seal goes. Its door packs again what is left.
func (p *pool) settle(names []mtc.Hash, replayed bool) {
	for _, name := range names {
		p.settled[name] = p.state.Number()
	}
	maps.DeleteFunc(p.settled, func(_ mtc.Hash, slice uint64) bool { return slice+p.newest.Lapse() < p.next() })
	p.drop(func(h *pooled) bool {
		if h.seal != nil && (replayed || !p.isLive(h.seal)) {
			h.seal = nil
		}
		return !p.isCurrent(h.Ref) || h.seal == nil && h.until < p.next()
	})
}

func (p *pool) drop(spent func(*pooled) bool) {
	p.all = slices.DeleteFunc(p.all, func(h *pooled) bool {
		if !spent(h) {
			return false
		}
		delete(p.byName, h.Name)
		p.charged[h.Door] -= cost(h.Ref)
		return true
	})
}

// listable returns the seals that a leader may list, with the time of the oldest. One that a
// reachable operator did not endorse waits half a tick, in which that one can fetch its parcel.
func (p *pool) listable() (seals []*seal.Seal, oldest time.Time) {
	reachable := p.peers.reachable() &^ p.laggards()
	for _, h := range p.all {
		if h.seal == nil || h.parcel == nil || h.Batch != p.state.Batch() {
			continue
		}
		if reachable&^h.seal.Endorsers() == 0 || p.due(h.sealedAt.Add(p.tick/2)) {
			if seals = append(seals, h.seal); oldest.IsZero() || h.sealedAt.Before(oldest) {
				oldest = h.sealedAt
			}
		}
	}
	return seals, oldest
}

// laggards returns the operators that the latest seal of an honest door lacks too. They have been sent the parcels.
func (p *pool) laggards() (set policy.Set) {
	var count [policy.MaxOperator + 1]int
	for door := range p.inForce().Members().All() {
		for operator := range p.leftOut[door].All() {
			if count[operator]++; count[operator] > p.newest.Faults() {
				set = set.With(operator)
			}
		}
	}
	return set
}

// isWaiting reports whether only further slices can help: a seal has been here for longer than one
// takes to be listed, or parcels that were never sealed are using up a door's budget until they lapse.
func (p *pool) isWaiting() bool {
	i := slices.IndexFunc(p.all, func(h *pooled) bool {
		return h.Batch == p.state.Batch() && (h.seal != nil || p.charged[h.Door] > Budget/4)
	})
	return i >= 0 && p.due(p.all[i].since.Add(2*p.tick+firstWait))
}
