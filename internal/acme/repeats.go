package acme

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

// A client may get a nonce from one front door and use it at another, so no door keeps any, and
// a call is served however often it comes. That departs from RFC 8555, section 6.5. Every
// handler must therefore be harmless to repeat, also for a lying door that has seen the call:
// it may not act twice, nor charge its signer twice. docs/reference/acme-protocol.md lists how.

// nonceLife is how far from a door's clock a nonce may be dated, either way.
const nonceLife = 10 * time.Minute

// nonceTime dates and judges nonces. A door whose clock has jumped would otherwise refuse the others', and issue ones that they refuse.
func (s *Server) nonceTime() time.Time {
	now := s.Now()
	if s.ClockError == nil {
		return now
	}
	return now.Add(s.ClockError(now))
}

func (s *Server) issueNonce() string {
	var random [16]byte
	rand.Read(random[:])
	return jws.LabelNonce(base64.RawURLEncoding.EncodeToString(random[:]), s.Self, s.nonceTime())
}

func (s *Server) isFresh(nonce string) bool {
	_, _, issued := jws.SplitNonce(nonce)
	return s.nonceTime().Sub(issued).Abs() <= nonceLife
}

// badNonce begins with the words that acme.sh must find, to try again.
func badNonce() *problem {
	return badRequest(typeBadNonce, "JWS has an invalid anti-replay nonce: it is missing or too old; retry with the one in this response")
}

// A callID is the same for all repeats of a call. Nobody outside this run of the door can foresee it.
type callID [sha256.Size]byte

// idOf covers only what the client has signed. Anyone can respell the rest, and an ECDSA signature too.
func (s *Server) idOf(c *call) (id callID) {
	m, mac := c.message, hmac.New(sha256.New, s.runKey[:])
	fields := binary.AppendUvarint(nil, s.Orders.Salvages()) // An order that damage has taken must not be made afresh.
	for _, field := range []string{m.Account, string(m.Key), m.Nonce, m.URL} {
		fields = append(binary.AppendUvarint(fields, uint64(len(field))), field...)
	}
	mac.Write(append(fields, m.Unverified()...))
	return callID(mac.Sum(id[:0]))
}

// noteActed lets a repeat of a call, whose answer may get lost, know the work that it finds done for its own.
func (s *Server) noteActed(c *call) { s.retries.note(s.idOf(c), retryState{acted: true}, c.arrived) }

// takeTurn keeps other calls with the same key waiting until leave, so that each finds what the last has done.
func (s *Server) takeTurn(c *call, key string) (leave func(), _ error) {
	leave, entered := s.gates.enter(c.Context(), c.deadline.Add(overtime), key, alone)
	if !entered {
		return leave, tryLater(time.Second, "a call like this one is still being served")
	}
	return leave, nil
}
