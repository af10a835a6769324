package validate

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/request"
)

// startShortOfSockets returns a validator with busy of its 14 sockets for first visits taken.
func (w *world) startShortOfSockets(busy int) *Validator {
	w.config.MaxConnections = 16
	v, _ := w.start()
	for i := range busy {
		name, address := fmt.Sprintf("silent%d.test", i), fmt.Sprint("192.0.2.", 10+i)
		w.zone(name + ". A " + address)
		w.route(address, dropPackets)
		w.submitChallenge(v, w.request(request.HTTP01, name), time.Hour)
	}
	w.await("the sockets are taken", func() bool { return v.Stats().Connections == busy })
	return v
}

// submitPair submits a request's two names as challenges of one order, the second so long after the first's visit began.
func (w *world) submitPair(v *Validator, r *request.Request, gap, within time.Duration) (second verdicts) {
	submit := func(name string) verdicts {
		c := make(verdicts, 1)
		v.SubmitChallenge(Challenge{
			Order: r.OrderID(w.policy), Name: name, Method: r.Method, Thumbprint: w.thumbprint(r),
			Deadline: time.Now().Add(within), Done: func(verdict request.Verdict) { c <- verdict },
		})
		return c
	}
	before := v.Stats().Started
	submit(r.Names[0])
	w.await("the first has started", func() bool { return v.Stats().Started > before })
	v.convoys.mu.Lock()
	for _, c := range v.convoys.byKey {
		c.formed = time.Now().Add(time.Minute - gap) // A busy machine must not add to the gap.
	}
	v.convoys.mu.Unlock()
	return submit(r.Names[1])
}

func (v *Validator) followers() (n int) {
	v.convoys.mu.Lock()
	defer v.convoys.mu.Unlock()
	for _, c := range v.convoys.byKey {
		n += len(c.followers)
	}
	return n
}

func TestNamesBehindOneFirewallShareASocket(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		busy, dials int
		gap, within time.Duration
		extra       string
	}{
		"while sockets are short":           {busy: 6, within: time.Hour, dials: 1},
		"but not while they are plentiful":  {within: time.Hour, dials: 2},
		"nor if the second came much later": {busy: 6, gap: time.Hour, within: time.Hour, dials: 2},
		"nor with no time for two visits":   {busy: 6, within: 40 * time.Second, dials: 2},
		"nor if it has another address too": {busy: 6, within: time.Hour, dials: 2, extra: "192.0.2.100"},
	} {
		run(t, name, func(w *world) {
			var dials atomic.Int32
			timeUp := make(chan struct{})
			w.route("192.0.2.100", dropPackets)
			w.route("192.0.2.99", func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
				if int(dials.Add(1)) > c.dials {
					return dropPackets(ctx, to, by)
				}
				<-timeUp
				return nil, os.ErrDeadlineExceeded
			})
			w.zone("a.test. A 192.0.2.99", "www.a.test. A 192.0.2.99")
			if c.extra != "" {
				w.zone("www.a.test. A " + c.extra)
			}
			v := w.startShortOfSockets(c.busy)
			w.submitPair(v, w.request(request.HTTP01, "a.test", "www.a.test"), c.gap, c.within)
			w.await("the second has followed or dialed", func() bool { return v.followers()+int(dials.Load()) == 2 })
			if int(dials.Load()) != c.dials {
				w.Errorf("they took %d sockets", dials.Load())
			}
			if close(timeUp); c.dials == 1 {
				w.await("both have failed", func() bool { s := v.Stats(); return s.Retries == 2 && int(s.Started) == c.busy+2 })
				var notes []observe.Observation
				w.await("it has a note", func() bool { notes, _ = observe.ForName(w.dir, "www.a.test"); return len(notes) > 0 })
				if len(notes[0].Hops) > 0 || !strings.Contains(notes[0].Detail, "not tried") {
					w.Errorf("the name that was not dialed has the note %+v", notes[0])
				}
			}
		})
	}
}

func TestNameThatFollowsAnotherHasItsOwnVisitIfTheHostConnects(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var dials atomic.Int32
	site, conn := net.Pipe()
	w.route("192.0.2.99", func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
		if dials.Add(1) == 1 {
			return conn, nil
		}
		return dropPackets(ctx, to, by)
	})
	defer site.Close()
	w.zone("a.test. A 192.0.2.99", "www.a.test. A 192.0.2.99")
	v := w.startShortOfSockets(6)
	w.submitPair(v, w.request(request.HTTP01, "a.test", "www.a.test"), 0, time.Hour)
	w.await("the second follows", func() bool { return v.followers() == 1 })
	w.await("both have dialed", func() bool { return conn.SetDeadline(time.Now()) != nil && dials.Load() == 3 })
	if attempts := v.Stats().Attempts; attempts != 1 {
		t.Errorf("%d attempts have failed, so it was blamed for the first name's silence", attempts)
	}
}

func TestFollowerIsOnItsOwnUnlessItsPortIsSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	v := w.startShortOfSockets(6)
	name := func(method request.Method) *check {
		o := &order{
			v: v, names: []string{"a.test"}, method: method, deadline: time.Now().Add(time.Hour), timeout: time.Minute,
			need: func() Need { return Urgent }, done: func(request.Verdict) {},
		}
		addresses := []netip.Addr{netip.MustParseAddr("192.0.2.10")}
		return &check{order: o, addresses: addresses, route: addresses}
	}
	leader, follower := name(request.HTTP01), name(request.HTTP01)
	leader.follows(1)
	leader.leads.Load().formed = time.Now().Add(time.Hour)
	if name(request.TLSALPN01).follows(1) || !follower.follows(1) {
		t.Fatal("only the name with the same method should follow")
	}
	if leader.disband(&Result{Unreached: true}); v.Stats().Attempts > 0 {
		t.Error("it has passed by another name's visit")
	}
	leader, follower = name(request.HTTP01), name(request.HTTP01)
	leader.follows(2)
	leader.leads.Load().formed = time.Now().Add(time.Hour)
	follower.follows(2)
	leader.Drop()
	w.await("both followers have visits of their own", func() bool { return v.Stats().Started == 8 })
}
