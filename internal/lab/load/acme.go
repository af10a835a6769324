package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// An orderer is the owner of one site, with a stock ACME client.
type orderer struct {
	*Load
	*errand
	habits
	shelf shelf
	placed
	// began is when the present order was asked for, plus the time that putting
	// its responses up took, which is the lab's doing.
	began time.Time
	// finalized says that this attempt's key has been sent, so another order needs another.
	finalized  bool
	moved      bool   // from a door that was out
	unanswered error  // of its last call that had no answer
	step       string // that it has got to
}

// order runs a site's ACME order, and calls free once it only has to wait.
func (l *Load) order(ctx context.Context, e *errand, free func()) {
	o := &orderer{Load: l, errand: e, habits: habitsOf(e.Client, l.policy.Period), shelf: shelf{&l.presenter, sites.Response{Site: e.Serial}}}
	o.Calls = &e.calls
	ctx = acmeclient.With(ctx, o.Manner)
	o.recordAttempt(&o.Site)
	if err := o.place(ctx); err != nil {
		o.unplaced(ctx, err)
		return
	}
	free()
	t := o.acknowledge()
	overdue := time.Now().Add(2*l.policy.Period + l.Scenario.Load.Drain.Duration)
	der, err := o.collect(ctx, o.door, overdue)
	if err == nil && !l.roster.has(o.door) && o.lacksSigners(ctx, &t, der) {
		o.countGood(func() { l.counts.Moved++ })
		der, err = o.collect(ctx, l.roster.prefer(o.door).number, overdue)
	}
	o.countGood(func() { l.counts.AllOrderCalls.Add(int(e.calls.Load())) })
	l.recordObtained(e.Serial, e.Attempt, der, err)
	switch {
	case err == nil:
		l.acceptOrder(ctx, o.door, &e.Site, &t, der)
	case errors.Is(err, acmeclient.ErrInvalid):
		o.lose()
		o.reject(err)
		if l.roster.has(o.door) {
			l.brokeReceipt(&e.Site, t.batch, err.Error())
		}
	case ctx.Err() != nil && l.cutShort(t.batch):
		l.unsettled(&e.Site, t.batch, "processing at the end")
	case !o.patient && ctx.Err() == nil && time.Now().Before(overdue):
		l.failed(&e.Site, cause(o.step, err), "its client exited: "+err.Error(), func(c *judge.Outcomes) { c.Abandoned++ })
		l.violations.Addf(judge.Unsettled, "%s was finalized, and then its client exited: %v", e.Base(), err)
	default:
		l.left(&e.Site, "processing at the end")
		l.violations.Addf(judge.Unsettled, "%s was finalized, and then: %v", e.Base(), err)
	}
	if l.Record.Keeps(e.Serial) {
		l.recordOutcome(ctx, t)
	}
}

// unplaced counts an order that was never acknowledged.
func (o *orderer) unplaced(ctx context.Context, err error) {
	if errors.Is(err, acmeclient.ErrInvalid) {
		o.recordObtained(o.Serial, o.Attempt, nil, err)
		o.offered(o.errand)
		o.reject(err)
		return
	}
	o.recordAck(&o.Site, record.Ack{Operator: o.door, Error: err.Error()})
	if errors.Is(err, errOutOfPatience) || ctx.Err() != nil && (o.step == stepChallenge || o.step == stepFinalize) {
		o.offered(o.errand)
		o.left(&o.Site, cause(o.step, err))
		return
	}
	o.refused(o.errand, cause(o.step, err), fmt.Errorf("%s, at %s: %w", o.Client, o.step, err))
}

// The steps of an order.
const (
	stepAccount   = "newAccount"
	stepOrder     = "newOrder"
	stepChallenge = "challenge"
	stepFinalize  = "finalize"
	stepPoll      = "order poll"
	stepDownload  = "download"
)

func (o *orderer) recordAttempt(site *population.Site) {
	if o.Record.Keeps(site.Serial) {
		r := o.Population.Request(site)
		r.Method, r.Key = request.ACME, o.Keys.SPKI(site)
		o.recordRequest(site, r)
	}
}

func (o *orderer) recordOrder(site *population.Site) {
	if o.Record.Keeps(site.Serial) {
		o.Record.Write("order", record.Order{Time: time.Now(), Site: site.Serial, Attempt: site.Attempt, Operator: o.door, Order: o.placed.order.URL})
	}
}

// place gets an order acknowledged. Only a client with no limits of its own has
// an attempt cut off by the scenario's.
func (o *orderer) place(ctx context.Context) error {
	giveUp := time.Now().Add(o.Scenario.Load.RetryFor.Duration)
	if o.patient {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, giveUp)
		defer cancel()
	}
	return o.persist(ctx, o.Door, giveUp, func(door int) error {
		if o.finalized {
			next := o.Attempt + 1
			if o.Rivals {
				next += next % 2
			}
			if next == population.MaxAttempts {
				return errors.New("too many orders were left in doubt")
			}
			o.Attempt, o.finalized = next, false
			o.recordAttempt(&o.Site)
		}
		if err := o.validate(ctx, door); err != nil {
			return err
		}
		o.finalized, o.step = true, stepFinalize
		if err := o.finalize(ctx); err != nil {
			return err
		}
		return o.awaitReceipt(ctx)
	})
}

func (o *orderer) finalize(ctx context.Context) error {
	if o.Rivals && o.race(ctx) {
		return nil
	}
	key := o.Keys.Signer(&o.Site)
	err := o.account.Finalize(ctx, o.placed.order, key)
	if err != nil && o.changesDoor(o.door, err) {
		return o.stock.finalizeAgain(ctx, &o.placed, key, err)
	}
	return err
}

// awaitReceipt is for a door that answers a finalize before it has the receipt.
func (o *orderer) awaitReceipt(ctx context.Context) error {
	order := o.placed.order
	unacknowledged := func() bool { return order.Request == request.ID{} }
	if err := o.pollOrder(ctx, unacknowledged); err != nil || !unacknowledged() || order.Status == "valid" {
		return err
	}
	o.lose()
	if order.Error != nil && order.Error.Status >= http.StatusInternalServerError {
		return order.Error
	}
	return order.Err()
}

// race finalizes the order with two keys at once, and reports whether either call
// succeeded. The owner goes on with that one.
func (o *orderer) race(ctx context.Context) bool {
	rival := o.Site
	rival.Attempt++
	o.recordAttempt(&rival)
	o.recordOrder(&rival)
	rivalOrder, rivalErr := new(*o.placed.order), make(chan error)
	go func() { rivalErr <- o.account.Finalize(ctx, rivalOrder, o.Keys.Signer(&rival)) }()
	err := o.account.Finalize(ctx, o.placed.order, o.Keys.Signer(&o.Site))
	switch other := <-rivalErr; {
	case err == nil:
	case other == nil:
		o.Site, o.placed.order = rival, rivalOrder
	default:
		o.noteFailure(err)
		o.noteFailure(other)
		return false
	}
	return true
}

// validate makes an order and has its challenges tried.
func (o *orderer) validate(ctx context.Context, door int) (err error) {
	key := o.Population.Account(&o.Site).Key
	o.door, o.step = door, stepAccount
	if o.account, err = o.stock.account(ctx, door, key); err != nil {
		return err
	}
	o.began, o.step = time.Now(), stepOrder
	if o.placed.order, err = o.account.NewOrder(ctx, o.SortedNames()...); err == nil {
		o.recordOrder(&o.Site)
		o.countGood(func() { o.counts.Orders++ })
		o.step = stepChallenge
		err = o.solve(ctx)
	}
	if errors.Is(err, acmeclient.ErrInvalid) {
		o.lose()
	}
	problem, _ := errors.AsType[*acmeclient.Problem](err)
	switch {
	case problem != nil && problem.Kind() == "accountDoesNotExist": // the door has lost its disk
		o.stock.accounts.Delete(stockAccount{door, key})
	case problem != nil && problem.Status >= http.StatusInternalServerError:
		return problem // an outage, which is no verdict on the site
	}
	return err
}

func (o *orderer) lose() { o.countGood(func() { o.counts.LostOrders++ }) }

func (o *orderer) countGood(update func()) {
	if good(&o.Site) {
		o.count(&o.Site, func(*judge.Outcomes) { update() })
	}
}

func (o *orderer) acknowledge() ticket {
	order := o.placed.order
	o.countGood(func() { o.counts.OrderAck.Add(time.Since(o.began)) })
	o.recordAck(&o.Site, record.Ack{Operator: o.door, Receipt: order.Receipt, ID: order.Request, Order: order.URL})
	t := o.acknowledged(o.errand, order.Receipt)
	t.id, t.key = order.Request, sha256.Sum256(o.Keys.SPKI(&o.Site))
	order.Receipt = nil // there may be 100,000 of these waiting
	return t
}

// reject counts an invalid order. ACME gives only the commonest of the reasons.
func (o *orderer) reject(err error) {
	if problem, ok := errors.AsType[*acmeclient.Problem](err); ok && o.roster.has(o.door) {
		o.doubt(o.Serial, api.Verdict{Problem: problem.Kind(), Detail: problem.Detail})
	}
	o.rejected(&o.Site, cause(o.step, err), err.Error())
}

// collect returns the certificate of a finalized order.
func (o *orderer) collect(ctx context.Context, from int, overdue time.Time) (der []byte, err error) {
	ctx, cancel := context.WithDeadline(ctx, overdue)
	defer cancel()
	o.again = nil // A client that begins again has lost this order.
	err = o.persist(ctx, from, overdue.Add(o.policy.Period), func(door int) error {
		o.step = stepPoll
		if err := o.stock.move(ctx, &o.placed, door); err != nil {
			return err
		}
		if err := o.pollOrder(ctx, func() bool { return true }); err != nil {
			return err
		}
		if o.placed.order.Status == "valid" {
			o.step = stepDownload
		}
		chain, err := o.account.Collect(ctx, o.placed.order)
		if err == nil {
			der = chain[0]
		}
		return err
	})
	return der, err
}

// lacksSigners checks what a lying door has handed out, as the manual tells owners to. An honest
// operator's view may be a moment behind the liar's. Any other fault is for the judge.
func (o *orderer) lacksSigners(ctx context.Context, t *ticket, der []byte) bool {
	var err error
	ctx, cancel := context.WithTimeout(ctx, o.policy.Period)
	defer cancel()
	pace.Poll(ctx, pollInterval, func() bool {
		_, err = o.check(ctx, o.roster.prefer(o.door), &o.Site, t, der)
		return !errors.Is(err, errNoView) && !verify.NeedsView(err)
	})
	return errors.Is(err, errNoView) || verify.NeedsView(err)
}

// recordOutcome asks about an order that has ended, as about any other request.
// The record then has the batch and the verdicts, which ACME does not give.
func (l *Load) recordOutcome(ctx context.Context, t ticket) {
	pace.Poll(ctx, pollInterval, func() bool {
		for _, m := range l.roster.having(t.batch) {
			for _, a := range l.ask(ctx, m, []ticket{t}) {
				if a.err == nil && a.status.State != api.Pending || errors.Is(a.err, api.ErrExpired) || errors.Is(a.err, api.ErrUnknown) {
					return true
				}
			}
		}
		return false
	})
}

// acceptOrder verifies an order's certificate against the view of the door that served it.
func (l *Load) acceptOrder(ctx context.Context, door int, site *population.Site, t *ticket, der []byte) {
	var batch uint64
	var err error
	pace.Poll(ctx, pollInterval, func() bool {
		// If the door is a liar or is down, its stand-in may be a moment behind it.
		from := l.roster.prefer(door)
		batch, err = l.verify(ctx, from, site, t, der)
		return !errors.Is(err, errNoView) && (from.number == door || !verify.NeedsView(err))
	})
	if errors.Is(err, errNoView) && l.cutShort(t.batch) {
		l.left(site, "unverified at the end")
		return
	}
	if err != nil {
		l.violations.Addf(judge.BadCertificate, "%s, through ACME at operator %d: %v", site.Base(), door, err)
		return
	}
	if batch > t.batch+1 { // Only its status shows whether that is a later entry, or a late one.
		l.queue.add(*t)
		return
	}
	l.issued(site, t, batch)
}
