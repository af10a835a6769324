// Package resolver asks the operator's own DNSSEC-validating resolver.
//
// All queries share a few long-lived UDP sockets. A reply counts only if it
// comes from the resolver's address and repeats both the random ID and the
// question. That does not stop a forger on the path, but neither would fresh
// ports: a stub takes the resolver's word on DNSSEC, so the path must be trusted.
package resolver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/guard"
)

const (
	socketCount   = 4       // spreads the load over the resolver's threads
	receiveBuffer = 4 << 20 // a burst of replies must not overflow it
	maxTCPQueries = 256     // bounds open files when every answer is truncated
	resendBackoff = 4       // the resolver does its own retrying, so most resends are wasted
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
	server   netip.AddrPort
	dialTCP  guard.DialFunc
	tcpSlots chan struct{}
	sockets  []*socket
	readers  sync.WaitGroup
	latency  atomic.Int64 // moving average, in nanoseconds
	gauge    gauge
}

// Dial opens the sockets, from source if it is set and of the server's family.
// It sends nothing, so the resolver need not be up.
func Dial(server netip.AddrPort, source netip.Addr) (*Client, error) {
	c := &Client{server: server, dialTCP: guard.From(source), tcpSlots: make(chan struct{}, maxTCPQueries)}
	c.gauge.pace.Store(maxPace)
	var from *net.UDPAddr
	if source.BitLen() == server.Addr().BitLen() {
		from = net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	for range socketCount {
		conn, err := net.DialUDP("udp", from, net.UDPAddrFromAddrPort(server))
		if err != nil {
			c.Close()
			return nil, fmt.Errorf("opening a socket to the resolver: %w", err)
		}
		_ = conn.SetReadBuffer(receiveBuffer) // with less, more queries are resent
		s := &socket{conn: conn, gauge: &c.gauge, waiting: make(map[queryKey]*query)}
		c.sockets = append(c.sockets, s)
		c.readers.Go(s.read)
	}
	return c, nil
}

// Close closes the sockets.
func (c *Client) Close() {
	for _, s := range c.sockets {
		s.conn.Close()
	}
	c.readers.Wait()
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

type queryKey struct {
	id       uint16
	question string // in wire form
}

// A query is one question on its way. It belongs to a Session; the socket's
// reader only stores the reply and wakes the session.
type query struct {
	name   string
	qtype  uint16
	key    queryKey
	packet []byte
	wake   chan<- struct{}
	reply  atomic.Pointer[[]byte]

	done   bool // answer and err are set
	answer Answer
	err    error
}

// pack builds the query's packet, all but the ID.
func (q *query) pack() error {
	packet := make([]byte, headerSize+len(q.name)+2+4+len(edns))
	copy(packet[2:], queryHeader)
	end, err := dns.PackDomainName(dns.Fqdn(q.name), packet, headerSize, nil, false)
	if err != nil {
		return err
	}
	packet = binary.BigEndian.AppendUint16(packet[:end], q.qtype)
	packet = binary.BigEndian.AppendUint16(packet, dns.ClassINET)
	q.key.question = string(packet[headerSize:])
	q.packet = append(packet, edns...)
	return nil
}

type socket struct {
	conn  *net.UDPConn
	gauge *gauge

	mu      sync.Mutex
	waiting map[queryKey]*query
}

// register gives q an unpredictable ID that no waiting query for the same
// question has.
func (s *socket) register(q *query) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		q.key.id = uint16(rand.Uint32()) // ChaCha8, seeded by the system
		if s.waiting[q.key] == nil {
			break
		}
	}
	s.waiting[q.key] = q
	binary.BigEndian.PutUint16(q.packet, q.key.id)
}

func (s *socket) forget(q *query) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting[q.key] == q {
		delete(s.waiting, q.key)
	}
}

func (s *socket) send(q *query) {
	s.write(q)
	s.gauge.sample(s)
}

// write treats an error as a lost packet. It usually reports an earlier packet,
// sent while the resolver was restarting.
func (s *socket) write(q *query) { _, _ = s.conn.Write(q.packet) }

func (s *socket) read() {
	buffer := make([]byte, dns.MaxMsgSize)
	for {
		n, err := s.conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			s.deliver(buffer[:n])
		}
	}
}

func (s *socket) deliver(packet []byte) {
	id, question, ok := splitReply(packet)
	if !ok {
		return
	}
	s.mu.Lock()
	q := s.waiting[queryKey{id, string(question)}]
	if q != nil {
		delete(s.waiting, q.key)
	}
	s.mu.Unlock()
	if q == nil {
		return
	}
	s.gauge.answered.Add(1)
	reply := append([]byte(nil), packet...)
	q.reply.Store(&reply)
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// splitReply finds the ID and the question of a reply.
func splitReply(packet []byte) (id uint16, question []byte, ok bool) {
	if len(packet) < headerSize || packet[2]&responseBit == 0 || binary.BigEndian.Uint16(packet[4:]) != 1 {
		return 0, nil, false
	}
	end := headerSize
	for end < len(packet) && packet[end] != 0 {
		end += 1 + int(packet[end])
	}
	end += 1 + 4 // the root label, the type and the class
	if end > len(packet) {
		return 0, nil, false
	}
	return binary.BigEndian.Uint16(packet), packet[headerSize:end], true
}
