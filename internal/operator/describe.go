package operator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A describer turns outcomes into what an owner is told. It serves one turn of a call.
type describer struct {
	*session
	reader *archive.Reader
}

func (d *describer) describe(f finding) (*api.Status, error) {
	switch {
	case f.err != nil:
		return nil, f.err
	case f.old:
		return d.archived(f.id)
	case f.pending != nil:
		return d.pending(*f.pending), nil
	}
	var results []archive.Result
	for batch, o := range f.history.Find(f.id) {
		results = append(results, archive.Result{Batch: batch, Outcome: o})
	}
	last := &results[len(results)-1]
	r, err := d.request(last.Outcome)
	if err != nil {
		select {
		case d.queries <- func() { d.node.Retrieve(last.Parcel) }:
		default: // The owner will ask again.
		}
		return nil, errFetching()
	}
	if last.Outcome, err = d.whole(last.Outcome); err != nil {
		return nil, errFetching() // The page is pruned or damaged, and the archive is to answer.
	}
	return d.settled(r, results, f.history.IsOpen(d.view.Load().Policy, f.id))
}

// request reads a request back from its parcel.
func (d *describer) request(o tally.Outcome) (*request.Request, error) {
	return d.stored.request(d.wal, d.view.Load().Policy, o)
}

// whole reads back the verdicts that memory has no room for.
func (d *describer) whole(o tally.Outcome) (tally.Outcome, error) {
	return o.Whole(d.view.Load().Policy, func(page mtc.Hash) (body []byte, _ error) {
		raw, err := d.wal.Read(page)
		if err == nil {
			_, body, err = message.Split(raw)
		}
		return body, err
	})
}

func (d *describer) pending(o tally.Outcome) *api.Status {
	o, _ = d.whole(o) // The verdicts so far are only progress.
	r, err := d.request(o)
	if err != nil { // it may have come just now, and not be synced yet
		return newStatus(api.Pending, o, nil)
	}
	s := newStatus(api.Pending, o, r.Names)
	s.Revokes = r.Revocation != nil
	return s
}

func newStatus(state api.State, o tally.Outcome, names []string) *api.Status {
	s := &api.Status{ID: o.ID, State: state, Names: names}
	for operator := range o.Yes.All() {
		s.Verdicts = append(s.Verdicts, api.NewVerdict(operator, request.Verdict{}, names))
	}
	for _, no := range o.No {
		if !o.Yes.Has(no.Operator) {
			s.Verdicts = append(s.Verdicts, api.NewVerdict(no.Operator, no.Verdict, names))
		}
	}
	slices.SortFunc(s.Verdicts, func(a, b api.Verdict) int { return a.Operator - b.Operator })
	return s
}

// settled describes a request that is rejected or has entries. While it is open,
// it may be entered again.
func (d *describer) settled(r *request.Request, results []archive.Result, open bool) (*api.Status, error) {
	results = slices.DeleteFunc(results, func(o archive.Result) bool { return o.State == tally.Waiting })
	first, last := results[0], results[len(results)-1]
	s := newStatus(api.Included, last.Outcome, r.Names)
	s.Batch = &first.Batch
	if first.State == tally.Rejected {
		s.State, s.Revokes = api.Rejected, r.Revocation != nil
		s.Detail = rejection(len(d.Newest().At(first.Batch).Operators), d.policy.Quorum, first.Finding)
		if first.Barred(d.policy.Quorum) {
			s.Detail = barred(r)
		}
		return s, nil
	}
	if first.State == tally.Revoked {
		return revoked(s, r, first), nil
	}
	pruned := false
	// A signature on a later window makes an entry verify, but gives it no standalone form.
	preferred := slices.IndexFunc(results, func(o archive.Result) bool {
		return (o.Yes & d.store.WindowSigners(o.Batch)).Len() >= d.policy.Quorum
	})
	for i, o := range results {
		switch err := d.addEntry(s, o, r.Key, i >= preferred); {
		case errors.Is(err, logstore.ErrPruned):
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
func (d *describer) addEntry(s *api.Status, o archive.Result, key []byte, eligible bool) error {
	w, err := d.store.Window(o.Batch)
	if err != nil {
		return err
	}
	head, _ := w.Batch(o.Batch)
	index, signers := head.Start+o.Entry, d.store.Signers(o.Batch)|w.Signers()
	s.Entries = append(s.Entries, api.Entry{Batch: o.Batch, Index: index, Validators: o.Yes})
	if s.Certificate != nil || !eligible {
		return nil
	}
	if (o.Yes & signers).Len() < d.policy.Quorum {
		s.MissingSigners = o.Yes &^ signers
		return nil
	}
	s.MissingSigners = 0
	entry, head, proof, err := d.store.Prove(o.Batch, index)
	if err != nil {
		return err
	}
	s.Certificate, err = mtc.NewCertificate(entry, key, index, head, proof)
	return err
}

func rejection(operators, quorum int, f tally.Finding) string {
	text := fmt.Sprintf("%d of the %d operators validated the request, and %d must. %d said no", f.Yes.Len(), operators, quorum, len(f.No))
	if len(f.No) > operators-quorum {
		return text + ", which settles it."
	}
	return fmt.Sprintf("%s, and %d gave no verdict in time.", text, operators-f.Yes.Len()-len(f.No))
}

func errFetching() error {
	return &api.RetryError{Reason: "this operator is fetching the request's batch from the others", After: time.Second}
}
