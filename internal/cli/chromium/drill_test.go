//go:build drill

package chromium_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/cli/chromium"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const (
	goodSite    = "www.example.com"
	forgedSite  = "pay.example.com" // as long as goodSite
	narrowSite  = "five.example.org"
	revokedSite = "old.example.com"
	stolenSite  = "key.example.com"
)

// TestFromOrderToPage has certbot order certificates from a real cluster, mtctls
// serve what lantern install makes of them, and an unmodified Chromium open the sites,
// until their owners revoke them.
func TestFromOrderToPage(t *testing.T) {
	requireVersion(t)
	// goodSite needs a sixth validator, for which a door waits half a tick. This is the shortest period with the usual tick.
	lab := labtest.Start(t, labtest.Options{TLS: true, Scenario: "[consortium]\nperiod = \"16s\"\nlifetime = 12\nwindow = 336"})
	var good, narrow, revoked, stolen string
	var orders sync.WaitGroup
	orders.Go(func() { good = order(t, lab, sites.Host{Name: goodSite}, 1) })
	orders.Go(func() { narrow = order(t, lab, sites.Host{Name: narrowSite, LieTo: policy.Set(0).With(6).With(7)}, 1) })
	orders.Go(func() { revoked = order(t, lab, sites.Host{Name: revokedSite}, 1) })
	orders.Go(func() { stolen = order(t, lab, sites.Host{Name: stolenSite}, 2) })
	if orders.Wait(); t.Failed() {
		return
	}
	selector := new(mtctls.Selector)
	top := t.TempDir()
	for name, live := range map[string]string{goodSite: good, narrowSite: narrow, revokedSite: revoked, stolenSite: stolen} {
		install(t, lab, live, name, filepath.Join(top, name))
		compact(t, lab, filepath.Join(top, name))
	}
	logtest.Must(t, selector.Watch(t.Context(), func(err error) { t.Error(err) }, top))
	genuine := compact(t, lab, filepath.Join(top, goodSite))
	logtest.Must(t, selector.Add(forge(t, genuine)))
	server := serve(t, lab.Policy, selector.GetCertificate)

	// The source withholds the signatures of one of narrowSite's five validators.
	// It is one that goodSite can spare, so that the two differ only in that.
	parsed, err := mtc.ParseCertificate(genuine)
	logtest.Must(t, err)
	if policy.Set(parsed.Validators).Len() <= lab.Policy.Quorum {
		t.Fatalf("only operators %v validated %s", policy.Set(parsed.Validators), goodSite)
	}
	profile := t.TempDir()
	// narrowSite needs operator 1. So does another, if its door sealed it before a sixth yes had come.
	heads(t, lab, profile, fmt.Sprintf("signing validators: %d.", 1+needing(t, lab, 1, revoked, stolen)), "--source", withholding(t, lab, 1))
	details := browse(t, profile, server, map[string]string{forgedSite: "ERR_CERT_AUTHORITY_INVALID", narrowSite: "ERR_CERT_REVOKED"})
	// Without the issuer, the error would be the same and the detail another.
	if !bytes.Contains(details, []byte("VerifySignedData failed")) {
		t.Error("Chromium did not refuse the forgery for its proof")
	}

	heads(t, lab, profile, "signing validators: 0.")
	browse(t, profile, server, map[string]string{forgedSite: "ERR_CERT_AUTHORITY_INVALID", narrowSite: "", revokedSite: "", stolenSite: ""})

	// stolenSite serves its second certificate, which only the key ties to the first.
	revoke(t, lab, revoked, revokedSite)
	revoke(t, lab, stolen, stolenSite, "--compromised")
	logtest.Eventually(t, "lantern verify refuses it", func() bool {
		out, _ := exec.Command(lab.Lantern, "verify", "--policy", lab.PolicyPath, filepath.Join(stolen, stolenSite, "cert.pem")).CombinedOutput()
		return bytes.Contains(out, []byte("lists its key as compromised"))
	})
	heads(t, lab, profile, "2 compromised keys") // with its negation
	browse(t, profile, server, map[string]string{revokedSite: "ERR_CERT_REVOKED", stolenSite: "ERR_CERT_REVOKED", narrowSite: ""})
}

// TestASiteLoadsThoughAValidatorHasDied has one of a certificate's five validators die for good before its batch closes.
func TestASiteLoadsThoughAValidatorHasDied(t *testing.T) {
	requireVersion(t)
	lab := labtest.Start(t, labtest.Options{Scenario: "[consortium]\nperiod = \"8s\"\nlifetime = 6\nwindow = 336"})
	root, dying := t.TempDir(), lab.Operator(5)
	web := httptest.NewServer(http.FileServer(http.Dir(root)))
	defer web.Close()
	logtest.Must(t, lab.Sites.Point(sites.Host{Name: goodSite, HTTP: web.Listener.Addr().String(), LieTo: policy.Set(0).With(6).With(7)}))
	log, err := logclient.New(lab.Operator(1).URL, lab.Policy, nil)
	logtest.Must(t, err)
	for range 5 {
		site := t.TempDir()
		run(t, lab, "validated by operators 1, 2, 3, 4, 5,", "request", "--operator", "1", "--out", site, "--webroot", root, goodSite)
		dying.Kill()
		cert, err := mtc.ParseCertificate(compact(t, lab, site))
		logtest.Must(t, err)
		batch, _ := lab.Policy.BatchOfValidity(cert.NotBefore, cert.NotAfter)
		var w *window.Signed
		logtest.Eventually(t, "operator 1 has the window", func() bool { w, err = log.Window(t.Context(), batch); return err == nil })
		if w.Signers().Has(5) { // The close came first, so this shows nothing.
			logtest.Must(t, dying.Start())
			continue
		}
		served, err := tls.LoadX509KeyPair(filepath.Join(site, "server.pem"), filepath.Join(site, "server.pem"))
		logtest.Must(t, err)
		profile := t.TempDir()
		heads(t, lab, profile, "signing validators: 0.")
		browse(t, profile, serve(t, lab.Policy, func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &served, nil }), nil)
		return
	}
	t.Fatal("no request ended before its batch's close")
}

func run(t *testing.T, lab *rig.Rig, want string, args ...string) {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), lab.Lantern, append(args, "--policy", lab.PolicyPath)...).CombinedOutput()
	if err != nil || !strings.Contains(string(out), want) {
		t.Fatalf("lantern %s ended with %v, and must say %q:\n%s", args[0], err, want, out)
	}
}

// install makes a site of the certificate that certbot has for a name.
func install(t *testing.T, lab *rig.Rig, live, name, site string) {
	t.Helper()
	run(t, lab, filepath.Join(site, "server.pem"), "install", "--out", site, name,
		"--certificate", filepath.Join(live, name, "fullchain.pem"), "--key", filepath.Join(live, name, "privkey.pem"))
}

// compact runs a site's timer until its newest certificate has the compact form, and returns that.
func compact(t *testing.T, lab *rig.Rig, site string) (der []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !pace.Poll(ctx, time.Second/2, func() bool {
		run(t, lab, "1 not due", "renew", site)
		var err error
		der, err = userfile.Load(filepath.Join(site, "cert.pem"), userfile.Certificate)
		logtest.Must(t, err)
		cert, err := mtc.ParseCertificate(der)
		return err == nil && len(cert.Signatures) == 0
	}) {
		t.Fatalf("%s has no compact form", site)
	}
	return der
}

// revoke revokes the first certificate that certbot got for a site.
func revoke(t *testing.T, lab *rig.Rig, live, name string, args ...string) {
	t.Helper()
	archive := filepath.Join(live, "..", "archive", name)
	args = append(args, "--policy", lab.PolicyPath, "--key", filepath.Join(archive, "privkey1.pem"), filepath.Join(archive, "cert1.pem"))
	if out, err := exec.Command(lab.Lantern, append([]string{"revoke"}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("lantern revoke: %v\n%s", err, out)
	}
}

// requireVersion fails for a browser that may read another draft.
func requireVersion(t *testing.T) {
	out, err := exec.Command("chromium", "--version").Output()
	logtest.Must(t, err)
	major := regexp.MustCompile(`Chromium (\d+)\.`).FindSubmatch(out)
	if major == nil || !slices.Contains(strings.Fields(chromium.Versions), string(major[1])) {
		t.Fatalf("profiles are written for Chromium %s, and this is %s. See journal/decisions/browser.md for what a later one needs", chromium.Versions, out)
	}
}

// order gets so many certificates for one key, and returns certbot's folder of live ones.
func order(t *testing.T, lab *rig.Rig, host sites.Host, count int) string {
	var ports process.Ports
	t.Cleanup(ports.Close)
	address, err := ports.Reserve()
	if host.HTTP = address; err == nil {
		err = lab.Sites.Point(host)
	}
	if err != nil {
		t.Error(err)
		return ""
	}
	dir := t.TempDir()
	ip, port, _ := net.SplitHostPort(address)
	for range count {
		certbot(t, lab, dir, "certonly", "-d", host.Name, "--standalone", "--http-01-address", ip, "--http-01-port", port,
			"--agree-tos", "--elliptic-curve", "secp256r1", "--reuse-key", "--register-unsafely-without-email")
	}
	return filepath.Join(dir, "live")
}

func certbot(t *testing.T, lab *rig.Rig, dir string, args ...string) {
	cmd := exec.CommandContext(t.Context(), "certbot", append(args, "--server", lab.Operator(1).ACME, "--non-interactive", "--force-renewal",
		"--config-dir", dir, "--work-dir", dir, "--logs-dir", dir)...)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "REQUESTS_CA_BUNDLE=" + lab.TLSRoot}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("certbot: %v\n%s", err, out)
	}
}

func load(t *testing.T, live, name string) tls.Certificate {
	c, err := tls.LoadX509KeyPair(filepath.Join(live, name, "cert.pem"), filepath.Join(live, name, "privkey.pem"))
	logtest.Must(t, err)
	return c
}

// forge puts another name and key into goodSite's certificate, and keeps its proof.
func forge(t *testing.T, der []byte) tls.Certificate {
	c, err := mtc.ParseCertificate(der)
	logtest.Must(t, err)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	logtest.Must(t, err)
	spki, err := x509.MarshalPKIXPublicKey(key.Public())
	logtest.Must(t, err)
	der = bytes.Replace(bytes.Replace(der, c.PublicKey, spki, 1), []byte(goodSite), []byte(forgedSite), 1)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// serve returns the address of an HTTPS server of every site.
func serve(t *testing.T, p *policy.Policy, choose func(*tls.ClientHelloInfo) (*tls.Certificate, error)) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "<title>Welcome to %s</title>", r.TLS.ServerName)
	}))
	server.Listener = tls.NewListener(mtctls.Listener(p, server.Listener), &tls.Config{GetCertificate: choose})
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// needing counts the certificates in certbot's folders that do not verify without an operator's signature.
func needing(t *testing.T, lab *rig.Rig, operator int, lives ...string) (count int) {
	t.Helper()
	for _, live := range lives {
		files, err := filepath.Glob(filepath.Join(live, "..", "archive", "*", "cert*.pem"))
		logtest.Must(t, err)
		for _, file := range files {
			der, err := userfile.Load(file, userfile.Certificate)
			logtest.Must(t, err)
			cert, err := mtc.ParseCertificate(der)
			logtest.Must(t, err)
			if (policy.Set(cert.Validators) &^ policy.Set(0).With(operator)).Len() < lab.Policy.Quorum {
				count++
			}
		}
	}
	return count
}

// withholding returns the URL of a source whose view lacks an operator's signatures.
func withholding(t *testing.T, lab *rig.Rig, operator int) string {
	honest := lab.Operator(1).URL
	client, err := logclient.New(honest, lab.Policy, nil)
	logtest.Must(t, err)
	var view window.View
	logtest.Eventually(t, "all have signed", func() bool {
		view, err = client.View(t.Context())
		return err == nil && view[0].Signers() == lab.Policy.Members()
	})
	view[0].Signatures = slices.DeleteFunc(view[0].Signatures, func(s window.Signature) bool { return s.Operator == operator })
	target, err := url.Parse(honest)
	logtest.Must(t, err)
	mux := http.NewServeMux()
	mux.Handle(api.PathBatches+"/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc(api.PathView, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(view.Marshal()) })
	return logtest.Serve(t, mux)
}

func heads(t *testing.T, lab *rig.Rig, profile, want string, args ...string) {
	t.Helper()
	run(t, lab, want, append([]string{"heads", "--chromium", profile}, args...)...)
}

// browse starts Chromium, and waits until goodSite loads, which shows that it has
// read the profile. Each other site must then fail with the given error, or load
// if that is empty. It returns the browser's network log.
func browse(t *testing.T, profile, server string, want map[string]string) []byte {
	t.Helper()
	return withBrowser(t, profile, server, goodSite, func(open func(string) error) {
		for name, code := range want {
			if err := open(name); (err == nil) != (code == "") || !strings.Contains(fmt.Sprint(err), code) {
				t.Errorf("%s: got %v, want %q", name, err, code)
			}
		}
	})
}

// withBrowser starts Chromium, waits until the site first loads, and calls visit. It returns the network log.
func withBrowser(t *testing.T, profile, server, first string, visit func(open func(name string) error)) []byte {
	t.Helper()
	netLog := filepath.Join(t.TempDir(), "net.json")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ctx, stop := chromedp.NewExecAllocator(ctx, chromedp.ExecPath("chromium"), chromedp.Headless, chromedp.NoSandbox,
		chromedp.NoFirstRun, chromedp.UserDataDir(profile), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("enable-features", chromium.Features), chromedp.Flag("log-net-log", netLog),
		chromedp.Flag("host-resolver-rules", fmt.Sprintf("MAP *.example.com %[1]s, MAP *.example.org %[1]s, MAP * ~NOTFOUND", server)))
	defer stop()
	ctx, stopTab := chromedp.NewContext(ctx)
	defer stopTab()
	open := func(name string) error {
		if _, err := chromedp.Run(ctx, chromedp.Navigate("https://"+name+"/")); err != nil {
			return err
		}
		// Navigate may return at the load event of the error page before.
		var title string
		if !pace.Poll(ctx, 20*time.Millisecond, func() bool {
			title, _ = chromedp.Run(ctx, chromedp.Title())
			return title == "Welcome to "+name
		}) {
			return fmt.Errorf("the page's title is %q", title)
		}
		return nil
	}
	var err error
	if !pace.Poll(ctx, 200*time.Millisecond, func() bool { err = open(first); return err == nil }) {
		t.Fatalf("%s: %v", first, err)
	}
	visit(open)
	logtest.Must(t, chromedp.Cancel(ctx))
	details, err := os.ReadFile(netLog)
	logtest.Must(t, err)
	return details
}
