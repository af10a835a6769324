package operator

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
)

func (o *Operator) openUpgrade() (err error) {
	o.upgrade, err = upgrade.Open(upgrade.Options{
		Self: o.number, Data: o.config.Data, Disk: o.parts.Disk, Keys: o.keys, Log: o.store, Mark: o.dir.Upgrade,
		Peer: o.network.Client, Caller: peer.From, Entered: o.enteredBefore, Served: o.servedBy, Logger: o.log,
	})
	o.metrics.MustRegister(admin.Collector(func(m admin.Metrics) {
		m.Gauge("outcome_lists_missing", "Outcome lists of formats 1 and 2 that are still to be fetched.", float64(o.upgrade.Archive().Missing()))
	}))
	return err
}

// peerCalls serves the calls of other operators.
func (o *Operator) peerCalls() http.Handler {
	mux := http.NewServeMux()
	o.upgrade.Register(mux)
	mux.Handle("GET "+api.PathNotice, o.board)
	return mux
}

// issue finds slice 0, and then runs all that issues, until ctx ends. Before that nothing is
// written that would keep an earlier release from the data directory.
func (o *Operator) issue(ctx context.Context) error {
	defer o.earlyServer.Close()
	start, err := o.firstSlice(ctx)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := o.awaitACME(ctx); err != nil || o.acmeServer == nil {
		return err
	}
	o.desk.CountIn(o.counters.day)
	o.acmeServer.CountIn(o.counters.day)
	close(o.started)
	o.earlyServer.Close()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return o.runSlicer(ctx, start) })
	g.Go(func() error { return o.followSlicer(ctx) })
	g.Go(func() error { return o.desk.Run(ctx) })
	g.Go(func() error { return o.acme.Run(ctx) })
	g.Go(func() error { o.acmeServer.Run(ctx); return nil })
	g.Go(func() error { return o.judge.Run(ctx) })
	g.Go(func() error { return o.judge.Sweep(ctx, o.desk.Submit) })
	g.Go(func() error { return o.board.Run(ctx, o.number, o.network.Client) })
	g.Go(func() error { return o.upgrade.Run(ctx, o, o.checker) })
	g.Go(func() error { return o.keepRations(ctx) })
	g.Go(func() error { o.counters.day.Run(ctx, o.Health); return nil })
	g.Go(func() error { return o.names.Run(ctx) })
	g.Go(func() error { return o.collectFromLeavers(ctx) })
	return g.Wait()
}

// firstSlice returns slice 0, which is nil if the log began in format 3. Only a policy that formats 1
// and 2 could run under leaves that for the operators to agree on.
func (o *Operator) firstSlice(ctx context.Context) (*apply.State, error) {
	if o.policy.BeganInSlices() {
		return nil, o.dir.Upgrade()
	}
	return o.upgrade.Start(ctx)
}

// awaitACME is openACME, tried each second while damaged orders cannot be copied, until ctx ends.
func (o *Operator) awaitACME(ctx context.Context) error {
	for {
		err := o.openACME()
		if !errors.Is(err, orderstore.ErrUnsalvaged) {
			return err
		}
		o.lastFailure.Store(&failure{err: err, at: time.Now()})
		o.log.Error("cannot start issuing; trying again", "error", err)
		if !pace.For(ctx, reopenPause) {
			return nil
		}
	}
}

func (o *Operator) hasStarted() bool { return pace.IsClosed(o.started) }

// onceStarted drops the packets that come before slice 0 is known.
func (o *Operator) onceStarted(receive func(from int, packet []byte)) func(int, []byte) {
	return func(from int, packet []byte) {
		if o.hasStarted() {
			receive(from, packet)
		}
	}
}
