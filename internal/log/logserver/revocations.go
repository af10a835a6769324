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
	list, err := s.store.Revocations(n)
	switch {
	case err != nil:
		return err
	case list == nil:
		return fmt.Errorf("%w: batch %d revoked nothing", errNotFound, n)
	}
	// However old it is, a reader can use no window that names a list until it has it.
	return serve(w, r, s.shareFor(list.Size()), requestCost, func() (*document, error) { return immutable(list.Marshal()), nil })
}

// shareFor returns the share for a document that relying parties need.
func (s *Server) shareFor(size int) *share {
	if size > maxHeadSize {
		return s.fresh
	}
	return s.heads
}
