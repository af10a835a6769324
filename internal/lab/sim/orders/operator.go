package orders

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An operator is an honest one. It does for the two machines what package runner does.
type operator struct {
	*run
	number   int
	disk     *simdisk.Disk
	accounts *ordertest.Accounts
	stopped  time.Duration
	*process // nil while it is down
}

// A process is one life of an operator.
type process struct {
	life      uint64
	started   time.Duration
	store     *store
	orders    *order.Machine
	keeper    *account.Machine
	recovered bool

	nextStep time.Duration
	stored   []func() // after the next step
	tickets  map[account.Ticket]func(confirmed bool)
	seeks    map[uint64]func(error)
	asked    map[string]bool // by key and signer: whether a quorum has answered
	pursued  map[request.ID]bool
	doubted  policy.Set
}

func (r *run) newOperator(number int) *operator {
	return &operator{run: r, number: number, disk: simdisk.New(r.rand), accounts: new(ordertest.Accounts)}
}

// Record implements account.Records.
func (o *operator) Record(id string) (account.Record, error) {
	if !o.recovered {
		return account.Record{}, errors.New("recovering")
	}
	return o.accounts.Record(id)
}

// Asked implements account.Keeper.
func (o *operator) Asked(id, signer string) bool {
	question := id + signer
	answered, asking := o.asked[question]
	if !asking {
		o.asked[question] = false
		o.count("signers asked about")
		o.whileAlive(o.now, func() {
			o.confirm(func(m *account.Machine) (account.Ticket, error) { return m.Ask(id) }, func(confirmed bool) {
				if o.asked[question] = confirmed; !confirmed {
					delete(o.asked, question)
				}
			})
		})
	}
	return answered
}

func (o *operator) isReady() bool { return o.process != nil && o.recovered }

func (o *operator) start() {
	if o.process != nil {
		return
	}
	store, err := openStore(o.disk)
	if err != nil { // the power was cut again
		o.require(!errors.Is(err, wal.ErrDamaged), "restart", "operator %d: %v", o.number, err)
		o.crash()
		o.after(time.Second, o.start)
		return
	}
	o.logf("%d starts", o.number)
	life := o.rand.Uint64()
	o.process = &process{
		life: life, started: o.now, store: store,
		orders: order.New(order.Config{
			Policy: o.policy, Self: o.number, Life: life, Secret: [32]byte{byte(o.number)}, Storage: store, Log: &o.log, Accounts: o,
			Timeout: period / 2, Up: o.up, Doubted: func() policy.Set { return o.doubted }, Busy: func() bool { return life%2 == 0 },
		}),
		keeper:  account.New(account.Config{Policy: o.policy, Self: o.number, Life: life, Storage: o.accounts}),
		tickets: map[account.Ticket]func(bool){}, seeks: map[uint64]func(error){},
		asked: map[string]bool{}, pursued: map[request.ID]bool{},
	}
	for _, id := range store.ids {
		if open := store.Orders[id]; len(open.Unsent) > 0 && o.orders.Resume(open) {
			o.pursue(o.requests[open.RequestID(o.policy)])
		}
	}
	o.wake()
}

func (o *operator) crash() {
	o.logf("%d crashes", o.number)
	o.process, o.stopped = nil, o.now
	o.disk.Crash()
}

// up is what the core's pulses would show.
func (o *operator) up() policy.Set {
	up := o.liars
	for n := range o.honest.All() {
		if peer := o.operators[n]; o.reaches(n, o.number) && (peer.process != nil || o.now < peer.stopped+2*time.Second) {
			up = up.With(n)
		}
	}
	return up
}

// wake comes before any event for the machines.
func (o *operator) wake() {
	o.tick()
	o.stepBy(o.now + o.between(time.Millisecond, 25*time.Millisecond))
}

func (o *operator) tick() {
	o.orders.Tick(o.policy.Start.Add(o.now), o.now-o.started)
	o.keeper.Tick(o.now - o.started)
}

// whileAlive runs an event later, unless this life has ended.
func (o *operator) whileAlive(when time.Duration, happen func()) {
	p := o.process
	o.at(when, func() {
		if o.process == p {
			happen()
		}
	})
}

func (o *operator) stepBy(when time.Duration) {
	if o.nextStep != 0 && o.nextStep <= when {
		return
	}
	o.nextStep = when
	o.whileAlive(when, func() {
		if o.nextStep == when {
			o.step()
		}
	})
}

func (o *operator) step() {
	o.tick()
	orders, accounts, stored := o.orders.Ready(), o.keeper.Ready(), o.stored
	o.nextStep, o.stored = 0, nil
	o.stepBy(o.now + max(time.Millisecond, min(orders.Wait, accounts.Wait)))
	if o.store.commit(orders.Orders) != nil { // the power was cut in the middle
		o.count("power cuts in a write")
		o.crash()
		o.after(o.between(0, 3*time.Second), o.start)
		return
	}
	o.accounts.Commit(o.life, accounts)
	o.recovered = accounts.Recovered

	var out packets
	for _, m := range orders.Send {
		m.Message.Write(&out[m.To].orders)
	}
	for _, m := range accounts.Send {
		m.Message.Write(&out[m.To].accounts)
	}
	o.transmit(o.number, &out)
	o.actOnOrders(orders)
	for _, ticket := range accounts.Confirmed {
		o.tickets[ticket](true)
	}
	for _, ticket := range slices.Concat(accounts.Failed, accounts.Taken) {
		o.tickets[ticket](false)
	}
	for _, then := range stored {
		then()
	}
}

func (o *operator) actOnOrders(ready order.Ready) {
	for _, check := range ready.Checks {
		o.visit(check)
	}
	for _, sought := range ready.Sought {
		o.seeks[sought.Number](sought.Err)
		delete(o.seeks, sought.Number)
	}
}

// visit looks at a site. Now and then a packet is lost on the way.
func (o *operator) visit(c order.Check) {
	o.auditCheck(o.number, c)
	wait := o.between(20*time.Millisecond, 200*time.Millisecond)
	switch {
	case o.slow.Has(o.number):
		wait += slowBy
	case (o.plan == chaos || o.plan == withholders) && o.chance(0.01):
		wait += o.between(time.Second, 4*time.Second)
	}
	o.whileAlive(o.now+wait, func() {
		verdict := request.Refusal(request.Unauthorized, 0, "404")
		if o.responses[c.Authz] == c.Thumbprint {
			verdict = request.Verdict{Checked: o.policy.Start.Add(o.now).Unix()}
			o.passed[c.Authz] = o.passed[c.Authz].With(o.number)
		}
		o.wake()
		o.orders.Checked(c.Authz, verdict)
	})
}

// confirm calls then with the end of a proposal, unless this life ends first.
func (o *operator) confirm(propose func(*account.Machine) (account.Ticket, error), then func(confirmed bool)) {
	o.wake()
	ticket, err := propose(o.keeper)
	if err != nil {
		then(false)
		return
	}
	o.tickets[ticket] = then
}

func (o *operator) seek(id mtc.Hash, then func(error)) {
	o.wake()
	o.seeks[o.orders.Seek(id)] = then
}
