// Package load plays the owners of a scenario's sites. It sends their requests
// through the public client, follows each to its outcome, verifies every
// certificate, and holds the operators to their acknowledgements once the batch has closed.
package load

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/balance"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/nameservice"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
)

// maxWaiting is the most owners of one process that have no receipt yet. Beyond
// it the load falls behind, and says so.
const maxWaiting = 250_000

// Options describe a load. Scenario, Population, Keys and Sites are required.
type Options struct {
	Scenario   *scenario.Scenario
	Population *population.Population
	Keys       *population.SubjectKeys
	Sites      sites.Control
	Shard      population.Shard
	Record     *record.Writer
	Doors      map[string][]string  // as for balance.New
	Admins     map[string]string    // likewise
	Servers    []nameservice.Server // required if owners have only the consortium's URL
	Transport  http.RoundTripper    // if it is set, stands in for the network
	// Verified, if it is set, is told of each certificate.
	Verified func(*population.Site, []byte)
}

// A Load is one process's share of the requests.
type Load struct {
	Options
	policy     *policy.Policy
	workers    *balance.Balancer
	transports []*http.Transport
	client     *client.Client
	flooding   *http.Client
	stock      *stock
	providers  *connections
	internet   *internet     // nil unless owners have only the consortium's URL
	sessions   sync.Map      // by sessionKey: *session
	trusted    sync.Map      // by trust
	waiting    chan struct{} // a slot for each owner
	open       sync.Map      // by ACME provider: chan struct{}, with a slot for each order
	presenter  presenter
	reasons    reasonCheck
	submitting sync.Map // by request.ID: *errand
	roster     roster
	claims     *claims
	queue      queue
	followers  followers
	violations judge.Violations

	verifier *verify.Verifier
	cosigned sync.Map   // each cosigning that is good
	updating sync.Mutex // held while a view is fetched for the verifier

	mu        sync.Mutex
	counts    judge.Load
	passed    map[population.Owner]bool // whether an account's last request passed, if it has had an outcome
	lastBatch uint64                    // the highest that has an outcome or a certificate
}

// New prepares a load.
func New(o Options) (*Load, error) {
	p := o.Population.Policy()
	l := &Load{
		Options: o, policy: p, verifier: verify.New(p), claims: newClaims(o.Record), passed: make(map[population.Owner]bool),
		waiting: make(chan struct{}, maxWaiting), workers: balance.New(o.Doors, o.Admins),
	}
	l.providers = &connections{trusted: &l.trusted}
	l.counts.Planned = o.Population.Total()
	noOwner := func(time.Duration) {}
	l.client = client.New(p, client.Options{HTTP: l.newHTTPClient(ownersPool(1-o.Scenario.Load.ACME), l.heldUp), Observe: l.noteCall})
	l.flooding = l.newHTTPClient(floodPool, noOwner)
	l.stock = &stock{policy: p, http: l.newHTTPClient(ownersPool(o.Scenario.Load.ACME), l.heldUp)}
	if o.Scenario.Load.OneName {
		l.internet = newInternet(o.Scenario, p, o.Servers)
	}
	var err error
	l.roster, err = newRoster(p, o.Scenario.Lying(), &http.Client{Transport: l.newProxy(auditPool, noOwner)})
	return l, err
}

// Overdue returns when the load stops waiting for outcomes.
func (l *Load) Overdue() time.Time {
	plan := &l.Scenario.Load
	closed := l.policy.Opening(plan.End())
	if plan.StopAfter.Duration > 0 {
		return closed.Add(plan.StopAfter.Duration)
	}
	_, span := plan.Span(1, l.policy.Period)
	return closed.Add(span + plan.Drain.Duration)
}

// Run sends the requests, and returns when each has its outcome or is overdue.
func (l *Load) Run(ctx context.Context) (judge.Findings, error) {
	alive, stop := context.WithDeadline(ctx, l.Overdue())
	defer stop()

	var background sync.WaitGroup
	for _, m := range l.roster {
		background.Go(func() { m.watch(alive) })
	}
	background.Go(func() { l.timeCatchUps(alive) })
	background.Go(func() { process.WatchLag(alive, l.heldUp) })
	background.Go(func() { l.keepSessions(alive) })
	background.Go(func() { l.workers.Watch(alive) })
	background.Go(func() { l.presenter.run(alive, l.Sites) })
	background.Go(func() {
		for pace.For(alive, time.Second) {
			_ = l.checkReasons(alive) // They are kept for the next time.
		}
	})
	sent := make(chan struct{})
	background.Go(func() {
		defer close(sent)
		l.sendAll(alive)
	})
	l.collect(alive, sent)
	<-sent
	l.followers.await(alive)
	stop()
	background.Wait()
	l.counts.Followed = l.followers.compare(&l.violations)
	l.providers.hangUp()
	for _, transport := range l.transports {
		transport.CloseIdleConnections()
	}
	if ctx.Err() != nil {
		return judge.Findings{}, context.Cause(ctx)
	}
	if err := l.checkReasons(ctx); err != nil {
		l.violations.Addf(judge.IncompleteTrial, "some reasons were not compared with the sites' log: %v", err)
	}
	l.abandon(l.queue.drain())
	lag, _ := l.Sites.Lag(ctx) // A machine that is down has held nobody up.
	l.counts.SitesHeldUp, l.counts.LabCPU = lag, process.Self().CPU
	return judge.Findings{Version: judge.Version, Violations: l.violations.List(), Load: l.counts}, nil
}

// LastBatch returns the highest batch in which a request has been settled, of those that the run waits for.
func (l *Load) LastBatch() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lastBatch
}

// Progress returns how many requests have been sent, and how many of them have
// been issued, rejected, or have failed otherwise.
func (l *Load) Progress() (offered, issued, rejected, failed int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, class := range l.counts.Classes {
		offered, issued = offered+class.Offered, issued+class.Issued
		rejected, failed = rejected+class.Rejected, failed+class.Refused+class.Unusable+class.Abandoned+class.Left
	}
	return offered, issued, rejected, failed
}
