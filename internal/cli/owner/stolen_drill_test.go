//go:build drill

package owner_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
)

// stolen runs the command, and checks its exit status.
func (u user) stolen(status int, args ...string) string {
	u.Helper()
	cmd := u.command("stolen", append(args, "--timeout", "2m")...)
	out, _ := cmd.CombinedOutput()
	if u.Logf("%s", out); cmd.ProcessState.ExitCode() != status {
		u.Fatalf("lantern stolen: %v", cmd.ProcessState)
	}
	return string(out)
}

// steal copies a directory to loot.
func (u user) steal(dir string) {
	u.check(os.CopyFS(filepath.Join(u.dir, "loot"), os.DirFS(filepath.Join(u.dir, dir))))
}

func (u user) wantListed(files ...string) {
	u.Helper()
	for _, file := range files {
		out, _ := u.command("verify", file).CombinedOutput()
		u.want(string(out), "lists its key as compromised")
	}
}

func (u user) wantUp(name, dir string) {
	u.Helper()
	if out, err := u.command("verify", "--name", name, filepath.Join(dir, "server.pem")).CombinedOutput(); err != nil {
		u.Errorf("%s is down: %s", dir, out)
	}
}

func TestStolenCommand(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	var running sync.WaitGroup // and not t.Parallel, since they only wait
	defer running.Wait()
	for name, story := range map[string]func(user){
		"every key that a site has had": everyKey, "a shared key": sharedKey, "killed": killedRecovery, "a site that fails": failingSite, "an ACME client's": clientsKeys,
		"a certificate that misses the close": lateCertificate, "a certificate that only the log has": keyAlone,
	} {
		running.Go(func() { t.Run(name, func(t *testing.T) { story(user{t, lab, t.TempDir()}) }) })
	}
}

// The server still has its old key, and the thief has had a certificate for a third.
func everyKey(u user) {
	u.request(true, "--new-key", "--webroot", u.webRoot("site.test", 0), "--reload", "xargs -I@ cp @/server.pem "+u.dir, "site.test")
	u.check(u.command("renew", "--force", "site.test").Run())
	u.saveKey("site.test/keys/retired.key", issuertest.NewKey())
	u.request(true, "--key", "site.test/keys/retired.key", "--webroot", u.webRoot("thief.test", 0), "thief.test")
	u.steal("site.test")
	u.want(u.stolen(0, "site.test"), "1 of 1 sites serve a new key. 3 old keys", "has revoked the keys")
	u.wantListed("loot/server.pem", "loot/cert.pem", "thief.test/cert.pem")
	u.wantUp("site.test", ".")
	if u.command("verify", "--offline", "server.pem").Run() == nil {
		u.Error("the server lacks the compact form")
	}
	u.want(u.revoke(false, "--key", "loot/account.key", "site.test/cert.pem"), "neither the certificate's key nor the account")
}

func keyAlone(u user) {
	u.check(os.MkdirAll(filepath.Join(u.dir, "bare/keys"), 0o700))
	u.saveKey("bare/keys/only.key", issuertest.NewKey())
	u.request(true, "--key", "bare/keys/only.key", "--webroot", u.webRoot("alone.test", 0), "alone.test")
	u.awaitWindows(1, 2)
	u.want(u.revoke(true, "--compromised", "bare"), "has revoked 1 keys")
}

// The site answers only in a later batch than that of its revocation.
func lateCertificate(u user) {
	root, from := u.TempDir(), new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Until(time.Unix(from.Load(), 0)))
		http.FileServer(http.Dir(root)).ServeHTTP(w, r)
	}))
	u.Cleanup(server.Close)
	u.check(u.lab.Sites.Point(sites.Host{Name: "late.test", HTTP: server.Listener.Addr().String()}))
	u.request(true, "--webroot", root, "late.test")
	u.awaitWindows(1, 1)
	from.Store(u.lab.Policy.Close(u.lab.Policy.OpenBatch(time.Now())).Unix())
	if u.stolen(0, "late.test"); u.command("verify", "--offline", "late.test/server.pem").Run() == nil {
		u.Error("the server lacks the compact form")
	}
}

func sharedKey(u user) {
	u.saveKey("shared.key", issuertest.NewKey())
	names := []string{"a.shared.test", "b.shared.test"}
	for _, name := range names {
		u.request(true, "--key", "shared.key", "--webroot", u.webRoot(name, 0), "--out", "sites/"+name, name)
	}
	u.steal("sites")
	u.want(u.stolen(2, "sites"), "LEFT     sites/b.shared.test", "put a new one there", "0 of 2 sites serve a new key. 1 old keys")
	u.saveKey("shared.key", issuertest.NewKey())
	u.want(u.stolen(0, "sites/"+names[0]), "1 of 1 sites", "resumed")
	u.check(u.command("renew", "sites/"+names[1]).Run()) // which puts the new key in its directory
	u.stolen(0, "sites/"+names[1])
	u.want(u.stolen(0, "sites"), "2 of 2 sites", "resumed")
	u.awaitWindows(1, 2)
	for _, name := range names {
		u.wantListed("loot/" + name + "/server.pem")
		u.wantUp(name, "sites/"+name)
	}
}

func killedRecovery(u user) {
	root, interrupt := u.stallingRoot("killed.test")
	u.request(true, "--webroot", root, "killed.test")
	u.steal("killed.test")
	interrupt(u.command("stolen", "killed.test"), os.Kill)
	next, err := os.ReadFile(filepath.Join(u.dir, "killed.test/next.key"))
	u.check(err)
	for range 2 {
		u.want(u.stolen(0, "--no-wait", "killed.test"), "1 of 1 sites", "resumed")
	}
	if key, _ := os.ReadFile(filepath.Join(u.dir, "killed.test/key.pem")); !bytes.Equal(key, next) {
		u.Error("it has not kept the key that it had made")
	}
	u.awaitWindows(1, 2)
	u.wantListed("loot/server.pem")
	u.wantUp("killed.test", "killed.test")
}

func failingSite(u user) {
	for _, name := range []string{"gone.test", "fine.test"} {
		u.request(true, "--webroot", u.webRoot(name, 0), "--out", "sites/"+name, name)
	}
	u.webRoot("gone.test", 0) // The name now leads elsewhere.
	u.want(u.stolen(2, "sites"), "LEFT     sites/gone.test", "404", "1 of 2 sites serve a new key. 2 old keys")
	u.awaitWindows(1, 2)
	u.wantListed("sites/gone.test/server.pem")
	u.wantUp("fine.test", "sites/fine.test")
}

// The client has a newer key, which the site never took in.
func clientsKeys(u user) {
	order := []string{"--new-key", "--webroot", u.webRoot("client.test", 0), "--out", "client", "client.test"}
	u.request(true, order...)
	u.check(u.command("install", "--certificate", "client/cert.pem", "--key", "client/key.pem", "client.test").Run())
	u.request(true, order...)
	u.steal("client")
	u.want(u.stolen(2, "client.test"), "have your ACME client renew", "2 old keys")
	u.request(true, order...)
	u.stolen(0, "client.test")
	u.awaitWindows(1, 2)
	u.wantListed("loot/server.pem", "loot/cert.pem")
	u.wantUp("client.test", "client.test")
}

func TestAStolenSiteHasTheKeyOfADroppedRequestRevoked(t *testing.T) {
	t.Parallel()
	revokesDroppedKey(t, func(user) {})
}

// Earlier releases left only next.key.
func TestAStolenSiteHasAKeyWithNoRecordOfItsRequestRevoked(t *testing.T) {
	t.Parallel()
	revokesDroppedKey(t, func(u user) { u.check(os.Remove(filepath.Join(u.dir, "site.test/pending.json"))) })
}

func revokesDroppedKey(t *testing.T, afterInterruption func(user)) {
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	u := user{t, lab, t.TempDir()}
	root, interrupt := u.stallingRoot("site.test")
	u.request(true, "--webroot", root, "site.test")
	interrupt(u.command("request", "--new-key", "--webroot", root, "site.test"), os.Kill)
	// A copy sees the request through, and the site never hears of its certificate.
	u.check(os.CopyFS(filepath.Join(u.dir, "copy"), os.DirFS(filepath.Join(u.dir, "site.test"))))
	u.want(u.request(true, "--new-key", "--webroot", root, "--out", "copy", "site.test"), "Resuming")
	afterInterruption(u)
	u.check(os.CopyFS(filepath.Join(u.dir, "loot"), os.DirFS(filepath.Join(u.dir, "site.test"))))
	u.request(true, "--webroot", root, "site.test")
	out, err := u.command("revoke", "--compromised", "site.test").CombinedOutput()
	t.Logf("lantern revoke: %s", out)
	u.check(err)
	out, _ = u.command("rebuild", "--key", "loot/next.key").CombinedOutput()
	u.want(string(out), "lists its key as compromised")
}
