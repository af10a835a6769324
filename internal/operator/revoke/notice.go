package revoke

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/request"
)

// NoticeFile is the notice's name in a data directory.
const NoticeFile = "notice"

const (
	pollPause   = 2 * time.Second
	pollTimeout = 10 * time.Second
	// sureFor is how long a poll's answers hold. It outlasts a poll that waits for a silent peer.
	sureFor = pollTimeout + pollPause + 3*time.Second

	// A poll takes answers of up to maxPolled bytes. Larger ones are fetched one at a
	// time, each within largeTimeout, and then not again for largePause.
	maxPolled                = 64 << 10
	largeTimeout, largePause = time.Minute, time.Minute
)

var errLarge = errors.New("the notice is too large")

var errUnheard = errors.New("too few peers have lately said whether there is a notice of early renewal")

// A Board keeps the newest notice in which a quorum ask for early renewal, and serves
// it to owners and peers. A notice proves itself, so it needs no agreement: anyone
// may bring one, and the one of the highest rank stands, whatever becomes of its signers.
// It is safe for concurrent use.
type Board struct {
	// InTouchSince, which may be nil, returns when the operator last got its quorum back. A poll from before that counts for nothing.
	InTouchSince func() time.Time
	// Record, which may be nil, must succeed before the board takes a notice.
	Record func(*request.Decision) error

	log    *logstore.Store
	disk   disk.Disk
	path   string
	logger *slog.Logger

	mu     sync.Mutex // held while a notice is written
	posted atomic.Pointer[posting]
	heard  atomic.Pointer[time.Time] // when the last poll began that left no doubt
	large  sync.Map                  // has the peers whose notices were too large for a poll
}

type posting struct {
	*request.Decision
	body []byte // an api.Notice
}

// OpenBoard reads the notice at path. If that is missing or bad, the peers have it.
func OpenBoard(d disk.Disk, path string, log *logstore.Store, logger *slog.Logger) *Board {
	b := &Board{log: log, disk: d, path: path, logger: logger}
	if err := b.load(); err != nil && !errors.Is(err, os.ErrNotExist) {
		logger.Warn("ignoring the stored notice of early renewal", "error", err)
	}
	return b
}

func (b *Board) load() error {
	body, err := os.ReadFile(b.path)
	if err != nil {
		return err
	}
	var stored api.Notice
	if err := json.Unmarshal(body, &stored); err != nil {
		return err
	}
	d, err := stored.VerifyEver(b.log.Policy())
	if err == nil {
		b.posted.Store(&posting{d, body})
	}
	return err
}

// Notice returns the notice, or nil.
func (b *Board) Notice() *request.Decision {
	if p := b.posted.Load(); p != nil {
		return p.Decision
	}
	return nil
}

// IsCopied reports whether the board has had every notice at some time since it was opened.
func (b *Board) IsCopied() bool { return b.heard.Load() != nil }

// doubt returns an error if the board may have missed a notice.
func (b *Board) doubt() error {
	if at := b.heard.Load(); at == nil || time.Since(*at) > sureFor || b.InTouchSince != nil && at.Before(b.InTouchSince()) {
		return errUnheard
	}
	return nil
}

// take makes an encoded api.Notice the board's, if it proves itself.
func (b *Board) take(body []byte) error {
	var in api.Notice
	if err := json.Unmarshal(body, &in); err != nil || in.Decision == nil {
		return refuseNotice(err)
	}
	p := b.log.Policy()
	d, err := in.Verify(p)
	if err != nil && b.log.Count()+1 == p.First() { // In a handover, the operators before are still in force.
		d, err = in.Verify(p.Previous())
	}
	if err != nil {
		return refuseNotice(err)
	}
	return b.post(d)
}

func (b *Board) post(d *request.Decision) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if held := b.Notice(); held != nil && d.SameAs(held) {
		return nil
	} else if held != nil && !d.Replaces(held) {
		return refuseNotice(fmt.Errorf("the present notice, from %s, outranks this one: draft it again at an operator that has that", held.RenewFrom.Format(time.RFC3339)))
	}
	if b.Record != nil {
		if err := b.Record(d); err != nil {
			return err
		}
	}
	body, _ := json.Marshal(api.Notice{Decision: d.Marshal()}) // It has only bytes.
	if err := b.disk.Replace(b.path, filepath.Dir(b.path), 0o600, body); err != nil {
		return err
	}
	b.logger.Info("asking owners to renew early", "entries", d.List.Count(), "from", d.RenewFrom, "by", d.RenewBy)
	b.posted.Store(&posting{d, body})
	return nil
}

func refuseNotice(err error) error {
	if err == nil {
		return nil
	}
	return &api.Problem{Type: request.Malformed.String(), Detail: request.Printable(err.Error(), request.MaxDetailSize)}
}

// ServeHTTP serves api.PathNotice to peers, who become sure by asking each other.
func (b *Board) ServeHTTP(w http.ResponseWriter, r *http.Request) { b.serve(w, r, nil) }

// ServePublic serves it to owners. A board that may have missed a notice still gives and takes one, and says that it is unsure.
// gate fails if the operator is out of touch now, which its last poll does not show.
func (b *Board) ServePublic(gate func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		doubt := gate(r.Context())
		if doubt == nil {
			doubt = b.lastingDoubt(r.Context())
		}
		b.serve(w, r, doubt)
	}
}

// lastingDoubt is doubt, once the next poll has had time to end it.
func (b *Board) lastingDoubt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollPause+time.Second)
	defer cancel()
	for b.doubt() != nil {
		if !pace.For(ctx, pollPause/20) {
			return &api.RetryError{Reason: errUnheard.Error(), After: pollPause}
		}
	}
	return nil
}

func (b *Board) serve(w http.ResponseWriter, r *http.Request, doubt error) {
	var err error
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	answer := []byte("{}")
	switch r.Method {
	case http.MethodGet:
		after, _ := strconv.ParseInt(r.URL.Query().Get("after"), 10, 64)
		if p := b.posted.Load(); p != nil && p.Beats(after, r.URL.Query().Get("place")) && !b.isSpent(p.Decision) {
			if answer = p.body; doubt != nil { // This spares encoding megabytes again.
				answer = append([]byte(`{"unsure":true,`), answer[1:]...)
			}
		} else {
			err = doubt
		}
		if most, err := strconv.Atoi(r.URL.Query().Get("most")); err == nil && len(answer) > most {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
	case http.MethodPost:
		var body []byte
		body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, api.MaxBodySize))
		if err = refuseNotice(err); err == nil {
			err = b.take(body)
		}
		answer, _ = json.Marshal(api.Notice{Unsure: doubt != nil}) // It has only a flag.
	default:
		w.Header().Set("Allow", "GET, POST")
		w.WriteHeader(http.StatusMethodNotAllowed)
		return
	}
	if err != nil {
		problem := api.NewProblem(err)
		w.WriteHeader(problem.StatusCode())
		answer, _ = json.Marshal(problem) // It has only text and a number.
	}
	_, _ = w.Write(answer) // fails only if the caller has gone
}

// isSpent reports whether all that a notice names has expired.
func (b *Board) isSpent(d *request.Decision) bool {
	latest := b.log.Latest()
	return latest != nil && d.List.End() <= latest.Batches[0].Start
}
