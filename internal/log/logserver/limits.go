package logserver

import (
	"cmp"
	"fmt"
)

// Limits bounds what readers can take from a server. Zero values mean defaults.
type Limits struct {
	// MiBPerSecond bounds the bytes sent, and with them the disk and CPU used:
	// work that sends little is charged as if it sent more. Half is for the two
	// newest batches, a quarter for heads, and a quarter for history.
	// The default is 128.
	MiBPerSecond int `toml:"mib_per_second"`
	// Readers is how many responses of each of those kinds may be in progress.
	// The default is 1024.
	Readers int `toml:"readers"`
	// Waiters is how many long polls may be held. The default is 4096.
	Waiters int `toml:"waiters"`
}

// Check reports whether the limits are usable.
func (l Limits) Check() error {
	const most = 1 << 20
	if min(l.MiBPerSecond, l.Readers, l.Waiters) < 0 || max(l.MiBPerSecond, l.Readers, l.Waiters) > most {
		return fmt.Errorf("mib_per_second, readers and waiters must each be 1 to %d, or 0 for the default", most)
	}
	return nil
}

func (l Limits) withDefaults() Limits {
	return Limits{
		MiBPerSecond: cmp.Or(l.MiBPerSecond, 128),
		Readers:      cmp.Or(l.Readers, 1024),
		Waiters:      cmp.Or(l.Waiters, 4096),
	}
}
