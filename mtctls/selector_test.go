package mtctls_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
)

const site = "site.test"

// issue makes a batch of one certificate, which operators 1 to 5 validated.
func issue(t testing.TB, ca *policytest.CA, name string) tls.Certificate {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	spki, err := x509.MarshalPKIXPublicKey(key.Public())
	check(t, err)
	return tls.Certificate{PrivateKey: key, Certificate: ca.Issue(policytest.Subject{Key: spki, Names: []string{name}, Validators: 0b111110})}
}

// handshake returns the client's side of a connection over loopback.
func handshake(t *testing.T, server, client *tls.Config) (state tls.ConnectionState, err error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	check(t, err)
	defer listener.Close()
	done := make(chan struct{})
	defer func() { <-done }()
	go func() {
		defer close(done)
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write([]byte{1}) // the client reports a failure
			conn.Close()
		}
	}()
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", listener.Addr().String(), client)
	if err != nil {
		return state, err
	}
	defer conn.Close()
	_, err = io.ReadFull(conn, make([]byte, 1)) // which takes the session ticket too
	return conn.ConnectionState(), err
}

func TestHandshakeThroughRenewal(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	now := ca.Policy.Close(0)
	clock := func() time.Time { return now }
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/view" {
			_, _ = w.Write(ca.View().Marshal())
		}
	}))
	defer mirror.Close()
	u, err := mtctls.NewUpdater(ca.Policy, mtctls.Options{Sources: []string{mirror.URL + "/"}, Now: clock})
	check(t, err)
	selector := &mtctls.Selector{Lag: 3 * time.Hour, Now: clock}
	connect := func(name string, want error) {
		t.Helper()
		client := u.Verifier().TLSConfig(&tls.Config{ServerName: name, Time: clock})
		if _, err := handshake(t, &tls.Config{GetCertificate: selector.GetCertificate}, client); !errors.Is(err, want) {
			t.Fatalf("%s at %v: got %v, want %v", name, now, err, want)
		}
	}

	check(t, selector.Add(issue(t, ca, site)))
	connect(site, verify.ErrWindowTooOld)
	check(t, u.Refresh(t.Context()))
	connect(site, nil)

	now = ca.Policy.Close(2)
	check(t, selector.Add(issue(t, ca, site)))
	check(t, selector.Add(issue(t, ca, "other.test")))
	connect(site, nil) // the client's view is behind, and it gets the older certificate
	connect("other.test", verify.ErrWindowTooOld)
	now = ca.Policy.Close(4)
	connect(site, verify.ErrWindowTooOld)
	check(t, u.Refresh(t.Context()))
	connect(site, nil)
	connect("other.test", nil)
}

func TestHandshakeRefuses(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	good, other := issue(t, ca, site), issue(t, ca, "other.test")
	v := verify.New(ca.Policy)
	check(t, v.Update(ca.View()))
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		now := ca.Policy.Close(1)
		base := &tls.Config{ServerName: site, MaxVersion: version, Time: func() time.Time { return now }}
		stolen := tls.Certificate{Certificate: good.Certificate, PrivateKey: other.PrivateKey}
		for name, c := range map[string]tls.Certificate{"another name": other, "a certificate without its key": stolen} {
			if _, err := handshake(t, &tls.Config{Certificates: []tls.Certificate{c}}, v.TLSConfig(base)); err == nil {
				t.Errorf("%s: accepted %s", tls.VersionName(version), name)
			}
		}

		base.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		server := &tls.Config{Certificates: []tls.Certificate{good}, Time: base.Time}
		for _, resumes := range []bool{false, true} {
			if state, err := handshake(t, server, v.TLSConfig(base)); err != nil || state.DidResume != resumes {
				t.Fatalf("%s: resumed %t, with error %v", tls.VersionName(version), state.DidResume, err)
			}
		}
		if _, err := handshake(t, server, verify.New(ca.Policy).TLSConfig(base)); !errors.Is(err, verify.ErrWindowTooOld) {
			t.Errorf("%s: a resumed session is not verified: %v", tls.VersionName(version), err)
		}
	}
}

func TestSelectorLeavesAnExpiringCertificate(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{WindowLength: 6})
	now := ca.Policy.Close(2)
	selector := &mtctls.Selector{Now: func() time.Time { return now }}
	check(t, selector.Add(issue(t, ca, site)))
	ca.Issue()
	check(t, selector.Add(issue(t, ca, site))) // the two overlap from close 2 to close 6
	for at, batch := range map[uint64]uint64{2: 0, 3: 0, 4: 2, 7: 2} {
		now = ca.Policy.Close(at)
		c, err := selector.GetCertificate(&tls.ClientHelloInfo{ServerName: site, SupportedVersions: []uint16{tls.VersionTLS13}})
		check(t, err)
		if !c.Leaf.NotBefore.Equal(ca.Policy.Close(batch)) {
			t.Errorf("at close %d: got the certificate from %v, want that of batch %d", at, c.Leaf.NotBefore, batch)
		}
	}
}
