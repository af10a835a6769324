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
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
)

// These share a process's 20,000 open files with the sites.
const (
	maxConnections = 7000 // to all operators together, for new requests
	maxPolling     = 3500 // likewise, for ACME orders that await their batch
)

const (
	// maxSending is the most owners that have just begun, and maxWaiting the most
	// that have no receipt yet. Beyond either the load falls behind.
	maxSending = 4000
	maxWaiting = 60_000
	justBegun  = time.Second
)

// Options describe a load. Scenario, Population, Keys and Sites are required.
type Options struct {
	Scenario   *scenario.Scenario
	Population *population.Population
	Keys       *population.SubjectKeys
	Sites      sites.Control
	Shard      population.Shard
	Record     *record.Writer
	// Verified, if it is set, is told of each certificate.
	Verified func(*population.Site, []byte)
}

// A Load is one process's share of the requests.
type Load struct {
	Options
	policy           *policy.Policy
	transports       []*http.Transport
	client           *client.Client
	flooding         *http.Client
	stock            *stock
	polling          []chan struct{} // by door, from 1: a slot for each poll of an order
	sending, waiting chan struct{}   // a slot for each owner
	presenter        presenter
	reasons          reasonCheck
	putOff           sync.Map // of request.ID: requests whose owners have been told to come back
	roster           roster
	receipts         sync.Map // by policy: *request.ReceiptVerifier
	queue            queue
	followers        followers
	violations       judge.Violations

	verifier *verify.Verifier
	updating sync.Mutex // held while a view is fetched for the verifier

	mu        sync.Mutex
	counts    judge.Load
	passed    map[population.Owner]bool // whether an account's last outcome was a certificate
	lastBatch uint64                    // the highest that has an outcome or a certificate
}

// New prepares a load.
func New(o Options) (*Load, error) {
	p := o.Population.Policy()
	l := &Load{
		Options: o, policy: p, verifier: verify.New(p), passed: make(map[population.Owner]bool),
		sending: make(chan struct{}, maxSending), waiting: make(chan struct{}, maxWaiting),
	}
	l.counts.Planned = o.Population.Total()
	l.client = client.New(p, client.Options{HTTP: l.newHTTPClient(maxConnections), Observe: l.notePutOff})
	l.flooding = l.newHTTPClient(maxConnections / 4)
	l.stock = &stock{policy: p, http: l.newHTTPClient(maxConnections + maxPolling)}
	for range len(p.Operators) + 1 {
		l.polling = append(l.polling, make(chan struct{}, maxPolling/len(p.Operators)))
	}
	var err error
	l.roster, err = newRoster(p, o.Scenario.Lying(), l.newHTTPClient(maxConnections))
	return l, err
}

// newHTTPClient returns a client with connections of its own, so that a flood of
// submissions does not hold up the questions about earlier ones.
func (l *Load) newHTTPClient(connections int) *http.Client {
	each := connections / len(l.policy.Operators)
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: callTimeout}).DialContext,
		MaxConnsPerHost:     each,
		MaxIdleConnsPerHost: each,
		IdleConnTimeout:     time.Minute,
	}
	l.transports = append(l.transports, transport)
	return &http.Client{Transport: proxy{transport}}
}

type sourceKey struct{}

// from returns a context whose calls come from an owner's address.
func from(ctx context.Context, owner population.Owner) context.Context {
	return context.WithValue(ctx, sourceKey{}, owner.Source().String())
}

// A proxy names each call's source, as a reverse proxy before the operator would.
type proxy struct{ next http.RoundTripper }

func (p proxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if source, ok := r.Context().Value(sourceKey{}).(string); ok {
		r = r.Clone(r.Context())
		r.Header.Set("X-Forwarded-For", source)
	}
	return p.next.RoundTrip(r)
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
