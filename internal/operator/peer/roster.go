package peer

import (
	"cmp"
	"context"
	"crypto"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/policy"
)

// A roster is who the peers are at one time. It never changes.
type roster struct {
	certificate tls.Certificate
	links       map[int]*link
	byKey       map[string]*link
}

func (n *Network) link(operator int) *link { return n.roster.Load().links[operator] }

// Follow makes the given operators the peers, as they are in a batch and in the
// policies that are known to follow it. Connections that a retired key has made are
// cut. Of its own keys, the operator shows the newest that p lists, which every peer
// that knows p takes. Calls must not overlap.
func (n *Network) Follow(p *policy.Policy, batch uint64, peers policy.Set, keys ...crypto.Signer) (err error) {
	old, next := n.roster.Load(), &roster{links: map[int]*link{}, byKey: map[string]*link{}}
	if next.certificate, err = n.certificateIn(p, keys); err != nil {
		return fmt.Errorf("peer: %w", err)
	}
	for number := range (peers &^ policy.Set(0).With(n.self)).All() {
		forms := formsOf(p, batch, number)
		addresses := n.addressesOf(p, batch, number)
		l := old.links[number]
		for key, owner := range old.byKey {
			if owner == l && !slices.ContainsFunc(forms, func(o *policy.Operator) bool { return string(o.PeerKey) == key }) {
				l = nil
			}
		}
		if l == nil || !slices.Equal(l.addresses, addresses) {
			l = n.newLink(number, addresses)
		}
		next.links[number] = l
		for _, o := range forms {
			next.byKey[string(o.PeerKey)] = l
		}
	}
	n.roster.Store(next)
	for number, l := range old.links {
		if next.links[number] != l {
			l.retire()
		}
	}
	pace.Wake(n.changed)
	return nil
}

// addressesOf returns where an operator is in a batch, then where it is going, and where it
// has just been. It may move at any time of a handover, and one that starts with the
// amendment cannot tell whether that is over. Its key tells it at any address.
func (n *Network) addressesOf(p *policy.Policy, batch uint64, operator int) (addresses []string) {
	forms := formsOf(p, batch, operator)
	slices.Reverse(forms)
	for _, o := range append(forms, formsOf(p, max(batch, 1)-1, operator)...) {
		if address := cmp.Or(n.addresses[operator], o.PeerAddress); !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// formsOf returns an operator as each policy from p back to that of a batch has it,
// or as it last was if it has left.
func formsOf(p *policy.Policy, batch uint64, operator int) (forms []*policy.Operator) {
	for q := range p.History() {
		if o := q.Operator(operator); o != nil {
			forms = append(forms, o)
		}
		if q.First() <= batch && forms != nil {
			break
		}
	}
	return forms
}

func (n *Network) certificateIn(p *policy.Policy, keys []crypto.Signer) (tls.Certificate, error) {
	for _, me := range formsOf(p, 0, n.self) {
		for _, key := range keys {
			if me.PeerKey.Equal(key.Public()) {
				return newCertificate(p, key)
			}
		}
	}
	return tls.Certificate{}, fmt.Errorf("the key is not that of operator %d in the policy", n.self)
}

func (n *Network) newLink(number int, addresses []string) *link {
	l := &link{Number: number, addresses: addresses, rpc: newSlot()}
	l.retired, l.retire = context.WithCancel(context.Background())
	l.client = n.newClient(l)
	l.out = [classes]*outbox{Control: newOutbox(limit.Outbox.Most), Bulk: newOutbox(limit.BulkOutbox.Most), ACME: newOutbox(limit.Outbox.Most), Native: newOutbox(limit.Outbox.Most)}
	l.in = [classes]*slot{newSlot(), newSlot(), newSlot(), newSlot()}
	return l
}

// within returns a context that also ends with the link.
func (l *link) within(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(l.retired, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// dialAll keeps up the streams to whoever the peers are, until ctx ends.
func (n *Network) dialAll(ctx context.Context) error {
	var streams sync.WaitGroup
	defer streams.Wait()
	var dialed map[int]*link
	for {
		links := n.roster.Load().links
		for number, l := range links {
			if dialed[number] == l {
				continue
			}
			for c := range classes {
				streams.Go(func() {
					ctx, cancel := l.within(ctx)
					defer cancel()
					defer l.client.CloseIdleConnections()
					n.maintain(ctx, l, c)
				})
			}
		}
		dialed = links
		select {
		case <-n.changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// noPeer is the transport to an operator that is not a peer.
type noPeer int

func (operator noPeer) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, fmt.Errorf("operator %d is not in the policy in force", int(operator))
}
