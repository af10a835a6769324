package frontdoor

import (
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/request"
)

func (d *door) status(r *http.Request) (*api.Status, error) {
	var id request.ID
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return nil, malformed("%v", err)
	}
	wait, err := waitOf(r)
	if err != nil {
		return nil, err
	}
	statuses, errs := d.await(r, wait, id)
	return statuses[0], errs[0]
}

func (d *door) bulkStatus(r *http.Request, body []byte) (any, error) {
	var in api.StatusQuery
	if err := decodeBulk(body, &in, &in.IDs, "ids"); err != nil {
		return nil, err
	}
	wait, err := waitOf(r)
	if err != nil {
		return nil, err
	}
	statuses, errs := d.await(r, wait, in.IDs...)
	results := make([]api.StatusResult, len(statuses))
	for i, status := range statuses {
		if results[i].Status = status; status == nil {
			results[i].Problem = api.NewProblem(errs[i])
		}
	}
	return api.StatusResponse{Results: results}, nil
}

func waitOf(r *http.Request) (time.Duration, error) {
	text := r.URL.Query().Get("wait")
	if text == "" {
		return 0, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 {
		return 0, malformed("wait must be a duration such as 20s")
	}
	return min(wait, api.MaxWait), nil
}

// await returns the statuses as soon as one is settled, or after wait. A
// request can settle only when the issuer changes, so in between a held call
// is a parked goroutine and nothing more.
func (d *door) await(r *http.Request, wait time.Duration, ids ...request.ID) ([]*api.Status, []error) {
	ctx, from := r.Context(), source.Of(r.RemoteAddr)
	if wait == 0 || !d.held.Take(from, 1) {
		return d.issuer.Status(ctx, ids...)
	}
	defer d.held.Return(from, 1)

	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	for {
		changed := d.issuer.Changed() // before looking, so that no change is missed
		statuses, errs := d.issuer.Status(ctx, ids...)
		if !worthHolding(statuses) {
			return statuses, errs
		}
		select {
		case <-changed:
		case <-timeout.C:
			return d.issuer.Status(ctx, ids...) // verdicts arrive without a change
		case <-ctx.Done():
			return statuses, errs
		}
	}
}

// worthHolding reports whether some request is known and none is settled.
func worthHolding(statuses []*api.Status) bool {
	known := false
	for _, status := range statuses {
		if status != nil && status.Settled() {
			return false
		}
		known = known || status != nil
	}
	return known
}
