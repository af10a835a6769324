//go:build drill

package drill

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/mtctls/dial"
)

const (
	recipes          = "../../../deploy/servers"
	recipesDirectory = "https://acme.example/acme/consortium"
	secondHalf       = "# Add the rest once you have the first certificate."
)

// A server is a web server that runs a recipe of deploy/servers, with only its
// paths, name and ports changed.
type server struct {
	*owner
	recipe       string // the file's name
	head, tail   string // what the distribution's own configuration supplies
	https, local string // the addresses for port 443, and for --standalone
	pair         string // the certificate and key; by default, server.pem
	reload       string // a shell command
}

func newServer(o *owner, recipe string) *server {
	s := &server{owner: o, recipe: recipe, https: freeAddress(o.T), local: freeAddress(o.T), pair: o.path("sites", o.name, "server.pem")}
	check(o.T, os.Mkdir(o.path("www"), 0o755))
	o.write("www/index.html", "hello")
	check(o.T, o.lab.Sites.Point(sites.Host{Name: o.name, HTTP: o.address(), TLS: s.https}))
	return s
}

// configure writes the recipe's first half, or all of it.
func (s *server) configure(whole bool, edits ...string) string {
	text := string(must(os.ReadFile(filepath.Join(recipes, s.recipe))))
	if !whole {
		text, _, _ = strings.Cut(text, secondHalf)
	}
	site := httptest.NewServer(http.FileServer(http.Dir(s.path("www"))))
	s.Cleanup(site.Close)
	_, httpsPort, _ := net.SplitHostPort(s.https)
	return s.write(s.recipe, s.head+strings.NewReplacer(append(edits,
		"/etc/lantern/sites/example.com/server.pem", s.pair, "/var/www/html", s.path("www"),
		"example.com:80", s.name+":"+s.port, "example.com:443", s.name+":"+httpsPort, "example.com", s.name,
		"listen 80", "listen "+s.address(), "listen 443", "listen "+s.https, "bind :80", "bind "+s.address(), "bind :443", "bind "+s.https,
		"*:80>", s.address()+">", "*:443>", s.https+">",
		"127.0.0.1:8402", s.local, "127.0.0.1:8080", site.Listener.Addr().String(),
	)...).Replace(text)+s.tail)
}

// start runs a program until the test ends, and returns its process's ID.
func (o *owner) start(program string, args ...string) int {
	cmd := o.command(o.Context(), program, args...)
	cmd.Cancel, cmd.Stdout, cmd.Stderr = func() error { return nil }, o.Output(), o.Output()
	p := must(process.Start(cmd, nil))
	o.Cleanup(func() { _ = p.Stop(10 * time.Second) }) // so that a master ends its workers
	return p.PID()
}

// eventually fails the test unless try succeeds within a minute.
func (o *owner) eventually(try func() error) {
	o.Helper()
	var err error
	deadline := time.Now().Add(time.Minute)
	pace.Poll(o.Context(), 50*time.Millisecond, func() bool {
		err = try()
		return err == nil || time.Now().After(deadline)
	})
	check(o.T, err)
}

func (o *owner) awaitPort(address string) {
	o.eventually(func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return err
	})
}

func nginx(o *owner) *server {
	s := newServer(o, "nginx.conf")
	if os.Geteuid() == 0 {
		s.head = "user root;\n" // or its workers could not read the test's folder
	}
	s.head += "daemon off; pid nginx.pid; events {}\nhttp { access_log off;\n" +
		"client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;\n"
	s.tail = "}\n"
	s.reload = fmt.Sprint("kill -HUP ", o.start("nginx", "-p", o.dir, "-e", "stderr", "-c", s.configure(false)))
	return s
}

func haproxy(o *owner) *server {
	s := newServer(o, "haproxy.cfg")
	openssl := must(filepath.Abs(filepath.Join(recipes, "haproxy-openssl.cnf")))
	s.reload = fmt.Sprint("kill -USR2 ", o.start("env", "OPENSSL_CONF="+openssl, "haproxy", "-W", "-db", "-f", s.configure(false)))
	return s
}

// caddyOptions keep Caddy on loopback, away from the machine's trust store, and
// from every CA but the lab's.
func (o *owner) caddyOptions() string {
	_, httpsPort, _ := net.SplitHostPort(freeAddress(o.T))
	return fmt.Sprintf("{\nadmin unix/%s\ndefault_bind %s\nhttp_port %s\nhttps_port %s\nskip_install_trust\nacme_ca %s\n"+
		"servers {\nprotocols h1 h2\n}\nlog {\nlevel warn\n}\n}\n", // the lab holds the UDP ports that HTTP/3 would want
		o.path("s"), o.host, o.port, httpsPort, o.directory)
}

func caddyServer(o *owner) *server {
	s := newServer(o, "Caddyfile")
	s.head = o.caddyOptions()
	config := s.configure(false)
	o.start("caddy", "run", "--config", config, "--adapter", "caddyfile")
	s.reload = fmt.Sprintf("caddy reload --config %q --adapter caddyfile --force", config)
	return s
}

// visit fetches the page with the Go client of docs/owners/servers.md, until the server
// presents the certificate in a file.
func (s *server) visit(file string) {
	s.Helper()
	block, _ := pem.Decode(must(os.ReadFile(file)))
	want := must(mtc.ParseCertificate(block.Bytes))
	updater := must(mtctls.NewUpdater(s.lab.Policy, mtctls.Options{HTTP: s.trustingClient()}))
	var got *mtc.Certificate
	config := updater.TLSConfig(&tls.Config{ServerName: s.name, VerifyConnection: func(state tls.ConnectionState) (err error) {
		got, err = mtc.ParseCertificate(state.PeerCertificates[0].Raw)
		return err
	}})
	s.eventually(func() error {
		req := must(http.NewRequest(http.MethodGet, "https://"+s.https+"/", nil))
		req.Host, req.Close = s.name, true
		resp, err := dial.Transport(config, updater.TrustAnchors).RoundTrip(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK || resp.ContentLength != int64(len("hello")) || got.Index != want.Index || len(got.Signatures) != len(want.Signatures) {
			return fmt.Errorf("%s with entry %d, want the page with entry %d, in the form of %s", resp.Status, got.Index, want.Index, file)
		}
		return nil
	})
}

// TestRecipes has each server get a certificate, and renew it with a new key.
func TestRecipes(t *testing.T) {
	t.Parallel()
	// Certificates last for 84 s, so a day is 6 s.
	lab := startLab(t, labtest.Options{Scenario: consortium(3*time.Second) + "window = 28"})
	var running sync.WaitGroup // and not t.Parallel, since they only wait
	defer running.Wait()
	for name, start := range map[string]func(*owner) *server{"nginx": nginx, "haproxy": haproxy, "caddy": caddyServer, "apache": apache} {
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				s := start(newOwner(t, lab, 1, name+".test"))
				s.awaitPort(s.address())
				challenge := "--webroot=" + s.path("www")
				if name == "haproxy" {
					challenge = "--standalone=" + s.local
				}
				// The request's own reload brings in the second half. HAProxy would
				// ignore another signal that came while it was still reloading.
				s.configure(true)
				s.run(lab.Lantern, "request", "--policy", lab.PolicyPath, challenge, "--out", filepath.Dir(s.pair), "--reload", s.reload, s.name)
				first := s.write("first.pem", string(must(os.ReadFile(s.pair))))
				s.visit(first)

				renew := []string{"renew", "--policy", lab.PolicyPath, s.path("sites")}
				s.run(lab.Lantern, append(renew, "--force", "--new-key")...)
				s.visit(s.pair)
				newest := s.path("sites", s.name, "cert.pem")
				renewed := s.verify(newest, s.name)
				s.awaitWindow(lab.Policy.OpenBatch(time.Now()))
				s.eventually(func() error {
					s.run(lab.Lantern, renew...)
					if s.visit(s.pair); s.verify(s.pair, s.name).Index != renewed.Index {
						return errors.New("the first certificate is still served")
					}
					return nil
				})
				s.visit(newest)
			})
		})
	}
}

// TestRenewalBehindItsOwnCertificate has port 80 send everything to HTTPS, where
// nginx has only the certificate that is being renewed.
func TestRenewalBehindItsOwnCertificate(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(3 * time.Second)})
	s := nginx(newOwner(t, lab, 1, "behind.test"))
	s.awaitPort(s.address())
	s.run("certbot", s.certbot("certonly", "--agree-tos", "--register-unsafely-without-email", "-d", s.name,
		"--webroot", "-w", s.path("www"), "--deploy-hook", s.reload)...)
	chain := s.path("etc/live", s.name, "fullchain.pem")
	first := s.verify(chain, s.name)

	s.pair = chain
	edits := []string{
		"location /.well-known/acme-challenge/ { root /var/www/html; }", "",
		"ssl_certificate_key /etc/lantern/sites/example.com/server.pem", "ssl_certificate_key " + s.path("etc/live", s.name, "privkey.pem"),
	}
	strict := s.configure(true, append(edits, ":@SECLEVEL=0", "")...)
	out, err := s.command(t.Context(), "nginx", "-t", "-p", s.dir, "-e", "stderr", "-c", strict).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "too weak") {
		t.Errorf("the recipe says that nginx needs security level 0, but without it: %v\n%s", err, out)
	}
	s.configure(true, edits...)
	s.run("sh", "-c", s.reload)
	s.visit(chain)
	s.eventually(s.redirectsChallenges)
	if conn, err := tls.Dial("tcp", s.https, &tls.Config{ServerName: s.name, InsecureSkipVerify: true}); err == nil {
		conn.Close()
		t.Error("nginx now answers crypto/tls: update docs/owners/servers.md")
	}

	s.run("certbot", s.certbot("renew", "--force-renewal", "--no-random-sleep-on-renew")...)
	if second := s.verify(chain, s.name); second.Index <= first.Index {
		t.Errorf("entry %d was renewed as entry %d", first.Index, second.Index)
	}
	s.visit(chain)
}

func (s *server) redirectsChallenges() error {
	out, err := exec.Command("curl", "-sS", "--noproxy", "*", "-o", os.DevNull, "-w", "%{redirect_url}", "-H", "Host: "+s.name,
		"http://"+s.address()+"/.well-known/acme-challenge/x").Output()
	if err == nil && !strings.HasPrefix(string(out), "https://"+s.name+"/") {
		err = fmt.Errorf("port 80 redirects to %q", out)
	}
	return err
}
