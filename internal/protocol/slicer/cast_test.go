package slicer

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A cast is some operators with real keys, whose messages and disks take no time. Whatever a
// test does with it, it checks that no number gets two heads, and that no slicer fails.
type cast struct {
	testing.TB
	founding, newest *policy.Policy
	start            *apply.State
	clock            time.Time
	actors           []*actor
	boots            uint64
	verifier         message.SliceVerifier

	lose      func(from, to int, m *message.Message) bool
	mail      []letter
	heads     map[uint64]mtc.Hash // that were signed
	answers   map[request.ID][]Answer
	sites     int
	orderLife uint64              // see oldestOrder
	checkedAt time.Time           // of every request; if it is zero, each check is fresh
	held      map[request.ID]bool // by an earlier release; nil if none ran

	script strings.Builder
	shown  policy.Set
	told   time.Time
	names  map[mtc.Hash]string
}

type letter struct {
	from, to int
	raw      []byte
}

// An actor is one operator: a slicer, which is nil while it is down, and its host.
type actor struct {
	*cast
	*disk
	number  int
	machine *Machine
	file    *policy.Policy
	skew    time.Duration
	wakeAt  time.Time
	tasks   []Task

	ordersFail bool // no kept order is copied

	lingered time.Duration // in all its lives

	sees    func(Ready)
	stalls  func(Task) bool // those tasks wait
	refuses request.Verdict // what its own check says of every request
	// refusesOnly, if it is set, is the one request of which it says that.
	refusesOnly request.ID
	proofs      [][]byte
}

func newCast(t testing.TB, template policy.Policy, operators int) *cast {
	c := newIdleCast(t, template, operators)
	for _, a := range c.actors {
		a.boot()
	}
	c.wait(time.Second)
	return c
}

// newIdleCast returns operators that have yet to start.
func newIdleCast(t testing.TB, template policy.Policy, operators int) *cast {
	template.Period = cmp.Or(template.Period, time.Minute)
	p, _ := policytest.New(template, operators)
	c := &cast{
		TB: t, verifier: message.NewVerifier(), founding: p, newest: p, clock: p.Start.Add(time.Second),
		heads: map[uint64]mtc.Hash{}, answers: map[request.ID][]Answer{}, names: map[mtc.Hash]string{},
	}
	for range operators {
		c.hire()
	}
	return c
}

func (c *cast) hire() *actor {
	a := &actor{cast: c, disk: newDisk(), number: len(c.actors) + 1, file: c.newest}
	c.actors = append(c.actors, a)
	return a
}

func (c *cast) op(number int) *actor { return c.actors[number-1] }

func (c *cast) check(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func set(operators ...int) (s policy.Set) {
	for _, operator := range operators {
		s = s.With(operator)
	}
	return s
}

func (a *actor) boot() {
	a.boots++
	keys := message.NewKeyring(a.number, policytest.Keys(a.number, 0), policytest.Keys(a.number, 1))
	config := Config{Policy: a.file, Start: a.start, Self: a.number, Keys: keys, Boot: a.boots << 32, Log: slog.New(slog.DiscardHandler)}
	if a.held != nil {
		config.Owing = actorsDebt{a}
	}
	machine, err := Restore(config, a.clock.Add(a.skew), a.wal)
	a.check(err)
	a.machine, a.tasks, a.wakeAt = machine, nil, a.clock
}

func (a *actor) crash() {
	a.machine = nil
	for _, peer := range a.actors {
		peer.event(func(c *Machine) { c.Disconnected(a.number) })
	}
}

func (a *actor) summary() Summary { return a.machine.Summary() }

// event gives the slicer an event, and carries out its Ready.
func (a *actor) event(do func(*Machine)) {
	if a.machine == nil {
		return
	}
	a.machine.Tick(a.clock.Add(a.skew))
	do(a.machine)
	r := a.machine.Advance()
	if r.Err != nil {
		a.Fatalf("operator %d: %v", a.number, r.Err)
	}
	a.narrate(r)
	if a.sees != nil {
		a.sees(r)
	}
	a.wal, a.tasks, a.wakeAt = append(a.wal, r.Writes...), append(a.tasks, r.Tasks...), a.clock.Add(r.Wait)
	if a.machine.newest.Revision() > a.newest.Revision() {
		a.newest = a.machine.newest
	}
	for _, s := range r.Sends {
		if i := slices.IndexFunc(a.wal, func(w Write) bool { return w.Name == s.Stored }); s.Raw == nil && i >= 0 {
			s.Raw = a.wal[i].Raw
		}
		for to := range s.To.All() {
			if s.Raw != nil && to <= len(a.actors) {
				a.mail = append(a.mail, letter{a.number, to, s.Raw})
			}
		}
	}
	for _, answer := range r.Answers {
		a.answers[answer.ID] = append(a.answers[answer.ID], answer)
	}
}

func (c *cast) deliver(l letter) {
	to := c.op(l.to)
	if to.machine == nil {
		return
	}
	m, err := message.DecodeSliced(to.machine.newest, c.verifier, l.raw)
	if err != nil && to.machine.newest.Revision() == c.newest.Revision() {
		c.Fatalf("operator %d cannot read operator %d: %v", l.to, l.from, err)
	}
	if err == nil && (c.lose == nil || !c.lose(l.from, l.to, m)) {
		to.event(func(machine *Machine) { machine.Receive(l.from, m) })
	}
}

// settle has the operators act until nothing is left to do at this moment.
func (c *cast) settle() {
	for busy := true; busy; {
		mail := c.mail
		c.mail, busy = nil, len(mail) > 0
		for _, l := range mail {
			c.deliver(l)
		}
		for _, a := range c.actors {
			busy = a.work() || busy
		}
	}
}

func (a *actor) work() (worked bool) {
	if a.machine != nil && !a.wakeAt.After(a.clock) {
		worked = true
		a.event(func(*Machine) {})
	}
	tasks := a.tasks
	a.tasks = nil
	for _, task := range tasks {
		if a.machine == nil || a.stalls != nil && a.stalls(task) {
			a.tasks = append(a.tasks, task)
			continue
		}
		worked = true
		a.perform(task)
		a.event(func(c *Machine) { c.Done(task, nil) })
	}
	return worked
}

func (c *cast) wait(span time.Duration) { c.runUntil(c.clock.Add(span)) }

// passClose lets time pass until just after the next close.
func (c *cast) passClose() { c.runUntil(c.founding.Close(c.founding.OpenBatch(c.clock))) }

func (c *cast) runUntil(end time.Time) {
	for c.settle(); c.clock.Before(end); c.settle() {
		c.clock = end
		for _, a := range c.actors {
			if a.machine != nil && a.wakeAt.Before(c.clock) {
				c.clock = a.wakeAt
			}
		}
	}
}

// request returns that of a new site.
func (c *cast) request() *request.Request {
	c.sites++
	return sealtest.Item(c.founding, c.sites, c.founding.OpenBatch(c.clock)).Request
}

func (c *cast) order() *request.Request {
	r := c.request()
	r.Method = request.ACME
	return r
}

// submit gives the door a request that all have passed, unless passers are given.
func (a *actor) submit(r *request.Request, passers ...int) request.ID {
	a.event(func(c *Machine) { c.Submit(r, cmp.Or(set(passers...), a.newest.Everyone())) })
	return r.ID(a.founding)
}

// last returns a request's latest answer, or the zero one.
func (c *cast) last(id request.ID) (a Answer) {
	if answers := c.answers[id]; len(answers) > 0 {
		return answers[len(answers)-1]
	}
	return a
}

// expect lets time pass, and checks how far a request has come.
func (c *cast) expect(id request.ID, after time.Duration, want Stage) Answer {
	c.Helper()
	if c.wait(after); c.last(id).Stage != want {
		c.Fatalf("the request is %v, want %v: %+v", c.last(id).Stage, want, c.last(id))
	}
	return c.last(id)
}

// issue takes a new request to its certificate.
func (a *actor) issue() Answer {
	a.Helper()
	return a.expect(a.submit(a.request()), 2*a.founding.Tick(), Complete)
}

// dropping returns a rule that loses some kinds of message from some operators to others.
func dropping(from, to policy.Set, kinds ...message.Kind) func(int, int, *message.Message) bool {
	return func(sender, receiver int, m *message.Message) bool {
		return from.Has(sender) && to.Has(receiver) && (len(kinds) == 0 || slices.Contains(kinds, m.Kind))
	}
}

func is[T Task](t Task) bool {
	_, ok := t.(T)
	return ok
}
