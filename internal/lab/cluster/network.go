package cluster

import (
	"net"
	"slices"

	"github.com/lantern-trust/lantern/internal/lab/relay"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

// A route is the way from one operator to another.
type route struct{ from, to int }

// network is the relays between operators. It has none if the scenario leaves
// the links alone, so that measurements then pay nothing for it.
type network struct {
	table  scenario.Network
	paths  map[route]*relay.Path
	relays map[route]*relay.Relay // for the connections that from makes
}

func needsRelays(e scenario.Event) bool {
	return e.Action == scenario.Partition || e.Action == scenario.Degrade
}

func (w *network) relayed() bool { return w.relays != nil }

func (c *Cluster) newNetwork() *network {
	o := c.options
	w := new(network)
	if o.Placement == nil || o.Placement.Distance {
		w.table = o.Network
	}
	if !o.Hooks && w.table.Perfect() && !slices.ContainsFunc(o.Events, needsRelays) {
		return w
	}
	w.paths, w.relays = map[route]*relay.Path{}, map[route]*relay.Relay{}
	for from := 1; from <= o.Everyone(); from++ {
		for to := 1; to <= o.Everyone(); to++ {
			seed := o.Seed<<12 | uint64(from<<6|to)
			w.paths[route{from, to}] = relay.NewPath(quality(w.table.Between(from, to)), seed)
		}
	}
	return w
}

func quality(l scenario.Link) relay.Quality {
	return relay.Quality{Delay: l.RoundTrip.Duration / 2, Loss: l.Loss, BitsPerSecond: l.Bandwidth * 1e6}
}

// startRelays starts the relays of an operator's outgoing links, if the network
// has any, and returns their addresses by peer.
func (c *Cluster) startRelays(from int) (addresses []config.Peer, err error) {
	w := c.network
	for _, peer := range c.Policy.Operators {
		if !w.relayed() || peer.Number == from {
			continue
		}
		ln, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		out, back := route{from, peer.Number}, route{peer.Number, from}
		r := relay.New(peer.PeerAddress, w.paths[out], w.paths[back])
		w.relays[out] = r
		addresses = append(addresses, config.Peer{Number: peer.Number, Address: ln.Addr().String()})
		c.background.Go(func() { r.Serve(c.alive, ln) })
	}
	return addresses, nil
}

// impair applies a partition or a degradation to the links that one operator
// dials, and returns how to undo that.
func (w *network) impair(from int, e scenario.Event) (undo func()) {
	var undos []func()
	for r, link := range w.relays {
		outward, inward := separates(e, r.from, r.to), separates(e, r.to, r.from)
		switch {
		case r.from != from:
		case e.Action == scenario.Partition && (outward || inward && !e.OneWay):
			undos = append(undos, link.Cut())
		case e.Action == scenario.Degrade && (outward || inward):
			for _, r := range []route{r, {r.to, r.from}} {
				w.paths[r].Set(quality(e.Link))
				undos = append(undos, func() { w.paths[r].Set(quality(w.table.Between(r.from, r.to))) })
			}
		}
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// separates reports whether a is one of e's operators and b one of its peers.
func separates(e scenario.Event, a, b int) bool {
	if len(e.Peers) == 0 {
		return slices.Contains(e.Operators, a) && !slices.Contains(e.Operators, b)
	}
	return slices.Contains(e.Operators, a) && slices.Contains(e.Peers, b)
}
