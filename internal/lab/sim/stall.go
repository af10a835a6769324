package sim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	baitInterval = 150 * time.Millisecond
	dripInterval = 450 * time.Millisecond // just within a fetch's timeout
)

// A staller keeps honest operators from fetching from each other. In place of its lane,
// it gives one fork to its targets and another to the rest, just before the close, so that
// honest reports name both. Each side is then told that the other's is on its way:
//
//   - It names baits as tips, and answers their fetches with records whose parent is the
//     other fork, or an honest record or parcel.
//   - It names the other fork itself, and sends it truly, a record just before each timeout.
type staller struct {
	*attacker
	length int // of a fork

	forks   map[uint64]*[2][]*lane.Record // by batch and side, oldest first
	made    map[mtc.Hash]*lane.Record
	victims [policy.MaxOperator + 1]victim
	honest  mtc.Hash // the last record or parcel that has come
	seq     int
}

type victim struct {
	owed     []*lane.Record // baits' parents that it has asked for
	dripping *lane.Record   // the next of a fork
	tips     []message.Tip
	baitedAt time.Duration
}

func newStaller(a *attacker) *staller {
	s := &staller{attacker: a, length: pick(a.run, 1, 60), forks: map[uint64]*[2][]*lane.Record{}, made: map[mtc.Hash]*lane.Record{}}
	s.seq = s.length
	a.run.after(baitInterval, s.bait)
	a.run.after(dripInterval, s.drip)
	return s
}

func (s *staller) side(peer int) int {
	if s.targets.Has(peer) {
		return 1
	}
	return 0
}

func (s *staller) make(c *lane.Record) *lane.Record {
	c.Operator = s.number
	c.Sign(s.run.newest, s.sign)
	s.made[c.Name] = c
	return c
}

// forksOf makes a batch's forks the first time, and plans to give them out.
func (s *staller) forksOf(batch uint64) *[2][]*lane.Record {
	if s.forks[batch] != nil {
		return s.forks[batch]
	}
	r, forks := s.run, new([2][]*lane.Record)
	for side := range forks {
		var parent mtc.Hash
		for seq := range s.length {
			c := s.make(&lane.Record{Batch: batch, Seq: seq, Parent: parent, Checked: r.policy.Start.Unix() + int64(side)})
			forks[side], parent = append(forks[side], c), c.Name
		}
	}
	s.forks[batch] = forks
	r.after(max(0, r.policy.Close(batch).Sub(r.time())-r.between(200*time.Millisecond, time.Second)), func() {
		for peer := range r.everyone.All() {
			for _, c := range forks[s.side(peer)] {
				s.broadcast(c, set(peer))
			}
		}
	})
	return forks
}

// hear notes what the liar can use, and what it is asked for.
func (s *staller) hear(from int, m *message.Message) {
	switch b := m.Body.(type) {
	case *lane.Record:
		s.honest = b.Name
	case *message.Unpacked:
		s.honest = b.Name
	case message.Fetching:
		v := &s.victims[from]
		for _, wanted := range b {
			switch c := s.made[wanted.Name]; {
			case c == nil || slices.Contains(v.owed, c):
			case c.Seq >= s.length:
				v.owed = append(v.owed[max(0, len(v.owed)-8):], c)
			case v.dripping == nil:
				v.dripping = c
			}
		}
	}
}

// tipsFor returns the tips of a heartbeat: the other side's fork, and the newest baits.
func (s *staller) tipsFor(to int, batch uint64) []message.Tip {
	r, v := s.run, &s.victims[to]
	other := s.forksOf(batch)[1-s.side(to)]
	needed := other[len(other)-1]
	for ; r.now >= v.baitedAt; v.baitedAt = max(v.baitedAt, r.now-time.Second) + baitInterval {
		target := needed.Name
		if s.honest != (mtc.Hash{}) && r.oneIn(8) {
			target = s.honest
		}
		parent := s.make(&lane.Record{Batch: batch, Seq: s.seq + 1, Parent: target})
		child := s.make(&lane.Record{Batch: batch, Seq: s.seq + 2, Parent: parent.Name})
		s.broadcast(child, set(to))
		s.seq += 2
		// Each claims a lane of its own, so that all are followed.
		v.tips = append(v.tips, message.Tip{Name: child.Name})
	}
	members := slices.Collect(r.policy.Members().All())
	v.tips = v.tips[max(0, len(v.tips)-2*len(members)):]
	tips := slices.Clone(v.tips)
	for i := range tips {
		tips[i].Operator, tips[i].Batch = members[i/2], batch+uint64(i%2)
	}
	if s.length > 1 {
		tips = slices.Insert(tips, 0, message.Tip{Operator: s.number, Batch: batch, Name: needed.Name})
	}
	return tips
}

func (s *staller) bait() {
	for peer := range s.run.everyone.All() {
		if v := &s.victims[peer]; len(v.owed) > 0 {
			s.broadcast(v.owed[0], set(peer))
			v.owed = v.owed[1:]
		}
	}
	s.run.after(baitInterval, s.bait)
}

func (s *staller) drip() {
	for peer := range s.run.everyone.All() {
		if v := &s.victims[peer]; v.dripping != nil {
			s.broadcast(v.dripping, set(peer))
			v.dripping = s.made[v.dripping.Parent]
		}
	}
	s.run.after(dripInterval, s.drip)
}

// liarsTime is how long liars may hold up one close, when nothing else is wrong.
const liarsTime = 15 * time.Second

// boundClose checks a batch and each later one, if it closes with liars as the only fault.
func (r *run) boundClose(batch uint64) {
	r.after(r.policy.Close(batch).Sub(r.time()), func() {
		if r.calm || r.probe != nil { // The healed have caught up.
			r.after(liarsTime, func() {
				if r.audited <= batch {
					r.violate("close", "liars have held batch %d for %v", batch, liarsTime)
				}
			})
		}
		r.boundClose(batch + 1)
	})
}
