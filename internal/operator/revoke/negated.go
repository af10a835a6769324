package revoke

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// One private key opens a point and its negation, and a list of format 2 may have only one of
// their hashes. A reader that sees only hashes, as Chromium's profile does, cannot tell. The operators'
// archives have the whole keys, so the sweep revokes the other point's entries by their indexes.
// Format 3 lists both and certifies neither, so one search at each start finds all that there will be.

// A negation is an entry whose key is not listed, though its negated point is.
type negation struct {
	index uint64
	key   []byte
	names []string
}

// isNegation reports whether anyone may revoke a key's entries, which verifiers refuse already.
func (j *Judge) isNegation(spki []byte) bool {
	other := revocation.Negated(spki)
	negated, _ := j.isListed(sha256.Sum256(other))
	itself, _ := j.isListed(sha256.Sum256(spki))
	return other != nil && negated && !itself
}

// seekNegations keeps j.negations up to date until ctx ends. It searches again only if its log was behind.
func (j *Judge) seekNegations(ctx context.Context) {
	for searched := uint64(0); pace.For(ctx, j.pause()); {
		if latest := j.Log.Latest(); latest != nil && hasArchived(latest.Window) && archive.End(latest.Window) != searched {
			searched = archive.End(latest.Window)
			j.negations.Store(new(j.entriesOf(ctx, latest.Window, j.unlistedPoints(ctx, latest.Window))))
		}
	}
}

// eachArchived reads each of a window's batches of formats 1 and 2, and waits for those that are being fetched.
func (j *Judge) eachArchived(ctx context.Context, w *window.Window, read func(batch uint64) error) {
	for n := w.First(); n < archive.End(w) && ctx.Err() == nil; {
		if err := read(n); err == nil || errors.Is(err, archive.ErrGone) || j.Log.Expired(n) {
			n++
		} else {
			j.note(err)
			pace.For(ctx, j.pause())
		}
	}
}

// unlistedPoints returns, by their hashes, the negations of the keys that owners have put in a window's
// lists of format 2. The operators' own decisions have always had both points.
func (j *Judge) unlistedPoints(ctx context.Context, w *window.Window) map[mtc.Hash][]byte {
	points, requests := map[mtc.Hash][]byte{}, j.Origins.Archive.NewReader()
	defer requests.Close()
	j.eachArchived(ctx, w, func(n uint64) error {
		if list, err := j.Log.Revocations(n); len(list.Keys()) == 0 {
			return err
		}
		return requests.RevokedKeys(n, func(spki []byte) {
			if other := revocation.Negated(spki); j.isNegation(other) {
				points[sha256.Sum256(other)] = other
			}
		})
	})
	return points
}

func (j *Judge) entriesOf(ctx context.Context, w *window.Window, points map[mtc.Hash][]byte) (found []negation) {
	if len(points) == 0 {
		return nil
	}
	j.eachArchived(ctx, w, func(n uint64) error {
		more, err := j.entriesIn(n, points)
		found = append(found, more...)
		return err
	})
	return found
}

func (j *Judge) entriesIn(n uint64, points map[mtc.Hash][]byte) (found []negation, _ error) {
	batch, err := j.Log.OpenBatch(n)
	if err != nil {
		return nil, err
	}
	defer batch.Close()
	var decoder bundle.Decoder
	for i := range bundle.Count(batch.Head) {
		data, err := batch.Append(nil, i)
		if err != nil {
			return nil, err
		}
		contents, err := decoder.Decode(data)
		if err != nil {
			return nil, err
		}
		for place, encoded := range contents.Entries {
			if e, err := mtc.ParseEntry(encoded); err == nil && points[e.KeyHash] != nil {
				found = append(found, negation{batch.Head.Start + uint64(i*bundle.Width+place), points[e.KeyHash], e.Names})
			}
		}
	}
	return found, nil
}

// negated returns a revocation for each of some negations that is live and not yet revoked.
func (q *inquiry) negated(found []negation) (requests []*request.Request, _ error) {
	first, _ := q.live()
	named := map[uint64]bool{}
	for _, n := range found {
		if n.index < first || named[n.index] || q.revoked.HasIndex(n.index) || !q.isNegation(n.key) {
			continue
		}
		origin, err := q.origin(n.index)
		if err != nil {
			return nil, err
		}
		for _, index := range origin.Indexes {
			named[index] = true
		}
		requests = append(requests, q.sweeping(origin, n.key, n.names))
	}
	return requests, nil
}
