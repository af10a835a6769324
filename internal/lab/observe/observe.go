// Package observe watches every operator and mirror from outside. It pools the
// signatures that it sees, reads each batch whole from each source, and checks
// every entry against the sites' log. It holds a run to P1, P2, P3 and P5.
package observe

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const (
	retryInterval = 50 * time.Millisecond
	// catchUp is how long, after the last batch, a source may take to serve all.
	catchUp = time.Minute
	// lastSignatures is how long it may then take all to sign.
	lastSignatures = 10 * time.Second
)

// Options describe what to observe. Scenario, Population, Keys and Sites are required.
type Options struct {
	Scenario   *scenario.Scenario
	Population *population.Population
	Keys       *population.SubjectKeys
	Sites      sites.Control
	Mirrors    []string // their URLs
	Record     *record.Writer
	// Guests says that real clients order names under population.GuestDomain.
	// Their entries are not judged.
	Guests bool
	// Published is told of each batch, in order, when it has been read whole.
	Published func(judge.Batch)
	// Transport, if it is set, stands in for the network.
	Transport http.RoundTripper
}

// An Observer watches one run.
type Observer struct {
	Options
	policy     *policy.Policy // the founding one
	chain      atomic.Pointer[window.Chain]
	first      uint64
	liars      policy.Set
	http       *http.Client
	ledger     *ledger
	audit      *audit
	violations judge.Violations

	amending sync.Mutex // held while chain and sources grow
	sources  []*source

	start    func(*source)
	stop     context.CancelFunc
	watching sync.WaitGroup
}

// Start starts watching. The caller must call Finish.
func Start(ctx context.Context, options Options) (*Observer, error) {
	o := &Observer{Options: options, policy: options.Population.Policy(), first: options.Scenario.Load.First, http: logclient.NewHTTPClient()}
	for _, liar := range o.Scenario.Lying() {
		o.liars = o.liars.With(liar)
	}
	o.http.Transport = cmp.Or(o.Transport, o.http.Transport)
	o.ledger, o.audit = newLedger(o), newAudit(o)
	o.chain.Store(window.NewChain(o.policy))
	ctx, o.stop = context.WithCancel(ctx)
	o.start = func(s *source) {
		o.watching.Go(func() { s.watch(ctx) })
		o.watching.Go(func() { s.readAll(ctx) })
		o.watching.Go(func() { s.followCheckpoint(ctx) })
	}
	if err := o.addFirstSources(); err != nil {
		o.stop()
		return nil, err
	}
	o.watching.Go(func() { o.audit.run(ctx) })
	return o, nil
}

func (o *Observer) addFirstSources() error {
	o.amending.Lock()
	defer o.amending.Unlock()
	for _, op := range o.policy.Operators {
		if err := o.addSource(fmt.Sprintf("operator-%d", op.Number), op.URL, op.Number); err != nil {
			return err
		}
	}
	for i, url := range o.Mirrors {
		if err := o.addSource(fmt.Sprintf("mirror-%d", i+1), url, 0); err != nil {
			return err
		}
	}
	return nil
}

// Finish waits until every batch before end is published, audited and served by
// every source that should be up, or is overdue. Then it stops watching, and holds the
// log to what the run's clients were told.
func (o *Observer) Finish(ctx context.Context, end uint64, told judge.Claims) (judge.Findings, error) {
	overdue := o.policy.Close(end).Add(o.Scenario.Load.Drain.Duration - o.policy.Period)
	if o.await(ctx, overdue, func() bool { return o.ledger.wholeBefore() >= end }) {
		o.awaitSources(ctx, end)
		o.awaitCompact(ctx, told.Standalone, end)
		o.await(ctx, time.Now().Add(lastSignatures), func() bool { return end == o.first || o.allSigned(end-1) })
	} else {
		end = o.ledger.wholeBefore()
		o.violations.Addf(judge.Gap, "batch %d was never published whole", end)
	}
	if !o.await(ctx, time.Now().Add(o.Scenario.Load.Drain.Duration), func() bool { return o.audit.next.Load() >= end }) {
		end = o.audit.next.Load()
		o.violations.Addf(judge.IncompleteTrial, "batch %d was not audited: %v", end, o.audit.lastErr.Load())
	}
	o.stop()
	o.watching.Wait()
	o.http.CloseIdleConnections()
	if ctx.Err() != nil {
		return judge.Findings{}, context.Cause(ctx)
	}
	o.checkAmendments(end)
	o.checkSlices(told.Slices, end)
	roots := slices.AppendSeq(slices.Clone(told.Roots), maps.Keys(o.ledger.checkpoints))
	for _, head := range told.Slices {
		roots = append(roots, head.Log())
	}
	o.checkRoots(roots, end)
	log := &judge.Log{Expired: o.checkLifetimes(end), LiesDetected: o.ledger.lies, Repeats: o.audit.entered.repeats}
	log.LimitedVisits = o.limitedVisits(ctx)
	usable := o.audit.usable(end)
	for n := o.first; n < end; n++ {
		o.ledger.checkWhole(n)
		o.checkUnseen(n)
		b := o.ledger.summary(n)
		b.Usable, b.Sites, b.Prompt = max(b.Published, usable[n].last), usable[n].sites, usable[n].prompt
		b.Signed = o.signatures(n, time.Now())
		log.Batches = append(log.Batches, b)
	}
	return judge.Findings{Version: judge.Version, Violations: o.violations.List(), Log: log}, nil
}

func (o *Observer) limitedVisits(ctx context.Context) map[int]int {
	if len(o.Scenario.Load.HostLimits) == 0 {
		return nil
	}
	visits, err := o.Sites.LimitedVisits(ctx)
	if err != nil {
		o.violations.Addf(judge.IncompleteTrial, "the visits to hosts with limits were not counted: %v", err)
	}
	return visits
}

func (o *Observer) await(ctx context.Context, deadline time.Time, done func() bool) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return pace.Poll(ctx, retryInterval, done)
}

// bound returns the sources that are honest, and that the scenario has not put out of action for good.
func (o *Observer) bound() []*source {
	return slices.DeleteFunc(o.serving(), func(s *source) bool {
		return s.liar || slices.ContainsFunc(o.Scenario.Events, func(e scenario.Event) bool { return disables(e, s.operator) })
	})
}

// awaitSources demands every batch before end from each source that is bound to serve.
func (o *Observer) awaitSources(ctx context.Context, end uint64) {
	deadline := time.Now().Add(catchUp)
	for _, s := range o.bound() {
		if !o.await(ctx, deadline, func() bool { return s.servedBefore.Load() >= end }) {
			o.violations.Addf(judge.Stale, "%s does not serve batch %d, %v after the last was published: %v",
				s.name, s.servedBefore.Load(), catchUp, s.lastErr.Load())
		}
	}
}

// disables reports whether an event may keep an operator from ever catching up.
func disables(e scenario.Event, operator int) bool {
	return operator != 0 && e.ForGood() && e.Disables() &&
		(e.Leader || slices.Contains(e.Operators, operator) || slices.Contains(e.Peers, operator))
}
