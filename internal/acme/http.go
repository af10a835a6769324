package acme

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

const (
	// holdPoll is how long a poll may be held open. Clients give up on a call
	// after 30 s.
	holdPoll = 20 * time.Second
	// overtime is what a call has beyond its deadline, for what it cannot be answered without.
	overtime = 5 * time.Second
)

// A response is what a handler answers.
type response struct {
	status     int // default 200
	location   string
	up         string // the URL of the parent resource
	next       string // the URL of the next page
	alternate  string // the URL of another form of a certificate
	optional   string // likewise, but that form need not exist yet
	retryAfter time.Duration
	// body is sent as JSON, unless it is nil or a chain.
	body any
	// held, if set, asks that the answer be put off if there is room.
	held *heldPoll
	// untilClose says that its client waits for a close, and should take no file meanwhile.
	untilClose bool
}

// A chain is sent in PEM, as its issuer is already.
type chain struct{ leaf, issuer []byte }

// A handler's error is sent if it is a *problem, and otherwise logged.
type handler func(*http.Request) (response, error)

func (s *Server) routes() *http.ServeMux {
	mux := http.NewServeMux()
	route := func(pattern string, h handler, methods ...string) {
		mux.Handle(pattern, s.serve(h, methods))
	}
	const get, head, post = http.MethodGet, http.MethodHead, http.MethodPost
	route(PathDirectory, s.directory, get, head, post)
	route(PathConsortium, s.directory, get, head)
	route(pathNewNonce, s.newNonce, get, head, post)
	route(pathRenewalInfo+"/{certificate}", s.renewalInfo, get, head)

	route(pathNewAccount, s.repeatable(s.movable(s.newAccount)), post)
	route(pathAccount+"{account}", s.updateAccount, post)
	route(pathAccount+"{account}/orders/{page}", s.listOrders, post)
	route(pathKeyChange, s.changeKey, post)
	route(pathRevoke, s.revoke, post)

	route(pathNewOrder, s.repeatable(s.movable(s.newOrder)), post)
	route(pathOrder+"{order}", s.inOrder(s.pollOrder), post)
	route(pathAuthz+"{order}/{name}", s.inOrder(s.authorization), post)
	route(pathChallenge+"{order}/{name}/{type}", s.inOrder(s.challenge), post)
	route(pathFinalize+"{order}", s.inOrder(s.finalize), post)
	route(pathCertificate+"{order}", s.inOrder(s.certificate), post)
	route(pathCertificate+"{order}"+pathStandalone, s.inOrder(s.standalone), post)
	route(pathCertificate+"{order}"+pathCompact, s.inOrder(s.compact), post)

	route(Prefix, func(r *http.Request) (response, error) {
		return response{}, notFound("there is no such resource; the directory is at %s", s.index(r))
	}, get, head, post)
	return mux
}

func (s *Server) serve(h handler, methods []string) http.HandlerFunc {
	allow := strings.Join(methods, ", ")
	return func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Cache-Control", "no-store")
		if r.Pattern != PathDirectory {
			header.Set("Link", link(s.index(r), "index"))
		}
		if r.Header.Get("Origin") != "" && allowBrowsers(w, r) {
			return
		}

		var (
			out response
			err error
		)
		if slices.Contains(methods, r.Method) {
			out, err = h.untilAnswered(r)
		} else {
			header.Set("Allow", allow)
			err = newProblem(http.StatusMethodNotAllowed, typeMalformed, "this resource takes only %s", allow)
		}

		if err == nil && out.held != nil && s.hold(w, r, out.held) {
			return
		}
		s.answer(w, r.Pattern, r.Method == http.MethodPost || r.URL.Path == pathNewNonce, out, s.asProblem(r.Context(), r.Pattern, err))
	}
}

// answer sends a problem or, if that is nil, a response.
func (s *Server) answer(w http.ResponseWriter, pattern string, withNonce bool, out response, p *problem) {
	result := "ok"
	if p != nil {
		out = response{status: p.Status, location: p.location, retryAfter: p.retryAfter, body: p}
		result = strings.TrimPrefix(p.Type, errorNamespace)
	}
	resource, _, _ := strings.Cut(strings.TrimPrefix(pattern, Prefix), "/")
	s.metrics.responses.WithLabelValues(resource, result).Inc()
	if withNonce {
		w.Header().Set("Replay-Nonce", s.issueNonce())
	}
	out.write(w)
}

// allowBrowsers lets a page from any origin be a client (RFC 8555, section
// 6.1), and reports whether that is the whole answer.
func allowBrowsers(w http.ResponseWriter, r *http.Request) bool {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "Link, Location, Replay-Nonce, Retry-After")
	if r.Method != http.MethodOptions {
		return false
	}
	w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
	w.WriteHeader(http.StatusNoContent)
	return true
}

// asProblem is the one place where the errors of the parts behind the server get their wire form.
func (s *Server) asProblem(ctx context.Context, pattern string, err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok || err == nil {
		return p
	}
	switch {
	case errors.Is(err, account.ErrDeactivated), errors.Is(err, account.ErrReplaced):
		return newProblem(http.StatusUnauthorized, typeUnauthorized, "%v", err)
	case errors.Is(err, order.ErrNotReady), errors.Is(err, order.ErrOtherKey):
		return newProblem(http.StatusForbidden, typeOrderNotReady, "%v", err)
	case errors.Is(err, order.ErrUnknown):
		return forgotten("there is no such order: it is too old, was made at another operator and is not finalized, or has no entry in the log and was lost with a disk or its restore")
	case errors.Is(err, runner.ErrFailing), errors.Is(err, runner.ErrOverloaded):
		return tryLater(s.pause(), err.Error())
	case isPassing(err), errors.Is(err, order.ErrUnsure), errors.Is(err, serve.ErrBusy):
		return tryLater(time.Second, err.Error())
	case errors.Is(err, context.DeadlineExceeded):
		return tryLater(time.Second, "this operator could not answer in time")
	case ctx.Err() != nil:
		return tryLater(time.Second, "the operator is stopping")
	}
	s.Logger.Error("ACME request failed", "resource", pattern, "error", err)
	return newProblem(http.StatusInternalServerError, typeServerInternal, "the operator failed to answer; try another")
}

// isPassing reports whether an account could not be had, and may be later.
func isPassing(err error) bool {
	return isUnreadable(err) || errors.Is(err, runner.ErrNoQuorum) || errors.Is(err, account.ErrBehind)
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (out response) write(w http.ResponseWriter) {
	header := w.Header()
	if out.location != "" {
		header.Set("Location", out.location)
	}
	for _, l := range [...][2]string{{out.up, "up"}, {out.next, "next"}, {out.alternate, "alternate"}, {out.optional, "acme-optional-alternate"}} {
		if l[0] != "" {
			header.Add("Link", link(l[0], l[1]))
		}
	}
	if out.untilClose {
		header.Set("Connection", "close")
	}
	if out.retryAfter > 0 {
		header.Set("Retry-After", strconv.Itoa(int((out.retryAfter+time.Second-1)/time.Second)))
	}

	var body []byte
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	switch value := out.body.(type) {
	case nil:
	case chain:
		*buffer = append(appendPEM((*buffer)[:0], value.leaf), value.issuer...)
		body = *buffer
		header.Set("Content-Type", "application/pem-certificate-chain")
	default:
		body, _ = json.Marshal(value) // our own types always encode
		header.Set("Content-Type", "application/json")
		if _, ok := value.(*problem); ok {
			header.Set("Content-Type", "application/problem+json")
		}
	}
	if body != nil {
		header.Set("Content-Length", strconv.Itoa(len(body)))
	}
	w.WriteHeader(max(out.status, http.StatusOK))
	_, _ = w.Write(body) // fails only if the client has gone
}

func link(url, relation string) string { return "<" + url + `>;rel="` + relation + `"` }

// jitter returns between d and twice d, so that clients do not come back together.
func jitter(d time.Duration) time.Duration { return d + rand.N(d) }
