package scenario

import (
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
)

// Bounds is the [bounds] table. A run that passes one has a violation.
type Bounds struct {
	// Failed is the largest share of good requests that may be refused,
	// rejected or left unusable.
	Failed float64 `toml:"failed"`
	// Refused is the share of good requests that may be refused beside those.
	Refused float64 `toml:"refused"`
	// OnTime is the least share, of the good requests acknowledged 30 s or more
	// before a close, that must make that batch.
	OnTime float64 `toml:"on_time"`
	// Publish is the longest time from a scheduled close to publication.
	Publish tomlfile.Duration `toml:"publish"`
	// AckP99 bounds the time to an acknowledgement, unless it is zero.
	AckP99 tomlfile.Duration `toml:"ack_p99"`
	// AckFromDue bounds the time from when any request is due to be sent until
	// its acknowledgement, unless it is zero.
	AckFromDue tomlfile.Duration `toml:"ack_from_due"`
	// BatchEntries is the least number of entries in each batch of the load.
	BatchEntries uint64 `toml:"batch_entries"`
	// Expired is the least number of batches that must be seen to verify in
	// every window that lists them, and not in the next.
	Expired int `toml:"expired"`
}

func defaultBounds() Bounds {
	return Bounds{Failed: 0.0001, Publish: tomlfile.Duration{Duration: 10 * time.Minute}}
}

func (b Bounds) check() error {
	if b.Publish.Duration <= 0 || b.AckP99.Duration < 0 || b.AckFromDue.Duration < 0 || b.Expired < 0 {
		return errors.New("publish must be positive, and the other bounds cannot be negative")
	}
	return checkShares(map[string]float64{"failed": b.Failed, "refused": b.Refused, "on_time": b.OnTime})
}
