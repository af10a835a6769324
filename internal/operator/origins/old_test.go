package origins_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/request"
)

// checkOld looks up one request in ten, those with several entries, and one that has none.
func (s *story) checkOld(o *origins.Origins) {
	s.Helper()
	s.entries[request.ID{}] = nil
	for id, want := range s.entries {
		if len(want) == 1 && want[0]%10 > 0 {
			continue
		}
		got, err := o.FindOld(s.Policy(), id)
		same := func(e origins.Entry, index uint64) bool {
			head := s.windows[e.Batch].Head()
			return e.Index == index && head.Start <= index && index < head.End && e.Door == 1+int(index%7) && e.Validators == s.Policy().Members()
		}
		if err != nil || !slices.EqualFunc(got.Entries, want, same) {
			s.Fatalf("a request with the entries %v has %+v: %v", want, got, err)
		}
	}
}

func TestARequestIsFoundForAsLongAsItsCertificateLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, d := varied(t), newDisks(0)
		s.slice(s.fresh(5000)...) // for several buckets
		o := s.open(d)
		go func() { _ = o.Run(t.Context()) }()
		for s.Batch() < uint64(s.Policy().WindowLength) {
			s.close()
			logtest.Must(t, o.Append(s.Batch()-2, s.slices...))
			synctest.Wait()
			s.checkOld(o)
		}
		s.checkOld(s.open(d))
	})
}

func TestARequestIsFoundForAWeekThoughItsCertificateExpiresSooner(t *testing.T) {
	s := newStory(t)
	s.Policy().Period = 2 * time.Hour
	o, it := s.open(newDisks(0)), s.fresh(1)[0]
	for s.slice(it); s.Batch() < 100; {
		s.close()
		logtest.Must(t, errors.Join(o.Append(s.Batch(), s.slices...), o.MakeTables(t.Context())))
		f, err := o.FindOld(s.Policy(), it.ID)
		age := s.Time().Sub(s.Policy().Close(0))
		if found := len(f.Entries) > 0; err != nil || !found && age <= origins.Retention || found && age > origins.Retention+2*s.Policy().Period {
			t.Fatalf("after %v it has %+v: %v", age, f, err)
		}
	}
}

func TestARequestThatWasSkippedIsFoundOnceItIsFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := varied(t)
		s.close()
		o := s.open(newDisks(0))
		go func() { _ = o.Run(t.Context()) }()
		for s.skip(o, 2); !o.Gap().IsEmpty(); synctest.Wait() {
			if f, err := o.FindOld(s.Policy(), s.entered(0)[0].ID); !errors.Is(err, origins.ErrGap) {
				t.Fatalf("in %+v it says %+v: %v", o.Gap(), f, err)
			}
			logtest.Must(t, s.fill(o, 300))
		}
		s.checkOld(o)
	})
}

func TestRequestsThatAreOlderThanRecentAreMadeAgain(t *testing.T) {
	s := varied(t)
	s.close()
	for _, kept := range []int{0, 3, 6} { // slices in the old copy
		recent, requests, old := t.TempDir(), t.TempDir(), t.TempDir()
		open := func(requests string) *origins.Origins {
			o, err := origins.Open(s.Policy(), wal.Dir(recent), wal.Dir(requests))
			logtest.Must(t, err)
			return o
		}
		o := open(requests)
		logtest.Must(t, errors.Join(o.Append(0, s.slices[:kept]...), os.CopyFS(old, os.DirFS(requests)), o.Append(0, s.slices...), o.Close()))
		if err := origins.Inspect(s.Policy(), recent, old, func(*origins.Origins) error { return nil }); !errors.Is(err, wal.ErrDamaged) {
			t.Errorf("an inspection gives %v", err)
		}
		o = open(old)
		if last, _ := o.Last(); last != 0 {
			t.Fatalf("it claims slice %d, with the requests of %d", last, kept)
		}
		for s.skip(o, 2); !o.Gap().IsEmpty(); {
			logtest.Must(t, s.fill(o, 300))
		}
		logtest.Must(t, errors.Join(o.MakeTables(t.Context()), o.Close()))
		o = open(old)
		s.checkClosed(o)
		s.checkOld(o)
		logtest.Must(t, o.Close())
	}
}

func BenchmarkOld(b *testing.B) {
	s := newStory(b)
	for range 50 {
		s.slice(s.fresh(5000)...)
	}
	s.close()
	var o *origins.Origins
	dir := b.TempDir
	b.Run("table", func(b *testing.B) {
		for range b.N {
			b.StopTimer()
			var err error
			o, err = origins.Open(s.Policy(), wal.Dir(dir()), wal.Dir(dir()))
			logtest.Must(b, errors.Join(err, o.Append(1, s.slices...)))
			b.StartTimer()
			logtest.Must(b, o.MakeTables(b.Context()))
		}
	})
	b.Run("request of", func(b *testing.B) {
		for i := range uint64(b.N) {
			_, err := o.RequestOf(256 + i*101%250_000)
			logtest.Must(b, err)
		}
	})
	b.Run("may repeat", func(b *testing.B) {
		for i := range uint64(b.N) {
			o.MayRepeat(256 + i*101%250_000)
		}
	})
	b.Run("miss", func(b *testing.B) {
		for i := range b.N {
			_, err := o.FindOld(s.Policy(), request.ID{9: byte(i)})
			logtest.Must(b, err)
		}
	})
}
