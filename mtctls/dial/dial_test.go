package dial_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls/dial"
	"github.com/lantern-trust/lantern/verify"
)

func TestHandshake(t *testing.T) {
	const signatureAlgorithmsCert = 50
	errUntrusted := errors.New("untrusted")
	for name, server := range map[string]*tls.Config{
		"TLS 1.3": {}, "TLS 1.2": {MaxVersion: tls.VersionTLS12}, "a second hello": {CurvePreferences: []tls.CurveID{tls.CurveP384}},
	} {
		server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if slices.Contains(hello.Extensions, signatureAlgorithmsCert) || !slices.Contains(hello.Extensions, mtc.ExtensionTrustAnchors) {
				t.Errorf("%s: the hello has extensions %v", name, hello.Extensions)
			}
			return nil, nil
		}
		site := httptest.NewUnstartedServer(http.NotFoundHandler())
		site.TLS = server
		site.StartTLS()
		defer site.Close()
		config := verify.TLSConfig(nil, func(der []byte, name string, _ time.Time) error {
			if name != "a.test" || !bytes.Equal(der, site.Certificate().Raw) {
				return errUntrusted
			}
			return nil
		})
		toSite := func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", site.Listener.Addr().String())
		}
		client := &http.Client{Transport: &http.Transport{DialTLSContext: dial.Func(toSite, config, func() []byte { return []byte{0, 0} })}}
		for url, want := range map[string]error{"https://a.test/": nil, "https://b.test/": errUntrusted} {
			resp, err := client.Get(url)
			if err == nil {
				resp.Body.Close()
			}
			if !errors.Is(err, want) {
				t.Errorf("%s: %s: got %v, want %v", name, url, err, want)
			}
		}
	}
}

func TestConfigThatCannotBeHonouredIsRefused(t *testing.T) {
	site := httptest.NewTLSServer(http.NotFoundHandler())
	defer site.Close()
	accept := func(base *tls.Config) *tls.Config {
		base.ServerName = "a.test"
		return verify.TLSConfig(base, func([]byte, string, time.Time) error { return nil })
	}
	for name, config := range map[string]*tls.Config{
		"none": nil, "no verifier": {ServerName: "a.test"},
		"encrypted hello": accept(&tls.Config{EncryptedClientHelloConfigList: []byte{0}}),
		"curves":          accept(&tls.Config{CurvePreferences: []tls.CurveID{tls.X25519MLKEM768}}),
		"no version":      accept(&tls.Config{MaxVersion: tls.VersionTLS11}),
	} {
		if conn, err := dial.Transport(config, nil).DialTLSContext(t.Context(), "tcp", site.Listener.Addr().String()); err == nil {
			conn.Close()
			t.Errorf("%s: connected", name)
		}
	}
}

func TestTransportOffersOnlyWhatItSpeaks(t *testing.T) {
	site := httptest.NewUnstartedServer(http.NotFoundHandler())
	site.EnableHTTP2, site.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	site.StartTLS()
	defer site.Close()
	config := verify.TLSConfig(&tls.Config{ServerName: "a.test", NextProtos: site.TLS.NextProtos}, func([]byte, string, time.Time) error { return nil })
	resp, err := (&http.Client{Transport: dial.Transport(config, nil)}).Get(site.URL)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
}
