package fleet_test

import (
	"flag"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/fleet"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

var (
	mirrors = flag.Int("mirrors", 300, "the mirror processes that are timed")
	entries = flag.Int("entries", 250_000, "the size of BenchmarkSpread's batches")
)

// BenchmarkSpread times a batch from its publication until the last of many real
// mirrors serves it. Each batch takes 4.5 GB of TMPDIR, so give -benchtime 3x.
func BenchmarkSpread(b *testing.B) {
	b.Run("default", func(b *testing.B) { spread(b, 7, logserver.Limits{}) })
	b.Run("two-down", func(b *testing.B) { spread(b, 5, logserver.Limits{}) })
	b.Run("no-rush", func(b *testing.B) { spread(b, 7, logserver.Limits{MiBPerSecond: 128}) })
}

// start has so many operators' read interfaces, over one store, feed the mirrors.
func start(b *testing.B, format window.Format, up int, limits logserver.Limits, others ...scenario.MirrorGroup) (*logtest.Log, *fleet.Fleet) {
	template := policy.Policy{Start: time.Now().Truncate(time.Second), Instant: format == window.Format3}
	muxes := make([]*http.ServeMux, 7)
	for i := range muxes {
		muxes[i] = http.NewServeMux()
		template.Operators = append(template.Operators, policy.Operator{URL: logtest.Serve(b, apart(muxes[i]))})
	}
	p, keys := policytest.New(template, len(muxes))
	log := &logtest.Log{Copy: logtest.NewCopy(b, p, logstore.Config{}), Author: &history.Author{Policy: p, Keys: keys, Format: format}}
	for _, mux := range muxes[:up] {
		mux.Handle("/", logserver.New(log.Store, limits, logtest.Logger(b)))
	}

	o := fleet.Options{Policy: p, Dir: b.TempDir(), PolicyPath: filepath.Join(b.TempDir(), "policy.toml")}
	o.Groups = append(others, scenario.MirrorGroup{Kind: scenario.MirrorCurrent, Count: *mirrors})
	logtest.Must(b, os.WriteFile(o.PolicyPath, p.Marshal(), 0o644))
	var err error
	o.Lantern, err = process.Find(b.Context(), "lantern", b.TempDir())
	logtest.Must(b, err)
	f, err := fleet.Start(o)
	logtest.Must(b, err)
	b.Cleanup(f.Close)
	return log, f
}

func spread(b *testing.B, up int, limits logserver.Limits) {
	log, f := start(b, window.Format2, up, limits)
	publish := func(size int) (newest fleet.Spread) {
		n := log.Append(size, logtest.Everyone).Number
		logtest.Eventually(b, "all mirrors have the batch", func() bool {
			time.Sleep(time.Second)
			spreads := f.Report().Spreads
			if len(spreads) > 0 {
				newest = spreads[len(spreads)-1]
			}
			return newest.Batch == n && newest.Mirrors == *mirrors
		})
		return newest
	}
	publish(0) // which waits for them to start
	cpu := func() (seconds float64) {
		for _, m := range f.Report().Mirrors {
			seconds += m.CPU
		}
		return seconds
	}
	before, worst := cpu(), 0.0
	for b.Loop() {
		time.Sleep(5 * time.Second) // so that no batch gains from the last one's rush
		s := publish(*entries)
		b.Logf("batch %d: the median mirror had it after %.1f s, and the last after %.1f s", s.Batch, s.Median, s.Last)
		worst = max(worst, s.Last)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((cpu()-before)/float64(b.N), "mirror-cpu-s/op")
	b.ReportMetric(worst, "s-to-last")
}

// apart gives each connection an address of its own, as if from another machine.
func apart(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n := crc32.ChecksumIEEE([]byte(r.RemoteAddr))
		r.RemoteAddr = fmt.Sprintf("127.%d.%d.%d:1", byte(n), byte(n>>8), byte(n>>16))
		h.ServeHTTP(w, r)
	})
}
