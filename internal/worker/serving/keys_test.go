package serving

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/acme"
)

func TestAKeyThatTheWorkerKnowsSavesTheQuestionAndNoCheck(t *testing.T) {
	t.Parallel()
	_, former, _ := ed25519.GenerateKey(nil)
	_, heir, _ := ed25519.GenerateKey(nil)
	keys := map[string]ed25519.PrivateKey{"former": former, "heir": heir}
	w := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		v := acme.RelayOf(r.Context()).(*visit)
		vouched := v.Vouches(must(x509.MarshalPKIXPublicKey(keys[r.URL.RawQuery].Public())))
		fmt.Fprint(w, "vouched ", vouched, ", asked ", v.signed != nil)
	}).worker("a")
	for i, step := range []struct{ present, signer, want string }{
		{"former", "former", "vouched true, asked true"},
		{"former", "former", "vouched true, asked false"},
		{"former", "heir", "vouched false, asked true"},
		{"heir", "former", "vouched false, asked true"},
		{"heir", "heir", "vouched true, asked true"},
		{"heir", "heir", "vouched true, asked false"},
	} {
		if got := w.post(bothWays[0]+"?"+step.present, sign(keys[step.signer])); got.body != step.want {
			t.Errorf("call %d, %+v: got %q", i, step, got.body)
		}
	}
}
