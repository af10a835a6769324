package resolver

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	receiveBuffer = 4 << 20 // a burst of replies must not overflow it
	maxTrain      = 8       // queries for one system call
	maxReplySize  = 1500    // above what queries allow
	// maxDoze bounds the time between looks at a socket on which nothing has been sent for a while.
	maxDoze = 64 * time.Millisecond
)

// A socket carries the queries of many sessions.
type socket struct {
	pipe    *pipe
	gauge   *gauge
	users   atomic.Int32  // it is closed when the last has released it
	stirred chan struct{} // by a query, or by its closing

	mu      sync.Mutex
	waiting map[uint16]*query // by ID: the first of a list
	waking  []chan<- struct{} // belongs to read
}

func dialSocket(from, to *net.UDPAddr, g *gauge) (*socket, error) {
	conn, err := net.DialUDP("udp", from, to)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(receiveBuffer) // with less, more queries are resent
	pipe, err := newPipe(conn)
	if err != nil {
		return nil, err
	}
	return &socket{pipe: pipe, gauge: g, stirred: make(chan struct{}, 1), waiting: make(map[uint16]*query)}, nil
}

func (s *socket) retain() { s.users.Add(1) }

func (s *socket) release() {
	if s.users.Add(-1) == 0 {
		s.close()
	}
}

func (s *socket) close() {
	s.pipe.close()
	pace.Wake(s.stirred)
}

// register gives q an unpredictable ID that no waiting query for the same
// question has.
func (s *socket) register(q *query) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		q.id = uint16(rand.Uint32()) // ChaCha8, seeded by the system
		q.next = s.waiting[q.id]
		if q.next.find(q.question()) == nil {
			break
		}
	}
	s.waiting[q.id] = q
	binary.BigEndian.PutUint16(q.packet, q.id)
}

// find returns the query, in the list that begins with q, that asks a question.
func (q *query) find(question []byte) *query {
	for q != nil && !bytes.Equal(q.question(), question) {
		q = q.next
	}
	return q
}

// forget ends the socket's use of q.
func (s *socket) forget(q *query) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unlink(s.waiting[q.id], q)
}

// unlink takes q out of the list for its ID, which begins with first.
func (s *socket) unlink(first, q *query) {
	switch {
	case first != q:
		for at := first; at != nil; at = at.next {
			if at.next == q {
				at.next = q.next
			}
		}
	case q.next != nil:
		s.waiting[q.id] = q.next
	default:
		delete(s.waiting, q.id)
	}
}

func (s *socket) send(packets [][]byte) {
	if len(packets) == 0 {
		return
	}
	s.pipe.send(packets)
	pace.Wake(s.stirred)
	for range packets {
		s.gauge.sample(s)
	}
}

// read looks for replies at each beat, so that a session wakes once for all of its own,
// and less and less often while no query is sent. It returns when the socket is closed.
func (s *socket) read() {
	var doze time.Duration
	timer, deliver := time.NewTimer(pace.ToBeat(0)), s.deliver
	for open := true; open; open = s.pipe.receive(deliver) {
		select {
		case <-timer.C:
			doze = min(doze+doze/8+time.Millisecond/2, maxDoze)
		case <-s.stirred:
			doze = 0
			time.Sleep(pace.ToBeat(0))
		}
		timer.Reset(pace.ToBeat(doze))
	}
}

func (s *socket) deliver(packets [][]byte) {
	answered := int64(0)
	s.mu.Lock()
	for _, packet := range packets {
		id, question, ok := splitReply(packet)
		first := s.waiting[id]
		q := first.find(question)
		if !ok || q == nil {
			continue
		}
		if len(packet) == maxReplySize {
			packet[2] |= truncatedBit // by the kernel
		}
		s.unlink(first, q)
		if !slices.Contains(s.waking, q.wake) {
			s.waking = append(s.waking, q.wake)
		}
		q.reply = append(q.reply, packet...)
		q.replied.Store(true) // its session may use it again from here on
		answered++
	}
	s.mu.Unlock()
	s.gauge.answered.Add(answered)
	for _, wake := range s.waking {
		pace.Wake(wake)
	}
	s.waking = s.waking[:0]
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
