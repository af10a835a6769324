package liar

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const maxHoarded = 200

// A door is a liar as a front door. It packs whatever it is given, chooses the endorsements that
// do most harm, and shows its seals to some, late, or never.
type door struct {
	replies map[mtc.Hash][]*seal.Endorsement
	seals   []*seal.Seal // its own and others', for its proposals
}

// Pack sends a parcel to all or to some, and seals it after a while.
func (l *Liar) Pack(items []seal.Item) {
	p := l.world.Policy()
	c := l.Offer(items, seeded.Pick(l, l.Everyone, l.Everyone, l.Ring|l.Some(l.Everyone&^l.Ring, p.Quorum-l.Ring.Len())))
	l.world.After(l.MostlyShort(2*p.Tick())+p.Tick()/2, func() {
		s := l.Seal(c)
		if s == nil {
			return
		}
		l.Hoard(s)
		show := func() { l.world.Send(seeded.Pick(l, l.Everyone, l.Some(l.Everyone, 1)), frame(message.SliceSeal, s)) }
		switch l.IntN(4) {
		case 0, 1:
			show()
		case 2:
			l.world.After(l.MostlyShort(2*min(p.Period, time.Minute)), show)
		}
	})
}

// Offer sends a parcel, and gathers its endorsements for [Liar.Seal].
func (l *Liar) Offer(items []seal.Item, to policy.Set) *seal.Parcel {
	c := l.Abandon(items, to)
	l.replies[c.Name] = []*seal.Endorsement{}
	return c
}

// Abandon sends a parcel that it will never seal.
func (l *Liar) Abandon(items []seal.Item, to policy.Set) *seal.Parcel {
	batch := l.world.Tip().Batch
	c := seal.Pack(l.world.Policy(), l.self, batch, l.Uint64(), items, l.signer(batch))
	raw := frame(message.SliceParcel, c)
	l.world.Made(raw)
	l.world.Send(to, raw)
	return c
}

func (l *Liar) collect(reply *message.Reply) {
	e := reply.Endorsement
	if have, ok := l.replies[reply.Parcel]; ok && e != nil && !l.Ring.Has(e.Operator) && !hasEndorsed(have, e.Operator) {
		l.replies[reply.Parcel] = append(have, e)
	}
}

func hasEndorsed(endorsements []*seal.Endorsement, operator int) bool {
	return slices.ContainsFunc(endorsements, func(e *seal.Endorsement) bool { return e.Operator == operator })
}

// Show seals a parcel if it can, and sends that to all.
func (l *Liar) Show(c *seal.Parcel) {
	if s := l.Seal(c); s != nil {
		l.world.Send(l.Everyone, frame(message.SliceSeal, s))
	}
}

// Seal adds the ring's yeses to those that have come, and often keeps only a quorum. If there are
// too few it returns nil, or makes some up, with retired keys if there are any.
func (l *Liar) Seal(c *seal.Parcel) *seal.Seal {
	p, tip := l.world.Policy(), l.world.Tip()
	var chosen []*seal.Endorsement
	for operator := range (l.Ring & p.At(c.Batch).Members()).All() {
		slice, clock := tip.Slice, l.world.Now()
		switch l.IntN(12) {
		case 0:
			slice = seeded.Pick(l, slice+2, tip.OpenedBy-min(tip.OpenedBy, 1), 0)
		case 1:
			clock = clock.Add(seeded.Pick(l, 6*time.Minute, -6*time.Minute))
		}
		chosen = append(chosen, l.yesToAll(operator, c.Ref, slice, clock))
	}
	if chosen = append(chosen, l.replies[c.Name]...); !l.OneIn(3) {
		chosen = chosen[:min(len(chosen), p.Quorum)]
	}
	delete(l.replies, c.Name)
	if len(chosen) < p.Quorum && l.OneIn(3) {
		l.Forged[c.Name] = true
		chosen = l.forge(c.Ref, chosen)
	}
	if len(chosen) < p.Quorum {
		return nil
	}
	return seal.New(p, chosen, l.signer(c.Batch))
}

func (l *Liar) forge(parcel seal.Ref, genuine []*seal.Endorsement) []*seal.Endorsement {
	p, last := l.world.Policy().At(parcel.Batch), l.world.Tip().Slice
	for operator := range (p.Members() | p.Left()).All() {
		if len(genuine) >= p.Quorum || hasEndorsed(genuine, operator) {
			continue
		}
		if (p.Left() | p.Rekeyed()).Has(operator) {
			genuine = append(genuine, l.yesToAllBy(p.Previous(), operator, parcel, last, l.world.Now()))
		} else if p.Revision() == 0 || l.OneIn(2) {
			e := l.yesToAll(operator, parcel, last, l.world.Now())
			e.Signature[0]++
			genuine = append(genuine, e)
		}
	}
	return genuine
}

// Hoard keeps a seal for the liar's proposals. It keeps old ones as well as new.
func (l *Liar) Hoard(s *seal.Seal) {
	if len(l.seals) < maxHoarded {
		l.seals = append(l.seals, s)
	} else {
		l.seals[l.IntN(maxHoarded)] = s
	}
}

func (l *Liar) rewriteSeal(to int, s *seal.Seal) []byte {
	if l.plays(DropsSeals) {
		return nil
	}
	p := l.world.Policy()
	if spare := len(s.Endorsements) - p.Quorum; s.Parcel.Door == l.self && spare > 0 && l.Targets.Has(to) && l.plays(TwoSeals) {
		s = seal.New(p, s.Endorsements[spare:], l.signer(s.Parcel.Batch))
	}
	return frame(message.SliceSeal, s)
}
