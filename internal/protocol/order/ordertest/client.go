// Package ordertest has what the rules for orders and accounts need around them in
// a test or a simulation: a client's signed words, a log, and storage in memory. All
// of it is deterministic.
package ordertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

const door = "https://ca.test"

// A Key is an account key or a subject key.
type Key struct {
	SPKI       []byte
	Thumbprint string
	private    ed25519.PrivateKey
}

// Signer returns the private key.
func (k *Key) Signer() ed25519.PrivateKey { return k.private }

// NewKey returns the key of a given name.
func NewKey(name ...any) *Key {
	seed := sha256.Sum256(fmt.Appendln(nil, name...))
	k := &Key{private: ed25519.NewKeyFromSeed(seed[:])}
	k.SPKI, _ = x509.MarshalPKIXPublicKey(k.private.Public()) // neither fails for Ed25519
	k.Thumbprint, _ = request.Thumbprint(k.SPKI)
	return k
}

// Hash returns what an order keeps of its subject key.
func (k *Key) Hash() mtc.Hash { return sha256.Sum256(k.SPKI) }

func encode(b []byte) string { return base64.RawURLEncoding.EncodeToString(b) }

func (k *Key) jwk() string {
	return fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","x":%q}`, encode(k.private[ed25519.SeedSize:]))
}

// Sign returns a JWS for a path.
func (k *Key) Sign(path, payload string) []byte { return k.sign(`"kid":"any"`, path, payload) }

func (k *Key) sign(signer, path, payload string) []byte {
	header, body := encode(fmt.Appendf(nil, `{"alg":"EdDSA",%s,"url":%q}`, signer, door+path)), encode([]byte(payload))
	signature := ed25519.Sign(k.private, []byte(header+"."+body))
	return fmt.Appendf(nil, `{"protected":%q,"payload":%q,"signature":%q}`, header, body, encode(signature))
}

// Finalize returns the request to finalize an order with a subject key.
func (k *Key) Finalize(id mtc.Hash, subject *Key, names []string) []byte {
	csr, err := x509.CreateCertificateRequest(nil, &x509.CertificateRequest{DNSNames: names}, subject.private)
	if err != nil {
		panic(err)
	}
	return k.Sign(order.PathFinalize+id.String(), fmt.Sprintf(`{"csr":%q}`, encode(csr)))
}

// Deactivate returns the ending that closes an account.
func (k *Key) Deactivate(id string) *ending.Ending {
	return &ending.Ending{Account: id, Thumbprint: k.Thumbprint, Key: k.SPKI, Signed: k.Sign(ending.PathAccount+id, `{"status":"deactivated"}`)}
}

// ChangeTo returns the ending that hands an account to another key.
func (k *Key) ChangeTo(id string, next *Key) *ending.Ending {
	return &ending.Ending{
		Account: id, Thumbprint: k.Thumbprint, Key: k.SPKI, NextThumbprint: next.Thumbprint, Next: next.SPKI,
		Signed: k.Sign(ending.PathKeyChange, string(next.agreeToSucceed(id, k.jwk()))),
	}
}

// Contacts returns those of a call to a path, with a nonce of a given date.
func (k *Key) Contacts(path string, date time.Time, urls ...string) account.Contacts {
	payload, _ := json.Marshal(map[string][]string{"contact": append([]string{}, urls...)}) // Strings always encode.
	nonce := jws.LabelNonce(strings.Repeat("A", 22), 1, date)
	signed := k.sign(fmt.Sprintf(`"kid":"any","nonce":%q`, nonce), path, string(payload))
	return account.Contacts{URLs: urls, Signed: signed, IsUpdate: path != account.PathNewAccount, Date: date.Unix()}
}

// agreeToSucceed returns the inner JWS of a change to this key.
func (k *Key) agreeToSucceed(id, oldJWK string) []byte {
	return k.sign(`"jwk":`+k.jwk(), ending.PathKeyChange, fmt.Sprintf(`{"account":%q,"oldKey":%s}`, door+ending.PathAccount+id, oldJWK))
}
