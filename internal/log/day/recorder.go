package day

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"os"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lantern-trust/lantern/policy"
)

// File is the name of the saved report in a data directory. It holds no promise, and may be lost.
const File = "day"

const (
	// remembered is how many attempts may begin before one that has not ended is forgotten:
	// ten minutes' worth at one of seven doors, when they issue 1,500 a second.
	remembered = 1 << 17
)

// A Recorder is safe for concurrent use. A nil one counts nothing.
type Recorder struct {
	// Waited, which may be nil, is told of each wait for a certificate. It must not block.
	Waited func(seconds float64)

	policy   *policy.Policy
	path     string
	now      func() time.Time
	attempts *lru.Cache[[8]byte, *attempt]
	changed  chan struct{} // holds a token while a change may be unsaved

	mu      sync.Mutex
	report  Report
	encoded []byte // as of the last look or save
}

// An attempt is a native request, or an ACME order. The recorder's lock guards it.
type attempt struct {
	began int64 // in Unix nanoseconds
	ended bool
}

// Open returns a recorder that goes on from the report at path, if that can be read.
func Open(path string, p *policy.Policy, now func() time.Time) *Recorder {
	r := &Recorder{policy: p, path: path, now: now, changed: make(chan struct{}, 1)}
	r.attempts, _ = lru.New[[8]byte, *attempt](remembered) // It fails only for a size below 1.
	if r.encoded, _ = os.ReadFile(path); json.Unmarshal(r.encoded, &r.report) != nil || r.report == nil {
		r.report, r.encoded = Report{}, []byte("{}")
	}
	return r
}

func keyOf(id []byte) [8]byte { return [8]byte(id[len(id)-8:]) }

// Began says that an owner is waiting for the request or order with an ID. The first call counts.
func (r *Recorder) Began(id []byte) {
	if r != nil {
		r.attempts.ContainsOrAdd(keyOf(id), &attempt{began: r.now().UnixNano()})
	}
}

// Issued says that what began has its certificate.
func (r *Recorder) Issued(id []byte) {
	r.end(id, func(s *Span, wait time.Duration) {
		if s.Waits.add(wait); r.Waited != nil {
			r.Waited(wait.Seconds())
		}
	})
}

// Rejected says that a request or order has failed its checks.
func (r *Recorder) Rejected(id []byte) {
	r.Began(id) // It may have been forgotten.
	r.end(id, func(s *Span, _ time.Duration) {
		s.Rejected, s.Sample = s.Rejected+1, s.Sample.with(binary.BigEndian.Uint32(id[len(id)-4:]))
	})
}

func (r *Recorder) end(id []byte, count func(*Span, time.Duration)) {
	if r == nil {
		return
	}
	a, _ := r.attempts.Peek(keyOf(id))
	r.change(r.now(), func(s *Span) {
		if a != nil && !a.ended {
			a.ended = true
			count(s, r.now().Sub(time.Unix(0, a.began)))
		}
	})
}

// change has the span of a time changed, under the lock.
func (r *Recorder) change(at time.Time, f func(*Span)) {
	first := SpanAt(r.policy, at)
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.report[first]
	if s.Waits == nil || s.Absent == nil || s.Behind == nil {
		s = Span{Waits: Waits{}, Absent: map[int]uint32{}, Behind: map[int]uint32{}}
		r.prune(first)
	}
	f(&s)
	r.report[first] = s
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// prune needs the lock.
func (r *Recorder) prune(newest uint64) {
	for first, s := range r.report {
		switch {
		case first+Spans*SpanLength(r.policy) > newest:
		case len(s.HeldUp) > 0 && first+uint64(r.policy.WindowLength) > newest:
			r.report[first] = Span{HeldUp: s.HeldUp}
		default:
			delete(r.report, first)
		}
	}
}

func (r *Recorder) encode() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.encoded, _ = json.Marshal(r.report) // Numbers cannot fail.
	return r.encoded
}

// ServeHTTP serves [Path].
func (r *Recorder) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	r.mu.Lock()
	encoded := r.encoded
	r.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(encoded) // It fails only if the caller has gone.
}
