package logserver

import (
	"fmt"
	"net/http"
)

// maxHeadSize is the size beyond which a document draws on the share for batches. A
// view that is full of revocation lists must not keep mirrors from the tip.
const maxHeadSize = 512 << 10

func (s *Server) serveRevocations(w http.ResponseWriter, r *http.Request) error {
	n, _, err := s.number(r)
	if err != nil {
		return err
	}
	load := func() (*document, error) {
		list, err := s.store.Revocations(n)
		if err == nil && list == nil {
			err = fmt.Errorf("%w: batch %d revoked nothing", errNotFound, n)
		}
		return immutable(list.Marshal()), err
	}
	if s.store.Expired(n) {
		return serve(w, r, s.history, computeCost, load) // from the disk
	}
	// A live list is in memory, and a reader can use no window until it has them all.
	d, err := load()
	if err != nil {
		return err
	}
	return serve(w, r, s.shareFor(len(d.body)), requestCost, func() (*document, error) { return d.forAll(), nil })
}

// shareFor returns the share for a document that relying parties need.
func (s *Server) shareFor(size int) *share {
	if size > maxHeadSize {
		return s.fresh
	}
	return s.heads
}
