package logserver

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	listener "github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/window"
)

// noWindow returns why no window is served.
func (s *Server) noWindow() error {
	if s.store.Count() > 0 {
		return fmt.Errorf("the newest window: %w", logstore.ErrNotYet)
	}
	return fmt.Errorf("%w: no window is published here yet", errNotFound)
}

// A snapshot holds the documents that change, encoded once for all readers.
type snapshot struct {
	changed          <-chan struct{} // closed once the snapshot is out of date
	grown            <-chan struct{} // likewise, but for the checkpoint alone
	tip              *document
	view, checkpoint *document   // nil before the first window
	windows          window.View // of view
	updateTag        string
}

func (s *Server) snapshot() *snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed, grown := s.store.Changed(), s.store.Grown()
	if s.current == nil || s.current.changed != changed {
		tip, _ := json.Marshal(s.store.Tip()) // numbers, hashes and sets cannot fail
		former := s.current
		s.current = &snapshot{changed: changed, tip: mutable(tip, typeJSON).forAll()}
		if view := s.store.View(); len(view) > 0 {
			s.current.view = mutable(view.MarshalServed(), typeBinary).forAll()
			if former != nil && former.view != nil && former.view.etag == s.current.view.etag {
				s.current.view = former.view // or slow readers would each keep a copy
			}
			s.current.windows, s.current.updateTag = view, api.ETag(view.Tag())
			s.rush.see(view[0].Number)
		} else if s.store.Count() > 0 {
			s.current.tip = nil // It would say that the log is empty.
		}
	}
	if s.current.grown != grown {
		next := *s.current
		next.grown, next.checkpoint = grown, nil
		if checkpoint, _ := s.store.Checkpoint(); checkpoint != nil {
			next.checkpoint = mutable(checkpoint, typeText).forAll()
		}
		s.current = &next
	}
	return s.current
}

// ServeWitnessed serves the checkpoints that outside witnesses have cosigned, which cosigned returns by their paths.
func (s *Server) ServeWitnessed(cosigned func(path string) []byte) {
	s.handle(api.PathWitnessed+"/{id}", func(w http.ResponseWriter, r *http.Request) error {
		return serve(w, r, s.heads, requestCost, func() (*document, error) {
			if checkpoint := cosigned(r.URL.Path); checkpoint != nil {
				return mutable(checkpoint, typeText).forAll(), nil
			}
			return nil, fmt.Errorf("%w: no witness with that key ID has cosigned here", errNotFound)
		})
	})
}

// knownTo reports whether the request says that its sender has d.
func (d *document) knownTo(r *http.Request) bool {
	return d.etag != "" && strings.Contains(r.Header.Get("If-None-Match"), d.etag)
}

// serveHead serves one document of the snapshot, with long polling.
func (s *Server) serveHead(pick func(*snapshot) *document) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		seconds, err := queryNumber(r, "wait", 0)
		if err != nil {
			return err
		}
		if seconds > 0 {
			s.await(r, pick, min(time.Duration(seconds)*time.Second, api.MaxWait))
		}
		from := s.heads
		if d := pick(s.snapshot()); d != nil && !d.knownTo(r) {
			from = s.shareFor(len(d.body))
		}
		return serve(w, r, from, requestCost, func() (*document, error) {
			if d := pick(s.snapshot()); d != nil {
				return d, nil
			}
			return nil, s.noWindow()
		})
	}
}

// await returns once the document exists and is news to r, or after wait.
// With too many waiting it returns at once, and the reader merely polls.
func (s *Server) await(r *http.Request, pick func(*snapshot) *document, wait time.Duration) {
	from := source.Of(r.RemoteAddr)
	if !listener.MayHold(r.Context()) {
		return
	}
	release := s.waiters.Enter(from, limit.LastPolls)
	if release == nil {
		return
	}
	defer release()
	ctx, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	for ctx.Err() == nil {
		now := s.snapshot()
		d, grown := pick(now), now.grown
		if d != nil && !d.knownTo(r) {
			return
		} else if d != now.checkpoint { // A slice is no news to the others.
			grown = nil
		}
		select {
		case <-grown:
		case <-now.changed:
		case <-ctx.Done():
		case <-listener.Stopping(ctx):
			return
		}
	}
}

func (s *Server) serveSlice(w http.ResponseWriter, r *http.Request) error {
	after, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("after"), "0"), 10, 63)
	if err != nil {
		return fmt.Errorf("%w: after must be a whole number below 2^63", errBadRequest)
	}
	return serve(w, r, s.fresh, requestCost, func() (*document, error) {
		if err := s.store.Unshown(); err != nil {
			return nil, err
		}
		shown := s.store.Shown()
		if shown == nil || shown.Size <= after {
			return nil, fmt.Errorf("%w: no slice of an open batch is published here with a larger log", errNotFound)
		}
		return &document{body: shown.Marshal(), contentType: typeBinary, cacheControl: revalidate}, nil
	})
}

func (s *Server) serveSlices(w http.ResponseWriter, r *http.Request) error {
	return serve(w, r, s.fresh, requestCost, func() (*document, error) {
		return mutable(window.MarshalSlices(s.store.Slices()), typeBinary), nil
	})
}

func (s *Server) serveWindow(w http.ResponseWriter, r *http.Request) error {
	n, from, err := s.number(r)
	if err != nil {
		return err
	}
	if from == s.fresh {
		from = s.heads
	}
	return serve(w, r, from, requestCost, func() (*document, error) {
		signed, err := s.store.Window(n)
		if err != nil {
			return nil, err
		}
		if signed.Signers() == signed.Under(s.store.Policy()).Members() {
			return immutable(signed.Marshal()), nil
		}
		return mutable(signed.Marshal(), typeBinary), nil
	})
}

// serveUpdate serves what the view adds to a relying party's.
func (s *Server) serveUpdate(w http.ResponseWriter, r *http.Request) error {
	reader, err := window.ParseSummary(s.store.Policy(), r.URL.Query().Get("have"))
	if err != nil {
		return fmt.Errorf("%w: have: %w", errBadRequest, err)
	}
	return serve(w, r, s.heads, requestCost, func() (*document, error) {
		now := s.snapshot()
		if len(now.windows) == 0 {
			return nil, s.noWindow()
		}
		return &document{
			body: now.windows.MarshalUpdate(reader), contentType: typeBinary, cacheControl: revalidate,
			etag: now.updateTag, location: "update?have=" + reader.String(),
		}, nil
	})
}

func (s *Server) serveLandmarks(w http.ResponseWriter, r *http.Request) error {
	return serve(w, r, s.heads, requestCost, func() (*document, error) {
		latest := s.store.Latest()
		if latest == nil {
			return nil, s.noWindow()
		}
		list, err := s.store.Landmarks(latest.Window)
		return mutable(list, typeText), err
	})
}

func queryNumber(r *http.Request, name string, absent int) (int, error) {
	query := r.URL.Query()
	if !query.Has(name) {
		return absent, nil
	}
	n, err := strconv.ParseUint(query.Get(name), 10, 31)
	if err != nil {
		return 0, fmt.Errorf("%w: %s must be a whole number below 2^31", errBadRequest, name)
	}
	return int(n), nil
}
