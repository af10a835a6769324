package logserver

import (
	"fmt"
	"net/http"
	"strconv"
)

// serveRecord serves the record of one amendment. Copies differ in their signatures,
// but any one will do for ever.
func (s *Server) serveRecord(w http.ResponseWriter, r *http.Request) error {
	return serve(w, r, s.heads, requestCost, func() (*document, error) {
		text := r.PathValue("k")
		k, _ := strconv.Atoi(text) // what is no number differs from its text
		record, err := s.store.Record(k)
		if err != nil || text != strconv.Itoa(k) {
			return nil, fmt.Errorf("%w: no such amendment is published here", errNotFound)
		}
		return immutable(record), nil
	})
}
