package mtctls_test

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/mtctls"
)

func TestAChangeDuringAHandshakeEndsItsSession(t *testing.T) {
	ca, s := sitetest.NewCA(t), new(mtctls.Selector)
	check(t, s.Add(ca.Issue(t, site)))
	next, config := ca.Issue(t, site), s.TLSConfig()
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		c, err := s.GetCertificate(hello)
		return c, errors.Join(err, s.Add(next))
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
		resp, err := client.Get("https://" + listener.Addr().String())
		check(t, err)
		if resp.Body.Close(); resp.TLS.DidResume != resumed || resp.ProtoMajor != 2 {
			t.Errorf("visit %d, in %s, resumed: %v", i, resp.Proto, resp.TLS.DidResume)
		}
	}
}
