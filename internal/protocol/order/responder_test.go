package order_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// draft returns the terms of an order that operator 1 makes up.
func (c *cast) draft(key *ordertest.Key, random byte) order.Terms {
	return c.operators[1].machine.Draft(&account.Account{Key: key.SPKI}, []string{"a.test", "b.test"}, order.Wishes{}, order.Random{random}).Terms
}

// ask returns what an operator does when another asks it for a challenge.
func (c *cast) ask(door, responder int, terms order.Terms, name int) order.Ready {
	m := c.operators[responder].machine
	m.Receive(door, order.Ask{Terms: terms, Name: name, Method: request.DNS01})
	return m.Ready()
}

func TestResponderTriesOnlyOrdersInDateForTheirOwnDoor(t *testing.T) {
	c, closed := newCast(), ordertest.NewKey("closed")
	old := c.draft(c.key, 0)
	for range c.policy.Lifetime {
		c.log.Publish()
		c.now += c.policy.Period
	}
	c.settle()
	c.endings.Add(closed.Deactivate(closed.Thumbprint))
	c.settle()
	with := func(change func(*order.Terms)) order.Terms {
		terms := c.draft(c.key, 0)
		change(&terms)
		return terms
	}
	for want, terms := range map[string]order.Terms{
		"expired":              old,
		"dated ahead":          with(func(t *order.Terms) { t.Batch++ }),
		"no recent window":     with(func(t *order.Terms) { t.Salt = old.Salt }),
		"names no recent":      with(func(t *order.Terms) { t.Salt = nil }),
		"never published":      with(func(t *order.Terms) { t.Salt[20] ^= 1 }),
		"another front door's": with(func(t *order.Terms) { t.Salt[len(t.Salt)-2] = 3 }),
		"deactivated":          c.draft(closed, 0),
	} {
		ready := c.ask(1, 2, terms, 0)
		if len(ready.Checks)+len(ready.Orders) > 0 || !strings.Contains(ready.Send[0].Message.(order.Answer).Verdict.Detail, want) {
			t.Errorf("got %+v, want a refusal with %q", ready, want)
		}
	}
	if ready := c.ask(1, 2, with(func(t *order.Terms) { t.Salt[7] += 100 }), 0); len(ready.Checks) > 0 || ready.Send[0].Message.(order.Answer).Tried {
		t.Errorf("for a window that it may lack: %+v", ready)
	}
	if released := with(func(t *order.Terms) { t.Salt = t.Salt[:len(t.Salt)-2] }); len(c.ask(1, 2, released, 0).Checks) != 1 {
		t.Error("an order of the first release is not tried")
	}

	honest := c.draft(c.key, 0)
	checks := slices.Concat(c.ask(1, 2, honest, 0).Checks, c.ask(1, 2, honest, 0).Checks)
	c.operators[2].machine.Checked(checks[0].Authz, request.Refusal(request.DNS, 0, "no"))
	if checks = append(checks, c.ask(1, 2, honest, 0).Checks...); len(checks) != 1 {
		t.Errorf("one challenge was tried %d times", len(checks))
	}
}

func TestANameThatIsBeingTriedOrWasNeverAskedForIsNotYet(t *testing.T) {
	c := newCast()
	terms, m := c.draft(c.key, 0), c.operators[2].machine
	finalized := order.NewCase(c.policy, terms.Request(ordertest.NewKey("subject").SPKI, order.Proof{}.Marshal(c.policy)))
	for name, checked := range []int64{200, 100} {
		check := c.ask(1, 2, terms, name).Checks[0]
		if pass := m.Facts(finalized, 0).Pass; pass.Known {
			t.Errorf("while it tries name %d: %+v", name, pass)
		}
		m.Checked(check.Authz, request.Verdict{Checked: checked})
		if pass := m.Facts(finalized, 0).Pass; pass.Verdict.Final || pass.Holds() != (name == 1) || pass.Holds() && pass.Verdict.Checked != 100 {
			t.Errorf("after name %d: %+v", name, pass)
		}
	}
}

func TestAnOrderThatADoorMakesUpIsNotStored(t *testing.T) {
	c := newCast()
	terms, m := c.draft(c.key, 0), c.operators[2].machine
	m.Facts(order.NewCase(c.policy, terms.Request(c.key.SPKI, nil)), 0)
	if stored := m.Ready().Orders; len(stored) > 0 {
		t.Errorf("it stores %+v", stored)
	}
}

func TestAStampIsBelievedOnlyFromEnoughPeers(t *testing.T) {
	c := newCast()
	m, terms := c.operators[2].machine, c.draft(c.key, 0)
	id := terms.Hash(c.policy)
	for _, stamps := range [][3]uint64{{5, 6, 7}, {5, 6, 6}} {
		number := m.Seek(id)
		for i, from := range []int{1, 3, 4} {
			m.Receive(from, order.Found{Number: number, Order: id, Terms: terms, Binding: order.Binding{KeyHash: mtc.Hash{1}, Stamp: stamps[i], Stamped: true}})
		}
		if o := m.Ready().Orders[0]; !o.IsFinalized() || o.Stamped != (stamps[2] == 6) || o.Stamped && o.Stamp != 6 {
			t.Errorf("told %v, it has %+v", stamps, o)
		}
	}
}

func TestPassServesOnlyItsOwnOperatorOrderAndNames(t *testing.T) {
	c := newCast()
	terms, twin := c.draft(c.key, 0), c.draft(c.key, 1)
	pass := func(maker int, terms order.Terms, name int) order.Pass {
		m := c.operators[maker].machine
		m.Checked(c.ask(1, maker, terms, name).Checks[0].Authz, request.Verdict{})
		return m.Ready().Send[0].Message.(order.Answer).Pass
	}
	first, second := pass(2, terms, 0), pass(2, terms, 1)
	for what, parts := range map[string][]order.Pass{
		"its own":            {first, second},
		"no":                 nil,
		"another operator's": {pass(3, terms, 0), pass(3, terms, 1)},
		"one name's":         {first},
		"one name's twice":   {first, first},
		"another order's":    {first, pass(2, twin, 1)},
	} {
		passes, subject := make(order.Passes, 2*len(first)), ordertest.NewKey("subject")
		for _, part := range parts {
			for i, b := range part {
				passes[len(part)+i] ^= b
			}
		}
		p := c.operators[2] // with an empty disk
		p.orders = ordertest.Orders{}
		c.now += time.Second
		c.start(p)
		c.settle()
		finalized := order.NewCase(c.policy, terms.Request(subject.SPKI, order.Proof{Passes: passes}.Marshal(c.policy)))
		if v := p.machine.Facts(finalized, 0).Pass; v.Holds() != (what == "its own") {
			t.Errorf("with %s passes: %+v", what, v)
		}
	}
}

func TestProofCoversTheWholeRequest(t *testing.T) {
	c, subject, other := newCast(), ordertest.NewKey("subject"), ordertest.NewKey("other")
	terms := c.draft(c.key, 0)
	proofBy := func(signer *ordertest.Key, names []string, changes ...[]byte) []byte {
		return order.Proof{Finalize: signer.Finalize(terms.Hash(c.policy), subject, names), KeyChanges: changes}.Marshal(c.policy)
	}
	good, change := *terms.Request(subject.SPKI, proofBy(c.key, terms.Names)), c.key.ChangeTo(c.key.Thumbprint, other).Signed
	for _, r := range []*request.Request{&good, terms.Request(subject.SPKI, proofBy(other, terms.Names, change))} {
		if err := order.VerifyProof(c.policy, r); err != nil {
			t.Fatal(err)
		}
	}
	for what, alter := range map[string]func(*request.Request){
		"key":         func(r *request.Request) { r.Key = other.SPKI },
		"account":     func(r *request.Request) { r.Account = other.SPKI },
		"names":       func(r *request.Request) { r.Names = []string{"a.test"} },
		"batch":       func(r *request.Request) { r.Batch++ },
		"salt":        func(r *request.Request) { r.Salt = slices.Concat(r.Salt, []byte{0}) },
		"method":      func(r *request.Request) { r.Method = request.HTTP01 },
		"signer":      func(r *request.Request) { r.Proof = proofBy(other, terms.Names) },
		"list in CSR": func(r *request.Request) { r.Proof = proofBy(c.key, terms.Names[:1]) },
		"key's change": func(r *request.Request) {
			r.Proof = proofBy(other, terms.Names, subject.ChangeTo(c.key.Thumbprint, other).Signed)
		},
	} {
		r := good
		if alter(&r); order.VerifyProof(c.policy, &r) == nil {
			t.Errorf("the proof passes with another %s", what)
		}
	}
	if elsewhere, _ := policytest.New(policy.Policy{CAID: "32473.2"}, 4); order.VerifyProof(elsewhere, &good) == nil {
		t.Error("the proof passes at another CA")
	}
}

func TestFloodOfQuestionsGetsFewAnswers(t *testing.T) {
	m := newCast().operators[1].machine
	for range 10_000 {
		m.Receive(2, order.Seek{})
	}
	m.Receive(3, order.Seek{})
	if sent := m.Ready().Send; len(sent) > 500 || sent[len(sent)-1].To != 3 {
		t.Errorf("%d answers, the last to %d", len(sent), sent[len(sent)-1].To)
	}
}

// countedReads is a storage that counts them.
type countedReads struct {
	ordertest.Orders
	reads int
}

func (s *countedReads) Order(id mtc.Hash) (*order.Order, error) {
	s.reads++
	return s.Orders.Order(id)
}

func TestWaitingForAnOperatorReadsNothing(t *testing.T) {
	c := newCast()
	p, store := c.operators[1], &countedReads{Orders: c.operators[1].orders}
	p.machine.Storage = store
	o := p.machine.Draft(&account.Account{Key: c.key.SPKI}, []string{"a.test"}, order.Wishes{}, order.Random{})
	id := order.AuthzID{Order: o.ID}
	p.machine.Place(o)
	_ = p.machine.Start(id, request.DNS01)
	p.machine.Turn(o.ID, "")
	c.settle()
	for _, p := range c.operators[1:3] {
		p.machine.Checked(id, request.Verdict{})
	}
	c.settle()
	for store.reads = 0; c.now < 20*time.Second; c.settle() {
		c.now += time.Second / 4
	}
	if store.reads > 0 || !p.orders[o.ID].Has(order.Processing) {
		t.Errorf("%d reads, and the order is %+v", store.reads, p.orders[o.ID])
	}
}

func TestRefusalOfOneNameIsNotBlamedOnTheSiteAtTheNext(t *testing.T) {
	c := newCast()
	door := c.operators[1]
	o := door.machine.Draft(&account.Account{Key: c.key.SPKI}, []string{"a.test", "b.test"}, order.Wishes{}, order.Random{})
	door.machine.Place(o)
	for name, refusing := range []int{4, 3} {
		id := order.AuthzID{Order: o.ID, Name: name}
		_ = door.machine.Start(id, request.DNS01)
		door.machine.Turn(o.ID, "")
		door.machine.Receive(refusing, order.Answer{Authz: id, Tried: true, Verdict: request.Refusal(request.ServerInternal, name, "the order has expired")})
		c.settle()
		for _, p := range c.operators[1:] {
			p.machine.Checked(id, request.Verdict{})
		}
		c.settle()
	}
	second := door.orders[o.ID].Authzs[1]
	blames := func(r order.OperatorResult) bool {
		return !r.Yes() && r.Problem != request.ServerInternal
	}
	if second.State != order.Invalid || slices.ContainsFunc(second.Results, blames) {
		t.Errorf("the second name is %+v", second)
	}
}

// The store is pruned under the machine, and its own result then stores the order anew.
func TestOrderThatIsClearedDuringItsChallengeIsForgotten(t *testing.T) {
	c := newCast()
	door := c.operators[1]
	o := door.machine.Draft(&account.Account{Key: c.key.SPKI}, []string{"a.test"}, order.Wishes{}, order.Random{})
	id := order.AuthzID{Order: o.ID}
	door.machine.Place(o)
	_ = door.machine.Start(id, request.DNS01)
	door.machine.Turn(o.ID, "")
	c.settle()
	clear(door.orders)
	for _, p := range c.operators[1:] {
		p.machine.Checked(id, request.Verdict{})
	}
	c.settle()
	for _, err := range []error{door.machine.Start(id, request.DNS01), door.machine.Deactivate(id)} {
		if !errors.Is(err, order.ErrUnknown) {
			t.Errorf("got %v", err)
		}
	}
}

func TestOnlyOperatorsInForceAreHeard(t *testing.T) {
	c := newCast()
	m, terms := c.operators[2].machine, c.draft(c.key, 0)
	number := m.Seek(terms.Hash(c.policy))
	for _, from := range []int{3, 9} {
		m.Receive(from, order.Found{Number: number, Order: terms.Hash(c.policy), Terms: terms, Binding: order.Binding{KeyHash: mtc.Hash{1}, Stamped: true}})
	}
	if ready := m.Ready(); len(ready.Orders) > 0 {
		t.Error("one that has left helped to give an order its key")
	}
}

func TestASeekIsAnsweredFromTheLog(t *testing.T) {
	c := newCast()
	m, terms := c.operators[2].machine, c.draft(c.key, 0)
	entered := order.Entered(terms.Hash(c.policy), terms.Request([]byte("key"), nil), 3)
	m.Receive(1, order.Seek{Order: entered.ID, Unsure: true})
	m.Receive(3, order.Seek{Order: entered.ID, Entered: entered})
	if sent := m.Ready().Send; len(sent) != 1 || sent[0].Message.(order.Found).Binding != (order.Binding{KeyHash: entered.KeyHash, Stamp: 3, Stamped: true}) {
		t.Errorf("it answers %+v", sent)
	}
}
