package orders

import (
	"crypto/sha256"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// lie is a liar's answer to a packet. It passes every challenge at once, says that it has
// stored what it has not, and makes things up.
func (r *run) lie(liar, from int, orders []order.Message, accounts []account.Message) {
	var out packets
	reply := &out[from]
	for _, m := range orders {
		switch m := m.(type) {
		case order.Mark:
			order.Marked(m).Write(&reply.orders)
		case order.Ask:
			m = m.Hashed(r.policy)
			order.Answer{Authz: order.AuthzID{Order: m.Order, Name: m.Name}, Tried: true}.Write(&reply.orders)
			// Spend the next name's one try before its response is up.
			if m.Name++; m.Name < len(m.Terms.Names) || m.IsBrief() {
				for n := range r.honest.All() {
					m.Write(&out[n].orders)
				}
			}
		case order.Seek:
			found := r.falseFinding(m)
			found.Number = m.Number
			found.Write(&reply.orders)
		}
	}
	for _, m := range accounts {
		switch m := m.(type) {
		case account.Offer:
			account.Kept(m).Write(&reply.accounts)
		case account.Claim:
			account.Promise{Ticket: m.Ticket, Given: m.Ticket%2 == 0}.Write(&reply.accounts)
		case account.Pull:
			page := account.Page{Pull: m, Next: m.After}
			if r.plan == chaos && r.chance(0.05) {
				page.Records = append(page.Records, r.falseRecord())
			}
			page.Write(&reply.accounts)
		}
	}
	r.transmit(liar, &out)
}

// falseFinding denies an order, or gives it the key or the stamp that both liars have agreed on.
func (r *run) falseFinding(m order.Seek) order.Found {
	for _, s := range r.submitted {
		if s.order == m.Order && m.Order[0]%2 == 0 {
			return order.Found{Order: m.Order, Terms: order.TermsOf(s.Request), Binding: order.Binding{KeyHash: [32]byte{1}, Stamped: true}, Witnessed: true}
		} else if s.order == m.Order && m.Order[1]%2 == 0 {
			return order.Found{Order: m.Order, Terms: order.TermsOf(s.Request), Binding: order.Binding{KeyHash: sha256.Sum256(s.Key), Stamped: true}, Witnessed: true}
		}
	}
	return order.Found{Order: m.Order}
}

// falseRecord tries to close an account, or to take it over, with no word of its owner's.
func (r *run) falseRecord() account.Record {
	victim, thief := r.owners[r.rand.IntN(len(r.owners))], ordertest.NewKey("thief")
	record := account.Record{ID: victim.id, Key: victim.keys[0].SPKI}
	switch r.rand.IntN(6) {
	case 0:
		record.Closed = true
	case 1:
		record.Ends = []account.End{thief.Deactivate(victim.id)}
	case 2:
		record.Ends = []account.End{thief.ChangeTo(victim.id, thief)}
	case 3: // what the owner signed to give up an authorization
		record.Ends = []account.End{{Signed: victim.keys[0].Sign("/acme/authz/0/0", `{"status":"deactivated"}`)}}
	case 4:
		record.Key = thief.SPKI
	case 5: // its own key hands the victim's account to another of its own
		record = account.Record{ID: thief.Thumbprint, Key: thief.SPKI, Ends: []account.End{thief.ChangeTo(victim.id, ordertest.NewKey("accomplice"))}}
	}
	return record
}

// A plot is an order at a lying front door.
type plot struct {
	*owner
	liar  int
	terms order.Terms
}

// newPlot makes an order for a batch, with the best salt that there is for it.
func (r *run) newPlot(o *owner, batch uint64) plot {
	p, newest := plot{owner: o, liar: r.pick(r.liars)}, r.log.Latest()
	var salt wire.Writer
	salt.U64(newest.Number)
	salt.Hash(newest.Previous)
	salt.U64(r.rand.Uint64())
	salt.U64(0)
	salt.U8(p.liar)
	p.terms = order.Terms{Batch: batch, Account: o.keys[0].SPKI, Salt: salt, Names: []string{"a.plot.test", "b.plot.test"}}
	r.madeAt[p.terms.Hash(r.policy)] = r.now
	return p
}

// validate has the first names of the order tried, with their responses up for good.
func (p plot) validate(names int) {
	var out packets
	for name := range names {
		p.responses[order.AuthzID{Order: p.terms.Hash(p.policy), Name: name}] = p.key().Thumbprint
		for n := range p.honest.All() {
			order.Ask{Terms: p.terms, Name: name, Method: request.DNS01}.Write(&out[n].orders)
		}
	}
	p.transmit(p.liar, &out)
}

func (p plot) request(signer, subject *ordertest.Key, changes ...[]byte) *request.Request {
	proof := order.Proof{Finalize: signer.Finalize(p.terms.Hash(p.policy), subject, p.terms.Names), KeyChanges: changes}
	return p.terms.Request(subject.SPKI, proof.Marshal(p.policy))
}

func (r *run) planPlots() {
	if r.liars == 0 {
		return
	}
	for i := range 1 + r.rand.IntN(5) {
		r.at(r.between(begin, calm), func() {
			o := r.owners[r.rand.IntN(len(r.owners))]
			r.hatch(r.newPlot(o, order.NextBatch(&r.log)), ordertest.NewKey("plot", i), ordertest.NewKey("rival", i))
		})
	}
}

// hatch does what a lying front door can with an owner's signatures, or its help.
func (r *run) hatch(p plot, subject, rival *ordertest.Key) {
	all, key := r.policy.Members(), p.keys[0]
	later := func(happen func()) { r.after(r.between(time.Second, 3*time.Second), happen) }
	kind := []string{"two keys", "two stamps", "a name not tried", "another key", "another order", "dated ahead", "revived"}[r.rand.IntN(7)]
	r.count("plots: " + kind)
	switch kind {
	case "two keys":
		p.validate(2)
		later(func() {
			r.submit(p.liar, policy.Set(r.rand.Uint64()), p.request(key, subject), p.owner, key)
			r.submit(p.liar, all, p.request(key, rival), p.owner, key)
		})
	case "two stamps":
		p.validate(2)
		later(func() { r.submit(p.liar, all, p.request(key, subject), p.owner, key) })
		r.after(period, func() { r.submit(p.liar, all, p.request(key, subject), p.owner, key) })
	case "a name not tried":
		p.validate(r.rand.IntN(2))
		later(func() { r.submit(p.liar, all, p.request(key, subject), p.owner, key) })
	case "another key":
		p.validate(2)
		swapped := p.request(key, subject)
		swapped.Key = rival.SPKI
		later(func() {
			r.submit(p.liar, all, swapped, p.owner, nil)
			r.submit(p.liar, all, p.request(rival, subject), p.owner, nil)
		})
	case "another order":
		p.validate(2)
		replayed := r.newPlot(p.owner, p.terms.Batch).request(key, subject)
		later(func() { r.submit(p.liar, all, p.terms.Request(replayed.Key, replayed.Proof), p.owner, nil) })
	case "dated ahead":
		p = r.newPlot(p.owner, p.terms.Batch+1)
		r.at(time.Duration(p.terms.Batch)*period, func() { p.validate(2) })
	case "revived":
		r.after(2*period, func() { p.validate(2) })
	}
}

// rob has a liar use a key whose end was confirmed: by itself, and by way of a change
// to another key that it has made up.
func (r *run) rob(o *owner) {
	if r.liars == 0 {
		return
	}
	r.count("plots: a stolen key")
	stolen, heir := o.keys[0], ordertest.NewKey("heir", o.id)
	fork := stolen.ChangeTo(o.id, heir)
	plain, forked := r.newPlot(o, order.NextBatch(&r.log)), r.newPlot(o, order.NextBatch(&r.log))
	plain.validate(2)
	forked.validate(2)
	r.after(r.between(time.Second, 6*time.Second), func() {
		if r.chance(0.3) {
			var out packets
			account.Offer{Record: account.Record{ID: o.id, Key: stolen.SPKI, Ends: []account.End{fork}, Backed: true}}.Write(&out[r.pick(r.honest)].accounts)
			r.transmit(plain.liar, &out)
		}
		subject := ordertest.NewKey("loot", o.id)
		r.submit(plain.liar, r.honest, plain.request(stolen, subject), o, stolen)
		r.submit(forked.liar, r.honest, forked.request(heir, subject, fork.Signed), o, heir)
	})
}
