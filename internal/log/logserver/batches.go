package logserver

import (
	"fmt"
	"math"
	"net/http"
	"strconv"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
)

func (s *Server) serveOutline(w http.ResponseWriter, r *http.Request) error {
	n, from, err := s.number(r)
	if err != nil {
		return err
	}
	return serve(w, r, from, computeCost, func() (*document, error) {
		outline, err := s.store.Outline(n)
		return immutable(outline.Marshal()), err
	})
}

func (s *Server) serveEdge(w http.ResponseWriter, r *http.Request) error {
	if open := s.openBatchOf(r); open != nil {
		return serve(w, r, s.fresh, requestCost, func() (*document, error) { return immutable(open.Before.Marshal()), nil })
	}
	n, from, err := s.number(r)
	if err != nil {
		return err
	}
	return serve(w, r, from, requestCost, func() (*document, error) {
		edge, err := s.store.Edge(n)
		return immutable(edge.Marshal()), err
	})
}

// openBatchOf returns the open batch, if that is the one which r names.
func (s *Server) openBatchOf(r *http.Request) *logstore.Shown {
	if open := s.store.Shown(); open != nil && r.PathValue("n") == strconv.FormatUint(open.Batch, 10) {
		return open
	}
	return nil
}

// serveBundles is the bulk read. It sends bundles as they are stored.
func (s *Server) serveBundles(w http.ResponseWriter, r *http.Request) error {
	if open := s.openBatchOf(r); open != nil {
		return s.serveOpenBundles(w, r, open)
	}
	n, from, err := s.number(r)
	if err != nil {
		return err
	}
	rd, err := from.admit(w, r, requestCost)
	if err != nil {
		return err
	}
	defer rd.leave()
	batch, err := s.store.OpenBatch(n)
	if err != nil {
		return err
	}
	defer batch.Close()
	first, end, err := parseRun(r, bundle.Count(batch.Head))
	if err != nil {
		return err
	}
	size, largest := 0, 0
	for i := first; i < end; i++ {
		size += bundle.FrameHeaderSize + batch.Size(i)
		largest = max(largest, bundle.FrameHeaderSize+batch.Size(i))
	}
	buffer := max(largest, min(size, chunkSize))
	if err := rd.hold(buffer); err != nil {
		return err
	}
	w.Header().Set("Content-Location", "bundles"+api.RunQuery(first, end))
	if immutable(nil).writeHeader(w, r, size) && sendBundles(rd, batch, first, end, make([]byte, 0, buffer)) != nil {
		panic(http.ErrAbortHandler) // so that no cache keeps the part that was sent
	}
	return nil
}

// serveOpenBundles sends only a run of full bundles, so its answer is the same after the close.
func (s *Server) serveOpenBundles(w http.ResponseWriter, r *http.Request, open *logstore.Shown) error {
	first, end, err := parseRun(r, math.MaxInt32)
	if err != nil {
		return err
	} else if full := (open.Size - open.Start) / bundle.Width; uint64(end) > full || first == end {
		return fmt.Errorf("%w: batch %d is open, and has %d full bundles here", errNotFound, open.Batch, full)
	}
	// A proxy that speaks HTTP/1.0 can tell only by the length that an answer was cut.
	size, err := s.store.OpenRunSize(open.Batch, first, end)
	if err != nil {
		return err
	}
	rd, err := s.fresh.admit(w, r, requestCost)
	if err != nil {
		return err
	}
	defer rd.leave()
	for i, held := first, 0; i < end; i++ {
		data, err := s.store.EntryTile(open.Start/bundle.Width+uint64(i), bundle.Width)
		if err == nil && len(data) > held {
			held, err = len(data), rd.hold(2*(len(data)-held))
		}
		if i == first && err != nil {
			return err
		} else if i == first {
			if w.Header().Set("Content-Location", "bundles"+api.RunQuery(first, end)); !immutable(nil).writeHeader(w, r, size+(end-first)*bundle.FrameHeaderSize) {
				return nil
			}
		}
		if err == nil {
			_, err = rd.Write(append(bundle.AppendFrameHeader(nil, len(data)), data...))
		}
		if err != nil {
			panic(http.ErrAbortHandler) // as in serveBundles
		}
	}
	return nil
}

// parseRun returns the bundles that r asks for, of a batch that has total.
func parseRun(r *http.Request, total int) (first, end int, err error) {
	if first, err = queryNumber(r, "from", 0); err != nil {
		return 0, 0, err
	}
	if first > total {
		return 0, 0, fmt.Errorf("%w: from is %d, but the batch has %d bundles", errBadRequest, first, total)
	}
	count, err := queryNumber(r, "count", math.MaxInt32)
	return first, first + min(count, total-first), err
}

func sendBundles(rd *reader, batch *logstore.Batch, first, end int, chunk []byte) (err error) {
	for i := first; i < end; i++ {
		if len(chunk)+bundle.FrameHeaderSize+batch.Size(i) > chunkSize {
			if _, err := rd.Write(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
		if chunk, err = batch.Append(bundle.AppendFrameHeader(chunk, batch.Size(i)), i); err != nil {
			return err
		}
	}
	_, err = rd.Write(chunk)
	return err
}
