package load

import (
	"context"
	"crypto"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

const (
	// sweepEvery is how often running clients let go of the connections that their doors have closed.
	sweepEvery = 2 * time.Second
	// longestCall stands in for an ACME client's limit on a whole call, where its connections keep the time.
	longestCall = time.Hour
)

// A session is what one process of an ACME client has, beside its account.
type session struct {
	connections
	client atomic.Pointer[acmeclient.Client] // with its directory and nonces, once it has fetched those
}

type sessionKey struct {
	owner  population.Owner
	client scenario.Client
}

// withOneName returns the habits of a client that has only the consortium's URL, and shares nothing with other owners.
func (h habits) withOneName(c scenario.Client) habits {
	h.reach = reach{connect: 30 * time.Second, sharesConnect: true, answer: 30 * time.Second}
	h.byName, h.Timeout = true, longestCall
	switch c {
	case scenario.Certbot:
		h.reach, h.NonceTries = reach{connect: certbotsRead, answer: certbotsRead}, 2
	case scenario.Lego:
		h.NonceTries, h.repeatsPolls = 11, true
	case scenario.Dehydrated:
		// The kernel ends a connection that gets no reply, and curl a handshake.
		h.reach, h.NoRedirects = reach{connect: 135 * time.Second, answer: 5 * time.Minute}, true
	default:
		h.NonceTries, h.resident = 10, true
	}
	return h
}

// hasOneURL reports whether an owner knows only the consortium's URL. Native clients and the lab's own have the policy.
func (l *Load) hasOneURL(site *population.Site) bool {
	return l.internet != nil && site.ACME && !defaultHabits(site.Client).patient
}

// openSession starts the owner's client, unless that is a server which is running already.
func (o *orderer) openSession(ctx context.Context) (_ context.Context, end func()) {
	start := func() (*session, error) {
		return &session{connections: connections{trusted: &o.trusted, single: o.Client == scenario.Dehydrated, internet: o.internet, reach: o.reach}}, nil
	}
	if o.resident {
		o.session, _ = remember(&o.sessions, sessionKey{o.Owner, o.Client}, start)
		end = func() {}
	} else {
		o.session, _ = start()
		end = o.session.hangUp
	}
	return over(telling(ctx, func(door int) { o.reached.Store(int32(door)) }), &o.session.connections), end
}

// accountByName returns the owner's account, with the directory that its client has. Like a real client,
// it keeps the URL that the account was first given, whichever door it meets later.
func (o *orderer) accountByName(ctx context.Context, key crypto.Signer) (*acmeclient.Account, error) {
	if o.session.client.Load() == nil {
		o.enter(stepDirectory)
		client, err := acmeclient.Dial(ctx, o.stock.http, o.internet.directory)
		if err != nil {
			return nil, err
		}
		o.session.client.CompareAndSwap(nil, client)
	}
	client := o.session.client.Load()
	o.enter(stepAccount)
	url, err := remember(&o.stock.urls, key, func() (string, error) {
		account, err := client.Register(ctx, key)
		if err != nil {
			return "", err
		}
		return account.URL, nil
	})
	return &acmeclient.Account{Client: client, Key: key, URL: url}, err
}

// keepSessions runs the name's health checks, and tends the running clients' connections, until ctx ends.
func (l *Load) keepSessions(ctx context.Context) {
	if l.internet == nil {
		return
	}
	each := func(do func(*connections)) {
		for _, s := range l.sessions.Range {
			do(&s.(*session).connections)
		}
	}
	defer each((*connections).hangUp)
	checked := make(chan struct{})
	go func() {
		defer close(checked)
		l.internet.name.Watch(ctx, l.isHealthy)
	}()
	for pace.For(ctx, sweepEvery) {
		var stale time.Time
		if idle := l.Scenario.Load.IdleFor.Duration; idle > 0 {
			stale = time.Now().Add(-idle)
		}
		each(func(all *connections) { all.dropClosed(stale) })
	}
	<-checked
}
