package scenario

import (
	"errors"
	"fmt"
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
	// OnTime is the least share of good requests that must be issued by the first
	// batch that closes 30 s or more after their first attempt.
	OnTime float64 `toml:"on_time"`
	// Publish is the longest time from a scheduled close to publication.
	Publish tomlfile.Duration `toml:"publish"`
	// AckP99 bounds the time to an acknowledgement, unless it is zero.
	AckP99 tomlfile.Duration `toml:"ack_p99"`
	// AckFromDue bounds the time from when any request is due to be sent until
	// its acknowledgement, or word that it is being checked, unless it is zero.
	AckFromDue tomlfile.Duration `toml:"ack_from_due"`
	// BatchEntries is the least number of entries in each batch of the load.
	BatchEntries uint64 `toml:"batch_entries"`
	// Expired is the least number of batches that must be seen to verify in
	// every window that lists them, and not in the next.
	Expired int `toml:"expired"`

	// FalseReasons is how many noes of honest operators may blame a site for
	// something that its log does not have.
	FalseReasons int `toml:"false_reasons"`
	// PutOff is the share of good requests that may be told to come back, and
	// LostOrders the share of good ACME orders that may become invalid.
	PutOff     float64 `toml:"put_off"`
	LostOrders float64 `toml:"lost_orders"`
	// TurnedAway is like PutOff, for those that had no place in line meanwhile.
	TurnedAway float64 `toml:"turned_away"`
	// Lapsed is the share of good requests that may expire after their turn, in a run with a liar, an outage or refusals.
	Lapsed float64 `toml:"lapsed"`
	// LapsedInOutage is the share that may do so beside those, if their door or a quorum went down meanwhile.
	LapsedInOutage float64 `toml:"lapsed_in_outage"`
	// Issued is the least number of good requests that must be issued.
	Issued int `toml:"issued"`
	// KnownShortfall is how many fewer are a known issue, and count only as a miss of speed.
	KnownShortfall int `toml:"known_shortfall"`
	// Goodput is the least ratio of the good requests issued in a batch of
	// Overloaded, on average, to those in the best two other batches in a row.
	Goodput    float64 `toml:"goodput"`
	Overloaded []int   `toml:"overloaded"`
	// Best, if it is set, takes the place of the best of the others. It is for orders that take about a
	// period, when the batches after an overload have its work and are no measure of anything else.
	Best float64 `toml:"best"`
	// Usable is the least share of compact certificates that must verify within
	// [UsableWithin] of their batch's publication.
	Usable float64 `toml:"usable"`

	// FirstTry is the least share of good owners whose client must succeed in its first run, of those that no sudden
	// fault excuses. LostWithDoor, if it is set, is the most that may be excused. Both need Load.OneName.
	FirstTry     float64 `toml:"first_try"`
	LostWithDoor *int    `toml:"lost_with_door"`

	// These are no bounds if they are zero.
	Calls        float64           `toml:"calls"`         // before its receipt, on average, for a native request that had to wait
	MemoryMiB    float64           `toml:"memory_mib"`    // of any operator
	NewP99       tomlfile.Duration `toml:"new_p99"`       // to a receipt or valid, for an owner with no outcome yet
	Signature    tomlfile.Duration `toml:"signature"`     // from publication, for an honest operator that is up
	ReturningP99 tomlfile.Duration `toml:"returning_p99"` // likewise, for an owner whose last request passed
	FaultAckP99  tomlfile.Duration `toml:"fault_ack_p99"` // to a receipt, around each event that disables an operator
	OrderP99     tomlfile.Duration `toml:"order_p99"`     // from a new ACME order to its acknowledgement

	// Rate is the least number of certificates a second, once the load is under way, and also during its outage.
	Rate         float64           `toml:"rate"`
	SmallWaitP99 tomlfile.Duration `toml:"small_wait_p99"` // wait_p99 at every door, for all but ACME providers
	CatchUp      tomlfile.Duration `toml:"catch_up"`       // from the end of a fault until its operators have the newest slice
	HeldUp       tomlfile.Duration `toml:"held_up"`        // the longest that the lab itself may keep an owner or a site waiting
	// RecoveredP99 is like SmallWaitP99, for the owners who come RecoveredAt after the first batch opens, or later.
	RecoveredP99 tomlfile.Duration `toml:"recovered_p99"`
	RecoveredAt  tomlfile.Duration `toml:"recovered_at"`
	// OnlyProvidersWait allows a door that is not out to answer 429 or 503 only to ACME providers, before their orders are taken.
	OnlyProvidersWait bool `toml:"only_providers_wait"`

	// These are for the owners whose front door is honest, and is struck by no event. With Load.OneName they are for all.
	WaitP50     tomlfile.Duration `toml:"wait_p50"` // from the first byte to a certificate
	WaitP99     tomlfile.Duration `toml:"wait_p99"`
	FinalizeP50 tomlfile.Duration `toml:"finalize_p50"` // from finalize to a certificate
	FinalizeP99 tomlfile.Duration `toml:"finalize_p99"`
}

// UsableWithin is how soon after its publication a certificate should verify.
const UsableWithin = 3 * time.Second

func defaultBounds() Bounds {
	return Bounds{Failed: 0.0001, Lapsed: 0.01, PutOff: 1, TurnedAway: 1, LostOrders: 1, Publish: tomlfile.Duration{Duration: 10 * time.Minute}}
}

func (b Bounds) check(batches int) error {
	shortest := min(b.AckP99.Duration, b.AckFromDue.Duration, b.Signature.Duration, b.ReturningP99.Duration, b.FaultAckP99.Duration, b.OrderP99.Duration, b.NewP99.Duration,
		b.WaitP50.Duration, b.WaitP99.Duration, b.FinalizeP50.Duration, b.FinalizeP99.Duration, b.SmallWaitP99.Duration,
		b.RecoveredP99.Duration, b.RecoveredAt.Duration, b.CatchUp.Duration, b.HeldUp.Duration)
	switch {
	case b.Publish.Duration <= 0 || shortest < 0 || min(b.Expired, b.FalseReasons, b.Issued) < 0 || min(b.Calls, b.MemoryMiB, b.Rate) < 0:
		return errors.New("publish must be positive, and the other bounds cannot be negative")
	case outside(b.Overloaded, batches+1) || b.Goodput > 0 && len(b.Overloaded) == 0:
		return fmt.Errorf("overloaded, which goodput needs, must list some of the batches 0 to %d", batches)
	}
	return checkShares(map[string]float64{
		"failed": b.Failed, "refused": b.Refused, "on_time": b.OnTime, "put_off": b.PutOff, "turned_away": b.TurnedAway,
		"lost_orders": b.LostOrders, "lapsed": b.Lapsed, "lapsed_in_outage": b.LapsedInOutage, "goodput": b.Goodput, "usable": b.Usable, "first_try": b.FirstTry,
	})
}
