package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/version"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/hub"
)

// healthInterval is how often the operator's health is taken. Anyone can ask for it.
const healthInterval = 50 * time.Millisecond

// healthPatience is how long a step of the slicer, or a lock, may take. A sync can hang for good.
const healthPatience = 10 * time.Second

// stuck is what is failing then.
const stuck = "disk or processor"

type healthCache struct {
	mu     sync.Mutex
	taken  time.Time
	health api.Health
	asking context.Context // nil, or ends with the answer or with the patience

	answered     atomic.Pointer[time.Time] // when it was last taken, which is several times a second
	accountsFail spell
}

// Health implements frontdoor.Issuer. Callers share the result's slices. An operator
// that is stuck gives its last health, as failing.
func (o *Operator) Health() api.Health {
	c := &o.health
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking == nil && time.Since(c.taken) > healthInterval {
		var answered context.CancelFunc
		c.asking, answered = context.WithTimeout(context.Background(), healthPatience)
		go func() {
			defer answered()
			health := o.currentHealth()
			c.mu.Lock()
			defer c.mu.Unlock()
			c.health, c.taken, c.asking = health, time.Now(), nil
			c.answered.Store(new(c.taken))
		}()
	}
	asking := c.asking
	if asking != nil {
		c.mu.Unlock()
		<-asking.Done()
		c.mu.Lock()
	}
	health := c.health
	if asking != nil && asking == c.asking {
		health.Operator, health.Policy, health.Failing = o.number, o.policy.Hash(), stuck
		health.Faults = health.Diagnose(o.policy, o.parts.Now())
	}
	return health
}

func (o *Operator) currentHealth() api.Health {
	health := api.Health{Operator: o.number, Policy: o.policy.Hash(), Recovering: true, Forgetful: true, Published: o.store.Count()}
	o.describeSlicer(&health)
	health.Release, health.Halted = version.String(), o.halted()
	health.Recovering = health.Recovering || !o.servesLog()
	health.Evidence, health.Allowances = len(o.evidence.all()), o.config.Validation.Allowances(o.policy)
	for _, err := range []error{o.monitor.Err(), o.upgrade.Archive().Err(), o.space.Err(), o.disk.slowness(), o.membershipProblem()} {
		if err != nil {
			health.Problems = append(health.Problems, err.Error())
		}
	}
	if o.store.Progress().Forks > 0 {
		health.Problems = append(health.Problems, "the log has forked: a quorum has signed windows that conflict; see log/forks/ in the data directory")
	}
	if o.hasStarted() {
		o.describeFailing(&health)
	} else if last := o.lastFailure.Load(); last != nil {
		health.Failing = last.cause()
	} else if waiting := o.upgrade.Waiting(); waiting != "" {
		health.Problems = append(health.Problems, waiting)
	}
	health.Faults = health.Diagnose(o.policy, o.parts.Now())
	return health
}

func (o *Operator) describeSlicer(health *api.Health) {
	h := o.host.Load()
	if h == nil {
		return
	}
	own := h.View()
	health.Recovering, health.Published, health.Round, health.Backlog = own.Recovering, own.Windows, own.Round, int(o.validator.Stats().Pending)
	if last := own.Signatures.Last(); last != nil {
		health.Slice, health.SliceTime = last.Number, time.UnixMilli(last.Time).UTC()
	}
	health.OldestSeal, health.Forgetful = own.Waited(), h.Forgetful() || o.isCopying()
	health.NoQuorum, health.BatchFull = own.Apart(), own.Entries >= own.Policy.At(own.Batch).Capacity
	if time.Since(own.At) > healthPatience {
		health.Failing = stuck
	}
	if health.Submitted = o.describeOffer(own.Offered); own.Awaits != 0 {
		health.Problems = append(health.Problems, fmt.Sprintf("it has started during a handover, and waits for more of operators %v to answer", own.Awaits))
	}
	if own.LacksEndings {
		health.Problems = append(health.Problems, "it says yes to no account until it has every key change and deactivation, which it fetches from its peers")
	}
	for _, p := range own.Peers {
		health.Peers = append(health.Peers, api.Peer{
			Operator: p.Operator, Up: p.Up, Recovering: p.Recovering, Unable: p.Up && p.Load.Unable, Halted: p.Load.Halted, Published: p.Windows, Slice: p.Published,
			OtherRelease: !p.Up && o.network.RunsOtherRelease(p.Operator), ClockOffset: p.ClockOffset, Verdicts: p.Verdicts, Disagreements: p.Disagreements,
		})
	}
}

// isCopying reports whether the peers may have confirmed data that this operator's disk has yet to get back.
func (o *Operator) isCopying() bool {
	return !o.hasStarted() || !o.acme.Orders.Knows() || !o.acme.Accounts.IsCopied() || !o.board.IsCopied() || o.store.LacksHistory()
}

// describeFailing names what of the operator's own keeps it from issuing.
func (o *Operator) describeFailing(health *api.Health) {
	for _, err := range []error{o.acme.Damage(), o.acme.Accounts.Importing()} {
		if err != nil {
			health.Problems = append(health.Problems, err.Error())
		}
	}
	unchecked, last, accounts := o.describeWorkers(health), o.lastFailure.Load(), o.acme.Accounts.Problem()
	// Otherwise the accounts only share the fault that the operator has anyway.
	lasting := o.health.accountsFail.lasts(accounts != nil && health.Active().Len() >= o.policy.Quorum && !health.Recovering)
	switch {
	case health.Failing != "":
	case last != nil && time.Since(last.at) < 10*reopenPause:
		health.Failing = last.cause()
	case o.disk.hangs():
		health.Failing = "disk"
	case o.lacksKeys():
		health.Failing = "signing key"
	case unchecked:
		health.Failing = "checking of sites"
	case o.validator.Failing():
		health.Failing = "resolver or network"
	case !o.validator.Sound() || o.space.Full() || o.acme.Orders.DiskFails(): // no yes leaves until its observation is stored
		health.Failing = "disk"
	case o.lacksLists():
		health.Failing = "copy of the log"
		health.Problems = append(health.Problems, "it says yes to no key until it has every old revocation list, which it fetches from its peers' public URLs")
	case lasting && (o.acme.Accounts.Unreadable() || errors.Is(accounts, runner.ErrFailing)):
		health.Failing, health.Problems = "account service", append(health.Problems, accounts.Error())
	case lasting: // Others do not answer, and existing accounts still get certificates.
		health.Problems = append(health.Problems, accounts.Error())
	}
}

// settling is how long the accounts may take to hear from peers that the slicer hears again.
const settling = 5 * time.Second

// A spell is a run of looks that have all found something so. It is safe for concurrent use.
type spell struct{ since atomic.Pointer[time.Time] }

// lasts takes a look, and reports whether the spell has outlasted settling.
func (s *spell) lasts(so bool) bool {
	if !so {
		s.since.Store(nil)
		return false
	}
	since := cmp.Or(s.since.Load(), new(time.Now()))
	s.since.Store(since)
	return time.Since(*since) >= settling
}

// describeWorkers adds the workers to a health, and reports whether nobody is left to check sites.
func (o *Operator) describeWorkers(health *api.Health) (unchecked bool) {
	if o.hub == nil {
		return false
	}
	health.Workers = o.hub.Roll()
	for _, allowance := range o.checkers.Allowances() {
		if !slices.Contains(health.Allowances, allowance) {
			health.Allowances = append(health.Allowances, allowance)
		}
	}
	for role := range o.config.LeftToWorkers() {
		if !o.hub.Has(role) {
			health.Problems = append(health.Problems, fmt.Sprintf("it relies on workers to %s, and none is connected", role))
			unchecked = unchecked || role == credential.Check
		}
	}
	return unchecked
}

// greeting is for the doctor at a worker's machine.
func (o *Operator) greeting() hub.Greeting {
	return hub.Greeting{Policy: o.Newest().Marshal(), CanaryZone: o.config.Validation.CanaryZone, Health: o.Health()}
}

// cause names what failed, for anyone to read. The operator's log has the error.
func (f *failure) cause() string {
	switch {
	case errors.Is(f.err, slicer.ErrDiverged):
		return "computing of heads"
	case errors.Is(f.err, slicer.ErrKey):
		return "signing key"
	}
	return "disk"
}
