//go:build drill

package upgrade

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// keepOrdering returns the orders that were acknowledged before ctx ended.
func (o *owner) keepOrdering(ctx context.Context, a *acmeclient.Account) (acknowledged []order) {
	for pace.For(ctx, 50*time.Millisecond) {
		made := order{account: a, name: o.name("acme")}
		var err error
		if made.Order, err = a.NewOrder(ctx, made.name); err == nil && a.Validate(ctx, made.Order, request.HTTP01) == nil && a.Finalize(ctx, made.Order, o.newKey()) == nil {
			acknowledged = append(acknowledged, made)
		}
	}
	return acknowledged
}

// switchOverWhileBusy upgrades a release that has slices by cutting its power, while every door takes orders. The
// first starts of this build lose their power too.
func (b builds) switchOverWhileBusy(t *testing.T) {
	c := b.found(t, `consortium = { operators = 4, period = "8s", lifetime = 48, mirrors = 0 }`)
	o := c.newOwner()
	ctx, enough := context.WithCancel(t.Context())
	var owners sync.WaitGroup
	defer owners.Wait()
	defer enough()
	acknowledged := make([][]order, 2*len(c.Operators))
	for i := range acknowledged {
		account := c.register(c.Operators[i/2], o.key)
		owners.Go(func() { acknowledged[i] = o.keepOrdering(ctx, account) })
	}
	o.collect(o.finalize(o.validate(c.register(c.Operator(1), o.key))))
	time.Sleep(c.Policy.Period / 2)

	c.install(b.current)
	for _, after := range []time.Duration{20, 100, 300, 700, 1500} {
		c.strike(scenario.PowerCut, c.Operators...)
		c.start(c.Operators...)
		time.Sleep(after * time.Millisecond)
	}
	c.awaitReady(c.Operators...)
	certificates := o.collect(o.finalize(o.validate(c.register(c.Operator(4), o.key))))
	enough()
	owners.Wait()
	for i, orders := range acknowledged {
		if len(orders) == 0 {
			t.Errorf("owner %d has had no order acknowledged", i)
		}
		maps.Copy(certificates, o.collect(orders...))
	}
	o.verify(certificates)
	c.awaitRun(append([]string{"audit", "--policy", c.PolicyPath}, c.URLs()...)...)
	c.wantNothingSetAside()
	t.Logf("%d certificates", len(certificates))
}
