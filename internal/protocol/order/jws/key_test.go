package jws

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"reflect"
	"slices"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
)

func usualKeys() []crypto.PublicKey {
	onCurve, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	rsaKey, _ := rsa.GenerateKey(rand.Reader, 2048)
	return []crypto.PublicKey{onCurve.Public(), rsaKey.Public()}
}

// addDamaged adds a text, and what a cut, or one byte more, less or other, makes of it.
func addDamaged(f *testing.F, text []byte, others string) {
	f.Add(text)
	for i := range text {
		f.Add(text[:i])
		f.Add(slices.Concat(text[:i], text[i+1:]))
		for _, c := range []byte(others) {
			f.Add(slices.Concat(text[:i], []byte{c}, text[i+1:]))
			f.Add(slices.Concat(text[:i+1], []byte{c}, text[i+1:]))
		}
	}
}

func FuzzUsualKey(f *testing.F) {
	for _, key := range usualKeys() {
		spki, _ := x509.MarshalPKIXPublicKey(key)
		if UsualKey(spki) == nil {
			f.Errorf("%x is not read as usual", spki)
		}
		addDamaged(f, spki, "\x00\x03\xff")
	}
	f.Fuzz(func(t *testing.T, spki []byte) {
		if got := UsualKey(spki); got != nil {
			if want, err := x509.ParsePKIXPublicKey(spki); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("got %v, and crypto/x509 got %v, %v", got, want, err)
			}
		}
	})
}

func FuzzUsualJWK(f *testing.F) {
	for _, key := range usualKeys() {
		jwk, _ := jose.JSONWebKey{Key: key}.MarshalJSON()
		if usualJWK(jwk) == nil {
			f.Errorf("%s is not read as usual", jwk)
		}
		addDamaged(f, jwk, "A= ")
	}
	f.Fuzz(func(t *testing.T, jwk []byte) {
		if got := usualJWK(jwk); got != nil {
			if want, err := parseAnyKey(jwk); err != nil || !bytes.Equal(got, want) {
				t.Errorf("got %x, and go-jose got %x, %v", got, want, err)
			}
		}
	})
}

func FuzzHeader(f *testing.F) {
	addDamaged(f, []byte(`{"alg":"ES256", "jwk": {"kty":"EC", "x":"}"} ,"url":"https://ca.example/acme/new-account"}`), "\"\\,:{}\x00\x1f\x7f\x80\xdc\xff")
	f.Add([]byte(`{"jwk":{"x":"","x":""}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		got, err := decodeHeader(text)
		var want protectedHeader
		if wantErr := json.Unmarshal(text, &want); (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("got %q, %v, and go-jose got %q, %v", got, err, want, wantErr)
		}
	})
}

// BenchmarkNewAccount reads a header that has a key, and then that key as a check of its signature does.
func BenchmarkNewAccount(b *testing.B) {
	jwk, _ := jose.JSONWebKey{Key: usualKeys()[1]}.MarshalJSON()
	message := []byte(sign(`{"alg":"ES256","jwk":`+string(jwk)+`,"nonce":"AA","url":"u"}`, "{}"))
	for b.Loop() {
		m, err := Parse(message)
		if err != nil {
			b.Fatal(err)
		}
		_, _ = m.Verify(m.Key) // It stops at the algorithm.
	}
}
