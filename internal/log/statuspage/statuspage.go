// Package statuspage serves the page that people see at an operator's or a
// mirror's URL: the countdown, the live batches, who signed and validated
// them, and the look-up of a request, a name or a certificate.
//
// The page is rendered here, as one document with no script and no other
// asset. Its content security policy allows nothing else, so text from sites
// and other operators could do no harm even if it escaped the templates.
package statuspage

import (
	"bytes"
	"context"
	"crypto/rand"
	"embed"
	"html/template"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Pattern is the [http.ServeMux] pattern under which to mount the page.
const Pattern = "/{$}"

// A page costs a few milliseconds, so this keeps viewers to a small share of
// one core.
const (
	pagesPerSecond = 20
	pageBurst      = 100
	// transferTimeout is how long a viewer has to send a form, and to take a page.
	transferTimeout = 30 * time.Second
)

//go:embed templates
var templates embed.FS

// An Operator is what the page shows beyond the log.
type Operator interface {
	// Status returns, for each ID, a status or an error.
	Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error)
	Health() api.Health
}

type server struct {
	policy   *policy.Policy
	store    *logstore.Store
	operator Operator // nil at a mirror
	now      func() time.Time

	template *template.Template
	pages    *rate.Limiter
	history  *history
	searcher *searcher
}

// New returns the page of the operator that keeps store, or of a mirror if
// operator is nil.
func New(store *logstore.Store, operator Operator, now func() time.Time) http.Handler {
	s := &server{
		policy:   store.Policy(),
		store:    store,
		operator: operator,
		now:      now,
		template: template.Must(template.New("page.html").Funcs(formats()).ParseFS(templates, "templates/*")),
		pages:    rate.NewLimiter(pagesPerSecond, pageBurst),
		history:  &history{store: store},
		searcher: newSearcher(store),
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Pattern, s.serve)
	mux.HandleFunc("POST "+Pattern, s.serve)
	return mux
}

// A page is all that the templates are given. It has an overview or a result.
type page struct {
	Policy   *policy.Policy
	Title    string
	Nonce    string
	Now      time.Time
	Warnings []string
	Overview *overview
	Result   *result
}

func (s *server) serve(w http.ResponseWriter, r *http.Request) {
	if !s.pages.Allow() {
		w.Header().Set("Retry-After", "1")
		http.Error(w, "The status page is busy. Try again in a moment.", http.StatusTooManyRequests)
		return
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(transferTimeout))
	r.Body = http.MaxBytesReader(w, r.Body, maxFormSize)

	p := &page{Policy: s.policy, Title: "Mirror", Nonce: rand.Text(), Now: s.now()}
	var health *api.Health
	if s.operator != nil {
		health = new(s.operator.Health())
		p.Title = s.policy.Operator(health.Operator).Name
	}
	p.Warnings = s.warnings(health)
	code := http.StatusOK
	if p.Result = s.lookUp(r); p.Result != nil {
		code = p.Result.code
	} else {
		p.Overview = s.overview(p.Now, health, r.Form.Has("live"))
	}
	_ = control.SetWriteDeadline(time.Now().Add(transferTimeout))
	s.render(w, code, p)
}

func (s *server) render(w http.ResponseWriter, code int, p *page) {
	var body bytes.Buffer
	if err := s.template.Execute(&body, p); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	h := w.Header()
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", "default-src 'none'; style-src 'nonce-"+p.Nonce+
		"'; img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cache-Control", "no-store")
	w.WriteHeader(code)
	_, _ = body.WriteTo(w) // fails only if the viewer has gone
}
