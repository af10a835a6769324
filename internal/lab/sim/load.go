package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// fullSpeed is the names a second that a sound machine checks.
	fullSpeed = 50
	// A flood's accounts, from a few addresses, compete with one regular whose requests pass.
	floodAccounts = 2000
	regularWait   = 10 * time.Second
)

var regular = line.Owner{Source: "regular", Account: "regular"}

// A strain is what a run with load does to the consortium, besides offering too much.
type strain string

const (
	overload strain = "overload"             // nothing
	burst    strain = "burst at slow idlers" // it all comes at once, at machines with little CPU
	collapse strain = "loss of CPU"          // all lose nine tenths of it, at any moment
	roomLies strain = "false claims of room" // by two that give no verdict, beside two slow operators
)

// loading is the state of a run in which checks have a cost, and owners wait in line.
type loading struct {
	strain   strain
	machines map[*process]*machine // nil in other runs
	doors    map[*process]*door
	ownerOf  map[request.ID]line.Owner
}

// A door is a process's line, and the names that it has let in.
type door struct {
	*line.Line[*site]
	record         *line.Record
	given, arrived int
	offers         map[mtc.Hash][]*line.Place[*site]
}

// RunLoad simulates one seed of too much work. No crash or cut excuses anything in
// it, so every good request that gets a receipt must be issued.
func RunLoad(seed uint64, trace io.Writer) Result {
	r := loadRun(seed, trace)
	return r.play(r.planLoad)
}

func loadRun(seed uint64, trace io.Writer) *run {
	r := newRun(seed, trace)
	r.found(policy.Policy{Period: time.Minute, Capacity: 1_000_000}, 7)
	r.strain = []strain{overload, burst, collapse, roomLies}[seed%4]
	r.plan = plan{storm: r.between(70*time.Second, 130*time.Second), calm: true, liarsStay: true, healed: r.everyone}
	r.machines, r.doors, r.ownerOf = map[*process]*machine{}, map[*process]*door{}, map[request.ID]line.Owner{}
	r.Counts["strain: "+string(r.strain)]++
	return r
}

func (r *run) planLoad() {
	for _, p := range r.processes {
		record := line.NewRecord(1 << 16)
		r.machines[p] = &machine{speed: fullSpeed}
		r.doors[p] = &door{
			Line:   line.New[*site](1000, record, func(line.Owner) line.Weights { return line.Weights{Source: 1, Account: 1} }),
			record: record, offers: map[mtc.Hash][]*line.Place[*site]{},
		}
		r.after(time.Second, func() { r.work(p) })
	}
	slow := func(operators policy.Set) {
		for operator := range operators.All() {
			r.machines[r.processes[operator-1]].speed = fullSpeed / 10
		}
	}
	switch r.strain {
	case overload:
		r.after(r.storm, r.auditThroughput)
	case burst:
		slow(r.everyone)
		r.after(r.between(2*time.Second, r.policy.Period), func() { r.flood(3000) })
		return
	case collapse:
		r.after(r.between(10*time.Second, 70*time.Second), func() { slow(r.everyone) })
	case roomLies:
		r.liars = r.some(r.everyone, 2)
		for operator := range r.liars.All() {
			p := r.processes[operator-1]
			p.liar = attackerOf(p, []scenario.Lie{scenario.ClaimRoom})
		}
		r.healed = r.honest()
		slow(r.some(r.honest(), 2))
	}
	each := pick(r, 2, 3, 10) * fullSpeed
	for at := 2 * time.Second; at < r.storm; at += time.Second {
		r.after(at, func() {
			r.flood(each)
			r.join(regular, r.newSite())
		})
	}
}

// flood brings requests of which a fifth are bad, and a few of those silent.
func (r *run) flood(requests int) {
	for range requests {
		s, account := r.newSite(), r.rand.IntN(floodAccounts)
		if account%5 == 0 {
			s.good, s.answers = false, 0
		}
		if account%500 == 0 {
			s.silent = r.everyone
		}
		r.join(line.Owner{Source: fmt.Sprint(account % 3), Account: fmt.Sprint(account)}, s)
	}
}

func (r *run) join(o line.Owner, s *site) {
	r.ownerOf[s.id] = o
	p := r.processes[pick(r, slices.Collect(r.honest().All())...)-1]
	switch dropped := r.doors[p].Join(r.time(), &line.Place[*site]{Owner: o, Names: len(s.Names), Value: s}); {
	case dropped == nil:
	case dropped.Owner == regular:
		r.violate("fair line", "a flood has pushed the regular out of the line at %d", p.number)
	default:
		r.Counts["places dropped"]++
	}
}

// load is what a life's node is told before a step.
func (l *life) load() node.Load {
	r := l.run
	if d := r.doors[l.process]; d != nil {
		return node.Load{Validator: line.Validator{Sound: true, Sockets: sockets}, Arrived: line.Names{Requests: d.arrived}}
	}
	failing := l.saysFailing && r.now < l.failingUntil
	return node.Load{Validator: line.Validator{Sound: !failing, Sockets: r.rate}, CannotVisit: failing}
}

// giveTurns offers a parcel of those for whom the node has found room. Owners give up with the storm.
func (l *life) giveTurns() {
	r, d := l.run, l.run.doors[l.process]
	var places []*line.Place[*site]
	var sites []*site
	var requests []*request.Request
	for credit := l.node.Summary().Credit.Requests; !r.ended && d.given < credit && len(places) < 100; {
		p := d.Next(r.time(), func(line.Standing) bool { return true })
		if p == nil {
			break
		}
		if waited := r.time().Sub(p.Joined()); p.Owner == regular && r.strain == overload && waited > regularWait {
			r.violate("fair line", "the regular has waited %v at %d", waited, l.number)
		}
		d.given += p.Names
		places, sites, requests = append(places, p), append(sites, p.Value), append(requests, p.Value.Request)
	}
	if len(places) == 0 {
		return
	}
	m := l.pack(l.number, l.clock(), requests)
	name := m.Body.(*message.Unpacked).Name
	r.parcels[name], d.offers[name] = sites, places
	l.post(func() {
		if refusal := l.node.Offer(m); refusal != nil {
			l.answered(node.Answer{Parcel: name, Refusal: refusal})
		}
	})
}

// answered takes the end of an offer. Those who are refused come back at once.
func (l *life) answered(a node.Answer) {
	d := l.run.doors[l.process]
	if d == nil {
		return
	}
	for _, p := range d.offers[a.Parcel] {
		if d.arrived += p.Names; a.Refusal != nil {
			l.run.Counts["turns that came to nothing"]++
			d.Restore(l.run.time(), p)
		}
	}
	delete(d.offers, a.Parcel)
}

// auditThroughput checks that the machines did not stand idle while owners waited.
func (r *run) auditThroughput() {
	var busy, all float64
	for _, p := range r.processes {
		busy, all = busy+r.machines[p].busy, all+r.machines[p].ticks
	}
	if busy < 0.9*all {
		r.violate("throughput", "the machines were busy for %.0f%% of an overload", 100*busy/all)
	}
}
