package history_test

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/policy"
)

var made = flag.String("history", "", "a directory that `lantern-lab history` has written")

// BenchmarkHistory reads a large log at random, so that no cache of entries helps.
func BenchmarkHistory(b *testing.B) {
	if *made == "" {
		b.Skip("it needs -history")
	}
	text, err := os.ReadFile(filepath.Join(*made, "policy.toml"))
	logtest.Must(b, err)
	p, err := policy.Parse(text)
	logtest.Must(b, err)
	var s *logstore.Store
	quiet, heap := slog.New(slog.DiscardHandler), logtest.LiveHeap()
	each := func(name string, f func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				logtest.Must(b, f())
			}
			b.ReportMetric(float64(logtest.LiveHeap()-heap)/(1<<20), "heap-MiB")
		})
	}
	open := func() (err error) {
		s, err = logstore.Open(filepath.Join(*made, "log"), p, logstore.Config{}, quiet)
		return err
	}
	logtest.Must(b, open())
	each("open", open)
	w := s.Latest()
	for i, head := range w.Batches { // Each batch's first reader checks its outline.
		_, _, _, err := s.Prove(w.First()+uint64(i), head.Start)
		logtest.Must(b, err)
	}
	pick := func() (batch, index uint64) {
		i := rand.N(len(w.Batches))
		return w.First() + uint64(i), w.Batches[i].Start + rand.N(w.Batches[i].Size())
	}
	each("prove", func() error { _, _, _, err := s.Prove(pick()); return err })
	each("tile", func() error {
		_, index := pick()
		_, err := s.EntryTile(min(index, w.Size-bundle.Width)/bundle.Width, bundle.Width)
		return err
	})
	b.Run("name", func(b *testing.B) {
		x, err := nameindex.Open(filepath.Join(*made, nameindex.Folder), true, s, quiet)
		logtest.Must(b, err)
		go func() { _ = x.Run(b.Context()) }()
		pace.Poll(b.Context(), time.Second, func() bool { _, ok := x.Bundles(w.First(), w.Batches[0], "a.test"); return ok })
		read := 0
		for b.Loop() {
			_, index := pick()
			e, err := s.Entry(index)
			logtest.Must(b, err)
			for i, head := range w.Batches {
				bundles, _ := x.Bundles(w.First()+uint64(i), head, e.Names[0])
				for _, n := range bundles {
					_, err := s.Entry(head.Start + uint64(n)*bundle.Width)
					logtest.Must(b, err)
				}
				read += len(bundles)
			}
		}
		b.ReportMetric(float64(read)/float64(b.N), "bundles/op")
	})
}
