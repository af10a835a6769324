package ordertest

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/request"
)

// Endorse returns an operator's verdict on an order whose proof holds, and of which the log has nothing.
func Endorse(m *order.Machine, now time.Time, parcel seal.Ref, it seal.Item) request.Verdict {
	c := order.NewCase(m.Policy, it.Request)
	f := m.Facts(c, it.Stamp)
	f.Now, f.Proof, f.Rules, f.Indexed = now, verdict.Yes(now), verdict.Yes(now), true
	if v := verdict.Decide(m.Policy, parcel, it, f); !v.Yes() {
		return v
	}
	if _, err := m.Grant(c, parcel.Door, it); err != nil {
		return request.Verdict{Problem: request.ServerInternal, Detail: err.Error()}
	}
	return request.Verdict{}
}
