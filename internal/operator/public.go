package operator

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/statuspage"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
)

func (o *Operator) publicHandler(now func() time.Time) http.Handler {
	mux := http.NewServeMux()
	door := frontdoor.New(o.policy, o.validator.Rules, o, now, o.config.Intake.PerSource)
	for _, pattern := range frontdoor.Patterns() {
		mux.Handle(pattern, door)
	}
	mux.Handle(acme.Prefix, o.acme)
	mux.Handle(statuspage.Pattern, statuspage.New(o.store, o, now))
	reads := logserver.New(o.store, o.config.Reads, o.log)
	o.metrics.MustRegister(reads)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if o.servesLog() {
			reads.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Retry-After", "1")
		http.Error(w, "this operator is catching up with the others", http.StatusServiceUnavailable)
	})
	return source.Behind(o.config.Listen.TrustedProxies, mux)
}

// servesLog reports whether the log has caught up since the process started.
// Until then it may be an old copy, and would show readers a stale window as new.
func (o *Operator) servesLog() bool {
	if o.logCurrent.Load() {
		return true
	}
	s, err := o.ready()
	if err != nil {
		return false
	}
	if last := s.view.Load().Outcomes.Last(); last != nil {
		if latest := o.store.Latest(); latest == nil || latest.Number < last.Batch {
			return false
		}
	}
	o.logCurrent.Store(true)
	return true
}

func (o *Operator) servePublic(ctx context.Context) error {
	listener, err := serve.Listen(o.config.Listen.Public, o.config.TLS.Certificate, o.config.TLS.Key, o.log)
	if err != nil {
		return err
	}
	return serve.HTTP(ctx, listener, o.parts.public, o.log)
}

func (o *Operator) serveAdmin(ctx context.Context) error {
	listener, err := net.Listen("tcp", o.config.Listen.Admin)
	if err != nil {
		return err
	}
	o.metrics.MustRegister(admin.Operator(o.policy, o.Health), admin.Validator(o.validator.Stats))
	mux := admin.Handler(o.metrics, o.config.Data)
	mux.Handle(api.PathHealth, o.parts.public)
	return serve.HTTP(ctx, listener, mux, o.log)
}
