package operator

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

// A front door that cannot take orders steps aside from the consortium's name. It does so at once only if it
// is of no use at all. Otherwise its peers must first have heard that it has no room, and a quorum of them
// must have some. So the doors cannot all leave together, nor leave the name to liars.

const (
	presencePause = 100 * time.Millisecond
	// notice is how long a door says that it has no room before it may step aside for that.
	notice = 2 * time.Second
	// blip is longer than a slicer takes to open again and hear its peers.
	blip = time.Second
	// stall is how long a slicer may take no step. It sends no pulse meanwhile, so none is echoed.
	stall = 5 * time.Second
	// drainTime bounds the wait for orders under way at a stop. The units' TimeoutStopSec must cover it.
	drainTime = 20 * time.Second
)

const (
	whyStarting = "this operator is starting"
	whyStopping = "this operator is stopping"
	whyLeft     = "this operator is not in the consortium"
	whyCutOff   = "this operator is cut off from its peers"
)

// A presence is the door's part in the consortium's name. It is safe for concurrent use.
type presence struct {
	stopping atomic.Bool
	fitness  atomic.Pointer[fitness]
	service  atomic.Pointer[acme.Service]
	hosts    atomic.Pointer[[]string]
	checks   acme.HealthChecks
}

// A fitness is why the door should take no new order, or "", and when that was found.
type fitness struct {
	why string
	at  time.Time
}

// An asideRule decides, look by look, whether a door steps aside.
type asideRule struct {
	self              int
	started           bool
	unfitAt, cutOffAt time.Time // since when, or zero
	apartAt           time.Time // when it last stood aside for being cut off
	last              acme.Service
	leave             context.CancelFunc // ends last.Staying
	lastSeen          policy.Set         // the peers that served when the door last heard a quorum
}

func (r *asideRule) look(now time.Time, v *slicehost.View, unfit string, stopping bool) acme.Service {
	var serving policy.Set
	heard := 0
	for _, p := range v.Peers {
		if p.Up && now.Sub(v.At) < stall {
			if heard++; p.Load.Serves {
				serving = serving.With(p.Operator)
			}
		}
	}
	if heard+1 >= v.Policy.Quorum {
		r.lastSeen = serving
	}
	cutOff := heard < v.Policy.Faults()
	r.started = r.started || !v.Recovering && !v.Behind
	r.unfitAt, r.cutOffAt = since(r.unfitAt, now, unfit != ""), since(r.cutOffAt, now, cutOff)

	var s acme.Service
	switch {
	case stopping:
		s.Aside, s.Stopping = whyStopping, true
	case !(v.Policy.Members() | v.Policy.At(max(v.Batch, v.Policy.OpenBatch(now))).Members()).Has(r.self):
		s.Aside, serving = whyLeft, cmp.Or(serving, v.Policy.Members()) // They tell it no more whether they serve.
	case !r.started:
		s.Aside = whyStarting
	case cutOff && (r.last.Aside != "" || now.Sub(r.cutOffAt) >= blip):
		s.Aside, s.Unsure, r.apartAt = whyCutOff, true, now
		if now.Sub(v.At) >= stall { // The fault is its slicer's own.
			s.Aside, s.Unsure = cmp.Or(unfit, whyCutOff), false
		}
	case unfit != "" && serving.Len() >= v.Policy.Quorum && now.Sub(r.unfitAt) >= notice:
		s.Aside = unfit
	case unfit != "" && now.Sub(r.apartAt) < blip: // It has yet to hear them all again.
		s.Aside, s.Unsure = unfit, true
	}
	if s.Aside != "" || cutOff || unfit != "" && serving.Len() > v.Policy.Faults() { // One of them is honest.
		s.Instead = cmp.Or(serving, r.lastSeen)
		if cutOff { // The few that it hears may be the liars.
			s.Instead = cmp.Or(r.lastSeen, serving)
		}
	}
	if s.Staying = r.last.Staying; s.Staying == nil || s.Staying.Err() != nil {
		s.Staying, r.leave = context.WithCancel(context.Background())
	}
	if s.Aside != "" && s.Instead != 0 {
		r.leave()
	}
	r.last = s
	return s
}

// since returns when a spell began, or zero if it is over.
func since(began, now time.Time, lasts bool) time.Time {
	if !lasts {
		return time.Time{}
	}
	return cmp.Or(began, now)
}

// followPresence applies the rule until ctx ends. It takes no lock that a stuck operator may hold.
func (o *Operator) followPresence(ctx context.Context) error {
	rule := asideRule{self: o.number}
	for ok := true; ok; ok = pace.For(ctx, presencePause) {
		v := o.view()
		was, s := o.service(), rule.look(time.Now(), v, o.unfit(), o.presence.stopping.Load())
		if s.Aside != "" && was.Aside == "" {
			o.log.Warn("stepping aside from the consortium's name", "why", s.Aside)
		} else if s.Aside == "" && was.Aside != "" {
			o.log.Info("serving the consortium's name")
		}
		o.presence.service.Store(&s)
		o.presence.hosts.Store(new(sharedHosts(v.Policy)))
	}
	return nil
}

func sharedHosts(p *policy.Policy) (hosts []string) {
	for shared := range p.SharedURLs() {
		if u, err := url.Parse(shared); err == nil {
			hosts = append(hosts, u.Host)
		}
	}
	return hosts
}

func (o *Operator) service() acme.Service {
	return *cmp.Or(o.presence.service.Load(), &acme.Service{Aside: whyStarting, Staying: context.Background()})
}

func (o *Operator) shared() serve.Shared {
	s := o.service()
	return serve.Shared{
		Hosts: *cmp.Or(o.presence.hosts.Load(), new([]string)), Busy: o.hasStarted() && o.acmeServer.Sheds(),
		Aside: s.Aside != "", Unsure: s.Unsure,
	}
}

func (o *Operator) serveNamesHealth(w http.ResponseWriter, _ *http.Request) {
	o.presence.checks.Answer(w, o.service().Aside)
}

// load is what the pulses say.
func (o *Operator) load() slicer.Load {
	load, serves := o.desk.Load(), o.unfit() == "" && o.service().Aside == ""
	for door, l := range load.For {
		l.Serves, l.Halted = serves, o.halted()
		load.For[door] = l
	}
	return load
}

// followFitness looks at the door until ctx ends, and may hang beyond that.
func (o *Operator) followFitness(ctx context.Context) {
	for ok := true; ok; ok = pace.For(ctx, presencePause) {
		o.presence.fitness.Store(&fitness{o.findUnfit(), time.Now()})
	}
}

// unfit returns why the door should take no new order, or "". It does not block.
func (o *Operator) unfit() string {
	switch f := o.presence.fitness.Load(); {
	case f == nil:
		return whyStarting
	case time.Since(f.at) > stall:
		return "this operator's " + stuck + " is not keeping up"
	default:
		return f.why
	}
}

// findUnfit goes by the operator's health, its seat, and its shares of the batch and the disks.
func (o *Operator) findUnfit() string {
	faults, v := o.Health().Faults, o.view()
	switch i, closed := slices.IndexFunc(faults, func(f api.Fault) bool { return f.Kind != api.Impaired }), (nativeDoor{o}).Closed(); {
	case i >= 0:
		return "this operator is not healthy: " + faults[i].Why
	case closed != nil:
		return closed.Error()
	case !v.Policy.Members().Has(o.number): // Its open orders would go with it.
		return "this operator is leaving the consortium"
	case o.desk.IsSpent() || v.DiskLeft(o.rations.Left(o.number)) <= 0:
		return "this operator has used its share of the batch"
	case o.hasStarted() && o.acmeServer.Full():
		return "this operator has more orders than it can finish"
	}
	return ""
}

// drain steps aside, and returns when the name's DNS has had its notice and the orders that were begun until then
// are finished. It gives up after drainTime, or if the door can finish nothing.
func (o *Operator) drain(ctx context.Context) {
	o.presence.stopping.Store(true)
	if !o.hasStarted() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, drainTime)
	defer cancel()
	noticed := time.Now().Add(o.presence.checks.Notice())
	pace.Poll(ctx, presencePause, func() bool {
		return time.Now().After(noticed) && (o.Closed() != nil || o.acmeServer.UnderWay(noticed) == 0)
	})
}
