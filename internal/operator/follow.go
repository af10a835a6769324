package operator

import (
	"context"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/mirror"
)

// copyGrace is how long the log's follower leaves a new batch to the slicer.
const copyGrace = 2 * time.Second

// headerAnyAge asks for whatever log an operator has, though it has not caught up. Its recovery may wait
// for a peer whose slicer cannot start without the log. Anyone may send it, and misleads only themselves.
const headerAnyAge = "Lantern-Any-Age"

// followLog copies from the other operators whatever batches this one did not compute itself.
// It verifies all that it gets, and takes no source's tip for the log's end.
func (o *Operator) followLog(ctx context.Context) error {
	hc := logclient.NewHTTPClient()
	hc.Transport = anyAge{hc.Transport}
	return mirror.Follow(ctx, o.store, nil, mirror.Options{Self: o.number, Grace: copyGrace, Logger: o.log, Metrics: o.metrics, HTTP: hc})
}

type anyAge struct{ http.RoundTripper }

func (t anyAge) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(headerAnyAge, "1")
	return t.RoundTripper.RoundTrip(r)
}

// takesAnyAge reports whether a call has [headerAnyAge]. It keeps caches from giving the answer to those without.
func takesAnyAge(w http.ResponseWriter, r *http.Request) bool {
	w.Header().Add("Vary", headerAnyAge)
	return r.Header.Get(headerAnyAge) != ""
}
