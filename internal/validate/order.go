package validate

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// maxSpread is how much older than a yes its oldest lookup may be. Past that all
// names are checked again, so that a verdict's age stands for its checks' too.
const maxSpread = time.Hour

// An arrival is a job that has not had its first turn. Millions may be waiting,
// so it holds nothing that can be worked out later.
type arrival struct {
	v   *Validator
	job Job
}

func (a *arrival) Priority() schedule.Priority { return schedule.Priority(a.job.Need()) }

func (a *arrival) Cohort() uint32 { return cohort(a.job.Batch, a.job.Reserve) }

// cohort puts a batch's reserve after its other jobs, and before the next batch's.
func cohort(batch uint64, reserve bool) uint32 {
	if reserve {
		return uint32(2*batch + 1)
	}
	return uint32(2 * batch)
}

func (a *arrival) Drop() { a.v.counters.end(&a.v.counters.dropped) }

// Run applies the rules, and uses the same turn for the first name's lookups.
func (a *arrival) Run(ctx context.Context, hurry time.Duration) schedule.Outcome {
	v, r := a.v, a.job.Request
	o := &order{
		v: v, id: a.job.ID, batch: r.Batch, names: r.Names, method: r.Method,
		account: maphash.Bytes(v.seed, r.Account), cohort: a.Cohort(), need: a.job.Need, done: a.job.Done,
	}
	verdict := cmp.Or(v.CheckRequest(r), checkMethod(r.Method))
	var err error
	if o.thumbprint, err = request.Thumbprint(r.Account); err != nil && verdict.Yes() {
		verdict = request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	if !verdict.Yes() {
		o.refuse(verdict)
		return schedule.Outcome{}
	}
	o.hash = r.OrderID(v.policy)
	return o.begin().Run(ctx, hurry)
}

// An order turns the checks of a job's names, or of a challenge's one, into a verdict.
//
// The first name goes alone and the others follow together, so a forgotten
// client costs one name's attempts, however many names it asks for.
type order struct {
	v          *Validator
	id         request.ID // zero for a challenge
	hash       mtc.Hash   // from which tokens derive
	batch      uint64
	names      []string
	thumbprint string
	account    uint64 // its key in the pools
	cohort     uint32
	deadline   time.Time // zero for a job
	need       func() Need
	done       func(request.Verdict)
	method     request.Method
	over       atomic.Bool

	mu       sync.Mutex // also keeps calls of done in order
	unproved int        // names
	began    time.Time
	passing  *request.Verdict // the latest passing no
	expiry   *time.Timer      // of a challenge
}

func (o *order) isChallenge() bool { return !o.deadline.IsZero() }

// begin returns the check of the first name.
func (o *order) begin() *check {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unproved, o.began = len(o.names), time.Now()
	return &check{order: o}
}

// passed takes a name's success.
func (o *order) passed(index uint8) {
	o.mu.Lock()
	o.unproved--
	all, stale := o.unproved == 0, time.Since(o.began) > maxSpread
	o.mu.Unlock()
	switch {
	case all && stale:
		o.begin().enqueue()
	case all:
		o.settle(request.Verdict{})
	case index == 0:
		for i := 1; i < len(o.names); i++ {
			(&check{order: o, index: uint8(i)}).enqueue()
		}
	}
}

// warn takes a passing no. A job hears of the first only, since each costs room in a lane.
func (o *order) warn(verdict request.Verdict) {
	o.mu.Lock()
	defer o.mu.Unlock()
	verdict.Final = false
	if o.passing == nil && !o.isChallenge() && !o.over.Load() {
		o.done(verdict)
	}
	o.passing = &verdict
}

// settle gives the last verdict, unless the order is already over.
func (o *order) settle(verdict request.Verdict) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.over.Swap(true) {
		return
	}
	if o.expiry != nil {
		o.expiry.Stop()
	}
	if counters := &o.v.counters; verdict.Yes() {
		counters.end(&counters.yes)
	} else {
		counters.end(&counters.no)
	}
	o.done(verdict)
}

// refuse settles an order that breaks a rule.
func (o *order) refuse(verdict request.Verdict) {
	if int(verdict.Name) < len(o.names) {
		o.observe(verdict.Name, &observe.Observation{Problem: verdict.Problem.String(), Detail: verdict.Detail})
	}
	o.settle(verdict)
}

// abandon ends the order with no verdict. It takes no lock, since a pool calls it under its own.
func (o *order) abandon() {
	if !o.over.Swap(true) {
		o.v.counters.end(&o.v.counters.dropped)
	}
}

func (o *order) expireAtDeadline() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.expiry = time.AfterFunc(time.Until(o.deadline), func() {
		verdict := request.Verdict{Problem: request.ServerInternal, Detail: "this operator could not check the name in time"}
		o.mu.Lock()
		if o.passing != nil {
			verdict = *o.passing
		}
		o.mu.Unlock()
		o.settle(verdict)
	})
}

// observe completes and stores an observation of one name.
func (o *order) observe(index uint8, seen *observe.Observation) {
	seen.Request, seen.Name, seen.Method, seen.Time = o.id, o.names[index], o.method.String(), observationTime()
	if o.isChallenge() {
		seen.Order = o.hash
	}
	o.v.observations.Add(o.batch, seen)
}

// observationTime leaves out digits that would only cost disk space.
func observationTime() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }
