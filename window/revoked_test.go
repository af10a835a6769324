package window_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

func TestAViewHasOnlyTheListsThatItNames(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	one, two, other := revocation.New(nil, []mtc.Hash{{1}}), revocation.New(nil, []mtc.Hash{{2}}), revocation.New(nil, []mtc.Hash{{3}})
	ca.Revoke(one)
	ca.Revoke(two)
	ca.Revoke(one)
	whole := ca.View().Marshal()
	windows := whole[:len(whole)-2*(4+one.Size())]
	for _, c := range []struct {
		lists   []*revocation.List
		parses  bool
		missing []uint64
	}{
		{[]*revocation.List{one, two}, true, nil},
		{[]*revocation.List{two}, true, []uint64{0, 2}},
		{nil, true, []uint64{0, 1, 2}},
		{lists: []*revocation.List{two, one}},
		{lists: []*revocation.List{one, two, one}},
		{lists: []*revocation.List{one, other}},
		{lists: []*revocation.List{one, nil}},
	} {
		b := slices.Clone(windows)
		for _, l := range c.lists {
			b = append(binary.BigEndian.AppendUint32(b, uint32(l.Size())), l.Marshal()...)
		}
		view, err := window.ParseView(ca.Policy, b)
		if (err == nil) != c.parses || c.parses && !slices.Equal(view[0].MissingLists(), c.missing) {
			t.Errorf("a view that ends with %x: %v", b[len(windows):], err)
		}
	}
}

func TestAServedViewLeavesOutWhatDoesNotFit(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	large, err := revocation.Parse(append([]byte{0x71}, make([]byte, 16<<20)...))
	if err != nil {
		t.Fatal(err)
	}
	ca.Revoke(large)
	ca.Revoke(revocation.New(nil, []mtc.Hash{{1}}))
	view, err := window.ParseView(ca.Policy, ca.View().MarshalServed())
	if err != nil || !slices.Equal(view[0].MissingLists(), []uint64{0}) || len(ca.View().Marshal()) < large.Size() {
		t.Errorf("not just the large list is left out, and just of what is served: %v", err)
	}
}

func TestFormat1RevokesNothing(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Format = window.Format1
	ca.Issue()
	ca.Format = window.Format2
	ca.Issue()
	ca.Window.Revocations[0][0] = 1
	if _, err := window.Parse(ca.Policy, ca.Window.Marshal()); err == nil {
		t.Error("a batch of format 1 has a list")
	}
}
