//go:build drill

package drill

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestARecordServesUntilThreeOperatorsRefuseItsDomain(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)})
	o, addRecord := newOwner(t, lab, 1, "persist.test"), lab.Sites.URL()+"/v1/add-record"
	validation := must(config.Load(lab.Operator(1).Config)).Validation
	key := newKey()
	account := o.write("account.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})))
	named := &policy.Policy{CAAIdentities: validation.CAAIdentities, Operators: lab.Policy.Operators} // The lab's own policy leaves them to its operators.
	value := must(client.PersistValue(named, must(x509.MarshalPKIXPublicKey(key.Public()))))
	for _, domain := range []string{o.name, "native.test"} {
		o.run("curl", "-sSf", "-d", strconv.Quote(fmt.Sprintf(`_validation-persist.%s. TXT "%s; policy=wildcard"`, domain, value)), addRecord)
	}
	lego := []string{"-directory", o.directory, "-name", o.name, "-add-record", addRecord, "-resolver", validation.Resolver, "-account", account}
	o.run(o.build("lego"), lego...)
	o.verify(o.path("first.pem"), o.name, "any."+o.name)

	native := []string{"request", "--policy", lab.PolicyPath, "--dns-persist", "--out"}
	sites := 0
	try := func() ([]byte, error) {
		sites++
		return o.command(t.Context(), lab.Lantern, append(native, fmt.Sprint(sites), "--account", account, fmt.Sprintf("n%d.native.test", sites))...).CombinedOutput()
	}
	refuseAt := func(operator int) {
		path := lab.Operator(operator).Config
		check(t, os.WriteFile(path, append(must(os.ReadFile(path)), "\n[[refuse]]\ndomains = ['native.test', 'persist.test']\nreason = 'case 7'\n"...), 0o600))
		o.eventually(func() error {
			lego[1] = lab.Operator(operator).ACME
			if out, _ := o.command(t.Context(), o.path("lego"), lego...).CombinedOutput(); !strings.Contains(string(out), "by its own policy: case 7") {
				return fmt.Errorf("lego is told: %s", out)
			}
			return nil
		})
	}
	refuseAt(1)
	refuseAt(2)
	if out, err := try(); err != nil {
		t.Fatalf("with two refusing: %s", out)
	}
	o.verify(o.path("1", "cert.pem"), "n1.native.test")
	refuseAt(3)
	if out, err := try(); err == nil || !strings.Contains(string(out), "by its own policy: case 7") {
		t.Errorf("with three refusing: %s", out)
	} else {
		t.Logf("%s", out)
	}
}

func TestKnownBugLegosOwnRecordIsNotEnough(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)})
	o := newOwner(t, lab, 1, "alone.test")
	out, err := o.persistWithLego()
	if err != nil && !strings.Contains(string(out), "accounturi") {
		t.Fatalf("lego fails for another reason: %s", out)
	}
	knownbug.Shows(t, err)
}

// persistWithLego has lego order with no record but the one that it puts up.
func (o *owner) persistWithLego() ([]byte, error) {
	return o.command(o.Context(), o.build("lego"), "-directory", o.directory, "-name", o.name,
		"-add-record", o.lab.Sites.URL()+"/v1/add-record", "-resolver", must(config.Load(o.lab.Operator(1).Config)).Validation.Resolver).CombinedOutput()
}

func TestALyingDoorGetsNoCertificateByARecordThatItDictates(t *testing.T) {
	t.Parallel()
	lab, key := startLab(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)}), newKey()
	takeOver(t, lab.Operator(1), operator.Parts{Public: nameAccount(must(request.Thumbprint(spki(key))))})
	o := newOwner(t, lab, 1, "victim.test")
	out, _ := o.persistWithLego()
	if !strings.Contains(string(out), "/acme/new-order") {
		t.Fatalf("lego has not put its record up: %s", out)
	}
	account := o.write("liar.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})))
	out, err := o.command(t.Context(), lab.Lantern, "request", "--policy", lab.PolicyPath, "--dns-persist", "--out", "liar", "--account", account, "www."+o.name).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "no accounturi") {
		t.Errorf("the door's own request ends with %v: %s", err, out)
	}
}

// nameAccount has a front door tell each client that its account is another.
func nameAccount(id string) func(http.Handler) http.Handler {
	return func(door http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, "/new-account") {
				door.ServeHTTP(w, r)
				return
			}
			answer := httptest.NewRecorder()
			door.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			if url := answer.Header().Get("Location"); url != "" {
				w.Header().Set("Location", url[:len(url)-len(id)]+id)
			}
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes())
		})
	}
}
