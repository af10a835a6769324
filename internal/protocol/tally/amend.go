package tally

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
)

// Amend returns the policy that follows p if window n records a. unproven are the
// newcomers that have yet to sign.
func Amend(p *policy.Policy, a *policy.Amendment, n uint64, unproven policy.Set) (*policy.Policy, error) {
	next, err := p.Amend(a, n)
	if err != nil {
		return nil, err
	}
	if next.TallyVersion != Version {
		return nil, fmt.Errorf("the amendment asks for tally version %d, and this release has only %d", next.TallyVersion, Version)
	}
	if next.NeedsSlices() {
		return nil, errors.New("the amendment asks for instant certificates or draft 9, which this release reads but does not issue")
	}
	return next, next.CheckNewcomers(unproven)
}

// amend takes at most one of the amendments in the cut's lanes: of those that are
// valid, the one whose encoding sorts first. While one is pending, none is.
func (d *decision) amend() (_ *policy.Policy, unproven policy.Set) {
	if d.Outcomes != nil {
		unproven = d.Outcomes.Unproven & d.Policy.Members() &^ d.signers
	}
	var offered [][]byte
	for _, tip := range d.Tips {
		if tip.Amendment != nil && d.tenure.Counts(tip) {
			offered = append(offered, tip.Amendment)
		}
	}
	slices.SortFunc(offered, bytes.Compare)
	for _, encoded := range slices.CompactFunc(offered, bytes.Equal) {
		a, err := policy.ParseAmendment(encoded)
		if err != nil {
			continue
		}
		if next, err := Amend(d.Policy, a, d.batch(), unproven); err == nil {
			return next, unproven | next.Joined()
		}
	}
	return d.Policy, unproven
}

// Counting returns those verdicts of a carried outcome that count in the next batch,
// whose tenure is given. A stranded line's may be as old as its request.
func (h *Header) Counting(t lane.Tenure, o Outcome) Finding {
	given := h.Batch
	if o.Stranded() {
		given = o.ID.Batch()
	}
	void := t.Void(given)
	if void == 0 {
		return o.Finding
	}
	isVoid := func(no lane.Objection) bool { return void.Has(no.Operator) }
	return Finding{Yes: o.Yes &^ void, No: slices.DeleteFunc(slices.Clone(o.No), isVoid)}
}
