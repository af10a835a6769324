package load

import (
	"context"
	"crypto"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// A wish is one site's wish for a certificate through ACME.
type wish struct {
	door         int
	account, key crypto.Signer
	names        []string
	// The owner gives up after toPlace, or toCollect from the acknowledgement.
	toPlace, toCollect time.Duration
	// acknowledged is called once finalize has succeeded.
	acknowledged func(door int, order *acmeclient.Order)
}

// order runs a site's ACME order, and calls free once it only has to wait.
func (l *Load) order(ctx context.Context, site *population.Site, free func()) {
	r := l.Population.Request(site)
	r.Method, r.Key = request.ACME, l.Keys.SPKI(site)
	l.recordRequest(site, r)

	var t *ticket
	started := time.Now()
	der, door, err := l.stock.obtain(ctx, wish{
		door: site.Door, account: l.Population.Account(site).Key, key: l.Keys.Signer(site), names: r.Names,
		toPlace: l.Scenario.Load.RetryFor.Duration, toCollect: 2*l.policy.Period + l.Scenario.Load.Drain.Duration,
		acknowledged: func(door int, order *acmeclient.Order) {
			free()
			l.recordAck(site, record.Ack{Operator: door, Receipt: order.Receipt, ID: order.Request, Order: order.URL})
			t = new(l.acknowledged(site, started, order.Receipt))
			t.id, t.key = order.Request, sha256.Sum256(r.Key)
		},
	})
	l.recordObtained(site.Serial, der, err)
	if t != nil && l.Record.Keeps(site.Serial) {
		defer l.recordOutcome(ctx, *t)
	}
	switch {
	case t == nil && errors.Is(err, acmeclient.ErrInvalid):
		l.count(site, func(c *judge.Outcomes) { c.Offered++ })
		l.rejected(site, &ticket{}, err.Error())
	case t == nil:
		l.recordAck(site, record.Ack{Operator: door, Error: record.Text(err)})
		l.refused(site, errors.Join(errors.New("finalize was not acknowledged"), err))
	case errors.Is(err, acmeclient.ErrInvalid):
		l.rejected(site, t, err.Error())
	case err != nil:
		l.violations.Addf(judge.Unsettled, "%s was finalized, and then: %v", site.Base(), err)
	default:
		l.acceptOrder(ctx, door, site, t, der)
	}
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
	if err != nil {
		l.violations.Addf(judge.BadCertificate, "%s, through ACME at operator %d: %v", site.Base(), door, err)
		return
	}
	l.issued(site, t, batch)
}
