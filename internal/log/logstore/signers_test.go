package logstore_test

import (
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
)

func TestOnlyWindowsBehindTheDecidedOneAreToBeSigned(t *testing.T) {
	l := logtest.New(t)
	for range 5 {
		l.Append(0, firstFive)
	}
	fork := l.Fork()
	head := l.Append(1, firstFive)
	if got := l.Unsigned(7, head); !slices.Equal(got, []uint64{4, 3, 2}) || l.Unsigned(1, head) != nil {
		t.Errorf("operator 7 is to sign %v", got)
	}
	if got := l.Unsigned(7, fork.Append(1, firstFive)); got != nil {
		t.Errorf("with another window decided, it is to sign %v", got)
	}

	holed := logtest.NewCopy(t, l.Policy(), logstore.Config{})
	for _, n := range []uint64{2, 4, 5} {
		w, err := l.Window(n)
		logtest.Must(t, err)
		logtest.Must(t, holed.Publish(w))
	}
	if got := holed.Unsigned(7, head); !slices.Equal(got, []uint64{4}) {
		t.Errorf("without window 3, it is to sign %v", got)
	}
}

func TestWindowsMissedUnderAnOldKeyAreToBeSigned(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: 10})
	l.Append(1, logtest.Everyone)
	l.Append(1, firstFive)
	l.Enact(policytest.Amendment(l.Author.Policy, policytest.Rotate(7)), firstFive)
	l.Append(1, firstFive)
	l.Append(1, firstFive)
	if got := l.Unsigned(7, l.Append(1, firstFive)); !slices.Equal(got, []uint64{4, 3, 2, 1}) {
		t.Errorf("operator 7 is to sign %v", got)
	}
}

func TestTheTipClaimsNoSignatureThatIsNotHeld(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: 100})
	for n := range 90 {
		l.Append(0, firstFive.With(6+n%2))
	}
	tip := l.Tip()
	if len(tip.Earlier) != api.MaxTipRuns || tip.Earlier[api.MaxTipRuns-1].First != 0 || len(l.LacksSigners(tip)) > 0 {
		t.Errorf("%d runs, which claim %v", len(tip.Earlier), l.LacksSigners(tip))
	}
	everything := api.TipRun{Last: 1<<64 - 2, Signers: l.Policy().Members()}
	if lacked := l.LacksSigners(&api.Tip{Earlier: []api.TipRun{everything, everything}}); len(lacked) != 90 {
		t.Errorf("a tip that claims all makes %d windows wanted", len(lacked))
	}
}
