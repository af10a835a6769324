package resolver

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	receiveBuffer = 4 << 20              // a burst of replies must not overflow it
	readBatch     = 16                   // replies for one system call
	maxTrain      = 8                    // queries, likewise
	readGap       = 2 * time.Millisecond // lets replies gather, so that a session wakes once for all of its own
	maxReplySize  = 1500                 // above what queries allow
)

// A socket carries the queries of many sessions.
type socket struct {
	conn   *net.UDPConn
	gauge  *gauge
	trains bool         // the kernel can cut one write into packets
	users  atomic.Int32 // it is closed when the last has released it

	mu      sync.Mutex
	waiting map[queryKey]*query
}

func newSocket(conn *net.UDPConn, g *gauge) *socket {
	_ = conn.SetReadBuffer(receiveBuffer) // with less, more queries are resent
	return &socket{conn: conn, gauge: g, trains: takesTrains(conn), waiting: make(map[queryKey]*query)}
}

func (s *socket) retain() { s.users.Add(1) }

func (s *socket) release() {
	if s.users.Add(-1) == 0 {
		s.conn.Close()
	}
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

// send sends packets in order. Those about one name have one size, and go
// through the kernel as a train, for little more than the cost of one.
func (s *socket) send(packets [][]byte) {
	for len(packets) > 0 {
		train := packets[:trainLength(packets)]
		packets = packets[len(train):]
		if len(train) == 1 || !s.trains || writeTrain(s.conn, train) != nil {
			for _, packet := range train {
				s.write(packet)
			}
		}
		for range train {
			s.gauge.sample(s)
		}
	}
}

// trainLength counts the packets that have the size of the first, and then one shorter.
func trainLength(packets [][]byte) int {
	size, n := len(packets[0]), 1
	for n < min(len(packets), maxTrain) && len(packets[n-1]) == size && len(packets[n]) <= size {
		n++
	}
	return n
}

// write treats an error as a lost packet. It usually reports an earlier packet,
// sent while the resolver was restarting.
func (s *socket) write(packet []byte) { _, _ = s.conn.Write(packet) }

func (s *socket) read() {
	conn := ipv4.NewPacketConn(s.conn) // reading a batch is the same in both families
	replies := make([]ipv4.Message, readBatch)
	for i := range replies {
		replies[i].Buffers = [][]byte{make([]byte, maxReplySize)}
	}
	for {
		n, err := conn.ReadBatch(replies, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for _, reply := range replies[:max(n, 0)] {
			packet := reply.Buffers[0][:reply.N]
			if len(packet) == maxReplySize {
				packet[2] |= truncatedBit // by the kernel
			}
			s.deliver(packet)
		}
		if n < readBatch {
			time.Sleep(readGap)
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
