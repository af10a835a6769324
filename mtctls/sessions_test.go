package mtctls_test

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/mtctls"
)

func TestAChangeDuringAHandshakeEndsItsSession(t *testing.T) {
	var passed atomic.Int64
	ca, s := sitetest.NewCA(t), &mtctls.Selector{Now: func() time.Time { return time.Now().Add(time.Duration(passed.Load())) }}
	check(t, s.Add(ca.Issue(t, site)))
	next, config := ca.Issue(t, site), s.TLSConfig().Clone()
	change := sync.OnceValue(func() error { return s.Add(next) })
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		c, err := s.GetCertificate(hello)
		return c, errors.Join(err, change())
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := &http.Server{TLSConfig: config}
	defer server.Close()
	go func() { _ = server.ServeTLS(listener, "", "") }() // The client reports a failure.
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig:   &tls.Config{ServerName: site, RootCAs: ca.Roots, ClientSessionCache: tls.NewLRUClientSessionCache(1)},
		ForceAttemptHTTP2: true, DisableKeepAlives: true,
	}}
	for i, resumed := range []bool{false, false, true} {
		passed.Add(int64(time.Minute))
		resp, err := client.Get("https://" + listener.Addr().String())
		check(t, err)
		if resp.Body.Close(); resp.TLS.DidResume != resumed || resp.ProtoMajor != 2 {
			t.Errorf("visit %d, in %s, resumed: %v", i, resp.Proto, resp.TLS.DidResume)
		}
	}
}
