package order_test

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// TestTranscripts runs the scripts in testdata, and compares all that the machines
// ask for with what is written there. -rewrite brings them up to date. The commands:
//
//	register door=N                    one owner's account
//	deactivate, change-key             a slice has that
//	order door=N names=(A,...)         its one order
//	challenge name=I
//	visit by=(N,...) [fail]            operators look at the site
//	finalize key=K [to=(N,...)]        with to, the front door lies, and skips its own rule
//	seek door=N
//	stop N, start N, wipe N
//	wait for=DURATION
//
// After each, the operators act until nothing is left to do. With quiet nothing is
// shown. Copying that brings nothing new never is, and nor is the commit number that follows each of a front door's syncs.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := newCast()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			c.script.Reset()
			if err := c.obey(t, d); err != nil {
				c.say("refused: %v", err)
			}
			if c.settle(); d.HasArg("quiet") {
				return ""
			}
			return regexp.MustCompile(`(order|key) [0-9a-f]{6}\b`).ReplaceAllStringFunc(c.script.String(), c.nickname)
		})
	})
}

// A cast is four operators and an owner.
type cast struct {
	policy    *policy.Policy
	log       ordertest.Log
	endings   endingtest.Table
	now       time.Duration
	operators [5]*player
	script    strings.Builder
	nicknames map[string]string

	first, key *ordertest.Key
	door       *player
	order      *order.Order
}

type player struct {
	commits           order.Commits
	number            int
	orders            ordertest.Orders
	*ordertest.Keeper // with the cast's endings

	machine  *order.Machine // nil while it is down
	keeper   *account.Machine
	started  time.Duration
	checks   []order.Check
	verdicts []request.Verdict // that wait for a sync
}

func newCast() *cast {
	c := &cast{first: ordertest.NewKey("first"), nicknames: map[string]string{}}
	c.policy, _ = policytest.New(policy.Policy{}, 4)
	c.key = c.first
	for n := range c.policy.Members().All() {
		c.operators[n] = &player{number: n, orders: ordertest.Orders{}, Keeper: &ordertest.Keeper{Accounts: new(ordertest.Accounts), Table: &c.endings}}
		c.start(c.operators[n])
	}
	c.settle()
	return c
}

func (c *cast) start(p *player) {
	p.machine = order.New(order.Config{
		Policy: c.policy, Self: p.number, Secret: [32]byte{byte(p.number)}, Timeout: 30 * time.Second,
		Life: uint64(c.now), Commits: p.commits, Keys: message.NewKeyring(p.number, policytest.Keys(p.number, 0)),
		Storage: p.orders, Log: &c.log, Accounts: p, Up: c.policy.Members, Doubted: func() policy.Set { return 0 }, Busy: func() bool { return false },
	})
	p.keeper = account.New(account.Config{Policy: c.policy, Self: p.number, Life: uint64(c.now), Storage: p.Accounts, Keys: p})
	p.started = c.now
}

func (c *cast) say(format string, args ...any) { fmt.Fprintf(&c.script, format+"\n", args...) }

// nickname keeps hashes out of the scripts.
func (c *cast) nickname(words string) string {
	if kind, _, _ := strings.Cut(words, " "); kind == "order" {
		return "the order"
	}
	return c.nicknames[words]
}

func value(d *datadriven.TestData, key string) string {
	arg, _ := d.Arg(key)
	return arg.Vals[0]
}

func (c *cast) players(d *datadriven.TestData, key string) (players []*player) {
	arg, _ := d.Arg(key)
	for _, value := range arg.Vals {
		n, _ := strconv.Atoi(value)
		players = append(players, c.operators[n])
	}
	return players
}

func (c *cast) obey(t *testing.T, d *datadriven.TestData) (err error) {
	id := c.first.Thumbprint
	switch d.Cmd {
	case "register":
		_, err = c.players(d, "door")[0].keeper.Register(c.key.SPKI, account.Contacts{})
	case "deactivate":
		c.endings.Add(c.key.Deactivate(id))
	case "change-key":
		old := c.key
		c.key = ordertest.NewKey("second")
		c.endings.Add(old.ChangeTo(id, c.key))
	case "order":
		names, _ := d.Arg("names")
		c.door = c.players(d, "door")[0]
		owner, _ := account.ByID(c.door, id)
		c.order = c.door.machine.Draft(&owner, names.Vals, order.Wishes{}, order.Random{})
		c.door.machine.Place(c.order)
	case "challenge":
		name, _ := strconv.Atoi(value(d, "name"))
		err = c.door.machine.Start(order.AuthzID{Order: c.order.ID, Name: name}, request.HTTP01)
		c.door.machine.Turn(c.order.ID, "")
	case "visit":
		for _, p := range c.players(d, "by") {
			var verdict request.Verdict
			if d.HasArg("fail") {
				verdict = request.Refusal(request.Unauthorized, 0, "404")
			}
			p.machine.Checked(p.checks[0].Authz, verdict)
			p.checks = p.checks[1:]
		}
	case "finalize":
		err = c.finalize(value(d, "key"), c.players(d, "to"))
	case "seek":
		c.players(d, "door")[0].machine.Seek(c.order.ID)
	case "stop", "start", "wipe":
		n, _ := strconv.Atoi(d.CmdArgs[0].Key)
		p := c.operators[n]
		if d.Cmd == "wipe" {
			p.orders, p.commits, p.Accounts = ordertest.Orders{}, order.Commits{}, new(ordertest.Accounts)
		}
		if c.now += time.Second; d.Cmd == "stop" {
			p.machine = nil
		} else {
			c.start(p)
		}
	case "wait":
		wait, _ := time.ParseDuration(value(d, "for"))
		for end := c.now + wait; c.now < end; c.settle() {
			c.now += 250 * time.Millisecond
		}
	default:
		d.Fatalf(t, "unknown command")
	}
	return err
}

// finalize does the part of the server, and of the rest of the protocol.
func (c *cast) finalize(name string, to []*player) error {
	subject, o := ordertest.NewKey(name), c.door.orders[c.order.ID]
	c.nicknames[fmt.Sprintf("key %.6v", subject.Hash())] = "key " + name
	owner, _ := account.ByID(c.door, c.first.Thumbprint)
	proof := order.Proof{Finalize: c.key.Finalize(o.ID, subject, o.Names), Passes: o.Passes, KeyChanges: owner.SignedSince(c.first.Thumbprint)}
	r := o.Request(subject.SPKI, proof.Marshal(c.policy))
	if err := order.VerifyProof(c.policy, r); err != nil {
		return err
	}
	finalized := order.NewCase(c.policy, r)
	if to == nil {
		if err := c.door.machine.Finalize(o.ID, r); err != nil {
			return err
		}
		if _, err := c.door.machine.Stamp(finalized, 0); err != nil {
			return err
		}
		c.settle()
		to = c.operators[1:]
	}
	c.say("%d packs the order with key %s, and each endorser checks the client's signature", c.door.number, name)
	for _, p := range to {
		if p.machine != nil {
			p.verdicts = append(p.verdicts, ordertest.Endorse(p.machine, c.policy.Start, seal.Ref{Door: c.door.number}, seal.Item{Request: r}))
		}
	}
	return nil
}

func (c *cast) settle() {
	for busy := true; busy; {
		busy = false
		for _, p := range c.operators[1:] {
			if p.machine != nil {
				p.machine.Tick(c.policy.Start.Add(c.now), c.now-p.started)
				p.keeper.Tick(c.now - p.started)
			}
		}
		for _, p := range c.operators[1:] {
			if p.machine != nil {
				accounts, orders := c.stepAccounts(p), c.stepOrders(p)
				busy = busy || accounts || orders
			}
		}
	}
}

// sent gathers the messages of one step that say the same.
type sent struct {
	words []string
	to    map[string]policy.Set
}

func (s *sent) add(to int, words string) {
	if !slices.Contains(s.words, words) {
		s.words = append(s.words, words)
	}
	s.to[words] = s.to[words].With(to)
}

func (c *cast) tell(from int, s sent) {
	for _, words := range s.words {
		c.say("%d to %v: %s", from, s.to[words], words)
	}
}

func (c *cast) stepAccounts(p *player) (busy bool) {
	ready, out := p.keeper.Ready(), sent{to: map[string]policy.Set{}}
	p.Commit(p.keeper.Life, ready)
	for range ready.Records {
		c.say("%d syncs the first key", p.number)
	}
	for _, m := range ready.Send {
		peer := c.operators[m.To]
		switch m.Message.(type) {
		case account.Offer:
			out.add(m.To, "keep the first key")
		case account.Kept:
			out.add(m.To, "kept")
		}
		if peer.machine != nil {
			peer.keeper.Receive(p.number, m.Message)
		}
	}
	c.tell(p.number, out)
	for range ready.Confirmed {
		c.say("%d confirms it to the client", p.number)
	}
	return len(ready.Send) > 0
}

func (c *cast) stepOrders(p *player) (busy bool) {
	ready, out := p.machine.Ready(), sent{to: map[string]policy.Set{}}
	for _, o := range ready.Orders {
		c.say("%d syncs the order: %s", p.number, news(p.orders[o.ID], o))
		p.orders[o.ID] = o
	}
	if ready.Commits != nil {
		p.commits = *ready.Commits
	}
	if ready.WasRestored {
		c.say("%d finds that its disk is old, and forgets its orders", p.number)
	}
	for _, m := range ready.Send {
		if a, ok := m.Message.(order.Announce); !ok || a.Ask > 0 {
			out.add(m.To, ordertest.Describe(c.policy, m.Message))
		}
		if peer := c.operators[m.To]; peer.machine != nil {
			peer.machine.Receive(p.number, m.Message)
		}
	}
	c.tell(p.number, out)
	for _, check := range ready.Checks {
		c.say("%d sets out for %s", p.number, check.Name)
		p.checks = append(p.checks, check)
	}
	for _, v := range p.verdicts {
		if v.Yes() {
			c.say("%d says yes", p.number)
		} else {
			c.say("%d says no: %s", p.number, v.Detail)
		}
	}
	p.verdicts = nil
	for _, s := range ready.Sought {
		c.say("%d ends its search: %v", p.number, cmp.Or[any](s.Err, "found"))
	}
	return len(ready.Send) > 0
}

// news says how a version of an order differs from the one before.
func news(old, o *order.Order) string {
	before, after := facts(old), facts(o)
	maps.DeleteFunc(after, func(fact string, _ bool) bool { return before[fact] })
	return strings.Join(slices.Sorted(maps.Keys(after)), "; ")
}

func facts(o *order.Order) map[string]bool {
	all := map[string]bool{}
	if o == nil {
		return all
	}
	for i, name := range o.Names {
		all[name+" passed here"], all[name+" failed here"] = o.Results[i].Passed(), o.Results[i].Failed()
		if o.IsOwn() {
			all[fmt.Sprintf("%s is %v", name, o.Authzs[i].State)] = true
		}
	}
	all[fmt.Sprintf("reserved for key %.6v", o.Reserved)] = o.Reserved != [32]byte{}
	all[fmt.Sprintf("finalized with key %.6v", o.KeyHash)] = o.IsFinalized()
	maps.DeleteFunc(all, func(_ string, holds bool) bool { return !holds })
	return all
}
