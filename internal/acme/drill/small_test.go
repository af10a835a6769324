//go:build drill

package drill

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
)

// serveChallenges stands for the web server that some clients expect, and
// returns the folder of its challenge responses.
func (o *owner) serveChallenges() string {
	dir := o.path("www/.well-known/acme-challenge")
	check(o.T, os.MkdirAll(dir, 0o755))
	server, listener := &http.Server{Handler: http.FileServer(http.Dir(o.path("www")))}, must(net.Listen("tcp", o.address()))
	go func() { _ = server.Serve(listener) }() // until it is closed
	o.Cleanup(func() { server.Close() })
	return dir
}

// acmeTiny uses http-01, and RSA for both keys.
func acmeTiny(o *owner) ([]string, func(bool) string) {
	dir := o.serveChallenges()
	o.run("openssl", "genrsa", "-out", "account.key", "2048")
	o.run("openssl", "req", "-new", "-newkey", "rsa:2048", "-nodes", "-keyout", "site.key", "-subj", "/CN="+o.name, "-out", "site.csr")
	return []string{o.name}, func(bool) string {
		// Its own check of the response would ask the machine's resolver.
		return o.write("chain.pem", string(o.run("acme-tiny", "--directory-url", o.directory, "--disable-check",
			"--account-key", "account.key", "--csr", "site.csr", "--acme-dir", dir)))
	}
}

func (o *owner) caddyIssuer() string {
	return fmt.Sprintf("issuer acme {\ndir %[1]s\ntest_dir %[1]s\ntrusted_roots %[2]s\ndisable_tlsalpn_challenge\n}\n", o.directory, o.lab.TLSRoot)
}

// caddy orders for itself, when it starts and has no certificate.
func caddy(o *owner) ([]string, func(bool) string) {
	config := o.write("Caddyfile", o.caddyOptions()+fmt.Sprintf("%s {\ntls {\n%s}\n}\n", o.name, o.caddyIssuer()))
	return []string{o.name}, func(bool) string {
		stored := o.path(".local/share/caddy/certificates")
		check(o.T, os.RemoveAll(stored))
		cmd := o.command(o.Context(), "caddy", "run", "--config", config, "--adapter", "caddyfile")
		cmd.Stderr = o.Output()
		running := must(process.Start(cmd, nil))
		var written []string
		deadline := time.Now().Add(3*time.Minute + *processing)
		pace.Poll(o.Context(), 50*time.Millisecond, func() bool {
			written = must(filepath.Glob(filepath.Join(stored, "*", o.name, "*.json"))) // the last of its files
			return len(written) > 0 || !running.Running() || time.Now().After(deadline)
		})
		if err := running.Stop(10 * time.Second); err != nil || len(written) == 0 {
			o.Fatal(errors.Join(errors.New("caddy has no certificate, or did not stop cleanly"), err))
		}
		return filepath.Join(filepath.Dir(written[0]), o.name+".crt")
	}
}

// Debian's uacme trusts only the machine's roots, so its lab speaks plain HTTP.
func TestUacme(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(10 * time.Minute)})
	o := newOwner(t, lab, 1, "uacme.test")
	hook := o.write("hook", fmt.Sprintf(`#!/bin/sh
[ "$2" = http-01 ] || exit 1
if [ "$1" = begin ]; then printf %%s "$5" >%[1]q/"$4"; else rm %[1]q/"$4"; fi
`, o.serveChallenges()))
	uacme := func(args ...string) {
		o.run("uacme", append([]string{"--acme-url", o.directory, "--confdir", o.path("etc"), "--yes", "--type", "EC"}, args...)...)
	}
	uacme("new")
	uacme("--hook", hook, "issue", o.name, "www."+o.name)
	first := o.verify(o.path("etc", o.name, "cert.pem"), o.name, "www."+o.name)
	uacme("--hook", hook, "--days", "7", "--no-ocsp", "issue", o.name, "www."+o.name)
	if second := o.verify(o.path("etc", o.name, "cert.pem"), o.name); second.Index <= first.Index {
		t.Errorf("entry %d was renewed as entry %d", first.Index, second.Index)
	}
}
