package fleet_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/fleet"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/window"
)

var (
	rate    = flag.Int("rate", 1500, "the entries a second of BenchmarkFollow")
	seconds = flag.Int("seconds", 45, "for how long it runs before its close, and after")
	earlier = flag.Int("earlier", 1, "the entries that its first batch has before that")
	stalled = flag.Int("stalled", 30, "its readers that stall, beside a third as many mirrors that are slow")
)

// A trail is when a log had which sizes, in order.
type trail struct {
	mu    sync.Mutex
	sizes []uint64
	times []time.Time
}

func (t *trail) note(size uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.sizes) == 0 || size > t.sizes[len(t.sizes)-1] {
		t.sizes, t.times = append(t.sizes, size), append(t.times, time.Now())
	}
}

// reached returns when the log first had a size, or zero.
func (t *trail) reached(size uint64) (at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i, _ := slices.BinarySearch(t.sizes, size); i < len(t.sizes) {
		return t.times[i]
	}
	return at
}

// poll notes each checkpoint of a mirror, which serves one only when it has all its entries.
func (t *trail) poll(ctx context.Context, url string) {
	client := &http.Client{Transport: new(http.Transport)}
	for etag := ""; pace.For(ctx, time.Second/5); {
		call, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+api.PathCheckpoint+"?wait=50", nil)
		call.Header.Set("If-None-Match", etag)
		if answer, err := client.Do(call); err == nil {
			var size uint64
			text, _ := io.ReadAll(answer.Body)
			_, _ = fmt.Sscan(string(text), new(string), &size)
			t.note(size)
			etag, _ = answer.Header.Get("ETag"), answer.Body.Close()
		}
	}
}

// watch notes the entries that a watch for 100,000 domains reports.
func (t *trail) watch(b *testing.B, log *logtest.Log, domains []string) {
	for i := len(domains); i < 100_000; i++ {
		domains = append(domains, fmt.Sprintf("watched-%d.test", i))
	}
	report := func(_ uint64, found []logsearch.Sighting) error {
		for _, s := range found {
			t.note(s.Index + 1)
		}
		return nil
	}
	search, _ := logsearch.Open(log.Policy(), nil)
	_ = search.Watch(b.Context(), logsearch.Watch{
		Domains: domains, Follow: true, Warn: func(err error) { b.Log(err) },
		ReportOpen: report, Report: func(n, _ uint64, found []logsearch.Sighting) error { return report(n, found) },
	})
}

// lags returns, sorted, how many seconds after its publication each reader had each slice.
func (t *trail) lags(b *testing.B, readers ...*trail) (lags []float64) {
	for _, reader := range readers {
		for i, size := range t.sizes {
			if !pace.Poll(b.Context(), time.Second/10, func() bool { return !reader.reached(size).IsZero() || time.Since(t.times[i]) > 5*time.Minute }) ||
				reader.reached(size).IsZero() {
				b.Fatalf("a reader never has entry %d", size-1)
			}
			lags = append(lags, reader.reached(size).Sub(t.times[i]).Seconds())
		}
	}
	slices.Sort(lags)
	return lags
}

// used returns the CPU-seconds of this process and of the mirrors, and the largest mirror's peak in MiB.
func used(f *fleet.Fleet) (own, mirrors float64, peak int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	for _, m := range f.Report().Mirrors {
		mirrors, peak = mirrors+m.CPU, max(peak, m.PeakRSSMiB)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), mirrors, peak
}

// BenchmarkFollow times each entry from its slice until real mirrors serve it, and until a watch reports it, across
// a close and with two operators down. It runs once. An entry takes 55 bytes of TMPDIR at each mirror.
func BenchmarkFollow(b *testing.B) {
	const signers = 0b111110
	log, f := start(b, window.Format3, 5, logserver.Limits{},
		scenario.MirrorGroup{Kind: scenario.MirrorStalled, Count: *stalled}, scenario.MirrorGroup{Kind: scenario.MirrorSlow, Count: *stalled / 3})
	log.Append(50_000, signers) // for the stalled to ask for
	var readers sync.WaitGroup
	b.Cleanup(readers.Wait)
	var copies []*trail
	for _, m := range f.Report().Mirrors {
		if t := new(trail); strings.HasPrefix(m.Name, string(scenario.MirrorCurrent)) {
			copies = append(copies, t)
			readers.Go(func() { t.poll(b.Context(), m.URL) })
		}
	}
	lastOfEach := []string{log.Author.Site(1, *earlier-1).Names[0]}
	for end := *rate; end <= *seconds**rate; end += *rate {
		lastOfEach = append(lastOfEach, log.Author.Site(1, *earlier+end-1).Names[0], log.Author.Site(2, end-1).Names[0])
	}
	var first, published, watched trail
	plan := log.Plan(*earlier + *seconds**rate)
	first.note(plan.Grow(*earlier, signers).Size)
	readers.Go(func() { watched.watch(b, log, lastOfEach) })
	b.Logf("the mirrors caught up in %.1f s, and the watch in %.1f s", slices.Max(first.lags(b, copies...)), first.lags(b, &watched)[0])

	ownBefore, mirrorsBefore, _ := used(f)
	ticks := time.Tick(time.Second)
	for _, size := range []int{*earlier, 0} {
		if size == 0 {
			plan.Close(signers)
			plan = log.Plan(*seconds * *rate)
		}
		for range *seconds {
			<-ticks
			size += *rate
			published.note(plan.Grow(size, signers).Size)
		}
	}
	lags, watchLags := published.lags(b, copies...), published.lags(b, &watched)
	own, theirs, peak := used(f)
	logtest.Must(b, f.Err())
	length := float64(2 * *seconds)
	for unit, value := range map[string]float64{
		"ns/op": 0, "p50-s": lags[len(lags)/2], "p99-s": lags[len(lags)*99/100], "max-s": slices.Max(lags), "watch-max-s": slices.Max(watchLags),
		"peak-MiB": float64(peak), "millicores/mirror": 1000 * (theirs - mirrorsBefore) / length / float64(len(f.Report().Mirrors)),
		"millicores/sources": 1000 * (own - ownBefore) / length, // which also sign the slices, poll the mirrors and watch
	} {
		b.ReportMetric(value, unit)
	}
}
