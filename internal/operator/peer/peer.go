// Package peer connects an operator to the others.
//
// All connections use mutual TLS 1.3, pinned to the peer keys in the policy.
// An operator dials each peer for what it has to send: one stream of messages
// for each [Class], and one HTTP/2 connection for requests that have answers.
//
// Delivery is best effort, because the protocol above repairs losses anyway.
// In return, sending never blocks, and no peer can make another use more than
// a fixed amount of memory.
package peer

import (
	"context"
	"crypto"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/policy"
)

// A Class is a stream of messages with a connection of its own.
type Class int

const (
	Control Class = iota // small and urgent, such as votes
	Bulk                 // large, such as parcels
	ACME                 // about orders and accounts; it goes to Network.ReceiveACME
	Native               // about all other requests; it goes to Network.ReceiveNative
	classes
)

func (c Class) String() string { return [classes]string{"control", "bulk", "acme", "native"}[c] }

// MaxMessage returns the size limit of the class's messages. Only a slice's change needs the larger.
func (c Class) MaxMessage() int {
	if c == Bulk {
		return 16 << 20
	}
	return 8 << 20
}

// version is that of all that peers send and call. Releases that differ in it do not connect.
const version = "lantern/4"

// protocol is the class's ALPN name.
func (c Class) protocol() string { return version + " " + c.String() }

// A Handler takes what peers send.
type Handler interface {
	// Receive is called in order, from one goroutine at a time for each peer
	// and class. It may block, which holds up that stream, and it keeps msg.
	Receive(from int, msg []byte)
	// Disconnected is called when a peer's Control stream has ended, after its
	// last message and before the first of the next. Bulk messages may follow.
	Disconnected(peer int)
}

// A Network is one operator's end of all its connections.
type Network struct {
	// These are to their streams what Handler.Receive is to the others. Each must be set
	// before Run, if peers send on its stream.
	ReceiveACME, ReceiveNative func(from int, msg []byte)

	policy    *policy.Policy // for the consortium's hash
	self      int
	addresses map[int]string
	log       *slog.Logger
	refusals  rate.Sometimes // strangers must not flood the log

	roster  atomic.Pointer[roster]
	changed chan struct{} // holds a token if Run has yet to see the roster
}

// A link is all that concerns one peer, until it loses a key or changes its address.
type link struct {
	Number    int
	addresses []string      // more than one around a move
	failures  atomic.Uint32 // of dials, each of which gives the next address its turn
	refused   atomic.Bool   // the last dial ended with [ErrOtherProtocol]
	client    *http.Client
	out       [classes]*outbox
	in        [classes]*slot
	rpc       *slot

	retired context.Context // ends with the link
	retire  context.CancelFunc
}

// New returns the network of operator self, whose peer key is key. Peers are
// dialed at their addresses in the policy, unless addresses has another.
func New(p *policy.Policy, self int, key crypto.Signer, addresses map[int]string, log *slog.Logger) (*Network, error) {
	n := &Network{policy: p, self: self, addresses: addresses, log: log, changed: make(chan struct{}, 1)}
	n.refusals.Interval = time.Minute
	n.roster.Store(&roster{})
	if err := n.Follow(p, p.First(), p.Members(), key); err != nil {
		return nil, err
	}
	return n, nil
}

// Run keeps the connections up until ctx ends, and then returns nil. Messages
// go to h and requests to rpc. It closes ln, and calls h no more once it has
// returned.
func (n *Network) Run(ctx context.Context, ln net.Listener, h Handler, rpc http.Handler) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return n.dialAll(ctx) })
	server := n.newRPCServer(ctx, ln.Addr(), rpc)
	g.Go(func() error { return server.run(ctx) })
	g.Go(func() error { return n.accept(ctx, ln, h, server) })
	return g.Wait()
}

// Send queues msg, which must not change afterwards, for a peer. The message
// is dropped if the queue is full or the peer cannot be reached.
func (n *Network) Send(to int, c Class, msg []byte) {
	if l := n.link(to); l != nil {
		l.out[c].push(item{msg: msg})
	}
}

// SendLazy is Send on the Bulk stream for a message that is loaded only when
// its turn comes, so that a backlog takes no memory. If load returns nil,
// nothing is sent.
func (n *Network) SendLazy(to int, load func() []byte) {
	if l := n.link(to); l != nil {
		l.out[Bulk].push(item{load: load})
	}
}

// Client returns a client whose requests, for any https URL, go to the rpc
// handler of the given peer. The caller sets their deadlines and size limits.
func (n *Network) Client(to int) *http.Client {
	if l := n.link(to); l != nil {
		return l.client
	}
	return &http.Client{Transport: noPeer(to)}
}

// RunsOtherRelease reports whether the last attempt to reach a peer ended with [ErrOtherProtocol].
func (n *Network) RunsOtherRelease(peer int) bool {
	l := n.link(peer)
	return l != nil && l.refused.Load()
}

// A Reading is what one connection to a peer showed.
type Reading struct {
	RoundTrip   time.Duration
	ClockOffset time.Duration // its clock less ours, to within RoundTrip/2
}

// Probe connects to a peer and hangs up. It needs no Run, and does not disturb
// the connections of a running operator that has the same key. It is less patient than they are.
func (n *Network) Probe(ctx context.Context, to int) (Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	conn, reading, err := n.dialStream(ctx, n.link(to), Control)
	if err == nil {
		hangUp(conn)
	}
	return reading, err
}
