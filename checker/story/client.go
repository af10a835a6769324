package main

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/calls"
)

const (
	// userAgent is lego's, since doors redirect only clients that are known to follow.
	userAgent   = "lego-cli/4.9.1 xenolf-acme/4.9.1"
	callTimeout = 30 * time.Second
	maxRepeats  = 10
)

var b64 = base64.RawURLEncoding.EncodeToString

// A key is one of an owner's account keys.
type key struct {
	*ecdsa.PrivateKey
	number int
}

func newKey(number int) key {
	return key{must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), number}
}

func (k key) jwk() json.RawMessage {
	point := must(k.PublicKey.Bytes())
	return fmt.Appendf(nil, `{"crv":"P-256","kty":"EC","x":%q,"y":%q}`, b64(point[1:33]), b64(point[33:]))
}

func (k key) thumbprint() string {
	sum := sha256.Sum256(k.jwk())
	return b64(sum[:])
}

// sign returns a JWS. A nil payload makes it a POST-as-GET, and with no kid it has the key.
func (k key) sign(url, kid, nonce string, payload any) json.RawMessage {
	header := map[string]any{"alg": "ES256", "url": url, "kid": kid}
	if kid == "" {
		delete(header, "kid")
		header["jwk"] = k.jwk()
	}
	if nonce != "" {
		header["nonce"] = nonce
	}
	protected, body := b64(must(json.Marshal(header))), ""
	if payload != nil {
		body = b64(must(json.Marshal(payload)))
	}
	sum := sha256.Sum256([]byte(protected + "." + body))
	r, s, _ := ecdsa.Sign(rand.Reader, k.PrivateKey, sum[:]) // It fails only without randomness.
	signature := append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...)
	return must(json.Marshal(map[string]string{"protected": protected, "payload": body, "signature": b64(signature)}))
}

// A message is a signed call, which can be sent many times.
type message struct {
	calls.Line
	url  string
	body []byte
}

// An answer is a call's line, and the members of its body that owners use.
type answer struct {
	*calls.Line
	resource
}

type resource struct {
	Status, Finalize, Certificate string
	Authorizations, Contact       []string
	Challenges                    []struct {
		Type, URL, Token string
		Error            problem
	}
	Error problem
}

type problem struct{ Type, Detail string }

// send delivers a message as a client does: it follows redirects, and repeats it after badNonce. A URL
// under the name goes to the given door first, or with 0 to the one that the name leads to.
func (s *story) send(m message, door int) (a answer) {
	for range maxRepeats {
		a = s.post(m, door)
		if door = 0; a.Line.Status == http.StatusTemporaryRedirect {
			if a.Location != "#" { // which is the same URL
				m.url = a.Location
			}
		} else if a.Problem != "badNonce" {
			return a
		}
	}
	s.giveUp(a)
	return a
}

// giveUp records that an owner has stopped waiting, as a call with no answer.
func (s *story) giveUp(last answer) {
	l := *last.Line
	l.Status, l.Problem, l.Detail, l.Error = 0, "", "", "the owner gave up"
	s.write(&l)
}

// post makes one call on a connection of its own, and records it.
func (s *story) post(m message, door int) answer {
	l := m.Line
	a := answer{Line: &l}
	l.Type, l.Started = calls.Call, time.Now()
	defer s.write(&l)
	header, body, err := s.exchange(&l, m.url, door, m.body)
	if err != nil {
		l.Error = err.Error()
		return a
	}
	if nonce := header.Get("Replay-Nonce"); nonce != "" {
		s.nonces[l.Door].Store(&nonce)
	}
	l.Location, l.RetryAfter = header.Get("Location"), header.Get("Retry-After")
	var why problem
	if block, _ := pem.Decode(body); block != nil {
		l.Raw = block.Bytes
	} else if l.OK() {
		_ = json.Unmarshal(body, &a.resource) // Some answers have no body.
		l.State, l.Contact, why = a.resource.Status, strings.Join(a.resource.Contact, " "), a.resource.Error
		for _, c := range a.Challenges {
			if c.Error.Type != "" {
				why = c.Error
			}
		}
	} else {
		_ = json.Unmarshal(body, &why) // The checker reports an answer with no problem.
	}
	l.Problem, l.Detail = strings.TrimPrefix(why.Type, "urn:ietf:params:acme:error:"), why.Detail
	if l.Op == calls.NewOrder && l.OK() {
		l.Order, l.Home = l.Location[strings.LastIndexByte(l.Location, '/')+1:], l.Door
	}
	return a
}

// exchange makes a POST, or a GET if there is no body, and notes the door and the status in l.
// It dials only the lab's operators, whatever the URL says, and goes past the lab's HTTPS proxy.
func (s *story) exchange(l *calls.Line, url string, door int, body []byte) (http.Header, []byte, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, byte(l.Owner>>7), byte(l.Owner&127+1))}}
	transport := &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, network, host string) (conn net.Conn, err error) {
			err = fmt.Errorf("%s is not the lab's", host)
			for _, to := range s.resolve(host, door) {
				l.Door = to.door
				if conn, err = dialer.DialContext(ctx, network, to.address); err == nil {
					break
				}
			}
			return conn, err
		},
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.Replace(url, "https:", "http:", 1), bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	req.Header.Set("Content-Type", "application/jose+json")
	if !l.Unknown {
		req.Header.Set("User-Agent", userAgent)
	}
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err == nil {
		l.Status = resp.StatusCode
	}
	return resp.Header, body, err
}
