package origins_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

func TestAnOldCopyOfTheRequestsWithMoreCommitsIsNoticed(t *testing.T) {
	s, backup, refetched := varied(t), newDisks(0), newDisks(1)
	o := s.open(backup)
	for _, slice := range s.slices[:4] {
		logtest.Must(t, o.Append(0, slice))
	}
	logtest.Must(t, s.open(refetched).Append(0, s.slices...))
	mixed := disks{refetched[0], backup[1]}
	o = s.open(mixed)
	s.check(o)
	logtest.Must(t, o.Append(0, s.slices...))
	o = s.open(mixed)
	s.check(o)
	if last, _ := o.Last(); last != s.Number() {
		t.Errorf("once it is mended, it opens at slice %d", last)
	}
}

func TestALostOldestFileIsNotTakenForPruned(t *testing.T) {
	for table := range 2 {
		for _, batches := range []uint64{2, 12} { // before and after the first pruning
			s, d := newStory(t), newDisks(0)
			for batch := range batches {
				s.slice(s.fresh(3)...)
				s.close()
				logtest.Must(t, s.open(d).Append(batch-min(batch, 2), s.slices...))
			}
			s.open(d)
			names, _ := d[table].List()
			logtest.Must(t, d[table].Remove(names[0]))
			if _, err := origins.Open(s.Policy(), d[0], d[1]); !errors.Is(err, wal.ErrDamaged) {
				t.Errorf("table %d of %d batches opens with %v", table, batches, err)
			}
		}
	}
}
