//go:build drill

package drill

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func (o *owner) revoke(chain string, args ...string) []string {
	return o.certbot("revoke", append([]string{"--cert-path", chain, "--no-delete-after-revoke"}, args...)...)
}

// fails reads certbot's log, since some releases cannot print a server's error.
func (o *owner) fails(args []string, want string) {
	o.Helper()
	out, err := o.command(o.Context(), "certbot", args...).CombinedOutput()
	if log := must(os.ReadFile(o.path("log/letsencrypt.log"))); err == nil || !strings.Contains(string(log), want) {
		o.Errorf("certbot ended with %v, and must fail saying %q:\n%s", err, want, out)
	}
}

// awaitRevoked also checks that renewal information then says to renew now.
func (o *owner) awaitRevoked(chain string, cert *mtc.Certificate) {
	o.Helper()
	o.eventually(func() error {
		out, err := o.command(o.Context(), o.lab.Lantern, "verify", "--policy", o.lab.PolicyPath, "--name", cert.Names[0], chain).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "revoked") {
			return fmt.Errorf("lantern verify: %s", out)
		}
		encode := base64.RawURLEncoding.EncodeToString
		id := encode(mtc.KeyID(cert.CAID)) + "." + encode(new(big.Int).SetUint64(mtc.Serial(cert.Index)).Bytes())
		resp, err := o.trustingClient().Get(strings.TrimSuffix(o.directory, "directory") + "renewal-info/" + id)
		check(o.T, err)
		defer resp.Body.Close()
		var info struct{ SuggestedWindow struct{ End time.Time } }
		check(o.T, json.NewDecoder(resp.Body).Decode(&info))
		if end := info.SuggestedWindow.End; end.IsZero() || end.After(time.Now()) {
			return errors.New("the suggested window is not in the past")
		}
		return nil
	})
}

func TestCertbotRevokes(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(5 * time.Second)})
	story := func(name string, tell func(o *owner, chain string, cert *mtc.Certificate)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOwner(t, lab, 1, name+".test")
			o.run("certbot", o.certonly(o.name)...)
			chain := o.path("etc/live", o.name, "fullchain.pem")
			tell(o, chain, o.verify(chain, o.name))
		})
	}
	story("account", func(o *owner, chain string, cert *mtc.Certificate) {
		o.run("certbot", o.revoke(chain, "--reason", "superseded")...)
		o.awaitRevoked(chain, cert)
		o.fails(o.revoke(chain), "already revoked")
	})
	story("key", func(o *owner, chain string, cert *mtc.Certificate) {
		key := o.path("etc/live", o.name, "privkey.pem")
		finder := newOwner(o.T, lab, 2, "finder.test")
		// To match the key, certbot has OpenSSL load the certificate, as a server would.
		lenient := "OPENSSL_CONF=" + must(filepath.Abs("../../../deploy/servers/haproxy-openssl.cnf"))
		finder.run("env", append([]string{lenient, "certbot"}, finder.revoke(chain, "--key-path", key, "--reason", "keycompromise")...)...)
		o.awaitRevoked(chain, cert)
		o.fails(append(o.certonly(o.name), "--force-renewal", "--reuse-key"), "revoked as compromised")
	})
	story("authorizations", func(o *owner, chain string, cert *mtc.Certificate) {
		mender := newOwner(o.T, lab, 4, o.name)
		mender.fails(append(mender.certonly(o.name), "-d", "nowhere.test"), "nowhere.test")
		mender.run("certbot", mender.revoke(chain)...)
		o.awaitRevoked(chain, cert)
	})
	story("forbidden", func(o *owner, chain string, cert *mtc.Certificate) {
		check(o.T, lab.Sites.AddRecord(o.name+`. CAA 0 issue "another-ca.test"`))
		mender := newOwner(o.T, lab, 5, o.name)
		mender.fails(mender.certonly(o.name), "the response is right, but: CAA records do not allow this CA")
		mender.run("certbot", mender.revoke(chain)...)
		o.awaitRevoked(chain, cert)
	})
	story("names", func(o *owner, chain string, cert *mtc.Certificate) {
		mender := newOwner(o.T, lab, 3, o.name)
		mender.run("certbot", mender.certbot("register", "--agree-tos", "--register-unsafely-without-email")...)
		mender.fails(mender.revoke(chain), "neither the certificate's key nor the account")
		mender.run("certbot", mender.certonly(o.name)...)
		menders := mender.path("etc/live", o.name, "fullchain.pem")
		time.Sleep(time.Duration(lab.Policy.Lifetime) * lab.Policy.Period) // for both owners' authorizations to expire
		o.fails(o.revoke(menders), "older than the certificate")
		mender.run("certbot", mender.revoke(chain)...)
		o.awaitRevoked(chain, cert)
		mender.verify(menders, o.name)
	})
}

func TestCertbotRevokesTheLargestStandaloneCertificate(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(5 * time.Second)})
	o := newOwner(t, lab, 1, "large.test")
	args := []string{"request", "--policy", lab.PolicyPath, "--standalone", o.address(), "--out", o.path("site")}
	for i := range request.MaxNames {
		args = append(args, fmt.Sprintf("%s%050d.%s", strings.Repeat(strings.Repeat("a", 63)+".", 3), i, o.name))
	}
	o.run(lab.Lantern, args...)
	chain, lenient := o.path("site/standalone.pem"), "OPENSSL_CONF="+must(filepath.Abs(filepath.Join(recipes, "haproxy-openssl.cnf")))
	cert := o.verify(chain, args[len(args)-1])
	o.run("env", append([]string{lenient, "certbot"}, o.revoke(chain, "--key-path", o.path("site/key.pem"))...)...)
	o.awaitRevoked(chain, cert)
}
