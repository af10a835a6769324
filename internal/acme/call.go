package acme

import (
	"bytes"
	"encoding/json"
	"errors"
	"mime"
	"net/http"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

// A call is a client's signed request.
type call struct {
	*http.Request
	// outlasted says that it has waited seconds for the peers.
	outlasted bool
	signed    []byte // the body
	message   *jws.Message
	// base is the URL as the client signed it, without its path. Links lead back there, since after a
	// move the other one may not answer yet.
	base string
	// shared says that the base is no one door's.
	shared bool
	// portable says that other doors take the call too, so one that has seen it may repeat it at all the others.
	portable bool
	// deadline is when the client must have its answer, whatever that is.
	deadline time.Time
	arrived  time.Time
	// customer is the one whose external account binding it has, if any.
	customer *Override
	retryState

	account account.Account
	payload []byte // set once the signature is verified; empty in a POST-as-GET
	// names are those of the order in the path. subject is the key in a CSR that is good for them.
	names   []string
	subject []byte
	// misplaced says that it would change an order of another door's, where its client may do better.
	misplaced bool
}

// read applies the rules of RFC 8555, sections 6.2 to 6.5, that need no key.
func (s *Server) read(r *http.Request) (*call, error) {
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "application/jose+json" {
		return nil, newProblem(http.StatusUnsupportedMediaType, typeMalformed, "the Content-Type must be application/jose+json")
	}
	limit := MaxBody(r.URL.Path)
	body, err := serve.ReadBody(r, limit+1)
	if errors.Is(err, serve.ErrBusy) {
		return nil, err
	} else if err != nil {
		return nil, malformed("the body was cut short")
	}
	if len(body) > limit {
		return nil, newProblem(http.StatusRequestEntityTooLarge, typeMalformed, "the body is longer than %d bytes", limit)
	}
	m, err := jws.ParseUpTo(body, limit)
	if err != nil {
		return nil, badSignature(err)
	}
	path := r.URL.RequestURI()
	base, ok := strings.CutSuffix(m.URL, path)
	reach := s.reachOf(base, r)
	if !ok || base == "" || reach == notHere {
		return nil, newProblem(http.StatusUnauthorized, typeUnauthorized, `the JWS "url" must be %.300q`, s.base()+path)
	}
	if !s.isFresh(m.Nonce) {
		return nil, badNonce()
	}
	c := &call{Request: r, signed: body, message: m, base: base, shared: reach == anyDoor, portable: reach != onlyHere, deadline: deadlineOf(r), arrived: time.Now()}
	if err := s.enter(c); err != nil {
		return nil, s.retry(c, err)
	}
	return c, nil
}

// MaxBody returns the size of the longest call to a path.
func MaxBody(path string) int {
	if path == pathRevoke {
		return order.MaxRevocationCall
	}
	return jws.MaxSize
}

// pause waits a moment for the operator to recover, and reports whether it is
// worth trying again. Many clients give up at the first 503. One that has an order to lose
// waits even if room is short, which leaves the rest of a crowd in the kernel's queue.
func (c *call) pause() bool {
	const moment = 200 * time.Millisecond
	c.makeUpLostTime()
	return time.Until(c.deadline) > moment && (c.PathValue("order") != "" || serve.MayHold(c.Context())) && pace.For(c.Context(), moment)
}

// decode reads the payload, which must be a JSON object. Unknown fields are
// ignored, as RFC 8555 requires.
func (c *call) decode(into any) error {
	if !bytes.HasPrefix(bytes.TrimSpace(c.payload), []byte("{")) {
		return malformed("the payload must be a JSON object")
	}
	if err := json.Unmarshal(c.payload, into); err != nil {
		return malformed("the payload: %.200v", err.Error())
	}
	return nil
}

// onlyRead refuses a call that is not a POST-as-GET.
func (c *call) onlyRead() error {
	if len(c.payload) > 0 {
		return malformed("this resource can only be read: the payload must be empty")
	}
	return nil
}
