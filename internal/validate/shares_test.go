package validate

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// One owner must not take what others at a host, or at any host, depend on.

// besideAnOwner returns how long a neighbour's names take, once an owner has queued so many requests under a domain.
func besideAnOwner(t *testing.T, host Checker, sockets, requests, names int, domain string, neighbours int) (took time.Duration) {
	inBubble(t, func(t *testing.T) {
		p, _ := policytest.New(policy.Policy{Start: time.Now()}, 7)
		w := &world{TB: t, policy: p}
		v, err := New(p, Config{MaxConnections: sockets}, nil, t.TempDir(), slog.New(slog.DiscardHandler))
		w.must(err)
		v.Hire(host)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = v.Run(ctx) })
		defer running.Wait()
		defer cancel()
		submit := func(count int, domain string, account []byte) verdicts {
			list := make([]string, count)
			for n := range list {
				list[n] = fmt.Sprintf("n%d.%s", n, domain)
			}
			r := w.request(request.HTTP01, list...)
			r.Account = account
			return w.submit(v, r, urgent)
		}
		owner := w.newKey()
		for i := range requests {
			submit(names, fmt.Sprintf("r%d.%s", i, domain), owner)
		}
		time.Sleep(10 * time.Second)
		began := time.Now()
		if verdict := <-submit(neighbours, "a.test", w.newKey()); !verdict.Yes() {
			t.Error(verdict)
		}
		took = time.Since(began)
	})
	return took
}

// firstNamePasses is a host at which the first name of each request answers, and no other under silent.test.
type firstNamePasses struct{ oneHost }

func (h firstNamePasses) Take(s *Step, caller Caller) {
	if strings.HasPrefix(s.Name, "n0.") {
		s = &Step{Kind: s.Kind}
	}
	h.oneHost.Take(s, caller)
}

func TestOneOwnerDoesNotFillASharedHost(t *testing.T) {
	if took := besideAnOwner(t, oneHost{}, 100, 60, request.MaxNames, "silent.test", 1); took > 10*time.Second {
		t.Errorf("beside names that are all silent, a neighbour waits %v", took)
	}
	if took := besideAnOwner(t, firstNamePasses{}, 100, 60, request.MaxNames, "silent.test", 1); took > time.Minute {
		t.Errorf("a neighbour waits %v behind one owner's 60 requests", took)
	}
}

// besideTheHost gives the names under stranger.test a second address, which answers 429.
type besideTheHost struct{ oneHost }

func (h besideTheHost) Take(s *Step, caller Caller) {
	if !strings.HasSuffix(s.Name, ".stranger.test") {
		h.oneHost.Take(s, caller)
		return
	}
	r := &Result{Addresses: []netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr(siteAddress)}}
	if s.Kind == Visit {
		r = &Result{Failure: &challenge.Failure{Problem: request.Unauthorized, Cause: challenge.Throttled}}
	}
	go func() {
		caller.Begun()
		time.AfterFunc(100*time.Millisecond, func() { caller.Done(r) })
	}()
}

func TestAStrangerDoesNotSetAHostsPace(t *testing.T) {
	alone := besideAnOwner(t, besideTheHost{}, 100, 0, 1, "stranger.test", request.MaxNames)
	if took := besideAnOwner(t, besideTheHost{}, 100, 600, 1, "stranger.test", request.MaxNames); took > 2*alone {
		t.Errorf("its names take %v, and %v with no stranger", took, alone)
	}
}

func TestAnAddressOfItsOwnDoesNotLiftAHostsBound(t *testing.T) {
	t.Parallel()
	const sockets, shared = 16, "192.0.2.200"
	w := newWorld(t)
	w.config.MaxConnections, w.config.Timeout.Duration = sockets, 5*time.Minute
	var mu sync.Mutex
	var open int
	w.route(shared, func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
		mu.Lock()
		open++
		mu.Unlock()
		return dropPackets(ctx, to, by)
	})
	opened := func() int {
		mu.Lock()
		defer mu.Unlock()
		return open
	}
	v, _ := w.start()
	var jobs []verdicts
	for i := range sockets {
		name, own := fmt.Sprintf("s%d.test", i), fmt.Sprint("192.0.2.", i+1)
		w.zone(name+". A "+own, name+". A "+shared)
		w.route(own, failWith(net.ErrClosed))
		jobs = append(jobs, w.submit(v, w.request(request.HTTP01, name), urgent))
	}
	w.await("every name has been tried", func() bool { return opened() > sockets/2 || v.Stats().Attempts > 2*sockets })
	if opened() != sockets/2 {
		t.Errorf("one address has %d connections of %d", opened(), sockets)
	}
	for _, c := range jobs {
		if len(c) > 0 {
			t.Errorf("a name that had no connection is blamed: %+v", <-c)
		}
	}
	if v.Failing() {
		t.Error("it calls itself failing")
	}
}

func TestVisitsAndTheirSparesFitTheFiles(t *testing.T) {
	for _, wanted := range []int{minConnections, 900, 918} {
		if visits, spares := shareSockets(wanted, 918); visits+spares > 918 || visits > wanted || visits < wanted*15/16 || spares < 918/16 {
			t.Errorf("%d wanted: %d visits and %d spares", wanted, visits, spares)
		}
	}
}
