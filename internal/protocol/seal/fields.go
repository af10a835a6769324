package seal

import (
	"bytes"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// maxNumber bounds a slice's number, and a time in milliseconds, so that sums cannot overflow.
const maxNumber = 1<<50 - 1

// ReadNumber reads the number of a slice.
func ReadNumber(r *wire.Reader) uint64 { return inRange(r, r.U64()) }

func inRange(r *wire.Reader, n uint64) uint64 {
	if n > maxNumber {
		r.Fail("%d is out of range", n)
		return 0
	}
	return n
}

// Rounded returns the nearest time to t that a message can have.
func Rounded(t time.Time) time.Time {
	return time.UnixMilli(min(max(t.UnixMilli(), 0), maxNumber)).UTC()
}

// WriteTime appends Rounded(t).
func WriteTime(w *wire.Writer, t time.Time) { w.U64(uint64(Rounded(t).UnixMilli())) }

// ReadTime undoes WriteTime.
func ReadTime(r *wire.Reader) time.Time { return time.UnixMilli(int64(ReadNumber(r))).UTC() }

// ReadList reads a revocation list of up to limit bytes, which may be empty. It does
// not alias the message, which it may outlive.
func ReadList(r *wire.Reader, limit int) *revocation.List {
	b := r.Bytes()
	if len(b) > limit {
		r.Fail("a list of %d bytes is over the limit of %d", len(b), limit)
		return nil
	}
	if len(b) == 0 {
		return nil
	}
	list, err := revocation.Parse(bytes.Clone(b))
	if err != nil {
		r.Fail("%w", err)
	}
	return list
}

// ReadEarlier reads the entries that a request already has. They are few enough to be walked one by one.
func ReadEarlier(r *wire.Reader) *revocation.List {
	list := ReadList(r, request.MaxListSize)
	if len(list.Keys()) > 0 || list.Count() > request.MaxOwnEntries {
		r.Fail("a request's earlier entries are over %d, or have a key", request.MaxOwnEntries)
		return nil
	}
	return list
}
