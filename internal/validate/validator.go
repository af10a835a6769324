// Package validate is one operator's own check that a request's account controls
// its names. Nothing that it learns of a name comes from, or goes to, another operator.
//
// A request first meets the rules that need no network (package rules). Each name
// then takes two steps, each of which waits its turn in a pool (package schedule):
// the lookups, for CAA and for addresses or TXT records (packages resolver and
// caa), and the visit to the site (packages challenge and guard). A failure that may pass
// is tried again, and counts only if the step had its whole time-out while
// this operator's own CPU, resolver and network were working. Package observe
// keeps what each attempt saw, and no yes leaves before that is synced.
//
// A [Validator] decides what is tried and when, and so has each host's limits. Its
// [Checker]s take the steps. It does not cope with too much work by hurrying: it says
// when each name starts ([Job.Started]), so that no more is let in than gets done.
package validate

import (
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// AccountPath, between an operator's URL and a thumbprint, makes an account's URI.
	AccountPath = caa.AccountPath

	// maxLookups bounds the names that are waiting for one checker's resolver. Each has a goroutine, and no socket.
	maxLookups = 24_000
)

// A tier has a pool for each step of a check.
type tier struct{ lookups, visits *schedule.Pool }

// A Validator checks requests. It is safe for concurrent use.
type Validator struct {
	*Rules
	log          *slog.Logger
	policy       *policy.Policy
	config       Config
	crew         crew
	prober       *Prober // this process's own; may be nil
	observations *observe.Writer
	seed         maphash.Seed
	counters     counters
	convoys      convoys
	glances      *glances
	fleets       fleets
	lingering    lingering

	// Names that have met silence are retried in a tier of their own, where they
	// take no slot from the rest.
	prompt, patient tier
}

// New returns a Validator that keeps its observations in dir. It sends nothing,
// and queues what is submitted, until Run is called.
func New(p *policy.Policy, cfg Config, d disk.Disk, dir string, log *slog.Logger) (*Validator, error) {
	return newValidator(p, cfg, d, dir, log, guard.From(cfg.SourceAddress))
}

func newValidator(p *policy.Policy, cfg Config, d disk.Disk, dir string, log *slog.Logger, dial guard.DialFunc) (*Validator, error) {
	if err := cfg.Check(); err != nil {
		return nil, fmt.Errorf("validation: %w", err)
	}
	cfg = cfg.withDefaults(p)
	v := &Validator{policy: p, config: cfg, log: log, seed: maphash.MakeSeed()}
	v.counters.lately.Span, v.convoys.byKey = line.SocketSpan, map[convoyKey]*convoy{}
	v.glances = newGlances(v.linger()/2, newGlances(v.Timeout()/4, nil))
	var err error
	if v.Rules, err = LoadRules(p, cfg); err != nil {
		return nil, fmt.Errorf("validation: %w", err)
	}
	if v.observations, err = observe.Open(d, dir, p, int64(cfg.ObservationsMiB)<<20, v.domainKey, log); err != nil {
		return nil, fmt.Errorf("opening observations: %w", err)
	}
	v.prompt = v.newTier(maxLookups*7/8, cfg.MaxConnections*7/8)
	v.patient = v.newTier(maxLookups/8, cfg.MaxConnections/8)
	v.crew.resized = v.resize
	v.crew.review(slices.Clip)
	if cfg.Resolver == "" {
		return v, nil
	}
	if v.prober, err = newProber(v.Settings(p), cfg, v.Rules, log, dial); err != nil {
		return nil, err
	}
	v.Hire(v.prober)
	return v, nil
}

// newTier sets a target's limits by what one machine has, however many checkers there are.
func (v *Validator) newTier(lookups, visits int) tier {
	pool := func(slots int) *schedule.Pool {
		return schedule.New(schedule.Limits{
			Window: min(max(slots/64, 4), 32), TargetSlots: max(1, slots/2), Linger: v.linger(), Memory: 2 * v.policy.Period,
		})
	}
	return tier{pool(lookups), pool(visits)}
}

func (v *Validator) resize(total Room, checkers int) {
	eighth, forGlances := total.Sockets/8, total.Sockets/glanceShare
	v.prompt.resize(checkers*maxLookups*7/8, total.Sockets*7/8, total.Ahead)
	v.patient.resize(checkers*maxLookups/8, eighth-2*forGlances, total.Ahead)
	v.glances.resize(forGlances)
	v.glances.longer.resize(forGlances)
}

func (t tier) resize(lookups, visits, ahead int) {
	t.lookups.Resize(schedule.Size{Slots: lookups, Ahead: ahead})
	t.visits.Resize(schedule.Size{Slots: visits, Ahead: ahead})
}

// linger is longer than nearly every answer takes.
func (v *Validator) linger() time.Duration {
	return clamp(v.config.Timeout.Duration/15, 500*time.Millisecond, 2*time.Second)
}

func (v *Validator) pools() []*schedule.Pool {
	return []*schedule.Pool{v.prompt.lookups, v.prompt.visits, v.patient.lookups, v.patient.visits}
}

// Run works until ctx ends, and then releases all that New opened. Attempts that
// it cuts short give no verdict. It may be called once.
func (v *Validator) Run(ctx context.Context) error {
	var checking, writing sync.WaitGroup
	for _, pool := range v.pools() {
		checking.Go(func() { pool.Run(ctx) })
	}
	if v.prober != nil {
		checking.Go(func() { v.prober.Run(ctx) })
	}
	checking.Go(func() { v.crew.run(ctx) })
	checking.Go(func() { v.keepFresh(ctx, v.log) })
	writeCtx, stopWriting := context.WithCancel(context.WithoutCancel(ctx))
	writing.Go(func() { v.observations.Run(writeCtx) })
	checking.Wait()
	stopWriting()
	writing.Wait()
	return nil
}

// Sound reports whether the validator's resolver, network and disk may be working. What sites do
// cannot make it false, since they can do the same to every operator.
func (v *Validator) Sound() bool {
	room := v.crew.room()
	return (!room.Failing || room.Unsure) && !v.DiskFails()
}

// DiskFails reports whether yeses are waiting for evidence that cannot be written.
func (v *Validator) DiskFails() bool { return v.observations.Failing() }

// LimitNotes keeps the notes on failures to so many bytes, while that is under their budget.
func (v *Validator) LimitNotes(bytes int64) { v.observations.LimitNotes(bytes) }

// Sockets returns how many checks may be talking to sites at once.
func (v *Validator) Sockets() int { return v.crew.room().Sockets }

// Timeout returns the time that a name has for its lookups, and again for its visit.
func (v *Validator) Timeout() time.Duration { return v.config.Timeout.Duration }

// Published says how many windows the log has. No observation goes until they show that it may.
func (v *Validator) Published(windows uint64) { v.observations.Published(windows) }

// Follow takes a policy that has come into force.
func (v *Validator) Follow(p *policy.Policy) {
	if v.prober != nil {
		v.prober.Follow(v.Settings(p))
	}
	v.observations.Follow(p)
}
