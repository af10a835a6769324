package operator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/operator/desk"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func (o *Operator) openDesk() {
	o.desk = desk.New(nativeDoor{o}, desk.Options{
		Self: o.number, Validator: o.validator, Check: func(job validate.Job) { o.checker.Submit(job) },
		Send:    func(to int, packet []byte) { o.network.Send(to, peer.Native, packet) },
		Rations: o.rations, DiskFull: o.space.Full, Unable: o.isUnable, Halted: o.stoppedByHalts,
		Now: o.parts.Now, Weigh: o.weigh, PerSource: o.config.Intake.PerSource, Logger: o.log,
		Refused:      func(count int) { o.counters.refused.Add(float64(count)) },
		Acknowledged: func(count int) { o.counters.acknowledged.Add(float64(count)) },
	})
	o.metrics.MustRegister(o.desk.Collectors()...)
}

// isUnable reports whether the operator can give no yes for now.
func (o *Operator) isUnable() bool {
	return !o.hasStarted() || o.disk.hangs() || !o.validator.Sound() || o.acme.Orders.DiskFails() || o.acme.Accounts.Unreadable() || o.view().LacksEndings || o.lacksLists()
}

// lacksLists reports whether every yes to a key has to wait for an old revocation list.
func (o *Operator) lacksLists() bool {
	v := o.view()
	return !v.Recovering && o.store.ListsHeld() < v.Windows
}

// nativeDoor is an operator as its desk sees it. A native client can go to another door at once.
type nativeDoor struct{ *Operator }

func (d nativeDoor) Closed() error {
	v := d.view()
	if !v.At.IsZero() && time.Since(v.At) > healthPatience {
		return &api.RetryError{Reason: "this operator's " + stuck + " is not keeping up", After: time.Second}
	}
	return cmp.Or(v.Closed(), v.Adrift())
}

// acmeIssuer is an operator as its ACME server sees it: an acme.Issuer.
type acmeIssuer struct{ *Operator }

func (c acmeIssuer) Charge(claim ration.Claim) (func(), error) { return c.desk.Charge(claim) }

func (c acmeIssuer) CatchingUp() bool {
	v := *c.view()
	behind := v.Recovering || v.Behind
	v.Recovering, v.Behind = false, false
	return behind && v.Closed() == nil
}

func (c acmeIssuer) Revoke(ctx context.Context, revocations []*request.Request) ([]*request.Receipt, error) {
	return c.desk.Submit(ctx, revocations)
}

// Logged rules out an order of any age, since orders are kept past the horizon.
func (c acmeIssuer) Logged(ctx context.Context, id request.ID) (*api.Status, error) {
	status, err := c.Operator.Logged(ctx, id)
	return status, forOrder(err)
}

// forOrder makes a failure api.ErrUnknown exactly if no slice has the request.
func forOrder(err error) error {
	switch {
	case errors.Is(err, slicehost.ErrNeverEntered):
		return api.ErrUnknown
	case errors.Is(err, slicehost.ErrUnsigned): // An order from before an upgrade can be entered after its last batch.
		return &api.RetryError{Reason: "the order's slice is being signed", After: time.Second}
	}
	return err
}

func (c acmeIssuer) Acknowledged() { c.counters.acknowledged.Inc() }

// watched is a validator whose challenges the desk counts, and their front doors pay for.
type watched struct {
	runner.Validator
	desk    *desk.Desk
	rations *ration.Ledger
}

func (w watched) SubmitChallenge(c validate.Challenge) {
	if !w.rations.Take(c.Door, ration.OfChallenge(c.Name)) { // An honest door has stopped by then.
		go c.Done(rationSpent)
		return
	}
	w.Validator.SubmitChallenge(w.desk.Watch(c))
}
