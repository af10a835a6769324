package ending

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/request"
)

// Clients sign these paths and every operator checks them, so they are a format.
const (
	PathAccount   = "/acme/account/" // followed by the account's ID
	PathKeyChange = "/acme/key-change"
)

// IDOf returns the ID in an account's URL at any front door.
func IDOf(url string) (string, bool) {
	_, id, _ := strings.Cut(url, PathAccount)
	return id, isID(id)
}

// Canonical returns the one encoding of a key. An RSA key has many with the same
// thumbprint, and a statement that verifies under one must verify for every operator.
func Canonical(key []byte) []byte {
	const longestOnACurve = 120 // These have a thumbprint in one encoding only.
	if len(key) <= longestOnACurve {
		return key
	}
	parsed, err := x509.ParsePKIXPublicKey(key)
	if err != nil {
		return key
	}
	der, err := x509.MarshalPKIXPublicKey(parsed)
	if err != nil {
		return key
	}
	return der
}

// Read checks that a JWS ends the use of a key. The nonce was its front door's affair: what
// the owner has said stays true however often it is replayed.
func Read(key, signed []byte) (*Ending, error) {
	if len(signed) > MaxSigned {
		return nil, fmt.Errorf("the request is longer than %d bytes", MaxSigned)
	}
	m, err := jws.Parse(signed)
	if err != nil {
		return nil, err
	}
	e := &Ending{Key: Canonical(key), Signed: signed}
	payload, err := m.Verify(e.Key)
	if err != nil {
		return nil, err
	}
	if e.Thumbprint, err = request.Thumbprint(e.Key); err != nil {
		return nil, err
	}
	if strings.HasSuffix(m.URL, PathKeyChange) {
		if e.Next, e.Account, err = readKeyChange(e.Key, m.URL, payload); err != nil {
			return nil, err
		}
		if e.NextThumbprint, err = request.Thumbprint(e.Next); err != nil {
			return nil, fmt.Errorf("%w: %w", jws.ErrKey, err)
		}
		return e, nil
	}
	var change struct{ Status string }
	var ok bool
	if e.Account, ok = IDOf(m.URL); !ok || json.Unmarshal(payload, &change) != nil || change.Status != "deactivated" {
		return nil, errors.New("the request neither deactivates an account nor changes its key")
	}
	return e, nil
}

var errInner = errors.New(`the inner JWS must have the new key as its "jwk", and the same "url" as the outer`)

// readKeyChange checks the inner JWS of a key change, in which the new key agrees to take an account over, against the outer one's key and URL.
func readKeyChange(old []byte, url string, signed []byte) (next []byte, account string, _ error) {
	m, err := jws.Parse(signed)
	switch {
	case err != nil:
		return nil, "", fmt.Errorf("the inner JWS: %w", err)
	case m.Key == nil || m.URL != url:
		return nil, "", errInner
	}
	payload, err := m.Verify(m.Key)
	if err != nil {
		return nil, "", fmt.Errorf("the inner JWS: %w", err)
	}
	var change struct {
		Account string
		OldKey  json.RawMessage
	}
	err = json.Unmarshal(payload, &change)
	account, ok := IDOf(change.Account)
	if err != nil || !ok {
		return nil, "", errors.New(`the inner payload must have the account's URL as its "account"`)
	}
	oldKey, err := jws.ParseKey(change.OldKey)
	if err != nil {
		return nil, "", fmt.Errorf(`the inner payload's "oldKey": %s`, err.Error()) // not wrapped: the new key is not at fault
	}
	if !bytes.Equal(oldKey, old) {
		return nil, "", errors.New(`the inner payload's "oldKey" is not the account's key`)
	}
	return m.Key, account, nil
}
