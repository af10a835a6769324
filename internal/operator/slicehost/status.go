package slicehost

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// ErrUnsigned means that a decided slice has the request, and has yet to get a quorum's signatures.
var ErrUnsigned = fmt.Errorf("%w: its slice is being signed", api.ErrUnknown)

// ErrNeverEntered means that a request is past the horizon, and no slice has it.
var ErrNeverEntered = fmt.Errorf("%w", api.ErrExpired)

// An indexError is one of the origins.
type indexError struct{ error }

func (e indexError) Unwrap() error { return e.error }

// Report ends Run if a [Reading] has met damage in the origins, which has them fetched again.
func (h *Host) Report(err error) {
	if errors.As(err, new(indexError)) && errors.Is(err, wal.ErrDamaged) {
		h.end(err)
	}
}

// A Reading says what the log had of requests at one moment.
type Reading struct {
	// OldestOrder is as in [slicedriver.Tools].
	OldestOrder func() uint64

	store   *logstore.Store
	latest  *window.Signed
	view    *View
	origins *origins.Origins
	counts  bool // the request may get another entry, whatever its lifetime
}

// Read takes the log before the view, and the origins are read last. So they have all that the view shows.
func Read(store *logstore.Store, view func() *View, index *origins.Origins) Reading {
	return Reading{store: store, latest: store.Latest(), view: view(), origins: index}
}

// Describe returns nothing if no slice has the request. What is final is given even while the slicer is recovering.
func (r Reading) Describe(id request.ID) (*api.Status, error) {
	found, err := r.origins.FindOld(r.view.Policy, id)
	return r.describe(id, found, err)
}

// DescribeHeld is [Reading.Describe] for a request that an earlier release held, and so any batch may have.
// held gives its stamp in a batch.
func (r Reading) DescribeHeld(id request.ID, held func(request.ID, uint64) (uint64, bool)) (*api.Status, error) {
	stamp, ok := held(id, r.view.Batch)
	r.counts = ok && r.view.Batch <= stamp+1
	found, err := r.origins.FindThrough(id, math.MaxUint64)
	return r.describe(id, found, err)
}

func (r Reading) describe(id request.ID, found origins.Found, err error) (*api.Status, error) {
	switch {
	case err != nil:
		return nil, indexError{err}
	case found.Granted:
		return r.revoked(id, found.Grant)
	case len(found.Entries) > 0:
		return r.included(id, found.Entries)
	}
	return nil, nil
}

// Absence says what it means that the index lacks a request.
func (r Reading) Absence(id request.ID) error {
	switch {
	case r.isBehind():
		return ErrCatchingUp()
	case id.Batch() < r.origins.Whole():
		return ErrNeverEntered
	}
	return api.ErrUnknown
}

// isBehind allows for a log that follows the peers' public ports, and so can pass a slicer that is cut off.
func (r Reading) isBehind() bool {
	return r.view.Recovering || r.latest != nil && r.latest.Format == window.Format3 && r.view.Stored < r.latest.Closing.Number
}

// Order is [origins.Origins.FindOrder]. Its error is api.ErrUnknown only if the index has all of the log's windows.
func (r Reading) Order(order mtc.Hash, from, to uint64) (apply.Record, error) {
	switch record, err := r.origins.FindOrder(order, from, min(to, r.view.Batch+1)); {
	case err == nil:
		return record, nil
	case !errors.Is(err, origins.ErrNotFound):
		return record, indexError{err}
	case r.isBehind():
		return record, ErrCatchingUp()
	default:
		return record, api.ErrUnknown
	}
}

func (r Reading) isClosed(batch uint64) bool { return r.latest != nil && batch <= r.latest.Number }

func (r Reading) revoked(id request.ID, g origins.Grant) (*api.Status, error) {
	if !r.isClosed(g.Batch) && r.view.Signed() < g.Slice {
		return nil, r.unsigned()
	}
	s := &api.Status{ID: id, State: api.Revoked, Verdicts: yeses(g.Validators), Batch: &g.Batch}
	if s.Detail = fmt.Sprintf("The list of batch %d has the revocation.", g.Batch); g.ListsKeys {
		s.Detail += " No key that it lists will be certified again."
	}
	return s, nil
}

func (r Reading) unsigned() error {
	if r.view.Recovering || r.view.Signed()+1 < r.view.Published { // After a start, the log has yet to take the signatures.
		return ErrCatchingUp()
	}
	if r.view.Signed() < r.view.restored { // It may have had them before the start.
		return ErrCatchingUp()
	}
	return ErrUnsigned
}

func yeses(validators policy.Set) (verdicts []api.Verdict) {
	for operator := range validators.All() {
		verdicts = append(verdicts, api.NewVerdict(operator, request.Verdict{}, nil))
	}
	return verdicts
}

func (r Reading) included(id request.ID, entries []origins.Entry) (*api.Status, error) {
	s := &api.Status{ID: id, State: api.Included, Batch: &entries[0].Batch}
	for _, e := range entries {
		if r.isClosed(e.Batch) || r.headWith(e) != nil {
			s.Entries, s.Verdicts = append(s.Entries, shown(e)), yeses(e.Validators)
		}
	}
	if entries = entries[:len(s.Entries)]; len(entries) == 0 {
		return nil, r.unsigned()
	}
	record, err := r.origins.FoundRequest(entries[len(entries)-1].Index)
	if err != nil {
		return nil, indexError{err}
	}
	s.Names, s.LastChancePassed = record.Request.Names, !r.counts && r.view.Batch > max(id.Batch()+r.view.Policy.At(id.Batch()).Lifetime, entries[0].Batch+1)
	if s.LastChancePassed && record.Request.Method == request.ACME && r.OldestOrder != nil {
		s.LastChancePassed = id.Batch() < r.OldestOrder()
	}
	// A signature on another head makes an entry verify, but the public log then gives it no standalone form.
	preferred := max(0, slices.IndexFunc(entries, func(e origins.Entry) bool {
		return (e.Validators & r.store.WindowSigners(e.Batch)).Len() >= r.view.Policy.Quorum
	}))
	for i := 0; i < len(entries) && s.Certificate == nil && err == nil; i++ {
		err = r.prove(s, entries[(preferred+i)%len(entries)], record.Request.Key)
	}
	if (s.MissingSigners != 0 || record.Request.Method == request.ACME) && err == nil {
		if s.Bar, err = r.bar(entries, record.Request.Key); err != nil && s.Certificate != nil { // It waits for no old list.
			s.Bar, err = 0, nil
		}
	}
	switch {
	case errors.Is(err, logstore.ErrNoEntries):
		s.Detail = "The certificate has expired, and this operator no longer keeps its entry."
	case err != nil:
		return nil, err
	case s.Certificate != nil:
	case r.view.Closed() != nil: // It may have given the certificate before, on the word of peers that it now lacks.
		return nil, r.view.Closed()
	case s.MissingSigners == 0 && r.view.mayHaveGiven(entries[0].Index): // Or of peers that have since left or lost their disks.
		return nil, &api.RetryError{Reason: "too few other operators now say that they store the entry's signatures", After: time.Second}
	case r.view.Forgetful && entries[0].Index < r.view.inherited && slices.ContainsFunc(entries, r.mayBeSignedElsewhere): // Or with signatures that it has lost.
		return nil, &api.RetryError{Reason: "this operator has restarted, and is fetching the entry's signatures", After: time.Second}
	case s.MissingSigners == 0:
		s.Detail = "Waiting for the other operators to store the entry's signatures."
	case s.Bar == request.BadPublicKey:
		s.LastChancePassed, s.Detail = true, "Too few of the entry's validators have signed it, and its key has since been revoked as compromised. Make a new key."
	case s.Bar == request.AlreadyRevoked:
		s.LastChancePassed, s.Detail = true, "Too few of the entry's validators have signed it, and the entry has been revoked. Send a new request."
	case s.LastChancePassed:
		s.Detail = "Too few of the entry's validators have signed it. Send a new request."
	case !r.isClosed(entries[0].Batch) && !r.view.Policy.At(entries[0].Batch).Instant:
		s.Detail = "Waiting for the entry's batch to close."
	default:
		s.Detail = "Waiting for more of the entry's validators to sign it."
	}
	return s, nil
}

func (r Reading) mayBeSignedElsewhere(e origins.Entry) bool {
	return r.view.Signatures.MayBeElsewhere(slicer.Entry(e))
}

// bar says which revocation keeps a request from another entry, if any.
func (r Reading) bar(entries []origins.Entry, spki []byte) (_ request.Problem, err error) {
	for _, form := range [][]byte{spki, revocation.Negated(spki)} {
		key := mtc.Hash(sha256.Sum256(form))
		listed := r.origins.Listed(key)
		if !listed && r.latest != nil {
			listed, err = r.store.KeyListed(key, r.latest.Number)
		}
		if listed && form != nil || err != nil {
			return request.BadPublicKey, err
		}
	}
	if slices.ContainsFunc(entries, func(e origins.Entry) bool {
		return e.Revoked || r.latest != nil && r.latest.Revoked().HasIndex(e.Index)
	}) {
		return request.AlreadyRevoked, nil
	}
	return 0, nil
}

func shown(e origins.Entry) api.Entry {
	return api.Entry{Batch: e.Batch, Index: e.Index, Validators: e.Validators}
}

// headWith returns the newest head with a quorum's signatures, if it has an entry.
func (r Reading) headWith(e origins.Entry) *window.SignedSlice {
	if last := r.view.Signatures.Last(); last != nil && last.Size > e.Index && last.Batch >= e.Batch {
		return last
	}
	return nil
}

// prove gives a status an entry's certificate and inclusion, if it is usable. Otherwise the first entry says what is missing.
func (r Reading) prove(s *api.Status, e origins.Entry, key []byte) (err error) {
	p := r.view.Policy
	signed, missing := r.view.Signatures.Of(slicer.Entry(e))
	complete := (e.Validators &^ missing).Len() >= p.Quorum
	if signed == nil {
		signed = r.headWith(e)
	}
	var inclusion *api.Inclusion
	var entry []byte
	if signed != nil {
		inclusion = &api.Inclusion{Entry: shown(e), Slice: signed}
		entry, inclusion.Path, err = r.store.ProveIn(e.Index, signed.Size)
		// A later batch's head counts the null entries that begin it, which the log holds only with its first entry.
		if errors.Is(err, logstore.ErrNotYet) && !complete && signed.Batch > e.Batch {
			inclusion, err = nil, nil
		} else if err != nil {
			return err
		}
	}
	spread := complete && r.view.Signatures.AreSpread(slicer.Entry(e), missing)
	// A quorum of validators on windows are public already. A slice's signature may so far be only here.
	public := (e.Validators & r.store.Signers(e.Batch)).Len() >= p.Quorum
	counted := (e.Validators & r.store.SignersOf(e.Batch, e.Index)).Len() >= p.Quorum
	switch {
	case r.isClosed(e.Batch) && counted && (spread || !complete || public && r.view.Closed() != nil):
		s.Certificate, err = r.compact(e, key)
	case spread:
		s.Certificate, err = standalone(p, inclusion, entry, key)
	}
	if s.Certificate != nil {
		r.view.noteGiven(e.Index)
	}
	if s.Certificate != nil || complete {
		missing = 0
	}
	if missing == 0 || e.Index == s.Entries[0].Index {
		s.Inclusion, s.MissingSigners = inclusion, missing
	}
	return err
}

func standalone(p *policy.Policy, in *api.Inclusion, entry, key []byte) ([]byte, error) {
	c, err := mtc.CertificateOf(entry, key, in.Entry.Index)
	if err != nil {
		return nil, err
	}
	return in.Slice.Standalone(p, c, in.Path)
}

func (r Reading) compact(e origins.Entry, key []byte) ([]byte, error) {
	entry, to, path, err := r.store.Prove(e.Batch, e.Index)
	if err != nil {
		return nil, err
	}
	return mtc.NewCertificate(entry, key, e.Index, to, path)
}
