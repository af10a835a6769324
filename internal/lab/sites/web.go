package sites

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

const (
	challengePath = "/.well-known/acme-challenge/"
	throttleFor   = time.Second
	// maxHeld keeps silent sites within a process's open files. Past it, they
	// reset their connections instead.
	maxHeld = 8000
)

func (v *vantage) listenWeb(listen func(context.Context, int) (net.Listener, error)) error {
	plain, err := listen(v.alive, v.ports.http)
	if err != nil {
		return err
	}
	v.serving.Go(func() { v.servePlain(plain) })
	context.AfterFunc(v.alive, func() { plain.Close() })
	secure, err := listen(v.alive, v.ports.tls)
	if err != nil {
		return err
	}
	v.serve(&http.Server{
		Handler:      v,
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){alpnProtocol: func(*http.Server, *tls.Conn, http.Handler) {}},
	}, tls.NewListener(tapListener{secure}, &tls.Config{GetConfigForClient: v.handshake}))
	v.ports.http, v.ports.tls = portOf(plain), portOf(secure)
	return nil
}

// ServeHTTP is every web host at once.
func (v *vantage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, _, _ := strings.Cut(strings.ToLower(r.Host), ":")
	if at := v.visit(name); at != nil {
		at.serveSite(w, r)
	} else if host, ok := v.zone.host(name); ok && host.HTTP != "" && !host.LieTo.Has(v.operator) {
		host.forward(w, r)
	} else {
		http.NotFound(w, r)
	}
}

func (v *visit) serveSite(w http.ResponseWriter, r *http.Request) {
	token, ok := strings.CutPrefix(r.URL.Path, challengePath)
	// A stock ACME client's tokens cannot be foreseen, so its site answers any.
	if !ok || v.prefix != "" || v.site.Method != request.HTTP01 || !v.site.ACME && token != v.token(v.position) {
		http.NotFound(w, r)
		return
	}
	if !pace.For(r.Context(), v.world.HostLatency(&v.site)) || v.redirect(w, r) {
		return
	}
	if !pace.For(r.Context(), v.classLatency()) || v.misbehave(w, r) {
		return
	}
	answer := v.respond(token)
	v.show(v.position, answer)
	if answer == "" {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "text/plain")
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	_, _ = io.WriteString(w, answer)
}

// redirect sends the operator on, if the site does that and has hops left.
func (v *visit) redirect(w http.ResponseWriter, r *http.Request) bool {
	hop, _ := strconv.Atoi(r.URL.RawQuery) // none is 0
	scheme := "http"
	switch {
	case v.behavior == scenario.RedirectLoop:
		hop = 0
	case v.behavior == scenario.RedirectHTTPS && hop < v.site.Class.Hops:
		scheme = "https"
	case v.behavior != scenario.Redirect || hop >= v.site.Class.Hops:
		return false
	}
	w.Header().Set("Location", fmt.Sprintf("%s://%s%s?%d", scheme, v.site.Name(v.position), r.URL.EscapedPath(), hop+1))
	w.WriteHeader(http.StatusFound)
	return true
}

// misbehave does what a site does in place of answering, if anything.
func (v *visit) misbehave(w http.ResponseWriter, r *http.Request) bool {
	switch {
	case v.behavior == scenario.Throttle && time.Since(v.site.Due) < throttleFor:
		v.show(v.position, "")
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusTooManyRequests)
	case v.behavior == scenario.Endless:
		v.show(v.position, "")
		for page := make([]byte, 1024); pace.For(r.Context(), time.Millisecond); {
			if _, err := w.Write(page); err != nil {
				break
			}
		}
	case v.behavior == scenario.Silence:
		v.show(v.position, "")
		if v.held.Add(1) <= maxHeld {
			ignore(w)
		} else {
			reset(w)
		}
		v.held.Add(-1)
	case v.behavior == scenario.Reset:
		v.show(v.position, "")
		reset(w)
	default:
		return false
	}
	return true
}

// ignore says nothing until the caller hangs up.
func ignore(w http.ResponseWriter) {
	if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		_, _ = io.Copy(io.Discard, conn)
		conn.Close()
	}
}

func reset(w http.ResponseWriter) {
	if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		if tcp, ok := conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // without it, the close is merely orderly
		}
		conn.Close()
	}
}
