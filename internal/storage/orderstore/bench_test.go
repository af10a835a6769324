package orderstore

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func random(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

// versionsOf returns those that an order of one name goes through, at its front door or at another operator.
func versionsOf(serial int, own bool) (versions []*order.Order) {
	o := order.Order{ID: mtc.Hash(random(32)), Results: make([]order.Result, 1)}
	o.Terms = order.Terms{Account: random(91), Salt: random(58), Names: []string{fmt.Sprintf("www.site%d.test", serial)}}
	unsent := random(2500) // about the mean of scenarios/reissue.toml
	save := func() { versions = append(versions, new(o)) }
	if own {
		for o.Owner = rand.Text(); len(versions) <= int(order.Valid); save() {
			o.Authzs = []order.Authz{{State: order.State(len(versions)), At: time.Now().Unix()}}
		}
		o.Unsent = unsent
	}
	o.Results = []order.Result{{Tried: true, Verdict: request.Verdict{Checked: time.Now().Unix()}}}
	save()
	o.KeyHash, o.Passes, o.Stamped = o.ID, random(112), true
	if save(); own {
		o.Unsent = nil
		save()
	}
	return versions
}

const together = 200

// feeder returns a function that takes some more orders through a store, as at the front door of three in ten.
func feeder(b *testing.B, s *Store) func() {
	const unsent, unshrunk = 900, 7500
	var last []*order.Order // versions, which come with the entry
	s.HasEntry = func(uint64, mtc.Hash, mtc.Hash) bool { return true }
	n := 0
	return func() {
		var steps [6][]*order.Order
		for end := n + together; n < end; n++ {
			versions := versionsOf(n, n%10 < 3)
			if end := len(versions) - 1; versions[end].IsOwn() {
				versions, last = versions[:end], append(last, versions[end])
			}
			for i, o := range versions {
				steps[i] = append(steps[i], o)
			}
		}
		if due := len(last) - unsent; due > 0 {
			steps[0], last = append(steps[0], last[:due]...), last[due:]
		}
		for _, r := range s.shrinker.queue[:max(0, len(s.shrinker.queue)-unshrunk)] {
			r.due = time.Time{}
		}
		for i := range s.cache {
			s.cache[i].began = time.Time{}
		}
		for _, orders := range steps {
			must(b, s.Commit(orders, nil))
		}
	}
}

// BenchmarkRestart opens a roomy store after b.N orders: try -benchtime 300000x.
// The crash comes at the worst moment: when the map's memory is full, and has yet to be written to a table.
func BenchmarkRestart(b *testing.B) {
	small, _ := open(b, b.TempDir())
	small.Close()
	options := small.Options
	options.Roomy = true
	s, _, err := Open(options)
	must(b, err)
	feed := feeder(b, s)
	for range b.N / together {
		feed()
	}
	newestLog := func() string {
		logs, _ := filepath.Glob(filepath.Join(s.Dir, "*.log"))
		return slices.Max(logs)
	}
	for before := newestLog(); newestLog() == before; {
		feed()
	}
	s.db.Load().Freeze()
	s.Close()
	b.ReportMetric(float64(sizeOf(b, s.Dir)>>20), "MiB-on-disk")
	began := time.Now()
	s, _, err = Open(options)
	must(b, err)
	b.ReportMetric(time.Since(began).Seconds(), "s/start")
	s.Close()
}

// BenchmarkOrders has them all in one batch. Run it with -benchtime 5400000x for an hour at 1,500 a second.
func BenchmarkOrders(b *testing.B) {
	before := bytesWritten()
	s, _ := open(b, b.TempDir())
	feed := feeder(b, s)
	for first := 0; first < b.N; first += together {
		feed()
	}
	b.StopTimer()
	b.ReportMetric(float64(bytesWritten()-before)/float64(b.N), "written-B/op")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	s.Close()
	began := time.Now()
	open(b, s.Dir)
	b.ReportMetric(time.Since(began).Seconds(), "s/start")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB-of-heap")
	b.ReportMetric(float64(sizeOf(b, s.Dir)/b.N), "disk-B/op")
}

func bytesWritten() int64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return u.Oublock * 512
}
