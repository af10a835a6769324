// Package resolver asks the operator's own DNSSEC-validating resolver.
//
// A reply counts only if it comes from the resolver's address, to the query's port,
// and repeats both the random ID and the question. That stops a forger off the path.
// One on it cannot be stopped: a stub takes the resolver's word on DNSSEC.
package resolver

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/guard"
)

const (
	resendBackoff = 4 // the resolver does its own retrying, so most resends are wasted
	minResend     = 250 * time.Millisecond

	headerSize   = 12
	responseBit  = 0x80 // in the header's third byte
	truncatedBit = 0x02 // likewise

	// queryHeader follows the ID: recursion desired, the AD bit (RFC 6840
	// section 5.7), one question and one additional record.
	queryHeader = "\x01\x20\x00\x01\x00\x00\x00\x00\x00\x01"
	// edns is that record: UDP replies of up to 1232 bytes.
	edns = "\x00\x00\x29\x04\xd0\x00\x00\x00\x00\x00\x00"
)

// A Client talks to one resolver. It is safe for concurrent use.
type Client struct {
	server               netip.AddrPort
	dialTCP              guard.DialFunc
	tcpSlots, briefSlots chan struct{}
	ports                ports
	trust                trust
	latency              atomic.Int64 // moving average, in nanoseconds
	gauge                gauge
	sessions             sync.Pool // closed ones, with their queries' buffers
}

// Dial opens the sockets, from source if it is set and of the server's family.
// It sends nothing, so the resolver need not be up.
func Dial(server netip.AddrPort, source netip.Addr) (*Client, error) {
	c := &Client{server: server, dialTCP: guard.From(source), tcpSlots: make(chan struct{}, maxTCPQueries), briefSlots: make(chan struct{}, maxTCPQueries)}
	c.gauge.pace.Store(maxPace)
	c.trust.wake = make(chan struct{}, 1)
	if err := c.ports.open(server, source, &c.gauge); err != nil {
		return nil, fmt.Errorf("opening a socket to the resolver: %w", err)
	}
	return c, nil
}

// IsLocal reports whether the resolver is surely on this machine.
func (c *Client) IsLocal() bool { return c.server.Addr().IsLoopback() }

// Close closes the sockets.
func (c *Client) Close() { c.ports.close() }

// Probe asks one question of the resolver, trusted or not.
func (c *Client) Probe(ctx context.Context, name string, qtype uint16, timeout time.Duration) (Answer, error) {
	s := c.Begin(ctx, timeout)
	defer s.Close()
	s.probe = true
	return s.Get(name, qtype)
}

// Fetches reports whether the resolver can get any answer to a question, even one that DNSSEC refutes.
func (c *Client) Fetches(ctx context.Context, name string, qtype uint16) bool {
	query := new(dns.Msg).SetQuestion(dns.Fqdn(name), qtype)
	query.CheckingDisabled = true
	reply, err := AskByTCP(ctx, c.dialTCP, c.server, query)
	return err == nil && reply.Rcode != dns.RcodeServerFailure
}

// AskByTCP asks any server one question, by the deadline of ctx. The reply is for finding faults, and is not to be believed.
func AskByTCP(ctx context.Context, dial guard.DialFunc, server netip.AddrPort, query *dns.Msg) (*dns.Msg, error) {
	by, _ := ctx.Deadline()
	conn, err := dial(ctx, server, by)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	stream := dns.Conn{Conn: conn}
	if err := stream.WriteMsg(query); err != nil {
		return nil, err
	}
	return stream.ReadMsg()
}

// resendAfter is how long a reply may take before its query is presumed lost.
func (c *Client) resendAfter() time.Duration {
	return max(minResend, 2*time.Duration(c.latency.Load()))
}

// noteLatency may lose an update to a race, which an average can bear.
func (c *Client) noteLatency(d time.Duration) {
	average := c.latency.Load()
	c.latency.Store(average + (int64(d)-average)/64)
}

// A query is one question on its way. It belongs to a Session; the socket's
// reader only stores the reply and wakes the session.
type query struct {
	name    string // fully qualified
	qtype   uint16
	id      uint16
	packet  []byte
	wake    chan<- struct{}
	next    *query // that waits with the same ID
	reply   []byte
	replied atomic.Bool // reply is set

	sent     bool // and not yet presumed lost
	done     bool // answer and err are set
	believed bool // the resolver has shown, since the reply, that it validates
	answer   Answer
	err      error
}

// pack builds the query's packet, all but the ID.
func (q *query) pack() error {
	size := headerSize + len(q.name) + 1 + 4 + len(edns)
	packet := slices.Grow(q.packet, size)[:size]
	copy(packet[2:], queryHeader)
	end, err := dns.PackDomainName(q.name, packet, headerSize, nil, false)
	if err != nil {
		return err
	}
	packet = binary.BigEndian.AppendUint16(packet[:end], q.qtype)
	packet = binary.BigEndian.AppendUint16(packet, dns.ClassINET)
	q.packet = append(packet, edns...)
	return nil
}

// question returns the question in wire form.
func (q *query) question() []byte { return q.packet[headerSize : len(q.packet)-len(edns)] }
