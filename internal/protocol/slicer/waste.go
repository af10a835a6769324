package slicer

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

const (
	// maxWaste leaves room for all that an honest door has under way, and for most of that to fail.
	maxWaste = 64 << 20
	// wastePerSecond is how fast it is forgiven.
	wastePerSecond = 128 << 10
	// headroom is how many times a parcel must fit. Large ones that keep failing so leave room for small ones, whose entries pay.
	headroom = 8
)

// waste has the bytes of parcels that each door has had written here, and that no entry has paid for. One yes has a
// whole parcel synced, and any slice gives its door the [Budget] back, so that alone would let a door write without end.
//
// Revocations, endings and repeats are counted apart. Liars can leave an honest door entries that nobody can mend.
type waste [policy.MaxOperator + 1]struct{ revocations, endings, repeats, others debt }

type debt struct {
	bytes int
	at    time.Time
}

// of returns the debt that a request counts towards.
func (w *waste) of(door int, r *request.Request, related *revocation.List) *debt {
	switch {
	case r.Revocation != nil:
		return &w[door].revocations
	case ending.Is(r):
		return &w[door].endings
	case related.Count() > 0:
		return &w[door].repeats
	}
	return &w[door].others
}

// ofParcel goes by the first item, since an honest door packs each [class] apart.
func (w *waste) ofParcel(c *seal.Parcel) *debt {
	return w.of(c.Door, c.Items[0].Request, c.Items[0].Related)
}

// entered lets each record pay for the largest proof that a client can send.
func (w *waste) entered(c *apply.Change) {
	for _, r := range c.Records {
		w.of(r.Door, r.Request, r.Related).add(-r.Size() - request.MaxProofSize)
	}
	for _, r := range c.Endings {
		w[r.Door].endings.add(-r.Size() - ending.MaxSigned)
	}
}

func (d *debt) add(bytes int) { d.bytes = max(d.bytes+bytes, 0) }

// bars reports whether a parcel must wait. It first forgives what is due.
func (d *debt) bars(c *seal.Parcel, now time.Time) bool {
	d.add(-int(min(now.Sub(d.at), time.Hour).Seconds() * wastePerSecond))
	d.at = now
	return d.bytes+headroom*c.Size > maxWaste
}
