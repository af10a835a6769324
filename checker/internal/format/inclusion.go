package format

import (
	"errors"
	"fmt"
)

// A Place is where an entry is, and whom it names.
type Place struct {
	Batch, Index uint64
	Validators   []int
}

// VerifyInclusion checks that the log of a slice has the entry for a subject at a place.
func (p *Policy) VerifyInclusion(subject Entry, at Place, path []Hash, s *Slice) error {
	e := subject
	e.Batch, e.Validators, e.Dense = at.Batch, SetOf(at.Validators...), true
	if at.Batch > s.Batch || e.Validators.Len() < p.Quorum || e.Validators&^p.MembersAt(at.Batch) != 0 {
		return fmt.Errorf("slice %d cannot have an entry of batch %d with the validators %v", s.Number, at.Batch, e.Validators)
	}
	root, err := climb(Leaf(p.encodeEntry(&e)), at.Index, s.Size, path)
	if err == nil && root != s.Root {
		err = errors.New("the path does not lead to the slice's root")
	}
	return err
}
