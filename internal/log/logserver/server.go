// Package logserver serves a log store over HTTP, for operators and mirrors
// alike. docs/reference/log.md describes the interface.
//
// Reading must never slow issuance, so every response draws on one of three
// fixed shares of the machine: heads, the newest batches, and history.
package logserver

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
)

// freshBatches is how many of the newest batches are not history.
const freshBatches = 2

// The values of Cache-Control.
const (
	forever    = "public, max-age=31536000, immutable"
	revalidate = "no-cache"
	never      = "no-store"
)

const (
	typeBinary = "application/octet-stream"
	typeJSON   = "application/json"
	typeText   = "text/plain; charset=utf-8"
)

var (
	errNotFound   = errors.New("not found")
	errBadRequest = errors.New("bad request")
)

// A Server is an http.Handler for the read interface, and a
// prometheus.Collector. It sets its own write deadlines.
type Server struct {
	store *logstore.Store
	log   *slog.Logger
	mux   *http.ServeMux

	heads, fresh, history *share
	waiters               *limit.Room[source.Source] // of long polls

	mu      sync.Mutex
	current *snapshot
	rush    rush
}

// New returns a server of store, within limits that have passed Check.
func New(store *logstore.Store, limits Limits, log *slog.Logger) *Server {
	limits = limits.withDefaults()
	quarter, reserve := limits.MiBPerSecond<<20/4, limits.Waiters/4
	s := &Server{
		store: store, log: log, mux: http.NewServeMux(),
		heads:   newShare("heads", quarter, limits.Readers),
		fresh:   newShare("fresh", 2*quarter, limits.Readers),
		history: newShare("history", quarter, limits.Readers),
		waiters: &limit.Room[source.Source]{Size: int64(limits.Waiters), Common: int64(limits.Waiters - reserve)},
	}
	s.rush = newRush(s.fresh.bytes, limits.RushMiBPerSecond<<20, store.Latest())
	s.handle(api.PathTip, s.serveHead(func(now *snapshot) *document { return now.tip }))
	s.handle(api.PathView, s.serveHead(func(now *snapshot) *document { return now.view }))
	s.handle(api.PathCheckpoint, s.serveHead(func(now *snapshot) *document { return now.checkpoint }))
	s.handle(api.PathSlice, s.serveSlice)
	s.handle(api.PathSlices, s.serveSlices)
	s.handle(api.PathUpdate, s.serveUpdate)
	s.handle(api.PathAmendments+"/{k}", s.serveRecord)
	s.handle(api.PathLandmarks, s.serveLandmarks)
	s.handle(api.PathWindows+"/{n}", s.serveWindow)
	s.handle(api.PathBatches+"/{n}/outline", s.serveOutline)
	s.handle(api.PathBatches+"/{n}/edge", s.serveEdge)
	s.handle(api.PathBatches+"/{n}/bundles", s.serveBundles)
	s.handle(api.PathBatches+"/{n}/revocations", s.serveRevocations)
	s.handle(api.PathTiles+"/", s.serveTile)
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// A handler returns an error only if it has written nothing.
type handler func(http.ResponseWriter, *http.Request) error

func (s *Server) handle(pattern string, h handler) {
	s.mux.HandleFunc("GET "+pattern, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if err := h(w, r); err != nil && r.Context().Err() != nil {
			panic(http.ErrAbortHandler) // the reader has gone, or the server is going: no status would be true
		} else if err != nil {
			s.fail(w, err)
		}
	})
}

func (s *Server) fail(w http.ResponseWriter, err error) {
	var status int
	switch {
	case errors.Is(err, errBadRequest):
		status = http.StatusBadRequest
	case errors.Is(err, errNotFound), errors.Is(err, logstore.ErrNoEdge):
		status = http.StatusNotFound
	case errors.Is(err, logstore.ErrNoEntries):
		status = http.StatusGone
	case errors.Is(err, errBusy):
		status = http.StatusTooManyRequests
		w.Header().Set("Retry-After", "1")
	case errors.Is(err, logstore.ErrNotYet):
		status = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", "1")
	default:
		s.log.Error("cannot read the log", "error", err)
		status, err = http.StatusInternalServerError, errors.New("cannot read the log")
	}
	w.Header().Set("Cache-Control", never)
	http.Error(w, err.Error(), status)
}

// number returns the batch or window that r names, and the share for reading it.
func (s *Server) number(r *http.Request) (uint64, *share, error) {
	text := r.PathValue("n")
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil || text != strconv.FormatUint(n, 10) {
		return 0, nil, fmt.Errorf("%w: want a decimal number with no leading zero", errNotFound)
	}
	latest := s.store.Latest()
	switch {
	case latest == nil:
		return 0, nil, s.noWindow()
	case n > latest.Number:
		return 0, nil, fmt.Errorf("%w: batch %d is after the newest that is published here", errNotFound, n)
	case latest.Number-n < freshBatches:
		return n, s.fresh, nil
	}
	return n, s.history, nil
}

// A document is a whole response.
type document struct {
	body                      []byte
	contentType, cacheControl string
	encoding                  string // "gzip", or empty
	etag                      string // only for what may change
	location                  string // with the query that it answers, which a cache may ignore
	shared                    bool   // the body is in memory whether or not anyone reads it
}

func immutable(body []byte) *document {
	return &document{body: body, contentType: typeBinary, cacheControl: forever}
}

func mutable(body []byte, contentType string) *document {
	return &document{body: body, contentType: contentType, cacheControl: revalidate, etag: api.ETag(mtc.LeafHash(body))}
}

func (d *document) forAll() *document {
	d.shared = true
	return d
}

// serve makes a document and sends it, all within a share.
func serve(w http.ResponseWriter, r *http.Request, from *share, cost int, build func() (*document, error)) error {
	rd, err := from.admit(w, r, cost)
	if err != nil {
		return err
	}
	defer rd.leave()
	d, err := rd.build(build)
	if err != nil {
		return err
	}
	if d.writeHeader(w, r, len(d.body)) {
		_, _ = rd.Write(d.body) // a failure is the reader's to notice
	}
	return nil
}

// writeHeader sends the header, and reports whether a body must follow.
func (d *document) writeHeader(w http.ResponseWriter, r *http.Request, size int) bool {
	h := w.Header()
	h.Set("Cache-Control", d.cacheControl)
	if d.etag != "" {
		h.Set("ETag", d.etag)
	}
	if d.knownTo(r) {
		w.WriteHeader(http.StatusNotModified)
		return false
	}
	if d.location != "" {
		h.Set("Content-Location", d.location)
	}
	if d.encoding != "" {
		h.Set("Content-Encoding", d.encoding)
	}
	h.Set("Content-Type", d.contentType)
	h.Set("Content-Length", strconv.Itoa(size))
	w.WriteHeader(http.StatusOK)
	return r.Method != http.MethodHead
}
