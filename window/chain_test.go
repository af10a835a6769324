package window_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// replacing returns windows 0 to 5 of a log in which window 1 records that operator 8
// replaces operator 1, and the same of a fork in which nothing is amended.
func replacing() (ca *policytest.CA, windows, unamended []*window.Signed) {
	ca, other := policytest.NewCA(policy.Policy{}), policytest.NewCA(policy.Policy{})
	for n := range 6 {
		if n == 1 {
			ca.Amend([]policytest.Change{policytest.Evict(1), policytest.Admit(8)})
		} else {
			ca.Issue()
		}
		other.Issue()
		windows, unamended = append(windows, ca.View()[0]), append(unamended, other.View()[0])
	}
	return ca, windows, unamended
}

func TestAnAmendmentNeedsTheWindowThatRecordedIt(t *testing.T) {
	ca, windows, unamended := replacing()
	a, empty := ca.Policy.Amendment(), window.NewChain(ca.Policy)
	for _, w := range windows[1:3] {
		if c, err := empty.Extend(a, w); err != nil || c.Policy().RevisionHash() != ca.Policy.RevisionHash() {
			t.Errorf("with window %d: %v", w.Number, err)
		}
	}
	four := &window.Signed{Window: windows[1].Window, Signatures: windows[1].Signatures[:4]}
	for name, w := range map[string]*window.Signed{
		"a window before it": windows[0], "one without it": unamended[1], "one that its own operators sign": windows[3], "four signatures": four,
	} {
		if _, err := empty.Extend(a, w); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if _, err := empty.Extend(policytest.Amendment(empty.Policy(), policytest.Evict(2)), windows[1]); err == nil {
		t.Error("took another amendment, approved and never recorded")
	}
	if _, err := windows[1].Chain(ca.Policy).Extend(a, windows[1]); err == nil {
		t.Error("took one record twice")
	}
}

func TestAWindowIsJudgedByThePolicyInForce(t *testing.T) {
	ca, windows, unamended := replacing()
	founding := ca.Policy.Founding()
	for n, w := range windows {
		if err := errors.Join(w.Verify(founding), w.Verify(ca.Policy), w.CheckKnown(founding)); err != nil {
			t.Errorf("window %d, with its chain: %v", n, err)
		}
		alone, err := window.ParseSigned(founding, w.Marshal())
		if err == nil {
			err = alone.CheckKnown(founding)
		}
		if errors.Is(err, window.ErrUnknownPolicy) != (n >= 1) {
			t.Errorf("window %d, without its chain: %v", n, err)
		}
		if err := unamended[n].Verify(ca.Policy); errors.Is(err, window.ErrNotInForce) != (n >= 1) {
			t.Errorf("window %d of those who ignore the amendment: %v", n, err)
		}
	}
}

func TestTwoWindowsShowAnAmendmentUndoneOrRushed(t *testing.T) {
	_, windows, unamended := replacing()
	for older := range windows {
		for _, w := range windows[older+1:] {
			if err := w.Extends(windows[older].Window); err != nil {
				t.Error(err)
			}
		}
	}
	for name, pair := range map[string][2]*window.Signed{
		"never in force": {windows[1], unamended[3]}, "never announced": {unamended[1], windows[3]},
	} {
		if pair[1].Extends(pair[0].Window) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzChain(f *testing.F) {
	ca, windows, _ := replacing()
	founding, chain := ca.Policy.Founding(), windows[5].Chain(ca.Policy)
	f.Add(chain.MarshalRecord(1))
	f.Add(window.View{windows[5], windows[2]}.Bare().Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := window.NewChain(founding).ExtendEncoded(data)
		if err == nil && (len(c.Beyond(chain)) > 0 || !bytes.Equal(c.MarshalRecord(1), data)) {
			t.Error("a record is forged, or has two encodings")
		}
		if view, err := window.ParseView(founding, data); err == nil && len(view.Chain(founding).Beyond(chain)) > 0 {
			t.Error("a view brought in an amendment that nobody made")
		}
	})
}
