package serving

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"hash/maphash"
	"net/http"
	"testing"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/request"
)

func TestAKeyThatTheWorkerKnowsSavesTheQuestionAndNoCheck(t *testing.T) {
	t.Parallel()
	_, former, _ := ed25519.GenerateKey(nil)
	_, mender, _ := ed25519.GenerateKey(nil)
	keys := map[string]ed25519.PrivateKey{"former": former, "mender": mender}
	w := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		v := acme.RelayOf(r.Context()).(*relayedCall)
		vouched := v.Vouches(must(x509.MarshalPKIXPublicKey(keys[r.URL.RawQuery].Public())))
		fmt.Fprint(w, "vouched ", vouched, ", asked ", v.signed != nil)
	}).worker("a")
	for i, step := range []struct{ present, signer, want string }{
		{"former", "former", "vouched true, asked true"},
		{"former", "former", "vouched true, asked false"},
		{"former", "mender", "vouched false, asked true"},
		{"mender", "former", "vouched false, asked true"},
		{"mender", "mender", "vouched true, asked true"},
		{"mender", "mender", "vouched true, asked false"},
	} {
		if got := w.post(bothWays[0]+"?"+step.present, sign(keys[step.signer])); got.body != step.want {
			t.Errorf("call %d, %+v: got %q", i, step, got.body)
		}
	}
}

func TestTheWorkerKnowsTheKeyOfAnAccountThatItHasSeenRegister(t *testing.T) {
	t.Parallel()
	_, key, _ := ed25519.GenerateKey(nil)
	spki := must(x509.MarshalPKIXPublicKey(key.Public()))
	signed := func(options *jose.SignerOptions) []byte {
		signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, options.WithHeader("url", "u")))
		return []byte(must(signer.Sign([]byte("{}"))).FullSerialize())
	}
	known := &keys{seed: maphash.MakeSeed()}
	order := signed(new(jose.SignerOptions).WithHeader("kid", "https://door.example/acme/account/"+must(request.Thumbprint(spki))))
	if known.signerOf("/acme/new-order", order) != (digest{}) {
		t.Error("it knows the key too soon")
	}
	known.signerOf("/acme/new-account", signed(&jose.SignerOptions{EmbedJWK: true}))
	if known.signerOf("/acme/new-order", order) != sha256.Sum256(spki) {
		t.Error("it does not know the key")
	}
}
