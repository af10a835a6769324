package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

// A Result is an outcome, with the batch that has it.
type Result struct {
	Batch uint64
	tally.Outcome
}

// A Reader looks up requests, for one goroutine. It keeps a few files open, and
// the last page that it read, until Close.
type Reader struct {
	archive *Archive
	files   map[uint64]*file

	page   *tally.Page
	pageOf [2]uint64 // its batch and number
}

// NewReader returns a Reader, which the caller must close.
func (a *Archive) NewReader() *Reader { return &Reader{archive: a, files: map[uint64]*file{}} }

// Close closes the reader's files.
func (r *Reader) Close() {
	for _, f := range r.files {
		_ = f.Close() // it was only read
	}
	clear(r.files)
}

// Find returns a request, less its proof, and all its outcomes in order. It returns none
// only if the request was in no batch, and fails with ErrNotYet, ErrGone or ErrUnsure if the
// archive cannot tell, or with ErrLapsed. The request is nil if it failed, and was not kept.
func (r *Reader) Find(id request.ID) (*request.Request, []Result, error) {
	p := r.archive.newest()
	found, results, err := r.FindThrough(id, tally.LastBatch(p, id))
	if err != nil || slices.ContainsFunc(results, func(o Result) bool { return o.State != tally.Waiting }) {
		return found, results, err
	}
	if len(results) > 0 { // It waited, and its last line is left out, or slices began.
		return found, nil, ErrLapsed
	}
	var doubt error
	for n := id.Batch(); n < min(id.Batch()+p.At(id.Batch()).Lifetime, r.end()); n++ {
		f, err := r.open(n)
		if err == nil && f.thin {
			err = r.archive.failedToReadMarks(n, findMark(r.archive.Dir, n, id))
		}
		if errors.Is(err, ErrLapsed) {
			return nil, nil, err
		} else if err != nil {
			doubt = r.archive.failedToRead(n, err)
		}
	}
	return nil, nil, doubt
}

func (r *Reader) end() uint64 {
	latest := r.archive.Log.Latest()
	if latest == nil {
		return 0
	}
	return End(latest.Window)
}

// isThin reports whether list n is held, and may leave out requests that wait or have lapsed.
func (r *Reader) isThin(n uint64) bool {
	f, err := r.open(n)
	return err == nil && f.thin
}

// FindThrough is Find in the batches up to one that has been published, but never fails with ErrLapsed or ErrUnsure.
func (r *Reader) FindThrough(id request.ID, last uint64) (found *request.Request, results []Result, _ error) {
	var doubt error // why an earlier list could not be searched
	for n := id.Batch(); n <= min(last, tally.LastBatch(r.archive.newest(), id)) && n < r.end(); n++ {
		if len(results) == 0 && n >= id.Batch()+r.archive.newest().At(id.Batch()).Lifetime && !r.isThin(n-1) {
			return nil, nil, doubt
		}
		o, encoded, err := r.findIn(n, id)
		listed := o.ID == id && id != request.ID{}
		switch {
		case err != nil && len(results) > 0:
			return nil, nil, err
		case err != nil: // A first chance in a later list would settle it.
			if doubt == nil || errors.Is(doubt, ErrGone) {
				doubt = err
			}
		case !listed && len(results) > 0:
			return found, results, nil
		case !listed:
		case len(results) == 0 && !o.FirstChance && !r.isThin(n-1):
			return nil, nil, cmp.Or(doubt, ErrGone)
		default:
			if len(encoded) > 0 {
				if found, err = request.Parse(encoded); err != nil {
					return nil, nil, err
				}
			}
			results = append(results, Result{n, o})
			if o.State == tally.Rejected {
				return found, results, nil
			}
		}
	}
	if len(results) == 0 {
		return nil, nil, doubt
	}
	return found, results, nil
}

// findIn returns a request's outcome in list n, which is zero if the list has none, and its
// encoding if that is kept.
func (r *Reader) findIn(n uint64, id request.ID) (o tally.Outcome, encoded []byte, err error) {
	if err := r.archive.holds(n); err != nil {
		return o, nil, err
	}
	f, err := r.open(n)
	if err == nil {
		o, encoded, err = r.search(f, id)
	}
	if err != nil {
		r.Close()
		return o, nil, r.archive.failedToRead(n, err)
	}
	return o, encoded, nil
}

func (r *Reader) open(n uint64) (f *file, err error) {
	const maxFiles = 8
	if f = r.files[n]; f != nil {
		return f, nil
	}
	if len(r.files) == maxFiles {
		r.Close()
	}
	if f, err = openFile(r.archive.Dir, n); err == nil {
		r.files[n] = f
	}
	return f, err
}

func (r *Reader) search(f *file, id request.ID) (o tally.Outcome, encoded []byte, _ error) {
	hash := f.hash(id)
	bucket, err := f.section(pageSection(f.pages) + f.bucket(hash))
	if err != nil {
		return o, nil, err
	}
	for cell := range slices.Chunk(bucket, cellSize) {
		if len(cell) < cellSize || binary.BigEndian.Uint32(cell) != hash {
			continue
		}
		number, line := int(binary.BigEndian.Uint32(cell[4:])), int(binary.BigEndian.Uint16(cell[8:]))
		page, err := r.readPage(f, number)
		if err != nil {
			return o, nil, err
		}
		if line >= page.Len() {
			return o, nil, f.damage("page %d has no line %d", number, line)
		}
		if o := page.Outcome(line); o.ID == id {
			encoded, err := f.request(number, line)
			if err == nil && len(encoded) == 0 && !hasFailed(r.archive.Policy, o) {
				err = f.damage("page %d lacks the request of line %d", number, line)
			}
			return o, encoded, err
		}
	}
	return o, nil, nil
}

func (r *Reader) readPage(f *file, number int) (*tally.Page, error) {
	at := [2]uint64{f.batch, uint64(number)}
	if r.page != nil && r.pageOf == at {
		return r.page, nil
	}
	body, err := f.section(pageSection(number))
	if err != nil {
		return nil, err
	}
	if r.page, err = tally.ParsePage(r.archive.newest(), body); err != nil {
		return nil, f.damage("%v", err)
	}
	r.pageOf = at
	return r.page, nil
}

// request returns the encoded request of a line.
func (f *file) request(page, line int) ([]byte, error) {
	group, place := groupOf(line)
	data, err := f.section(pageSection(page) + 1 + group)
	if err != nil {
		return nil, err
	}
	requests := wire.NewReader(data)
	for range place {
		requests.Bytes()
	}
	return requests.Bytes(), nil
}
