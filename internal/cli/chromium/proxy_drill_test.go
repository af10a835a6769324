//go:build drill

package chromium_test

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/mtctls/dial"
)

var handshakeCounts = regexp.MustCompile(`lantern_proxy_handshakes_total\{certificate="(\w+)"\} \d+\n`)

// fetch returns a page, or the error.
func fetch(transport *http.Transport, url string) string {
	defer transport.CloseIdleConnections()
	resp, err := (&http.Client{Transport: transport}).Get(url)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body) // The caller misses what is cut off.
	return string(body)
}

// trusting returns a browser's directory in which an ordinary CA is a root.
func trusting(t *testing.T, ca *sitetest.CA) string {
	dir := t.TempDir()
	text := fmt.Appendf(nil, `{"certificates":{"ca_certificates":[%q]}}`, base64.StdEncoding.EncodeToString(ca.Root.Leaf.Raw))
	logtest.Must(t, os.Mkdir(filepath.Join(dir, "Default"), 0o700))
	logtest.Must(t, os.WriteFile(filepath.Join(dir, "Default", "Preferences"), text, 0o600))
	return dir
}

// TestEveryVisitorLoadsThePageThroughTheProxy follows docs/owners/proxy.md for a site that has an ordinary certificate.
func TestEveryVisitorLoadsThePageThroughTheProxy(t *testing.T) {
	requireVersion(t)
	lab := labtest.Start(t, labtest.Options{Scenario: "[consortium]\nperiod = \"2s\"\nlifetime = 30\nwindow = 336"})
	var ports process.Ports
	t.Cleanup(ports.Close)
	reserve := func() string {
		address, err := ports.Reserve()
		logtest.Must(t, err)
		return address
	}
	secure, plain, admin := reserve(), reserve(), reserve()
	top, other, root := t.TempDir(), sitetest.NewCA(t), filepath.Join(t.TempDir(), "root.pem")
	site, ordinary := filepath.Join(top, goodSite), other.Issue(t, goodSite)
	sitetest.Write(t, filepath.Join(site, "ordinary.pem"), ordinary)
	sitetest.Write(t, root, tls.Certificate{Certificate: other.Root.Certificate})
	web := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, "<title>Welcome to %s</title>", r.Host) }))
	proxy := exec.CommandContext(t.Context(), lab.Lantern, "proxy", "--policy", lab.PolicyPath, "--listen", secure, "--http", plain, "--admin", admin, "--to", web, top)
	proxy.Stderr = t.Output()
	logtest.Must(t, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() }) // It is killed.
	metrics := func() string { return fetch(new(http.Transport), "http://"+admin+"/metrics") }
	logtest.Eventually(t, "the proxy serves", func() bool { return strings.Contains(metrics(), "lantern_proxy_names 1") })

	// served returns the kinds of certificate that a visit gets.
	served := func(visit func()) (kinds string) {
		before := metrics()
		visit()
		for _, count := range handshakeCounts.FindAllStringSubmatch(metrics(), -1) {
			if !strings.Contains(before, count[0]) {
				kinds += count[1]
			}
		}
		return kinds
	}
	loaded := func(page string) {
		if !strings.Contains(page, "Welcome to "+goodSite) {
			t.Fatalf("the page does not load: %s", page)
		}
	}
	connect := func(_ context.Context, network, _ string) (net.Conn, error) { return net.Dial(network, secure) }
	withDial := func(current bool) (page string) {
		u, err := mtctls.NewUpdater(lab.Policy, mtctls.Options{})
		if logtest.Must(t, err); current {
			logtest.Must(t, u.Refresh(t.Context()))
		}
		return fetch(&http.Transport{DialTLSContext: dial.Func(connect, u.TLSConfig(nil), u.TrustAnchors)}, "https://"+goodSite)
	}

	// The old profile has another site's batch, and not this one's.
	oldProfile, freshProfile := trusting(t, other), trusting(t, other)
	request := func(name string) {
		logtest.Must(t, lab.Sites.Point(sites.Host{Name: name, HTTP: plain}))
		run(t, lab, "Issued", "request", "--out", filepath.Join(top, name), "--webroot", top, name)
		compact(t, lab, filepath.Join(top, name))
	}
	request(narrowSite)
	heads(t, lab, oldProfile, "")
	request(goodSite)
	// The proxy takes a second or two to find the new certificate, and serves the ordinary one until then.
	var page string
	logtest.Eventually(t, "a current client gets the compact form", func() bool { return served(func() { page = withDial(true) }) == "compact" })
	loaded(page)
	heads(t, lab, freshProfile, "")

	for _, v := range []struct {
		name, want string
		visit      func()
	}{
		{"curl", "ordinary", func() {
			page, _ := exec.Command("curl", "-sS", "--noproxy", "*", "--cacert", root, "--connect-to", "::"+secure, "https://"+goodSite).CombinedOutput()
			loaded(string(page))
		}},
		{"crypto/tls", "ordinary", func() {
			loaded(fetch(&http.Transport{DialContext: connect, TLSClientConfig: &tls.Config{RootCAs: other.Roots}}, "https://"+goodSite))
		}},
		{"dial with no view", "standalone", func() { loaded(withDial(false)) }},
		{"Chromium with no profile", "ordinary", func() { browse(t, trusting(t, other), secure, nil) }},
	} {
		if got := served(v.visit); got != v.want {
			t.Errorf("%s gets %q, want %q", v.name, got, v.want)
		}
	}
	for profile, want := range map[string]string{oldProfile: "ordinary", freshProfile: "compact"} {
		// narrowSite has no ordinary certificate, so it loads only once the browser has read its profile.
		withBrowser(t, profile, secure, narrowSite, func(open func(string) error) {
			if got := served(func() { logtest.Must(t, open(goodSite)) }); !strings.HasSuffix(got, want) { // It may still be connecting to narrowSite.
				t.Errorf("Chromium gets %q, want %q", got, want)
			}
		})
	}
}
