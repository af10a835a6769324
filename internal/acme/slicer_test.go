package acme

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/issuance"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A machine stands in for one life of an operator's slicer. It has the real desks decide by the real rules,
// and enters what a quorum says yes to in the world's one log.
type machine struct {
	*world
	door    int
	life    context.Context
	running *sync.WaitGroup
	passers sync.Map // an *atomic.Uint64, by request

	table      *issuance.Table
	pursued    map[request.ID]func() // The table's lock guards it.
	delivering sync.Mutex
}

// attached returns the table that the slicer works for.
func (c *machine) attached() *issuance.Table {
	c.table, c.pursued = issuance.New(), map[request.ID]func(){}
	c.table.Attach(func(f func(issuance.Slicer)) { f(c) })
	return c.table
}

func (c *machine) Submit(r *request.Request, passers policy.Set) {
	it := seal.Item{Request: must(request.Parse(r.Append(nil))), ID: r.ID(c.policy)}
	if c.Passed(it.ID, passers); c.pursued[it.ID] != nil {
		return
	}
	var ctx context.Context
	ctx, c.pursued[it.ID] = context.WithCancel(c.life)
	c.running.Go(func() {
		c.pursue(ctx, it, func(a slicer.Answer) {
			c.delivering.Lock()
			defer c.delivering.Unlock()
			a.ID = it.ID
			c.table.Hear([]slicer.Answer{a})
			c.table.Deliver()
		})
	})
}

func (c *machine) Withdraw(id request.ID) {
	if cancel := c.pursued[id]; cancel != nil {
		cancel()
		delete(c.pursued, id)
	}
}

func (*world) Acknowledged() {}

func (c *machine) Passed(id request.ID, passers policy.Set) { c.passersOf(id).Or(uint64(passers)) }

func (c *machine) passersOf(id request.ID) *atomic.Uint64 {
	set, _ := c.passers.LoadOrStore(id, new(atomic.Uint64))
	return set.(*atomic.Uint64)
}

func (c *machine) pursue(ctx context.Context, it seal.Item, news func(slicer.Answer)) {
	var reasons []slicer.Reason
	for rest := time.Millisecond; pace.For(ctx, rest); rest = min(max(2*rest, time.Second/8), 8*time.Second) {
		self, batch := c.operator(c.door), order.NextBatch(c)
		if self == nil || c.isRefusing() {
			continue
		}
		if it.Stamp = self.Desk.Stamp(it.Request, batch); self.Desk.Sync() != nil {
			return
		}
		if c.statusOf(it.ID) == nil && !it.CountsIn(c.policy, batch) {
			news(slicer.Answer{Stage: slicer.Rejected, Stamp: it.Stamp, Reasons: reasons})
			return
		}
		if c.statusOf(it.ID) == nil && (policy.Set(c.passersOf(it.ID).Load())&c.desk.Up()).Len() >= c.policy.Quorum {
			reasons = c.pack(seal.Ref{Door: c.door, Batch: batch}, it, news)
			if len(slices.DeleteFunc(slices.Clone(reasons), func(no slicer.Reason) bool { return !no.Final })) > c.policy.Faults() {
				news(slicer.Answer{Stage: slicer.Opposed, Reasons: reasons})
			}
		}
		if status := c.statusOf(it.ID); status != nil && status.Certificate != nil {
			news(slicer.Answer{Stage: slicer.Complete})
			c.release(it.Request.OrderID(c.policy))
			return
		} else if status != nil {
			news(slicer.Answer{Stage: slicer.Included})
		}
	}
}

// release does what the other operators' slicers do when an order is complete.
func (w *world) release(order mtc.Hash) {
	for n := range w.policy.Members().All() {
		if o := w.operator(n); o != nil {
			o.Orders.Release(order)
		}
	}
}

func (w *world) pack(ref seal.Ref, it seal.Item, news func(slicer.Answer)) (noes []slicer.Reason) {
	var yeses policy.Set
	var queue time.Duration
	w.locked(func() {
		queue = max(time.Until(w.lastSeal), 0) + w.sealGap
		w.requests[it.ID], w.lastSeal = it.Request, time.Now().Add(queue)
	})
	time.Sleep(queue + time.Duration(w.sealTime.Load()))
	for n := range w.policy.Members().All() {
		if v, answered := w.endorse(n, ref, it); answered && v.Yes() {
			yeses = yeses.With(n)
		} else if answered {
			noes = append(noes, slicer.Reason{Operator: n, Verdict: v})
		}
	}
	if yeses.Len() >= w.policy.Quorum {
		news(slicer.Answer{Stage: slicer.Sealed})
		if time.Sleep(time.Duration(w.sliceTime.Load())); order.NextBatch(w) == ref.Batch && must(w.endings.table.Ended(order.NewCase(w.policy, it.Request).Signer)) == nil {
			w.enter(it.ID, it.Request, yeses)
		}
	}
	return noes
}

func (w *world) endorse(n int, ref seal.Ref, it seal.Item) (_ request.Verdict, answered bool) {
	var o *operator
	if w.locked(func() { o, answered = w.operators[n], !w.withholding.Has(n) }); o == nil || !answered {
		return request.Verdict{}, false
	}
	f := o.Desk.Facts(w.policy, it)
	f.Now, f.Indexed, f.Rules = time.Now(), true, verdict.Of(request.Verdict{})
	if order.VerifyProof(w.policy, it.Request) == nil {
		f.Proof = f.Rules
	}
	v := verdict.Decide(w.policy, ref, it, f)
	if v.Yes() {
		v = o.Desk.Grant(ref, it, f.Order)
	}
	err := o.Desk.Sync()
	if errors.Is(err, verdict.ErrUnwritten) && v.Yes() {
		return request.Verdict{Problem: request.ServerInternal, Detail: err.Error()}, true
	}
	return v, err == nil
}

// enter is a slice with one entry.
func (w *world) enter(id request.ID, r *request.Request, validators policy.Set) {
	defer w.notify()
	w.mu.Lock()
	defer w.mu.Unlock()
	subject, index := policytest.Subject{Key: r.Key, Names: r.Names, Validators: validators}, w.ca.Frontier().Size()+uint64(len(w.unsliced))
	status := &api.Status{ID: id, State: api.Included, Entries: []api.Entry{{Batch: uint64(len(w.windows)), Index: index, Validators: validators}}}
	if w.policy.Instant {
		status.Certificate = w.ca.Slice(subject)[0]
	} else {
		w.unsliced = append(w.unsliced, subject)
	}
	w.records.Store(r.OrderID(w.policy), apply.Record{Request: r, ID: id, Stamp: uint64(len(w.windows)), Validators: validators, Index: index})
	w.statuses[id], w.unclosed = status, append(w.unclosed, status)
}

// closed takes the certificates of the unsliced subjects. It needs mu.
func (w *world) closed(certificates [][]byte) {
	for i, status := range w.unclosed {
		if w.policy.Instant {
			status.Certificate = w.ca.Compact(status.Certificate)
		} else {
			status.Certificate = certificates[i]
		}
	}
	w.unclosed, w.unsliced = nil, nil
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) isRefusing() (refusing bool) {
	w.locked(func() { refusing, w.refusals = w.refusals > 0, max(w.refusals-1, 0) })
	return refusing
}

// refuse has the slicers do nothing at so many of their next tries.
func (w *world) refuse(tries int) { w.locked(func() { w.refusals = tries }) }

func (w *world) statusOf(id request.ID) (status *api.Status) {
	w.locked(func() {
		if w.statuses[id] != nil {
			status = new(*w.statuses[id])
		}
	})
	return status
}

func (c *machine) Logged(ctx context.Context, id request.ID) (*api.Status, error) {
	if own, ok := c.ownStatuses.Load(c.door); ok {
		return own.(*api.Status), nil
	}
	return c.world.Logged(ctx, id)
}

func (w *world) Logged(_ context.Context, id request.ID) (*api.Status, error) {
	w.locked(func() { w.asked++ })
	if err := w.unreadable.Load(); err != nil {
		return nil, *err
	}
	if status := w.statusOf(id); status != nil {
		return status, nil
	}
	return nil, api.ErrUnknown
}

func (w *world) entered(order mtc.Hash, from, to uint64) (apply.Record, error) {
	if err := w.unindexed.Load(); err != nil {
		return apply.Record{}, *err
	}
	stored, _ := w.records.Load(order)
	if r, ok := stored.(apply.Record); ok && from <= r.Request.Batch && r.Request.Batch <= to {
		return r, nil
	}
	return apply.Record{}, api.ErrUnknown
}

// Revoke takes a revocation.
func (w *world) Revoke(ctx context.Context, reqs []*request.Request) ([]*request.Receipt, error) {
	time.Sleep(time.Duration(w.sealTime.Load()))
	r := must(request.Parse(reqs[0].Append(nil)))
	if err := order.VerifyProof(w.policy, r); err != nil {
		return nil, err
	}
	if w.isRefusing() {
		return nil, &api.RetryError{Reason: "it is catching up", After: time.Second}
	}
	var up policy.Set
	w.locked(func() { w.requests[r.ID(w.policy)], up = r, operators(slices.Collect(maps.Keys(w.operators))...) })
	rejected := &api.Status{State: api.Rejected}
	for n := range up.All() {
		var v request.Verdict
		if w.revoker.refusing.Has(n) {
			v = request.Refusal(request.Unauthorized, 0, "it has not checked the name")
		}
		rejected.Verdicts = append(rejected.Verdicts, api.NewVerdict(n, v, nil))
	}
	switch {
	case (up & w.revoker.refusing).Len() > w.policy.Faults():
		return nil, &api.RejectedError{Status: rejected}
	case (up &^ w.revoker.refusing).Len() < w.policy.Quorum:
		<-ctx.Done()
	}
	return []*request.Receipt{{}}, ctx.Err()
}
