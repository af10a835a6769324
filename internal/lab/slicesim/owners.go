package slicesim

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/big"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// owners are the clients, and the truth about their sites.
type owners struct {
	// keys come in pairs, a point and its negation. The first pair is never listed.
	keys     [][]byte
	secrets  map[mtc.Hash]*ecdsa.PrivateKey // by the hash of such a key
	sites    []*site
	byID     map[request.ID]*site
	byOrder  map[mtc.Hash]*site
	until    map[writtenAt]uint64 // the last slice for which each was written
	pursuits []*pursuit

	subscribers []*subscriber
	accountKeys []*accountKey
	signatures  map[string]signature // by finalize call
	verified    map[string]error     // by request
}

func (r *run) newOwners() owners {
	o := owners{
		secrets: map[mtc.Hash]*ecdsa.PrivateKey{}, byID: map[request.ID]*site{}, byOrder: map[mtc.Hash]*site{}, until: map[writtenAt]uint64{},
		signatures: map[string]signature{}, verified: map[string]error{},
	}
	for i := range int64(6) {
		secret := big.NewInt(i + 2)
		o.addKey(secret)
		o.addKey(new(big.Int).Sub(elliptic.P256().Params().N, secret))
	}
	return o
}

func (o *owners) addKey(secret *big.Int) {
	key, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret.FillBytes(make([]byte, 32))) // It is in range.
	spki, _ := x509.MarshalPKIXPublicKey(&key.PublicKey)                                    // It knows P-256.
	o.keys, o.secrets[sha256.Sum256(spki)] = append(o.keys, spki), key
}

// formsOf returns the hashes of a key and of its negation.
func (o *owners) formsOf(key []byte) []mtc.Hash {
	for i, k := range o.keys {
		if string(k) == string(key) {
			return []mtc.Hash{sha256.Sum256(k), sha256.Sum256(o.keys[i^1])}
		}
	}
	return nil
}

// A flaw is what is wrong with a request whose names every operator may have passed.
type flaw int

const (
	noFlaw flaw = iota
	forbiddenKey
	endedAccount
	forgedProof
)

// A site is one request, with what its challenge shows to each operator.
type site struct {
	*request.Request
	id request.ID
	// order is the site itself, unless that is the same ACME order with another key.
	order *site
	door  int  // of an ACME order
	held  bool // by an earlier release, which gave it no outcome

	answers policy.Set // are shown the right response
	refuses policy.Set // are shown a wrong one. The rest time out.
	slow    policy.Set // pass it only after slowUntil
	// aged first pass it on checks that are too old, until slowUntil.
	aged      policy.Set
	slowUntil time.Duration
	flaw      flaw
	good      bool // it is owed a certificate, unless a revocation bars it

	passed [maxOperators + 1]int64 // each operator's latest pass, whatever became of its disk
	// atYes is the pass that each had at its latest yes. An older one can replace it before that yes leaves, if the clock goes back.
	atYes [maxOperators + 1]int64
	word  *lastWord // of an ending
	placement
	fate
}

func (s *site) String() string {
	kind := "request"
	if s.isOrder() {
		kind = "order"
	} else if s.Revocation != nil {
		kind = "revocation"
	} else if s.word != nil {
		kind = "ending"
	}
	return fmt.Sprintf("%s %.16v", kind, s.id)
}

// isOrder reports whether the rules of an ACME order apply, as they do not to one that was held.
func (s *site) isOrder() bool { return s.Method == request.ACME && s.Revocation == nil && !s.held }

// lastBatch returns the last batch of the request's lifetime.
func (r *run) lastBatch(s *site) uint64 {
	if s.held {
		return r.heldStamp(max(r.open, r.policy.OpenBatch(r.time()))) + 1
	}
	return s.Batch + r.newest.At(s.Batch).Lifetime - 1
}

// proofOf returns a simulated owner's proof.
func proofOf(id request.ID) []byte { return fmt.Appendf(nil, "%x", id[len(id)-4:]) }

func (r *run) newRequest(method request.Method, key []byte) *request.Request {
	return &request.Request{
		Batch: r.policy.OpenBatch(r.time()), Method: method, Account: r.keys[0], Key: key,
		Names: []string{fmt.Sprintf("site%d.test", len(r.sites))},
	}
}

// addSite adds a good request.
func (r *run) addSite(q *request.Request) *site {
	s := &site{Request: q, id: q.ID(r.policy), answers: r.everyone, good: true}
	s.order, q.Proof = s, proofOf(s.id)
	r.sites, r.byID[s.id] = append(r.sites, s), s
	return s
}

// planRequests has owners come in a trickle, or so often that nearly every tick has a slice.
func (r *run) planRequests() {
	count := 4 + r.IntN(24)
	if r.busy {
		count = int(3 * r.storm / (2 * time.Second))
	}
	for range count {
		r.during(func() {
			for range pick(r, 1, 1, 1, 2, 5) {
				r.order()
			}
		})
	}
}

func (r *run) anyKey() []byte {
	if r.Revoke && !r.OneIn(4) {
		return pick(r, r.keys[2:]...)
	}
	return r.keys[0]
}

// order has one owner ask for a certificate.
func (r *run) order() {
	if r.OneIn(3) {
		r.withSubscriber(func(h *subscriber) {
			if door := r.anyDoor(); door != nil && !r.ended {
				door.place(h, r.anyKey(), pick(r, 1, 1, 2, 3), r.planVisits)
			}
		})
		return
	}
	s := r.addSite(r.newRequest(pick(r, request.HTTP01, request.HTTP01, request.ACME), r.anyKey()))
	r.drawSite(s)
	members := r.newest.Members()
	if s.isOrder() {
		s.door = r.anyOf(members)
		r.take(s, s.door)
		return
	}
	r.hijack(s)
	r.take(s, r.anyOf(members))
	for range pick(r, 0, 0, 1, 2, 4) {
		r.after(r.MostlyShort(pick(r, 300*time.Millisecond, r.storm)), func() {
			if !r.ended {
				r.take(s, r.anyOf(members))
			}
		})
	}
}

// drawSite decides what operators find. A bare quorum is common, so that short entries are.
func (r *run) drawSite(s *site) {
	if r.calm || r.ended {
		return
	}
	f := r.policy.Faults()
	s.slowUntil = r.now + r.MostlyShort(12*time.Second)
	switch r.IntN(16) {
	case 0, 1, 2, 3:
		s.slow = r.Some(r.everyone, f)
	case 4:
		s.aged = r.subset()
	case 5, 6: // It may still have a quorum, with or without the liars.
		s.answers &^= r.Some(r.honest(), 1+r.IntN(f+1))
		s.refuses = r.subset() &^ s.answers
	case 7:
		s.answers, s.refuses = 0, r.everyone
	case 8:
		s.flaw = pick(r, forbiddenKey, endedAccount, forgedProof)
	}
	if s.flaw == forgedProof {
		s.Proof = []byte("forged")
	}
	s.good = s.flaw == noFlaw && r.healed&^s.answers == 0
}

// visit has every running operator check a site, and returns those that say they have passed it.
func (r *run) visit(s *site) (passers policy.Set) {
	for _, p := range r.processes {
		checked, passed := p.passes[s.order]
		now, early := p.clock().Unix(), r.now < s.slowUntil
		due := !passed || now-checked > int64(passRenewal/time.Second)
		if due && p.life != nil && s.answers.Has(p.number) && (!early || !s.slow.Has(p.number)) {
			if early && s.aged.Has(p.number) {
				now -= int64(maxCheckAge / time.Second)
			}
			p.pass(s, now)
			passed = true
		}
		if passed || p.liar != nil && p.life != nil && p.liar.claimsPasses {
			passers = passers.With(p.number)
		}
	}
	return passers
}

func (p *process) pass(s *site, checked int64) {
	p.passes[s.order], s.order.passed[p.number] = checked, max(checked, s.order.passed[p.number])
}

const (
	// maxCheckAge is what the Baseline Requirements allow from a CAA lookup to issuance.
	maxCheckAge = 8 * time.Hour
	passRenewal = 7 * time.Hour
)
