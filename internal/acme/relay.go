package acme

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

// A Relay is the worker through which one call came. It may have been stolen, and is
// trusted only with what a lying front door could do anyway.
type Relay interface {
	// Vouches reports whether the worker says that the call is signed by a key.
	Vouches(key []byte) bool
	// Began returns when the client began to wait, which for a repeat is before the first try.
	Began() time.Time
}

type relayKey struct{}

// WithRelay returns the context of a call that came through a worker.
func WithRelay(ctx context.Context, r Relay) context.Context {
	return context.WithValue(ctx, relayKey{}, r)
}

// RelayOf returns the worker through which a call came, or nil.
func RelayOf(ctx context.Context) Relay {
	relay, _ := ctx.Value(relayKey{}).(Relay)
	return relay
}

// leastHold is what a call has, however late it comes.
const leastHold = time.Second

// deadlineOf returns when a call must have its answer. The time that it lost on its way counts,
// since its client's clock has been running.
func deadlineOf(r *http.Request) time.Time {
	hold := holdPoll
	if relay := RelayOf(r.Context()); relay != nil {
		hold = max(hold-time.Since(relay.Began()), leastHold)
	} else if began, ok := r.Context().Value(beganKey{}).(time.Time); ok {
		hold = max(hold-time.Since(began), leastHold)
	}
	if hold == leastHold && r.Context().Value(againKey{}) != nil {
		hold = holdPoll
	}
	return time.Now().Add(hold)
}

type (
	beganKey struct{}
	againKey struct{} // marks a call that is served again, for a client that has no clock running
)

// LongestStay is the longest that a client which [Stays] may have to wait.
const LongestStay = retryTime + holdPoll + overtime

// Stays reports whether a client waits for an answer without limit, and repeats no call: dehydrated.
func Stays(agent string) bool { return strings.HasPrefix(agent, "dehydrated/") }

// WaitingSince returns a request that has already waited for the server since a moment.
func WaitingSince(r *http.Request, began time.Time) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), beganKey{}, began))
}

// lastMoment ends all of a call's waits, whatever their own limits.
func (c *call) lastMoment() time.Time {
	if RelayOf(c.Context()) != nil { // see makeUpLostTime
		return c.arrived.Add(holdPoll + overtime)
	}
	return c.deadline.Add(overtime)
}

// makeUpLostTime lets a call that came late wait for the operator as long as any other. Its
// client may still be there, and a refusal would surely end it.
func (c *call) makeUpLostTime() {
	if RelayOf(c.Context()) != nil && time.Until(c.deadline) < leastHold && time.Since(c.arrived) < holdPoll-leastHold {
		c.deadline = time.Now().Add(leastHold)
	}
}

// MayBeVouchedFor reports whether a serving worker's word for a call's signature is enough. These
// are calls whose signatures no other operator sees, so any front door could invent them. A
// signature that becomes a proof, or that ends or changes something, is checked here or by a checking worker.
func MayBeVouchedFor(path string, m *jws.Message) bool {
	switch is := func(prefix string) bool { return strings.HasPrefix(path, prefix) }; {
	case is(pathNewAccount), is(pathNewOrder), is(pathChallenge):
		return true
	case is(pathOrder), is(pathAuthz), is(pathCertificate):
		return len(m.Unverified()) == 0
	}
	return false
}

// TryLater refuses a call that could not reach the server.
func TryLater(w http.ResponseWriter, reason error) {
	p := tryLater(time.Second, reason.Error())
	response{status: p.Status, retryAfter: p.retryAfter, body: p}.write(w, envelope{}, "")
}
