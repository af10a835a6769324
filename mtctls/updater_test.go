package mtctls_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// mirrors stands in for the network, which it keeps out of the fake clock's way.
// A host serves what was last set for it: a view, or bytes at every path. One
// with nothing never answers.
type mirrors struct {
	policy *policy.Policy
	bodies sync.Map
	calls  atomic.Int32
}

func (m *mirrors) serve(host string, windows ...*window.Signed) {
	m.bodies.Store(host, window.View(windows))
}

func (m *mirrors) RoundTrip(r *http.Request) (*http.Response, error) {
	m.calls.Add(1)
	body, ok := m.bodies.Load(r.URL.Host)
	if !ok {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	if view, ok := body.(window.View); ok {
		body = view.Marshal()
		if r.URL.Path == api.PathUpdate {
			have, err := window.ParseSummary(m.policy, r.URL.Query().Get("have"))
			if err != nil {
				return nil, err
			}
			body = view.MarshalUpdate(have)
		}
	}
	w := httptest.NewRecorder()
	_, err := w.Write(body.([]byte))
	return w.Result(), err
}

func (m *mirrors) updater(t *testing.T, ca *policytest.CA, stateFile string, hosts ...string) *mtctls.Updater {
	t.Helper()
	options := mtctls.Options{HTTP: &http.Client{Transport: m}, StateFile: stateFile}
	for _, host := range hosts {
		options.Sources = append(options.Sources, "http://"+host)
	}
	u, err := mtctls.NewUpdater(ca.Policy, options)
	check(t, err)
	return u
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// inBubble runs f on a fake clock, with a CA whose batch 0 has just closed.
func inBubble(t *testing.T, f func(*testing.T, *policytest.CA, *mirrors)) {
	synctest.Test(t, func(t *testing.T) {
		ca := policytest.NewCA(policy.Policy{Start: time.Now().Add(-time.Hour)})
		f(t, ca, &mirrors{policy: ca.Policy})
	})
}

func TestMergesSourcesAmongBadOnes(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		der := issue(t, ca, site).Certificate[0] // operators 1 to 5 validated it
		m.serve("without-1", ca.Sign(2, 3, 4, 5, 6))
		m.serve("without-2", ca.Sign(1, 3, 4, 5, 7))
		m.serve("short", ca.Sign(2, 3))
		m.bodies.Store("junk", []byte("<html>"))
		m.bodies.Store("endless", make([]byte, 2*window.MaxViewSize(ca.Policy)))

		err := m.updater(t, ca, "", "without-1", "short", "junk", "endless", "silent").Verify(t.Context(), der, site)
		if !errors.As(err, new(*verify.MissingSignersError)) {
			t.Errorf("with operator 1 missing: %v", err)
		}
		start := time.Now()
		check(t, m.updater(t, ca, "", "without-1", "without-2", "short", "junk", "endless", "silent").Verify(t.Context(), der, site))
		if waited := time.Since(start); waited > time.Second {
			t.Errorf("waited %v for the silent source", waited)
		}
	})
}

func TestRefusesRollbackAcrossRestart(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		path := filepath.Join(t.TempDir(), "view")
		ca.Issue()
		m.serve("stale", ca.View()...)
		ca.Issue()
		m.serve("fresh", ca.View()...)
		time.Sleep(2 * time.Hour)
		check(t, m.updater(t, ca, path, "fresh", "stale").Refresh(t.Context()))

		u := m.updater(t, ca, path, "stale")
		if err := u.Refresh(t.Context()); !errors.Is(err, verify.ErrRollback) || u.Verifier().View()[0].Number != 1 {
			t.Errorf("got %v, and window %d is held", err, u.Verifier().View()[0].Number)
		}
		check(t, os.Truncate(path, 0))
		if _, err := mtctls.NewUpdater(ca.Policy, mtctls.Options{StateFile: path}); err == nil {
			t.Error("a damaged state file was read as absent")
		}
	})
}

func TestReportsFork(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		fork := *ca
		ca.Issue()
		issue(t, &fork, site)
		m.serve("a", ca.Sign(1, 2, 3, 4, 5))
		m.serve("b", fork.Sign(3, 4, 5, 6, 7))
		if err := m.updater(t, ca, "", "a", "b").Refresh(t.Context()); !errors.As(err, new(*verify.ConflictError)) {
			t.Errorf("got %v", err)
		}
	})
}

func TestRunFollowsTheRhythm(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		ca.Issue()
		m.serve("mirror", ca.View()...)
		u := m.updater(t, ca, "", "mirror")
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go u.Run(ctx, func(err error) { t.Error(err) })
		after := func(d time.Duration, batch uint64, signers int) {
			t.Helper()
			time.Sleep(d)
			if got := u.Verifier().View().Signers(batch); got.Len() != signers {
				t.Fatalf("at %v, batch %d is signed by %v", time.Now(), batch, got)
			}
		}
		after(59*time.Minute, 0, 7)
		if calls := m.calls.Load(); calls != 1 {
			t.Errorf("%d calls in a period with a complete view", calls)
		}
		after(11*time.Minute, 1, 0) // the window is ten minutes late
		ca.Issue()
		m.serve("mirror", ca.Sign(1, 2, 3, 4, 5))
		after(6*time.Minute, 1, 5)
		m.serve("mirror", ca.View()...)
		after(6*time.Minute, 1, 7)
		ca.Issue()
		m.serve("mirror", ca.View()...)
		after(38*time.Minute+31*time.Second, 2, 7)
	})
}

// The update from a fork does not fit the view held, whichever side is ahead.
func TestReportsForkAtAnotherHeight(t *testing.T) {
	for _, order := range [][2]string{{"long", "short"}, {"short", "long"}} {
		inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
			fork, path := *ca, filepath.Join(t.TempDir(), "view")
			issue(t, &fork, site)
			ca.Issue()
			ca.Issue()
			m.serve("long", ca.View()...)
			m.serve("short", fork.View()...)
			check(t, m.updater(t, ca, path, order[0]).Refresh(t.Context()))
			if err := m.updater(t, ca, path, order[1]).Refresh(t.Context()); !errors.As(err, new(*verify.ConflictError)) {
				t.Errorf("%v: got %v", order, err)
			}
		})
	}
}

func TestCertificatesCauseFewCalls(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		genuine := issue(t, ca, site).Certificate[0]
		m.serve("mirror", ca.View()...)
		unpublished := issue(t, ca, site).Certificate[0]
		u := m.updater(t, ca, "", "mirror")

		var crowd sync.WaitGroup
		for range 50 {
			crowd.Go(func() {
				if err := u.Verify(t.Context(), genuine, site); err != nil {
					t.Error(err)
				}
			})
		}
		if crowd.Wait(); m.calls.Load() != 1 {
			t.Errorf("50 handshakes at once made %d calls", m.calls.Load())
		}
		for range 600 {
			if err := u.Verify(t.Context(), unpublished, site); !errors.Is(err, verify.ErrWindowTooOld) {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if calls := m.calls.Load(); calls > 13 {
			t.Errorf("a certificate of no known batch caused %d calls in ten minutes", calls)
		}
		m.serve("mirror", ca.View()...)
		time.Sleep(time.Minute)
		check(t, u.Verify(t.Context(), unpublished, site))
	})
}

func TestHandshakeOutwaitsNoSilentSource(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		state := tls.ConnectionState{ServerName: site, PeerCertificates: []*x509.Certificate{{Raw: issue(t, ca, site).Certificate[0]}}}
		start := time.Now()
		err := m.updater(t, ca, "", "silent").TLSConfig(nil).VerifyConnection(state)
		if !errors.Is(err, verify.ErrWindowTooOld) || time.Since(start) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestTrustAnchorsWaitForALateSigner(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		u := m.updater(t, ca, "", "unused")
		expect := func(landmark uint64, view ...*window.Signed) {
			t.Helper()
			if len(view) > 0 {
				check(t, u.Verifier().Update(view))
			}
			if got, ok := mtc.ParseTrustAnchors(ca.Policy.CAID, u.TrustAnchors()); !ok || !got.CA || got.Last != landmark {
				t.Errorf("got %+v, want landmark %d", got, landmark)
			}
		}
		expect(0)
		ca.Issue()
		expect(1, ca.View()...)
		ca.Issue()
		expect(1, ca.Sign(1, 2, 3, 4, 5, 6))
		ca.Issue()
		expect(3, ca.Sign(1, 2, 3, 4, 5, 6)) // operator 7 is down
	})
}
