package format

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/big"
)

// An ID names a request.
type ID [36]byte

// FirstBatch returns the first batch in which the request counts.
func (id ID) FirstBatch() uint64 { return bigEndian(id[:4]) }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// UnmarshalText reads 72 hexadecimal digits.
func (id *ID) UnmarshalText(text []byte) error { return unhex(id[:], text) }

// RequestID returns the ID of a request that was made in batch t.
func (p *Policy) RequestID(t uint64, order, keyHash Hash) (id ID) {
	digest := Sum(p.message("request", order[:], keyHash[:]))
	copy(id[:], append(be(4, t), digest[:]...))
	return id
}

// A Request is what an owner asked for.
type Request struct {
	ID           ID
	Order        Hash
	Account, Key []byte
	Names        []string
}

// ParseRequest reads a request. It does not check the account's signature.
func (p *Policy) ParseRequest(raw []byte) (*Request, error) {
	q, r := new(Request), reader{rest: raw}
	r.require(r.uint(1) == 1)
	t := r.uint(4)
	r.take(1) // the method
	q.Account = r.vector(2)
	r.vector(1) // the salt
	for range r.uint(1) {
		q.Names = append(q.Names, string(r.vector(1)))
	}
	q.Order = Sum(p.message("order", raw[:len(raw)-len(r.rest)]))
	q.Key = r.vector(2)
	r.vector(2) // the proof
	q.ID = p.RequestID(t, q.Order, Sum(q.Key))
	return q, r.end()
}

// Answer returns the right response to an order's challenge for one name.
func Answer(method string, order Hash, name, thumbprint string) string {
	authorization := digest([]byte("lantern/v1 token\x00"), order[:], []byte(name)) + "." + thumbprint
	if method == "http-01" {
		return authorization
	}
	return digest([]byte(authorization))
}

// Thumbprint returns the RFC 7638 thumbprint of a DER public key.
func Thumbprint(account []byte) (string, error) {
	key, err := x509.ParsePKIXPublicKey(account)
	if err != nil {
		return "", err
	}
	b64 := base64.RawURLEncoding.EncodeToString
	switch key := key.(type) {
	case ed25519.PublicKey:
		return digest(fmt.Appendf(nil, `{"crv":"Ed25519","kty":"OKP","x":"%s"}`, b64(key))), nil
	case *rsa.PublicKey:
		return digest(fmt.Appendf(nil, `{"e":"%s","kty":"RSA","n":"%s"}`, b64(big.NewInt(int64(key.E)).Bytes()), b64(key.N.Bytes()))), nil
	case *ecdsa.PublicKey:
		point, err := key.Bytes()
		if err != nil {
			return "", err
		}
		x, y := point[1:1+len(point)/2], point[1+len(point)/2:]
		return digest(fmt.Appendf(nil, `{"crv":"%s","kty":"EC","x":"%s","y":"%s"}`, key.Params().Name, b64(x), b64(y))), nil
	}
	return "", fmt.Errorf("an account key cannot be a %T", key)
}

func digest(parts ...[]byte) string {
	sum := Sum(parts...)
	return base64.RawURLEncoding.EncodeToString(sum[:])
}
