package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// revoking is the part of a run in which certificates are taken back. Its operators
// know as little as a verdict may rest on, so that the tally must do the rest.
type revoking struct {
	revokes      bool
	windowLength int

	keys    int                           // that sites share, in use so far
	targets map[*site]*site               // by revocation
	lists   map[mtc.Hash]*revocation.List // that anyone has staged
	revoked *revocation.List              // all that is published
	listed  map[mtc.Hash]uint64           // the first batch that has each key
}

// RunRevocations is [Run] with owners, strangers and operators who revoke certificates
// as soon as they are issued.
func RunRevocations(seed uint64, trace io.Writer) Result {
	r := newRun(seed, trace)
	r.revoking = revoking{
		revokes: true, windowLength: 64, targets: map[*site]*site{}, lists: map[mtc.Hash]*revocation.List{}, listed: map[mtc.Hash]uint64{},
	}
	r.drawPlan()
	r.storm += 2 * r.policy.Period
	return r.play(func() {
		r.splitTwins()
		for range 6 + r.rand.IntN(12) {
			r.after(r.upTo(r.storm), r.orderSharingKey)
		}
		r.planFaults()
	})
}

// orderSharingKey often leaves a bare quorum to validate at first, so that second entries are common.
func (r *run) orderSharingKey() {
	if r.ended {
		return
	}
	if r.oneIn(3) {
		r.keys++
	}
	q := r.newRequest(fmt.Sprintf("site%d.test", len(r.sites)))
	q.Key = bytes.Clone(r.key)
	q.Key[len(q.Key)-1] = byte(1 + r.rand.IntN(r.keys+1))
	q.Proof = proofOf(q.ID(r.policy))
	s := r.addSite(q)
	s.good = false // Its key may be listed.
	s.flaky = r.some(r.everyone, r.policy.Faults())
	r.submit([]*site{s})
}

// revoke asks for the revocation of a request's entries so far.
func (r *run) revoke(target *site) {
	var ranges []revocation.Range
	for _, e := range target.entries {
		ranges = append(ranges, revocation.One(e.index))
	}
	q := &request.Request{
		Batch: r.policy.OpenBatch(r.time()), Method: request.Signature, Account: r.key, Key: target.Key, Names: target.Names,
		Revocation: &request.Revocation{List: revocation.New(ranges, nil), Origin: target.id},
	}
	switch r.rand.IntN(4) {
	case 0:
		q.Account, q.Revocation.List = target.Key, revocation.New(ranges, []mtc.Hash{sha256.Sum256(target.Key)})
	case 1:
		q.Method = request.HTTP01
	case 2:
		if target.entries[len(ranges)-1].batch+1 >= q.Batch { // For an older one the tally needs the operators' sweep.
			q = &request.Request{Batch: q.Batch, Method: request.Approval, Revocation: &request.Revocation{List: q.Revocation.List}}
		}
	}
	id := q.ID(r.policy)
	if q.Proof = proofOf(id); r.byID[id] != nil {
		return
	}
	s := r.addSite(q)
	r.targets[s], s.good = target, r.batch(target.settled).window.Format == window.Format2
	if r.oneIn(4) { // a stranger, for whom only liars speak
		s.good, s.answers = false, 0
	}
	r.submit([]*site{s})
}

// lacksLists reports whether the operator must wait before it can give a verdict.
func (w world) lacksLists(c *node.Check) bool {
	return w.run.revokes && min(w.node.Health().Published, w.run.audited) < tally.FirstUnseen(c.ID)
}

// judge turns the verdicts of a check into a no, if an old list calls for that.
func (r *run) judge(c *node.Check, verdicts []request.Verdict) []request.Verdict {
	if !r.revokes {
		return verdicts
	}
	unseen, s := tally.FirstUnseen(c.ID), r.siteOf(c.ID)
	if target := r.targets[s]; target != nil {
		if !slices.ContainsFunc(target.entries, func(e entry) bool { return e.batch < unseen && !s.Revocation.List.HasIndex(e.index) }) {
			return verdicts
		}
		s.good = false
	} else if batch, ok := r.listed[sha256.Sum256(c.Request.Key)]; !ok || batch >= unseen {
		return verdicts
	}
	return []request.Verdict{{Problem: request.BadPublicKey, Final: true}}
}

func (r *run) noteList(list *revocation.List) {
	if r.revokes {
		r.lists[list.Hash()] = list
	}
}

// auditRevocations checks a batch's list against what was asked for and granted.
func (r *run) auditRevocations(b *batch) {
	number := b.window.Number
	hash := b.window.RevocationsOf(number)
	list := r.lists[hash]
	if list.Hash() != hash {
		r.violate("revocation", "window %d names a list that nobody has staged", number)
	}
	if !r.revokes {
		return
	}
	r.revoked = revocation.Merge(r.revoked, list)
	for _, key := range list.Keys() {
		if _, ok := r.listed[key]; !ok {
			r.listed[key] = number
		}
	}
	var due []*revocation.List
	for _, s := range r.sites {
		if s.state == tally.Revoked {
			due = append(due, r.auditGranted(s, number))
		} else if s.Revocation == nil {
			r.followEntries(s, b)
		}
	}
	if !revocation.Merge(due...).Includes(list) {
		r.violate("revocation", "the list of batch %d has more than was granted", number)
	}
}

// auditGranted returns all that a revocation covers by now.
func (r *run) auditGranted(s *site, batch uint64) *revocation.List {
	var ranges []revocation.Range
	for _, e := range r.targets[s].entries {
		ranges = append(ranges, revocation.One(e.index))
	}
	covered := revocation.New(ranges, s.Revocation.List.Keys())
	switch {
	case s.answers == 0:
		r.violate("revocation", "%v is a stranger's, and was granted", s)
	case !r.revoked.Includes(covered):
		r.violate("revocation", "%v was granted in batch %d, and the lists lack some of %v, or its key", s, s.settled, r.targets[s].entries)
	case s.settled == batch:
		r.Counts["revocations by "+s.Method.String()]++
		r.Counts["entries that the tally added to a revocation"] += int(covered.Count() - s.Revocation.List.Count())
	}
	return covered
}

// followEntries checks a request's outcome in a batch, and may plan its revocation.
func (r *run) followEntries(s *site, b *batch) {
	o, ok := b.outcomes.Find(s.id)
	listedIn, listed := r.listed[sha256.Sum256(s.Key)]
	switch {
	case !ok:
	case o.Barred(r.policy.Quorum) && !listed:
		r.violate("revocation", "%v has a quorum and a sound key, and was rejected", s)
	case o.Barred(r.policy.Quorum):
		r.Counts["listed keys that the tally rejected"]++
	case o.State != tally.Included:
	case listed:
		r.violate("revocation", "%v has an entry in batch %d, and its key was listed in %d", s, b.window.Number, listedIn)
	case len(s.entries) == 1 && !bytes.Equal(s.Key, r.key) && !r.ended && !r.oneIn(4):
		r.after(pick(r, r.upTo(time.Second), r.upTo(3*r.policy.Period)), func() { r.revoke(s) })
	}
}
