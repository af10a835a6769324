package proxy

import (
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// proxysHeader matches the headers that a web server takes for its proxy's word, in each spelling that gives the same CGI variable.
var proxysHeader = regexp.MustCompile(`(?i)^x[\W_](real[\W_]ip$|forwarded[\W_])`)

// parentSegment matches what some web server reads as "..", in a path that has been decoded.
var parentSegment = regexp.MustCompile(`[/\\]\.\.([/\\;]|$)`)

// newForwarder passes calls on with the visitor's Host, and X-Forwarded headers of its own.
func newForwarder(target *url.URL, from source, log *slog.Logger) http.Handler {
	complaints := &rate.Sometimes{Interval: 10 * time.Second}
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.RawQuery = r.In.URL.RawQuery // Nothing here reads it, so it needs no cleaning.
			r.SetURL(target)
			maps.DeleteFunc(r.Out.Header, func(name string, _ []string) bool { return proxysHeader.MatchString(name) })
			r.SetXForwarded()
			r.Out.Header.Set("X-Real-IP", r.Out.Header.Get("X-Forwarded-For"))
			r.Out.Host = r.In.Host
			if !strings.EqualFold(r.Out.Header.Get("Upgrade"), "websocket") { // A tunnel of h2c would carry calls with any headers.
				r.Out.Header.Del("Upgrade")
				r.Out.Header.Del("Connection")
			}
		},
		Transport: &http.Transport{
			DialContext: (&net.Dialer{Timeout: headerTimeout, Control: from.bind}).DialContext, TLSHandshakeTimeout: headerTimeout,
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
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Trim(target.Path, "/") != "" && parentSegment.MatchString(r.URL.Path) {
			http.Error(w, "The path must not go upwards.", http.StatusBadRequest)
			return
		}
		forwarder.ServeHTTP(unsniffed{w}, r)
	})
}

// unsniffed keeps net/http from guessing a type that the web server has not given.
type unsniffed struct{ http.ResponseWriter }

func (w unsniffed) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w unsniffed) WriteHeader(status int) {
	if _, typed := w.Header()["Content-Type"]; !typed {
		w.Header()["Content-Type"] = nil
	}
	w.ResponseWriter.WriteHeader(status)
}

const bufferSize = 32 << 10

type buffers struct{ pool sync.Pool }

func (b *buffers) Get() []byte  { return b.pool.Get().(*[bufferSize]byte)[:] }
func (b *buffers) Put(s []byte) { b.pool.Put((*[bufferSize]byte)(s)) }
