package operator

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/issuance"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

const (
	reopenPause = time.Second
	// loadPause is how often the slicer is told of the load. It sends pulses no more often.
	loadPause = 100 * time.Millisecond
)

// A failure is what stopped the slicer.
type failure struct {
	err error
	at  time.Time
}

// runSlicer runs one life of the slicer after another. After a failed write nobody knows what is on the
// disk, so the next starts as after a crash. It gives up only on a damaged write-ahead log.
func (o *Operator) runSlicer(ctx context.Context, start *apply.State) error {
	for {
		switch err := o.runHost(ctx, start); {
		case errors.Is(err, wal.ErrDamaged):
			return err
		case errors.Is(err, slicehost.ErrReopen):
			continue
		case ctx.Err() == nil:
			o.lastFailure.Store(&failure{err, time.Now()})
			o.log.Error("stopped issuing; starting again from the disk", "error", err)
		}
		if !pace.For(ctx, reopenPause) {
			return nil
		}
	}
}

func (o *Operator) runHost(ctx context.Context, start *apply.State) error {
	if err := o.checkAgent(); err != nil {
		return err
	}
	h, err := slicehost.Open(slicehost.Config{
		Dir: o.dir, Disk: o.parts.Disk, Store: o.store, Start: start, Owing: o.upgrade.Owing(), Self: o.number, Keys: o.keys,
		Desk: o.newEndorser, Network: o.link, Keep: o.evidence.keep, Now: o.parts.Now, Logger: o.log,
		Stepped: func(v *slicehost.View, answers []slicer.Answer) {
			if o.standing.Store(v); v.Up.Len() >= v.Policy.Quorum {
				o.lastInTouch.Store(v)
			}
			o.issuing.Hear(answers)
		},
		Equip: func(t *slicedriver.Tools) {
			t.Log, t.Origins, t.Held = wrap(o.parts.Log, t.Log), o.upgrade.Origins(t.Origins), o.upgrade.Held
			t.Judged, t.OrderKeeper, t.OldestOrder = o.upgrade.Judged, o.orderKeeper, o.acme.Orders.OldestLive
			t.Vouch = o.acme.Accounts.Vouch
		},
	})
	if err != nil {
		return err
	}
	o.origins.Store(h.Origins())
	o.host.Store(h)
	o.issuing.Attach(func(f func(issuance.Slicer)) { h.Do(func(c *slicer.Machine) { f(c) }) })
	defer o.issuing.Attach(nil)
	defer o.host.Store(nil)
	defer o.standing.Store(nil)
	return h.Run(ctx)
}

// view returns where the slicer stands. One that is not open is recovering.
func (o *Operator) view() *slicehost.View {
	if v := o.standing.Load(); v != nil {
		return v
	}
	return &slicehost.View{Summary: slicer.Summary{Policy: o.Newest(), Recovering: true}}
}

// Summary returns where the slicer stands.
func (o *Operator) Summary() slicer.Summary { return o.view().Summary }

// Changed implements frontdoor.Issuer.
func (o *Operator) Changed() <-chan struct{} { return o.changed.wait() }

// Closed returns an *api.RetryError while the front doors can get nothing issued.
func (o *Operator) Closed() error { return o.view().Closed() }

// ready returns the slicer's host, once it may answer clients.
func (o *Operator) ready() (*slicehost.Host, error) {
	h := o.host.Load()
	if h == nil || h.View().Recovering {
		return nil, slicehost.ErrCatchingUp()
	}
	return h, nil
}

// followSlicer passes on what the slicer's steps bring, and tells the slicer of the load, until ctx ends. It takes
// the locks that clients contend for, so that the slicer's loop takes none.
func (o *Operator) followSlicer(ctx context.Context) error {
	old, loads := o.view(), time.Tick(loadPause)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-loads:
			if h, load := o.host.Load(), o.load(); h != nil {
				h.Do(func(c *slicer.Machine) { c.SetLoad(load) })
			}
		case <-o.issuing.Stepped():
			now := o.view()
			o.follow(old, now)
			o.issuing.Deliver()
			old = now
		}
	}
}

func (o *Operator) follow(old, now *slicehost.View) {
	if now.At.IsZero() { // The slicer is closed.
		o.desk.Update(slicer.Summary{})
	} else {
		o.desk.Update(now.Summary)
	}
	if now.Closed() != nil && old.Closed() == nil {
		o.desk.Shut()
	}
	if now.Confirmed != old.Confirmed || now.Signed() != old.Signed() {
		o.confirmed.notify()
	}
	if now.Windows != old.Windows || now.Policy != old.Policy || now.At.IsZero() != old.At.IsZero() {
		o.amended.notify()
	}
	if !now.Signatures.Equal(old.Signatures) || now.Recovering != old.Recovering {
		o.changed.notifyWithin(changePause)
	}
	if now.Windows > old.Windows && !old.Recovering {
		o.notePublished(now.Windows - 1)
	}
}

func (o *Operator) notePublished(batch uint64) {
	w, err := o.store.Window(batch)
	if err != nil {
		return
	}
	afterClose := o.parts.Now().Sub(o.policy.Close(batch))
	o.counters.publication.Observe(afterClose.Seconds())
	o.log.Info("published", "batch", batch, "entries", w.Head().Size(), "signers", w.Signers(), "after_close", afterClose.Round(time.Millisecond))
}

// inbox takes the slicer's messages, and drops those that come while it is not open.
type inbox struct{ *Operator }

func (in inbox) Receive(from int, raw []byte) {
	if h := in.host.Load(); h != nil {
		h.Receive(from, raw)
	}
}

func (in inbox) Disconnected(peer int) {
	if h := in.host.Load(); h != nil {
		h.Disconnected(peer)
	}
}
