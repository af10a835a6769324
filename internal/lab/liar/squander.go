package liar

import (
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/request"
)

// paddedItems is how many requests with the largest proof fit in a parcel beside one more.
const paddedItems = 29

// squander spends what peers give back at once. It asks for checks with the largest proofs, and drops them.
// It packs those behind an honest request, and seals too few yeses for an entry, so that a slice settles the parcel.
func (s *Script) squander(bait seal.Item) {
	if s.operator.Now().Before(s.floodDue) || !s.tell(s.tip.Batch, scenario.Squander) {
		return
	}
	s.floodDue = s.operator.Now().Add(floodInterval)
	p, l, padded := s.operator.Policy(), s.liar, s.items(s.junk(paddedItems, 1))
	for _, it := range padded {
		it.Request.Proof = make([]byte, request.MaxProofSize)
		s.tellCheckers(native.Ask{Request: it.Request})
	}
	c := l.Offer(append([]seal.Item{bait}, padded...), l.Everyone)
	stage{s}.After(p.Tick(), func() {
		for _, it := range padded {
			s.tellCheckers(native.Drop{ID: it.ID})
		}
		yeses := l.replies[c.Name]
		if delete(l.replies, c.Name); len(yeses) >= p.Quorum-1 {
			no := seal.Endorse(p, c.Ref, l.self, seal.Bitmap{}, s.tip.Slice, s.operator.Now(), l.signer(c.Batch))
			stage{s}.Send(l.Everyone, frame(message.SliceSeal, seal.New(p, append(yeses[:p.Quorum-1], no), l.signer(c.Batch))))
		}
	})
}
