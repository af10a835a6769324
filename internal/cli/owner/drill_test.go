//go:build drill

package owner_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
)

// Only what needs a close gets one. Its requests then outlast a machine's stall.
const (
	neverClosing = "[consortium]\nperiod = '1h'\n"
	oftenClosing = "[consortium]\nperiod = '2s'\nlifetime = 15\nwindow = 336\n"
)

// A user runs the real commands, in a directory of their own, against a lab.
type user struct {
	*testing.T
	lab *rig.Rig
	dir string
}

func (u user) check(err error) {
	if err != nil {
		u.Helper()
		u.Fatal(err)
	}
}

func (u user) command(verb string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(u.Context(), u.lab.Lantern, append([]string{verb, "--policy", u.lab.PolicyPath}, args...)...)
	cmd.Dir = u.dir
	return cmd
}

func (u user) request(ok bool, args ...string) string {
	u.Helper()
	out, err := u.command("request", append(args, "--timeout", "1m")...).CombinedOutput()
	if u.Logf("%s", out); (err == nil) != ok {
		u.Fatalf("lantern request: %v", err)
	}
	return string(out)
}

func (u user) verify(name, dir string) {
	u.Helper()
	if out, err := u.command("verify", "--name", name, filepath.Join(dir, "cert.pem")).CombinedOutput(); err != nil {
		u.Fatalf("lantern verify: %v: %s", err, out)
	}
}

func (u user) want(text string, phrases ...string) {
	u.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			u.Errorf("no %q in:\n%s", phrase, text)
		}
	}
}

// webRoot serves a new directory for a name, to all operators but some.
func (u user) webRoot(name string, lieTo policy.Set) string {
	root := u.TempDir()
	server := httptest.NewServer(http.FileServer(http.Dir(root)))
	u.Cleanup(server.Close)
	u.check(u.lab.Sites.Point(sites.Host{Name: name, HTTP: server.Listener.Addr().String(), LieTo: lieTo}))
	return root
}

// stallingRoot is webRoot for a site that can keep a command waiting. interrupt runs one, and
// sends it a signal while the first operator to come is kept waiting for its answer.
func (u user) stallingRoot(name string) (root string, interrupt func(*exec.Cmd, os.Signal)) {
	root = u.TempDir()
	var stall atomic.Pointer[func()]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, stale := os.Stat(filepath.Join(root, r.URL.Path)) // A slow operator may be checking an earlier request.
		if wait := stall.Load(); wait != nil && stale == nil {
			(*wait)()
		}
		http.FileServer(http.Dir(root)).ServeHTTP(w, r)
	}))
	u.Cleanup(server.Close)
	u.check(u.lab.Sites.Point(sites.Host{Name: name, HTTP: server.Listener.Addr().String()}))
	return root, func(cmd *exec.Cmd, signal os.Signal) {
		started, ended := make(chan struct{}), make(chan struct{})
		defer close(ended)
		stall.Store(new(sync.OnceFunc(func() {
			<-started
			_ = cmd.Process.Signal(signal) // Wait tells.
			<-ended
		})))
		u.check(cmd.Start())
		if close(started); cmd.Wait() == nil {
			u.Fatal("the interrupted command succeeded")
		}
	}
}

// lookUp returns a status page's answer about the request that out names.
func (u user) lookUp(base, out string) string {
	resp, err := http.PostForm(base, url.Values{"q": {regexp.MustCompile(`[0-9a-f]{72}`).FindString(out)}})
	u.check(err)
	defer resp.Body.Close()
	page, err := io.ReadAll(resp.Body)
	u.check(err)
	return string(page)
}

func TestRequestCommand(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: neverClosing + "mirrors = 1\n"})
	t.Run("all up", func(t *testing.T) {
		for name, story := range map[string]func(user){
			"standalone": standalone, "web root": webRoot, "DNS hook": dnsHook, "rejected": rejected, "interrupted": interrupted,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				story(user{t, lab, t.TempDir()})
			})
		}
	})
	t.Run("two operators down", func(t *testing.T) {
		u := user{t, lab, t.TempDir()}
		lab.Operator(1).Kill()
		lab.Operator(2).Kill()
		out := u.request(true, "--operator", "1", "--webroot", u.webRoot("down.test", 0), "down.test")
		u.want(out, "Operator 1", "validated by operators 3, 4, 5, 6, 7")
		u.verify("down.test", "down.test")
	})
}

func standalone(u user) {
	free := httptest.NewServer(nil)
	address := free.Listener.Addr().String()
	u.want(u.request(false, "--standalone", address, "alone.test"), "address already in use")
	free.Close()
	u.check(u.lab.Sites.Point(sites.Host{Name: "alone.test", HTTP: address}))
	u.request(true, "--standalone", address, "Alone.test.", "www.alone.test")
	u.verify("www.alone.test", "alone.test")
}

func webRoot(u user) {
	root := u.webRoot("root.test", issuertest.Set(6, 7))
	out := u.request(true, "--webroot", root, "root.test")
	u.want(out, "browsers need", "validated by operators 1, 2, 3, 4, 5")
	u.verify("root.test", "root.test")
	u.want(u.lookUp(u.lab.URLs()[2], out), "Inclusion proof")
	rebuilt, err := u.command("rebuild", "--key", "root.test/key.pem", "--standalone").Output()
	u.check(err)
	u.check(os.WriteFile(filepath.Join(u.dir, "rebuilt.pem"), rebuilt, 0o644))
	for _, file := range []string{"root.test/server.pem", "root.test/standalone.pem", "rebuilt.pem"} {
		if out, err := u.command("verify", "--offline", "--name", "root.test", file).CombinedOutput(); err != nil {
			u.Errorf("%s: %v: %s", file, err, out)
		}
	}
	if left, err := os.ReadDir(filepath.Join(root, ".well-known/acme-challenge")); err != nil || len(left) > 0 {
		u.Errorf("left in the web root: %v, %v", left, err)
	}
}

func dnsHook(u user) {
	manifest, err := u.lab.WriteManifest()
	u.check(err)
	u.check(exec.Command("go", "build", "-o", u.dir, "../../../cmd/lantern-lab").Run())
	script := fmt.Sprintf("#!/bin/sh\nexec ./lantern-lab dns --dir %q -- \"$@\"\n", filepath.Dir(manifest))
	u.check(os.WriteFile(filepath.Join(u.dir, "hook"), []byte(script), 0o755))
	u.request(true, "--dns-hook", "./hook", "--dns-wait", "0", "*.zone.test", "zone.test")
	u.verify("any.zone.test", "_.zone.test")
	for _, name := range []string{"one.test", "two.test"} {
		u.request(true, "--dns-hook", "./hook", "--dns-wait", "0", "--dns-parallel", "2", "--out", "many/"+name, name)
	}
	// No call now ends until the other has begun.
	script = strings.Replace(script, "exec", "touch began.$2; until [ $(ls began.* | wc -l) = 2 ]; do sleep 0.05; done; exec", 1)
	u.check(os.WriteFile(filepath.Join(u.dir, "hook"), []byte(script), 0o755))
	u.check(u.command("renew", "--force", "--timeout", "1m", "many").Run())
}

func rejected(u user) {
	out := u.request(false, "--webroot", u.webRoot("liar.test", issuertest.Set(5, 6, 7)), "liar.test")
	u.want(out, "was rejected", "operator 5: no", "operator 7: no", "status 404")
	u.want(u.lookUp(u.lab.MirrorURLs()[0], out), "Rejected", "status 404")
}

func interrupted(u user) {
	root, interrupt := u.stallingRoot("again.test")
	args := []string{"--webroot", root, "again.test"}
	cmd, said := u.command("request", args...), new(strings.Builder)
	cmd.Stderr = said
	interrupt(cmd, os.Interrupt)
	u.want(said.String(), "again to resume")
	u.want(u.request(true, args...), "Resuming")
	u.verify("again.test", "again.test")
}

func TestRequestWhereThePolicyIsNotInstant(t *testing.T) {
	t.Parallel()
	u := user{t, labtest.Start(t, labtest.Options{Scenario: oftenClosing + "instant = false\n"}), t.TempDir()}
	u.request(true, "--webroot", u.webRoot("site.test", 0), "site.test")
	u.verify("site.test", "site.test")
	u.check(u.command("verify", "--offline", "site.test/standalone.pem").Run())
	if u.command("verify", "--offline", "site.test/server.pem").Run() == nil {
		t.Error("server.pem is not the compact form")
	}
}
