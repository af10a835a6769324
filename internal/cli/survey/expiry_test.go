package survey

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// expiring is a transport whose certificates have some time left.
type expiring struct {
	http.RoundTripper
	left time.Duration
}

func (e expiring) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := e.RoundTripper.RoundTrip(r)
	if err == nil && answer.TLS != nil {
		state, leaf := *answer.TLS, *answer.TLS.PeerCertificates[0]
		leaf.NotAfter = time.Now().Add(e.left)
		state.PeerCertificates, answer.TLS = append(state.PeerCertificates[:0:0], &leaf), &state
	}
	return answer, err
}

func TestACertificateThatIsAboutToExpireGetsAWarning(t *testing.T) {
	s := newStage(t, 0)
	mirror := httptest.NewTLSServer(s.servers[1].Config.Handler)
	defer mirror.Close()
	for left, warns := range map[time.Duration]bool{24 * time.Hour: true, 72 * time.Hour: false} {
		r, err := take(t.Context(), s.ca.Policy, s.ca.Policy, []string{mirror.URL}, &http.Client{Transport: expiring{mirror.Client().Transport, left}})
		logtest.Must(t, err)
		if slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.Contains(w, "HTTPS certificate") }) != warns {
			t.Errorf("with %v left, the warnings are %q", left, r.Warnings)
		}
	}
}
