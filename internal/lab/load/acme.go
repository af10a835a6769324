package load

import (
	"context"
	"crypto"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/pace"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/request"
)

// ACME takes one order from start to end, as a stock client would, and returns
// the certificate in DER. The site answers any http-01 token by itself.
type ACME func(context.Context, Order) ([]byte, error)

// ErrRejected is wrapped by ACME's error for an order that the CA found invalid.
var ErrRejected = errors.New("the order is invalid")

// An Order is one site's wish for a certificate through ACME.
type Order struct {
	Operator     int // the front door
	Account, Key crypto.Signer
	Names        []string
	// Acknowledged must be called once finalize has succeeded, with the receipt
	// if the front door gave one.
	Acknowledged func(*request.Receipt)
}

// order runs a site's ACME order, and calls free once it only has to wait.
func (l *Load) order(ctx context.Context, site *population.Site, free func()) {
	r := l.Population.Request(site)
	r.Method, r.Key = request.ACME, l.Keys.SPKI(site)
	l.recordRequest(site, r)

	ordering, cancel := context.WithCancel(ctx)
	defer cancel()
	refusal := time.AfterFunc(l.Scenario.Load.RetryFor.D(), cancel)
	defer refusal.Stop()
	var t *ticket
	started := time.Now()
	der, err := l.ACME(ordering, Order{
		Operator: site.Door, Account: l.Population.Account(site).Key, Key: l.Keys.Signer(site), Names: r.Names,
		Acknowledged: func(receipt *request.Receipt) {
			refusal.Stop()
			free()
			l.recordAck(site, client.Ack{Operator: site.Door, Receipt: receipt})
			t = new(l.acknowledged(site, started, receipt))
			t.key = sha256.Sum256(r.Key)
		},
	})
	l.recordObtained(site.Serial, der, err)
	switch {
	case t == nil && errors.Is(err, ErrRejected):
		l.count(site, func(c *judge.Outcomes) { c.Offered++ })
		l.rejected(site, &ticket{}, err.Error())
	case t == nil:
		l.refused(site, errors.Join(errors.New("finalize was not acknowledged"), err))
	case errors.Is(err, ErrRejected):
		l.rejected(site, t, err.Error())
	case err != nil:
		l.violations.Addf(judge.Unsettled, "%s was finalized, and then: %v", site.Base(), err)
	default:
		l.acceptOrder(ctx, site, t, der)
	}
}

// acceptOrder verifies an order's certificate against its front door's view.
func (l *Load) acceptOrder(ctx context.Context, site *population.Site, t *ticket, der []byte) {
	var batch uint64
	var err error
	pace.Poll(ctx, pollInterval, func() bool {
		batch, err = l.verify(ctx, l.roster.prefer(site.Door), site, t, der)
		return !errors.Is(err, errNoView)
	})
	if err != nil {
		l.violations.Addf(judge.BadCertificate, "%s, through ACME at operator %d: %v", site.Base(), site.Door, err)
		return
	}
	l.issued(site, t, batch)
}
