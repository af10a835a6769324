package main

import (
	"crypto/rand"
	"crypto/x509"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/calls"
)

const (
	pollEvery = 300 * time.Millisecond
	patience  = 90 * time.Second
)

// An owner has one account. It sends many of its calls twice, and takes its nonces from any door.
type owner struct {
	*story
	number int
	kid    string

	persists, unknown bool // see crowd

	mu      sync.Mutex // The fields are written under it, and the auditor reads them so.
	key     key
	retired []key
	orders  []*order
}

type order struct {
	id, name, url, authorization, finalize, certificate string
	home                                                int
	subject                                             key
}

func (s *story) newOwner() *owner {
	return &owner{story: s, number: int(s.serial.Add(1)), key: newKey(1)}
}

func (o *owner) sign(k key, op, url string, about *order, payload any) message {
	m := message{url: url, body: k.sign(url, o.kid, o.nonce(), payload)}
	m.Op, m.Owner, m.Key, m.Message = op, o.number, k.number, int(o.messages.Add(1))
	m.Unknown = o.unknown
	if about != nil {
		m.Order, m.Home, m.Name = about.id, about.home, about.name
		if op == calls.Finalize || op == calls.Certificate {
			m.Subject = must(x509.MarshalPKIXPublicKey(about.subject.Public()))
		}
	}
	return m
}

// need sends a call that must succeed. Half the time it then sends the same bytes again, as if the answer had been lost.
func (o *owner) need(op, url string, about *order, payload any) answer {
	return o.needMessage(o.sign(o.key, op, url, about, payload))
}

func (o *owner) needMessage(m message) answer {
	m.Due = true
	a := o.send(m, 0)
	for end := time.Now().Add(3 * patience); o.persists && a.TurnedAway() && time.Now().Before(end); a = o.send(m, 0) {
		seconds, _ := strconv.Atoi(a.RetryAfter) // The checker reports one that is missing.
		time.Sleep(time.Duration(max(seconds, 1)) * time.Second)
	}
	if m.Due = false; a.OK() && m.Op != calls.Order && m.Op != calls.Authorization && o.draw(2) == 0 {
		o.post(m, []int{a.Door, 0}[o.draw(2)])
	}
	return a
}

// live tells one owner's story. It ends at the first call that fails.
func (o *owner) live() {
	if !o.register().OK() {
		return
	}
	if o.draw(2) == 0 && !o.need(calls.Contacts, o.kid, nil, map[string]any{"contact": []string{"mailto:new@" + zone}}).OK() {
		return
	}
	for range 2 {
		ord := o.open()
		switch {
		case ord == nil:
			return
		case o.draw(5) == 0:
			o.need(calls.GiveUp, ord.authorization, ord, map[string]string{"status": "deactivated"})
		case !o.validate(ord):
			return
		default:
			// Half the time the key changes with an order open. The former key must not finalize it.
			if o.draw(2) == 0 {
				former := o.key
				if !o.changeKey() {
					return
				}
				o.post(o.finalization(former, ord), 0)
			}
			if !o.collect(ord) {
				return
			}
		}
	}
	if o.draw(2) == 0 && o.need(calls.Deactivate, o.kid, nil, map[string]string{"status": "deactivated"}).OK() {
		o.retire(o.key)
	}
}

func (o *owner) register() answer {
	a := o.need(calls.NewAccount, o.directory.NewAccount, nil, map[string]any{"termsOfServiceAgreed": true, "contact": []string{"mailto:old@" + zone}})
	if a.OK() {
		o.kid = a.Location
		o.enrol(o)
	}
	return a
}

func (o *owner) open() *order {
	name := "n" + strconv.FormatInt(o.messages.Add(1), 10) + "." + zone
	a := o.need(calls.NewOrder, o.directory.NewOrder, nil, map[string]any{"identifiers": []any{map[string]string{"type": "dns", "value": name}}})
	if !a.OK() || len(a.Authorizations) != 1 {
		return nil
	}
	ord := &order{id: a.Order, name: name, url: a.Location, authorization: a.Authorizations[0], finalize: a.Finalize, home: a.Door, subject: newKey(0)}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.orders = append(o.orders, ord)
	return ord
}

// validate answers the challenge, and takes the response down once it is decided.
func (o *owner) validate(ord *order) bool {
	a := o.need(calls.Authorization, ord.authorization, ord, nil)
	for _, c := range a.Challenges {
		if c.Type == "http-01" {
			o.responses.Store(c.Token, c.Token+"."+o.key.thumbprint())
			defer o.responses.Delete(c.Token)
			return o.need(calls.Challenge, c.URL, ord, struct{}{}).OK() && o.await(calls.Authorization, ord.authorization, ord).State == "valid"
		}
	}
	return false
}

func (o *owner) await(op, url string, ord *order) (a answer) {
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(pollEvery) {
		if a = o.need(op, url, ord, nil); a.State != "pending" && a.State != "processing" {
			return a
		}
	}
	o.giveUp(a)
	return a
}

func (o *owner) finalization(k key, ord *order) message {
	csr := must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{ord.name}}, ord.subject.PrivateKey))
	return o.sign(k, calls.Finalize, ord.finalize, ord, map[string]string{"csr": b64(csr)})
}

// collect finalizes an order, fetches its certificate, and may revoke it.
func (o *owner) collect(ord *order) bool {
	a := o.needMessage(o.finalization(o.key, ord))
	if a.State == "processing" {
		a = o.await(calls.Order, ord.url, ord)
	}
	if a.State != "valid" {
		return false
	}
	o.mu.Lock()
	ord.certificate = a.Certificate
	o.mu.Unlock()
	if o.draw(4) == 0 {
		other := *ord
		other.subject = newKey(0)
		o.post(o.finalization(o.key, &other), 0)
	}
	if a = o.need(calls.Certificate, a.Certificate, ord, nil); a.OK() && o.draw(4) == 0 {
		a = o.need(calls.Revoke, o.directory.RevokeCert, ord, map[string]string{"certificate": b64(a.Raw)})
	}
	return a.OK()
}

// changeKey moves the account to a new key. One time in four, a second change races it through another door.
func (o *owner) changeKey() bool {
	change := func(next key) message {
		inner := next.sign(o.directory.KeyChange, "", "", map[string]any{"account": o.kid, "oldKey": o.key.jwk()})
		m := o.sign(o.key, calls.KeyChange, o.directory.KeyChange, nil, inner)
		m.NewKey = next.number
		return m
	}
	next, rival := newKey(2*o.key.number), newKey(2*o.key.number+1)
	var a, b answer
	if o.draw(4) == 0 {
		var racing sync.WaitGroup
		racing.Go(func() { b = o.send(change(rival), 0) })
		a = o.send(change(next), 0)
		if racing.Wait(); b.OK() {
			a, next = b, rival
		}
	} else {
		a = o.needMessage(change(next))
	}
	if a.OK() {
		o.retire(next)
	}
	return a.OK()
}

// retire notes that the present key has ended, and tries it at every door at once.
func (o *owner) retire(next key) {
	former := o.key
	o.mu.Lock()
	o.key, o.retired = next, append(o.retired, former)
	o.mu.Unlock()
	for _, op := range o.operators {
		o.running.Go(func() { o.post(o.sign(former, calls.Account, o.kid, nil, nil), op.Number) })
	}
}

// audit asks one door something that it should know about the owner, whatever has happened to it.
func (o *owner) audit(door *operator) {
	o.mu.Lock()
	k := o.key
	if len(o.retired) > 0 && o.draw(3) == 0 {
		k = o.retired[o.draw(len(o.retired))]
	}
	var ord order
	if len(o.orders) > 0 && o.draw(3) > 0 {
		ord = *o.orders[o.draw(len(o.orders))]
	}
	o.mu.Unlock()
	there := func(url string) string {
		return door.origin() + strings.TrimPrefix(url, o.operators[ord.home-1].origin())
	}
	switch {
	case ord.certificate != "" && o.draw(8) == 0:
		o.post(o.sign(k, calls.Certificate, there(ord.certificate)+"/standalone", &ord, nil), 0)
	case ord.home == door.Number && o.draw(2) == 0:
		o.post(o.sign(k, calls.Authorization, ord.authorization, &ord, nil), 0)
	case ord.home == door.Number || ord.certificate != "":
		o.post(o.sign(k, calls.Order, there(ord.url), &ord, nil), 0)
	default:
		o.post(o.sign(k, calls.Account, o.kid, nil, nil), door.Number)
	}
}

// crowd is the story of an owner in an overload, who wants one certificate and obeys Retry-After.
// Every other one has a client that doors do not know, and so may not keep waiting.
func (o *owner) crowd() {
	o.persists, o.unknown = true, o.number%2 == 0
	if !o.register().OK() {
		return
	}
	if ord := o.open(); ord != nil && o.validate(ord) {
		o.collect(ord)
	}
}
