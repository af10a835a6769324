package observe

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A bench has a ledger, for which operators 6 and 7 are liars, and two CAs that
// have each issued a different batch 0.
type bench struct {
	*ledger
	ca, fork *policytest.CA
	forged   []byte // the fork's certificate
}

func newBench() bench {
	ca := policytest.NewCA(policy.Policy{Start: time.Now().Truncate(time.Second), Period: time.Minute})
	ca.Format = window.Format3
	fork := *policytest.NewCA(policy.Policy{Start: ca.Policy.Start, Period: time.Minute})
	fork.Format = window.Format3
	ca.Issue()
	certificates := fork.Issue(policytest.Subject{Key: issuertest.SPKI(issuertest.NewKey()), Names: []string{"a.test"}, Validators: issuertest.Everyone})
	o := &Observer{policy: ca.Policy, liars: issuertest.Set(6, 7)}
	o.chain.Store(window.NewChain(ca.Policy))
	return bench{newLedger(o), ca, &fork, certificates[0]}
}

// show has a source serve a window some time after its close.
func (b bench) show(w *window.Signed, after time.Duration) error {
	_, err := b.admit("mirror-1", w.Number, w.Marshal(), b.policy.Close(w.Number).Add(after))
	return err
}

func (b bench) broken() (rules []judge.Rule) {
	for _, v := range b.violations.List() {
		rules = append(rules, v.Rule)
	}
	return rules
}

func TestLedgerFindsBreaches(t *testing.T) {
	for name, c := range map[string]struct {
		then func(b bench) error
		want []judge.Rule
	}{
		"liars sign a fork": {func(b bench) error { return b.show(b.fork.Sign(6, 7), 0) }, nil},
		"an honest key joins them": {
			func(b bench) error { return b.show(b.fork.Sign(1, 6, 7), 0) }, []judge.Rule{judge.SignedTwice},
		},
		"a quorum signs it": {
			func(b bench) error { return b.show(b.fork.Sign(3, 4, 5, 6, 7), 0) }, []judge.Rule{judge.SignedTwice, judge.TwoHeads},
		},
		"a later window has the other head": {
			func(b bench) error { b.fork.Issue(); return b.show(b.fork.Sign(3, 4, 5, 6, 7), 0) },
			[]judge.Rule{judge.SignedTwice, judge.TwoHeads},
		},
		"a window comes before its close": {
			func(b bench) error { b.ca.Issue(); return b.show(b.ca.Sign(1, 2, 3, 4, 5), -time.Second) }, []judge.Rule{judge.Early},
		},
		"the entries come after the window": {func(b bench) error {
			operator, later := &source{name: "operator-1"}, b.policy.Close(0).Add(2*time.Second)
			b.served(operator, 0, later, later, logclient.ErrMissing)
			b.served(operator, 0, later, later, nil)
			b.checkWhole(0)
			return nil
		}, []judge.Rule{judge.Partial}},
	} {
		b := newBench()
		if err := b.show(b.ca.Sign(1, 2, 3, 4, 5, 6, 7), 0); err != nil {
			t.Fatal(err)
		}
		err := c.then(b)
		if got := b.broken(); !slices.Equal(got, c.want) {
			t.Errorf("%s: found %v (and %v), want %v", name, got, err, c.want)
		}
	}
}

func TestCertificatesAreUsableAtTheirFifthValidatorsSignature(t *testing.T) {
	b, validators := newBench(), issuertest.Set(2, 3, 4, 5, 6)
	if err := b.show(b.ca.Sign(1, 2, 3, 4, 5), time.Second); err != nil {
		t.Fatal(err)
	}
	if !b.usable(api.Entry{Validators: validators}).IsZero() {
		t.Error("usable with four of its validators")
	}
	b.ca.Issue()
	if err := b.show(b.ca.Sign(1, 2, 3, 6, 7), time.Second); err != nil {
		t.Fatal(err)
	}
	if when := b.usable(api.Entry{Validators: validators}); !when.Equal(b.policy.Close(1).Add(time.Second)) {
		t.Errorf("usable at %v, want when window 1 was seen", when)
	}
}
