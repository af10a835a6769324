package liar

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// boundlessRoom is more names than any front door has.
const boundlessRoom = 1 << 28

func refusal() request.Verdict {
	return request.Refusal(request.Unauthorized, 0, "<b>this operator says no to everything</b>")
}

// endorse answers a door before any honest operator can.
func (l *Liar) endorse(c *seal.Parcel) {
	reply := &message.Reply{Parcel: c.Name}
	switch last := l.world.Tip().Slice; {
	case l.plays(YesToAll):
		l.vouch(c)
		return
	case l.plays(NoToAll):
		for item := range c.Count {
			reply.Noes = append(reply.Noes, message.No{Item: item, Verdict: refusal()})
		}
	case l.plays(YesThatLapses):
		half := l.world.Policy().Lapse() / 2
		slice := seeded.Pick(l, last+half-1, last+3, last-min(last, half-1), last-min(last, 3*half), last+3*half, last)
		skew := seeded.Pick(l, 0, 0, 59*time.Second, -59*time.Second, 6*time.Minute, -6*time.Minute)
		reply.Endorsement = l.yesToAll(l.self, c.Ref, slice, l.world.Now().Add(skew))
	default:
		return
	}
	l.world.Send(only(c.Door), frame(message.SliceReply, reply))
}

func (l *Liar) vouch(c *seal.Parcel) {
	e := l.yesToAll(l.self, c.Ref, l.world.Tip().Slice, l.world.Now())
	l.world.Send(only(c.Door), frame(message.SliceReply, &message.Reply{Parcel: c.Name, Endorsement: e}))
}

func (l *Liar) yesToAll(operator int, parcel seal.Ref, slice uint64, clock time.Time) *seal.Endorsement {
	return l.yesToAllBy(l.world.Policy().At(parcel.Batch), operator, parcel, slice, clock)
}

// yesToAllBy signs with the keys that an operator has in a given policy.
func (l *Liar) yesToAllBy(keys *policy.Policy, operator int, parcel seal.Ref, slice uint64, clock time.Time) *seal.Endorsement {
	var yes seal.Bitmap
	for item := range parcel.Count {
		yes = yes.With(item)
	}
	return seal.Endorse(l.world.Policy(), parcel, operator, yes, slice, clock, l.world.Signer(keys, operator))
}

func (l *Liar) rewriteReply(to int, r *message.Reply) []byte {
	if l.has(YesToAll|NoToAll|YesThatLapses) || l.plays(NoEndorsements) {
		return nil
	}
	if e := r.Endorsement; e != nil && l.Targets.Has(to) && l.plays(OppositeVerdicts) {
		var yes seal.Bitmap
		r.Noes = nil
		for item := range e.Parcel.Count {
			if e.Yes.Has(item) {
				r.Noes = append(r.Noes, message.No{Item: item, Verdict: refusal()})
			} else {
				yes = yes.With(item)
			}
		}
		r.Endorsement = seal.Endorse(l.world.Policy(), e.Parcel, l.self, yes, e.Slice, e.Clock, l.signer(e.Parcel.Batch))
	}
	return frame(message.SliceReply, r)
}

func (l *Liar) rewriteSignatures(to int, s *window.SignedSlice) []byte {
	if s.Signers() == only(l.self) && l.plays(SignsFalseHeads) {
		head := *s.Slice
		head.Root[0]++
		if signature, ok := l.world.Cosign(&head); ok {
			lie := frame(message.SliceSigned, &window.SignedSlice{Slice: &head, Signatures: []window.Signature{signature}})
			l.world.After(seeded.Pick(l, 0, l.world.Policy().Tick()/2), func() { l.world.Send(only(to), lie) })
		}
	}
	if s.Signers()&l.Ring != 0 && (l.plays(NoSignatures) || !l.Targets.Has(to) && l.plays(SignsForTargets)) {
		if s.Signatures = slices.DeleteFunc(s.Signatures, func(by window.Signature) bool { return l.Ring.Has(by.Operator) }); len(s.Signatures) == 0 {
			return nil
		}
	}
	return frame(message.SliceSigned, s)
}

func (l *Liar) rewritePulse(to int, s *message.Pulse) []byte {
	if l.has(Usurps | Censors | VotesAmiss | Stalls) { // It would give the true votes away.
		s.Enclosed = nil
	}
	if l.plays(ClaimsRoom) {
		s.Load = message.Load{Room: boundlessRoom, Disk: 1 << 50}
		for standing := range s.Load.Fit {
			s.Load.Fit[standing] = boundlessRoom
		}
	}
	switch tip := l.world.Tip(); {
	case l.Targets.Has(to) && l.plays(PlaysDumb):
		s.Next, s.Published, s.Signers, s.Synced, s.Enclosed = 1, 0, 0, nil, nil
	case l.plays(Boasts):
		s.Next, s.Published = s.Next+seeded.Pick[uint64](l, 1, 1000), s.Published+seeded.Pick[uint64](l, 1, 1000)
	case l.plays(ClaimsSyncs):
		s.Signers, s.Synced = l.Everyone, []message.Synced{{Batch: tip.Batch, Number: tip.Slice + 1, Closes: true, Signers: l.Everyone}}
	case l.plays(CriesWolf):
		s.Waiting = true
	}
	return frame(message.SlicePulse, s)
}

// forgePast changes one thing in an answer to a peer that is catching up.
func (l *Liar) forgePast(m *message.Message) []byte {
	switch b := m.Body.(type) {
	case message.Heads:
		seeded.Pick(l, b...).Previous[0]++
		return frame(m.Kind, b)
	case message.Changes:
		change := seeded.Pick(l, b...).Change
		if change.Records = change.Records[:l.IntN(len(change.Records)+1)]; len(change.Records) == 0 || l.OneIn(2) {
			change.Proposal[0]++
		}
		return frame(m.Kind, b)
	case *message.Records:
		switch records := b.Page.Records; {
		case len(records) == 0:
			b.Page.Before[0]++
		case l.OneIn(2):
			b.Page.Records = records[1:]
		default:
			records[l.IntN(len(records))].Door ^= 1
		}
		return frame(m.Kind, b)
	case *message.Endings:
		if records := b.Page.Records; l.OneIn(2) {
			b.Page.Records = records[:len(records)-1]
		} else {
			records[l.IntN(len(records))].Door ^= 1
		}
		return frame(m.Kind, b)
	case *message.Opening:
		b.Body = slices.Clone(b.Body)
		b.Body[len(b.Body)-1-l.IntN(40)] ^= 2
		return frame(m.Kind, b)
	}
	return nil
}

// drip cuts an answer down to the least that is still of use.
func drip(m *message.Message) []byte {
	switch b := m.Body.(type) {
	case message.Heads:
		return frame(m.Kind, b[:1])
	case message.Changes:
		return frame(m.Kind, b[:1])
	}
	return m.Raw
}
