package format

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// These are the results of docs/reference/vectors that a [Verifier] tells apart. Any other
// error means that what it was given is not valid.
var (
	ErrConflict       = errors.New("conflict")
	ErrMissingSigners = errors.New("missing-signers")
	ErrRevoked        = errors.New("revoked")
	ErrWindowTooOld   = errors.New("window-too-old")
	ErrExpired        = errors.New("expired")
	ErrNotYetValid    = errors.New("not-yet-valid")
	ErrWrongName      = errors.New("wrong-name")
)

// A Verifier is a relying party that forgets nothing. It amends its policy as views tell it to.
type Verifier struct {
	policy  *Policy
	windows []heldWindow // newest first
	lists   map[Hash]Revocations
}

// A heldWindow is a valid window, with all who are known to have signed it or a size of its log.
type heldWindow struct {
	*Window
	signers Set
	sizes   []signedSize
}

// NewVerifier returns one that has no view.
func NewVerifier(p *Policy) *Verifier { return &Verifier{policy: p, lists: map[Hash]Revocations{}} }

// AddView verifies a view, and takes all of its windows or none.
func (v *Verifier) AddView(raw []byte) error {
	for _, record := range Records(raw) {
		if err := v.policy.Amend(record); err != nil {
			return err
		}
	}
	view, lists, err := v.policy.parseView(raw)
	if err != nil {
		return err
	}
	return v.add(view, lists, false)
}

// AddUpdate is like [Verifier.AddView], for an update on all the windows that v has.
func (v *Verifier) AddUpdate(raw []byte) error {
	var have []*Window
	for _, w := range v.windows {
		have = append(have, w.Window)
	}
	view, lists, err := v.policy.parseUpdate(raw, have)
	if err != nil {
		return err
	}
	return v.add(view, lists, true)
}

func (v *Verifier) add(view []SignedWindow, lists map[Hash]Revocations, update bool) error {
	windows := slices.Clone(v.windows)
	for _, s := range view {
		i := slices.IndexFunc(windows, func(w heldWindow) bool { return w.Hash == s.Hash })
		if i < 0 {
			i, windows = len(windows), append(windows, heldWindow{Window: s.Window})
		}
		var known Set
		if update {
			known = windows[i].signers
		}
		signers, err := v.policy.verifySigned(s, known)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(windows, func(w heldWindow) bool { return w.conflicts(s.Window) }) {
			return fmt.Errorf("%w: window %d", ErrConflict, s.Number)
		}
		windows[i].signers |= signers
		windows[i].sizes = slices.Concat(windows[i].sizes, s.sizes)
	}
	maps.Copy(v.lists, lists)
	slices.SortFunc(windows, func(a, b heldWindow) int { return cmp.Compare(b.Number, a.Number) })
	for _, w := range windows[:min(1, len(windows))] {
		for _, name := range w.Lists {
			if _, ok := v.lists[name]; !ok && name != (Hash{}) {
				return fmt.Errorf("window %d names a revocation list that is missing", w.Number)
			}
		}
	}
	v.windows = windows
	return nil
}

// verifySigned checks a window's signatures and signed sizes, and returns its signers with those already known.
func (p *Policy) verifySigned(s SignedWindow, known Set) (Set, error) {
	signed := p.windowStatement(s.Window)
	if s.bare {
		signed.trees = nil
	}
	signers, err := p.verifyQuorum(signed, s.Signatures, known)
	for _, size := range s.sizes {
		err = errors.Join(err, p.verifySize(s.Window, size))
	}
	return signers, errors.Join(err, p.checkNamed(s.named, s.Number, 2))
}

// VerifySlices checks signed slices, and that they agree with each other and with the newest window.
func (v *Verifier) VerifySlices(signed ...[]byte) error {
	var seen []*Slice
	for _, raw := range signed {
		s, err := v.policy.VerifySlice(raw)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(seen, s.Conflicts) || len(v.windows) > 0 && v.windows[0].ConflictsWithSlice(s) {
			return fmt.Errorf("%w: slice %d", ErrConflict, s.Number)
		}
		seen = append(seen, s)
	}
	return nil
}

// Verify checks a certificate of either form and any format.
func (v *Verifier) Verify(raw []byte, name string, now time.Time) error {
	c, err := v.policy.ParseCertificate(raw)
	if err != nil {
		return err
	}
	if err := v.checkTime(c, now); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.Names, func(pattern string) bool { return matches(pattern, name) }) {
		return ErrWrongName
	}
	if len(v.windows) > 0 && c.Batch <= v.windows[0].Number {
		err = v.checkListed(c)
	} else {
		err = v.checkUnlisted(c)
	}
	if err != nil || len(v.windows) == 0 {
		return err
	}
	if slices.ContainsFunc(v.windows[0].Lists, func(name Hash) bool { return v.lists[name].Covers(c.Index, c.keyHash) }) {
		return ErrRevoked
	}
	return nil
}

func (v *Verifier) checkTime(c *Certificate, now time.Time) error {
	now, notBefore := now.Truncate(time.Second), v.policy.notBefore(&c.Entry)
	if len(v.windows) > 0 && now.Before(v.policy.Close(v.windows[0].Number)) {
		now = v.policy.Close(v.windows[0].Number)
	}
	if c.Standalone() {
		notBefore = notBefore.Add(-time.Hour)
	}
	switch {
	case now.Before(notBefore):
		return ErrNotYetValid
	case now.After(v.policy.notAfter(c.Batch)):
		return ErrExpired
	}
	return nil
}

func matches(pattern, name string) bool {
	name = strings.ToLower(strings.TrimSuffix(name, "."))
	label, parent, _ := strings.Cut(name, ".")
	return pattern == name || label != "" && pattern == "*."+parent
}

// checkUnlisted judges a certificate of a batch that the view has not reached.
func (v *Verifier) checkUnlisted(c *Certificate) error {
	if !c.Standalone() {
		return ErrWindowTooOld
	}
	if len(v.windows) > 0 && v.windows[0].Dense(c.Batch) && (!c.Dense || c.Index < denseStart(v.windows[0].Size)) {
		return errors.New("the certificate has no place after the newest window")
	}
	return v.policy.CheckStandalone(c)
}

// checkListed judges a certificate that has not expired, of a batch that the view has reached.
func (v *Verifier) checkListed(c *Certificate) error {
	p, w := v.policy, v.windows[0]
	b, subtree := w.row(c.Batch), w.SubtreeOf(c.Batch, c.Index)
	sameRange := c.Proves.Start == subtree.Start && c.Proves.End == subtree.End
	switch {
	case c.Dense != w.Dense(c.Batch) || c.Index < b.Start || c.Index >= b.End || p.validators(c).Len() < p.Quorum:
		return errors.New("the certificate is not in its batch, or has too few validators")
	case c.Proves != subtree && (sameRange || !c.Dense || !c.Standalone()):
		return errors.New("the proof does not lead to a subtree of its batch")
	case c.Proves == subtree && (c.Dense || !c.Standalone()) && (v.signers(c)&p.validators(c)).Len() >= p.Quorum:
		return nil
	case !c.Standalone():
		return ErrMissingSigners
	}
	closing := c.Proves.End > w.Size || slices.ContainsFunc(w.Batches, func(b Batch) bool { return b.End == c.Proves.End })
	if !closing && !p.at(c.Batch).instant {
		return errors.New("the certificate rests on a slice, and its batch is not instant")
	}
	if faults := (p.Quorum - 1) / 2; !c.passesThrough(subtree) && p.signersFrom(w.Number, c).Len() <= faults {
		return errors.New("the window does not confirm the certificate, and too few keys in force have signed it")
	}
	return p.CheckStandalone(c)
}

// signers returns those who have signed a head that has c's entry. No two windows that v holds differ on a row.
func (v *Verifier) signers(c *Certificate) (signers Set) {
	for _, w := range v.windows {
		if !w.lists(c.Batch) {
			continue
		}
		signers |= w.signers
		for _, s := range w.sizes {
			if c.Dense && v.policy.at(c.Batch).instant && s.log.End > c.Index {
				signers |= SetOf(s.operator)
			}
		}
	}
	return signers
}
