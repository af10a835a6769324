package proxy_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/websocket"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/cli/proxy"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
)

// start runs a proxy on ports of its own, and returns its settings once it serves.
func start(t testing.TB, c proxy.Config) proxy.Config {
	var ports process.Ports
	t.Cleanup(ports.Close)
	for _, address := range []*string{&c.Listen, &c.HTTP, &c.Admin} {
		var err error
		*address, err = ports.Reserve()
		logtest.Must(t, err)
	}
	ended := make(chan error)
	go func() { ended <- proxy.Run(t.Context(), c, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { logtest.Must(t, <-ended) })
	logtest.Eventually(t, "the proxy serves", func() bool {
		conn, err := net.Dial("tcp", c.Admin)
		return err == nil && conn.Close() == nil
	})
	return c
}

// A world has a proxy for a.test, before a web server that says what it was sent.
type world struct {
	*testing.T
	proxy.Config
	ca        *sitetest.CA
	web       *httptest.Server
	transport *http.Transport
}

func newWorld(t *testing.T) *world { return newWorldWith(t, "", "") }

func newWorldWith(t *testing.T, path, from string, edits ...func(*proxy.Config)) *world {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain")
		fmt.Fprint(w, "web ", r.Header.Get("X-Forwarded-Proto"), "://", r.Host, r.RequestURI, " for ", r.Header["X-Forwarded-For"])
	})
	mux.HandleFunc("/headers", func(w http.ResponseWriter, r *http.Request) { _ = r.Header.Write(w) })
	mux.HandleFunc("/caller", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "from ", r.RemoteAddr) })
	mux.HandleFunc("/upload", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "hints" {
			w.WriteHeader(http.StatusEarlyHints)
		}
		w.Header()["Content-Type"] = nil
		fmt.Fprint(w, "<script></script>")
	})
	mux.HandleFunc("/move", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", strings.ReplaceAll(r.URL.RawQuery, "PORT", fmt.Sprint(r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).Port)))
		w.WriteHeader(http.StatusMovedPermanently)
	})
	mux.HandleFunc("/count", func(w http.ResponseWriter, r *http.Request) {
		_, _ = http.NewResponseController(w).EnableFullDuplex(), http.NewResponseController(w).Flush()
		n, err := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n, err)
	})
	mux.Handle("/echo", websocket.Handler(func(c *websocket.Conn) { _, _ = io.Copy(c, c) }))
	w, dir := &world{T: t, ca: sitetest.NewCA(t), web: httptest.NewServer(mux)}, t.TempDir()
	t.Cleanup(w.web.Close)
	sitetest.Write(t, filepath.Join(dir, "a/ordinary.pem"), w.ca.Issue(t, "a.test"))
	c := proxy.Config{Policy: policytest.NewCA(policy.Policy{}).Policy, Sites: []string{dir}, To: w.web.URL + path, From: from}
	for _, edit := range edits {
		edit(&c)
	}
	w.Config = start(t, c)
	w.transport = &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: w.ca.Roots}, ForceAttemptHTTP2: true, DisableKeepAlives: true,
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			_, port, _ := strings.Cut(address, ":")
			return net.Dial(network, map[string]string{"443": w.Listen, "80": w.HTTP, "7005": w.Admin}[port])
		},
	}
	return w
}

// get returns an answer's protocol, status, location and body, or the error.
func (w *world) get(url, host string) string {
	req, err := http.NewRequestWithContext(w.Context(), http.MethodGet, url, nil)
	logtest.Must(w, err)
	req.Host = host
	req.Header.Set("X-Forwarded-For", "192.0.2.1")
	resp, err := w.transport.RoundTrip(req)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	logtest.Must(w, err)
	return fmt.Sprint(resp.Proto, " ", resp.StatusCode, " ", resp.Header.Get("Location"), string(body))
}

func (w *world) expect(url, want string) {
	w.Helper()
	if got := w.get(url, ""); !strings.Contains(got, want) {
		w.Errorf("%s: got %q, want %q", url, got, want)
	}
}

func TestCallsReachTheWebServer(t *testing.T) {
	w := newWorld(t)
	_, port, _ := net.SplitHostPort(w.Listen)
	w.expect("https://a.test/x%2Fy?a=1;b", "HTTP/2.0 200 web https://a.test/x%2Fy?a=1;b for [127.")
	w.expect("http://a.test//b.test/%2F?q", "308 https://a.test:"+port+"//b.test/%2F?q")
	w.expect("http://b.test/", "421")
	w.expect("https://b.test/", "tls: ")
	for _, host := range []string{"localhost", ".", ":443"} {
		if got := w.get("https://a.test/", host); !strings.Contains(got, "421") {
			t.Errorf("host %q: %s", host, got)
		}
	}

	conn, err := tls.Dial("tcp", w.Listen, &tls.Config{ServerName: "a.test", RootCAs: w.ca.Roots})
	logtest.Must(t, err)
	defer conn.Close()
	config, err := websocket.NewConfig("wss://a.test/echo", "https://a.test")
	logtest.Must(t, err)
	socket, err := websocket.NewClient(config, conn)
	logtest.Must(t, err)
	logtest.Must(t, websocket.Message.Send(socket, "hello"))
	var echo string
	if logtest.Must(t, websocket.Message.Receive(socket, &echo)); echo != "hello" {
		t.Errorf("the WebSocket says %q", echo)
	}

	w.web.Close()
	w.expect("https://a.test/", "502 The site's web server does not answer")
	for _, line := range []string{`handshakes_total{certificate="ordinary"} 6`, `handshakes_total{certificate="none"} 1`, `calls_total{code="421"} 4`, "names 1"} {
		w.expect("http://a.test:7005/metrics", "\nlantern_proxy_"+line+"\n")
	}
}

// send returns the answer to the head of a call in HTTP/1.1.
func (w *world) send(lines ...string) string {
	conn, err := tls.Dial("tcp", w.Listen, &tls.Config{ServerName: "a.test", RootCAs: w.ca.Roots})
	logtest.Must(w, err)
	defer conn.Close()
	fmt.Fprint(conn, strings.Join(lines, "\r\n"), "\r\nConnection: close\r\n\r\n")
	answer, err := io.ReadAll(conn)
	logtest.Must(w, err)
	return string(answer)
}

func TestAVisitorCannotSpeakForTheProxy(t *testing.T) {
	got := newWorld(t).send("GET /headers HTTP/1.1", "Host: a.test", "Upgrade: h2c", "Connection: Upgrade", "Api_Key: kept", "X-Real-IP: forged",
		"X_Real_IP: forged", "x.forwarded_for: forged", "X_Forwarded_Proto: forged", "X-Forwarded-Port: forged", "Forwarded: forged")
	if !strings.Contains(got, "X-Real-Ip: 127.") || !strings.Contains(got, "kept") || strings.Contains(got, "h2c") || strings.Contains(got, "forged") {
		t.Errorf("the web server got %q", got)
	}
}

func TestTheWebServerGetsOnlyTheHostThatWasChecked(t *testing.T) {
	w := newWorld(t)
	sitetest.Write(t, filepath.Join(w.Sites[0], "a/wildcard.pem"), w.ca.Issue(t, "*.a.test"))
	logtest.Eventually(t, "the wildcard loads", func() bool { return strings.Contains(w.get("https://x.a.test/", ""), "200 web") })
	for _, c := range [][3]string{
		{"GET /", "localhost:.a.test", " 421 "}, {"GET /", "[a.test]", " 421 "}, {"GET /", "localhost,x.a.test", " 421 "},
		{"GET http://localhost/", "a.test", " 421 "}, {"GET http:http://localhost/", "a.test", " 400 "}, {"CONNECT a.test:22", "a.test", " 400 "},
		{"GET /", "X_y.A.test.:8443", "web https://x_y.a.test:8443/ "}, {"GET https://a.test", "localhost", "web https://a.test/ "},
	} {
		if got := w.send(c[0]+" HTTP/1.1", "Host: "+c[1]); !strings.Contains(got, c[2]) {
			t.Errorf("%q: got %q", c, got)
		}
	}
}

func TestAnAnswerWithNoTypeGetsNone(t *testing.T) {
	w := newWorld(t)
	for _, path := range []string{"/upload", "/upload?hints"} {
		if got := w.send("GET "+path+" HTTP/1.1", "Host: a.test"); !strings.Contains(got, "<script>") || strings.Contains(got, "Content-Type") {
			t.Errorf("%s: got %q", path, got)
		}
	}
}

func TestCallsComeFromTheAddressThatIsKeptForThem(t *testing.T) {
	newWorldWith(t, "", "127.0.0.8").expect("https://a.test/caller", "200 from 127.0.0.8:")
}

func TestAVisitorStaysBelowThePathOfTheWebServer(t *testing.T) {
	w := newWorldWith(t, "/public", "")
	w.expect("https://a.test/..a/b..", "200 web https://a.test/public/..a/b..")
	for _, path := range []string{"/../a", "/%2e%2e/a", "/..%2fa", "/..;/a", "/a%5c..%5c..", "/.."} {
		w.expect("https://a.test"+path, " 400 ")
	}
}

func TestChallenges(t *testing.T) {
	w := newWorld(t)
	const folder = "/.well-known/acme-challenge/"
	logtest.Must(t, client.WebRoot(w.Sites[0]).Present(t.Context(), []client.Challenge{{Token: "t-1", KeyAuthorization: "t-1.key"}}))
	logtest.Must(t, os.Symlink("../../a/ordinary.pem", w.Sites[0]+folder+"link"))
	w.expect("http://new.test"+folder+"t-1", "200 t-1.key")
	w.expect("https://a.test"+folder+"t-1", "200 t-1.key")
	w.expect("http://a.test"+folder+"t-2", "200 web http://a.test"+folder+"t-2")
	for _, token := range []string{"t-2", "link", "../../a/ordinary.pem", "..%2F..%2Fa%2Fordinary.pem", ""} {
		w.expect("http://new.test"+folder+token, "421")
	}
}

func TestSitesComeAndGoBesideADamagedOne(t *testing.T) {
	w := newWorld(t)
	in := func(name string) string { return filepath.Join(w.Sites[0], name) }
	logtest.Must(t, os.WriteFile(in("a/ordinary.pem"), []byte("-----BEGIN CERTIFICATE-----\n"), 0o600))
	sitetest.Write(t, in("b/ordinary.pem"), w.ca.Issue(t, "b.test"))
	logtest.Eventually(t, "the new site loads", func() bool { return strings.Contains(w.get("https://b.test/", ""), "200 web") })
	logtest.Eventually(t, "the fault shows", func() bool { return strings.Contains(w.get("http://a.test:7005/metrics", ""), "faulty_sites 1") })
	logtest.Must(t, os.RemoveAll(in("b")))
	logtest.Eventually(t, "the site is gone", func() bool { return strings.Contains(w.get("https://b.test/", ""), "tls: ") })
	w.expect("https://a.test/", "200 web")
}

func TestBadSettings(t *testing.T) {
	w := newWorld(t)
	for want, c := range map[string]proxy.Config{
		`--to "localhost:8080": want the URL`: {To: "localhost:8080"},
		"--to: address 99999: invalid port":   {To: "http://127.0.0.1:99999", Listen: "443"},
		"with no user name":                   {To: "http://me:secret@127.0.0.1"},
		"--listen: listen tcp: address 443":   {To: w.To, Listen: "443"},
		"--http: listen tcp " + w.HTTP:        {To: w.To, Listen: "127.0.0.1:0", HTTP: w.HTTP},
		`--from "eth0": want an IP`:           {To: w.To, Listen: "127.0.0.1:0", From: "eth0"},
		"sites: open missing":                 {To: w.To, Listen: "127.0.0.1:0", Sites: []string{"missing"}},
	} {
		if err := proxy.Run(t.Context(), c, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNoSessionOutlivesItsCertificate(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		w := newWorld(t)
		w.transport.TLSClientConfig.ClientSessionCache, w.transport.TLSClientConfig.MaxVersion = tls.NewLRUClientSessionCache(1), version
		visit := func() *tls.ConnectionState {
			resp, err := (&http.Client{Transport: w.transport}).Get("https://a.test/")
			logtest.Must(t, err)
			defer resp.Body.Close()
			return resp.TLS
		}
		if visit(); !visit().DidResume {
			t.Error("no session is resumed")
		}
		next := w.ca.Issue(t, "a.test")
		sitetest.Write(t, filepath.Join(w.Sites[0], "a/ordinary.pem"), next)
		logtest.Eventually(t, "the client has the new certificate", func() bool { return visit().PeerCertificates[0].Equal(next.Leaf) })
	}
}

func TestAnExpiredOrdinaryCertificateIsCounted(t *testing.T) {
	w := newWorld(t)
	synctest.Test(t, func(t *testing.T) { // whose clock is long past
		sitetest.Write(t, filepath.Join(w.Sites[0], ".b/ordinary.pem"), w.ca.Issue(t, "b.test"))
	})
	ca, key := policytest.NewCA(policy.Policy{Start: time.Now().Truncate(time.Second)}), issuertest.NewKey()
	ours := ca.Issue(policytest.Subject{Key: issuertest.SPKI(key), Names: []string{"b.test"}, Validators: ca.Policy.Members()})
	sitetest.Write(t, filepath.Join(w.Sites[0], ".b/certs/1.pem"), tls.Certificate{Certificate: ours, PrivateKey: key})
	logtest.Must(t, os.Rename(filepath.Join(w.Sites[0], ".b"), filepath.Join(w.Sites[0], "b")))
	logtest.Eventually(t, "the site is read", func() bool { return strings.Contains(w.get("http://a.test:7005/metrics", ""), "proxy_names 2") })
	w.expect("https://b.test/", "tls: ")
	w.expect("http://a.test:7005/metrics", `handshakes_total{certificate="expired"} 1`)
}

func TestAnUploadOutlastsTheStartOfItsAnswer(t *testing.T) {
	w := newWorld(t)
	w.transport.ForceAttemptHTTP2, w.transport.DisableKeepAlives = false, false
	defer w.transport.CloseIdleConnections()
	body, more := io.Pipe()
	defer time.AfterFunc(20*time.Second, func() { more.Close() }).Stop()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://a.test/count", io.MultiReader(strings.NewReader("x"), body))
	logtest.Must(t, err)
	resp, err := w.transport.RoundTrip(req)
	logtest.Must(t, err)
	defer resp.Body.Close()
	_, _ = more.Write(make([]byte, 100_000))
	more.Close()
	if got, err := io.ReadAll(resp.Body); string(got) != "100001 <nil>" {
		t.Errorf("the web server got %s, %v", got, err)
	}
}

func TestARedirectToTheWebServersOwnPortLeadsToTheProxy(t *testing.T) {
	w := newWorld(t)
	for location, want := range map[string]string{
		"http://a.test:PORT/docs/?q": "https://a.test/docs/?q", "http://127.0.0.1:PORT/": "https://a.test/",
		"http://b.test:PORT/": "http://b.test:", "http://a.test:1/": "http://a.test:1/", "/docs/": "/docs/", "http://a.test/b": "https://a.test/b",
	} {
		w.expect("https://a.test/move?"+location, "301 "+want)
	}
}

func TestARedirectToAnotherSiteAtThatPortLeadsToTheProxyToo(t *testing.T) {
	w := newWorld(t)
	sitetest.Write(t, filepath.Join(w.Sites[0], "b/ordinary.pem"), w.ca.Issue(t, "b.test"))
	logtest.Eventually(t, "the site is served", func() bool { return strings.Contains(w.get("https://b.test/", ""), "200 web") })
	for location, want := range map[string]string{
		"http://b.test:PORT/docs/": "https://b.test/docs/", "http://a.test:PORT?q": "https://a.test/?q",
		"http://b.test:1/": "http://b.test:1/", "http://b.test/": "http://b.test/", "http://c.test:PORT/": "http://c.test:",
	} {
		w.expect("https://a.test/move?"+location, "301 "+want)
	}
}

// It has the same bytes as a web server's redirect to itself, so only the owner can tell.
func TestAnOwnerCanKeepARedirectToTheVisitorsOwnMachine(t *testing.T) {
	w := newWorldWith(t, "", "", func(c *proxy.Config) { c.KeepLocalRedirects = true })
	w.expect("https://a.test/move?http://127.0.0.1:PORT/callback", "301 "+w.web.URL+"/callback")
	w.expect("https://a.test/move?http://a.test:PORT/docs/", "301 https://a.test/docs/")
}

func TestAnOddByteLeavesAPathsEscapesAlone(t *testing.T) {
	w := newWorld(t)
	if got := w.send("GET /a%2Fb|c HTTP/1.1", "Host: a.test"); !strings.Contains(got, "/a%2Fb%7Cc") {
		t.Errorf("got %q", got)
	}
}
