package revoke

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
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

// An inquiry reads the log as of one window.
type inquiry struct {
	*Judge
	policy *policy.Policy
	window *window.Window
	reader *archive.Reader
	// renews says that this operator has said yes before. That stands, whatever has become of the account.
	renews bool
}

func (j *Judge) inquire() (*inquiry, error) {
	latest := j.Log.Latest()
	if latest == nil {
		return nil, logstore.ErrNotYet
	}
	return &inquiry{Judge: j, policy: j.Log.Policy(), window: latest.Window, reader: j.Archive.NewReader()}, nil
}

// examine applies every rule for a revocation but its challenge.
func (j *Judge) examine(r *request.Request, renews bool) (request.Verdict, error) {
	q, err := j.inquire()
	if err != nil {
		return request.Verdict{}, err
	}
	defer q.reader.Close()
	q.renews = renews
	err = q.check(r)
	if no, ok := errors.AsType[refusal](err); ok {
		return no.Verdict, nil
	}
	return request.Verdict{}, err
}

func (q *inquiry) check(r *request.Request) error {
	list, id := r.Revocation.List, r.ID(q.policy)
	switch {
	case q.window.Number+1 < tally.FirstUnseen(id):
		return logstore.ErrNotYet
	case list.End() > q.window.Size:
		return q.noEntry(r.Batch, list.End()-1)
	case q.window.Format == window.Format1:
		return q.unlessBehind(r.Batch, refuse(request.ServerInternal, "nothing can be revoked until the operators have all upgraded"))
	}
	var err error
	if r.Method != request.Approval { // whose proof is all its authority
		err = q.checkOwner(r, id)
	}
	if err == nil && !q.isNews(list) {
		return refuse(request.AlreadyRevoked, "it is already revoked, or has expired")
	}
	return err
}

// unlessBehind returns err if this operator has every window that the asker can have seen.
func (q *inquiry) unlessBehind(batch uint64, err error) error {
	if q.window.Number+1 < max(batch, q.policy.OpenBatch(q.Now())) {
		return logstore.ErrNotYet
	}
	return err
}

// isNews reports whether a list would change anything. Anyone can send an old
// revocation again, and every relying party would have to download it again.
func (q *inquiry) isNews(list *revocation.List) bool {
	for _, key := range list.Keys() {
		if listed, _ := q.Log.KeyListed(key, 0); !listed {
			return true
		}
	}
	revoked, live := q.Log.Revoked(), q.window.Batches[0].Start
	for r := range list.Ranges() {
		if r.Start = max(r.Start, live); r.Start < r.End && !revoked.Covers(r) {
			return true
		}
	}
	return false
}

// checkOwner checks that a list is the entries of one certificate's request, and
// that the signer may revoke them.
func (q *inquiry) checkOwner(r *request.Request, id request.ID) error {
	var indexes []uint64
	for span := range r.Revocation.List.Ranges() {
		for index := max(span.Start, q.window.Batches[0].Start); index < span.End; index++ {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return refuse(request.Malformed, "the certificate has expired")
	}
	if r.Revocation.Origin == (request.ID{}) {
		return q.checkUnrecorded(r, indexes)
	}
	if err := q.checkAsked(r, nil); err != nil { // All the indexes are checked below to be the origin's.
		return err
	}
	origin, entries, expired, err := q.entriesOf(r.Revocation.Origin)
	if errors.Is(err, archive.ErrGone) && tally.LastBatch(q.policy, r.Revocation.Origin) >= q.window.First() && q.mayBeRecorded(indexes[0]) {
		return archive.ErrNotYet // Its peers may only have been catching up too.
	} else if err != nil && !errors.Is(err, archive.ErrGone) {
		return err
	}
	if origin == nil || !slices.Equal(origin.Key, r.Key) || !slices.Equal(origin.Names, r.Names) {
		return refuse(request.Malformed, "the origin is not a request for this key and these names")
	}
	if err := checkExpired(r, indexes, expired); err != nil {
		return err
	}
	for _, index := range indexes {
		if !slices.ContainsFunc(entries, func(e entry) bool { return e.index == index }) {
			return refuse(request.Unauthorized, "entry %d was not made for the origin", index)
		}
	}
	for _, e := range entries {
		if e.batch < tally.FirstUnseen(id) && !slices.Contains(indexes, e.index) {
			return refuse(request.Malformed, "the list leaves out entry %d, which the same request has", e.index)
		}
	}
	if slices.ContainsFunc(indexes, q.Log.Revoked().HasIndex) {
		return nil // It needs no authority: see Sweep.
	}
	return q.checkSigner(r, origin.Account, indexes)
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
	batch, live := q.batchOf(asked)
	if !live {
		return refuse(request.Malformed, "the certificate has expired")
	}
	for _, index := range indexes {
		if other, _ := q.batchOf(index); other+1 < batch || other > batch+1 { // see twins
			return refuse(request.Unauthorized, "entry %d was not made with the certificate", index)
		}
	}
	return nil
}

func (q *inquiry) mayBeRecorded(index uint64) bool {
	batch, ok := q.batchOf(index)
	return ok && q.window.FormatOf(batch) >= window.Format2
}

// checkUnrecorded is checkOwner for a certificate whose request nobody has kept.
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
	switch origin, err := q.recorded(indexes[0]); {
	case err != nil:
		return err
	case origin != nil:
		return refuse(request.Malformed, "the origin must be %v", origin.Request)
	}
	return q.checkSigner(r, nil, indexes)
}

// checkSigner takes the key that ordered the certificate, or nil if that is not known.
func (q *inquiry) checkSigner(r *request.Request, orderer []byte, indexes []uint64) error {
	switch {
	case r.ByKey() || r.Method.IsChallenge():
		return nil
	case r.Revocation.Warrant != (request.ID{}):
		return q.checkControl(r, indexes[0])
	case orderer == nil:
		return refuse(request.Unauthorized, "no account is on record for this certificate; revoke it with its key, or by showing control of its names")
	}
	return q.checkAccount(orderer, r.Account, "the signer is neither the certificate's key nor the account that ordered it")
}

// checkAccount checks that a signer may revoke for the account that has, or had, another.
func (q *inquiry) checkAccount(key, signer []byte, otherwise string) error {
	theirs, _ := request.Thumbprint(key) // It has been validated.
	signers, bad := request.Thumbprint(signer)
	owner, err := account.ForSigner(q.Accounts, theirs, signers)
	if err != nil {
		return err
	}
	if bad != nil || !owner.Had(signers) {
		return refuse(request.Unauthorized, "%s", otherwise)
	}
	if err := owner.Allows(signers); err != nil && !q.renews {
		return refuse(request.Unauthorized, "%v", err)
	}
	return nil
}

// checkWarrant checks that the signer has shown control of all the names, lately
// and since the certificate was issued.
func (q *inquiry) checkWarrant(r *request.Request, id request.ID, index uint64) error {
	if issued, _ := q.batchOf(index); id.Batch() <= issued || id.Batch()+WarrantLife < r.Batch {
		return refuse(request.Unauthorized, "the order that shows control of the names is older than the certificate, or than %d batches", WarrantLife)
	}
	warrant, entries, _, err := q.entriesOf(id)
	if err != nil && !errors.Is(err, archive.ErrGone) {
		return err
	}
	if len(entries) == 0 {
		return q.unlessBehind(r.Batch, refuse(request.Unauthorized, "the order that is to show control of the names has no certificate"))
	}
	for i, name := range r.Names {
		if !slices.Contains(warrant.Names, name) {
			return refusal{request.Refusal(request.Unauthorized, i, "the account has not shown control of this name")}
		}
	}
	return q.checkAccount(warrant.Account, r.Account, "the order that shows control of the names is another account's")
}
