package revoke

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/request"
)

// The slicer revokes a request's other entries with those that a list names, unless they are
// thousands, or their records are lost or have yet to be copied. So once one
// entry of a request is revoked, anyone may have the rest revoked. Each operator looks for them
// at its start and after every window or revocation, so the duty follows from the log alone.

// sweepPause is the longest time between two looks.
const sweepPause = time.Minute

// sweepKey is no secret, so that every operator's request has the same ID.
var (
	sweepKey        = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	sweepAccount, _ = x509.MarshalPKIXPublicKey(sweepKey.Public())
)

// NeedsNoAccount reports whether r is a revocation that must not depend on its signer's account. Whoever has
// a certificate's key, or that of sweeps, can make an ACME account with it and deactivate that.
func NeedsNoAccount(r *request.Request) bool {
	return r.ByKey() || r.Method == request.Signature && bytes.Equal(r.Account, sweepAccount)
}

// A Submitter is the operator's own front door.
type Submitter func(context.Context, []*request.Request) ([]*request.Receipt, error)

// Sweep revokes what decisions have left over until ctx ends, and then returns nil.
func (j *Judge) Sweep(ctx context.Context, submit Submitter) error {
	var seeking sync.WaitGroup
	seeking.Go(func() { j.seekNegations(ctx) })
	defer seeking.Wait()
	var last swept
	for pace.For(ctx, j.pause()) {
		if now, err := j.sweep(ctx, submit, last); err == nil {
			last = now
		} else if ctx.Err() == nil {
			j.note(err)
		}
	}
	return nil
}

func (j *Judge) pause() time.Duration { return min(j.Log.Policy().Period/4, sweepPause) }

// swept is the log as a sweep found it.
type swept struct {
	next      uint64
	revoked   origins.Revoked
	negations *[]negation
}

func (j *Judge) sweep(ctx context.Context, submit Submitter, last swept) (swept, error) {
	q, err := j.inquire()
	if err != nil {
		return last, err
	}
	defer q.close()
	now := swept{q.next, q.revoked, j.negations.Load()}
	if now.next == last.next && slices.Equal(now.revoked, last.revoked) && now.negations == last.negations {
		return last, nil
	}
	requests, err := q.leftovers()
	if err == nil && now.negations != nil {
		var more []*request.Request
		more, err = q.negated(*now.negations)
		requests = append(requests, more...)
	}
	err = cmp.Or(err, request.Sign(q.policy, sweepKey, requests...))
	for some := range slices.Chunk(requests, api.MaxBulk) {
		if err == nil {
			_, err = submit(ctx, some)
		}
	}
	return now, err
}

// leftovers returns a revocation for each request of which only some live entries are revoked.
func (q *inquiry) leftovers() (requests []*request.Request, _ error) {
	groups, _, err := q.repeated()
	if err != nil {
		return nil, err
	}
	first, _ := q.live()
	seen := map[request.ID]bool{}
	for _, group := range groups {
		group = slices.DeleteFunc(group, func(index uint64) bool { return index < first })
		if valid := slices.DeleteFunc(slices.Clone(group), q.revoked.HasIndex); len(valid) == 0 || len(valid) == len(group) {
			continue
		}
		of, err := q.recorded(group[len(group)-1])
		if err != nil {
			return nil, err
		} else if of == nil || seen[of.id] {
			continue
		}
		seen[of.id] = true
		requests = append(requests, q.sweeping(&api.Origin{Request: of.id, Indexes: of.indexes}, of.Key, of.Names))
	}
	return requests, nil
}

func (q *inquiry) sweeping(origin *api.Origin, key []byte, names []string) *request.Request {
	return &request.Request{Batch: q.policy.OpenBatch(q.Now()), Method: request.Signature, Key: key, Names: names, Revocation: origin.Revocation()}
}
