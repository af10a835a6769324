// Package validate is one operator's own check that a request's account controls
// its names. Nothing that it learns comes from, or goes to, another operator.
//
// A request first meets the rules that need no network (package rules). Each name
// then takes two steps, each of which waits its turn in a pool (package schedule):
// the lookups, for CAA and for addresses or TXT records (packages resolver and
// caa), and the visit to the site (packages challenge and guard). A failure that
// may pass is tried again, and counts only if the canary shows that this
// operator's own resolver and network were working. Package observe keeps what
// each attempt saw.
package validate

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Need says how much a verdict is still wanted.
type Need int32

// The needs, greatest first.
const (
	Urgent   = Need(schedule.Urgent)   // it can change the outcome
	Spare    = Need(schedule.Spare)    // worth having, when nothing urgent waits
	Unwanted = Need(schedule.Unwanted) // the job is dropped, with no further verdict
)

// A Job asks for a verdict on a request whose proof has been verified.
type Job struct {
	ID      request.ID
	Request *request.Request
	// Batch is the batch that took the request. Earlier batches' jobs go first,
	// since they are nearer their last chance.
	Batch uint64
	// Reserve puts the job behind the others of its batch.
	Reserve bool
	// Need is asked often and under locks, so it should be an atomic load.
	Need func() Need
	// Done must not block. It gets at most one passing no, and then at most one
	// yes or final no.
	Done func(request.Verdict)
}

// A Challenge asks for a verdict on one name of an ACME order: the rules for
// names, the challenge itself, and CAA.
type Challenge struct {
	Order      mtc.Hash
	Batch      uint64 // the order's
	Name       string // a wildcard keeps its "*."
	Method     request.Method
	Thumbprint string // of the account key
	Deadline   time.Time
	// Done must not block. It is called once, by the deadline. A ServerInternal
	// that is not final means that this operator could not tell.
	Done func(request.Verdict)
}

const (
	// AccountPath, between an operator's URL and a thumbprint, makes an account's URI.
	AccountPath = caa.AccountPath

	// namesPerCore, a second, is about what a core can check. Lookups alone are
	// cheaper, and a burst of them at full speed would flood the resolver.
	namesPerCore = 5000
	// maxLookups bounds the names that are waiting for the resolver.
	maxLookups = 12_000
	// minHurry leaves time for a lost SYN to be sent again.
	minHurry = 1500 * time.Millisecond
)

// A tier has a pool for each step of a check.
type tier struct{ lookups, visits *schedule.Pool }

// A Validator checks requests. It is safe for concurrent use.
type Validator struct {
	*Rules
	log          *slog.Logger
	policy       *policy.Policy
	config       Config
	resolver     *resolver.Client
	caa          *caa.Checker
	sites        *challenge.Client
	canary       *canary
	observations *observe.Writer
	seed         maphash.Seed
	counters     counters

	// Names that have met silence are retried in a tier of their own, where they
	// take no slot from the rest.
	prompt, patient tier
}

// New returns a Validator that keeps its observations in dir. It sends nothing,
// and queues what is submitted, until Run is called.
func New(p *policy.Policy, cfg Config, dir string, log *slog.Logger) (*Validator, error) {
	return newValidator(p, cfg, dir, log, guard.From(cfg.SourceAddress))
}

func newValidator(p *policy.Policy, cfg Config, dir string, log *slog.Logger, dial guard.DialFunc) (*Validator, error) {
	if err := cfg.Check(); err != nil {
		return nil, fmt.Errorf("validation: %w", err)
	}
	cfg = cfg.withDefaults(p)
	v := &Validator{policy: p, config: cfg, log: log, seed: maphash.MakeSeed()}
	var err error
	if v.Rules, err = LoadRules(p, cfg); err != nil {
		return nil, fmt.Errorf("validation: %w", err)
	}
	if v.observations, err = observe.Open(dir, p, int64(cfg.ObservationsMiB)<<20, log); err != nil {
		return nil, fmt.Errorf("opening observations: %w", err)
	}
	if v.resolver, err = cfg.dialResolver(); err != nil {
		return nil, err
	}
	v.caa = caa.New(cfg.CAAIdentities, cfg.Doors(p))
	v.sites = &challenge.Client{
		Resolver: v.resolver, Guard: guard.New(dial, cfg.AllowRanges), CheckHost: v.checkHost,
		HTTPPort: uint16(cfg.HTTPPort), HTTPSPort: uint16(cfg.HTTPSPort),
	}
	v.canary = newCanary(p, v.sites, cfg, log)
	v.prompt = v.newTier(maxLookups*3/4, cfg.MaxConnections*3/4, 32)
	// Few answers come to widen a target's bound in this tier, so it starts wider.
	v.patient = v.newTier(maxLookups/4, cfg.MaxConnections/4, 128)
	return v, nil
}

func (v *Validator) newTier(lookups, visits, targetInitial int) tier {
	pool := func(slots, runnablePerCore int, pace func() int) *schedule.Pool {
		targetMax := max(1, slots/3)
		return schedule.New(schedule.Limits{
			Running:       slots,
			Rate:          namesPerCore * runtime.GOMAXPROCS(0),
			TargetInitial: min(targetInitial, targetMax),
			TargetMax:     targetMax,
			MinHurry:      minHurry,
			Room:          schedule.RunQueueRoom(runnablePerCore),
			Pace:          pace,
		})
	}
	// When CPU is short, names that are half checked go first.
	return tier{lookups: pool(lookups, 8, v.resolver.Pace), visits: pool(visits, 16, nil)}
}

func (v *Validator) pools() []*schedule.Pool {
	return []*schedule.Pool{v.prompt.lookups, v.prompt.visits, v.patient.lookups, v.patient.visits}
}

// Run works until ctx ends, and then releases all that New opened. Attempts that
// it cuts short give no verdict. It may be called once.
func (v *Validator) Run(ctx context.Context) error {
	defer v.resolver.Close()
	var checking, writing sync.WaitGroup
	for _, pool := range v.pools() {
		checking.Go(func() { pool.Run(ctx) })
	}
	checking.Go(func() { v.canary.run(ctx) })
	checking.Go(func() { v.keepFresh(ctx, v.log) })
	writeCtx, stopWriting := context.WithCancel(context.WithoutCancel(ctx))
	writing.Go(func() { v.observations.Run(writeCtx) })
	checking.Wait()
	stopWriting()
	writing.Wait()
	return nil
}

// Submit queues a job. It never blocks.
func (v *Validator) Submit(job Job) {
	v.counters.pending.Add(1)
	var domain uint64
	if names := job.Request.Names; len(names) > 0 {
		domain = v.domainKey(names[0])
	}
	v.prompt.lookups.Add(&arrival{v, job}, domain, maphash.Bytes(v.seed, job.Request.Account))
}

// SubmitChallenge queues a challenge. It never blocks, and does not call Done itself.
func (v *Validator) SubmitChallenge(c Challenge) {
	v.counters.pending.Add(1)
	o := &order{
		v: v, hash: c.Order, batch: c.Batch, names: []string{c.Name}, method: c.Method,
		thumbprint: c.Thumbprint, account: maphash.String(v.seed, c.Thumbprint),
		cohort:   cohort(v.policy.OpenBatch(time.Now()), false),
		deadline: c.Deadline, need: func() Need { return Urgent }, done: c.Done,
	}
	if verdict := cmp.Or(v.checkNameAndMethod(c.Name, 0, c.Method), checkMethod(c.Method)); !verdict.Yes() {
		go o.refuse(verdict)
		return
	}
	o.expireAtDeadline()
	o.begin().enqueue()
}

// Link notes that the challenges of an ACME order were made for a request.
func (v *Validator) Link(id request.ID, order mtc.Hash) {
	v.observations.Add(id.Batch(), &observe.Observation{Request: id, Order: order, Time: observationTime()})
}

// Yield starts nothing for d, to leave the CPU to more pressing work. It replaces
// the last call, so zero ends a pause.
func (v *Validator) Yield(d time.Duration) {
	for _, pool := range v.pools() {
		pool.Hold(d)
	}
}

// domainKey stands for a name's name servers, which a stub resolver cannot see.
func (v *Validator) domainKey(name string) uint64 {
	return maphash.String(v.seed, v.RegisteredDomain(name))
}
