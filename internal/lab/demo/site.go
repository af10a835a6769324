package demo

import (
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// A site is one that has got its certificate.
type site struct {
	name        string
	key         *ecdsa.PrivateKey
	certificate []byte
	batch       uint64
	validators  policy.Set
}

// obtain does what a site owner does, on a web server that some operators
// cannot see properly.
func (t *story) obtain(ctx context.Context, name string, lieTo policy.Set) (*site, error) {
	solver := new(client.Standalone)
	web := httptest.NewServer(solver)
	defer web.Close()
	if err := t.Sites.Point(sites.Host{Name: name, HTTP: web.Listener.Addr().String(), LieTo: lieTo}); err != nil {
		return nil, err
	}
	key, r, err := t.newRequest(name)
	if err != nil {
		return nil, err
	}
	der, err := t.client.Obtain(ctx, client.Order{Request: r, Solver: solver})
	if err != nil {
		return nil, err
	}
	certificate, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	batch, _ := t.Policy.BatchOfValidity(certificate.NotBefore, certificate.NotAfter) // It has verified.
	return &site{name: name, key: key, certificate: der, batch: batch, validators: policy.Set(certificate.Validators)}, nil
}

func (t *story) newRequest(name string) (*ecdsa.PrivateKey, *request.Request, error) {
	_, account, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	subject, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, nil, err
	}
	r, err := t.client.NewRequest(account.Public(), subject, request.HTTP01, name)
	if err != nil {
		return nil, nil, err
	}
	return key, r, request.Sign(t.Policy, account, r)
}

// handshake serves the certificate with crypto/tls, fetches a page from it as
// a verifying client, and returns the version of TLS that they spoke.
func (s *site) handshake(ctx context.Context, v *verify.Verifier) (string, error) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{s.certificate}, PrivateKey: s.key}}}
	server.StartTLS()
	defer server.Close()
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: v.TLSConfig(&tls.Config{ServerName: s.name})}}
	get, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	if err != nil {
		return "", err
	}
	page, err := browser.Do(get)
	if err != nil {
		return "", err
	}
	defer page.Body.Close()
	return tls.VersionName(page.TLS.Version), nil
}
