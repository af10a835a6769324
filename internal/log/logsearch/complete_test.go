package logsearch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
)

// through returns the log as a handler serves it for every source. An operator's host is its number, as in "op3".
func through(t *testing.T, l *logtest.Log, serve http.HandlerFunc, urls ...string) *Log {
	log, err := OpenWith(l.Policy(), urls, &http.Client{Transport: link(func(r *http.Request) (*http.Response, error) {
		w, r := httptest.NewRecorder(), r.Clone(r.Context())
		if len(urls) == 0 {
			r.Host, r.URL.Path = r.URL.Path[1:4], r.URL.Path[4:]
		}
		if serve(w, r); r.Context().Err() != nil {
			return nil, r.Context().Err()
		}
		return w.Result(), nil
	})})
	logtest.Must(t, err)
	return log
}

func instantLog(t *testing.T, sizes ...int) *logtest.Log {
	return logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-time.Duration(len(sizes)) * time.Hour).Truncate(time.Second), Instant: true}, sizes...)
}

func collect(all *[]Sighting) func(uint64, []Sighting) error {
	return func(_ uint64, found []Sighting) error { *all = append(*all, found...); return nil }
}

func TestABatchThatClosesDuringAWatchIsSearched(t *testing.T) {
	for _, next := range []int{0, 1} {
		l := instantLog(t, 3)
		l.Grow(5, logtest.Everyone)
		var closing sync.Once
		log := through(t, l, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.BundlesPath(0) {
				closing.Do(func() {
					if l.Append(5, logtest.Everyone); next > 0 {
						l.Grow(next, logtest.Everyone)
					}
				})
			}
			l.Handler.ServeHTTP(w, r)
		})
		if found, err := sightings(t, log, Watch{Domains: []string{"test"}, ReportOpen: collect(new([]Sighting))}); err != nil || len(found) != 8 {
			t.Errorf("it found %d of 8: %v", len(found), err)
		}
	}
}

func TestAnOldFirstViewHidesNoOpenBatch(t *testing.T) {
	t.Run("with a right clock", func(t *testing.T) { searchFromAnOldView(t, -time.Second) })
	t.Run("with one that is slow", func(t *testing.T) { searchFromAnOldView(t, time.Minute) })
}

// searchFromAnOldView has the newest batch close at some time from now, by the reader's clock.
func searchFromAnOldView(t *testing.T, closes time.Duration) {
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(closes - 2*time.Hour).Truncate(time.Second), Instant: true}, 3)
	behind := l.Fork()
	l.Append(3, logtest.Everyone)
	l.Grow(5, logtest.Everyone)
	catchingUp := func() *Log {
		var caughtUp atomic.Bool
		return through(t, l, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PathSlice || caughtUp.Load() {
				caughtUp.Store(true)
				l.Handler.ServeHTTP(w, r)
			} else {
				behind.Handler.ServeHTTP(w, r)
			}
		})
	}
	var open []Sighting
	w := Watch{Domains: []string{"test"}, ReportOpen: collect(&open), Report: func(uint64, uint64, []Sighting) error { return nil }, Warn: func(error) {}}
	if err := catchingUp().Watch(t.Context(), w); err != nil || len(open) != 5 {
		t.Errorf("a watch found %d of 5: %v", len(open), err)
	}
	if found, err := catchingUp().Newest(t.Context(), [][]byte{l.Author.Site(2, 4).Key}); err != nil || found[0] == nil {
		t.Errorf("a key has no certificate: %v", err)
	}
}

func TestSourcesThatCannotTellDoNotShowThatAKeyHasNoCertificate(t *testing.T) {
	l := instantLog(t, 3)
	lagging := l.Fork()
	l.Grow(5, logtest.Everyone)
	restarted := l.Fork()
	open, err := restarted.OpenLog()
	logtest.Must(t, err)
	logtest.Must(t, open.Release())
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	for name, c := range map[string]struct {
		first, rest http.Handler
		urls        []string
	}{
		"three are down":              {first: lagging.Handler, rest: status(http.StatusBadGateway)},
		"three forbid it":             {first: lagging.Handler, rest: status(http.StatusForbidden)},
		"three have restarted":        {first: lagging.Handler, rest: restarted.Handler},
		"an export and a dead mirror": {http.NotFoundHandler(), status(http.StatusBadGateway), []string{"http://op1", "http://op7"}},
	} {
		log := through(t, l, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path != api.PathSlice:
				l.Handler.ServeHTTP(w, r)
			case r.Host <= "op4":
				c.first.ServeHTTP(w, r)
			default:
				c.rest.ServeHTTP(w, r)
			}
		}, c.urls...)
		if _, err := log.Newest(t.Context(), [][]byte{l.Author.Site(1, 2).Key}); err == nil {
			t.Errorf("%s: the key is said to have none", name)
		}
	}
}

func TestOneDeadMirrorOfTwoFailsNoSearch(t *testing.T) {
	l := instantLog(t, 3)
	dead := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	_, err := open(t, l, l.URL, dead).Newest(t.Context(), [][]byte{l.Author.Site(1, 2).Key})
	logtest.Must(t, err)
}

func TestAKeyThatIsMadeDuringAWatchIsKnown(t *testing.T) {
	l := instantLog(t, 3)
	var keys []Key
	var found []Sighting
	logtest.Must(t, open(t, l).Watch(t.Context(), Watch{
		Domains: []string{"test"}, Keys: func() ([]Key, error) { return keys, nil }, ReportOpen: collect(&found),
		Report: func(uint64, uint64, []Sighting) error {
			keys = []Key{{Hash: sha256.Sum256(l.Author.Site(1, 0).Key)}}
			l.Grow(1, logtest.Everyone)
			return nil
		},
	}))
	if len(found) != 1 || !found[0].KnownKey {
		t.Errorf("it found %+v", found)
	}
}

func TestRebuildGivesNoOlderCertificateForASourcesLag(t *testing.T) {
	l := instantLog(t)
	site := l.Author.Site(9, 0)
	l.Author.Sites = func(_ uint64, i int) (history.Site, bool) { return site, i == 0 }
	l.Append(1, logtest.Everyone)
	lagging := l.Fork()
	l.Append(1, logtest.Everyone)
	serve := func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Host != "lagging":
			l.Handler.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, api.PathNames):
			_, _ = w.Write([]byte(`{"places":[{"batch":0}]}`))
		default:
			lagging.Handler.ServeHTTP(w, r)
		}
	}
	log, query := through(t, l, serve, "http://lagging", "http://current"), Query{Key: site.Key, Name: site.Names[0]}
	logtest.Must(t, log.heads.Verifier().Update(l.View()))
	if hint := log.hint(t.Context(), query.Name, 0, 1); len(hint) > 0 {
		t.Errorf("it goes by %v", hint)
	}
}

func TestRebuildGivesNoOlderCertificateForAnOpenBatchThatItCannotRead(t *testing.T) {
	l := instantLog(t, 1)
	for answering, want := range map[string][]byte{"op0": nil, "op4": l.Certificate(0, 0)} {
		log := through(t, l, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PathSlice && r.Host > answering {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				l.Handler.ServeHTTP(w, r)
			}
		})
		if der, err := log.Rebuild(t.Context(), Query{Key: l.Author.Site(0, 0).Key}); !bytes.Equal(der, want) {
			t.Errorf("with answers up to %s, it gives %d bytes: %v", answering, len(der), err)
		}
	}
}

// recorded answers as a log does, with no server's clock or channels, so that it works on a fake clock.
func recorded(l *logtest.Log, paths ...string) http.HandlerFunc {
	answers := map[string][]byte{}
	for _, path := range paths {
		w := httptest.NewRecorder()
		l.Handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		answers[path] = w.Body.Bytes()
	}
	return func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Cache-Control", "no-store"); answers[r.URL.Path] == nil {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = w.Write(answers[r.URL.Path])
	}
}

func TestAWatchThatFollowsKeepsLooking(t *testing.T) {
	const batches = logtest.WindowLength + 9
	fakeNow := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	l := logtest.NewWithPolicy(t, policy.Policy{Start: fakeNow.Add(-batches * time.Hour), WindowLength: logtest.WindowLength, Instant: true}, make([]int, batches)...)
	serve := recorded(l, api.PathView)
	for name, c := range map[string]struct {
		after, down time.Duration
		skipped     []uint64
	}{
		"while a window is late":         {after: time.Hour - time.Minute},
		"after a start in an outage":     {down: 2 * time.Second},
		"while it tries skipped batches": {skipped: []uint64{0, 1, 2, 3, 4, 5}},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(c.after)
			last, pauses := time.Now(), []time.Duration{}
			back := last.Add(c.down)
			log := through(t, l, func(w http.ResponseWriter, r *http.Request) {
				if time.Now().Before(back) {
					w.WriteHeader(http.StatusBadGateway)
				} else if strings.HasPrefix(r.URL.Path, api.PathWindows) {
					<-r.Context().Done()
				} else if serve(w, r); r.URL.Path == api.PathSlice {
					last, pauses = time.Now(), append(pauses, time.Since(last))
				}
			}, "http://mirror")
			ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
			defer stop()
			logtest.Must(t, log.Watch(ctx, Watch{
				Place: Place{From: new(uint64(batches)), Skipped: c.skipped}, Follow: true, ReportOpen: collect(new([]Sighting)),
				Warn: func(err error) {
					if !time.Now().Before(back) {
						t.Error(err)
					}
				},
			}))
			if longest := slices.Max(append(pauses, time.Since(last))); longest > openPause {
				t.Errorf("%s, it does not look for %v", name, longest)
			}
		})
	}
}

func TestTheOpenBatchIsReadAtASourceThatLacksTheUpperTiles(t *testing.T) {
	for _, last := range []int{0, 300} {
		l := instantLog(t, 3, last)
		l.Grow(5, logtest.Everyone)
		var found []Sighting
		_, err := sightings(t, through(t, l, func(w http.ResponseWriter, r *http.Request) {
			if tile, ok := api.ParseTile(r.URL.Path); ok && tile.Level > 0 {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				l.Handler.ServeHTTP(w, r)
			}
		}), Watch{Domains: []string{"test"}, ReportOpen: collect(&found)})
		if err != nil || len(found) != 5 {
			t.Errorf("it found %d of 5: %v", len(found), err)
		}
	}
}

func TestAKeyIsFoundBetweenTheFirstCloseAndItsWindow(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-time.Hour - time.Second).Truncate(time.Second), Instant: true})
	l.Grow(5, logtest.Everyone)
	if found, err := open(t, l, l.URL).Newest(t.Context(), [][]byte{l.Author.Site(0, 2).Key}); err != nil || found[0] == nil {
		t.Errorf("it has no certificate: %v", err)
	}
}

func TestTwoHungOperatorsCostAWatchLittle(t *testing.T) {
	l := logtest.New(t, 3)
	synctest.Test(t, func(t *testing.T) {
		for range 30 { // It asks in a random order.
			began, log := time.Now(), through(t, l, func(w http.ResponseWriter, r *http.Request) {
				if r.Host == "op1" || r.Host == "op2" {
					<-r.Context().Done()
				} else {
					l.Handler.ServeHTTP(w, r)
				}
			})
			if found, err := sightings(t, log, Watch{Domains: []string{"test"}}); err != nil || len(found) != 3 || time.Since(began) > 15*time.Second {
				t.Fatalf("it found %d in %v: %v", len(found), time.Since(began), err)
			}
		}
	})
}
