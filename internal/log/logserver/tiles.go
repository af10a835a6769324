package logserver

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
)

func (s *Server) serveTile(w http.ResponseWriter, r *http.Request) error {
	t, ok := api.ParseTile(r.URL.Path)
	if !ok || !s.store.HasTile(max(t.Level, 0), t.Index, t.Width) {
		return fmt.Errorf("%w: no such tile in the newest tree here", errNotFound)
	}
	if t.Level == api.EntryLevel {
		w.Header().Set("Vary", "Accept-Encoding")
	}
	return serve(w, r, s.tileShare(t), computeCost, func() (*document, error) {
		return s.tile(t, acceptsGzip(r))
	})
}

// tileShare counts a tile as fresh if it reaches into one of the newest batches.
func (s *Server) tileShare(t api.Tile) *share {
	latest := s.store.Latest()
	end := (t.Index*bundle.Width + uint64(t.Width)) << (8 * max(t.Level, 0))
	if latest == nil || end > latest.Batches[max(len(latest.Batches)-freshBatches, 0)].Start {
		return s.fresh
	}
	return s.history
}

func (s *Server) tile(t api.Tile, gzip bool) (*document, error) {
	if t.Level != api.EntryLevel {
		hashes, err := s.store.HashTile(t.Level, t.Index, t.Width)
		return immutable(hashes), err
	}
	data, err := s.store.EntryTile(t.Index, t.Width)
	if err != nil {
		return nil, err
	}
	if gzip {
		d := immutable(data)
		d.encoding = "gzip"
		return d, nil
	}
	plain, err := new(bundle.Decoder).Inflate(data)
	return immutable(plain), err
}

func acceptsGzip(r *http.Request) bool {
	for offer := range strings.SplitSeq(strings.ToLower(r.Header.Get("Accept-Encoding")), ",") {
		coding, weight, _ := strings.Cut(strings.ReplaceAll(offer, " ", ""), ";q=")
		if coding == "gzip" {
			q, err := strconv.ParseFloat(weight, 64)
			return err != nil || q > 0
		}
	}
	return false
}
