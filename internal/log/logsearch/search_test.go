package logsearch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/wrong"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/verify"
)

func open(t *testing.T, l *logtest.Log, urls ...string) *Log {
	log, err := Open(l.Policy(), urls)
	logtest.Must(t, err)
	return log
}

func sightings(t *testing.T, log *Log, w Watch) (all []Sighting, err error) {
	w.Warn = func(err error) { t.Error(err) }
	w.Report = func(_, _ uint64, found []Sighting) error {
		all = append(all, found...)
		return nil
	}
	err = log.Watch(t.Context(), w)
	return all, err
}

func TestWhichNamesMatch(t *testing.T) {
	m := newMatcher([]string{"shop.example.test", "*.other.test"})
	for name, want := range map[string]bool{
		"shop.example.test": true, "a.b.shop.example.test": true, "*.shop.example.test": true, "*.example.test": true, "other.test": true,
		"example.test": false, "myshop.example.test": false, "www.example.test": false, "shop.example.test.evil.test": false,
	} {
		if m.matches(name) != want || want && !m.mayMatch([]byte(name)) {
			t.Errorf("%s: want a match: %t", name, want)
		}
	}
}

func TestWatchFindsWhatAPlainSearchDoes(t *testing.T) {
	l := logtest.New(t, 600, 0, 600, 300, 600, 600)
	liar := logtest.Serve(t, wrong.Mirror(l.Policy(), scenario.DroppedEntry, l.Handler))
	few := []string{"pages.test", l.Author.Site(0, 0).Names[0], l.Author.Site(5, 599).Names[0]}
	many := slices.Clone(few)
	for i := range 20 {
		many = append(many, fmt.Sprintf("unused-%d.test", i))
	}
	known := mtc.Hash(sha256.Sum256(l.Author.Site(5, 599).Key))
	for _, c := range []struct {
		domains []string
		from    *uint64
		first   uint64
	}{{few, nil, 2}, {many, new(uint64), 0}} {
		var want []string
		for n := c.first; n < l.Count(); n++ {
			w, _ := l.Window(n)
			head, _ := w.Batch(n)
			for i := range int(head.Size()) {
				name := l.Author.Site(n, i).Names[0]
				if slices.ContainsFunc(few, func(d string) bool { return strings.HasSuffix("."+name, "."+d) }) {
					want = append(want, fmt.Sprint(n, head.Start+uint64(i), name, n == 5 && i == 599))
				}
			}
		}
		found, err := sightings(t, open(t, l, liar, l.URL), Watch{Domains: c.domains, Keys: func() ([]Key, error) { return []Key{{Hash: known}}, nil }, Place: Place{From: c.from}})
		var got []string
		for _, s := range found {
			got = append(got, fmt.Sprint(s.Batch, s.Index, s.Names[0], s.KnownKey))
		}
		if err != nil || !slices.Equal(got, want) || len(got) < 10 {
			t.Errorf("from batch %d: error %v\n got %v\nwant %v", c.first, err, got, want)
		}
	}
	if _, err := sightings(t, open(t, l, liar), Watch{Domains: few}); err == nil {
		t.Error("a source hid an entry unnoticed")
	}
}

func TestWatchFollowsNewBatches(t *testing.T) {
	l := logtest.NewWithPeriod(t, time.Second, 300)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var batches []uint64
	err := open(t, l, l.URL).Watch(ctx, Watch{
		Domains: []string{"test"}, Follow: true, Warn: func(err error) { t.Error(err) },
		Report: func(batch, _ uint64, found []Sighting) error {
			if batches = append(batches, batch); len(found) != 300 || batch == 2 {
				stop()
			} else {
				l.Append(300, l.Policy().Members())
			}
			return nil
		},
	})
	if err != nil || !slices.Equal(batches, []uint64{0, 1, 2}) {
		t.Errorf("reported batches %v: %v", batches, err)
	}
}

func TestRebuild(t *testing.T) {
	l := logtest.New(t, 5, 700, 0, 256, 1)
	log, v := open(t, l, l.URL), verify.New(l.Policy())
	logtest.Must(t, v.Update(l.View()))
	for batch, i := range map[uint64]int{1: 699, 3: 100, 4: 0} {
		site := l.Author.Site(batch, i)
		der, err := log.Rebuild(t.Context(), Query{Key: site.Key})
		logtest.Must(t, errors.Join(err, v.Verify(der, site.Names[0], time.Now())))
	}
	key := l.Author.Site(1, 0).Key
	for want, q := range map[string]Query{
		"no entry in batches 1 to 4": {Key: l.Author.Site(0, 0).Key}, // it has expired
		"another name":               {Key: key, Name: "other.test"},
		"no entry in batches 3 to 3": {Key: key, Batch: new(uint64(3))},
		"not live":                   {Key: key, Batch: new(uint64(9))},
	} {
		if _, err := log.Rebuild(t.Context(), q); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAWatchThatFollowsGoesOnPastPrunedBatches(t *testing.T) {
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+2)...)
	pruning := logtest.Open(t, l.Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	logtest.Must(t, pruning.Prune())
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var warnings []string
	var first uint64
	logtest.Must(t, open(t, l, pruning.URL).Watch(ctx, Watch{
		Domains: []string{"test"}, Place: Place{From: new(uint64)}, Follow: true,
		Warn: func(err error) {
			if warnings = append(warnings, err.Error()); len(warnings) > 1 {
				stop()
			}
		},
		Report: func(batch, _ uint64, _ []Sighting) error {
			first = cmp.Or(first, batch)
			stop()
			return nil
		},
	}))
	if first != 2 || len(warnings) != 1 || !strings.Contains(warnings[0], "batches 0 to 1") {
		t.Errorf("it began at batch %d, and warned %q", first, warnings)
	}
}
