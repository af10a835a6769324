package operator

import (
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

type passesAll struct{ runner.Validator }

func (passesAll) Submit(job validate.Job) { job.Done(request.Verdict{}) }

// shareAccounts gives an operator peers that keep accounts, and a validator that passes every site.
func shareAccounts(t *testing.T, o *Operator, endings ending.Table) {
	runners := map[int]*runner.Runner{}
	for n := range o.policy.Members().All() {
		options := *o.acme.Accounts.Options
		options.Self, options.Dir, options.Validator = n, t.TempDir(), passesAll{options.Validator}
		options.Endings = endings
		options.Send = func(to int, packet []byte) { runners[to].Receive(n, packet) }
		r, err := runner.Open(options)
		logtest.Must(t, err)
		runners[n] = r
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	o.acme = runners[o.number]
	for _, r := range runners {
		running.Go(func() { _ = r.Run(t.Context()) })
	}
	logtest.Eventually(t, "the accounts are copied", o.acme.Accounts.IsCopied)
	logtest.Eventually(t, "the door knows whether it was restored", o.acme.Orders.Knows)
}

func TestAnEnteredRequestIsCheckedAgainAfterAKeyChange(t *testing.T) {
	p, _ := policytest.New(policy.Policy{TestSuffixes: []string{"test"}}, 4)
	o, log, first := idleOperator(t, p, "127.0.0.1:1", 0), originstest.New(t, p), ordertest.NewKey(1)
	o.origins.Store(log.Slices)
	endings := endingtest.New()
	endings.Add(first.ChangeTo(first.Thumbprint, ordertest.NewKey(2)))
	shareAccounts(t, o, endings)
	r := sealtest.Item(p, 1, 0).Request
	r.Account, r.Names = first.SPKI, []string{"a.test"}
	for _, entered := range []bool{false, true} {
		if entered {
			log.Enter(r)
		}
		checked := make(chan request.Verdict, 1)
		o.checker.Submit(validate.Job{ID: r.ID(p), Request: r, Done: func(v request.Verdict) { checked <- v }})
		if check, door := <-checked, (screen{o}).Screen(r); check.Yes() != entered || door.Yes() != entered {
			t.Errorf("with an entry (%t), the check says %+v, and the door %+v", entered, check, door)
		}
	}
}
