package sim

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// owners are the clients, and the truth about their sites.
type owners struct {
	key     []byte
	sites   []*site
	byID    map[request.ID]*site
	parcels map[mtc.Hash][]*site // that they have offered
}

func newOwners() owners {
	key, _ := x509.MarshalPKIXPublicKey(ed25519.PublicKey(make([]byte, ed25519.PublicKeySize))) // It knows Ed25519.
	return owners{key: key, byID: map[request.ID]*site{}, parcels: map[mtc.Hash][]*site{}}
}

// A site is one request, with what its challenge shows to each operator.
type site struct {
	*request.Request
	id   request.ID
	made time.Duration

	answers   policy.Set    // are shown the right response
	flaky     policy.Set    // time out at first
	busyUntil time.Duration // and on each retry before then
	silent    policy.Set    // always time out
	forbidden bool          // by its CAA records
	good      bool          // all are shown the right response, in time for their retries

	saidYes, saidNo policy.Set
	checked         [maxOperators + 1]int64  // when each operator last found that CAA allows it
	saidIn          [maxOperators + 1]uint64 // the last lane in which each operator said yes
	signedYes       policy.Set               // in any record that has reached an operator
	oldestYes       int64                    // the date of those
	receipted       bool                     // a front door has its receipt
	shown           bool                     // an honest one would give that to the owner
	fate
	slowness
}

func (s *site) String() string { return fmt.Sprintf("request %.16v", s.id) }

func (s *site) verdicts(operator int, caaOnly bool) (verdicts []request.Verdict) {
	switch {
	case s.forbidden:
		return []request.Verdict{{Problem: request.CAA, Final: true}}
	case caaOnly:
		return []request.Verdict{{}}
	}
	if (s.flaky | s.silent).Has(operator) {
		verdicts = append(verdicts, request.Verdict{Problem: request.Connection, Detail: "timed out"})
	}
	switch {
	case s.silent.Has(operator):
		return verdicts
	case s.answers.Has(operator):
		return append(verdicts, request.Verdict{})
	}
	return append(verdicts, request.Verdict{Problem: request.Unauthorized, Final: true, Detail: "404"})
}

func (s *site) isBusy(operator int, now time.Duration) bool {
	return s.flaky.Has(operator) && now < s.busyUntil
}

func (s *site) visit(operator int, v request.Verdict) {
	if v.Yes() {
		s.saidYes = s.saidYes.With(operator)
	} else {
		s.saidNo = s.saidNo.With(operator)
	}
}

// siteOf returns a request's site. One that no owner made answers nobody.
func (o *owners) siteOf(id request.ID) *site {
	if s := o.byID[id]; s != nil {
		return s
	}
	return &site{}
}

func (r *run) newRequest(name string) *request.Request {
	q := &request.Request{Batch: r.policy.OpenBatch(r.time()), Method: request.HTTP01, Account: r.key, Key: r.key, Names: []string{name}}
	q.Proof = proofOf(q.ID(r.policy))
	return q
}

func (r *run) newSite() *site {
	return r.addSite(r.newRequest(fmt.Sprintf("site%d.test", len(r.sites))))
}

func (r *run) addSite(q *request.Request) *site {
	s := &site{Request: q, made: r.now, answers: r.everyone, good: true}
	s.id = s.ID(r.policy)
	r.sites, r.byID[s.id] = append(r.sites, s), s
	return s
}

// planRequests spreads a few orders over the storm, half of them about a close.
func (r *run) planRequests() {
	period := r.policy.Period
	for range 1 + r.rand.IntN(10) {
		at := r.upTo(r.storm)
		if r.oneIn(2) {
			at = max(at.Truncate(period), period) - r.mostlyShort(period/3)
		}
		r.after(min(at, r.storm), r.order)
	}
}

func (r *run) order() {
	if r.ended {
		return
	}
	sites := make([]*site, 1+r.rand.IntN(3))
	for i := range sites {
		s := r.newSite()
		if sites[i] = s; r.oneIn(3) {
			s.good, s.answers = false, pick(r, 0, r.subset(), s.answers&^r.few(), s.answers)
			s.flaky, s.silent = r.subset(), r.few()
		}
	}
	r.submit(sites)
	if r.oneIn(3) { // again, as after a lost answer, and in other company
		again := []*site{pick(r, sites...), pick(r, r.sites...)}
		r.after(r.mostlyShort(3*r.policy.Period), func() { r.offer(pick(r, r.processes...), slices.Compact(again)) })
	}
}

// submit tries one front door after another, until the requests have a receipt
// or are too old.
func (r *run) submit(sites []*site) {
	if !sites[0].receipted && !sites[0].Expired(r.newest, r.policy.OpenBatch(r.time())) {
		r.offer(pick(r, r.processes...), sites)
		r.after(r.between(300*time.Millisecond, 2*time.Second), func() { r.submit(sites) })
	}
}

func (r *run) offer(door *process, sites []*site) {
	l := door.life
	if l == nil {
		return
	}
	requests := make([]*request.Request, len(sites))
	for i, s := range sites {
		requests[i] = s.Request
	}
	m := door.pack(door.number, door.clock(), requests)
	parcel := m.Body.(*message.Unpacked).Name
	r.parcels[parcel] = sites
	l.post(func() {
		if l.node.Offer(m) != nil {
			r.Counts["refusals"]++
		}
	})
}

func (p *process) pack(sender int, stamp time.Time, requests []*request.Request) *message.Message {
	body, _ := lane.Pack(sender, p.run.policy.OpenBatch(p.clock()), stamp, requests)
	m, err := message.Parse(p.run.newest, message.Join(message.Parcel, body))
	if err != nil {
		panic(err)
	}
	return m
}

func (r *run) receipt(door *process, parcel mtc.Hash, holds []request.Hold) {
	var holders policy.Set
	for _, h := range holds {
		if h.Batch == holds[0].Batch && slices.Contains(h.Parcels, parcel) && (verifier{}).Signed(r.newest.At(h.Batch), h.Operator, h.Message(r.newest), h.Signature) {
			holders = holders.With(h.Operator)
		}
	}
	if holders.Len() < r.policy.Quorum {
		r.violate("P4 receipt", "operator %d gave a receipt with good holds from %v only", door.number, holders)
	}
	for _, s := range r.parcels[parcel] {
		r.tracef("%v has a receipt for batch %d", s, holds[0].Batch)
		r.Counts["receipts"]++
		s.receipted = true
		door.life.withheld = append(door.life.withheld, s)
		r.promise(s, holds[0].Batch)
		for range 2 {
			r.after(r.mostlyShort(2*r.policy.Period), func() { r.lookUp(pick(r, r.processes...), s) })
		}
	}
}

// releaseReceipts gives owners their receipts by the rule of an operator's desk.
func (l *life) releaseReceipts() {
	r := l.run
	if r.now < l.lookedAt+100*time.Millisecond {
		return
	}
	l.lookedAt = r.now
	l.withheld = slices.DeleteFunc(l.withheld, func(s *site) bool {
		switch l.node.Backing(s.id) {
		case node.Decided:
			s.shown = true
			r.Counts["receipts shown"]++
			r.auditShown(s)
		case node.Lapsed:
			r.Counts["owners told to make a new request"]++
		default:
			return false
		}
		return true
	})
}

// A lookup is an owner's question that waits for a barrier, as in the operator.
type lookup struct {
	site    *site
	barrier uint64
}

// lookUp asks about a request that has a receipt, as soon as the operator answers.
func (r *run) lookUp(p *process, s *site) {
	switch l := p.life; {
	case !p.honest() || r.stopped.Has(p.number):
	case l == nil || l.node.Summary().Recovering:
		r.after(200*time.Millisecond, func() { r.lookUp(p, s) })
	case !l.knows(s):
		r.Counts["look-ups that waited for peers"]++
		l.lookups = append(l.lookups, lookup{s, l.node.Barrier()})
	}
}

// knows reports whether the operator would answer anything but "unknown".
func (l *life) knows(s *site) bool {
	history := l.node.Summary().Outcomes
	_, pending := l.node.Pending(s.id)
	return pending || history.Has(s.id) || len(history) > 0 && s.Batch < history[0].Batch
}

func (l *life) answerLookups() {
	l.lookups = slices.DeleteFunc(l.lookups, func(q lookup) bool {
		answered := l.node.Summary().Confirmed >= q.barrier
		if answered && !l.knows(q.site) {
			l.run.violate("P4 unknown", "operator %d calls %v unknown, which has a receipt", l.number, q.site)
		}
		return answered
	})
}
