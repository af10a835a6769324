package order

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// What a front door, which may be lying, can make an operator store and try.
//
// A checker charges each door for the bytes that its challenges put on the disk. An honest
// door must never reach that limit, or a few of its clients could shut out the rest. So it
// keeps the same account of the orders that it places, and as that runs low it charges each
// source more for a name: see [Machine.Scarcity].

const (
	// bytesPerRequest, times the policy's capacity, is a door's allowance for a period.
	bytesPerRequest = 512
	// periodsOfCredit is how much of it may be spent at once. An order can be tried for two
	// periods after it is placed.
	periodsOfCredit = 3
	// maxTrying bounds one door's challenges that an operator has in memory.
	maxTrying = 1 << 16

	// recordSize bounds a stored record less its terms and details, with its frame and its
	// line in the index. resultSize is what each name's result adds to it.
	recordSize = 256
	resultSize = 16
)

// A budget is the time at which all that was spent will have been earned.
type budget time.Duration

func (b *budget) spend(p *policy.Policy, now time.Duration, bytes int) {
	periods := float64(bytes) / (bytesPerRequest * float64(p.Capacity))
	*b = budget(max(time.Duration(*b), now) + time.Duration(periods*float64(p.Period)))
}

// debt is in periods.
func (b *budget) debt(p *policy.Policy, now time.Duration) float64 {
	return max(0, float64(time.Duration(*b)-now)/float64(p.Period))
}

// IsLong reports whether an order is stored name by name. Any other is written whole at each change.
func (t *Terms) IsLong() bool { return len(t.Names) > 4 }

// costOfTry returns what one try of an order makes a checker store, less the details of failures.
func (t *Terms) costOfTry(first bool) int {
	whole := recordSize + len(t.Account) + len(t.Salt)
	for _, name := range t.Names {
		whole += len(name) + resultSize
	}
	switch {
	case !t.IsLong():
		return whole
	case first:
		return whole + 2*recordSize
	}
	return recordSize
}

// costOfDetails returns the rest, once a name's result is in the order.
func (o *Order) costOfDetails(name int) (bytes int) {
	for i, result := range o.Results {
		if i == name || !o.IsLong() {
			bytes += len(result.Verdict.Detail)
		}
	}
	return bytes
}

// mostForDetails bounds costOfDetails. A site chooses what each operator is told.
func (t *Terms) mostForDetails() int {
	if t.IsLong() {
		return request.MaxDetailSize
	}
	return request.MaxDetailSize * len(t.Names)
}

// Scarcity returns how many names a source is to be charged for each that it orders now.
// It is 1 until this door has placed half a period's allowance ahead, and 64 at a whole one.
func (m *Machine) Scarcity() int {
	doublings := 12 * (m.door.placed.debt(m.Policy, m.now) - 0.5)
	return 1 << int(min(max(doublings, 0), 7))
}
