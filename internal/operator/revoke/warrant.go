package revoke

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// Warrant searches the index of names for a request of the signer's that lets it revoke an entry.
// It returns zero if there is none. Its error is an *api.RetryError.
func (j *Judge) Warrant(r *request.Request, index uint64) (request.ID, error) {
	q, doubt := j.inquire()
	if doubt != nil {
		return request.ID{}, &api.RetryError{Reason: doubt.Error(), After: time.Second}
	}
	defer q.reader.Close()
	issued, _ := q.batchOf(index)
	for batch := q.window.Number; batch > issued && batch+WarrantLife >= r.Batch; batch-- {
		for at, e := range q.entriesNear(batch, r.Names[0]) {
			if slices.ContainsFunc(r.Names, func(name string) bool { return !slices.Contains(e.Names, name) }) {
				continue
			}
			origin, err := q.recorded(at)
			if origin != nil {
				if err = q.checkWarrant(r, origin.Request, index); err == nil {
					return origin.Request, nil
				}
			}
			if err != nil && !errors.As(err, new(refusal)) {
				doubt = &api.RetryError{Reason: err.Error(), After: time.Second}
			}
		}
	}
	return request.ID{}, doubt
}
