package native

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var seeds = flag.Int("seeds", 100, "how many simulations to run")

const (
	simStep = 250 * time.Millisecond
	// Faults last until calm, and owners call until late.
	calm, late = 240, 1000
	owners     = 30
)

// A site is what the honest operators find there.
type site int

const (
	good   site = iota
	shaky       // fails once
	wrong       // fails for good
	silent      // fails, and in the end for good
	sites
)

// A sim is seven machines, of which two lie, on a network that loses, repeats and reorders. Its slicer
// enters a request only while five operators would endorse it, and the liars never do.
type sim struct {
	*testing.T
	*rand.Rand
	step     int
	due      map[int][]func()
	liars    policy.Set
	machines [8]*Machine

	asks    []Ask
	sites   map[request.ID]site
	passers map[request.ID]policy.Set // honest ones, ever
	logged  map[request.ID]bool
	told    map[request.ID]Event
}

func TestSimulation(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &sim{
				T: t, Rand: rand.New(rand.NewPCG(seed, 0)), due: map[int][]func(){}, sites: map[request.ID]site{},
				passers: map[request.ID]policy.Set{}, logged: map[request.ID]bool{}, told: map[request.ID]Event{},
			}
			s.run()
		})
	}
}

func (s *sim) honest() policy.Set { return consortium.Members() &^ s.liars }

func (s *sim) anyHonest() int {
	for {
		if n := 1 + s.IntN(7); !s.liars.Has(n) {
			return n
		}
	}
}

func (s *sim) within(steps int, f func()) {
	at := s.step + 1 + s.IntN(steps)
	s.due[at] = append(s.due[at], f)
}

func (s *sim) run() {
	for range 2 {
		s.liars = s.liars.With(s.anyHonest())
	}
	for n := range s.honest().All() {
		s.restart(n)
	}
	for n := range owners {
		a := ask(n)
		if s.IntN(5) == 0 {
			a = ask(n, revoking)
		}
		s.asks, s.sites[a.ID] = append(s.asks, a), site(s.IntN(int(sites)))
		s.within(calm, func() { s.call(a, s.anyHonest()) })
	}
	for ; s.step < late; s.step++ {
		if s.step < calm && s.IntN(30) == 0 {
			s.restart(s.anyHonest())
		}
		s.lie()
		s.tick()
	}
	s.checkOutcomes()
	for ; len(s.due) > 0 && s.step < 2*late; s.step++ {
		s.tick()
	}
	s.checkNothingIsLeft()
}

func (s *sim) restart(n int) {
	s.machines[n] = New(n, World{Policy: consortium, Up: consortium.Members(), Able: consortium.Members()})
}

func (s *sim) tick() {
	for n := range s.honest().All() {
		s.machines[n].Advance(time.Duration(s.step) * simStep)
	}
	for _, f := range s.due[s.step] {
		f()
	}
	delete(s.due, s.step)
	for n := range s.honest().All() {
		s.perform(s.machines[n])
	}
}

// call is an owner, who resends until it has an outcome, and now and then moves to another door.
func (s *sim) call(a Ask, door int) {
	if _, ok := s.told[a.ID]; ok {
		return
	}
	if a.ID[len(a.ID)-3]%3 == 0 {
		s.machines[door].Scout(a.ID, a.Request, 10*time.Second)
	} else {
		s.machines[door].Open(a.ID, a.Request)
	}
	if s.IntN(4) == 0 {
		door = s.anyHonest()
	}
	s.within(40, func() { s.call(a, door) })
}

func (s *sim) lie() {
	for liar := range s.liars.All() {
		a := s.asks[s.IntN(owners)]
		lies := []Message{a, Drop{a.ID}, Answer{a.ID, yes}, Answer{a.ID, finalNo}, Answer{a.ID, notYet}}
		s.transmit(liar, Packet{s.anyHonest(), Marshal(lies[s.IntN(len(lies))])})
	}
}

func (s *sim) transmit(from int, p Packet) {
	copies := 1
	if s.step < calm {
		copies = s.IntN(3)
	}
	if s.liars.Has(p.To) {
		return
	}
	messages, err := Parse(consortium, p.Data)
	if err != nil {
		s.Fatal(err)
	}
	for range copies {
		s.within(4, func() {
			for _, m := range messages {
				s.machines[p.To].Receive(from, m)
			}
		})
	}
}

func (s *sim) perform(m *Machine) {
	ready := m.Ready()
	for _, p := range ready.Packets {
		s.transmit(m.self, p)
	}
	for _, c := range ready.Checks {
		s.within(12, func() { s.check(m, c) })
	}
	for _, n := range m.News() {
		s.hear(m, n)
	}
}

func foundBy(operator int, final bool) request.Verdict {
	return request.Verdict{Problem: request.Connection, Final: final, Detail: fmt.Sprint("seen by ", operator)}
}

func (s *sim) check(m *Machine, c *Check) {
	site := s.sites[c.ID]
	last := func() {
		if site >= wrong {
			m.Checked(c, foundBy(m.self, true))
			return
		}
		s.passers[c.ID] |= only(m.self)
		m.Checked(c, yes)
	}
	if site == good || site == wrong {
		last()
		return
	}
	m.Checked(c, foundBy(m.self, false))
	s.within(80, last)
}

func (s *sim) hear(m *Machine, n News) {
	switch site := s.sites[n.ID]; n.Event {
	case Passed:
		if n.Passers.Len() < consortium.Quorum || n.Passers&^(s.liars|s.passers[n.ID]) != 0 {
			s.Fatalf("%v are said to have passed what %v have", n.Passers, s.passers[n.ID])
		}
		s.issue(m, n)
	case Rejected:
		s.checkRejection(m.Status(n.ID))
		fallthrough
	case Settled:
		if s.told[n.ID] = n.Event; (n.Event == Rejected) != (site >= wrong) {
			s.Fatalf("a site of kind %d ends with event %d", site, n.Event)
		}
	case Failing:
		if site == good {
			s.Fatal("liars alone make a request fail")
		}
	case Acknowledged, Abandoned:
	}
}

func (s *sim) checkRejection(status *Status) {
	if !status.Rejected { // It has been sent again since.
		return
	}
	honest := 0
	for _, v := range status.Verdicts {
		if s.liars.Has(v.Operator) {
			continue
		}
		if honest++; v.Detail != foundBy(v.Operator, true).Detail {
			s.Fatalf("operator %d never said %v", v.Operator, v)
		}
	}
	if honest == 0 {
		s.Fatal("a rejection has no honest reason")
	}
}

func (s *sim) issue(m *Machine, n News) {
	s.within(8, func() {
		endorsers := 0
		for operator := range (n.Passers & s.honest()).All() {
			if s.machines[operator].Pass(n.ID).Holds() {
				endorsers++
			}
		}
		switch {
		case s.machines[m.self] != m:
		case endorsers >= consortium.Quorum || s.logged[n.ID]:
			s.logged[n.ID] = true
			m.Issued(slicer.Answer{ID: n.ID, Stage: slicer.Complete})
		default:
			s.issue(m, n)
		}
	})
}

func (s *sim) checkOutcomes() {
	for n, a := range s.asks {
		if _, ok := s.told[a.ID]; !ok {
			s.Fatalf("owner %d, with a site of kind %d, has no outcome", n, s.sites[a.ID])
		}
	}
}

func (s *sim) checkNothingIsLeft() {
	for n := range s.honest().All() {
		m := s.machines[n]
		m.Batch = consortium.Lifetime
		m.Advance(m.now + keepTime)
		if len(m.inquiries)+len(m.timers)+m.failing.Len()+len(m.checks)+len(m.results) > 0 || m.lag != 0 || m.unlogged != 0 || m.spent != (footprint{}) {
			s.Errorf("operator %d is left with %+v", n, m)
		}
		for _, a := range m.accounts {
			if a.bytes != 0 || a.checking != (footprint{}) {
				s.Errorf("operator %d is left with %+v", n, a)
			}
		}
	}
}
