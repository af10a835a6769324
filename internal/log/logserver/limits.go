package logserver

import (
	"cmp"
	"fmt"
	"slices"
)

// Limits bounds what readers can take from a server. Zero values mean defaults.
type Limits struct {
	// MiBPerSecond bounds the bytes sent, and with them the disk and CPU used:
	// work that sends little is charged as if it sent more. Half is for the two
	// newest batches, a quarter for heads, and a quarter for history.
	// The default is 128.
	MiBPerSecond int `toml:"mib_per_second"`
	// RushMiBPerSecond takes the place of the half for the newest batches, if it
	// is more, for the five seconds after a batch is published. All mirrors want
	// it then, and the next close is far away. The default is 256 if MiBPerSecond
	// is not set either, so that a bound which is set holds at all times.
	RushMiBPerSecond int `toml:"rush_mib_per_second"`
	// Readers is how many responses of each of those kinds may be in progress.
	// The default is 1024.
	Readers int `toml:"readers"`
	// Waiters is how many long polls may be held. The default is 4096.
	Waiters int `toml:"waiters"`
}

// Check reports whether the limits are usable.
func (l Limits) Check() error {
	const most = 1 << 20
	if all := []int{l.MiBPerSecond, l.RushMiBPerSecond, l.Readers, l.Waiters}; slices.Min(all) < 0 || slices.Max(all) > most {
		return fmt.Errorf("mib_per_second, rush_mib_per_second, readers and waiters must each be 1 to %d, or 0 for the default", most)
	}
	return nil
}

func (l Limits) withDefaults() Limits {
	if l.MiBPerSecond == 0 {
		l.RushMiBPerSecond = cmp.Or(l.RushMiBPerSecond, 256)
	}
	return Limits{
		RushMiBPerSecond: l.RushMiBPerSecond,
		MiBPerSecond:     cmp.Or(l.MiBPerSecond, 128),
		Readers:          cmp.Or(l.Readers, 1024),
		Waiters:          cmp.Or(l.Waiters, 4096),
	}
}
