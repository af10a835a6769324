// Package statuspage serves the page that people see at an operator's or a
// mirror's URL: whether certificates are being issued, the live batches, who
// signed and validated them, and the look-up of a request, a name or a certificate.
//
// The page is rendered here, as one document. Its one script only keeps it up to
// date. The content security policy allows that script and the style by their
// hashes, so text from sites and other operators could do no harm even if it
// escaped the templates.
package statuspage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Pattern is the [http.ServeMux] pattern under which to mount the page.
const Pattern = "/{$}"

const (
	// lookUpCost is the memory of a large result.
	lookUpCost = 96 << 10
	// frontLife is how long all viewers share one rendering of the front page.
	frontLife = time.Second
	// How often an open page fetches itself again, in seconds.
	followFront, followResult = 5, 15
)

var (
	//go:embed templates/*.html
	templates embed.FS
	//go:embed templates/style.css
	style string
	//go:embed templates/follow.js
	script string
)

// An Operator is what the page shows beyond the log.
type Operator interface {
	// Status returns, for each ID, a status or an error.
	Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error)
	Health() api.Health
}

// Options are what a page is made from.
type Options struct {
	Store    *logstore.Store
	Names    *nameindex.Index // nil if it is switched off
	Operator Operator         // nil at a mirror
	HTTP     *http.Client     // for calls to the policy's operators
	Now      func() time.Time
	// KeyOf returns an entry's whole key, or nil. A mirror has none, since the log has only hashes.
	KeyOf func(index uint64) []byte
	// Revoking reports whether a slice has revoked an entry. A mirror learns that only from the next window.
	Revoking func(index uint64) (bool, error)
	// Current fails unless an operator has every slice that was signed before the call. A mirror cannot know.
	Current func(context.Context) error
}

// A Page is the handler of an operator's or a mirror's page.
type Page struct {
	Options
	http.Handler

	template *template.Template
	allowed  string // the content security policy, which ends with the targets of forms
	lookUps  *rate.Limiter
	history  *history
	searcher *searcher
	reports  shared[poll]
	days     shared[map[int]day.Report]
	front    shared[[]byte]
	outages  outages
}

// New returns the page of an operator or a mirror.
func New(o Options) *Page {
	s := &Page{
		Options:  o,
		template: template.Must(template.New("page.html").Funcs(formats()).ParseFS(templates, "templates/*.html")),
		allowed: fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; connect-src 'self'; img-src data:; "+
			"base-uri 'none'; frame-ancestors 'none'; form-action 'self'", hashSource(style), hashSource(script)),
		lookUps:  limit.LookUps.Bucket(),
		history:  &history{store: o.Store},
		searcher: newSearcher(o),
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Pattern, s.serve)
	mux.HandleFunc("POST "+Pattern, s.serve)
	s.Handler = mux
	return s
}

// inForce returns the policy of the first batch that is not published here.
func (s *Page) inForce() *policy.Policy {
	p := s.Store.Policy()
	if count := s.Store.Count(); count+1 >= p.First() {
		return p.At(count)
	}
	return p // The policy file is newer than the log here.
}

func hashSource(text string) string {
	hash := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

// originsOf lists the operators for a content security policy, each after a space.
func originsOf(p *policy.Policy) (origins string) {
	for _, op := range p.Operators {
		if u, err := url.Parse(op.URL); err == nil && !strings.ContainsAny(u.Host, ";,'") {
			origins += " " + u.Scheme + "://" + u.Host
		}
	}
	return origins
}

// A document is all that the templates are given. It has an overview or a result.
type document struct {
	Policy *policy.Policy
	Title  string
	Style  template.CSS
	Script template.JS
	Now    time.Time
	Follow int // seconds, or 0 for a page that only shows its age
	// Form is what to post to follow an answer that is too long to have an address.
	Form string

	Headline *headline
	Warnings []string
	Overview *overview
	Result   *result
}

func (s *Page) serve(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Content-Security-Policy", s.allowed)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cache-Control", "no-store")

	q := readQuery(w, r)
	if r.Method == http.MethodPost {
		// The form is posted so that a mistake stays out of addresses and logs. The
		// answer is at an address, so that Back, Reload and links work.
		if link := q.link(); len(link) <= maxLinkSize {
			h.Set("Location", "./"+link) // relative, for a server behind a prefix
			w.WriteHeader(http.StatusSeeOther)
			return
		}
		h.Set("Cache-Control", "private, no-cache") // Back then shows the browser's copy.
	}
	var body []byte
	code := http.StatusOK
	switch {
	case q.isEmpty():
		body = s.front.get(s.Now, frontLife, time.Time{}, func() []byte { return s.render(s.frontPage()) })
	case !s.lookUps.Allow() || serve.Charge(r.Context(), lookUpCost) != nil:
		h.Set("Retry-After", "1")
		http.Error(w, "The status page is busy. Try again in a moment.", http.StatusTooManyRequests)
		return
	default:
		p := s.resultPage(r.Context(), q)
		code, body = p.Result.code, s.render(p)
		if p.Form != "" { // It may be posted on to an operator.
			h.Set("Content-Security-Policy", s.allowed+originsOf(p.Policy))
		}
	}
	h.Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(code)
	_, _ = w.Write(body) // fails only if the viewer has gone
}

func (s *Page) newPage(now *situation) *document {
	return &document{
		Policy: now.policy, Title: now.title(), Style: template.CSS(style), Script: template.JS(script),
		Now: now.time, Warnings: s.warnings(now),
	}
}

func (s *Page) frontPage() *document {
	now := s.survey(time.Time{})
	p := s.newPage(now)
	p.Follow, p.Headline, p.Overview = followFront, now.headline(), s.overview(now)
	return p
}

func (s *Page) resultPage(ctx context.Context, q query) *document {
	// A batch that has closed may be published at any moment, as may any slice, so only a new report can deny it.
	var since time.Time
	unconfirmed := s.Current != nil && q.mistake == "" && s.Current(ctx) != nil
	if asked := s.Now(); unconfirmed || s.Store.Policy().OpenBatch(asked) > s.Store.View().Published() {
		since = asked
	}
	now := s.survey(since)
	now.unconfirmed = unconfirmed
	p := s.newPage(now)
	l := &lookUp{Page: s, now: now, query: q}
	p.Result = l.answer(ctx)
	if q.mistake == "" {
		p.Follow = followResult
	}
	if link := q.link(); len(link) > maxLinkSize {
		p.Form = link[len("?"):]
	}
	if now.issuesNothing() || now.stall > 0 || now.forked {
		if p.Headline = now.headline(); p.Headline.Elsewhere != nil {
			p.Headline.Elsewhere = l.elsewhere()
		}
	}
	return p
}

func (s *Page) render(p *document) []byte {
	var body bytes.Buffer
	if err := s.template.Execute(&body, p); err != nil {
		panic(err) // The templates are ours, and a buffer takes anything.
	}
	return body.Bytes()
}

// A shared is a value that is costly to make, and that all viewers may use for a while.
type shared[T any] struct {
	mu          sync.Mutex
	begun, made time.Time
	value       T
}

// get returns a value that was made within its life, and begun no earlier than since.
func (s *shared[T]) get(now func() time.Time, life time.Duration, since time.Time, build func() T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now().Sub(s.made).Abs() >= life || s.begun.Before(since) {
		s.begun = now()
		s.value = build()
		s.made = now()
	}
	return s.value
}
