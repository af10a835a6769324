package orderstore

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

func TestADoorWritesItsOrdersTermsOnceIfTheLogTakesIt(t *testing.T) {
	for _, hasEntry := range []bool{true, false} {
		s, _ := open(t, t.TempDir())
		versions := versionsOf(1, true)
		finalized, settled := versions[len(versions)-3], versions[len(versions)-1]
		finalized.KeyHash = settled.KeyHash
		s.HasEntry = func(uint64, mtc.Hash, mtc.Hash) bool { return hasEntry }
		s.Entered = func(mtc.Hash, uint64) (*order.Order, error) { return settled, nil }
		for _, o := range versions[:len(versions)-1] {
			must(t, s.put(o))
			if got, err := s.uncached(o.ID); err != nil || !bytes.Equal(got.Append(nil, nil), o.Append(nil, nil)) {
				t.Fatalf("%+v was stored as %+v: %v", o, got, err)
			}
		}
		stored, err := s.db.Load().Get(shelf(0).key(orderKind, settled.ID[:]))
		if first := versions[0].Append(nil, nil); err != nil || !bytes.HasPrefix(stored[4:], first) {
			t.Errorf("its finalize wrote it anew: %v", err)
		}
		must(t, s.put(settled))
		got, err := s.uncached(settled.ID)
		marks, unread := s.scan(unsentKind, nil, 0, -1)
		if errors.Join(err, unread) != nil || got.Shrunk != hasEntry || !got.IsReady() || len(got.Unsent)+len(marks) > 0 || s.IsShrinking() == hasEntry {
			t.Errorf("with an entry: %v; it is %+v, with %d marks: %v", hasEntry, got, len(marks), errors.Join(err, unread))
		}
	}
}

// An endorser refuses to mend an order under a stamp before its own, and a liar chooses that of its own entry.
func TestALaterEntryDoesNotMoveAShrunkOrdersStampOn(t *testing.T) {
	for _, logged := range []uint64{2, 3, 4} {
		s, _ := open(t, t.TempDir())
		o := full()
		o.Stamp, o.Stamped = 3, true
		s.HasEntry = func(uint64, mtc.Hash, mtc.Hash) bool { return true }
		s.Entered = func(mtc.Hash, uint64) (*order.Order, error) {
			return &order.Order{Terms: o.Terms, KeyHash: o.KeyHash, Stamp: logged}, nil
		}
		must(t, s.put(o))
		s.shrinker.queue[0].due = time.Time{}
		must(t, s.put())
		if got, err := s.uncached(o.ID); err != nil || !got.Shrunk || got.Stamp != min(3, logged) {
			t.Errorf("with the stamp %d in the log, it is %+v: %v", logged, got, err)
		}
	}
}
