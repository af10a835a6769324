package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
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
	// finalized is when this attempt's key was first sent, or zero. Another order then needs another key.
	finalized    time.Time
	home         int    // the door that made its present order
	acknowledger int    // the door that answered its finalize
	moved        bool   // from a door that was out
	unanswered   error  // of its last call that had no answer
	step         string // that it has got to
	stepBegan    time.Time
	longestStep  string // of those that have ended
	longestTook  time.Duration

	// The rest is for an owner who has only the consortium's URL.
	session      *session
	reached      atomic.Int32 // the door that its client tried last
	firstRunOver bool
}

// order runs a site's ACME order, and calls free once it only has to wait.
func (l *Load) order(ctx context.Context, e *errand, free func()) {
	o := &orderer{Load: l, errand: e, habits: habitsOf(e.Client, &l.Scenario.Consortium), shelf: shelf{&l.presenter, sites.Response{Site: e.Serial}}}
	if l.hasOneURL(&e.Site) {
		o.habits = o.withOneName(e.Client)
	}
	o.Calls, o.HeldBack = &e.calls, o.heldBack
	defer o.enter("")
	defer o.awaitTurn()()
	ctx = acmeclient.With(ctx, o.Manner)
	if o.byName {
		var end func()
		ctx, end = o.openSession(ctx)
		defer end()
	} else if o.obedient {
		ctx = over(ctx, l.providers)
	} else if l.Scenario.Consortium.TLS {
		own := &connections{trusted: &l.trusted, single: e.Client == scenario.Dehydrated} // which runs curl for each call
		ctx = over(ctx, own)
		defer own.hangUp()
	}
	o.recordAttempt(&o.Site)
	if err := o.place(ctx); err != nil {
		o.endFirstRun(err)
		o.unplaced(ctx, err)
		return
	}
	free()
	o.finish(ctx)
}

var errFalseCertificate = errors.New("its certificate does not verify")

// finish follows an order from the answer to its finalize, and counts its outcome.
func (o *orderer) finish(ctx context.Context) {
	l, e := o.Load, o.errand
	t := o.acknowledge()
	overdue := time.Now().Add(2*l.policy.Period + l.Scenario.Load.Drain.Duration)
	der, err := o.collect(ctx, o.door, overdue)
	if err == nil && !l.roster.has(o.door) && !o.verifies(ctx, &t, der) {
		if der, err = nil, errFalseCertificate; !o.byName {
			o.countGood(func() { l.counts.Moved++ })
			der, err = o.collect(ctx, l.roster.prefer(o.door).number, overdue)
		}
	}
	if err != nil {
		o.endFirstRun(err)
	}
	o.countGood(func() { l.counts.AllOrderCalls.Add(int(e.calls.Load())) })
	l.recordObtained(e.Serial, e.Attempt, der, err)
	switch {
	case err == nil:
		o.take(ctx, &t, der)
	case errors.Is(err, acmeclient.ErrInvalid):
		o.endedInvalid(&t, err)
	case !o.patient && ctx.Err() == nil && time.Now().Before(overdue):
		l.failed(&e.Site, cause(o.step, err), "its client exited: "+err.Error(), func(c *judge.Outcomes) { c.Abandoned++ })
		if !o.isStranded() { // first_try counts one that is.
			l.violations.Addf(judge.Unsettled, "%s was finalized, and then its client exited: %v", e.Base(), err)
		}
	default:
		l.left(&e.Site, "processing at the end")
		l.violations.Addf(judge.Unsettled, "%s was finalized, and then: %v", e.Base(), err)
	}
	l.keep(t)
}

// take judges the certificate of a valid order, and makes the ticket that of its entry.
func (o *orderer) take(ctx context.Context, t *ticket, der []byte) {
	c, ok := o.receive(ctx, o.door, &o.Site, t, der)
	if !ok {
		o.endFirstRun(errFalseCertificate)
		return
	}
	o.endFirstRun(nil)
	if c.Batch > t.batch+1 && o.roster.has(o.acknowledger) {
		o.violations.Addf(judge.Unsettled, "%s was finalized by batch %d, and its entry is in batch %d", o.Base(), t.batch, c.Batch)
	}
	if o.sound(o.acknowledger) {
		o.countGood(func() { o.counts.Finalize.Add(time.Since(o.finalized)) })
	}
	t.told, t.batch, t.index = api.Included, c.Batch, c.Index
}

// endedInvalid counts an order that became invalid after it was acknowledged. No bound excuses that for a good one.
func (o *orderer) endedInvalid(t *ticket, err error) {
	o.lose(err)
	o.reject(err)
	if !o.roster.has(o.door) {
		return
	}
	t.told, t.batch = api.Rejected, t.batch+1
	if good(&o.Site) {
		o.violations.Addf(judge.GoodRejected, "%s was finalized, and became invalid: %.1000v", o.Base(), err)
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
	stepTurn      = "own limit" // of a provider that has all its orders open
	stepDirectory = "directory"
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
		if !o.finalized.IsZero() {
			next := o.Attempt + 1
			if o.Rivals {
				next += next % 2
			}
			if next == population.MaxAttempts {
				return errors.New("too many orders were left in doubt")
			}
			o.Attempt, o.finalized = next, time.Time{}
			o.recordAttempt(&o.Site)
		}
		if err := o.validate(ctx, door); err != nil {
			return err
		}
		o.enter(stepFinalize)
		o.finalized = time.Now()
		if err := o.finalize(ctx); err != nil || o.placed.order.Status != "invalid" {
			return err
		}
		o.lose(o.placed.order.Err())
		return verdictOrOutage(o.placed.order.Err())
	})
}

func (o *orderer) finalize(ctx context.Context) error {
	if o.Rivals && o.race(ctx) {
		o.key = o.Keys.SPKI(&o.Site)
		return nil
	}
	key := o.Keys.Signer(&o.Site)
	o.key, _ = acmeclient.SPKI(key) // If that fails, so does the CSR.
	err := o.account.Finalize(ctx, o.placed.order, key)
	if err != nil && o.changesDoor(o.door, err) {
		return o.stock.finalizeAgain(ctx, &o.placed, key, err)
	}
	return err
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
		o.endFirstRun(err) // No stock client would finalize once more.
		return false
	}
	return true
}

// validate makes an order and has its challenges tried.
func (o *orderer) validate(ctx context.Context, door int) (err error) {
	key := o.Population.Account(&o.Site).Key
	if o.byName {
		o.home = 0
		o.account, err = o.accountByName(ctx, key)
	} else {
		o.enter(stepAccount)
		o.door, o.home = door, door
		o.account, err = o.stock.account(ctx, door, key)
	}
	if err != nil {
		return err
	}
	o.enter(stepOrder)
	o.began = time.Now()
	if o.placed.order, err = o.account.NewOrder(ctx, o.SortedNames()...); err == nil {
		if o.byName {
			o.home = int(o.reached.Load())
			o.door = o.home
			o.noteTaken()
		}
		o.recordOrder(&o.Site)
		o.countGood(func() { o.counts.Orders++ })
		o.enter(stepChallenge)
		err = o.solve(ctx)
	}
	if errors.Is(err, acmeclient.ErrInvalid) {
		o.lose(err)
	}
	if problem, ok := errors.AsType[*acmeclient.Problem](err); ok && problem.Kind() == "accountDoesNotExist" { // the door has lost its disk
		o.stock.accounts.Delete(stockAccount{door, key})
	}
	return verdictOrOutage(err)
}

// verdictOrOutage takes ErrInvalid from an error that blames the server, which is no verdict on the site.
func verdictOrOutage(err error) error {
	if problem, ok := errors.AsType[*acmeclient.Problem](err); ok && problem.Status >= http.StatusInternalServerError {
		return problem
	}
	return err
}

// lose counts an order that has become invalid, by where and by whose fault.
func (o *orderer) lose(err error) {
	why := "no reason"
	if problem, ok := errors.AsType[*acmeclient.Problem](err); ok {
		why = problem.Kind()
	}
	o.countGood(func() {
		o.counts.LostOrders++
		o.counts.InvalidBy.Add(fmt.Sprintf("%s at %s, door %d", why, o.step, o.door), 1)
	})
}

func (o *orderer) countGood(update func()) {
	if good(&o.Site) {
		o.count(&o.Site, func(*judge.Outcomes) { update() })
	}
}

func (o *orderer) acknowledge() ticket {
	order := o.placed.order
	o.countGood(func() { o.counts.OrderAck.Add(time.Since(o.began)) })
	o.recordAck(&o.Site, record.Ack{Operator: o.door, ID: order.Request, Order: order.URL, State: order.Status, Started: o.finalized})
	o.acknowledged(o.errand)
	o.acknowledger = o.door
	return o.ticket(o.errand, order.Request, api.Pending)
}

// reject counts an invalid order. ACME gives only the commonest of the reasons.
func (o *orderer) reject(err error) {
	if problem, ok := errors.AsType[*acmeclient.Problem](err); ok && o.roster.has(o.door) {
		kind := problem.Kind()
		if kind == "compound" && len(problem.Subproblems) > 0 {
			kind = problem.Subproblems[0].Kind()
		}
		o.doubt(o.Serial, api.Verdict{Problem: kind, Detail: problem.Detail})
	}
	o.rejected(&o.Site, cause(o.step, err), err.Error())
}

// collect returns the certificate of a finalized order.
func (o *orderer) collect(ctx context.Context, from int, overdue time.Time) (der []byte, err error) {
	ctx, cancel := context.WithDeadline(ctx, overdue)
	defer cancel()
	o.again = nil // A client that begins again has lost this order.
	err = o.persist(ctx, from, overdue.Add(o.policy.Period), func(door int) error {
		o.enter(stepPoll)
		if err := o.stock.move(ctx, &o.placed, door); err != nil {
			return err
		}
		began, repeats := time.Now(), o.repeatsPolls && o.placed.order.Status == "processing"
		for {
			der, err = o.download(ctx, began)
			if err == nil || !repeats || errors.Is(err, acmeclient.ErrInvalid) || o.maxProcessing > 0 && time.Since(began) > o.maxProcessing || !pace.For(ctx, o.ownPace) {
				return err
			}
			o.noteFailure(err)
		}
	})
	return der, err
}

// download waits for a finalized order, which its client began to poll at the given time, and fetches its certificate.
func (o *orderer) download(ctx context.Context, began time.Time) ([]byte, error) {
	if err := o.pollOrder(ctx, began); err != nil {
		return nil, err
	}
	if o.placed.order.Status == "valid" {
		o.enter(stepDownload)
	}
	chain, err := o.account.Collect(ctx, o.placed.order)
	if err != nil {
		return nil, err
	}
	return chain[0], nil
}

// verifies checks what a lying door has handed out, as the manual tells owners to. An honest
// operator's view may be a moment behind the liar's.
func (o *orderer) verifies(ctx context.Context, t *ticket, der []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, o.policy.Period)
	defer cancel()
	for {
		c, err := o.check(ctx, o.roster.prefer(o.door), &o.Site, t, der)
		if c.standalone || !verify.NeedsView(err) || !pace.For(ctx, pollInterval) {
			return err == nil
		}
	}
}
