package logsearch

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

func TestWatchSearchesTheOpenBatch(t *testing.T) {
	for _, closed := range [][]int{nil, {300}} {
		logtest.EachDense(t, closed, func(t *testing.T, l *logtest.Log) {
			s := l.Grow(2500, logtest.Everyone)
			var found []Sighting
			_, err := sightings(t, open(t, l), Watch{Domains: []string{"test"}, ReportOpen: func(_ uint64, more []Sighting) error {
				found = append(found, more...)
				return nil
			}})
			if err != nil || len(found) != 2500 || found[2499].Index != s.Size-1 || found[0].Batch != s.Batch {
				t.Errorf("found %d: %v", len(found), err)
			}
		})
	}
}

func TestAKeysNewestCertificateMayBeOfTheOpenBatch(t *testing.T) {
	for closed := range 2 {
		l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-time.Duration(closed) * time.Hour).Truncate(time.Second), Instant: true})
		site := l.Author.Site(9, 0)
		site.Validators = 0b111110
		l.Author.Sites = func(_ uint64, i int) (history.Site, bool) { return site, i == 2 }
		for range closed {
			l.Append(3, logtest.Everyone)
		}
		l.Grow(300, logtest.Everyone)
		log := open(t, l)
		if der, err := log.Rebuild(t.Context(), Query{Key: site.Key}); err != nil || !bytes.Equal(der, l.Instant(2)) {
			t.Errorf("after %d batches it is not rebuilt: %v", closed, err)
		}
		l.Grow(301, logtest.Everyone&^0b10)
		if _, err := log.Rebuild(t.Context(), Query{Key: site.Key, Batch: new(uint64(closed))}); err == nil || !strings.Contains(err.Error(), "after the close") {
			t.Errorf("without one of its validators: %v", err)
		}
		found, err := log.Newest(t.Context(), [][]byte{site.Key, l.Author.Site(9, 1).Key})
		logtest.Must(t, err)
		if c, err := mtc.ParseCertificate(found[0]); err != nil || c.Index != l.Shown().Start+2 || found[1] != nil {
			t.Errorf("after %d batches it is not the newest: %v", closed, err)
		}
	}
}

func TestAWatchThatFollowsReportsEachEntryOnce(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(time.Hour).Truncate(time.Second), Period: time.Second, Instant: true})
	var mu sync.Mutex
	var indexes []uint64
	note := func(_ uint64, found []Sighting) error {
		mu.Lock()
		defer mu.Unlock()
		for _, s := range found {
			indexes = append(indexes, s.Index)
		}
		return nil
	}
	await := func(count int, end uint64) {
		logtest.Eventually(t, "the last entry is reported", func() bool {
			mu.Lock()
			defer mu.Unlock()
			done := slices.Contains(indexes, end-1)
			if done && len(indexes) != count {
				t.Errorf("%d reports of %d entries", len(indexes), count)
			}
			return done
		})
	}
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() {
		_ = open(t, l).Watch(ctx, Watch{
			Domains: []string{"test"}, Follow: true, Warn: func(err error) { t.Error(err) },
			ReportOpen: note, Report: func(n, _ uint64, found []Sighting) error { return note(n, found) },
		})
	})
	await(3, l.Grow(3, logtest.Everyone).Size)
	await(300, l.Grow(300, logtest.Everyone).Size)
	await(900, l.Append(900, logtest.Everyone).Size)
	await(902, l.Grow(2, logtest.Everyone).Size)
}

// Five operators have a certificate's slice before its owner does, and two of those may lie.
func TestTwoLiarsAndTwoThatLagHideNoKeysCertificate(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-time.Hour).Truncate(time.Second), Instant: true})
	l.Append(3, logtest.Everyone)
	sources := []string{l.Fork().URL, l.Fork().URL, l.Fork().URL, l.Fork().URL, l.URL}
	l.Grow(5, logtest.Everyone)
	log, err := OpenWith(l.Policy(), sources, nil)
	logtest.Must(t, err)
	for range 40 { // It asks in a random order.
		if found, err := log.Newest(t.Context(), [][]byte{l.Author.Site(1, 2).Key}); err != nil || found[0] == nil {
			t.Fatalf("the key is said to have none: %v", err)
		}
	}
}

func TestRebuildGivesNoOlderCertificateWhileAValidatorLags(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-time.Hour).Truncate(time.Second), Instant: true})
	site := l.Author.Site(9, 0)
	site.Validators = 0b111110
	other := site
	other.Names = []string{"other.test"}
	l.Author.Sites = func(batch uint64, i int) (history.Site, bool) {
		if i == 1 {
			return other, batch == 0
		}
		return site, i == 2
	}
	l.Append(3, logtest.Everyone)
	l.Grow(300, logtest.Everyone&^0b10)
	log := open(t, l)
	if _, err := log.Rebuild(t.Context(), Query{Key: site.Key}); err == nil || !strings.Contains(err.Error(), "after the close") {
		t.Errorf("it ends with %v", err)
	}
	all := site
	all.Validators = l.Policy().Members()
	twice := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Truncate(time.Second), Instant: true})
	twice.Author.Sites = func(_ uint64, i int) (history.Site, bool) { return []history.Site{all, site}[i%2], i < 2 }
	twice.Grow(3, logtest.Everyone&^0b10)
	if _, err := open(t, twice).Rebuild(t.Context(), Query{Key: site.Key}); err == nil || !strings.Contains(err.Error(), "after the close") {
		t.Errorf("beside an older one of the open batch, it ends with %v", err)
	}
	for _, q := range []Query{{Key: site.Key, Name: "other.test"}, {Key: site.Key, Batch: new(uint64(0))}} {
		if _, err := log.Rebuild(t.Context(), q); err != nil {
			t.Errorf("an entry that was not asked for is in the way: %v", err)
		}
	}
}

func TestRebuildTakesFromAnOperatorWhatTheNewestSliceCannotProve(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Truncate(time.Second), Instant: true})
	site := l.Author.Site(9, 0)
	site.Validators = 0b111110
	l.Author.Sites = func(_ uint64, i int) (history.Site, bool) { return site, i == 2 }
	l.Grow(300, logtest.Everyone)
	own, anothers := l.Instant(2), l.Instant(3)
	l.Grow(301, logtest.Everyone&^0b10)
	forged := bytes.Clone(own)
	forged[len(forged)-1]++
	target, err := url.Parse(l.URL)
	logtest.Must(t, err)
	for _, told := range [][]byte{own, anothers, forged} {
		mux := http.NewServeMux()
		mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
		mux.HandleFunc(api.PathOrigins+"/", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(api.Origin{}) })
		mux.HandleFunc(api.PathRequests+"/", func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(api.Status{State: api.Included, Certificate: told})
		})
		operator := httptest.NewServer(mux)
		defer operator.Close()
		log, err := OpenWith(l.Policy(), []string{operator.URL}, nil)
		logtest.Must(t, err)
		if der, err := log.Rebuild(t.Context(), Query{Key: site.Key}); (err == nil) != bytes.Equal(told, own) || err == nil && !bytes.Equal(der, own) {
			t.Errorf("told its own: %t, and it ends with %v", bytes.Equal(told, own), err)
		}
	}
}
