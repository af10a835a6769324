// Package load plays the owners of a scenario's sites. It sends their requests
// through the public client, follows each to its outcome, verifies every
// certificate, and holds the operators to their receipts.
package load

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
)

// These share a process's 20,000 open files with the sites.
const (
	maxSending     = 4000 // calls that await a receipt
	maxConnections = 7000 // to all operators together
)

// Options describe a load. Scenario, Population and Keys are required.
type Options struct {
	Scenario   *scenario.Scenario
	Population *population.Population
	Keys       *population.SubjectKeys
	Shard      population.Shard
	Record     *record.Writer
}

// A Load is one process's share of the requests.
type Load struct {
	Options
	policy     *policy.Policy
	transports []*http.Transport
	client     *client.Client
	stock      *stock
	slots      chan struct{} // one for each call that awaits a receipt
	roster     roster
	queue      queue
	followers  followers
	violations judge.Violations

	verifier *verify.Verifier
	updating sync.Mutex // held while a view is fetched for the verifier

	mu        sync.Mutex
	counts    judge.Load
	lastBatch uint64 // the highest that has an outcome or a certificate
}

// New prepares a load.
func New(o Options) (*Load, error) {
	p := o.Population.Policy()
	l := &Load{Options: o, policy: p, slots: make(chan struct{}, maxSending), verifier: verify.New(p)}
	l.client = client.New(p, client.Options{HTTP: l.newHTTPClient()})
	l.stock = &stock{policy: p, http: l.newHTTPClient()}
	for batch := range o.Population.Batches() {
		l.counts.Planned += o.Population.Count(batch)
	}
	var err error
	l.roster, err = newRoster(p, o.Scenario.Lying(), l.newHTTPClient())
	return l, err
}

// newHTTPClient returns a client with connections of its own, so that a flood of
// submissions does not hold up the questions about earlier ones.
func (l *Load) newHTTPClient() *http.Client {
	each := maxConnections / len(l.policy.Operators)
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: callTimeout}).DialContext,
		MaxConnsPerHost:     each,
		MaxIdleConnsPerHost: each,
		IdleConnTimeout:     time.Minute,
	}
	l.transports = append(l.transports, transport)
	return &http.Client{Transport: transport}
}

// Run sends the requests, and returns when each has its outcome or is overdue.
func (l *Load) Run(ctx context.Context) (judge.Findings, error) {
	plan := &l.Scenario.Load
	overdue := l.policy.Close(plan.First + uint64(plan.Batches)).Add(plan.Drain.Duration)
	alive, stop := context.WithDeadline(ctx, overdue)
	defer stop()

	var background sync.WaitGroup
	for _, m := range l.roster {
		background.Go(func() { m.watch(alive) })
	}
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
	for _, transport := range l.transports {
		transport.CloseIdleConnections()
	}
	if ctx.Err() != nil {
		return judge.Findings{}, context.Cause(ctx)
	}
	l.abandon(l.queue.drain())
	return judge.Findings{Version: judge.Version, Violations: l.violations.List(), Load: l.counts}, nil
}

// LastBatch returns the highest batch in which a request has been settled.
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
		rejected, failed = rejected+class.Rejected, failed+class.Refused+class.Unusable
	}
	return offered, issued, rejected, failed
}
