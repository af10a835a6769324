package proxy

import (
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// proxysHeader matches the headers that a web server takes for its proxy's word, in each spelling that gives the same CGI variable.
var proxysHeader = regexp.MustCompile(`(?i)^x[\W_](real[\W_]ip$|forwarded[\W_])`)

// parentSegment matches what some web server reads as "..", in a path that has been decoded.
var parentSegment = regexp.MustCompile(`[/\\]\.\.([/\\;]|$)`)

// newForwarder passes calls on with the visitor's Host, and X-Forwarded headers of its own.
func newForwarder(target *url.URL, from source, keepLocal bool, isSite func(host string) bool, log *slog.Logger) http.Handler {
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
		ModifyResponse: func(answer *http.Response) error {
			if to, err := answer.Location(); !keepLocal || err != nil || to.Host != target.Host {
				relocate(answer, target, isSite)
			}
			return nil
		},
		Transport: &http.Transport{
			DialContext: from.dial, TLSHandshakeTimeout: headerTimeout,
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
		// Or net/http discards what is left of an upload once the answer begins, while it is being passed on.
		_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/2 has no other way.
		call, body := *r, &upload{ReadCloser: r.Body}
		body.open.Store(r.ProtoMajor == 1 && r.ContentLength != 0)
		call.Body = body
		forwarder.ServeHTTP(relay{w, body}, &call)
	})
}

// relocate mends a redirect that the web server has made from its own scheme and port, which no visitor can reach.
func relocate(answer *http.Response, target *url.URL, isSite func(host string) bool) {
	call, location := answer.Request, answer.Header.Get("Location")
	to, err := url.Parse(location)
	if err == nil && to.Host != "" && to.Path == "" {
		to.Path = "/"
		location = to.String()
	}
	if call.TLS == nil {
		return
	}
	site := call.Host
	private := []string{target.Host, site, strings.TrimSuffix(net.JoinHostPort(hostOf(call), target.Port()), ":")}
	if err == nil && !slices.Contains(private, to.Host) && to.Port() != "" && to.Port() == target.Port() && isSite(to.Hostname()) {
		site, private = to.Hostname()+strings.TrimPrefix(site, hostOf(call)), []string{to.Host} // with the proxy's port
	}
	for _, host := range private {
		if rest, ok := strings.CutPrefix(location, target.Scheme+"://"+host+strings.TrimSuffix(target.EscapedPath(), "/")+"/"); ok {
			answer.Header.Set("Location", "https://"+site+"/"+rest)
		}
	}
}

// An upload is the body of a call.
type upload struct {
	io.ReadCloser
	open atomic.Bool // more of it is to come on a connection of HTTP/1
}

func (u *upload) Read(into []byte) (int, error) {
	n, err := u.ReadCloser.Read(into)
	if err == io.EOF {
		u.open.Store(false)
	}
	return n, err
}

// A relay keeps net/http from guessing a type that the web server has not given, and
// from using a connection again whose upload may never be read to its end.
type relay struct {
	http.ResponseWriter
	upload *upload
}

func (w relay) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w relay) WriteHeader(status int) {
	if _, typed := w.Header()["Content-Type"]; !typed {
		w.Header()["Content-Type"] = nil
	}
	if status >= http.StatusOK && w.upload.open.Load() {
		w.Header().Set("Connection", "close")
	}
	w.ResponseWriter.WriteHeader(status)
}

const bufferSize = 32 << 10

type buffers struct{ pool sync.Pool }

func (b *buffers) Get() []byte  { return b.pool.Get().(*[bufferSize]byte)[:] }
func (b *buffers) Put(s []byte) { b.pool.Put((*[bufferSize]byte)(s)) }
