//go:build drill

package owner_test

import (
	"crypto"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cloudflare/circl/sign/mldsa/mldsa65"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

func (u user) revoke(ok bool, args ...string) string {
	u.Helper()
	out, err := u.command("revoke", append(args, "--timeout", "1m")...).CombinedOutput()
	if u.Logf("%s", out); (err == nil) != ok {
		u.Fatalf("lantern revoke: %v", err)
	}
	return string(out)
}

func (u user) refused(name, dir string) {
	u.Helper()
	out, err := u.command("verify", "--name", name, filepath.Join(dir, "cert.pem")).CombinedOutput()
	if u.want(string(out), "revoked"); err == nil {
		u.Fatalf("lantern verify accepts %s", dir)
	}
}

func (u user) saveKey(file string, key crypto.Signer) {
	text, err := userfile.EncodePrivateKey(key)
	u.check(err)
	u.check(os.WriteFile(filepath.Join(u.dir, file), text, 0o600))
}

func TestRevokeCommand(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: `consortium = { period = "3s" }`})
	t.Run("all up", func(t *testing.T) {
		for name, story := range map[string]func(user){"by key": byKey, "by names": byNames, "compromised": compromised} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				story(user{t, lab, t.TempDir()})
			})
		}
	})
	// The verdict of the operator that has lost its disk is needed.
	t.Run("by account", func(t *testing.T) {
		u := user{t, lab, t.TempDir()}
		u.request(true, "--webroot", u.webRoot("account.test", 0), "account.test")
		u.awaitWindows(4, lab.Policy.Lifetime+4) // until no slice that is replayed has the request
		lab.Operator(3).Kill()
		u.check(os.RemoveAll(lab.Operator(3).Data))
		out, err := exec.CommandContext(t.Context(), lab.Lantern, "init", "--config", lab.Operator(3).Config).CombinedOutput()
		u.Logf("%s", out)
		u.check(err)
		u.check(lab.Operator(3).Start())
		u.awaitWindows(3, 2)
		lab.Operator(1).Kill()
		lab.Operator(2).Kill()
		u.revoke(true, "--key", "account.test/account.key", "account.test/cert.pem")
		u.refused("account.test", "account.test")
	})
}

func byKey(u user) {
	root := u.webRoot("key.test", 0)
	u.request(true, "--webroot", root, "key.test")
	u.request(true, "--webroot", root, "--key", "key.test/key.pem", "--out", "same", "key.test")
	u.want(u.revoke(false, "--key", "same/account.key", "key.test/cert.pem"), "neither the certificate's key nor the account")
	u.want(u.revoke(false, "--key", "key.test/account.key", "--compromised", "key.test/cert.pem"), "own key")
	u.verify("key.test", "key.test")

	u.want(u.revoke(true, "--key", "key.test/key.pem", "key.test/cert.pem"), "The revocation's ID is", "Acknowledged", "has revoked certificate")
	u.refused("key.test", "key.test")
	u.verify("key.test", "same")
	u.want(u.revoke(true, "--key", "key.test/key.pem", "key.test/cert.pem"), "Nothing to do")
}

func byNames(u user) {
	root := u.webRoot("names.test", 0)
	u.request(true, "--webroot", root, "names.test")
	u.want(u.revoke(false, "--webroot", u.TempDir(), "names.test/cert.pem"), "rejected", "404")
	u.verify("names.test", "names.test")
	u.revoke(true, "--webroot", root, "names.test/cert.pem")
	u.refused("names.test", "names.test")
}

func compromised(u user) {
	_, key, err := mldsa65.GenerateKey(nil)
	u.check(err)
	u.saveKey("stolen.pem", key)
	root, other := u.webRoot("stolen.test", 0), u.webRoot("thief.test", 0)
	u.request(true, "--webroot", root, "--key", "stolen.pem", "stolen.test")
	u.request(true, "--webroot", other, "--key", "stolen.pem", "thief.test")
	u.revoke(true, "--key", "stolen.pem", "--compromised", "stolen.test/cert.pem")
	u.refused("stolen.test", "stolen.test")
	u.refused("thief.test", "thief.test")
	u.want(u.request(false, "--webroot", other, "--key", "stolen.pem", "--out", "again", "thief.test"), "revoked as compromised")
}
