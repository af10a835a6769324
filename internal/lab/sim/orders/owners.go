package orders

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const pollEvery = 100 * time.Millisecond

// An owner is a stock client and its account. It does at an honest front door what the
// ACME server would do for it.
type owner struct {
	*run
	id   string
	keys []*ordertest.Key // the last is in use
	// registered says that the account was confirmed, and ended when the first key's last
	// word was. lastWord is set from when it is signed.
	registered bool
	ended      time.Duration
	lastWord   *account.End
	wishes     []*wish
}

// A wish is one order of an owner's.
type wish struct {
	*owner
	door    *operator
	began   time.Duration
	names   []string
	order   *order.Order // as it was placed
	started int          // names
	// subjects has two keys if two calls race to finalize.
	subjects []*ordertest.Key
	// answeredAt is when its last response went up, and validAt when it was ready.
	answeredAt, validAt time.Duration
	request             *submission // once it is sealed
	made                []*submission
	passers             policy.Set // those whose passes it carries
}

func (r *run) newOwner() *owner {
	key := ordertest.NewKey("owner", len(r.owners))
	o := &owner{run: r, id: key.Thumbprint, keys: []*ordertest.Key{key}}
	r.owners = append(r.owners, o)
	return o
}

func (o *owner) key() *ordertest.Key { return o.keys[len(o.keys)-1] }

func (r *run) anyDoor() *operator { return r.operators[r.pick(r.honest)] }

// planOwners plans owners who order, race themselves, change keys and deactivate.
func (r *run) planOwners() {
	for range 4 + r.rand.IntN(8) {
		o := r.newOwner()
		r.at(r.between(begin, calm-10*time.Second), func() {
			o.register(func() {
				for range 1 + r.rand.IntN(3) {
					r.after(r.between(0, 6*time.Second), func() { o.want(r.anyDoor(), 1+r.rand.IntN(3), 1+r.rand.IntN(4)/3) })
				}
				if r.chance(0.5) {
					r.after(r.between(0, 8*time.Second), o.end)
				}
			})
		})
	}
}

// planSteadyOwners plans a stream of orders at one front door.
func (r *run) planSteadyOwners() {
	door, o := r.operators[r.pick(r.honest&^r.slow)], r.newOwner()
	r.at(begin, func() { o.register(func() {}) })
	for at := begin + 2*time.Second; at < begin+30*time.Second; at += r.between(100*time.Millisecond, 700*time.Millisecond) {
		r.at(at, func() { o.want(door, 1+r.rand.IntN(2), 1) })
	}
	if r.plan == laggard && r.chance(0.5) {
		r.at(begin+time.Second, r.operators[r.pick(r.slow)].crash)
	}
}

// planLastOwners has a new owner order at each front door, once all is well.
func (r *run) planLastOwners() {
	o := r.newOwner()
	o.register(func() {
		for n := range r.honest.All() {
			o.want(r.operators[n], 1, 1)
		}
	})
}

// insist makes a proposal at one front door after another, until one confirms it.
func (o *owner) insist(propose func(*account.Machine) (account.Ticket, error), then func()) {
	done := false
	try := func() bool {
		if door := o.anyDoor(); !done && door.isReady() {
			door.confirm(propose, func(confirmed bool) {
				if confirmed && !done {
					done = true
					then()
				}
			})
		}
		return !done
	}
	try()
	o.every(2*time.Second, try)
}

func (o *owner) register(then func()) {
	o.insist(func(m *account.Machine) (account.Ticket, error) { return m.Register(o.keys[0].SPKI, nil) }, func() {
		o.count("accounts confirmed")
		o.registered = true
		then()
	})
}

// end deactivates the account, or changes its key.
func (o *owner) end() {
	first, next := o.keys[0], ordertest.NewKey("next", o.id)
	o.lastWord = new(first.Deactivate(o.id))
	if o.chance(0.5) {
		o.lastWord = new(first.ChangeTo(o.id, next))
	}
	o.insist(func(m *account.Machine) (account.Ticket, error) { return m.End(o.id, *o.lastWord) }, func() {
		o.logf("the end of %.6s is confirmed", o.id)
		o.count("endings confirmed")
		o.ended = o.now
		if o.lastWord.Next != nil {
			o.keys = append(o.keys, next)
		}
		o.rob(o)
	})
}

func (o *owner) want(door *operator, names, subjects int) {
	w := &wish{owner: o, door: door, began: o.now}
	for i := range names {
		w.names = append(w.names, fmt.Sprintf("%c.site%d.test", 'a'+i, len(o.wishes)))
	}
	for i := range subjects {
		w.subjects = append(w.subjects, ordertest.NewKey("subject", o.id, len(o.wishes), i))
	}
	o.wishes = append(o.wishes, w)
	o.every(pollEvery, w.poll)
}

// poll takes the order a step further, and reports whether there may be more to do.
func (w *wish) poll() bool {
	door := w.door
	if i := slices.IndexFunc(w.made, w.isIssued); i >= 0 {
		w.count("orders acknowledged")
		w.request = w.made[i]
	}
	if w.request != nil || w.now > w.began+30*time.Second {
		return false
	}
	if !door.isReady() {
		return true
	}
	a, _ := account.ByID(door, w.id)
	if a.Key == nil || a.Allows(w.key().Thumbprint) != nil {
		return true
	}
	if w.order == nil {
		w.place(&a)
		return true
	}
	o, err := door.store.Order(w.order.ID)
	switch {
	case err != nil || !o.IsOwn():
	case o.Has(order.Invalid):
		w.count("orders invalid")
		return false
	case !o.IsReady():
		w.answerChallenges(o)
	default:
		w.finalize(o, &a)
	}
	return true
}

func (w *wish) place(a *account.Account) {
	var random order.Random
	for i := range random {
		random[i] = byte(w.rand.Uint32())
	}
	w.door.wake()
	w.order = w.door.orders.Draft(a, w.names, order.Wishes{}, random)
	w.door.orders.Place(w.order)
	w.madeAt[w.order.ID] = w.now
	w.logf("order %.6v is placed at %d", w.order.ID, w.door.number)
}

// answerChallenges puts one more response up, and takes down those that are valid.
func (w *wish) answerChallenges(o *order.Order) {
	if w.started < len(w.names) && w.chance(0.4) {
		w.responses[order.AuthzID{Order: o.ID, Name: w.started}] = w.key().Thumbprint
		w.started, w.answeredAt = w.started+1, w.now
	}
	for name, authz := range o.Authzs[:w.started] {
		switch id := (order.AuthzID{Order: o.ID, Name: name}); authz.State {
		case order.Pending:
			w.door.wake()
			_ = w.door.orders.Start(id, request.HTTP01) // it is asked again if need be
		case order.Processing:
			if waits, hadTurn := w.door.orders.Waits(o.ID); waits && (hadTurn || w.plan != chaos || w.chance(0.3)) {
				w.door.wake()
				w.door.orders.Turn(o.ID, "")
			}
		case order.Valid:
			delete(w.responses, id)
		}
	}
}

func (w *wish) finalize(o *order.Order, a *account.Account) {
	door := w.door
	if w.validAt == 0 {
		w.validAt = w.now
		w.answerChallenges(o)
	}
	if o.IsDoubtful(door.life) {
		door.seek(o.ID, func(err error) {
			if errors.Is(err, order.ErrUnknown) {
				door.wake()
				door.orders.Reassure(o.ID)
			}
		})
		return
	}
	if len(o.Unsent) > 0 && len(w.made) > 0 && w.made[0].signer == w.key() {
		return
	}
	door.wake()
	for _, i := range w.rand.Perm(len(w.subjects)) {
		subject := w.subjects[i]
		proof := order.Proof{
			Finalize: w.key().Finalize(o.ID, subject, o.Names), Passes: o.Passes, KeyChanges: a.ChangesSince(thumbprintOf(o.Account)),
		}
		signer, r := w.key(), o.Request(subject.SPKI, proof.Marshal(w.policy))
		if door.orders.Finalize(o.ID, r) != nil {
			continue
		}
		s := w.submissionOf(door.number, r, w.owner, signer)
		s.Request, s.signer = r, signer
		w.made, w.passers = append(w.made, s), w.honest&^(o.Failed|o.Missed)
		door.pursue(s)
	}
}

func thumbprintOf(key []byte) string {
	thumbprint, _ := request.Thumbprint(key) // all keys here have one
	return thumbprint
}
