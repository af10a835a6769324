package logserver

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// chunkSize is how much a reader is sent before the next one has its turn.
	chunkSize = 64 << 10
	// requestCost and computeCost are what a request, and the computing of a
	// tile, are charged in bytes: about what takes as long to send.
	requestCost = 16 << 10
	computeCost = chunkSize

	// A reader that takes no chunk for stallTimeout is cut off. After
	// evictAfter it already gives way to a newcomer who would find no room.
	stallTimeout = 30 * time.Second
	evictAfter   = time.Second
)

var (
	errBusy    = errors.New("too many readers")
	errEvicted = errors.New("the reader stalled")
)

// A share is the part of the server that one kind of read may use. Shares lend
// each other nothing, so no crowd of one kind delays another.
type share struct {
	name  string
	bytes *rate.Limiter
	room  int

	sent, refused, evicted atomic.Uint64

	mu      sync.Mutex
	readers map[*reader]time.Time // when its write in progress began, or zero
}

func newShare(name string, bytesPerSecond, room int) *share {
	return &share{
		name: name, room: room,
		bytes:   rate.NewLimiter(rate.Limit(bytesPerSecond), max(bytesPerSecond/4, chunkSize)),
		readers: make(map[*reader]time.Time),
	}
}

// A reader is a response in progress. Its writes are paced by its share.
type reader struct {
	http.ResponseWriter
	ctx     context.Context
	share   *share
	control *http.ResponseController
}

// admit finds room for a response, and waits until cost is paid. If it
// succeeds, the caller must call leave.
func (s *share) admit(w http.ResponseWriter, r *http.Request, cost int) (*reader, error) {
	rd := &reader{ResponseWriter: w, ctx: r.Context(), share: s, control: http.NewResponseController(w)}
	if !s.enter(rd) {
		s.refused.Add(1)
		return nil, errBusy
	}
	if err := s.bytes.WaitN(rd.ctx, cost); err != nil {
		rd.leave()
		return nil, errBusy
	}
	return rd, nil
}

func (s *share) enter(rd *reader) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.readers) >= s.room && !s.evict() {
		return false
	}
	s.readers[rd] = time.Time{}
	return true
}

// evict cuts off the reader that has been stalled longest. It needs mu.
func (s *share) evict() bool {
	var victim *reader
	oldest := time.Now().Add(-evictAfter)
	for rd, since := range s.readers {
		if !since.IsZero() && since.Before(oldest) {
			victim, oldest = rd, since
		}
	}
	if victim == nil {
		return false
	}
	delete(s.readers, victim)
	victim.setDeadline(oldest)
	s.evicted.Add(1)
	return true
}

func (s *share) active() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.readers)
}

func (rd *reader) leave() {
	rd.share.mu.Lock()
	defer rd.share.mu.Unlock()
	delete(rd.share.readers, rd)
}

// Write sends b in turns with the share's other readers.
func (rd *reader) Write(b []byte) (written int, err error) {
	for chunk := range slices.Chunk(b, chunkSize) {
		if err := rd.share.bytes.WaitN(rd.ctx, len(chunk)); err != nil {
			return written, err
		}
		rd.setDeadline(time.Now().Add(stallTimeout))
		if !rd.mark(time.Now()) {
			return written, errEvicted
		}
		n, err := rd.ResponseWriter.Write(chunk)
		rd.mark(time.Time{})
		rd.share.sent.Add(uint64(n))
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// mark notes since when rd has been writing, unless it has been evicted.
func (rd *reader) mark(since time.Time) (present bool) {
	rd.share.mu.Lock()
	defer rd.share.mu.Unlock()
	if _, present = rd.share.readers[rd]; present {
		rd.share.readers[rd] = since
	}
	return present
}

// setDeadline fails only if the connection is gone, which the next write
// reports, or if the writer is no connection and so cannot stall.
func (rd *reader) setDeadline(t time.Time) { _ = rd.control.SetWriteDeadline(t) }
