package frontdoor

import (
	"context"
	"encoding/json"
	"io"
	"iter"
	"net/http"
	"runtime"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/request"
)

// A call pays for each ID or request, and for its answers until it has paid for as
// many as can exist at a time.
const (
	costOfItem    = 1 << 10
	answersAtOnce = 512 << 10
	// The issuer builds answers ahead of those that are written: up to answersAhead
	// bytes, of at most largeAnswer each.
	answersAhead = 128 << 10
	largeAnswer  = 32 << 10
)

// decoding has room for each status call that may be decoding its IDs.
var decoding = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))

func (d *door) serveStatus(w http.ResponseWriter, r *http.Request) {
	ids := make([]request.ID, 1)
	if err := ids[0].UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		reply(w, nil, malformed("%v", err))
		return
	}
	err := payForItems(r.Context(), 1)
	if err == nil {
		err = d.hold(r, ids)
	}
	if err != nil {
		reply(w, nil, err)
		return
	}
	for status, err := range d.statuses(r.Context(), ids) {
		reply(w, status, err)
	}
}

func (d *door) serveBulkStatus(w http.ResponseWriter, r *http.Request) {
	in, err := readQuery(w, r)
	if err == nil {
		err = d.hold(r, in.IDs)
	}
	if err == nil && serve.Charge(r.Context(), min(max(len(in.IDs)-1, 0)*largeAnswer, answersAhead)) != nil {
		err = tryLater(serve.ErrBusy.Error(), time.Second)
	}
	if err != nil {
		reply(w, nil, err)
		return
	}
	d.stream(w, api.Packer{Quorum: d.policy.Quorum, Bare: true}, d.statuses(r.Context(), in.IDs))
}

// stream writes each result of a bulk answer as it is built. All of them together can
// take 60 MB.
func (d *door) stream(w http.ResponseWriter, packer api.Packer, statuses iter.Seq2[*api.Status, error]) {
	writeHeader(w, http.StatusOK)
	encoder, before := json.NewEncoder(w), `{"results":[`
	for status, err := range statuses {
		result := packer.Next(status, err)
		_, _ = io.WriteString(w, before) // Encode reports a failure.
		if result.Encode(encoder) != nil {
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

// readQuery decodes only what has been paid for, and on a few cores at a time. However many
// callers there are, they then wait parked, and not in the run queue ahead of a vote.
func readQuery(w http.ResponseWriter, r *http.Request) (in api.StatusQuery, _ error) {
	body, err := readBody(w, r)
	if err != nil {
		return in, err
	}
	select {
	case decoding <- struct{}{}:
		defer func() { <-decoding }()
		err = decodeBulk(body, &in, &in.IDs, "ids")
		return in, err
	case <-r.Context().Done():
		return in, tryLater("the call was cancelled", 0)
	}
}

func payForItems(ctx context.Context, count int) error {
	if err := serve.Charge(ctx, count*costOfItem); err != nil {
		return tryLater(err.Error(), time.Second)
	}
	return nil
}

// hold holds a call for as long as it asks.
func (d *door) hold(r *http.Request, ids []request.ID) error {
	wait, err := waitOf(r)
	if err != nil {
		return err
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

// A held call rests between looks, for longer each time, so that a crowd is not looked up at every slice.
const (
	firstRest = 50 * time.Millisecond
	maxRest   = 2 * time.Second
)

// await returns soon after a request is settled, or after wait.
func (d *door) await(ctx context.Context, wait time.Duration, ids []request.ID) {
	timeout := time.After(wait)
	until := func(changed <-chan struct{}, due <-chan time.Time) (goOn bool) {
		select {
		case <-changed:
			return true
		case <-due:
			return true
		case <-timeout:
		case <-ctx.Done():
		case <-serve.Stopping(ctx):
		}
		return false
	}
	for rest := time.Duration(0); ; rest = min(max(2*rest, firstRest), maxRest) {
		changed := d.issuer.Changed() // before looking, so that no change is missed
		worthHolding, pending := d.look(ctx, ids)
		var due <-chan time.Time
		if pending { // A rejection changes nothing in the log.
			due = time.After(maxRest)
		}
		if !worthHolding || rest > 0 && !until(nil, time.After(rest)) || !until(changed, due) {
			return
		}
	}
}

// look reports whether some request is known and none is settled, and whether one is pending.
func (d *door) look(ctx context.Context, ids []request.ID) (worthHolding, pending bool) {
	for status := range d.issuer.Statuses(ctx, ids) {
		if status == nil {
			continue
		}
		if status.Settled() {
			return false, false
		}
		worthHolding, pending = true, pending || status.State == api.Pending
	}
	return worthHolding, pending
}
