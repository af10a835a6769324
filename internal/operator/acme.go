package operator

import (
	"cmp"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// pollsPerCore, a second, is the pace at which held ACME polls are answered.
const pollsPerCore = 1000

func (o *Operator) openACME() (err error) {
	o.acme, err = runner.Open(runner.Options{
		Policy: o.Newest(), Self: o.number, Dir: o.dir.ACME, Disk: o.parts.Disk, Keys: o.keys, Secret: o.member.identity.PassSecret(),
		ShortOfDisk: func() bool { return o.space.shortage() != roomy }, ManyAccounts: o.space.manyAccounts.Load, Roomy: o.config.Workers.Listen != "",
		Validator: watched{wrap[runner.Validator](o.parts.Challenges, o.validator), o.desk, o.rations}, Log: o.store, Line: o.desk,
		Held: o.upgrade, Logged: o.Logged, Entered: o.entered, HasEntry: o.hasEntry, Doubted: func() policy.Set { return o.view().Doubted },
		Endings: o.Endings(), End: o.End, Current: o.confirmSlices, Signed: o.Current,
		Send: func(to int, packet []byte) { o.network.Send(to, peer.ACME, packet) },
		Now:  o.parts.Now, Logger: o.log,
	})
	if err != nil {
		return err
	}
	o.judge, o.orderKeeper = o.newJudge(), o.acme.Orders
	o.checker = wrap[Validator](o.parts.Validator, o.judge)
	var checked func(body, key []byte, names []string) []byte
	if o.config.Workers.Listen != "" {
		checked = func(body, key []byte, names []string) []byte { return o.checkers.VerifyFinalize(body, key, names) }
	}
	o.acmeServer, err = acme.NewServer(acme.Options{
		Policy: o.Newest(), Self: o.number, Config: o.config.ACME, Dir: o.dir.ACME, Disk: o.parts.Disk,
		Rate: pollsPerCore * pace.Cores(), CAAIdentities: o.config.Validation.CAAIdentities, URLs: o.config.Validation.ACMEURLs,
		Accounts: o.acme.Accounts, Orders: o.acme.Orders, Issuing: o.issuing, Issuer: acmeIssuer{o}, Rules: acmeRules{o.validator, o.judge}, Revoker: o.judge, Log: o.store,
		Checked: checked, Proven: o.noteProven, Halted: o.stoppedByHalts, Now: o.parts.Now, Logger: o.log,
		ClockError: func(now time.Time) time.Duration { return clockError(o.lastInTouch.Load(), now) },
	})
	if err == nil {
		o.metrics.MustRegister(o.acmeServer.Collectors()...)
	}
	return err
}

// Closed is as at the native door, so that no order is begun which could not be sealed.
func (c acmeIssuer) Closed() error { return nativeDoor(c).Closed() }

func (c acmeIssuer) FewEndingsLeft() bool { return 2*c.view().ShareUsed >= apply.ChangesShare }

func (c acmeIssuer) Service() acme.Service { return c.service() }

// screen is the rules of the native door, which also knows of deactivated accounts and listed keys.
type screen struct{ *Operator }

// Prove implements frontdoor.Rules. The approvers of a decision may have changed since the start.
func (s screen) Prove(requests []*request.Request, ids []request.ID, cores *semaphore.Weighted) []error {
	// The door leaves a core for signing if there is one to leave. Otherwise it must rest: Go hardly
	// reads the network while a goroutine can run, so each message would wait for many lots of proofs.
	if pace.Cores() == 1 {
		time.Sleep(time.Millisecond)
	}
	return s.prove(s.Newest(), requests, ids, cores)
}

func (s screen) Screen(r *request.Request) request.Verdict {
	if r.Revocation != nil {
		return s.judge.Screen(r)
	}
	ended := s.acme.Accounts.Fact(r, false).Verdict
	if !ended.Yes() && s.hasEntry(r.ID(s.policy)) { // Its entry may need mending.
		ended = request.Verdict{}
	}
	if v := cmp.Or(ended, s.judge.ScreenSubject(r.Key), s.validator.Screen(r)); !v.Yes() {
		return v
	}
	if v := refusalOfAccount(s.validator.Rules, s.acme.Accounts, r); v.Final { // Otherwise its check looks again.
		return v
	}
	return request.Verdict{}
}

// refusalOfAccount applies the operator's own refusals to every key that a request's account has had. The first ends its URL.
func refusalOfAccount(rules *validate.Rules, accounts account.Keys, r *request.Request) request.Verdict {
	if !rules.RefusesAccounts() {
		return request.Verdict{}
	}
	thumbprint, err := request.Thumbprint(r.Account)
	if err != nil {
		return request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	owner, err := account.ByKey(accounts, thumbprint)
	if err != nil {
		return request.Verdict{Problem: request.ServerInternal, Detail: err.Error()}
	}
	return rules.Refusal(nil, owner.Thumbprints()...)
}
