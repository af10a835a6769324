package archive

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/request"
)

// RequestOf returns the ID of the request that a batch's entry was made for. It
// fails with ErrNotYet or ErrGone if the archive cannot tell.
func (r *Reader) RequestOf(batch, entry uint64) (request.ID, error) {
	if err := r.archive.holds(batch); err != nil {
		return request.ID{}, err
	}
	f, err := r.open(batch)
	if err != nil {
		return request.ID{}, r.archive.failedToRead(batch, err)
	}
	// Entries are numbered in the order of their lines, and a line has at most one.
	// So the entries that are still to come say how many pages can be skipped.
	for number := int(entry / tally.PageSize); number < f.pages; {
		page, err := r.readPage(f, number)
		if err != nil {
			r.Close()
			return request.ID{}, r.archive.failedToRead(batch, err)
		}
		var between uint64
		for line := range page.Len() {
			switch o := page.Outcome(line); {
			case o.State != tally.Included:
			case o.Entry == entry:
				return o.ID, nil
			default:
				between = entry - min(entry, o.Entry+1)
			}
		}
		number += 1 + int(between/tally.PageSize)
	}
	return request.ID{}, fmt.Errorf("the outcome list of batch %d has no entry %d: %w", batch, entry, ErrGone)
}
