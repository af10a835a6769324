package operator

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/request"
)

// pollsPerCore, a second, is the pace at which held ACME polls are answered.
const pollsPerCore = 1000

func (o *Operator) openACME(with Parts, secret [32]byte) (err error) {
	now := func() time.Time { return o.parts.now() }
	o.acme, err = runner.Open(runner.Options{
		Policy: o.Newest(), Self: o.number, Dir: o.dir.ACME, Disk: with.Disk, Secret: secret,
		ShortOfDisk: func() bool { return o.space.shortage() != roomy }, ManyAccounts: o.space.manyAccounts.Load,
		Validator: watched{wrap[runner.Validator](with.Challenges, o.validator), o.desk, o.rations}, Log: o.store, Line: o.desk, Status: o.ownStatus,
		Upgraded: o.upgraded,
		Send:     func(to int, packet []byte) { o.network.Send(to, peer.ACME, packet) },
		Now:      now, Logger: o.log,
	})
	if err != nil {
		return err
	}
	o.network.ReceiveACME, o.judge = o.acme.Receive, o.newJudge(with)
	var checked func(body, key []byte, names []string) []byte
	if o.config.Workers.Listen != "" {
		checked = func(body, key []byte, names []string) []byte { return o.checkers.VerifyFinalize(body, key, names) }
	}
	o.acmeServer, err = acme.NewServer(acme.Options{
		Policy: o.Newest(), Self: o.number, Config: o.config.ACME, Dir: o.dir.ACME, Disk: with.Disk,
		Rate: pollsPerCore * runtime.GOMAXPROCS(0), CAAIdentities: o.config.Validation.CAAIdentities,
		Accounts: o.acme.Accounts, Orders: o.acme.Orders, Issuer: clerk{o}, Rules: acmeRules{o.validator, o.judge}, Revoker: o.judge, Log: o.store,
		Checked: checked, Now: now, Logger: o.log,
	})
	if err == nil {
		o.metrics.MustRegister(o.acmeServer.Collectors()...)
	}
	return err
}

// servePublicAndACME stops the ACME server only after the listener's last call.
func (o *Operator) servePublicAndACME(ctx context.Context) error {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan error, 1)
	go func() {
		defer stop()
		done <- o.servePublic(ctx)
	}()
	o.acmeServer.Run(serving)
	return <-done
}

// screen is the rules of the native door, which also knows of deactivated accounts and listed keys.
type screen struct{ *Operator }

// Prove implements frontdoor.Rules. The approvers of a decision may have changed since the start.
func (s screen) Prove(requests []*request.Request, ids []request.ID, cores *semaphore.Weighted) []error {
	s.shareCore()
	return s.prove(s.Newest(), requests, ids, cores)
}

func (s screen) Screen(r *request.Request) request.Verdict {
	if r.Revocation != nil {
		return s.judge.Screen(r)
	}
	if verdict := cmp.Or(s.acme.Accounts.Refusal(r), s.judge.ScreenSubject(r.Key)); !verdict.Yes() {
		return verdict
	}
	return s.validator.Screen(r)
}
