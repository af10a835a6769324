package history

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A Spec says what history to make.
type Spec struct {
	Batches uint64
	Entries int // in each batch
	Seed    uint64

	// Format is that of the last batches, and 2 by default. Before them come Format1 batches in
	// format 1, and then Format2 in format 2.
	Format           window.Format
	Format1, Format2 uint64
	// Amendment, if it is set, is recorded by the first of the last batches.
	Amendment *policy.Amendment
	// Revoked is how many of its own entries, from its last back, each batch revokes after format 1.
	Revoked int
	// Absent, if it is set, is an operator whose last signature is on a slice halfway through the last
	// batch but one. That batch's first entry has only a quorum of validators, so it needs that signature.
	Absent int
}

func (spec Spec) check(p *policy.Policy) error {
	last := cmp.Or(spec.Format, window.Format2)
	switch {
	case spec.Entries < 0 || uint64(spec.Entries) > p.Capacity*uint64(len(p.Operators)):
		return fmt.Errorf("the policy's capacity does not allow batches of %d entries", spec.Entries)
	case last > window.Format3:
		return fmt.Errorf("there is no format %d", last)
	case spec.Format1 > spec.Batches || spec.Format2 > spec.Batches || spec.earlier() > 0 && spec.earlier() >= spec.Batches:
		return fmt.Errorf("%d batches leave none for format %d after those of earlier formats", spec.Batches, last)
	case spec.Format2 > 0 && last == window.Format1:
		return errors.New("format 1 cannot follow format 2")
	case p.NeedsSlices() && spec.formatOf(0) != window.Format3:
		return errors.New("instant certificates and draft 9 need format 3")
	case spec.Revoked < 0 || spec.Revoked > spec.Entries:
		return fmt.Errorf("a batch of %d entries cannot revoke %d of them", spec.Entries, spec.Revoked)
	case spec.Absent == 0:
		return nil
	case spec.Absent < 0 || p.Operator(spec.Absent) == nil || p.Faults() == 0:
		return fmt.Errorf("the consortium has no operator %d that it can do without", spec.Absent)
	case spec.Batches < 2 || p.WindowLength < 2 || spec.Entries == 0 || !spec.instant(p, spec.leaving()):
		return errors.New("an absent operator needs entries, and two last batches of format 3 with instant certificates")
	}
	return nil
}

// earlier returns how many batches are before those of spec.Format.
func (spec Spec) earlier() uint64 { return spec.Format1 + spec.Format2 }

func (spec Spec) formatOf(batch uint64) window.Format {
	switch {
	case batch < spec.Format1:
		return window.Format1
	case batch < spec.earlier():
		return window.Format2
	}
	return cmp.Or(spec.Format, window.Format2)
}

func (spec Spec) instant(p *policy.Policy, batch uint64) bool {
	if spec.Amendment != nil {
		if amended, err := p.Amend(spec.Amendment, spec.earlier()); err == nil {
			p = amended
		}
	}
	return p.At(batch).Instant
}

// leaving returns the batch in which the absent operator stops.
func (spec Spec) leaving() uint64 { return spec.Batches - 2 }

// sites is for [Author.Sites]. An operator validates nothing once it is absent.
func (spec Spec) sites(p *policy.Policy) func(uint64, int) (Site, bool) {
	if spec.Absent == 0 {
		return nil
	}
	plain, absent := &Author{Policy: p, Seed: spec.Seed}, policy.Set(0).With(spec.Absent)
	return func(batch uint64, i int) (Site, bool) {
		if batch < spec.leaving() || batch == spec.leaving() && i > 0 && i < (spec.Entries+1)/2 {
			return Site{}, false
		}
		s := plain.Site(batch, i)
		if s.Validators = p.Members() &^ absent; batch == spec.leaving() && i == 0 {
			s.Validators = absent
			for operator := range p.Members().All() {
				if s.Validators.Len() < p.Quorum {
					s.Validators = s.Validators.With(operator)
				}
			}
		}
		return s, true
	}
}

// revoked returns the list of a's next batch.
func (spec Spec) revoked(a *Author) *revocation.List {
	if spec.Revoked == 0 || a.Format == window.Format1 {
		return nil
	}
	start := mtc.DenseStart(a.edge.Size)
	if a.Format == window.Format2 {
		start = mtc.BatchStart(a.edge.Size+1, uint64(spec.Entries))
	}
	end := start + uint64(spec.Entries)
	return revocation.New([]revocation.Range{{Start: end - uint64(spec.Revoked), End: end}}, nil)
}
