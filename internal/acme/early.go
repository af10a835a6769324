package acme

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// An EarlyServer answers the polls of acknowledged orders until an upgrade's slices begin. No [Server] can run
// before that, since an earlier release could not read what it writes, and some clients exit at a 503.
type EarlyServer struct {
	door   *Server // It has no accounts and no orders.
	orders *orderstore.Earlier
	// open is the first batch that was not published at the start. Unless the disk is an old copy, no order made since it opened has ended.
	open uint64
}

// NewEarlyServer reads no file. Of the options it needs Policy, Self, Config, Dir, Log and Now.
func NewEarlyServer(o Options) *EarlyServer {
	door := &Server{Options: o, metrics: newMetrics()}
	return &EarlyServer{door: door, orders: runner.EarlierOrders(o.Dir), open: door.published()}
}

// Close makes it answer no more.
func (a *EarlyServer) Close() { a.orders.Close() }

// Answer reports whether it could answer a call. If not, it has written nothing, and may have read the body.
func (a *EarlyServer) Answer(w http.ResponseWriter, r *http.Request) bool {
	id, polls := strings.CutPrefix(r.URL.Path, pathOrder)
	if !polls && r.URL.Path != pathNewNonce || !a.orders.Exist() {
		return false
	}
	var (
		out     response
		refusal *problem
	)
	switch {
	case polls && r.Method == http.MethodPost:
		var err error
		if out, err = a.poll(r, id); err != nil && !errors.As(err, &refusal) {
			return false
		}
	case !polls && r.Method == http.MethodGet:
		out.status = http.StatusNoContent
	case polls || r.Method != http.MethodHead:
		return false
	}
	a.door.answer(w, a.door.envelopeOf(r, r.URL.Path), out, refusal)
	return true
}

// poll fails with a *problem, unless only a Server can tell. No log has the endings yet, so it goes by those on the disk.
func (a *EarlyServer) poll(r *http.Request, hexID string) (response, error) {
	s, id := a.door, mtc.Hash{}
	body, err := serve.ReadBody(r, jws.MaxSize+1)
	if err := cmp.Or(err, id.UnmarshalText([]byte(hexID))); err != nil {
		return response{}, err
	}
	o, err := a.orders.Order(id)
	if err != nil || !o.IsFinalized() || o.Abandoned != "" || o.Batch < a.open {
		return response{}, order.ErrUnsure
	}
	m, err := jws.ParseUpTo(body, jws.MaxSize)
	if err != nil || m.URL != s.base()+r.URL.RequestURI() {
		return response{}, order.ErrUnsure
	}
	if payload, err := m.Verify(o.Account); err != nil || len(payload) > 0 {
		return response{}, order.ErrUnsure
	}
	signer, _ := request.Thumbprint(o.Account) // It has just verified a signature.
	if ended, err := accountstore.HasEnded(s.Dir, signer); ended || err != nil {
		return response{}, order.ErrUnsure
	}
	if !s.isFresh(m.Nonce) {
		return response{}, badNonce()
	}
	p := s.newest()
	expires := p.Close(max(o.Batch, p.OpenBatch(s.Now())) + p.Lifetime) // No pause ends it.
	return response{location: m.URL, body: s.newOrderObject(s.base(), o, statusProcessing, expires), retryAfter: s.pause()}, nil
}
