package logsearch

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestAWatchSkipsOnlyWhatNoSourceHas(t *testing.T) {
	sizes := slices.Repeat([]int{3}, logtest.WindowLength+4)
	// firstBatch follows a mirror that keeps two expired batches, and an archive that is
	// down until the watch has warned some number of times.
	firstBatch := func(t *testing.T, outage int32) (first uint64) {
		l := logtest.NewWithPeriod(t, time.Second, sizes...)
		whole := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: l.URL[len("http://"):]})
		var warnings atomic.Int32
		archive := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if warnings.Load() < outage {
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			whole.ServeHTTP(w, r)
		}))
		defer archive.Close()
		dir := t.TempDir()
		logtest.Must(t, os.CopyFS(dir, os.DirFS(l.Dir)))
		pruning := logtest.Open(t, dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength + 2})
		logtest.Must(t, pruning.Prune())
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		log := open(t, l, pruning.URL, archive.URL)
		log.patience = 4
		logtest.Must(t, log.Watch(ctx, Watch{
			Domains: []string{"test"}, Place: Place{From: new(uint64)}, Follow: true,
			Warn: func(err error) {
				if errors.Is(err, logclient.ErrPruned) {
					warnings.Add(1)
				}
			},
			Report: func(batch, _ uint64, _ []Sighting) error {
				if ctx.Err() == nil {
					first = batch
				}
				stop()
				return nil
			},
		}))
		return first
	}
	if first := firstBatch(t, 2); first != 0 {
		t.Errorf("with an archive that is briefly down, it began at batch %d", first)
	}
	if first := firstBatch(t, 1000); first != 2 {
		t.Errorf("with an archive that stays down, it began at batch %d", first)
	}
}

func TestAWatchSearchesAllThatASourceWithHolesHas(t *testing.T) {
	for _, refusal := range []int{http.StatusGone, http.StatusNotFound} {
		l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+6)...)
		source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			rest, _ := strings.CutPrefix(r.URL.Path, "/v1/batches/")
			if batch, ok := strings.CutSuffix(rest, "/bundles"); ok && slices.Contains([]string{"0", "2", "3", "4", "5"}, batch) || strings.Contains(rest, "/tile/") {
				w.WriteHeader(refusal)
			} else {
				l.Handler.ServeHTTP(w, r)
			}
		}))
		ctx, stop := context.WithCancel(t.Context())
		log, warnings := open(t, l, source), 0
		log.patience = 2
		var searched []uint64
		logtest.Must(t, log.Watch(ctx, Watch{
			Domains: []string{"test"}, Place: Place{From: new(uint64)}, Follow: true,
			Warn: func(error) {
				if warnings++; warnings > 20 {
					stop()
				}
			},
			Report: func(batch, _ uint64, _ []Sighting) error {
				if searched = append(searched, batch); batch >= 6 {
					stop()
				}
				return nil
			},
		}))
		if stop(); len(searched) < 2 || searched[0] != 1 || searched[1] != 6 {
			t.Errorf("with holes that get %d, it searched %v", refusal, searched)
		}
	}
}

// One source is an export that has only the live batches. The other lacks batch 0, and fails once.
func TestAWatchSkipsNothingForOneFailedCallAfterAHole(t *testing.T) {
	for _, blip := range []string{"1", "3"} {
		l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+6)...)
		source := func(refusal func(batch string) int) string {
			return logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				batch, _ := strings.CutSuffix(strings.TrimPrefix(r.URL.Path, "/v1/batches/"), "/bundles")
				if status := refusal(batch); status != 0 {
					w.WriteHeader(status)
				} else {
					l.Handler.ServeHTTP(w, r)
				}
			}))
		}
		export := source(func(batch string) int {
			if len(batch) == 1 && batch < "6" || strings.Contains(batch, "/tile/") {
				return http.StatusNotFound
			}
			return 0
		})
		var failed atomic.Bool
		archive := source(func(batch string) int {
			if batch == "0" {
				return http.StatusGone
			} else if batch == blip && !failed.Load() {
				return http.StatusBadGateway
			}
			return 0
		})
		ctx, stop := context.WithCancel(t.Context())
		log := open(t, l, export, archive)
		log.patience = 4
		var searched []uint64
		logtest.Must(t, log.Watch(ctx, Watch{
			Domains: []string{"test"}, Place: Place{From: new(uint64)}, Follow: true,
			Warn: func(err error) { // The archive is back after the first round that ends at its failure.
				if strings.Contains(err.Error(), "502") {
					failed.Store(true)
				}
			},
			Report: func(batch, _ uint64, _ []Sighting) error {
				if searched = append(searched, batch); batch >= 5 {
					stop()
				}
				return nil
			},
		}))
		if stop(); len(searched) < 5 || !slices.Equal(searched[:5], []uint64{1, 2, 3, 4, 5}) {
			t.Errorf("with a failure at batch %s, it searched %v", blip, searched)
		}
	}
}

func TestSkippedBatchesWaitForOneThatHasJustClosed(t *testing.T) {
	l := logtest.NewWithPeriod(t, time.Hour, 3, 3)
	log := open(t, l, logtest.Serve(t, l.Handler))
	latest, err := log.Latest(t.Context())
	logtest.Must(t, err)
	for late, want := range map[time.Duration]bool{-time.Minute: true, time.Minute: false, 20 * time.Minute: true} {
		log.policy.Start = log.policy.Start.Add(time.Since(log.policy.Close(2)) - late)
		w := Watch{matcher: newMatcher(nil), Place: Place{From: new(uint64(2)), Skipped: []uint64{0}}, Report: func(uint64, uint64, []Sighting) error { return nil }}
		logtest.Must(t, log.retrySkipped(t.Context(), &w, latest))
		if tried := !w.triedAt.IsZero(); tried != want {
			t.Errorf("%v after the close, it tries them: %t", late, tried)
		}
	}
}

// The source is a mirror that is still copying its history.
func TestAWatchComesBackForWhatItSkipped(t *testing.T) {
	for _, refusal := range []int{http.StatusServiceUnavailable, http.StatusNotFound, http.StatusGone} {
		t.Run(http.StatusText(refusal), func(t *testing.T) {
			t.Parallel()
			l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+3)...)
			var copied atomic.Bool
			source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				batch, _ := strings.CutSuffix(strings.TrimPrefix(r.URL.Path, "/v1/batches/"), "/bundles")
				if batch == "1" || !copied.Load() && (batch == "0" || batch == "2") || strings.Contains(batch, "/tile/") {
					w.WriteHeader(refusal)
				} else {
					l.Handler.ServeHTTP(w, r)
				}
			}))
			ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
			defer stop()
			log := open(t, l, source)
			log.patience = 2
			var late []uint64
			logtest.Must(t, log.Watch(ctx, Watch{
				Domains: []string{"test"}, Place: Place{From: new(uint64)}, Follow: true, Warn: func(error) {},
				Report: func(batch, newest uint64, found []Sighting) error {
					if batch == newest {
						copied.Store(true)
					} else if copied.Load() && len(found) > 0 {
						late = append(late, batch)
					}
					if len(late) == 2 {
						stop()
					}
					return nil
				},
			}))
			if slices.Sort(late); !slices.Equal(late, []uint64{0, 2}) {
				t.Errorf("it came back for %v", late)
			}
		})
	}
}

func TestEmptyBatchesAmongPrunedOnesCostNoNewWait(t *testing.T) {
	l := logtest.NewWithPeriod(t, time.Second, slices.Concat([]int{3, 0, 3, 0, 3}, slices.Repeat([]int{3}, logtest.WindowLength))...)
	pruning := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	logtest.Must(t, pruning.Prune())
	down := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	log, rounds := open(t, l, pruning.URL, down), 0
	log.patience = 3
	logtest.Must(t, log.Watch(ctx, Watch{
		Domains: []string{"test"}, Place: Place{From: new(uint64)}, Follow: true,
		Warn: func(err error) {
			if errors.Is(err, logclient.ErrPruned) {
				rounds++
			}
		},
		Report: func(_, _ uint64, found []Sighting) error {
			if len(found) > 0 {
				stop()
			}
			return nil
		},
	}))
	if want := log.patience + 2; rounds != want {
		t.Errorf("three pruned batches took %d rounds, want %d", rounds, want)
	}
}
