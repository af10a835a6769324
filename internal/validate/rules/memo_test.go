package rules

import (
	"crypto/ed25519"
	"crypto/x509"
	"testing"
)

func TestOnlyAKeyThatPassedIsRemembered(t *testing.T) {
	public, _, _ := ed25519.GenerateKey(nil)
	good, _ := x509.MarshalPKIXPublicKey(public)
	weak, _ := x509.MarshalPKIXPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	test := &KeyTest{memo{marks: make([][16]byte, 1)}} // so that the two share a place
	for range 2 {
		if err := test.Check(good); err != nil || !test.passed.has(good) {
			t.Errorf("a good key: %v", err)
		}
		if first, second := test.Check(weak), test.Check(weak); first == nil || second == nil {
			t.Error("a key of small order passed")
		}
	}
}
