package proxy

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/mtctls"
)

// maxResponse is far more than any answer to a challenge.
const maxResponse = 1 << 10

var challengePath = regexp.MustCompile(`^/\.well-known/acme-challenge/[\w-]+$`)

// challenges answers http-01 from the files in some web roots. It leaves a token that is not there to next.
func challenges(roots []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if challengePath.MatchString(r.URL.Path) {
			for _, root := range roots {
				if response, err := readResponse(root, r.URL.Path[1:]); err == nil {
					w.Header().Set("Content-Type", "application/octet-stream")
					_, _ = w.Write(response) // The operator tries again.
					return
				}
			}
		}
		next.ServeHTTP(w, r)
	})
}

// readResponse follows no link to a file, since the sites' keys are in the same root.
func readResponse(dir, name string) ([]byte, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if info, err := root.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return nil, os.ErrNotExist
	}
	file, err := root.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxResponse))
}

// onlyFor refuses a host that is no site's, such as one that the web server keeps for its own machine.
func onlyFor(sites *mtctls.Selector, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host := hostOf(r); strings.Trim(host, ".") == "" || !sites.Has(host) {
			http.Error(w, "This server has no site of that name.", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func hostOf(r *http.Request) string { return (&url.URL{Host: r.Host}).Hostname() }

// toHTTPS redirects all but challenges, which the web server may answer for its ordinary certificate.
func toHTTPS(secure net.Addr, web http.Handler) http.Handler {
	_, port, _ := net.SplitHostPort(secure.String()) // It is a TCP address.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if challengePath.MatchString(r.URL.Path) {
			web.ServeHTTP(w, r)
			return
		}
		to := url.URL{
			Scheme: "https", Host: strings.TrimSuffix(net.JoinHostPort(hostOf(r), port), ":443"),
			Path: r.URL.Path, RawPath: r.URL.RawPath, RawQuery: r.URL.RawQuery,
		}
		http.Redirect(w, r, to.String(), http.StatusPermanentRedirect)
	})
}

// newForwarder passes calls on with the visitor's Host, and X-Forwarded headers of its own.
func newForwarder(target *url.URL, log *slog.Logger) http.Handler {
	complaints := &rate.Sometimes{Interval: 10 * time.Second}
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.RawQuery = r.In.URL.RawQuery // Nothing here reads it, so it needs no cleaning.
			r.SetURL(target)
			r.SetXForwarded()
			r.Out.Header.Set("X-Real-IP", r.Out.Header.Get("X-Forwarded-For"))
			r.Out.Host = r.In.Host
			if !strings.EqualFold(r.Out.Header.Get("Upgrade"), "websocket") { // A tunnel of h2c would carry calls with any headers.
				r.Out.Header.Del("Upgrade")
				r.Out.Header.Del("Connection")
			}
		},
		Transport: &http.Transport{
			DialContext: (&net.Dialer{Timeout: headerTimeout}).DialContext, TLSHandshakeTimeout: headerTimeout,
			MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute, ExpectContinueTimeout: time.Second, DisableCompression: true,
		},
		BufferPool: &buffers{sync.Pool{New: func() any { return new([bufferSize]byte) }}},
		ErrorLog:   slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			if r.Context().Err() == nil {
				complaints.Do(func() { log.Warn("the web server does not answer", "to", target.String(), "error", err) })
			}
			http.Error(w, "The site's web server does not answer.", http.StatusBadGateway)
		},
	}
}

const bufferSize = 32 << 10

type buffers struct{ pool sync.Pool }

func (b *buffers) Get() []byte  { return b.pool.Get().(*[bufferSize]byte)[:] }
func (b *buffers) Put(s []byte) { b.pool.Put((*[bufferSize]byte)(s)) }
