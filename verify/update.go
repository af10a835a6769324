package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/window"
)

// Update verifies a view from any source and merges it with what is held, of
// which nothing is ever taken back. The verifier keeps the view's windows, so
// the caller must not change them. They may be bare.
//
// A view with a bad signature, or with a window that lacks a quorum of the operators
// in force or the amendments that it names, changes nothing. Nor does one that lacks a
// revocation list which is not held either: that gives [window.ErrMissingList].
// Nor does one that contradicts itself or the held view: that gives a
// *ConflictError. A view that is merely behind gives ErrRollback, but any
// signatures that it adds are kept.
func (v *Verifier) Update(view window.View) error {
	if len(view) == 0 {
		return errors.New("view has no window")
	}
	v.updating.Lock()
	defer v.updating.Unlock()
	held := v.View()
	chain, err := mergeChains(held, held.Chain(v.policy), view.Chain(v.policy))
	if err != nil {
		return err
	}
	if err := checkIgnored(chain, view[0]); err != nil {
		return err
	}
	p, view := chain.Newest(v.policy), view.WithChain(chain)
	for i, s := range view {
		verify := s.Verify
		if s.IsBare() { // so that no part is kept unchecked
			view[i], verify = s.Bare(), s.VerifyBare
		}
		if err := cmp.Or(s.CheckKnown(p), verify(p)); err != nil {
			return err
		}
	}

	all := slices.Concat(held, view)
	if err := checkAll(all); err != nil {
		return err
	}
	merged := window.NewView(all...).WithLists(held, view[0].Lists()...)
	if err := merged[0].CheckLists(); err != nil {
		return err
	}
	merged[0].Revoked() // merged now, so that no handshake waits for it
	v.view.Store(&merged)
	if view[0].Number < merged[0].Number {
		return fmt.Errorf("%w: it ends at batch %d, and window %d is held", ErrRollback, view[0].Number, merged[0].Number)
	}
	return nil
}

// mergeChains returns the longer of two chains, if they agree with each other and
// with the windows held.
func mergeChains(held window.View, ours, theirs *window.Chain) (*window.Chain, error) {
	news := theirs.Beyond(ours)
	switch {
	case theirs.Policy().Hash() != ours.Policy().Hash():
		return nil, window.ErrOtherPolicy
	case len(news) == 0:
		return ours, nil
	}
	return theirs, checkAll(slices.Concat(ours.Beyond(theirs), held, news[:1]))
}

// checkIgnored returns a *ConflictError if s goes on as though one of chain's
// amendments had not been made, and a quorum of the policy before that has signed it.
func checkIgnored(chain *window.Chain, s *window.Signed) error {
	p := chain.Policy()
	if errors.Is(s.CheckKnown(p), window.ErrNotInForce) && s.VerifyBare(p.Founding()) == nil {
		ignored := chain.Beyond(s.Chain(p))
		return checkAll(append(ignored[:min(len(ignored), 1)], s.Bare()))
	}
	return nil
}

func checkAll(windows []*window.Signed) error {
	for i, a := range windows {
		for _, b := range windows[:i] {
			if err := CheckAgreement(a, b); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckAgreement returns a *ConflictError if no one log has both windows.
func CheckAgreement(a, b *window.Signed) error {
	if a.Number > b.Number {
		a, b = b, a
	}
	var cause error
	if a.Number < b.Number {
		cause = b.Extends(a.Window)
	} else if a.Hash() != b.Hash() {
		cause = fmt.Errorf("there are two windows %d", a.Number)
	}
	if cause != nil {
		return &ConflictError{A: a, B: b, cause: cause}
	}
	return nil
}
