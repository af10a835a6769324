package main

import (
	crand "crypto/rand"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// accountLimit is the names that an account with no binding may order in an hour.
const accountLimit = 100

// ownersTries is how often an ordinary owner sends a native request. A thief or a refused account tries less, and revokes nothing.
const ownersTries = 4

type order struct {
	account
	door      *process
	name, url string
	finalize  string
	subject   key
	issued    atomic.Bool
}

func pick[T any](list []T) T { return list[rand.IntN(len(list))] }

func (w *world) newName(domain string) string { return fmt.Sprintf("s%d.%s", w.names.Add(1), domain) }

func (w *world) register(p *process, k key, aim string, binding object) (account, bool) {
	payload := object{"termsOfServiceAgreed": true}
	if binding != nil {
		payload["externalAccountBinding"] = binding
	}
	r := w.acme(p, account{key: k}, event{Kind: "register", Aim: aim}, "/acme/new-account", payload)
	return account{k, r.location}, r.ok()
}

func identifiers(names ...string) object {
	var list []object
	for _, name := range names {
		list = append(list, object{"type": "dns", "value": name})
	}
	return object{"identifiers": list}
}

// ready takes an order as far as its finalize, or returns nil.
func (w *world) ready(p *process, a account, domain string) *order {
	name := w.newName(domain)
	r := w.acme(p, a, event{Kind: "order", Name: name}, "/acme/new-order", identifiers(name))
	if !r.ok() {
		return nil
	}
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(300 * time.Millisecond) {
		authz := w.acme(p, a, event{Kind: "authz", Name: name}, r.Authorizations[0], nil)
		switch authz.Status {
		case "valid":
			return &order{account: a, door: p, name: name, url: r.location, finalize: r.Finalize, subject: newKey()}
		case "invalid":
			return nil
		}
		for _, c := range authz.Challenges {
			if _, up := w.responses.Load(name + "/" + c.Token); c.Type == "http-01" && !up {
				w.respond(name, c.Token, a.key)
				w.acme(p, a, event{Kind: "challenge", Name: name}, c.URL, object{})
			}
		}
	}
	return nil
}

// finalizer prepares a finalize. What it asks for is recorded before it leaves, since its answer may come after the run.
func (w *world) finalizer(p *process, o *order, a account, subject key) func() reply {
	csr := get(x509.CreateCertificateRequest(crand.Reader, &x509.CertificateRequest{DNSNames: []string{o.name}}, subject.PrivateKey))
	send := w.prepare(p, a, event{Kind: "finalize", Name: o.name, Key: subject.hash()}, o.finalize, object{"csr": b64(csr)})
	return func() reply {
		w.note(event{Kind: "ask", Signer: a.thumbprint(), Name: o.name, Key: subject.hash()})
		return send()
	}
}

// follow has the probes ask about an order from now on.
func (w *world) follow(o *order) {
	w.ordersMu.Lock()
	defer w.ordersMu.Unlock()
	w.orders = append(w.orders, o)
}

// owner gets one certificate. One ACME owner in five sends three keys at once, to two doors.
func (w *world) owner() {
	domain := pick([]string{"a.test", "a.test", "a.test", "a.test", "a.test", "b.test", "b.test", "hidden.test", "one.test", "three.test"})
	if rand.IntN(3) == 0 {
		w.native(pick(append(w.ops[6:8:8], w.doors...)), newKey(), w.newName(domain), ownersTries)
		return
	}
	p := pick(w.doors)
	a, ok := w.register(p, newKey(), "", nil)
	if !ok {
		return
	}
	o := w.ready(p, a, domain)
	if o == nil {
		return
	}
	send := w.finalizer(p, o, a, o.subject)
	if rand.IntN(5) == 0 {
		second, third := w.finalizer(p, o, a, newKey()), w.finalizer(pick(w.doors), o, a, newKey())
		go second()
		go third()
	}
	w.follow(o)
	send()
}

// probe asks a door about a finalized order, most often a recent one.
func (w *world) probe(p *process) {
	w.ordersMu.Lock()
	orders := w.orders
	w.ordersMu.Unlock()
	if len(orders) == 0 {
		return
	}
	o := pick(pick([][]*order{orders, orders[max(0, len(orders)-40):]}))
	switch n := rand.IntN(8); {
	case n > 2 || !o.issued.Load():
		w.poll(p, o)
	case n == 0:
		w.acme(p, o.account, event{Kind: "certificate", Name: o.name}, "/acme/certificate/"+path.Base(o.url), nil)
	default:
		w.finalizer(p, o, o.account, pick([]key{o.subject, newKey()}))()
	}
}

func (w *world) poll(p *process, o *order) reply {
	r := w.acme(p, o.account, event{Kind: "poll", Name: o.name}, o.url, nil)
	if r.Status == "valid" {
		o.issued.Store(true)
	}
	return r
}

// retire changes or deactivates a key, for which a thief has calls ready at every door.
// It calls strike just before, and what that returns as soon as the thief's calls are on their way.
func (w *world) retire(p *process, strike func() (confirmed func())) {
	old, ok := w.register(p, newKey(), "", nil)
	if !ok {
		return
	}
	var wg sync.WaitGroup
	thefts, orders := make(chan func() reply, 3*len(w.doors)), make(chan *order, len(w.doors))
	for _, door := range w.doors {
		wg.Go(func() {
			if o := w.ready(door, old, "a.test"); o != nil {
				thefts <- w.finalizer(door, o, old, newKey())
				orders <- o
			}
			name := w.newName("a.test")
			thefts <- w.prepare(door, old, event{Kind: "order", Name: name}, "/acme/new-order", identifiers(name))
			thefts <- w.prepare(door, old, event{Kind: "account"}, old.url, pick([]object{nil, {"contact": []string{"mailto:thief@a.test"}}}))
		})
	}
	wg.Wait()
	close(thefts)
	close(orders)
	next, change := account{newKey(), old.url}, rand.IntN(3) > 0
	url, payload := old.url, object{"status": "deactivated"}
	if change {
		url, payload = "/acme/key-change", keyChange(p, old, next.key)
	}
	end := w.prepare(p, old, event{Kind: "retire"}, url, payload)
	confirmed := strike()
	if !end().ok() {
		confirmed()
		return
	}
	for theft := range thefts {
		go theft()
	}
	go w.native(pick(w.doors), old.key, w.newName("a.test"), 2)
	for o := range orders {
		if o.account = next; change {
			go w.carryOn(o)
		}
	}
	confirmed()
}

// carryOn uses an account's new key at once, for a new order and for one that the former key made.
func (w *world) carryOn(o *order) {
	name := w.newName("a.test")
	w.acme(o.door, o.account, event{Kind: "order", Name: name}, "/acme/new-order", identifiers(name))
	w.follow(o)
	w.finalizer(o.door, o, o.account, o.subject)()
}

// customer tries a binding, right or wrong, on a new account or one that exists. Then it orders more than one with none may.
func (w *world) customer() {
	p, k := pick(w.doors), newKey()
	aim := pick([]string{"right", "right", "another operator's", "another key's", "right elsewhere"})
	a, exists := account{}, rand.IntN(2) == 0
	if exists {
		if a, exists = w.register(pick(w.doors), k, "", nil); !exists {
			return
		}
	}
	at, bound, secret := p, k, customerKey(p.op)
	switch aim {
	case "another operator's":
		secret = customerKey(p.op + 1)
	case "another key's":
		bound = newKey()
	case "right elsewhere":
		at = w.ops[p.op%5+1]
		secret = customerKey(at.op)
	}
	label := "right binding"
	if !strings.HasPrefix(aim, "right") {
		label = map[bool]string{false: "wrong binding", true: "wrong binding, known key"}[exists]
	}
	if made, ok := w.register(at, k, label, binding(at, bound, secret)); ok {
		a = made
	} else if !exists || aim == "right" {
		return
	}
	time.Sleep(rand.N(10 * time.Second)) // for a fault to come between
	for range 2 {
		var names []string
		for range accountLimit * 2 / 3 {
			names = append(names, w.newName("c.test"))
		}
		w.acme(p, a, event{Kind: "bulk", Aim: aim}, "/acme/new-order", identifiers(names...))
	}
}

// refuse has operator 2 refuse one.test, and operators 1 to 3 three.test and an account.
// That account alone orders under account.test: through both doors, and again after it has changed its key.
func (w *world) refuse() (tryAgain func()) {
	a, ok := w.register(w.ops[4], newKey(), "", nil)
	if !ok {
		return func() {}
	}
	w.add("op2/config.toml", "[[refuse]]\ndomains=['one.test']\nreason='one'\n")
	for _, p := range w.ops[1:4] {
		w.add(p.name+"/config.toml", "[[refuse]]\ndomains=['three.test']\naccounts=[%q]\nreason='three'\n", a.url)
	}
	time.Sleep(3 * time.Second)
	w.note(event{Kind: "refusal", Op: 2, Name: "one.test"})
	for n := 1; n <= 3; n++ {
		w.note(event{Kind: "refusal", Op: n, Name: "three.test"})
		w.note(event{Kind: "refusal", Op: n, Name: "account.test"})
	}
	return func() {
		go w.native(pick(w.doors), a.key, w.newName("account.test"), 2)
		if o := w.ready(pick(w.doors), a, "account.test"); o != nil {
			w.finalizer(o.door, o, a, o.subject)()
		}
		if p, next := w.ops[4], newKey(); rand.IntN(3) == 0 && w.acme(p, a, event{Kind: "retire"}, "/acme/key-change", keyChange(p, a, next)).ok() {
			a.key = next
		}
	}
}

func keyChange(p *process, a account, next key) object {
	return jws(object{"alg": "ES256", "jwk": next.jwk(), "url": p.url() + "/acme/key-change"}, object{"account": a.url, "oldKey": a.jwk()}, next.sign)
}
