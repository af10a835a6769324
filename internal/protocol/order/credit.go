package order

import (
	"time"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/policy"
)

// What a front door, which may be lying, can make an operator store and try.
//
// A responder charges each door for the bytes that its challenges put on the disk. An honest
// door must never reach that limit, or a few of its clients could shut out the rest. So it
// keeps the same account of the orders that it places, and as that runs low it charges each
// source more for a name: see [Machine.Scarcity].

const (
	// bytesPerRequest, times the policy's capacity, is a door's allowance for a period.
	bytesPerRequest = 512
	// mostCredited caps that capacity. It allows one door about 4,000 usual orders a second, good and bad.
	mostCredited = 2 * mostRequests
	// mostRequests is how many good ones a door is expected to have in a period.
	mostRequests = 16_000_000
	// periodsOfCredit is how much of it may be spent at once. An order can be tried for two
	// periods after it is placed.
	periodsOfCredit = 3

	// recordSize bounds what one result takes on the disk, less its detail, with its frame and its
	// line in the index.
	recordSize = 128
	// copies is how often the store writes each byte: every file has a twin.
	copies = 2
)

// maxTrying bounds one door's challenges that an operator has in memory. A silent site's lasts for
// a whole time-out, so the bound grows with the rate that the policy allows: it is ten seconds of that.
func maxTrying(p *policy.Policy) int {
	return min(max(int(float64(p.Capacity)*10/p.Period.Seconds()), 1<<16), 1<<18)
}

// A credit is what one door has spent of its allowance.
type credit struct{ spent limit.Debt }

func (c *credit) spend(p *policy.Policy, now time.Duration, bytes int) {
	periods := float64(copies*bytes) / (bytesPerRequest * float64(min(p.Capacity, mostCredited)))
	c.spent = c.spent.Plus(now, time.Duration(periods*float64(p.Period)))
}

// debt is in periods.
func (c *credit) debt(p *policy.Policy, now time.Duration) float64 {
	return float64(c.spent.Owed(now)) / float64(p.Period)
}

// size returns what the terms take on the disk, where they are once.
func (t *Terms) size() int {
	size := 24 + len(t.Account) + len(t.Salt)
	for _, name := range t.Names {
		size += 4 + len(name)
	}
	return size
}

// Scarcity returns how many names a source is to be charged for each that it orders now.
// It is 1 until this door has placed half a period's allowance ahead, and 64 at a whole one.
func (m *Machine) Scarcity() int {
	doublings := 12 * (m.door.placed.debt(m.Policy, m.now) - 0.5)
	return 1 << int(min(max(doublings, 0), 7))
}
