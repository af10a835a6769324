package validate

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// namesPerCore, a second, is about what a core can check. Lookups alone are
	// cheaper, and a burst of them at full speed would flood the resolver.
	namesPerCore = 5000
	// aheadPerCore is a few milliseconds of steps.
	aheadPerCore = 32
)

// A Prober is the Checker that does the work, from this machine's resolver and
// network. It is safe for concurrent use.
type Prober struct {
	rules    *Rules
	sockets  int
	resolver *resolver.Client
	sites    *challenge.Client
	caa      atomic.Pointer[caa.Authorizer]
	firsts   firsts
	canary   *canary
	large    largeAnswers
	stalls   *stallMeter
	stuck    stuckMeter
	// worker says that others may be able to take the visits that this one cannot make.
	worker bool
	// When CPU is short, the others go first: they finish what lookups began.
	lookups, others *schedule.Starter
	upkeep          []func(context.Context) // what Run runs
}

// NewProber returns a worker's Prober, which sends nothing, and queues its steps, until Run is called.
func NewProber(p *policy.Policy, s Settings, cfg Config, log *slog.Logger) (*Prober, error) {
	rules := newRules(p, cfg, 0) // It needs only the suffixes, for redirects. The core has the lists of keys.
	if err := rules.read(); err != nil {
		return nil, fmt.Errorf("validation.%w", err)
	}
	prober, err := newProber(s, cfg, rules, log, guard.From(cfg.SourceAddress))
	if err == nil {
		prober.worker = true
		prober.upkeep = append(prober.upkeep, func(ctx context.Context) { rules.keepFresh(ctx, log) })
	}
	return prober, err
}

func newProber(s Settings, cfg Config, rules *Rules, log *slog.Logger, dial guard.DialFunc) (*Prober, error) {
	cfg = cfg.withMachineDefaults()
	client, err := cfg.dialResolver()
	if err != nil {
		return nil, err
	}
	visits, spares := shareSockets(cfg.MaxConnections, max(files.OfProcess().ForSites(), minConnections))
	p := &Prober{rules: rules, sockets: visits, resolver: client, stalls: newStallMeter()}
	p.sites = &challenge.Client{
		Resolver: client, Guard: guard.New(dial, cfg.AllowRanges), CheckHost: rules.checkHost,
		Sockets: challenge.NewSockets(s.PerHost, spares), HTTPPort: uint16(cfg.HTTPPort), HTTPSPort: uint16(cfg.HTTPSPort),
	}
	p.canary, p.large.sites = newCanary(s, p.sites, log), p.sites
	p.lookups = schedule.NewStarter(8, func() int { return min(fullPace(), client.Pace()) })
	p.others = schedule.NewStarter(16, nil)
	p.upkeep = append(p.upkeep, p.lookups.Run, p.others.Run, p.canary.run, p.canary.runTrials, p.stalls.run)
	p.Follow(s)
	return p, nil
}

// shareSockets divides the files that checks may have between visits, and the connections that those make to further addresses.
func shareSockets(wanted, allowed int) (visits, spares int) {
	visits = min(wanted, allowed-allowed/16)
	return visits, allowed - visits
}

func fullPace() int { return namesPerCore * pace.Cores() }

// Follow takes the settings under a new policy, which can change only those for CAA, and the references.
func (p *Prober) Follow(s Settings) {
	p.caa.Store(caa.New(s.Identities, s.Doors))
	p.canary.hosts.follow(s.References)
}

// Run works until ctx ends. Steps that it cuts short have no result. It may be called once.
func (p *Prober) Run(ctx context.Context) {
	defer p.resolver.Close()
	var running sync.WaitGroup
	for _, run := range p.upkeep {
		running.Go(func() { run(ctx) })
	}
	running.Wait()
}

// Take implements Checker.
func (p *Prober) Take(s *Step, c Caller) {
	starter := p.others
	if s.Kind == LookUp {
		starter = p.lookups
	}
	starter.Go(func(ctx context.Context) {
		if c.Begun(); p.worker {
			p.canary.steps.Add(1)
			defer p.canary.steps.Add(-1)
		}
		if result := p.do(ctx, s); ctx.Err() == nil {
			c.Done(result)
		}
	})
}

// Room implements Checker.
func (p *Prober) Room() Room {
	failing, stuck := p.canary.failing.Load(), p.worker && p.stuck.is()
	return Room{
		Sockets: p.sockets, Ahead: aheadPerCore * pace.Cores(),
		Failing: failing || stuck, Unsure: failing && p.canary.unsure.Load() || !failing && stuck, Paced: p.resolver.Pace() < fullPace(),
	}
}
