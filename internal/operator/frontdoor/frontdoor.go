// Package frontdoor serves an operator's public HTTP API, which docs/reference/api.md
// describes. It stands between the internet and the issuer: it lets into the
// line only requests that are signed and well formed, and holds status calls open
// until there is news.
package frontdoor

import (
	"context"
	"encoding/json"
	"iter"
	"math"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Rules refuse, with no network, a request that no operator would pass.
type Rules interface {
	// Prove reports, for each request, why it is not its owner's. It may lend the caller's one of cores.
	Prove(_ []*request.Request, _ []request.ID, cores *semaphore.Weighted) []error
	Screen(*request.Request) request.Verdict
}

// An Issuer is the operator behind the door. It must be safe for concurrent use.
type Issuer interface {
	// Statuses yields, for each ID in turn, a status or else api.ErrUnknown,
	// api.ErrExpired or an *api.RetryError. It builds only a few at a time.
	Statuses(ctx context.Context, ids []request.ID) iter.Seq2[*api.Status, error]
	// Changed returns a channel that is closed at the next published slice or new
	// signature.
	Changed() <-chan struct{}
	// Current returns an *api.RetryError unless the issuer has all that was acknowledged before the call.
	Current(context.Context) error
	// Origin fails with an *api.Problem or an *api.RetryError.
	Origin(ctx context.Context, index uint64) (*api.Origin, error)
	// Newest returns the policy as it has been amended.
	Newest() *policy.Policy
	// Amend takes an amendment for the log. Its error is an *api.RetryError or an *api.Problem.
	Amend(context.Context, *policy.Amendment) error
	Health() api.Health
	Evidence() [][]byte
}

type door struct {
	*http.ServeMux
	policy *policy.Policy
	rules  Rules
	line   Line
	issuer Issuer
	now    func() time.Time

	cores *semaphore.Weighted // has room for each call that may be checking signatures
}

// Patterns returns the [http.ServeMux] patterns under which to mount the door.
func Patterns() []string {
	return []string{api.PathRequests, api.PathRequests + "/", api.PathPolicy, api.PathHealth, api.PathEvidence, api.PathOrigins + "/", "POST " + api.PathAmendments}
}

// New returns the API of issuer. now is the operator's clock. Package serve bounds its
// memory, and sets its deadlines.
func New(p *policy.Policy, rules Rules, line Line, issuer Issuer, now func() time.Time) http.Handler {
	d := &door{
		ServeMux: http.NewServeMux(),
		policy:   p,
		rules:    rules,
		line:     line,
		issuer:   issuer,
		now:      now,
		// A burst must leave a core for endorsements and votes.
		cores: semaphore.NewWeighted(int64(max(1, pace.Cores()-1))),
	}
	d.HandleFunc("POST "+api.PathRequests, d.serveSubmission)
	d.HandleFunc("POST "+api.PathStatus, d.serveBulkStatus)
	d.HandleFunc("GET "+api.PathRequests+"/{id}", d.serveStatus)
	d.HandleFunc("GET "+api.PathOrigins+"/{index}", d.serveOrigin)
	d.HandleFunc("POST "+api.PathAmendments, d.serveAmendment)
	d.HandleFunc("GET "+api.PathPolicy, d.servePolicy)
	d.HandleFunc("GET "+api.PathHealth, d.serveHealth)
	d.HandleFunc("GET "+api.PathEvidence, func(w http.ResponseWriter, _ *http.Request) {
		reply(w, api.Evidence{Evidence: append([][]byte{}, issuer.Evidence()...)}, nil)
	})
	return d
}

func (d *door) serveOrigin(w http.ResponseWriter, r *http.Request) {
	index, err := strconv.ParseUint(r.PathValue("index"), 10, 64)
	if err != nil {
		reply(w, nil, malformed("an entry's index is a decimal number"))
		return
	}
	origin, err := d.issuer.Origin(r.Context(), index)
	reply(w, origin, err)
}

// servePolicy answers in an outage too, since the amendments are signed. Only the gate can say that there are no more.
func (d *door) servePolicy(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/toml")
	w.Header().Set("Cache-Control", "no-cache")
	if d.issuer.Current(r.Context()) != nil {
		_, _ = w.Write([]byte("# This operator cannot tell whether there are later amendments.\n"))
	}
	_, _ = w.Write(d.issuer.Newest().Marshal())
}

func (d *door) serveHealth(w http.ResponseWriter, _ *http.Request) {
	health, code := d.issuer.Health(), http.StatusOK
	if !health.Fresh(d.policy, d.now()) {
		code = http.StatusServiceUnavailable
	}
	writeJSON(w, code, health)
}

// reply sends body, or the problem that err stands for.
func reply(w http.ResponseWriter, body any, err error) {
	if err == nil {
		writeJSON(w, http.StatusOK, body)
		return
	}
	problem := api.NewProblem(err)
	if problem.Type == api.TypeTryLater {
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(problem.RetryAfter)))))
	}
	writeJSON(w, problem.StatusCode(), problem)
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	writeHeader(w, code)
	_ = json.NewEncoder(w).Encode(body) // fails only if the caller has gone
}

func writeHeader(w http.ResponseWriter, code int) {
	h := w.Header()
	h.Set("Content-Type", "application/json")
	h.Set("Cache-Control", "no-store")
	h.Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(code)
}
