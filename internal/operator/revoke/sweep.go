package revoke

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// The operators' decision names entries and not requests, and can be hours old when it
// is carried out. A request may have been entered again since, too long ago for the
// tally to see. So once one entry of a request is revoked, anyone may have the rest
// revoked. Each operator looks for them at its start and after every window, so the
// duty follows from the log alone.

// A Submitter is the operator's own front door.
type Submitter func(context.Context, []*request.Request) ([]*request.HeldReceipt, error)

// Sweep revokes what decisions have left over until ctx ends, and then returns nil.
func (j *Judge) Sweep(ctx context.Context, submit Submitter) error {
	var swept uint64 // windows
	for pace.For(ctx, j.Log.Policy().Period/4) {
		latest := j.Log.Latest()
		if latest == nil || latest.Number < swept || j.Log.Revoked().Count() == 0 {
			continue
		}
		requests, err := j.leftovers()
		for some := range slices.Chunk(requests, api.MaxBulk) {
			if err == nil {
				_, err = submit(ctx, some)
			}
		}
		if err != nil {
			j.note(err)
		} else {
			swept = latest.Number + 1
		}
	}
	return nil
}

// leftovers returns a revocation for each request of which only some entries are revoked.
func (j *Judge) leftovers() (requests []*request.Request, _ error) {
	q, err := j.inquire()
	if err != nil {
		return nil, err
	}
	defer q.reader.Close()
	groups, unread, err := q.reader.Reentered(q.window, q.window.First())
	if err != nil {
		return nil, err
	}
	if slices.Contains(unread, q.window.Number) {
		return nil, archive.ErrNotYet
	}
	revoked := j.Log.Revoked()
	for _, group := range groups {
		if !slices.ContainsFunc(group, revoked.HasIndex) || revoked.Includes((&api.Origin{Indexes: group}).Revocation().List) {
			continue
		}
		origin, err := q.recorded(group[len(group)-1])
		if err != nil {
			return nil, err
		} else if origin == nil {
			continue
		}
		of, _, _, err := q.entriesOf(origin.Request)
		if err != nil {
			return nil, err
		}
		requests = append(requests, &request.Request{
			Batch: q.policy.OpenBatch(j.Now()), Method: request.Signature, Key: of.Key, Names: of.Names, Revocation: origin.Revocation(),
		})
	}
	// A key that is no secret gives every operator's request the same ID.
	return requests, request.Sign(q.policy, ed25519.NewKeyFromSeed(make([]byte, mtc.HashSize)), requests...)
}
