package logserver

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	listener "github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/source"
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

var errBusy = errors.New("too many readers")

// A share is the part of the server that one kind of read may use. Shares lend
// each other nothing, so no crowd of one kind delays another.
//
// Within a share, the sources that want bytes or room get equal parts, however
// many connections each opens. A source on its own has all of both.
type share struct {
	name  string
	bytes *rate.Limiter // serves its waiters in order
	room  int
	bench chan struct{} // holds a token while a document is being built

	sent, refused, evicted atomic.Uint64

	mu      sync.Mutex
	parties map[source.Source]*party
	readers int // in all parties
}

// A party is the readers of one source.
type party struct {
	source   source.Source
	turn     chan struct{} // holds a token while one of them waits for bytes
	building chan struct{} // likewise, for the bench
	readers  []*reader     // oldest first; the share's lock guards it
}

func newShare(name string, bytesPerSecond, room int) *share {
	return &share{
		name: name, room: room, bench: make(chan struct{}, 1),
		bytes:   rate.NewLimiter(rate.Limit(bytesPerSecond), max(bytesPerSecond/4, chunkSize)),
		parties: make(map[source.Source]*party),
	}
}

// A reader is a response in progress. Its writes are paced by its share.
type reader struct {
	http.ResponseWriter
	control *http.ResponseController
	share   *share
	party   *party
	ctx     context.Context // ends when the reader loses its place
	cancel  context.CancelFunc

	writing time.Time // when its write in progress began, or zero; the share's lock guards it
}

// admit finds room for a response, and waits until cost is paid. If it
// succeeds, the caller must call leave.
func (s *share) admit(w http.ResponseWriter, r *http.Request, cost int) (*reader, error) {
	rd := &reader{ResponseWriter: w, control: http.NewResponseController(w), share: s}
	if !s.enter(r, rd) {
		s.refused.Add(1)
		return nil, errBusy
	}
	if rd.pay(cost) != nil {
		rd.leave()
		return nil, errBusy
	}
	return rd, nil
}

func (s *share) enter(r *http.Request, rd *reader) bool {
	from := source.Of(r.RemoteAddr)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readers >= s.room && !s.evictFor(from) {
		return false
	}
	if s.parties[from] == nil {
		s.parties[from] = &party{source: from, turn: make(chan struct{}, 1), building: make(chan struct{}, 1)}
	}
	rd.party = s.parties[from]
	rd.ctx, rd.cancel = context.WithCancel(r.Context())
	rd.party.readers = append(rd.party.readers, rd)
	s.readers++
	return true
}

// evictFor makes room for a reader of the given source, if it can. It needs mu.
func (s *share) evictFor(newcomer source.Source) bool {
	victim := cmp.Or(s.longestStalled(), s.surplus(newcomer))
	if victim == nil {
		return false
	}
	if !victim.writing.IsZero() {
		victim.setDeadline(victim.writing)
	}
	s.remove(victim)
	s.evicted.Add(1)
	return true
}

// longestStalled returns a reader that has taken nothing for evictAfter, or
// nil. It needs mu.
func (s *share) longestStalled() (stalled *reader) {
	oldest := time.Now().Add(-evictAfter)
	for _, p := range s.parties {
		for _, rd := range p.readers {
			if !rd.writing.IsZero() && rd.writing.Before(oldest) {
				stalled, oldest = rd, rd.writing
			}
		}
	}
	return stalled
}

// surplus returns the newest reader of the source that has most, or nil if that
// would leave the source with fewer than the newcomer. It needs mu.
func (s *share) surplus(newcomer source.Source) (newest *reader) {
	most := 1
	if own := s.parties[newcomer]; own != nil {
		most += len(own.readers)
	}
	for _, p := range s.parties {
		if len(p.readers) > most {
			newest, most = p.readers[len(p.readers)-1], len(p.readers)
		}
	}
	return newest
}

// remove takes away a reader's place, if it still has one. It needs mu.
func (s *share) remove(rd *reader) {
	rd.cancel()
	p := rd.party
	if i := slices.Index(p.readers, rd); i >= 0 {
		s.readers--
		if p.readers = slices.Delete(p.readers, i, i+1); len(p.readers) == 0 {
			delete(s.parties, p.source)
		}
	}
}

func (s *share) active() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.readers
}

func (rd *reader) leave() {
	rd.share.mu.Lock()
	defer rd.share.mu.Unlock()
	rd.share.remove(rd)
}

// hold pays the listener for memory that the response keeps until it ends.
func (rd *reader) hold(bytes int) error {
	if listener.Charge(rd.ctx, bytes) != nil {
		rd.share.refused.Add(1)
		return errBusy
	}
	return nil
}

// build makes a document and pays for it. Its size is not known beforehand, and can be
// megabytes, so a share builds one at a time, and a source has one place in that queue.
func (rd *reader) build(build func() (*document, error)) (*document, error) {
	for _, turn := range []chan struct{}{rd.party.building, rd.share.bench} {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-rd.ctx.Done():
			return nil, errBusy
		}
	}
	d, err := build()
	if err != nil || d.shared {
		return d, err
	}
	return d, rd.hold(cap(d.body))
}

// pay waits until the share can afford so many bytes. A source has only one
// place in that queue, which is what makes the parts equal.
func (rd *reader) pay(bytes int) error {
	select {
	case rd.party.turn <- struct{}{}:
		defer func() { <-rd.party.turn }()
		return rd.share.bytes.WaitN(rd.ctx, bytes)
	case <-rd.ctx.Done():
		return rd.ctx.Err()
	}
}

// Write sends b in turns with the share's other readers.
func (rd *reader) Write(b []byte) (written int, err error) {
	for chunk := range slices.Chunk(b, chunkSize) {
		if err := rd.pay(len(chunk)); err != nil {
			return written, err
		}
		rd.setDeadline(time.Now().Add(stallTimeout))
		rd.mark(time.Now())
		if err := rd.ctx.Err(); err != nil { // evicted before the mark, so with no deadline
			return written, err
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

func (rd *reader) mark(writing time.Time) {
	rd.share.mu.Lock()
	defer rd.share.mu.Unlock()
	rd.writing = writing
}

// setDeadline fails only if the connection is gone, which the next write
// reports, or if the writer is no connection and so cannot stall.
func (rd *reader) setDeadline(t time.Time) { _ = rd.control.SetWriteDeadline(t) }
