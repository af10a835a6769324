package mtctls_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/mtctls/dial"
	"github.com/lantern-trust/lantern/policy"
)

// A visitor is one kind of client.
type visitor struct {
	name    string
	anchors bool          // it sends trust_anchors, with package dial
	runs    bool          // it follows the hourly rhythm
	slow    time.Duration // its clock
	// online is unset if it can reach no source but when the test refreshes it.
	online bool

	updater                *mtctls.Updater
	handshakes, standalone int // with sites past their first day, that renew in good time
}

func (v *visitor) now() time.Time { return time.Now().Add(-v.slow) }

// A gate is a transport that can be cut off.
type gate struct {
	http.RoundTripper
	open *bool
}

func (g gate) RoundTrip(r *http.Request) (*http.Response, error) {
	if !*g.open {
		return nil, errors.New("offline")
	}
	return g.RoundTripper.RoundTrip(r)
}

// A pipeListener has one connection to give.
type pipeListener struct {
	net.Listener
	conn net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) { return l.conn, nil }

// visit makes a real handshake, and returns the certificate that was served.
func (v *visitor) visit(ctx context.Context, p *policy.Policy, server *tls.Config, name string) (der []byte, err error) {
	near, far := net.Pipe()
	defer near.Close()
	_ = near.SetDeadline(time.Now().Add(time.Minute)) // in case both ends write
	go func() {
		conn, _ := mtctls.Listener(p, pipeListener{conn: far}).Accept()
		_ = tls.Server(conn, server).Handshake() // the client reports a failure
	}()
	config := v.updater.TLSConfig(&tls.Config{ServerName: name, Time: v.now, VerifyConnection: func(s tls.ConnectionState) error {
		der = s.PeerCertificates[0].Raw
		return nil
	}})
	if v.anchors {
		_, err = dial.Client(ctx, near, config, v.updater.TrustAnchors)
	} else {
		config.CurvePreferences = server.CurvePreferences
		err = tls.Client(near, config).HandshakeContext(ctx)
	}
	return der, err
}

// A renewer is a site that gets a certificate, with a new key, every so many batches.
type renewer struct {
	name         string
	first, every uint64
}

// renew issues the next batch, and gives the server both forms of each certificate in it.
func renew(t *testing.T, ca *policytest.CA, batch uint64, sites []renewer, selector *mtctls.Selector) {
	var keys []*ecdsa.PrivateKey
	var subjects []policytest.Subject
	for _, s := range sites {
		if batch >= s.first && (batch-s.first)%s.every == 0 {
			key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
			check(t, err)
			spki, err := x509.MarshalPKIXPublicKey(key.Public())
			check(t, err)
			keys, subjects = append(keys, key), append(subjects, policytest.Subject{Key: spki, Names: []string{s.name}, Validators: 0b11111000})
		}
	}
	for i, compact := range ca.Issue(subjects...) {
		for _, der := range [][]byte{compact, ca.Standalone(compact)} {
			check(t, selector.Add(tls.Certificate{Certificate: [][]byte{der}, PrivateKey: keys[i]}))
		}
	}
}

// Every client visits every site a second after each close, before its own
// refresh. The one that is a day stale visits just before the next close too.
func TestNoHandshakeFailsOver400Batches(t *testing.T) {
	const batches, day, week = 400, 24, 168
	sites := []renewer{{"weekly.test", 0, week}, {"last-minute.test", 30, 2*week - 3}, {"newcomer.test", 200, week}}
	if testing.Short() {
		sites = sites[2:]
	}
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		stale := &visitor{name: "a day stale"}
		visitors := []*visitor{
			{name: "current", runs: true, online: true},
			{name: "current, with trust_anchors", runs: true, online: true, anchors: true},
			stale,
			{name: "offline since the start, with trust_anchors", anchors: true},
			{name: "refreshed only by handshakes", online: true},
			{name: "5 minutes slow", runs: true, online: true, slow: 5 * time.Minute},
			{name: "5 minutes slow and offline, with trust_anchors", anchors: true, slow: 5 * time.Minute},
		}
		selector := new(mtctls.Selector)
		server := &tls.Config{GetCertificate: selector.GetCertificate, SessionTicketsDisabled: true, CurvePreferences: []tls.CurveID{tls.X25519}}
		visitAll := func(v *visitor, batch uint64) {
			for _, s := range slices.DeleteFunc(slices.Clone(sites), func(s renewer) bool { return batch < s.first }) {
				der, err := v.visit(ctx, ca.Policy, server, s.name)
				if err != nil {
					t.Fatalf("batch %d, %s, client %s: %v", batch, s.name, v.name, err)
				}
				if c, _ := mtc.ParseCertificate(der); batch >= s.first+day && s.every == week {
					v.handshakes++
					v.standalone += min(len(c.Signatures), 1)
				}
			}
		}
		for _, v := range visitors {
			var err error
			v.updater, err = mtctls.NewUpdater(ca.Policy, mtctls.Options{
				Sources: []string{"http://mirror"}, HTTP: &http.Client{Transport: gate{m, &v.online}}, Now: v.now,
			})
			check(t, err)
		}

		for batch := range uint64(batches) {
			renew(t, ca, batch, sites, selector)
			m.serve("mirror", ca.Sign(3, 4, 5, 6, 7))
			time.Sleep(time.Second)
			for _, v := range visitors {
				if visitAll(v, batch); batch == 0 && v.runs {
					go v.updater.Run(ctx, func(err error) { t.Error(err) })
				}
			}
			time.Sleep(time.Until(ca.Policy.Close(batch + 1).Add(-time.Second)))
			if visitAll(stale, batch); batch%day == 0 {
				stale.online = true
				check(t, stale.updater.Refresh(ctx))
				stale.online = false
			}
			time.Sleep(time.Until(ca.Policy.Close(batch + 1)))
		}
		for _, v := range visitors {
			t.Logf("%s: %d of %d handshakes were standalone", v.name, v.standalone, v.handshakes)
			if v.runs && 100*v.standalone >= v.handshakes {
				t.Errorf("%s: want under 1%%", v.name)
			}
		}
	})
}
