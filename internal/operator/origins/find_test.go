package origins_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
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
	withEachSegmentSize(t, func(t *testing.T) {
		s, d := varied(t), newDisks(0)
		s.slice(s.fresh(5000)...) // for several buckets
		o := s.open(d)
		for s.Batch() < uint64(s.Policy().WindowLength) {
			s.close()
			logtest.Must(t, o.Append(s.Batch()-2, s.slices...))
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
		logtest.Must(t, o.Append(s.Batch(), s.slices...))
		f, err := o.FindOld(s.Policy(), it.ID)
		age := s.Time().Sub(s.Policy().Close(0))
		if found := len(f.Entries) > 0; err != nil || !found && age <= origins.Retention || found && age > origins.Retention+2*s.Policy().Period {
			t.Fatalf("after %v it has %+v: %v", age, f, err)
		}
	}
}

func TestARequestThatWasSkippedIsFoundOnceItIsFilled(t *testing.T) {
	withEachSegmentSize(t, func(t *testing.T) {
		s := varied(t)
		s.close()
		o := s.open(newDisks(0))
		for s.skip(o, 2); !o.Gap().IsEmpty(); {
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
		logtest.Must(t, o.Close())
		o = open(old)
		s.checkClosed(o)
		s.checkOld(o)
		logtest.Must(t, o.Close())
	}
}

func withEachSegmentSize(t *testing.T, test func(*testing.T)) {
	for _, size := range []uint64{256, 512, 8192} {
		origins.SetSegmentSize(t, size)
		t.Run(fmt.Sprint(size), test)
	}
}

// The files are those of the first release with slices, which had a key for each recent request, and a table for each old batch.
func TestAnIndexWithoutSegmentsIsOpened(t *testing.T) {
	withEachSegmentSize(t, func(t *testing.T) {
		s, dir := beforeSegments(t), t.TempDir()
		files, err := zip.OpenReader("testdata/57a8f0d8.zip")
		logtest.Must(t, err)
		logtest.Must(t, errors.Join(os.CopyFS(dir, files), files.Close()))
		for i := range 2 {
			o, err := origins.Open(s.Policy(), wal.Dir(dir+"/recent"), wal.Dir(dir+"/requests"))
			logtest.Must(t, err)
			if i == 0 {
				s.close()
				logtest.Must(t, o.Append(1, s.slices[s.Number()-1]))
			}
			s.checkOld(o)
			if f, err := o.Find(s.slices[7].Change.Records[1].ID); err != nil || !f.Granted || f.Grant.Slice != 8 {
				t.Errorf("a revocation is %+v: %v", f, err)
			}
			logtest.Must(t, o.Close())
		}
	})
}

func beforeSegments(t testing.TB) *story {
	s := varied(t)
	s.slice(s.fresh(600)...)
	return s
}

func TestAHeldRequestIsFoundThoughItWasEnteredAfterItsLifetime(t *testing.T) {
	s := newStory(t)
	o, it, late := s.open(newDisks(0)), s.fresh(1)[0], s.Policy().Lifetime+3
	for s.Batch() < late+2 {
		if s.Batch() == late {
			it.Held, it.Stamp = true, late
			s.slice(it)
		}
		s.close()
		logtest.Must(t, o.Append(s.Batch(), s.slices...))
	}
	for _, before := range []uint64{late, late + 1} {
		if entered, err := o.Entered(it.ID, before); err != nil || entered != (before > late) {
			t.Errorf("before batch %d: %t, %v", before, entered, err)
		}
	}
	if _, err := o.Entered(it.ID, late+3); !errors.Is(err, origins.ErrBehind) {
		t.Errorf("of a batch that it lacks it says %v", err)
	}
}
