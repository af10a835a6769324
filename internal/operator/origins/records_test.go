package origins_test

import (
	"bytes"
	"errors"
	"runtime"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// scattered returns origins that have only on disk more tiles than they keep in memory, and their records, each in another tile than the last.
func scattered(t testing.TB) (_ *origins.Origins, records []apply.Record) {
	const tiles = 256
	s, recent, requests := newStory(t), wal.Dir(t.TempDir()), wal.Dir(t.TempDir())
	for range tiles {
		s.slice(s.fresh(bundle.Width)...)
	}
	o, err := origins.Open(s.Policy(), recent, requests)
	logtest.Must(t, err)
	logtest.Must(t, o.Append(0, s.slices...))
	logtest.Must(t, o.Close())
	o, err = origins.Open(s.Policy(), recent, requests)
	logtest.Must(t, err)
	t.Cleanup(func() { logtest.Must(t, o.Close()) })
	for i := range 8 * tiles {
		records = append(records, s.slices[i%tiles].Change.Records[i%bundle.Width])
	}
	return o, records
}

// After a close, owners ask for their compact certificates in any order.
func TestAnOldRecordCostsNoTileOfGarbageAndOutlastsItsTile(t *testing.T) {
	o, records := scattered(t)
	found := make([]apply.Record, len(records))
	read := func(first, step int) {
		for i := first; i < len(records); i += step {
			var err error
			if found[i], err = o.FoundRequest(records[i].Index); err != nil {
				t.Error(err)
			}
		}
	}
	var before, after runtime.MemStats
	read(0, 1)
	runtime.ReadMemStats(&before)
	read(0, 1)
	runtime.ReadMemStats(&after)
	tile := uint64(len(apply.MarshalRecords(records[:bundle.Width])))
	if each := (after.TotalAlloc - before.TotalAlloc) / uint64(len(records)); each > tile/2 {
		t.Errorf("each record took %d bytes, and a tile has %d", each, tile)
	}

	var readers sync.WaitGroup
	for first := range 4 {
		readers.Go(func() { read(first, 4) })
	}
	if readers.Wait(); !bytes.Equal(apply.MarshalRecords(found), apply.MarshalRecords(records)) {
		t.Error("the records are not as they were stored")
	}
}

func BenchmarkOldRecord(b *testing.B) {
	o, records := scattered(b)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		_, err := o.FoundRequest(records[i%len(records)].Index)
		logtest.Must(b, err)
	}
}

// The buffers are shared by all the origins of a process.
func TestNoRecordComesFromOtherOrigins(t *testing.T) {
	open := func(sites int) (*origins.Origins, apply.Record) {
		s, recent, requests := newStory(t), wal.Dir(t.TempDir()), wal.Dir(t.TempDir())
		s.sites = sites
		s.slice(s.fresh(bundle.Width)...)
		o, err := origins.Open(s.Policy(), recent, requests)
		logtest.Must(t, err)
		logtest.Must(t, errors.Join(o.Append(0, s.slices...), o.Close()))
		o, err = origins.Open(s.Policy(), recent, requests)
		logtest.Must(t, err)
		t.Cleanup(func() { logtest.Must(t, o.Close()) })
		return o, s.slices[0].Change.Records[9]
	}
	one, first := open(0)
	other, second := open(1000)
	for _, c := range []struct {
		*origins.Origins
		want apply.Record
	}{{one, first}, {other, second}} {
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for range 5000 {
					if got, err := c.FoundRequest(c.want.Index); err != nil || got.ID != c.want.ID {
						t.Errorf("got the request %v, %v; want %v", got.ID, err, c.want.ID)
						return
					}
				}
			})
		}
		readers.Wait()
	}
}
