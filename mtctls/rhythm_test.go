package mtctls_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

func TestStaleSourcesDelayNoWindow(t *testing.T) {
	for _, late := range []time.Duration{0, 30 * time.Second} {
		inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
			hosts := []string{"current", "b", "c", "d", "e", "f"}
			ca.Issue()
			for _, host := range hosts {
				m.serve(host, ca.View()...)
			}
			updaters := make([]*mtctls.Updater, 8) // Each draws its own sources.
			for i := range updaters {
				updaters[i] = m.updater(t, ca, "", hosts...)
				go updaters[i].Run(t.Context(), func(error) {})
			}
			time.Sleep(time.Hour + late)
			ca.Issue()
			m.serve("current", ca.View()...)
			time.Sleep(31 * time.Second)
			for _, u := range updaters {
				if u.Verifier().View()[0].Number != 1 {
					t.Fatalf("half a minute after a window that was %v late, an updater lacks it", late)
				}
			}
		})
	}
}

// dated adds a Date to each answer.
type dated struct {
	*mirrors
	ahead time.Duration
}

func (d dated) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := d.mirrors.RoundTrip(r)
	if err == nil {
		response.Header.Set("Date", time.Now().Add(d.ahead).UTC().Format(http.TimeFormat))
	}
	return response, err
}

func TestASourcesClockOnlyBringsARoundForward(t *testing.T) {
	for _, c := range []struct {
		slow, lie time.Duration
		calls     int32
	}{{10 * time.Minute, 0, 1}, {48 * time.Hour, 0, 1}, {0, 0, 1}, {0, -time.Hour, 1}, {0, 30 * time.Minute, 7}, {0, 48 * time.Hour, 8}} {
		inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
			ca.Issue()
			m.serve("a", ca.View()...)
			u, err := mtctls.NewUpdater(ca.Policy, mtctls.Options{
				Sources: []string{"http://a"}, HTTP: &http.Client{Transport: dated{m, c.lie}}, Now: func() time.Time { return time.Now().Add(-c.slow) },
			})
			check(t, err)
			go u.Run(t.Context(), func(error) {})
			time.Sleep(time.Minute)
			for batch := uint64(1); batch < 4; batch++ {
				m.calls.Store(0)
				time.Sleep(time.Until(ca.Policy.Close(batch)))
				ca.Issue()
				m.serve("a", ca.View()...)
				time.Sleep(32 * time.Second)
				if got, calls := u.Verifier().View()[0].Number, m.calls.Load(); got != batch || calls > c.calls {
					t.Errorf("%+v: it has window %d, want %d, after %d calls", c, got, batch, calls)
				}
			}
		})
	}
}

func TestASlowClockBelievesNoStaleSource(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		ca.Issue()
		m.serve("stale", ca.View()...)
		ca.Issue()
		m.serve("current", ca.View()...)
		for range 20 { // Each draws its own sources.
			u, began := m.updater(t, ca, "", "stale", "current", "silent"), time.Now()
			if check(t, u.Refresh(t.Context())); u.Verifier().View()[0].Number != 1 || time.Since(began) > 3*time.Second {
				t.Fatalf("after %v it has window %d", time.Since(began), u.Verifier().View()[0].Number)
			}
		}
	})
}

// trickling has every list arrive for ever.
type trickling struct {
	*mirrors
	call *http.Request
}

func (s trickling) RoundTrip(r *http.Request) (*http.Response, error) {
	if s.call = r; !strings.Contains(r.URL.Path, "revocations") {
		return s.mirrors.RoundTrip(r)
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(s)}, nil
}

func (s trickling) Read(b []byte) (int, error) {
	pace.For(s.call.Context(), 10*time.Millisecond)
	return min(len(b), 50), s.call.Context().Err()
}

func TestATricklingListHoldsUpNoOtherSource(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		ca.Revoke(revocation.New(nil, []mtc.Hash{{1}}))
		bare, err := window.ParseSigned(ca.Policy, ca.View()[0].Marshal())
		check(t, err)
		m.serve("liar", bare)
		m.bodies.Store("honest", []byte("down"))
		u, err := mtctls.NewUpdater(ca.Policy, mtctls.Options{Sources: []string{"http://liar", "http://honest"}, HTTP: &http.Client{Transport: trickling{mirrors: m}}})
		check(t, err)
		go u.Run(t.Context(), func(error) {})
		time.Sleep(7 * time.Second)
		m.serve("honest", ca.View()...)
		if time.Sleep(30 * time.Second); len(u.Verifier().View()) == 0 {
			t.Error("the honest source is not asked again")
		}
	})
}
