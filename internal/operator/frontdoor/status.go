package frontdoor

import (
	"context"
	"encoding/json"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/request"
)

// A status call pays for each ID, and for its answers until it has paid for as
// many as can exist at a time.
const (
	costOfID      = 1 << 10
	answersAtOnce = 512 << 10
	// The issuer builds answers ahead of those that are written: up to answersAhead
	// bytes, of at most largeAnswer each.
	answersAhead = 128 << 10
	largeAnswer  = 32 << 10
)

func (d *door) serveStatus(w http.ResponseWriter, r *http.Request) {
	ids := make([]request.ID, 1)
	if err := ids[0].UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		reply(w, nil, malformed("%v", err))
		return
	}
	if err := d.prepare(r, ids); err != nil {
		reply(w, nil, err)
		return
	}
	for status, err := range d.statuses(r.Context(), ids) {
		reply(w, status, err)
	}
}

// serveBulkStatus writes each result as it is built. All of them together can
// take 60 MB.
func (d *door) serveBulkStatus(w http.ResponseWriter, r *http.Request) {
	var in api.StatusQuery
	body, err := readBody(w, r)
	if err == nil {
		err = decodeBulk(body, &in, &in.IDs, "ids")
	}
	if err == nil {
		err = d.prepare(r, in.IDs)
	}
	if err == nil && serve.Charge(r.Context(), min(max(len(in.IDs)-1, 0)*largeAnswer, answersAhead)) != nil {
		err = tryLater(serve.ErrBusy.Error(), time.Second)
	}
	if err != nil {
		reply(w, nil, err)
		return
	}
	writeHeader(w, http.StatusOK)
	encoder, before := json.NewEncoder(w), `{"results":[`
	for status, err := range d.statuses(r.Context(), in.IDs) {
		result := api.StatusResult{Status: status}
		if status == nil {
			result.Problem = api.NewProblem(err)
		}
		_, _ = io.WriteString(w, before) // Encode reports a failure.
		if encoder.Encode(result) != nil {
			return // the caller has gone
		}
		before = ","
	}
	_, _ = io.WriteString(w, "]}\n")
}

// statuses yields the issuer's answers, as far as the listener has room for them.
func (d *door) statuses(ctx context.Context, ids []request.ID) iter.Seq2[*api.Status, error] {
	return func(yield func(*api.Status, error) bool) {
		paid := 0
		for status, err := range d.issuer.Statuses(ctx, ids) {
			if status != nil && paid < answersAtOnce {
				cost := 3 * status.Size() // with its JSON
				if full := serve.Charge(ctx, cost); full != nil {
					status, err, cost = nil, tryLater(full.Error(), time.Second), 0
				}
				paid += cost
			}
			if !yield(status, err) {
				return
			}
		}
	}
}

// prepare pays for a call's IDs, and holds it for as long as it asks.
func (d *door) prepare(r *http.Request, ids []request.ID) error {
	wait, err := waitOf(r)
	if err != nil {
		return err
	}
	if err := serve.Charge(r.Context(), len(ids)*costOfID); err != nil {
		return tryLater(err.Error(), time.Second)
	}
	if wait > 0 && serve.MayHold(r.Context()) {
		d.await(r.Context(), wait, ids)
	}
	return nil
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

// await returns as soon as a request is settled, or after wait. A request can
// settle only when the issuer changes, so in between a held call is a parked
// goroutine and nothing more.
func (d *door) await(ctx context.Context, wait time.Duration, ids []request.ID) {
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	for {
		changed := d.issuer.Changed() // before looking, so that no change is missed
		if !d.worthHolding(ctx, ids) {
			return
		}
		select {
		case <-changed:
		case <-timeout.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// worthHolding reports whether some request is known and none is settled.
func (d *door) worthHolding(ctx context.Context, ids []request.ID) (known bool) {
	for status := range d.issuer.Statuses(ctx, ids) {
		if status != nil && status.Settled() {
			return false
		}
		known = known || status != nil
	}
	return known
}
