package archive

import (
	"errors"
	"log/slog"
	"os"

	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// ReaderOf returns a Reader of an archive's folder, which may be in use, as of a window. It mends no damage.
func ReaderOf(dir string, log *logstore.Store, w *window.Window) *Reader {
	o := Options{Policy: log.Policy(), Log: log, Dir: dir, Logger: slog.New(slog.DiscardHandler)}
	return (&Archive{Options: o, gaps: map[uint64]*gap{}, next: w.Number + 1, dated: true}).NewReader()
}

// Reentered returns the indexes of each request that has several entries in a window, and the batches whose lists it could not read.
func (r *Reader) Reentered(w *window.Window) (groups [][]uint64, unread []uint64, _ error) {
	for n := w.First(); n < End(w); n++ {
		ids, err := r.enteredLate(n)
		if errors.Is(err, ErrDamaged) {
			r.Close()
			err = r.archive.failedToRead(n, err)
		}
		for i := 0; i < len(ids) && err == nil; i++ {
			var results []Result
			_, results, err = r.FindThrough(ids[i], n)
			if indexes := Indexes(w, results); len(indexes) > 1 {
				groups = append(groups, indexes)
			}
		}
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrNotYet) || errors.Is(err, ErrGone) {
			unread = append(unread, n)
		} else if err != nil {
			return nil, nil, err
		}
	}
	return groups, unread, nil
}

// Indexes returns the indexes of the entries among some results, as far as a window has their batches.
func Indexes(w *window.Window, results []Result) (indexes []uint64) {
	for _, result := range results {
		if head, live := w.Batch(result.Batch); live && result.State == tally.Included {
			indexes = append(indexes, head.Start+result.Entry)
		}
	}
	return indexes
}

// enteredLate returns the requests that list n includes after their first chance.
// They are at its front.
func (r *Reader) enteredLate(n uint64) (ids []request.ID, _ error) {
	f, err := r.open(n)
	if err != nil {
		return nil, err
	}
	for number := range f.pages {
		page, err := r.readPage(f, number)
		if err != nil {
			return nil, err
		}
		for line := range page.Len() {
			switch o := page.Outcome(line); {
			case o.FirstChance:
				return ids, nil
			case o.State == tally.Included:
				ids = append(ids, o.ID)
			}
		}
	}
	return ids, nil
}
