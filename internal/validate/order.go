package validate

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxSpread is how much older than a yes its oldest lookup may be. Past that all
	// names are checked again, so that a yes is not old when it is given.
	maxSpread = time.Hour
	// maxCached is how much older than a lookup a CAA answer from this process's cache may be.
	maxCached = caa.MaxAge
)

// An order turns the checks of a job's names, or of a challenge's one, into a verdict.
//
// The first name goes alone and the others follow together, so a forgotten
// client costs one name's attempts, however many names it asks for.
type order struct {
	v          *Validator
	id         request.ID // zero for a challenge
	hash       mtc.Hash   // from which tokens derive
	key        mtc.Hash   // zero for a challenge
	batch      uint64     // in which it was made
	names      []string
	thumbprint string // of the account's key
	account    string // what ends the account's URL
	turns      uint64 // the account's key in the pools
	door       int
	askers     *Askers       // may be nil
	timeout    time.Duration // of each step
	deadline   time.Time     // zero for a job
	delay      delay
	size       uint8     // the names of its request or ACME order
	lastCall   time.Time // may be zero
	need       func() Need
	wanted     context.Context // may be nil
	started    func()
	done       func(request.Verdict)
	method     request.Method
	revokes    bool                 // CAA has no say
	link       *observe.Observation // of a finalized ACME order: what ties it to its challenges
	untested   *keyTest             // nil, unless one is due for the slow test
	over       atomic.Bool
	again      atomic.Bool  // its names are being checked a second time
	queued     atomic.Int32 // how many of its names have been

	mu       sync.Mutex // also keeps calls of done in order
	began    time.Time  // no CAA answer is older
	passes   []*observe.Observation
	passing  *request.Verdict // the latest passing no
	expiry   *time.Timer      // at its deadline or last call
	warned   bool
	findings findings
}

func (o *order) isChallenge() bool { return !o.deadline.IsZero() }

func (o *order) priority() schedule.Priority {
	if o.over.Load() {
		return schedule.Unwanted
	}
	return schedule.Priority(o.need())
}

// start says that one of its names has begun.
func (o *order) start() {
	o.v.counters.started.Add(1)
	if o.started != nil && !o.again.Load() {
		o.started()
	}
}

// hasTime reports whether an attempt after the wait could still give its verdict.
func (o *order) hasTime(wait time.Duration) bool {
	return !o.isChallenge() || time.Until(o.due()) > wait+o.v.linger()
}

// begin returns the check of the first name.
func (o *order) begin() *check {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.passes, o.began = nil, time.Now().Add(-maxCached)
	clear(o.findings.failed)
	o.queued.Store(1)
	return &check{order: o}
}

// queueOthers queues the names after the first, unless that has been done.
func (o *order) queueOthers() {
	for i := o.queued.Load(); int(i) < len(o.names); i = o.queued.Load() {
		if o.queued.CompareAndSwap(i, i+1) {
			(&check{order: o, index: uint8(i)}).enqueue()
		}
	}
}

// passed takes a name's success. After the last, the yes waits for its evidence.
func (o *order) passed(seen *observe.Observation) {
	o.v.fleets.passed(o)
	o.mu.Lock()
	o.passes = append(o.passes, seen)
	all, stale := len(o.passes) == len(o.names), time.Since(o.began) > maxSpread
	if all || o.passing != nil && o.names[o.passing.Name] == seen.Name {
		o.passing = nil
	}
	o.mu.Unlock()
	switch {
	case all && stale:
		o.again.Store(true)
		o.begin().enqueue()
	case all:
		o.approve()
	case !o.refused():
		o.queueOthers()
	}
}

// Evidence implements observe.Yes.
func (o *order) Evidence() (batch uint64, seen []*observe.Observation) {
	if o.over.Load() || o.need() == Unwanted {
		o.abandon()
		return 0, nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, pass := range o.passes {
		pass.Account, pass.Key = o.account, o.key
	}
	if o.link != nil {
		return o.batch, append([]*observe.Observation{o.link}, o.passes...)
	}
	return o.batch, o.passes
}

// Kept implements observe.Yes. It is the only way to a yes.
func (o *order) Kept() { o.settle(request.Verdict{Checked: o.began.Unix()}) }

// Began returns the second in which the check behind a yes began.
func Began(yes request.Verdict) time.Time { return time.Unix(yes.Checked, 0).Add(maxCached) }

// warn takes a passing no. A job hears of the first only.
func (o *order) warn(verdict request.Verdict) {
	o.mu.Lock()
	defer o.mu.Unlock()
	verdict.Final = false
	if !o.warned && !o.isChallenge() && !o.over.Load() {
		o.done(verdict)
	}
	o.passing, o.warned = &verdict, true
}

// awaitLastCall leaves time for a retry that is due after a wait.
func (o *order) awaitLastCall(retryIn time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.expiry == nil && !o.lastCall.IsZero() && !o.over.Load() {
		o.expiry = time.AfterFunc(max(time.Until(o.lastCall), retryIn+o.v.linger()), o.callLast)
	}
}

// callLast makes the passing no final, unless its name has passed since.
func (o *order) callLast() {
	o.mu.Lock()
	passing := o.passing
	o.expiry = nil
	o.mu.Unlock()
	if passing != nil {
		o.fail(request.Refusal(passing.Problem, int(passing.Name), passing.Detail))
	}
}

// settle gives the last verdict, unless the order is already over.
func (o *order) settle(verdict request.Verdict) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.stopTimer(); o.over.Swap(true) {
		return
	}
	if counters := &o.v.counters; verdict.Yes() {
		counters.end(&counters.yes)
	} else {
		counters.end(&counters.no)
	}
	o.done(verdict)
}

// stopTimer lets go of the order's memory. It needs mu.
func (o *order) stopTimer() {
	if o.expiry != nil {
		o.expiry.Stop()
	}
}

// refuse settles an order that breaks a rule.
func (o *order) refuse(verdict request.Verdict) {
	if int(verdict.Name) < len(o.names) {
		seen := o.observation(verdict.Name)
		seen.Problem, seen.Detail = verdict.Problem.String(), verdict.Detail
		o.v.observations.Note(o.batch, seen)
	}
	o.settle(verdict)
}

// abandon ends the order with no verdict. It takes no lock, since a pool calls it under its own.
func (o *order) abandon() {
	if !o.over.Swap(true) {
		o.v.counters.end(&o.v.counters.dropped)
		go func() {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.stopTimer()
		}()
	}
}

// observation begins one of a name.
func (o *order) observation(index uint8) *observe.Observation {
	seen := &observe.Observation{
		Request: o.id, Name: o.names[index], Method: o.method.String(), Time: observationTime(), ControlOnly: o.revokes,
	}
	if o.isChallenge() {
		seen.Order = o.hash
	}
	return seen
}

// observationTime leaves out digits that would only cost disk space.
func observationTime() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }
