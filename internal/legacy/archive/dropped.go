package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"math/bits"
	"os"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

// A request with a receipt can lapse with fewer verdicts than thin pages keep. To tell it from one
// that was never made, a thin list has a second file, with a mark for each first chance that it
// leaves out. That has no pages: its first section counts the marks, and its buckets have them.
// Earlier releases pass over it.
const (
	droppedSuffix = ".dropped"
	// droppedPart, in place of a page, asks a peer for all the marks as one section: a count(4), and the marks.
	droppedPart = "dropped"

	markSize = 8
	// maxMarks is more than two liars' full lanes have, at the default capacity. A list with
	// so many may have left out others.
	maxMarks = maxSection/markSize - 1
)

func droppedPath(dir string, batch uint64) string { return pathOf(dir, batch) + droppedSuffix }

func (l layout) mark(id request.ID) uint64 {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), l.multiplier), id[:]...))
	return binary.BigEndian.Uint64(sum[:])
}

// noteDropped marks what thinning leaves out of a page.
func (w *writer) noteDropped(page *tally.Page) {
	w.secondHand = w.secondHand || page.Name != w.header.PageNames[w.written]
	for line := range page.Len() {
		if o := page.Outcome(line); o.FirstChance && !isPaid(w.policy, o) && len(w.marks) < maxMarks {
			w.marks = append(w.marks, w.mark(o.ID))
		}
	}
}

// storeMarks durably writes the second file of a list with that layout.
func (a *Archive) storeMarks(n uint64, of layout, marks []uint64) error {
	const perBucket = 512
	out := newOutput(a.Disk, a.Dir, n, layout{bucketBits: bits.Len(uint(len(marks) / perBucket)), multiplier: of.multiplier})
	defer out.close()
	buckets := make([]wire.Writer, 1<<out.bucketBits)
	for _, mark := range slices.Sorted(slices.Values(marks)) {
		buckets[out.bucket(uint32(mark>>32))].U64(mark)
	}
	out.section(binary.BigEndian.AppendUint32(nil, uint32(len(marks))))
	for _, bucket := range buckets {
		out.section(bucket)
	}
	return out.install(droppedPath(a.Dir, n))
}

// fetchMarks takes a thin list's marks from f+1 peers, unless it has sound ones. It fails only if
// the disk does: peers that archived it under an earlier release have none, and the list must not wait for them.
func (a *Archive) fetchMarks(ctx context.Context, n uint64, of layout) error {
	if err := checkPath(droppedPath(a.Dir, n), n); !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, turnTime)
	defer cancel()
	section, err := a.agreed(ctx, n, droppedPart)
	if err != nil {
		a.Logger.Debug("cannot learn which requests a flooded outcome list leaves out", "batch", n, "error", err)
		return nil // A damaged file stays: its other buckets still answer.
	}
	r := wire.NewReader(section)
	marks := make([]uint64, r.Count(maxMarks))
	for i := range marks {
		marks[i] = r.U64()
	}
	return a.storeMarks(n, of, marks)
}

// failedToReadMarks is failedToRead for list n's marks, whose damage costs the list nothing.
func (a *Archive) failedToReadMarks(n uint64, err error) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.badMarks[n] {
		a.Logger.Error("the marks of a flooded outcome list are damaged, and will be fetched again", "batch", n, "error", err)
		a.badMarks[n] = true
		pace.Wake(a.toMend)
	}
	return ErrNotYet
}

// mendMarks asks for damaged marks until they are sound, or gone.
func (a *Archive) mendMarks(ctx context.Context) {
	for ctx.Err() == nil {
		a.mu.Lock()
		bad := slices.Sorted(maps.Keys(a.badMarks))
		a.mu.Unlock()
		var again <-chan time.Time
		for _, n := range bad {
			if a.refetchMarks(ctx, n); checkMarks(a.Dir, n) != nil {
				again = time.After(lostPause)
				continue
			}
			a.mu.Lock()
			delete(a.badMarks, n)
			a.mu.Unlock()
		}
		select {
		case <-again:
		case <-a.toMend:
		case <-ctx.Done():
		}
	}
}

func (a *Archive) refetchMarks(ctx context.Context, n uint64) {
	if f, err := openFile(a.Dir, n); err == nil {
		if _ = f.Close(); f.thin && a.Log.Latest() != nil {
			_ = a.fetchMarks(ctx, n, f.layout) // The next list shows a disk that fails.
		}
	}
}

// seekMarks asks again, now and then, for the marks that thin lists lack.
func (a *Archive) seekMarks(ctx context.Context) {
	for pace.For(ctx, scrubPause) {
		batches, _ := batchesIn(a.Dir) // What is missed is found the next time.
		for _, n := range batches {
			if _, err := os.Stat(droppedPath(a.Dir, n)); err != nil {
				a.refetchMarks(ctx, n)
			}
		}
	}
}

// checkMarks reads all the marks of list n, if it has any.
func checkMarks(dir string, n uint64) error {
	if err := checkPath(droppedPath(dir, n), n); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// findMark returns ErrLapsed if thin list n has left out a request's first chance, nil if
// it has not, and ErrUnsure if its marks cannot tell.
func findMark(dir string, n uint64, id request.ID) error {
	f, err := openPath(droppedPath(dir, n), n)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrUnsure
	} else if err != nil {
		return err
	}
	defer f.Close()
	mark := f.mark(id)
	bucket, err := f.section(pageSection(f.pages) + f.bucket(uint32(mark>>32)))
	if err != nil {
		return err
	}
	for r := wire.NewReader(bucket); r.More(); {
		if r.U64() == mark {
			return ErrLapsed
		}
	}
	count, err := f.section(headerSection)
	if err == nil && wire.NewReader(count).U32() == maxMarks {
		return ErrUnsure
	}
	return err
}
