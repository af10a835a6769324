//go:build drill

package drill

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/policy"
)

func TestARecordServesUntilThreeOperatorsRefuseItsDomain(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)})
	o, addRecord := newOwner(t, lab, 1, "persist.test"), lab.Sites.URL()+"/v1/add-record"
	validation := must(config.Load(lab.Operator(1).Config)).Validation
	lego := []string{"-directory", o.directory, "-name", o.name, "-add-record", addRecord, "-resolver", validation.Resolver}
	o.run(o.build("lego"), lego...)
	o.verify(o.path("first.pem"), o.name, "any."+o.name)

	request := []string{"request", "--policy", lab.PolicyPath, "--dns-persist", "--out"}
	key := newKey()
	account := o.write("account.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})))
	named := &policy.Policy{CAAIdentities: validation.CAAIdentities, Operators: lab.Policy.Operators} // The lab's own policy leaves them to its operators.
	value := must(client.PersistValue(named, must(x509.MarshalPKIXPublicKey(key.Public()))))
	o.run("curl", "-sSf", "-d", strconv.Quote(fmt.Sprintf(`_validation-persist.native.test. TXT "%s; policy=wildcard"`, value)), addRecord)
	sites := 0
	try := func() ([]byte, error) {
		sites++
		return o.command(t.Context(), lab.Lantern, append(request, fmt.Sprint(sites), "--account", account, fmt.Sprintf("n%d.native.test", sites))...).CombinedOutput()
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
