// Package verify decides whether to trust a Lantern certificate.
//
// A certificate is trusted if it is in date and for the name, its proof leads
// to a subtree that the newest known window lists for its batch, and a quorum of
// the operators that validated it have each signed a window with that subtree or,
// if the policy is instant, the log up to a slice that has the entry.
// The last rule makes the operators that checked the domain and the operators
// that vouch for the batch the same ones.
//
// That is the compact form. The standalone form carries the signatures of a quorum
// of its validators on a subtree with its entry, so it needs no window. Once a window lists
// its batch, either its path passes through that window's subtree, or more of its signers'
// keys are still in force than there may be liars.
//
// A certificate of either form is refused if a revocation list of the newest known
// window has its index, its key, or its key's negated point. A verifier knows of no
// revocation after that window, and with no window it knows of none at all.
//
// Operators, the draft and whether slices count are those in force for the certificate's batch. A view
// brings the amendments that it needs, so with views the founding policy is enough for ever.
//
// The package does no I/O and reads no clock outside the TLS hook. The caller
// supplies views; package mtctls fetches them.
package verify

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Verifier verifies the certificates of one consortium. It is safe for
// concurrent use, and Verify never waits for Update.
type Verifier struct {
	policy *policy.Policy

	updating sync.Mutex                  // held while view is replaced
	view     atomic.Pointer[window.View] // never nil
}

// New returns a verifier that trusts only standalone certificates until its first
// Update.
func New(p *policy.Policy) *Verifier {
	v := &Verifier{policy: p}
	v.view.Store(new(window.View))
	return v
}

// View returns all that the verifier has learned, or nil before the first
// Update. Giving it to a new verifier restores this one's state, which keeps a
// restart from being a rollback. The caller must not change it.
func (v *Verifier) View() window.View { return *v.view.Load() }

// Policy returns the newest policy that the verifier knows.
func (v *Verifier) Policy() *policy.Policy { return v.View().Newest(v.policy) }

// Verify returns nil if the DER certificate, of either form, is to be trusted for
// the DNS name at the given time. As in crypto/x509, an empty name is not checked.
//
// No batch is signed before its close, so the time is taken to be no earlier than
// the close of the newest window held.
//
// An error wraps one of this package's Err values, or is a *MissingSignersError.
func (v *Verifier) Verify(der []byte, name string, now time.Time) error {
	c, err := mtc.ParseCertificate(der)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if c.CAID != v.policy.CAID {
		return fmt.Errorf("%w: its issuer is CA %s, not %s", ErrInvalid, c.CAID, v.policy.CAID)
	}
	// Any other validity would let keys that were retired long ago date a certificate
	// back, and let it last.
	batch, ok := v.policy.BatchOfValidity(c.NotBefore, c.NotAfter)
	switch {
	case !ok:
		return fmt.Errorf("%w: no batch is valid from %s to %s", ErrInvalid, c.NotBefore.Format(time.RFC3339), c.NotAfter.Format(time.RFC3339))
	case now.Unix() > c.NotAfter.Unix():
		return fmt.Errorf("%w: it was valid until %s", ErrExpired, c.NotAfter.Format(time.RFC3339))
	case name != "" && !slices.ContainsFunc(c.Names, func(pattern string) bool { return matches(pattern, name) }):
		return fmt.Errorf("%w: it is for %q, not %q", ErrWrongName, c.Names, name)
	}
	view := v.View()
	t := trial{p: view.Newest(v.policy), view: view, now: now, c: c, batch: batch}
	t.sliced, t.standalone = c.NotBefore.Equal(v.policy.Opening(batch)), len(c.Signatures) > 0
	return t.judge()
}

// matches reports whether a certificate's lower-case name covers name. A
// wildcard stands for one whole label (RFC 9525, section 6.3).
func matches(pattern, name string) bool {
	name = strings.Map(lowerASCII, strings.TrimSuffix(name, "."))
	if parent, wild := strings.CutPrefix(pattern, "*."); wild {
		label, rest, _ := strings.Cut(name, ".")
		return label != "" && rest == parent
	}
	return pattern == name
}

// lowerASCII leaves other letters alone: Unicode folds the Kelvin sign to "k".
func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}
