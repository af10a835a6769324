package owner

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestThePrintedRecordCoversAWildcardOnlyIfOneIsAskedFor(t *testing.T) {
	p, _ := policytest.New(policy.Policy{CAAIdentities: []string{"ca.example"}}, 4)
	account := issuertest.SPKI(issuertest.NewKey())
	plain, wild := persistRecord(p, account, "", []string{"a.test"}), persistRecord(p, account, "", []string{"a.test", "*.a.test"})
	if strings.Contains(plain, "policy") || !strings.HasPrefix(wild, plain) || !strings.HasSuffix(wild, `; policy=wildcard"`) {
		t.Errorf("it prints %s for a name, and %s with a wildcard", plain, wild)
	}
}

func TestThePrintedRecordNamesTheAccountThatHasTheKey(t *testing.T) {
	simulateUnder(t, "whatever two operators say", policy.Policy{CAAIdentities: []string{"ca.example"}, Instant: true}, func(w *world) {
		for operator, native := range w.net.Handlers {
			mux := http.NewServeMux()
			mux.Handle("/", native)
			mux.HandleFunc("/acme/", func(out http.ResponseWriter, _ *http.Request) {
				out.Header().Set("Location", "/acme/account/"+map[bool]string{true: "a-liars", false: "first-key"}[operator <= 2])
			})
			w.net.Handlers[operator] = mux
		}
		w.Challenge, w.Account, w.issuer.AtOnce = Challenge{DNSPersist: true}, w.file([]byte(newKeyText())), passAll
		must(Run(w.Context(), w.Job))
		thumbprint := must(request.Thumbprint(must(userfile.Load(w.Account, userfile.PublicKey))))
		w.wantSaid(request.AccountDigest("*", thumbprint, w.Policy.Operators[0].URL+"/acme/account/first-key"))
	})
}
