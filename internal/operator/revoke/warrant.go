package revoke

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// Warrant searches the index of names for a request of the signer's that lets it revoke an entry.
// It returns zero if there is none. Its error is an *api.RetryError.
func (j *Judge) Warrant(r *request.Request, index uint64) (request.ID, error) {
	q, doubt := j.inquire()
	var issued uint64
	if doubt == nil {
		defer q.close()
		issued, doubt = q.locate(index)
	}
	if doubt != nil {
		return request.ID{}, retry(doubt)
	}
	for warrant, err := range q.issuedFor(r.Names, max(issued, r.Batch-min(r.Batch, WarrantLife)), q.next) {
		if err == nil {
			if err = q.checkWarrant(r, warrant.id, index); err == nil {
				return warrant.id, nil
			}
		}
		doubt = cmp.Or(doubt, retry(err))
	}
	return request.ID{}, doubt
}

// retry returns an *api.RetryError, or nil for a refusal.
func retry(err error) error {
	if errors.As(err, new(refusal)) {
		return nil
	}
	return &api.RetryError{Reason: err.Error(), After: time.Second}
}

// issuedFor yields the recorded requests that have an entry for all the names in some batches, newest first.
func (q *inquiry) issuedFor(names []string, first, last uint64) iter.Seq2[*issuance, error] {
	return func(yield func(*issuance, error) bool) {
		for after, more := last+1, true; after > first && more; after-- {
			doubt := q.search(after-1, names[0], func(at uint64, e *mtc.Entry) bool {
				if slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(e.Names, name) }) {
					return true
				}
				of, err := q.recorded(at)
				more = of == nil && err == nil || yield(of, err)
				return more
			})
			if doubt != nil {
				more = yield(nil, doubt)
			}
		}
	}
}

// checkWarrant checks that the signer has shown control of all the names, lately
// and since the certificate was issued.
func (q *inquiry) checkWarrant(r *request.Request, id request.ID, index uint64) error {
	tooOld := refuse(request.Unauthorized, "the order that shows control of the names is older than the certificate, or than %d batches", WarrantLife)
	if issued, err := q.locate(index); err != nil {
		return err
	} else if id.Batch() < issued || id.Batch()+WarrantLife < r.Batch {
		return tooOld
	}
	warrant, err := q.entered(id, r.Names)
	if err != nil {
		return err
	} else if warrant == nil {
		return q.unlessBehind(r.Batch, refuse(request.Unauthorized, "the order that is to show control of the names has no certificate for them"))
	} else if slices.ContainsFunc(warrant.indexes, func(own uint64) bool { return own <= index }) {
		return tooOld
	}
	for i, name := range r.Names {
		if !slices.Contains(warrant.Names, name) {
			return refusal{request.Refusal(request.Unauthorized, i, "the account has not shown control of this name")}
		}
	}
	if err := q.checkKeyNotListed(warrant.Account, r.Account, "the order that shows control of the names is another account's"); err != nil {
		return err
	}
	listed, err := rules.AnyListed(q.isListed, warrant.Key)
	if listed || slices.ContainsFunc(warrant.indexes, q.revoked.HasIndex) {
		return refuse(request.Unauthorized, "the certificate that is to show control of the names has been revoked")
	}
	return err
}

// entered returns a request that has a live entry, or nil. Format 3 keeps IDs only for a request's
// lifetime, so after that it is found only if it is for the names.
func (q *inquiry) entered(id request.ID, names []string) (_ *issuance, doubt error) {
	if of, err := q.byID(id); of != nil || err != nil || id.Batch() >= q.slices.Whole() {
		return of, err
	}
	last := min(id.Batch()+q.policy.At(id.Batch()).Lifetime+1, q.next)
	for of, err := range q.issuedFor(names, id.Batch(), last) {
		if err == nil && of.id == id {
			return of, nil
		}
		doubt = cmp.Or(doubt, err)
	}
	return nil, doubt
}
