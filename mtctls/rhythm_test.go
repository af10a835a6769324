package mtctls_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtctls"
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
