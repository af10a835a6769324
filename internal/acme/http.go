package acme

import (
	"bytes"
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
	// poll, if set, asks that the answer be put off if there is room.
	poll *longPoll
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
		e := s.envelopeOf(r, r.Pattern)
		if e.browser && r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
			response{status: http.StatusNoContent}.write(w, e, "")
			return
		}
		var (
			out response
			err error
		)
		if slices.Contains(methods, r.Method) {
			out, err = h.untilAnswered(r)
		} else {
			w.Header().Set("Allow", allow)
			err = newProblem(http.StatusMethodNotAllowed, typeMalformed, "this resource takes only %s", allow)
		}

		if err == nil && out.poll != nil && s.hold(w, r, e, out.poll) {
			return
		}
		s.answer(w, e, out, s.asProblem(r.Context(), r.Pattern, err))
	}
}

// An envelope has what a call settles of its answer's header, whatever that answer is.
type envelope struct {
	pattern string
	index   string // the URL of its directory, or ""
	nonce   bool
	browser bool // A page from any origin may be a client (RFC 8555, section 6.1).
}

func (s *Server) envelopeOf(r *http.Request, pattern string) envelope {
	e := envelope{pattern: pattern, nonce: r.Method == http.MethodPost || r.URL.Path == pathNewNonce, browser: r.Header.Get("Origin") != ""}
	if pattern != PathDirectory {
		e.index = s.index(r)
	}
	return e
}

// answer sends a problem or, if that is nil, a response.
func (s *Server) answer(w http.ResponseWriter, e envelope, out response, p *problem) {
	result := "ok"
	if p != nil {
		out = response{status: p.Status, location: p.location, retryAfter: p.retryAfter, body: p}
		result = strings.TrimPrefix(p.Type, errorNamespace)
	}
	resource, _, _ := strings.Cut(strings.TrimPrefix(e.pattern, Prefix), "/")
	s.metrics.responses.WithLabelValues(resource, result).Inc()
	var nonce string
	if e.nonce {
		nonce = s.issueNonce()
	}
	out.write(w, e, nonce)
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

var replies = sync.Pool{New: func() any { return new(reply) }}

// A reply is the memory in which an answer is built.
type reply struct {
	fields serve.Fields
	body   bytes.Buffer
}

func (out response) write(w http.ResponseWriter, e envelope, nonce string) {
	r := replies.Get().(*reply)
	defer replies.Put(r)
	f := r.fields[:0].Add("Cache-Control", "no-store")
	if e.browser {
		f = f.Add("Access-Control-Allow-Origin", "*").Add("Access-Control-Expose-Headers", "Link, Location, Replay-Nonce, Retry-After")
	}
	if out.untilClose {
		f = f.Add("Connection", "close")
	}
	for _, l := range [...][2]string{{e.index, "index"}, {out.up, "up"}, {out.next, "next"}, {out.alternate, "alternate"}, {out.optional, "acme-optional-alternate"}} {
		if l[0] != "" {
			f = f.Add("Link", "<", l[0], `>;rel="`, l[1], `"`)
		}
	}
	if out.location != "" {
		f = f.Add("Location", out.location)
	}
	if nonce != "" {
		f = f.Add("Replay-Nonce", nonce)
	}
	if out.retryAfter > 0 {
		f = f.Add("Retry-After", strconv.Itoa(int((out.retryAfter+time.Second-1)/time.Second)))
	}
	r.body.Reset()
	switch value := out.body.(type) {
	case nil:
	case chain:
		r.body.Grow(2*len(value.leaf) + len(value.issuer))
		r.body.Write(append(appendPEM(r.body.AvailableBuffer(), value.leaf), value.issuer...))
		f = f.Add("Content-Type", "application/pem-certificate-chain")
	default:
		_ = json.NewEncoder(&r.body).Encode(value) // our own types always encode
		r.body.Truncate(r.body.Len() - 1)          // the line's end
		if _, ok := value.(*problem); ok {
			f = f.Add("Content-Type", "application/problem+json")
		} else {
			f = f.Add("Content-Type", "application/json")
		}
	}
	r.fields = f
	serve.Reply{Status: out.status, Fields: f, Body: r.body.Bytes()}.Write(w)
}

// jitter returns between d and twice d, so that clients do not come back together.
func jitter(d time.Duration) time.Duration { return d + rand.N(d) }
