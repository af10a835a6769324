package liar

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/request"
)

// perKind is how many messages of each kind are kept from a batch, for replay.
const perKind = 8

// remember keeps a sample of all that passes.
func (l *Liar) remember(m *message.Message) {
	b, alike := l.at(l.height), 0
	for _, kept := range b.archive {
		if kept.Kind == m.Kind {
			alike++
		}
	}
	if alike < perKind && !slices.ContainsFunc(b.archive, func(kept *message.Message) bool { return slices.Equal(kept.Raw, m.Raw) }) {
		b.archive = append(b.archive, m)
	}
}

// replay sends the last batches' messages again, and packs their requests anew,
// in the hope of a second entry or another outcome.
func (l *Liar) replay(now time.Time) {
	for n := l.height - min(l.height, memory); n < l.height; n++ {
		for _, m := range l.at(n).archive {
			if !l.tell(l.height, scenario.Replay) {
				return
			}
			l.broadcast(m.Raw)
			if parcel, ok := m.Body.(*message.Unpacked); ok {
				l.forge(now, l.height, parcel.Requests)
			}
		}
	}
}

// What one flood sends to each peer, and how often.
const (
	floodInterval = 200 * time.Millisecond
	floodParcels  = 2
	floodVotes    = 100
)

// flood sends all that is cheap to make and dear to handle.
func (l *Liar) flood(now time.Time) {
	n := l.height
	if now.Before(l.floodDue) || !l.tell(n, scenario.Flood) {
		return
	}
	l.floodDue = now.Add(floodInterval)
	for range floodParcels {
		l.floods++
		l.pack(now, n, l.junk(n, l.floods))
	}
	noise := sha256.Sum256(fmt.Append(nil, l.self, l.floods))
	for i := range floodVotes { // for rounds and batches that will never come
		l.broadcast(l.vote(agree.Vote{Batch: n + uint64(i%3), Round: l.floods*floodVotes + i, Value: agree.Value{Cut: noise, Window: noise}}))
	}

	orphan := &lane.Record{Operator: l.self, Batch: n, Seq: 1, Parent: noise, Yes: make([]request.ID, lane.MaxVerdicts)}
	for i := range orphan.Yes {
		copy(orphan.Yes[i][4:], noise[:])
		orphan.Yes[i][4], orphan.Yes[i][5] = byte(i), byte(i>>8)
	}
	l.broadcast(message.Join(message.Record, orphan.Sign(l.policy, l.sign)))

	if tip := l.at(n).tip; tip != nil { // a small question with a huge answer
		everything := slices.Repeat(message.Fetching{{Name: tip.Name, Ancestors: 1<<16 - 1}}, message.MaxNames)
		l.broadcast(message.Join(message.Fetch, everything.Marshal()))
	}
	l.broadcast(message.Join(message.Kind(l.floods%16), noise[:]))
}

// IsBackwash reports whether a message from a peer is a record that a flood has
// asked for. The caller may keep it from the operator, which has it already and
// would otherwise drown in the answers to its own flood.
func (l *Liar) IsBackwash(raw []byte) bool {
	kind, body, _ := message.Split(raw)
	if kind != message.Record {
		return false
	}
	r, err := lane.ParseRecord(l.policy, body)
	if err != nil || r.Operator != l.self || !l.tells(r.Batch, scenario.Flood) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.at(r.Batch)
	return b.tip != nil && r.Seq <= b.tip.Seq && b.made[r.Name] == nil
}
