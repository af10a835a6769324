package acme

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/lantern-trust/lantern/internal/acme/jws"
	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

// PeerPath is where an operator's peers reach [Service.PeerHandler]. It holds
// the version of the messages below.
const PeerPath = "/acme/v1/relay"

// The kinds of message between operators. A front door is believed in nothing:
// what it sends is signed by the client, or is checked against a hash.
const (
	kindAsk          = 1 + iota // front door to witness: try this challenge
	kindAnswer                  // witness to front door: what it found
	kindDeactivation            // front door to all: an account is closed
	kindSeek                    // to all: who has this finalized order?
	kindFound                   // the answer to that
)

// An ask is a client's request for a challenge, with the order that it is in.
type ask struct {
	terms  order.Terms
	name   int
	method request.Method
	signed []byte // the client's JWS
}

func (a *ask) marshal() []byte {
	w := append(make(wire.Writer, 0, 256+len(a.signed)), kindAsk)
	a.terms.Write(&w)
	w.U8(a.name)
	w.U8(int(a.method))
	w.Bytes(a.signed)
	return w
}

func readAsk(r *wire.Reader) *ask {
	a := &ask{terms: order.ReadTerms(r), name: r.U8(), method: request.Method(r.U8()), signed: r.Raw(r.Count(jws.MaxSize))}
	if a.name >= len(a.terms.Names) || a.method < request.HTTP01 || a.method > request.TLSALPN01 {
		r.Fail("no such challenge")
	}
	return a
}

func marshalAnswer(id authzID, result order.Result, sealed seal) []byte {
	w := append(make(wire.Writer, 0, 64), kindAnswer)
	w.Hash(id.order)
	w.U8(id.name)
	result.Write(&w)
	return append(w, sealed[:]...)
}

func marshalDeactivation(accountSPKI, signed []byte) []byte {
	w := wire.Writer{kindDeactivation}
	w.Bytes(accountSPKI)
	w.Bytes(signed)
	return w
}

// broadcast sends a message to every other operator.
func (s *Service) broadcast(message []byte) {
	for _, c := range s.couriers {
		c.Send(message)
	}
}

// answer tells a front door what this operator found.
func (s *Service) answer(door int, id authzID, result order.Result) {
	var sealed seal
	if result.Passed() {
		sealed = s.sealer.ofChallenge(id)
	}
	if door == s.Self {
		s.inquiries.hear(s.Self, id, result, sealed[:])
		return
	}
	s.couriers[door].Send(marshalAnswer(id, result, sealed))
}

// receive acts on a message from another operator.
func (s *Service) receive(call *http.Request, message []byte) error {
	from := s.Peers.From(call)
	if s.couriers[from] == nil {
		return errors.New("the caller is not another operator")
	}
	// An honest courier makes one call at a time. A liar gets no more cores than that.
	s.receiving[from].Lock()
	defer s.receiving[from].Unlock()
	act, r := func() {}, wire.NewReader(message)
	switch kind := r.U8(); kind {
	case kindAsk:
		a := readAsk(r)
		act = func() { s.witness.consider(from, a) }
	case kindAnswer:
		id, result, sealed := authzID{r.Hash(), r.U8()}, order.ReadResult(r), r.Raw(sealSize)
		act = func() { s.inquiries.hear(from, id, result, sealed) }
	case kindDeactivation:
		key, signed := r.Raw(r.Count(request.MaxKeySize)), r.Raw(r.Count(jws.MaxSize))
		act = func() { s.witness.deactivate(from, key, signed) }
	case kindSeek:
		id := r.Hash()
		act = func() { s.answerSeek(from, id) }
	case kindFound:
		f := readFound(r, from)
		act = func() { s.seeks.hear(f) }
	default:
		r.Fail("unknown kind %d", kind)
	}
	if err := r.Done(); err != nil {
		return fmt.Errorf("ACME message: %w", err)
	}
	act()
	return nil
}
