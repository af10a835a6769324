package line

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Patience, in line, and a challenge's own time are as long as Caddy waits.
const Patience = 200 * time.Second

// HostPatience is how much longer a challenge may take while its name waits for a host that throttles.
const HostPatience = 10 * time.Minute

// Orders is a front door's line, as its ACME server uses it. An order stands in it once,
// before its first challenge. It is safe for concurrent use, and no method blocks.
type Orders interface {
	// Join takes a place for an order with names to check, and the method
	// of its first challenge. turn is called at most once: with true when a quorum
	// has room for them or the order is overdue, or with false if a full line drops the place. It is called on
	// another goroutine with no lock held, and must not block. leave gives the place up,
	// and reports whether that was in time to stop the call.
	Join(o Owner, names []string, method request.Method, turn func(granted bool)) (leave func() bool)
	// Expect returns how long an order of this owner would wait, if it joined now.
	Expect(o Owner) time.Duration
	// Standing returns how an owner's last requests fared.
	Standing(o Owner) Standing
	// Note takes the end of an order's challenges: all passed, or one failed by the
	// fault of its site.
	Note(o Owner, passed bool)
	// Lag adds to the names that this operator passed over [Span] ago, and on which
	// fewer than a quorum have answered. A negative number
	// takes them off again. They count as waiting, so that turns follow the fifth validator
	// whatever liars claim. They never stop the turns altogether.
	Lag(names int)
	// Busy reports whether orders have lately waited for room, or challenges for this validator.
	Busy() bool
	// Up returns this operator and those in force that have been heard from lately, less any that can store no yes.
	Up() policy.Set
}
