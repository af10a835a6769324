package mtctls_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtctls"
)

func TestAViewThatCannotBeSavedRefusesNoCertificate(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		der := issue(t, ca, site).Certificate[0]
		m.serve("mirror", ca.View()...)
		u := m.updater(t, ca, filepath.Join(t.TempDir(), "no folder", "view"), "mirror")
		check(t, u.Verify(t.Context(), der, site))
		if err := u.Refresh(t.Context()); err == nil {
			t.Error("the failure to save is never reported")
		}
	})
}

func TestASharedStateFileNeverGoesBack(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		path := filepath.Join(t.TempDir(), "view")
		ca.Issue()
		m.serve("stale", ca.View()...)
		ca.Issue()
		m.serve("fresh", ca.View()...)
		slow := m.updater(t, ca, path, "stale")
		check(t, m.updater(t, ca, path, "fresh").Refresh(t.Context()))
		check(t, slow.Refresh(t.Context()))
		if got := m.updater(t, ca, path).Verifier().View()[0].Number; got != 1 {
			t.Errorf("the file has window %d", got)
		}
	})
}

func TestALateBatchIsFetchedWithinHalfAMinute(t *testing.T) {
	for late := time.Minute; late < 3*api.Deadline; late += time.Minute {
		inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
			ca.Issue()
			m.serve("mirror", ca.View()...)
			u := m.updater(t, ca, "", "mirror")
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go u.Run(ctx, func(err error) { t.Error(err) })
			time.Sleep(time.Hour + late)
			ca.Issue()
			m.serve("mirror", ca.View()...)
			if time.Sleep(31 * time.Second); u.Verifier().View()[0].Number != 1 {
				t.Errorf("a batch that is %v late has not been fetched", late)
			}
		})
	}
}

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestADrippingListDoesNotOutlastAnHonestAnswer(t *testing.T) {
	l := logtest.New(t, 5)
	l.Revoke(1, everyThird(0, 100_000))
	l.Append(1, 0b111110) // so that the view is not complete
	for name, c := range map[string]struct {
		perSecond int
		honest    bool
	}{"beside an honest source": {4000, true}, "alone": {1, false}} {
		synctest.Test(t, func(t *testing.T) {
			handler := logserver.New(l.Store, logserver.Limits{}, logtest.Logger(t))
			var lied atomic.Bool
			link := transport(func(r *http.Request) (*http.Response, error) {
				answer := httptest.NewRecorder()
				handler.ServeHTTP(answer, r)
				resp := answer.Result()
				if r.URL.Path == api.RevocationsPath(1) && (!lied.Swap(true) || !c.honest) {
					out, in := io.Pipe()
					resp.Body = out
					go func() {
						for pace.For(r.Context(), 5*time.Second) {
							_, _ = in.Write(make([]byte, c.perSecond*5))
						}
						in.CloseWithError(r.Context().Err())
					}()
				}
				return resp, nil
			})
			u, err := mtctls.NewUpdater(l.Policy(), mtctls.Options{
				Sources: []string{"http://a.test", "http://b.test"}, HTTP: &http.Client{Transport: link},
				Now: func() time.Time { return l.Policy().Close(2) },
			})
			check(t, err)
			began := time.Now()
			err = u.Refresh(t.Context())
			if took := time.Since(began); (err == nil) != c.honest || took > 20*time.Second || !lied.Load() {
				t.Errorf("%s: %v, after %v", name, err, took)
			}
		})
	}
}

func TestAnExportMaySayForbiddenForAMissingFile(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		ca.Issue()
		m.serve("store", ca.View()...)
		store := transport(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path != api.PathView {
				return &http.Response{StatusCode: http.StatusForbidden, Body: io.NopCloser(strings.NewReader(""))}, nil
			}
			return m.RoundTrip(r)
		})
		u, err := mtctls.NewUpdater(ca.Policy, mtctls.Options{Sources: []string{"http://store"}, HTTP: &http.Client{Transport: store}})
		check(t, err)
		check(t, u.Refresh(t.Context()))
	})
}
