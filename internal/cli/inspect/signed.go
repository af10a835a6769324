package inspect

import (
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func describeSigned(data []byte, p *policy.Policy) (d Description, err error) {
	view := make(window.View, 1)
	switch {
	case p == nil:
		return nil, errors.New("this looks like a window, a slice or a view, which can be read only with --policy")
	case window.IsSignedSlice(data):
		return describeSlice(data, p)
	case window.IsView(data):
		d.add("Kind", "view")
		view, err = window.ParseView(p, data)
	default:
		d.add("Kind", "signed window")
		view[0], err = window.ParseSigned(p, data)
	}
	if err != nil {
		return nil, err
	}
	for _, s := range view {
		d.addWindow(p, s)
	}
	return d, nil
}

func (d *Description) addWindow(p *policy.Policy, s *window.Signed) {
	head := s.Head()
	d.add(fmt.Sprintf("Window %d", s.Number), "%v", s.Hash())
	d.add("  Format", "%d", s.Format)
	d.add("  Closed", "%s", p.Close(s.Number).Format(time.RFC3339))
	d.add("  Batches", "%d to %d", s.First(), s.Number)
	d.add("  Newest", "[%d, %d) with head %v", head.Start, head.End, head.Hash)
	if s.Format == window.Format3 {
		for _, subtree := range s.Subtrees(s.Number) {
			d.add("  Subtree", "[%d, %d) with hash %v", subtree.Start, subtree.End, subtree.Hash)
		}
		d.add("  Slice", "%d, at %s", s.Closing.Number, timeOf(s.Slice()))
	}
	d.add("  Log", "size %d with root %v", s.Size, s.Root)
	d.add("  Previous", "%v", s.Previous)
	if amendments := s.Under(p).Revision(); amendments > 0 {
		d.add("  Policy", "as of amendment %d", amendments)
	}
	if all := s.Revoked(); all != nil {
		d.add("  Revoked", "%d indexes and %d keys, in %d lists that are in this file", all.Count(), len(all.Keys()), len(s.Lists()))
	}
	for _, c := range s.Cosignatures() {
		d.add("  Signed size", "%d, by operator %d", c.Size, c.Operator)
	}
	verify := s.Verify
	if s.IsBare() { // as a relying party keeps it
		verify = s.VerifyBare
	}
	d.addSigners(s.Signers(), verify(p))
}

func describeSlice(data []byte, p *policy.Policy) (d Description, err error) {
	s, err := window.ParseSignedSlice(p, data)
	if errors.Is(err, window.ErrUnknownPolicy) {
		return nil, fmt.Errorf("%w\nGive --policy the file that `lantern amend fetch` prints", err)
	} else if err != nil {
		return nil, err
	}
	d.add("Kind", "signed slice")
	d.add(fmt.Sprintf("Slice %d", s.Number), "%v", s.Hash())
	if s.Closes() {
		d.add("  Batch", "%d, which it closes", s.Batch)
	} else {
		d.add("  Batch", "%d", s.Batch)
	}
	d.add("  Time", "%s", timeOf(s.Slice))
	d.add("  Log", "size %d with root %v", s.Size, s.Root)
	d.add("  Previous", "%v", s.Previous)
	d.addSigners(s.Signers(), s.Verify(p))
	return d, nil
}

func timeOf(s *window.Slice) string { return time.UnixMilli(s.Time).UTC().Format(time.RFC3339Nano) }

func (d *Description) addSigners(signers policy.Set, failure error) {
	if failure != nil {
		d.add("  Signers", "NOT VERIFIED: %v", failure)
	} else {
		d.add("  Signers", "%v (verified)", signers)
	}
}
