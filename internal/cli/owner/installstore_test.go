package owner

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

// A provider has an ACME client's store, and a folder of sites.
type provider struct {
	*world
	StoreInstallation
	results map[string]Result
}

func newProvider(w *world) *provider {
	p := &provider{world: w, results: map[string]Result{}}
	p.StoreInstallation = StoreInstallation{Options: w.Options, Store: w.TempDir(), Dir: w.TempDir(), Report: func(r Result) { p.results[filepath.Base(r.Dir)] = r }}
	return p
}

// obtain returns a new certificate and its key, in PEM.
func (p *provider) obtain(names ...string) (certificate, key string) {
	job := p.Job
	job.Dir, job.Names = p.TempDir(), names
	must(Run(p.Context(), job))
	files := snapshot(job.Dir)
	return files[certificateFile], files[keyFile]
}

// order stores a certificate as lego and Caddy do.
func (p *provider) order(names ...string) uint64 {
	certificate, key := p.obtain(names...)
	put(certificate, p.Store, names[0]+".crt")
	put(key, p.Store, names[0]+".key")
	put(`{"domain": "x"}`, p.Store, names[0]+".json")
	return certificateIn(p.Store, names[0]+".crt").Index
}

func (p *provider) site(parts ...string) string {
	return filepath.Join(p.Dir, filepath.Join(parts...))
}

func (p *provider) serves(site string) *mtc.Certificate {
	must(tls.LoadX509KeyPair(p.site(site, serverFile), p.site(site, serverFile)))
	return certificateIn(p.site(site, serverFile))
}

// install makes one pass, which must leave just these sites, and fail with a phrase if there is one.
func (p *provider) install(phrase string, sites ...string) {
	p.Helper()
	clear(p.results)
	if err := InstallStore(p.Context(), p.StoreInstallation); (err != nil) != (phrase != "") || !strings.Contains(fmt.Sprint(err), phrase) {
		p.Errorf("got %v, want %q", err, phrase)
	}
	if got := slices.Sorted(maps.Keys(p.results)); !slices.Equal(got, sites) {
		p.Errorf("the sites are %v, want %v", got, sites)
	}
}

func TestInstallAStore(t *testing.T) {
	simulateDays(t, "whose sites come, change and go", func(w *world) {
		p := newProvider(w)
		p.install("has no certificate")
		a, b := p.order("a.test"), p.order("b.test")
		put(string(encodeCertificate([]byte("another CA's"))), p.Store, "other.crt")
		put("names = ['b.test']\nwebroot = '/srv'\n", p.site("b.test", settingsFile))
		p.install("", "a.test", "b.test-2")
		if p.serves("a.test").Index != a || p.serves("b.test-2").Index != b {
			w.Error("the sites do not serve the store's certificates")
		}

		put(snapshot(p.site("a.test"))[settingsFile]+"ordinary = ['/etc/ssl/a.pem']\n", p.site("a.test", settingsFile))
		time.Sleep(2 * day)
		p.order("a.test", "0.test")
		put("-----BEGIN CERT", p.Store, "b.test.crt")
		p.install("", "a.test", "b.test-2")
		w.wantState(p.results["a.test"], Renewed, "")
		w.wantState(p.results["b.test-2"], Failed, "b.test.crt")
		if p.serves("b.test-2").Index != b || !strings.Contains(snapshot(p.site("a.test"))[settingsFile], "a.pem") {
			w.Error("a half-written file has taken a site down, or a setting is lost")
		}

		must(0, os.Remove(filepath.Join(p.Store, "b.test.crt")))
		p.install("", "a.test")
		p.order("b.test")
		if p.install("", "a.test", "b.test-2"); p.serves("b.test-2").Index != b {
			w.Error("a site that has come back lacks the certificate that browsers know")
		}

		p.order("c.test")
		must(0, os.Remove(filepath.Join(p.Store, "c.test.key")))
		p.install("c.test.crt: its private key", "a.test", "b.test-2")
		must(0, os.RemoveAll(p.Store))
		must(0, os.Mkdir(p.Store, 0o700))
		p.install("has no certificate", "a.test", "b.test-2")
		p.Dir = filepath.Join(p.Store, "sites")
		p.install("inside the store")
	})
	simulateDays(t, "with certbot's links and past versions", func(w *world) {
		p := newProvider(w)
		for version, names := range [][]string{{"a.test", "www.a.test"}, {"a.test"}} {
			certificate, key := p.obtain(names...)
			for name, text := range map[string]string{"cert": certificate, "fullchain": certificate + certificate, "privkey": key} {
				file, link := fmt.Sprintf("archive/a/%s%d.pem", name, version), filepath.Join(p.Store, "live", "a", name+".pem")
				put(text, p.Store, file)
				must(0, os.MkdirAll(filepath.Dir(link), 0o700))
				must(0, os.RemoveAll(link))
				must(0, os.Symlink("../../"+file, link))
			}
			p.install("", "a.test")
			if w.wantState(p.results["a.test"], Renewed, ""); strings.Contains(snapshot(p.site("a.test"))[settingsFile], "archive") {
				w.Error("the site follows a past version")
			}
		}
	})
	simulateDays(t, "of Traefik's", func(w *world) {
		p := newProvider(w)
		p.Store = filepath.Join(p.Store, "acme.json")
		var pairs []map[string][]byte
		for _, names := range [][]string{{"a.test", "www.a.test"}, {"b.test"}} {
			certificate, key := p.obtain(names...)
			pairs = append(pairs, map[string][]byte{"certificate": []byte(certificate), "key": []byte(key)})
		}
		text := func(pairs ...map[string][]byte) string {
			return string(must(json.Marshal(map[string]any{"lantern": map[string]any{"Certificates": pairs}})))
		}
		put(text(pairs...), p.Store)
		p.install("", "a.test", "b.test")
		p.serves("b.test")
		put(text(pairs[0])[:99], p.Store)
		p.install("not a whole store", "a.test", "b.test")
		put(text(pairs[0]), p.Store)
		p.install("", "a.test")
	})
	simulateInstant(t, "and follows it", func(w *world) {
		p := newProvider(w)
		ctx, stop := context.WithCancel(w.Context())
		stopped := make(chan error)
		p.Follow = true
		go func() { stopped <- InstallStore(ctx, p.StoreInstallation) }()
		time.Sleep(time.Minute)
		index := p.order("a.test")
		time.Sleep(storePause + time.Second)
		if served := p.serves("a.test"); served.Index != index || len(served.Signatures) == 0 {
			w.Error("the new certificate is not served at once")
		}
		time.Sleep(time.Until(w.Policy.Close(w.Policy.OpenBatch(time.Now()))) + 2*retryPause)
		if len(p.serves("a.test").Signatures) > 0 {
			w.Error("it lacks its compact form after the close")
		}
		stop()
		must(0, <-stopped)
	})
}
