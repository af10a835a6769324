package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"html/template"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
)

// webFolder is where, in the lab's directory, its web server finds certificates.
const webFolder = "www"

// A web is a site for a browser to open, as an owner would serve it with mtctls.
type web struct {
	secure string // the address that stands for port 443 of every name
	start  string // the URL of a page that leads to the name after it
}

// startPage exists because Chromium reads a profile's heads only a moment after
// it has started, and refuses every Lantern certificate until then.
var startPage = template.Must(template.New("").Parse(`<!doctype html><title>Lantern</title>
<p>Waiting until this browser accepts <a href="https://{{.}}/">{{.}}</a>.
<script>
const site = document.links[0].href;
const attempt = () => fetch(site, {method: "HEAD", mode: "no-cors"}).then(() => location.replace(site), () => setTimeout(attempt, 500));
attempt();
</script>`))

// startWeb serves a page under each certificate in dir until ctx ends, and tells
// of each visit.
func startWeb(ctx context.Context, p *policy.Policy, dir string, out io.Writer) (*web, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	selector := new(mtctls.Selector)
	if err := selector.Watch(ctx, func(err error) { fmt.Fprintln(out, err) }, dir); err != nil {
		return nil, err
	}
	secure, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	secure = tls.NewListener(mtctls.Listener(p, secure), &tls.Config{GetCertificate: selector.GetCertificate})
	serveUntil(ctx, secure, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintf(w, "This is %s, with a certificate from Lantern.\n", r.TLS.ServerName)
		if r.Method == http.MethodGet && r.URL.Path == "/" {
			fmt.Fprintf(out, "Served the page of %s to %q.\n", r.TLS.ServerName, r.UserAgent())
		}
	})
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	serveUntil(ctx, plain, func(w http.ResponseWriter, r *http.Request) {
		_ = startPage.Execute(w, r.URL.Path[min(1, len(r.URL.Path)):]) // the browser may have gone
	})
	return &web{secure: secure.Addr().String(), start: "http://" + plain.Addr().String() + "/"}, nil
}

func serveUntil(ctx context.Context, l net.Listener, h http.HandlerFunc) {
	// A browser that refuses a certificate says so itself.
	server := &http.Server{Handler: h, ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { _ = server.Serve(l) }() // until it is closed
}
