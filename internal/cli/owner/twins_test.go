package owner

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/revocation"
)

func TestATwinIsTheKeyOfTheNegatedPoint(t *testing.T) {
	edwards := issuertest.NewKey()
	for _, key := range []crypto.Signer{edwards, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader))} {
		if !bytes.Equal(issuertest.SPKI(twinOf(key)), revocation.Negated(issuertest.SPKI(key))) {
			t.Errorf("the twin of a %T has another point", key)
		}
	}
	twin, message := twinOf(edwards), []byte("revoke")
	if !ed25519.Verify(twin.Public().(ed25519.PublicKey), message, must(twin.Sign(nil, message, crypto.Hash(0)))) {
		t.Error("an Ed25519 twin's signature does not verify")
	}
}
