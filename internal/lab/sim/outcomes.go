package sim

import (
	"bytes"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A fate is what has been promised to a request, and published about it.
type fate struct {
	promised bool
	dueBy    uint64 // the batch after that of its earliest receipt

	state   tally.State
	settled uint64 // the batch of its first final outcome
	entries []entry

	wronged bool // it is good, and was held and rejected with no excuse
}

type entry struct {
	batch      uint64
	validators policy.Set
	index      uint64
}

func (r *run) promise(s *site, batch uint64) {
	if !s.promised || batch+1 < s.dueBy {
		s.promised, s.dueBy = true, batch+1
	}
	r.auditPromise(s)
}

func (r *run) auditPromise(s *site) {
	if s.promised && s.dueBy < r.audited && (s.state == tally.Waiting || s.settled > s.dueBy) {
		r.violate("P4 settled", "%v has a receipt for batch %d, and no outcome by batch %d", s, s.dueBy-1, s.dueBy)
	}
}

// auditOutcomes checks the lists from which an honest operator answers owners.
func (r *run) auditOutcomes(l *life) {
	history := l.node.Summary().Outcomes
	if history.Last() == l.audited {
		return
	}
	l.audited = history.Last()
	for _, list := range history {
		list, b := l.whole(list), r.batch(list.Batch)
		switch {
		case b.window == nil || list.Name != b.window.Outcomes:
			r.violate("P4 same outcome", "operator %d has outcomes for batch %d that are not the signed ones", l.number, list.Batch)
		case list.Batch > r.audited:
			r.violate("P3 no gaps", "no honest operator has had the outcomes of batch %d", r.audited)
		case list.Batch == r.audited:
			r.audited, b.outcomes = r.audited+1, list
			r.auditList(b)
		}
	}
}

// auditList also works out the batch's entries from the owners' own requests.
func (r *run) auditList(b *batch) {
	if r.Counts["batches"]++; (b.outcomes.Reporters & r.newest.At(b.window.Number).Members()).Len() < r.policy.Quorum {
		r.violate("P4 cut", "batch %d was made from the reports of %v only", b.window.Number, b.outcomes.Reporters)
	}
	number, entries := b.window.Number, map[uint64][]byte{}
	for _, s := range r.sites {
		if o, ok := b.outcomes.Find(s.id); ok {
			r.tracef("batch %d of %v: %v is in state %d, yes %v, no %v", number, b.outcomes.Reporters, s, o.State, o.Yes, o.No)
			r.auditVerdicts(s, o)
			r.auditTenure(s, b.outcomes, o)
			r.auditAge(s, b.outcomes, o)
			r.auditFate(s, b.outcomes, o)
			if o.State == tally.Included {
				subject, _ := mtc.AppendSubject(nil, s.Key, s.Names) // It has been in a parcel.
				entries[o.Entry] = r.policy.Template(number).AppendEntry(nil, subject, uint64(o.Yes))
			}
		}
		r.auditPromise(s)
	}
	r.auditEntries(b, entries)
	r.auditRevocations(b)
}

func (r *run) auditVerdicts(s *site, o tally.Outcome) {
	// Once a quorum has passed a revocation, others may stand in for yeses that have grown too old.
	adopted := s.Revocation != nil && (s.saidYes|s.signedYes&r.liars).Len() >= r.policy.Quorum &&
		r.time().Sub(time.Unix(s.oldestYes, 0)) > tally.MaxAge-time.Hour
	if unearned := o.Yes & r.honest() &^ s.saidYes; unearned != 0 && !adopted {
		r.violate("P1 validated", "%v names %v, whose checks did not pass", s, unearned)
	}
	if (o.State == tally.Included || o.State == tally.Revoked) && o.Yes.Len() < r.policy.Quorum {
		r.violate("P1 validated", "%v is included on the word of %v only", s, o.Yes)
	}
	for _, no := range o.No {
		if r.honest().Has(no.Operator) && !s.saidNo.Has(no.Operator) {
			r.violate("P4 reasons", "%v has a no that operator %d never gave", s, no.Operator)
		}
	}
}

func (r *run) auditFate(s *site, list *tally.List, o tally.Outcome) {
	again := s.state == tally.Included && o.State == tally.Included && list.Batch <= tally.LastBatch(r.newest, s.id)
	switch {
	case s.state == tally.Included && o.Stranded():
		r.Counts["stranded entries"]++
	case again && o.Yes&^s.entries[len(s.entries)-1].validators != 0:
		r.Counts["entered again"]++
	case s.state != tally.Waiting:
		r.violate("P4 final", "%v was settled in batch %d, and has another outcome in %d", s, s.settled, list.Batch)
	default:
		s.state, s.settled = o.State, list.Batch
	}
	switch o.State {
	case tally.Included:
		r.Counts["entries"]++
		s.entries = append(s.entries, entry{list.Batch, o.Yes, r.batch(list.Batch).window.Head().Start + o.Entry})
	case tally.Rejected:
		r.Counts["rejections"]++
		if s.good && r.outlastsPatience(s, o.Yes) {
			r.Counts["good requests whose checks outlast the patience"]++
			s.good = false // No certificate is owed.
		}
		s.wronged = s.good && s.promised && !r.excuses(s, list)
		if s.wronged && !r.checksFail {
			r.violate("P4 good request", "%v is rejected by the cut of %v, with yes from %v", s, list.Reporters, o.Yes)
		}
		r.auditShown(s)
	}
}

// auditShown checks that no good request is both rejected and given its receipt, in either order.
func (r *run) auditShown(s *site) {
	if s.wronged && s.shown {
		r.violate("P4 backed receipt", "%v is good, has been given its receipt, and is rejected", s)
	}
}

// auditEntries checks that the signed head and the bundles that would be served
// both have exactly the given entries.
func (r *run) auditEntries(b *batch, entries map[uint64][]byte) {
	head, _ := b.window.Batch(b.window.Number)
	leaves := make([]mtc.Hash, len(entries))
	for i := range leaves {
		leaves[i] = mtc.LeafHash(entries[uint64(i)])
	}
	if head.Size() != uint64(len(entries)) || head.Hash != mtc.Root(leaves) {
		r.violate("P1 no forgery", "batch %d has %d entries, which are not the %d that owners asked for", b.window.Number, head.Size(), len(entries))
	}
	var decoder bundle.Decoder
	var served uint64
	for _, one := range b.bundles[b.window.Hash()] {
		contents, err := decoder.Decode(one.Data)
		if err != nil {
			break
		}
		for _, e := range contents.Entries {
			if bytes.Equal(e, entries[served]) {
				served++
			}
		}
	}
	if served != head.Size() {
		r.violate("P5 checkable", "the log would serve %d of batch %d's %d entries", served, b.window.Number, head.Size())
	}
}

// usable reports whether a request has a certificate that verifies: a quorum of
// an entry's validators have signed a published window that lists it.
func (r *run) usable(s *site) bool {
	for _, e := range s.entries {
		var signers policy.Set
		for later := range uint64(r.policy.WindowLength) {
			signers |= r.batch(e.batch + later).served
		}
		if (e.validators & signers).Len() >= r.policy.Quorum {
			return true
		}
	}
	return s.state == tally.Revoked
}
