package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Status describes a request that has an outcome of format 1 or 2, or was held. Unless it gives a certificate or a
// revocation, that holds only if no slice has the request. It fails with [api.ErrUnknown], [api.ErrExpired] or an [*api.RetryError].
func (u *Upgrade) Status(id request.ID) (*api.Status, error) {
	if u.begun.Load() == nil {
		return nil, errFetching()
	}
	unsure := u.mayAdopt(id) // first, or the request could come between the two
	h, err := u.owed(id)
	if err != nil {
		return nil, errFetching()
	}
	var r *request.Request
	var results []archive.Result
	if u.isEarlier(id) {
		reader := u.archive.NewReader()
		defer reader.Close()
		r, results, err = reader.Find(id)
	}
	switch {
	case len(results) > 0:
		return u.settled(cmp.Or(r, new(request.Request)), results, h == nil && unsure || h != nil && !h.isSettled()) // A rejection can do without its names.
	case h == nil && unsure, errors.Is(err, archive.ErrNotYet):
		return nil, errFetching()
	case h != nil:
		r = h.Request
	}
	if s, err := u.granted(id, r); s != nil || err != nil {
		return s, err
	}
	if h == nil {
		return u.unlisted(id, err)
	}
	return u.describe(h)
}

// granted describes a revocation that the windows of format 3 have carried out. The index forgets those.
func (u *Upgrade) granted(id request.ID, r *request.Request) (*api.Status, error) {
	if h, _ := u.owed(id); r == nil || r.Revocation == nil || h != nil && h.state == tally.Rejected {
		return nil, nil
	}
	end := u.published()
	switch batch, err := u.revokedBy(r.Revocation.List, end); {
	case errors.Is(err, logstore.ErrNoEntries):
		return nil, api.ErrExpired
	case err != nil:
		return nil, errFetching()
	case batch < end:
		return revoked(&api.Status{ID: id}, r, batch), nil
	}
	return nil, nil
}

// describe is for a held request that has no outcome of format 1 or 2.
func (u *Upgrade) describe(h *hold) (*api.Status, error) {
	standing := tally.Finding{Yes: h.Yes, No: h.No}
	for _, no := range h.No {
		standing.Yes &^= policy.Set(0).With(no.Operator)
	}
	s := newStatus(api.Pending, h.id, standing, h.Names)
	s.Revokes = h.Revocation != nil
	switch last, over := u.grace(h.id.Batch()); {
	case h.state == tally.Rejected:
		if s.State, s.Batch, s.Detail = api.Rejected, &last, u.rejection(last, standing); s.Barred(u.Log.Policy().Quorum) {
			s.Verdicts = slices.DeleteFunc(s.Verdicts, func(v api.Verdict) bool { return v.Yes }) // They have lapsed, and the key is not to blame.
			s.Detail = "Too few of the operators that had validated the request could endorse it after their upgrade. Send a new request."
		}
	case h.state == tally.Included, over && u.Log.Expired(last-1):
		return nil, api.ErrExpired
	}
	return s, nil
}

// unlisted describes a request that is not held here, and for which the archive has given no outcome.
func (u *Upgrade) unlisted(id request.ID, err error) (*api.Status, error) {
	switch {
	case err == nil:
		return nil, api.ErrUnknown
	case errors.Is(err, archive.ErrGone):
		return nil, api.ErrExpired
	case errors.Is(err, archive.ErrUnsure):
		return nil, fmt.Errorf("%w: it has no entry, and an earlier release kept no record of whether it was made; send a new one", api.ErrExpired)
	case errors.Is(err, archive.ErrLapsed) && u.disowns(id):
		return &api.Status{ID: id, State: api.Rejected, Detail: "Too few operators gave a verdict in time. Send a new request."}, nil
	case errors.Is(err, archive.ErrLapsed):
		return &api.Status{ID: id, State: api.Pending}, nil
	}
	u.Logger.Error("cannot read the archive", "error", err)
	return nil, errFetching()
}

func newStatus(state api.State, id request.ID, f tally.Finding, names []string) *api.Status {
	s := &api.Status{ID: id, State: state, Names: names}
	for operator := range f.Yes.All() {
		s.Verdicts = append(s.Verdicts, api.NewVerdict(operator, request.Verdict{}, names))
	}
	for _, no := range f.No {
		if !f.Yes.Has(no.Operator) {
			s.Verdicts = append(s.Verdicts, api.NewVerdict(no.Operator, no.Unfolded(), names))
		}
	}
	slices.SortFunc(s.Verdicts, func(a, b api.Verdict) int { return a.Operator - b.Operator })
	return s
}

// settled describes a request that is rejected or has entries. While it is open,
// it may be entered again.
func (u *Upgrade) settled(r *request.Request, results []archive.Result, open bool) (*api.Status, error) {
	results = slices.DeleteFunc(results, func(o archive.Result) bool { return o.State == tally.Waiting })
	first, last := results[0], results[len(results)-1]
	s := newStatus(api.Included, last.ID, last.Finding, r.Names)
	s.Batch = &first.Batch
	if first.State == tally.Rejected {
		s.State, s.Revokes = api.Rejected, r.Revocation != nil
		s.Detail = u.rejection(first.Batch, first.Finding)
		if first.Barred(u.Log.Policy().Quorum) {
			s.Detail = barred(r)
		}
		return s, nil
	}
	if first.State == tally.Revoked {
		return revoked(s, r, first.Batch), nil
	}
	pruned := false
	// A signature on a later window makes an entry verify, but gives it no standalone form.
	preferred := slices.IndexFunc(results, func(o archive.Result) bool {
		return (o.Yes & u.Log.WindowSigners(o.Batch)).Len() >= u.Log.Policy().Quorum
	})
	for i, o := range results {
		switch err := u.addEntry(s, o, r.Key, i >= preferred); {
		case errors.Is(err, logstore.ErrNoEntries):
			pruned = true
		case err != nil:
			return nil, errFetching()
		}
	}
	s.LastChancePassed = !open
	switch {
	case s.Certificate != nil:
	case pruned:
		s.Detail = "The certificate has expired, and this operator no longer keeps its entry."
	case s.LastChancePassed:
		s.Detail = "Too few of the entry's validators have signed its batch. Send a new request."
	default:
		s.Detail = "Waiting for more of the entry's validators to sign its batch."
	}
	return s, nil
}

// addEntry adds an entry to a status, with its certificate if that is the first
// to be usable of those that are eligible.
func (u *Upgrade) addEntry(s *api.Status, o archive.Result, key []byte, eligible bool) error {
	w, err := u.Log.Window(o.Batch)
	if err != nil {
		return err
	}
	head, _ := w.Batch(o.Batch)
	index, signers := head.Start+o.Entry, u.Log.Signers(o.Batch)|w.Signers()
	s.Entries = append(s.Entries, api.Entry{Batch: o.Batch, Index: index, Validators: o.Yes})
	if s.Certificate != nil || !eligible {
		return nil
	}
	if (o.Yes & signers).Len() < u.Log.Policy().Quorum {
		s.MissingSigners = o.Yes &^ signers
		return nil
	}
	s.MissingSigners = 0
	entry, head, proof, err := u.Log.Prove(o.Batch, index)
	if err != nil {
		return err
	}
	s.Certificate, err = mtc.NewCertificate(entry, key, index, head, proof)
	return err
}

func (u *Upgrade) rejection(batch uint64, f tally.Finding) string {
	p := u.Log.Policy().At(batch)
	operators, quorum := len(p.Operators), p.Quorum
	text := fmt.Sprintf("%d of the %d operators validated the request, and %d must. %d said no", f.Yes.Len(), operators, quorum, len(f.No))
	if len(f.No) > operators-quorum {
		return text + ", which settles it."
	}
	return fmt.Sprintf("%s, and %d gave no verdict in time.", text, operators-f.Yes.Len()-len(f.No))
}

func errFetching() error {
	return &api.RetryError{Reason: "this operator is fetching the request's batch from the others", After: time.Second}
}

// revoked describes a revocation that has been carried out.
func revoked(s *api.Status, r *request.Request, batch uint64) *api.Status {
	s.State, s.Batch, s.Detail = api.Revoked, &batch, fmt.Sprintf("The list of batch %d has the revocation.", batch)
	if len(r.Revocation.List.Keys()) > 0 {
		s.Detail += " No key that it lists will be certified again."
	}
	return s
}

// barred says why a request was rejected although a quorum said yes.
func barred(r *request.Request) string {
	if r.Revocation != nil {
		return "The operators approved the revocation, but the lists of both its batches were full. Send it again."
	}
	return "The key was revoked as compromised while the request waited. Make a new key."
}
