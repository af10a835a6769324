package chromium

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

type sources func(host string) window.View

func (s sources) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if view := s(r.URL.Host); r.URL.Path == "/v1/view" && view != nil {
		_, _ = w.Write(view.Marshal())
	} else {
		http.NotFound(w, r)
	}
	return w.Result(), nil
}

func TestASourceThatHidesSignaturesIsNotTheOnlyOneAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := policytest.NewCA(policy.Policy{Start: time.Now().Add(-time.Hour)})
		var views [2]map[string]window.View
		for i := range views {
			ca.Issue()
			views[i] = map[string]window.View{"hider": {ca.Sign(1, 2, 3, 4, 5)}}
		}
		views[1]["honest"] = ca.View()
		u, err := mtctls.NewUpdater(ca.Policy, mtctls.Options{
			Sources: []string{"http://hider", "http://honest"},
			HTTP:    &http.Client{Transport: sources(func(host string) window.View { return views[ca.Policy.OpenBatch(time.Now())-1][host] })},
		})
		logtest.Must(t, err)
		logtest.Must(t, u.Refresh(t.Context()))
		go (&Profile{Dir: t.TempDir(), Policy: ca.Policy}).Follow(t.Context(), u, u.Verifier().View(), func(err error) { t.Error(err) })
		if time.Sleep(70 * time.Minute); u.Verifier().View().Signers(1) != ca.Policy.Members() {
			t.Errorf("it knows only of the signers %v", u.Verifier().View().Signers(1))
		}
	})
}
