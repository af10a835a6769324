package slicer

import "slices"

// A report says that a peer had not decided slice next when it had heard a round of this operator's pulses.
type report struct{ round, next uint64 }

// Barrier returns a mark of the present. Once [Summary.Confirmed] has reached it, the stores
// have every slice that a quorum had signed by now.
func (c *Machine) Barrier() uint64 { return c.peers.serial + 1 }

// confirm finds the last round of pulses since which a quorum, this operator among them, have
// been at slices that the stores now have. They are members for the next slice that the stores lack, and
// so share an honest one with its signers. The members of a later batch need not.
func (c *Machine) confirm() {
	ps, members := c.peers, c.newest.At(c.storer.stored.Batch()).Members()
	reach := func(b *backing, now report) uint64 {
		if b.awaited.next <= c.storer.stored.Number()+1 {
			b.round, b.awaited = max(b.round, b.awaited.round), now
		}
		if now.next <= c.storer.stored.Number()+1 {
			b.round = max(b.round, now.round)
		}
		return b.round
	}
	own, rounds := reach(&ps.backing, report{ps.serial, c.next()}), make([]uint64, 0, 8)
	for _, p := range ps.all {
		if p.pulse.Echo.Boot == c.Boot && members.Has(p.number) {
			rounds = append(rounds, reach(&p.backing, report{p.pulse.Echo.Serial, p.pulse.Next}))
		}
	}
	if members.Has(c.Self) {
		rounds = append(rounds, own)
	}
	if slices.Sort(rounds); len(rounds) >= c.newest.Quorum {
		ps.confirmed = max(ps.confirmed, min(own, rounds[len(rounds)-c.newest.Quorum]))
	}
}

// A backing is how far one operator has confirmed. It waits for one report at a time, since
// the stores may always be behind the newest.
type backing struct {
	round   uint64
	awaited report
}
