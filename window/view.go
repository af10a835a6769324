package window

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/policy"
)

// View is what a relying party fetches: the newest window and then, for each
// operator that has not signed it, the newest window that it did sign. So an
// operator's outage does not undo the certificates that it has signed.
// In format 3 its windows also carry a [Cosignature] for each operator that has signed
// more of the log than those show. Numbers descend, and every window carries a quorum of signatures.
type View []*Signed

// NewView returns the view of a set of windows, given in any order. The caller
// must have verified them, and none may conflict with another. Signatures on
// one window are merged, and a window is left out if it adds no signer and no
// cosignature that is needed, or lists no live batch.
func NewView(windows ...*Signed) View {
	windows = slices.Clone(windows)
	slices.SortStableFunc(windows, func(a, b *Signed) int { return cmp.Compare(b.Number, a.Number) })
	var live View
	for _, s := range windows {
		if last := len(live) - 1; last >= 0 && s.Number == live[last].Number {
			live[last] = live[last].Merge(s.Signatures...).Carrying(s.cosignatures...)
		} else if last < 0 || s.Number >= live[0].First() {
			live = append(live, s)
		}
	}
	live.keepFarthest()
	var view View
	var covered policy.Set
	for i, s := range live {
		if i == 0 || s.Signers()&^covered != 0 || len(s.cosignatures) > 0 {
			view, covered = append(view, s), covered|s.Signers()
		}
	}
	return view
}

// Published returns how many batches v shows to be published, which is the number of the first that it lacks.
func (v View) Published() uint64 {
	if len(v) == 0 {
		return 0
	}
	return v[0].Number + 1
}

// Signers returns the operators that have signed a window of v which lists the
// same head for the batch as the newest window does.
func (v View) Signers(batch uint64) policy.Set {
	var signers policy.Set
	for _, s := range v {
		if s.listsAs(v[0].Window, batch) {
			signers |= s.Signers()
		}
	}
	return signers
}

// maxWindows bounds a view, each of whose windows adds a signer or a cosignature.
func maxWindows(p *policy.Policy) int { return 2 * p.Everyone().Len() }

// MaxViewSize returns the size of the largest view that a source serves in p's
// consortium, however it comes to be amended.
func MaxViewSize(p *policy.Policy) int {
	return 3 + policy.MaxAmendments*(4+MaxRecordSize(p)) + policy.MaxOperator*(2*(4+MaxSignedSize(p)+1)+MaxCosignatureSize) + maxSentLists
}

// Marshal returns the view's encoding, with the chain and the revocation lists that
// its newest window carries.
func (v View) Marshal() []byte {
	if len(v) == 0 {
		return v.marshalWindows()
	}
	return appendLists(v.marshalWindows(), v[0].Lists())
}

func (v View) marshalWindows() []byte {
	b := []byte{viewV1}
	switch amended := len(v) > 0 && v[0].chain != nil; {
	case amended && v.hasCosignatures():
		b = v[0].chain.appendTo([]byte{viewV3})
	case amended:
		b = v[0].chain.appendTo([]byte{viewV2})
	case v.hasCosignatures():
		b = []byte{viewV3, 0}
	}
	b = append(b, byte(len(v)))
	for _, s := range v {
		if b = appendBlock(b, s.Marshal()); b[0] == viewV3 {
			b = s.appendCosignatures(b)
		}
	}
	return b
}

// ParseView parses a view of policy p, which has at least one window.
// It checks the records of any amendments, and verifies no
// signature of the windows themselves. The result aliases b.
func ParseView(p *policy.Policy, b []byte) (View, error) {
	s := cryptobyte.String(b)
	version, err := readVersion(&s, "view", viewV1, viewV2, viewV3)
	chain := NewChain(p)
	switch {
	case version == viewV3 && len(s) > 0 && s[0] == 0: // no amendments
		s.Skip(1)
	case version > viewV1:
		chain, err = readChain(p, &s)
	}
	if err != nil {
		return nil, err
	}
	p = chain.Newest(p)
	var count uint8
	if !s.ReadUint8(&count) || count == 0 || int(count) > maxWindows(p) {
		return nil, fmt.Errorf("view has %d windows, want 1 to %d", count, maxWindows(p))
	}
	view := make(View, count)
	for i := range view {
		var block []byte
		if !readBlock(&s, &block) {
			return nil, errors.New("view is cut short")
		}
		signed, err := ParseSigned(p, block)
		if err == nil && version == viewV3 {
			signed, err = signed.readCosignatures(&s)
		}
		if err != nil {
			return nil, err
		}
		if i > 0 && signed.Number >= view[i-1].Number {
			return nil, errors.New("view's windows are not in descending order")
		}
		view[i] = signed.WithChain(chain)
	}
	if version == viewV3 && !view.hasCosignatures() {
		return nil, errors.New("view has none of the signed sizes that its version is for")
	}
	return view.readLists(s)
}

// IsView reports whether b starts as a view does.
func IsView(b []byte) bool {
	return len(b) > 6 && (b[0] == viewV1 && IsSigned(b[6:]) ||
		(b[0] == viewV2 || b[0] == viewV3) && b[6] == recordV1 || b[0] == viewV3 && b[1] == 0 && IsSigned(b[7:]))
}
