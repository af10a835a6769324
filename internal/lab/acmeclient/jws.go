package acmeclient

import (
	"crypto"
	"crypto/ecdsa"
	"encoding/asn1"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"

	"github.com/go-jose/go-jose/v4"
)

// A header is the protected header of a message.
type header struct {
	Algorithm string           `json:"alg"`
	Key       *jose.JSONWebKey `json:"jwk,omitempty"`
	KeyID     string           `json:"kid,omitempty"`
	Nonce     string           `json:"nonce"`
	URL       string           `json:"url"`
}

// signJWS returns a message in the flattened form of RFC 7515. A jose.Signer takes longer over that than the load's keys take to sign.
func signJWS(key crypto.Signer, h header, payload []byte) ([]byte, error) {
	a, unknown := algorithmOf(key)
	if h.Algorithm = a.jws; h.KeyID == "" {
		h.Key = &jose.JSONWebKey{Key: key.Public()}
	}
	plain, err := json.Marshal(h)
	if err := errors.Join(unknown, err); err != nil {
		return nil, err
	}
	encode := base64.RawURLEncoding.EncodeToString
	protected, body := encode(plain), encode(payload)
	signature, err := a.sign(key, []byte(protected+"."+body))
	if public, ok := key.Public().(*ecdsa.PublicKey); ok && err == nil {
		signature, err = sideBySide(signature, (public.Params().BitSize+7)/8)
	}
	return fmt.Appendf(nil, `{"payload":"%s","protected":"%s","signature":"%s"}`, body, protected, encode(signature)), err
}

// sideBySide turns an ECDSA signature in DER into its two numbers, of so many bytes each.
func sideBySide(der []byte, size int) ([]byte, error) {
	var numbers struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(der, &numbers); err != nil {
		return nil, err
	}
	return append(numbers.R.FillBytes(make([]byte, size)), numbers.S.FillBytes(make([]byte, size))...), nil
}
