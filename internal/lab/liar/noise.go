package liar

import (
	"encoding/binary"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	// memory is for how many batches a liar keeps messages, and perKind how many of each kind from a batch.
	memory  = 4
	perKind = 8
	// floodVotes is how many votes one call of Noise sends.
	floodVotes = 100
)

// An archive is a sample of all that has passed a liar.
type archive struct {
	batch  uint64 // the last that it has seen open
	counts [256]int
	kept   [][][]byte // by batch, oldest first
}

// remember keeps a message, and replays the old ones as each batch opens.
func (l *Liar) remember(m *message.Message) {
	a := &l.past
	if open := l.world.Tip().Batch; open != a.batch || a.kept == nil {
		l.replay(slices.Concat(a.kept...))
		*a = archive{batch: open, kept: append(a.kept[max(0, len(a.kept)+1-memory):], nil)}
	}
	last := &a.kept[len(a.kept)-1]
	if a.counts[m.Kind] < perKind && !slices.ContainsFunc(*last, func(raw []byte) bool { return slices.Equal(raw, m.Raw) }) {
		a.counts[m.Kind]++
		*last = append(*last, m.Raw)
	}
}

// replay hopes for a second entry, or another outcome.
func (l *Liar) replay(old [][]byte) {
	for _, raw := range old {
		if !l.plays(Replays) {
			return
		}
		l.world.Send(l.Everyone, raw)
		if m, err := message.ParseSliced(l.world.Policy(), raw); err == nil && m.Kind == message.SliceParcel {
			l.Pack(m.Body.(*seal.Parcel).Items)
		}
	}
}

// Noise sends what is cheap to make and dear to handle: votes for rounds and slices that will
// never come, small questions with huge answers, and bytes that are no message.
func (l *Liar) Noise() {
	tip := l.world.Tip()
	var noise mtc.Hash
	binary.BigEndian.PutUint64(noise[:], l.Uint64())
	for i := range uint64(floodVotes) {
		l.world.Send(l.Everyone, l.vote(agree.Vote{Batch: tip.Batch, Slice: tip.Slice + 1 + i%3, Round: l.IntN(1 << 20), Value: agree.Value{Cut: noise, Window: noise}}))
	}
	if len(l.seals) > 0 {
		largest := slices.MaxFunc(l.seals, func(a, b *seal.Seal) int { return a.Parcel.Size - b.Parcel.Size })
		l.world.Send(l.Everyone, frame(message.SliceWant, slices.Repeat(message.Want{largest.Parcel.Name}, message.MaxNames)))
	}
	l.world.Send(l.Everyone, frame(message.SliceRecall, &message.Recall{Kind: message.SliceChanges, From: tip.OpenedBy + 1, To: tip.Slice + 1}))
	l.world.Send(l.Everyone, message.Join(message.SliceParcel+message.Kind(l.IntN(20)), noise[:]))
}

// Foretell sends the largest body that there can be, for a slice far ahead, which peers keep until then.
func (l *Liar) Foretell() {
	i := slices.IndexFunc(l.seals, func(s *seal.Seal) bool { return !l.Forged[s.Parcel.Name] })
	if i < 0 {
		return
	}
	body := l.emptyBody(l.world.Tip().Slice + 1<<20)
	body.Seals = slices.Repeat(l.seals[i:i+1], l.world.Policy().Seats()*apply.MaxDoorSeals)
	l.world.Send(l.Everyone, frame(message.SliceBody, body))
}
