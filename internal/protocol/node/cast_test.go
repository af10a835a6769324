package node_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/operator/driver"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A cast is four operators whose messages and tasks take no time.
type cast struct {
	t      *testing.T
	policy *policy.Policy
	newest *policy.Policy // that any of them knows
	clock  time.Time
	actors []*actor
	losses []loss
	boots  uint64

	narrator
}

type loss struct {
	from, to policy.Set
	kinds    []string
}

// An actor is an operator: a driver.World and driver.Tools.
type actor struct {
	*cast
	message.Keyring
	*wal.Log
	number int
	file   *policy.Policy
	disk   *simdisk.Disk
	node   *node.Node // nil while it is down
	doomed bool

	events []func()
	checks []*node.Check
}

func newCast(t *testing.T) *cast {
	p, keys := policytest.New(policy.Policy{Period: 10 * time.Second, Lifetime: 3}, 4)
	c := &cast{t: t, policy: p, newest: p, clock: p.Start}
	c.names = map[string]string{}
	for i, key := range keys {
		a := &actor{cast: c, number: i + 1, Keyring: message.NewKeyring(i+1, key), file: p}
		c.actors = append(c.actors, a)
		a.start(true)
	}
	c.runUntil(p.Start.Add(2 * time.Second))
	return c
}

func (c *cast) check(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cast) parse(raw []byte) *message.Message {
	m, err := message.Decode(c.newest, message.NewVerifier(), raw)
	c.check(err)
	return m
}

func (c *cast) runUntil(end time.Time) {
	for c.clock.Before(end) {
		c.clock = c.clock.Add(min(50*time.Millisecond, end.Sub(c.clock)))
		for _, a := range c.actors {
			for _, check := range a.checks {
				a.events = append(a.events, func() { a.node.Verdict(check, request.Verdict{Checked: c.clock.Unix()}) })
			}
			a.checks = nil
		}
		c.settle()
	}
}

// settle lets each operator in turn take its events and act, until none has any.
func (c *cast) settle() {
	for busy := true; busy; {
		for _, a := range c.actors {
			a.step()
		}
		busy = slices.ContainsFunc(c.actors, func(a *actor) bool { return len(a.events) > 0 })
	}
}

func (a *actor) step() {
	events := a.events
	if a.events = nil; a.node == nil {
		return
	}
	a.node.Tick(a.clock)
	for _, event := range events {
		event()
	}
	a.node.SetLoad(node.Load{Validator: line.Validator{Sound: true, Sockets: 1000}})
	ready := a.node.Advance()
	if p := a.node.Summary().Policy; p.Revision() > a.newest.Revision() {
		a.newest = p
	}
	a.narrate(ready)
	a.check(driver.Apply(ready, a))
}

func (a *actor) start(empty bool) {
	if empty {
		a.disk = simdisk.New(nil)
	}
	a.boots++
	var err error
	config := node.Config{Policy: a.file, Self: a.number, Keys: a.Keyring, Boot: a.boots, Log: slog.New(slog.DiscardHandler)}
	a.node, a.Log, err = driver.Open(config, a.disk, a.clock)
	a.check(err)
}

func (a *actor) crash() {
	a.say("CRASHES")
	a.node, a.checks, a.doomed = nil, nil, false
}

func (a *actor) Send(to int, _ peer.Class, raw []byte) {
	receiver, kind := a.actors[to-1], strings.Fields(a.describe(raw))[0]
	lost := func(l loss) bool { return l.from.Has(a.number) && l.to.Has(to) && slices.Contains(l.kinds, kind) }
	if a.node != nil && receiver.node != nil && !slices.ContainsFunc(a.losses, lost) {
		receiver.events = append(receiver.events, func() { receiver.node.Receive(a.number, a.parse(raw)) })
	}
}

func (a *actor) SendStored(to int, name mtc.Hash) {
	if raw, err := a.Read(name); err == nil {
		a.Send(to, peer.Bulk, raw)
	}
}

func (a *actor) Start(task node.Task) {
	if _, signing := task.(*node.Sign); signing && a.doomed {
		a.crash()
	}
	if a.node != nil {
		err := driver.Perform(task, a)
		a.events = append(a.events, func() { a.node.Done(task, err) })
	}
}

func (a *actor) Validate(c *node.Check)                 { a.checks = append(a.checks, c) }
func (a *actor) Answer(node.Answer)                     {}
func (a *actor) Keep([]byte)                            {}
func (a *actor) Prove([]*request.Request, []request.ID) {}
func (a *actor) Publish(*window.Signed) error           { return nil }
func (a *actor) StageBatch(*node.StageBatch) error      { return nil }

func (a *actor) say(format string, args ...any) {
	if a.shown.Has(a.number) {
		a.line(a.clock.Sub(a.policy.Start), a.number, fmt.Sprintf(format, args...))
	}
}
