//go:build drill

package owner_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"io"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func (u user) requestTwins() {
	for file, d := range map[string]*big.Int{"listed.key": big.NewInt(12345), "negated.key": big.NewInt(-12345)} {
		key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), d.Mod(d, elliptic.P256().Params().N).FillBytes(make([]byte, 32)))
		u.check(err)
		text, err := userfile.EncodePrivateKey(key)
		u.check(err)
		u.check(os.WriteFile(filepath.Join(u.dir, file), text, 0o600))
	}
	for _, name := range []string{"listed", "negated"} {
		u.request(true, "--key", name+".key", "--webroot", u.webRoot(name+".test", 0), name+".test")
	}
}

func TestReadersThatHaveTheKeyMarkItsNegatedPoint(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{})
	u := user{t, lab, t.TempDir()}
	u.requestTwins()
	key, err := userfile.Load(filepath.Join(u.dir, "listed.key"), userfile.PrivateKey)
	u.check(err)
	der, err := userfile.Load(filepath.Join(u.dir, "listed.test/cert.pem"), userfile.Certificate)
	u.check(err)
	// The command would list both points.
	_, err = client.New(lab.Policy, client.Options{}).Revoke(t.Context(), client.Revocation{Certificate: der, Signer: key, Compromised: true})
	u.check(err)

	for _, key := range []string{"listed.key", "negated.key"} {
		logtest.Eventually(t, "a watch with "+key+" marks it", func() bool {
			out, _ := u.command("watch", "--key", key, "negated.test").Output()
			return strings.Contains(string(out), "revoked in batch")
		})
	}
	logtest.Eventually(t, "an operator's page marks it", func() bool {
		response, err := http.Get(lab.Policy.Operators[0].URL + "/?q=negated.test")
		u.check(err)
		defer response.Body.Close()
		page, _ := io.ReadAll(response.Body)
		return strings.Contains(string(page), ">revoked<")
	})
	out, err := u.command("revoke", "--compromised", "listed.test").CombinedOutput()
	if u.want(string(out), "Nothing to do", "has revoked certificate", "for negated.test, and its key"); err != nil {
		t.Errorf("with the key already listed: %v", err)
	}
}

// A profile, a mirror and a watch that lacks the key go by the listed hashes alone.
func TestRevokeListsAKeysTwin(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{})
	u := user{t, lab, t.TempDir()}
	u.requestTwins()
	out, err := u.command("revoke", "--compromised", "listed.test").CombinedOutput()
	if u.want(string(out), "for listed.test, and its key", "for negated.test, and its key"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	logtest.Eventually(t, "a watch with no key marks it", func() bool {
		out, _ := u.command("watch", "negated.test").Output()
		return strings.Contains(string(out), "revoked in batch")
	})
}
