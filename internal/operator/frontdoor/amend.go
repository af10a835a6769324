package frontdoor

import (
	"errors"
	"io"
	"net/http"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/policy"
)

func (d *door) serveAmendment(w http.ResponseWriter, r *http.Request) {
	limit := d.policy.MaxAmendmentSize()
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, int64(limit)))
	if errors.Is(err, serve.ErrBusy) {
		reply(w, nil, readProblem(err))
		return
	} else if err != nil {
		reply(w, nil, malformed("cannot read an amendment of at most %d bytes: %v", limit, err))
		return
	}
	a, err := policy.ParseAmendment(body)
	if err != nil {
		reply(w, nil, malformed("%v", err))
		return
	}
	reply(w, struct{}{}, d.issuer.Amend(r.Context(), a))
}
