package owner

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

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

// A typist presses Enter after an hour.
type typist struct{ asked int }

func (t *typist) Read(line []byte) (int, error) {
	t.asked++
	time.Sleep(time.Hour)
	return copy(line, "\n"), nil
}

func TestAFirstRunWaitsForItsRecord(t *testing.T) {
	simulateUnder(t, "and a later one does not", policy.Policy{CAAIdentities: []string{"ca.example"}, Instant: true, Period: 2 * time.Hour}, func(w *world) {
		up, owner := time.Now().Add(time.Hour), new(typist)
		w.Challenge, w.Terminal = Challenge{DNSPersist: true}, owner
		w.issuer.AtOnce = func(r *request.Request) policy.Set {
			if time.Now().Before(up) {
				w.Error("the request came before its record")
			}
			return passAll(r)
		}
		must(Run(w.Context(), w.Job))
		if must(Run(w.Context(), w.Job)); owner.asked != 1 {
			w.Errorf("the owner was asked %d times", owner.asked)
		}
	})
}

func TestCertbotsAccountKeyCanBeRead(t *testing.T) {
	key, file := issuertest.NewKey(), filepath.Join(t.TempDir(), "private_key.json")
	put(string(must(jose.JSONWebKey{Key: key}.MarshalJSON())), file)
	if read := must(userfile.Load(must(pinKey(file)), userfile.PrivateKey)); !isKey(read, issuertest.SPKI(key)) {
		t.Error("it is another key")
	}
}
