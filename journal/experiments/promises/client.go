package main

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

type object = map[string]any

var (
	b64 = base64.RawURLEncoding.EncodeToString
	web = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 2 * time.Second}}
)

func hash(parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat(parts...))
	return sum[:]
}

// call posts a body, or gets the path if there is none, and fills in e.
func (w *world) call(p *process, e *event, path string, body []byte) ([]byte, http.Header) {
	e.From, e.At, e.Op, e.Path, e.Code = w.now(), p.name, p.op, path, 0
	r := get(http.NewRequest(http.MethodGet, "http://"+local(p.port)+path, bytes.NewReader(body)))
	if body != nil {
		r.Method = http.MethodPost
	}
	if strings.HasPrefix(path, "/acme/") {
		r.Header.Set("Content-Type", "application/jose+json")
	}
	answer, err := web.Do(r)
	if err == nil {
		defer answer.Body.Close()
		if body, err = io.ReadAll(answer.Body); err == nil {
			e.Code = answer.StatusCode
			return body, answer.Header
		}
	}
	return nil, nil
}

type key struct{ *ecdsa.PrivateKey }

func newKey() key          { return key{get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))} }
func (k key) spki() []byte { return get(x509.MarshalPKIXPublicKey(k.Public())) }
func (k key) hash() string { return hex.EncodeToString(hash(k.spki())) }

func (k key) jwk() object {
	point := get(k.PublicKey.Bytes())
	return object{"crv": "P-256", "kty": "EC", "x": b64(point[1:33]), "y": b64(point[33:])}
}

func (k key) thumbprint() string { return b64(hash(get(json.Marshal(k.jwk())))) }

func (k key) sign(text []byte) []byte {
	r, s, err := ecdsa.Sign(rand.Reader, k.PrivateKey, hash(text))
	must(err)
	return append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...)
}

func jws(header, payload object, sign func([]byte) []byte) object {
	protected, body := b64(get(json.Marshal(header))), ""
	if payload != nil {
		body = b64(get(json.Marshal(payload)))
	}
	return object{"protected": protected, "payload": body, "signature": b64(sign([]byte(protected + "." + body)))}
}

// customerKey is the key of the one customer that each operator has.
func customerKey(op int) []byte { return hash([]byte{byte(op)}) }

func binding(p *process, k key, secret []byte) object {
	return jws(object{"alg": "HS256", "kid": "host", "url": p.url() + "/acme/new-account"}, k.jwk(), func(text []byte) []byte {
		mac := hmac.New(sha256.New, secret)
		mac.Write(text)
		return mac.Sum(nil)
	})
}

type account struct {
	key
	url string
}

// A reply has the fields of any ACME answer.
type reply struct {
	event          `json:"-"`
	location       string
	Finalize       string
	Authorizations []string
	Challenges     []struct{ Type, URL, Token string }
}

// acme makes one signed call, and records it.
func (w *world) acme(p *process, a account, e event, path string, payload object) reply {
	return w.prepare(p, a, e, path, payload)()
}

// prepare signs a call, so that it can later be sent to a door that is in no state to give a nonce.
func (w *world) prepare(p *process, a account, e event, path string, payload object) (send func() reply) {
	e.Signer, path = a.thumbprint(), path[strings.Index(path, "/acme/"):]
	_, headers := w.call(p, &e, "/acme/new-nonce", nil)
	if !e.ok() {
		return func() reply { return reply{} }
	}
	header := object{"alg": "ES256", "nonce": headers.Get("Replay-Nonce"), "url": p.url() + path, "kid": a.url}
	if a.url == "" {
		delete(header, "kid")
		header["jwk"] = a.jwk()
	}
	signed := get(json.Marshal(jws(header, payload, a.sign)))
	return func() (r reply) {
		body, headers := w.call(p, &e, path, signed)
		e.read(bytes.ReplaceAll(body, []byte(p.url()), nil))
		_ = json.Unmarshal(body, &r) // A certificate is no JSON.
		r.event, r.location = w.note(e), headers.Get("Location")
		return r
	}
}

// read takes from an ACME answer what the rules need.
func (e *event) read(body []byte) {
	var fields object
	if block, _ := pem.Decode(body); block != nil {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil {
			e.Key, e.Index = hex.EncodeToString(hash(c.RawSubjectPublicKeyInfo)), c.SerialNumber.Uint64()-1<<48
		}
	} else if json.Unmarshal(body, &fields) == nil {
		problem, _ := fields["type"].(string)
		e.Problem, _ = strings.CutPrefix(problem, "urn:ietf:params:acme:error:")
		e.Detail, _ = fields["detail"].(string)
		if e.Status, _ = fields["status"].(string); e.Status == "valid" && fields["finalize"] != nil {
			e.Body = string(get(json.Marshal(fields)))
		} else if fields["error"] != nil {
			e.Detail = fmt.Sprint(fields["error"])
		}
	}
}

func (w *world) respond(name, token string, k key) {
	w.responses.Store(name+"/"+token, token+"."+k.thumbprint())
}
