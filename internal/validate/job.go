package validate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash/maphash"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A Need says whether a verdict is still wanted.
type Need int32

// The needs.
const (
	Urgent   = Need(schedule.Urgent)   // it can change the outcome
	Unwanted = Need(schedule.Unwanted) // the job is dropped, with no further verdict
)

// A Job asks for a verdict on a request. No verdict depends on its proof.
type Job struct {
	ID      request.ID
	Request *request.Request
	// Account is the thumbprint that ends the account's URL, if that is not its key's own.
	Account string
	// AccountSettled says that the signer is known to have acted for its account, whatever it does now.
	AccountSettled bool
	// Door is the front door that asks.
	Door int
	// Askers, if set, are all that ask, also later.
	Askers *Askers
	// LastCall, if set, is when a passing no becomes final, so that the owner hears it before the
	// request expires. It takes no job's first retry away, nor its first half of a period.
	LastCall time.Time
	// Need is asked often and under locks, so it should be an atomic load.
	Need func() Need
	// Wanted, if set, ends when the job is Unwanted for good. That frees it from the wait for a retry.
	Wanted context.Context
	// Started, if set, is called for a name when its first visit begins, or its first
	// attempt ends without one. Names that a verdict makes needless never start. It must not block.
	Started func()
	// Done must not block. It gets at most one passing no, and then at most one
	// yes or final no. A yes comes only once its evidence is synced.
	Done func(request.Verdict)
}

// A Challenge asks for a verdict on one name of an ACME order: the rules for
// names, the challenge itself, and CAA.
type Challenge struct {
	Order      mtc.Hash
	Batch      uint64 // the order's
	Name       string // a wildcard keeps its "*."
	Names      int    // that the order has
	Method     request.Method
	Thumbprint string // of the account key
	Account    string // as in a Job
	Door       int    // the front door that asks
	// NoCAA asks only whether the response is right. Its yes must not lead to a certificate.
	NoCAA bool
	// Deadline is when the verdict is due. It shortens no step: a site that has not
	// had the whole time-out by then is not blamed.
	Deadline time.Time
	// Postponed, if set, is called when the deadline has come and the name waits on for a host that
	// throttles, which it does for [line.HostPatience] at most. It must not block.
	Postponed func()
	// Started is as in a Job.
	Started func()
	// Done must not block. It is called once, when the verdict is due, and with a yes only
	// once its evidence is synced. A ServerInternal that is not final means that
	// this operator could not tell.
	Done func(request.Verdict)
}

// Submit queues a job. It never blocks.
func (v *Validator) Submit(job Job) {
	if job.Askers != nil && job.Askers.arrived.Swap(true) {
		return
	}
	v.counters.pending.Add(1)
	r := job.Request
	ticket := schedule.Ticket{Group: uint8(job.Door), Account: maphash.Bytes(v.seed, r.Account), Weight: uint8(len(r.Names))}
	if len(r.Names) > 0 {
		ticket.Target = v.domainKey(r.Names[0])
	}
	job.Askers.add(v.prompt.lookups, &arrival{v, job}, ticket)
}

// An arrival is a job that has not had its first turn. Many may be waiting,
// so it holds nothing that can be worked out later.
type arrival struct {
	v   *Validator
	job Job
}

func (a *arrival) Priority() schedule.Priority { return schedule.Priority(a.job.Need()) }

func (a *arrival) Drop() { a.v.counters.end(&a.v.counters.dropped) }

// Start applies the rules, and uses the same turn for the first name's lookups.
func (a *arrival) Start(turn *schedule.Turn) {
	o := a.open()
	if o == nil {
		turn.Begin()
		turn.End(schedule.NoSignal)
		return
	}
	o.begin().Start(turn)
}

// open returns the job's order, or nil if it has refused it.
func (a *arrival) open() *order {
	o, verdict := a.v.orderOf(&a.job)
	if verdict = cmp.Or(verdict, checkMethod(o.method)); !verdict.Yes() {
		o.start()
		o.refuse(verdict)
		return nil
	}
	if last := a.job.LastCall; !last.IsZero() {
		o.lastCall = time.Now().Add(max(time.Until(last), a.v.policy.Period/2))
	}
	return o
}

// orderOf returns a job's order, and the verdict of the rules that need no network.
func (v *Validator) orderOf(job *Job) (*order, request.Verdict) {
	r := job.Request
	o := &order{
		v: v, id: job.ID, batch: r.Batch, names: r.Names, method: r.Method, revokes: r.Revocation != nil, key: sha256.Sum256(r.Key),
		turns: maphash.Bytes(v.seed, r.Account), door: job.Door, askers: job.Askers, size: uint8(len(r.Names)),
		timeout: v.config.Timeout.Duration, need: job.Need, wanted: job.Wanted, started: job.Started, done: job.Done,
	}
	verdict := v.Screen(r)
	if !o.revokes { // The account's URL outlasts its key.
		verdict = cmp.Or(verdict, v.Refusal(nil, job.Account))
	}
	if !verdict.Yes() {
		return o, verdict
	}
	thumbprint, err := request.Thumbprint(r.Account)
	if err != nil {
		return o, request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	o.thumbprint, o.account, o.hash = thumbprint, cmp.Or(job.Account, thumbprint), r.OrderID(v.policy)
	o.untested = untestedKeys(job)
	return o, verdict
}

// SubmitChallenge queues a challenge. It never blocks, and does not call Done itself.
func (v *Validator) SubmitChallenge(c Challenge) {
	v.counters.pending.Add(1)
	o := &order{
		v: v, hash: c.Order, batch: c.Batch, names: []string{c.Name}, method: c.Method,
		thumbprint: c.Thumbprint, account: cmp.Or(c.Account, c.Thumbprint), turns: maphash.String(v.seed, c.Thumbprint), door: c.Door, revokes: c.NoCAA,
		timeout: v.config.Timeout.Duration, deadline: c.Deadline, delay: delay{tell: c.Postponed}, size: uint8(c.Names),
		need: func() Need { return Urgent }, started: c.Started, done: c.Done,
	}
	if verdict := cmp.Or(v.checkNameAndMethod(c.Name, 0, c.Method), checkMethod(c.Method), v.Refusal(o.names, c.Thumbprint, c.Account)); !verdict.Yes() {
		go func() {
			o.start()
			o.refuse(verdict)
		}()
		return
	}
	o.expireAtDeadline()
	o.begin().enqueue()
}

// Vouch gives the verdict on a finalized ACME order whose challenges this operator
// has passed, the oldest of them with a CAA check at the given Unix time. Its
// evidence ties the request and its key to those challenges. The caller must have used [Validator.CheckKey]
// on its RSA keys. It never blocks, and a no comes before it returns.
func (v *Validator) Vouch(job Job, of mtc.Hash, checked int64) {
	v.counters.pending.Add(1)
	o, verdict := v.orderOf(&job)
	if !verdict.Yes() {
		o.refuse(verdict)
		return
	}
	o.link = &observe.Observation{Request: o.id, Order: of, Time: observationTime(), Account: o.account, Key: o.key}
	o.began = time.Unix(checked, 0)
	v.observations.Keep(o)
}
