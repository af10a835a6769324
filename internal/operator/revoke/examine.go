package revoke

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// WarrantLife is for how many batches an order shows control of its names.
const WarrantLife = 24

// A refusal ends an inquiry with a final no. Any other error means "not yet".
type refusal struct{ request.Verdict }

func (r refusal) Error() string { return r.Detail }

func refuse(problem request.Problem, format string, args ...any) error {
	return refusal{request.Refusal(problem, 0, fmt.Sprintf(format, args...))}
}

// An inquiry reads the log as of one window, and the slices since.
type inquiry struct {
	*Judge
	*tracer
	policy  *policy.Policy
	next    uint64 // the first batch that the window lacks
	revoked origins.Revoked
	spent   int // of spareBundles
}

// inquire returns an inquiry, which the caller must close.
func (j *Judge) inquire() (_ *inquiry, err error) {
	var w *window.Window
	var closed *revocation.List
	q := &inquiry{Judge: j}
	if latest := j.Log.Latest(); latest != nil {
		w, closed, q.next = latest.Window, latest.Revoked(), latest.Number+1
	}
	if q.tracer, err = j.Origins.trace(w); err != nil {
		return nil, err
	}
	q.policy, q.revoked = j.Log.Policy(), q.slices.Revoked().And(closed)
	return q, nil
}

// examine applies every rule for a revocation but its challenge.
func (j *Judge) examine(r *request.Request) (request.Verdict, error) {
	q, err := j.inquire()
	if err != nil {
		return request.Verdict{}, err
	}
	defer q.close()
	err = q.check(r)
	if no, ok := errors.AsType[refusal](err); ok {
		return no.Verdict, nil
	}
	return request.Verdict{}, err
}

func (q *inquiry) check(r *request.Request) error {
	list := r.Revocation.List
	if q.next+1 < r.Batch {
		return logstore.ErrNotYet
	}
	if _, open := q.live(); list.End() > open {
		if _, err := q.locate(list.End() - 1); err != nil {
			return q.noEntry(r.Batch, list.End()-1)
		}
	}
	if r.Method != request.Approval { // whose proof is all its authority
		if err := q.checkOwner(r); err != nil {
			return err
		}
	}
	if q.isNews(list) {
		return nil
	}
	// A native client sends the same request again if it missed the answer. RFC 8555 wants an error for that.
	if found, err := q.slices.Find(r.ID(q.policy)); err != nil || found.Granted && r.Method != request.ACME {
		return err
	}
	return refuse(request.AlreadyRevoked, "it is already revoked, or has expired")
}

// unlessBehind returns err if this operator has every window that the asker can have seen.
func (q *inquiry) unlessBehind(batch uint64, err error) error {
	if q.next < max(batch, q.policy.OpenBatch(q.Now())) {
		return logstore.ErrNotYet
	}
	return err
}

// isNews reports whether a list would change anything. Anyone can send an old
// revocation again, and every relying party would have to download it again.
func (q *inquiry) isNews(list *revocation.List) bool {
	for _, key := range list.Keys() {
		if listed, _ := q.isListed(key); !listed { // In doubt, listing a key twice is the lesser harm.
			return true
		}
	}
	first, _ := q.live()
	for r := range list.Ranges() {
		if r.Start = max(r.Start, first); !q.revoked.Covers(r) {
			return true
		}
	}
	return false
}

// checkOwner checks that a list is the entries of one certificate's request, and
// that the signer may revoke them.
func (q *inquiry) checkOwner(r *request.Request) error {
	first, _ := q.live()
	indexes := slices.DeleteFunc(slices.Collect(r.Revocation.List.Indexes()), func(index uint64) bool { return index < first })
	if len(indexes) == 0 {
		return refuse(request.Malformed, "the certificate has expired")
	}
	origin, err := q.recorded(indexes[len(indexes)-1])
	if errors.Is(err, origins.ErrGap) && q.checkUnrecorded(r, indexes) == nil { // Its authority needs no record.
		return nil
	}
	if err != nil {
		return err
	} else if origin == nil {
		return q.checkUnrecorded(r, indexes)
	}
	if err := cmp.Or(q.checkAsked(r, nil), q.checkOrigin(r, origin, indexes)); err != nil {
		return err
	}
	if slices.ContainsFunc(indexes, q.revoked.HasIndex) {
		return nil // It needs no authority: see Sweep.
	}
	return q.checkSigner(r, origin.Account, indexes)
}

// checkOrigin takes what was issued with the last of a list's live entries.
func (q *inquiry) checkOrigin(r *request.Request, origin *issuance, indexes []uint64) error {
	for _, index := range indexes {
		if !slices.Contains(origin.indexes, index) {
			return refuse(request.Unauthorized, "entries %d and %d were not made for one request", index, indexes[len(indexes)-1])
		}
	}
	// The asker may have heard from operators that have no record.
	if named := r.Revocation.Origin; named != (request.ID{}) && named != origin.id {
		return refuse(request.Unauthorized, "entry %d was not made for the origin", indexes[0])
	}
	if !slices.Equal(origin.Key, r.Key) || !slices.Equal(origin.Names, r.Names) {
		return refuse(request.Malformed, "the origin is not a request for this key and these names")
	}
	for _, index := range origin.indexes { // The asker may not know of later ones, which are revoked all the same.
		if batch, closed := q.closedBatch(index); closed && batch+1 < r.Batch && !slices.Contains(indexes, index) {
			return refuse(request.Malformed, "the list leaves out entry %d, which the same request has", index)
		}
	}
	return checkExpired(r, indexes, origin.expired)
}

// checkExpired refuses padding. An entry may expire while its request's others are being
// revoked, and then can no longer be checked, but a list has no more of those than the request had.
func checkExpired(r *request.Request, live []uint64, most int) error {
	if r.Revocation.List.Count() > uint64(len(live)+most) {
		return refuse(request.Malformed, "the list names expired entries that are not the certificate's")
	}
	return nil
}

// checkAsked ties a list to the one certificate that an ACME client signed for. Its
// word has no date, and any operator can send it again beside a later entry for the key.
func (q *inquiry) checkAsked(r *request.Request, indexes []uint64) error {
	if r.Method != request.ACME {
		return nil
	}
	asked, err := order.AskedToRevoke(q.policy, r)
	if err != nil {
		return refuse(request.Malformed, "%v", err)
	}
	batch, err := q.locate(asked)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if other, closed := q.closedBatch(index); !closed || other+1 < batch || other > batch+1 { // see twins
			return refuse(request.Unauthorized, "entry %d was not made with the certificate", index)
		}
	}
	return nil
}

// checkUnrecorded is checkOwner for a certificate whose request this operator has not kept.
func (q *inquiry) checkUnrecorded(r *request.Request, indexes []uint64) error {
	if err := cmp.Or(q.checkAsked(r, indexes), checkExpired(r, indexes, maxBundles)); err != nil {
		return err
	}
	for _, index := range indexes {
		e, err := q.entryAt(index)
		if err != nil {
			return err
		}
		if e.KeyHash != mtc.Hash(sha256.Sum256(r.Key)) || !slices.Equal(e.Names, r.Names) {
			return refuse(request.Unauthorized, "entry %d is for another key or other names", index)
		}
	}
	return q.checkSigner(r, nil, indexes)
}

// checkSigner takes the key that ordered the certificate, or nil if that is not known.
func (q *inquiry) checkSigner(r *request.Request, orderer []byte, indexes []uint64) error {
	switch {
	case r.Method == request.DNSPersist01: // Its record may have been there since before the key was stolen.
		return q.checkUnlisted(r.Account)
	case r.ByKey() || r.Method.IsChallenge():
		return nil
	case q.isNegation(r.Key):
		return nil // It needs no authority.
	case r.Revocation.Warrant != (request.ID{}):
		return q.checkControl(r, indexes[0])
	case orderer == nil:
		return refuse(request.Unauthorized, "no account is on record for this certificate; revoke it with its key, or by showing control of its names")
	}
	_, err := q.succession(orderer, r.Account, "the signer is neither the certificate's key nor the account that ordered it")
	return err
}
