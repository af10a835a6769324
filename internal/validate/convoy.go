package validate

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// An ACME client has all of an order's names tried at once, and most dead sites are behind a firewall
// that drops every packet. So while sockets are short, the first name visits its host alone. If it cannot
// connect in the whole time-out, neither could the others, and they take no socket to find that out.

// A convoy is the names of one order that wait for the first one's visit to the same addresses.
type convoy struct {
	key       convoyKey
	addresses []netip.Addr
	formed    time.Time
	followers []*check
}

type convoyKey struct {
	order  mtc.Hash
	method request.Method // and so the port
	host   uint64
}

// convoys are safe for concurrent use.
type convoys struct {
	mu    sync.Mutex
	byKey map[convoyKey]*convoy
}

// follows reports whether a check has joined a convoy. If not, it may now lead one.
func (c *check) follows(host uint64) bool {
	o, v := c.order, c.order.v
	if !o.isChallenge() || !o.hasTime(2*o.timeout) {
		return false
	}
	if sockets := v.prompt.visits.State(); 3*sockets.Running < sockets.Slots {
		return false
	}
	key, all := convoyKey{o.hash, o.method, host}, &v.convoys
	all.mu.Lock()
	defer all.mu.Unlock()
	switch ahead := all.byKey[key]; {
	case ahead == nil:
		all.byKey[key] = &convoy{key: key, addresses: c.addresses, formed: time.Now()}
		c.leads.Store(all.byKey[key])
	case time.Since(ahead.formed) < v.linger() && slices.Equal(ahead.addresses, c.addresses): // A later one's port may have opened since.
		ahead.followers = append(ahead.followers, c)
		return true
	}
	return false
}

// disband ends the convoy that a check leads, if any, with the result of its visit. It may call the pools.
func (c *check) disband(r *Result) {
	led, all := c.leads.Swap(nil), &c.order.v.convoys
	if led == nil {
		return
	}
	all.mu.Lock()
	delete(all.byKey, led.key)
	all.mu.Unlock()
	for _, follower := range led.followers {
		if r.Unreached && r.Failure != nil {
			failure := *r.Failure
			failure.Detail = fmt.Sprintf("not tried, since %.60s at the same address could not connect: %s", c.name(), failure.Detail)
			follower.start()
			follower.finish(&Result{Failure: &failure, Ours: r.Ours})
		} else {
			follower.enqueueVisit(led.key.host)
		}
	}
}
