package slicesim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A ledger is the one true log: each slice as the first operator decided it.
type ledger struct {
	start      *apply.State // slice 0
	firstBatch uint64

	slices   []*slice          // from slice 1
	closings map[uint64]*slice // by batch
	leaves   []mtc.Hash        // of the whole log
	entries  map[uint64]*entry // by index
	listedIn map[mtc.Hash]uint64

	// The rest is of the open batch.
	open     uint64
	openedBy uint64 // the slice that closed the one before
	issued   uint64
	revoked  *revocation.List
}

// A slice is one that has been decided.
type slice struct {
	slicer.Step
	head        *window.Slice
	at          time.Duration // when it was first decided
	publishedAt time.Duration // when an honest operator first published it, or a later one
	signers     policy.Set    // whether or not the signature got anywhere
}

// An entry is one of the log's.
type entry struct {
	site                *site
	bytes               []byte
	record              apply.Record
	slice, batch, index uint64
	door                int
	stamp               uint64
	validators          policy.Set
	revokedIn           uint64 // a slice, or 0
}

func (e *entry) String() string {
	return fmt.Sprintf("{%d in slice %d, from door %d, by %v}", e.index, e.slice, e.door, e.validators)
}

// A fate is what the log has of a request, and what its owner has been told.
type fate struct {
	entries   []*entry
	grantedIn uint64 // a slice, or 0

	rejectedBy *process // an honest door, or nil
	rejectedAt time.Duration
	// sealed is, for an order, the first item that a quorum said yes to.
	sealed *sealedOrder
	// fiveYeses says that a seal has a quorum of yeses for it.
	fiveYeses bool
}

type sealedOrder struct {
	site  *site
	stamp uint64
	at    time.Duration
}

// openLedger begins the log with some batches of format 2.
func (r *run) openLedger(oldBatches int) {
	r.ledger = ledger{start: apply.Found(r.policy), closings: map[uint64]*slice{}, entries: map[uint64]*entry{}, listedIn: map[mtc.Hash]uint64{}}
	var edge mtc.Edge
	var last *window.Window
	for range oldBatches {
		leaves := make([]mtc.Hash, r.IntN(5))
		for i := range leaves {
			leaves[i] = mtc.LeafHash([]byte{byte(len(r.leaves)), byte(i)})
		}
		var batch mtc.Subtree
		edge, batch = window.Format2.AppendBatch(edge, nil, leaves)
		r.padTo(edge.Size - uint64(len(leaves)))
		r.leaves = append(r.leaves, leaves...)
		last = window.Format2.Next(r.policy, last, batch, edge, mtc.Hash{}, mtc.Hash{})
		r.start = apply.After(r.policy, last, edge, 0)
	}
	r.firstBatch = uint64(oldBatches)
	r.open = r.firstBatch
}

func (l *ledger) padTo(size uint64) {
	for uint64(len(l.leaves)) < size {
		l.leaves = append(l.leaves, mtc.NullRoot(0))
	}
}

// slice returns a decided slice, or nil.
func (l *ledger) slice(number uint64) *slice {
	if number == 0 || number > l.last() {
		return nil
	}
	return l.slices[number-1]
}

func (l *ledger) last() uint64 { return uint64(len(l.slices)) }

// state returns the state after the last slice.
func (l *ledger) state() *apply.State {
	if len(l.slices) == 0 {
		return l.start
	}
	return l.slices[len(l.slices)-1].After
}

// auditDecided takes a slice that an operator is about to append. A liar's slicer is honest code too.
func (r *run) auditDecided(p *process, step slicer.Step) {
	head := step.After.Head()
	if s := r.slice(head.Number); s != nil {
		if *head != *s.head {
			r.violate("one head", "operator %d decided another slice %d than the first to do so", p.number, head.Number)
		}
		return
	}
	if head.Number != r.last()+1 {
		r.violate("no gaps", "operator %d decided slice %d after slice %d", p.number, head.Number, r.last())
		return
	}
	r.tracef("slice %d of batch %d is decided by %d: %.8v at %v, %d records, closes %t",
		head.Number, head.Batch, p.number, head.Hash(), r.sinceBegan(head.Time), len(step.Change.Records), head.Closes())
	r.count("slices")
	r.auditPlace(head)
	if r.last() == 0 || r.slice(r.last()).head.Closes() {
		r.padTo(uint64(len(r.leaves)/mtc.BundleSize+1) * mtc.BundleSize)
	}
	s, grown := &slice{Step: step, head: head, at: r.now}, len(r.leaves)
	r.auditRecords(s)
	if grown = len(r.leaves) - grown; head.Size != uint64(len(r.leaves)) || (grown > 0 || head.Closes()) && head.Root != r.root() {
		r.violate("extends", "slice %d has %d entries and the root %.8v, which the log of %d does not", head.Number, head.Size, head.Root, len(r.leaves))
	}
	if r.slices = append(r.slices, s); head.Closes() {
		r.auditClose(s)
	}
}

func (r *run) sinceBegan(unixMilli int64) time.Duration {
	return time.UnixMilli(unixMilli).Sub(r.began)
}

// root hashes the whole log. Most of that is null entries, so it skips them.
func (r *run) root() mtc.Hash {
	var rootOf func(leaves []mtc.Hash) mtc.Hash
	rootOf = func(leaves []mtc.Hash) mtc.Hash {
		height := 0
		for 1<<height < len(leaves) {
			height++
		}
		null := mtc.NullRoot(0)
		switch {
		case height == 0:
			return leaves[0]
		case len(leaves) == 1<<height && !slices.ContainsFunc(leaves, func(h mtc.Hash) bool { return h != null }):
			return mtc.NullRoot(height)
		}
		return mtc.NodeHash(rootOf(leaves[:1<<(height-1)]), rootOf(leaves[1<<(height-1):]))
	}
	return rootOf(r.leaves)
}

// auditPlace checks a new slice's place in the chain and in time.
func (r *run) auditPlace(head *window.Slice) {
	previous, before := mtc.Hash{}, r.policy.Opening(r.open).UnixMilli()
	if w := r.start.Window(); w != nil {
		previous = w.Hash()
	}
	if last := r.slice(r.last()); last != nil {
		previous, before = last.head.Hash(), last.head.Time
		if !r.mayBePublished(last) {
			r.violate("no gaps", "slice %d is decided, and only %v have signed the one before", head.Number, last.signers)
		}
	}
	closes := head.Time >= r.policy.Close(r.open).UnixMilli()
	if !closes {
		before += r.policy.Tick().Milliseconds()
	}
	switch {
	case head.Previous != previous || head.Batch != r.open:
		r.violate("extends", "slice %d, of batch %d, does not follow the last head in batch %d", head.Number, head.Batch, r.open)
	case head.Time < before || closes != head.Closes():
		r.violate("rhythm", "slice %d is at %v, and the earliest is %v", head.Number, r.sinceBegan(head.Time), r.sinceBegan(before))
	case head.InForce != r.newest.At(r.open).RevisionHash():
		r.violate("in force", "slice %d names another policy than that of batch %d", head.Number, r.open)
	}
}

// mayBePublished reports whether the liars could show a quorum's signatures on a slice.
func (r *run) mayBePublished(s *slice) bool {
	return (s.signers | r.liarsIn(s.head.Batch)).Len() >= r.policy.Quorum
}

func (r *run) auditClose(s *slice) {
	w := s.After.Window()
	r.count("closes")
	if w.Number != r.open || w.RevocationsOf(w.Number) != r.revoked.Hash() || w.Size != s.head.Size {
		r.violate("window", "window %d does not have just what the slices of batch %d entered and revoked", w.Number, r.open)
	}
	if last := s.Before.Window(); last != nil && w.Extends(last) != nil {
		r.violate("extends", "window %d: %v", w.Number, w.Extends(last))
	}
	r.closings[w.Number] = s
	r.after(r.policy.Tick()/8, r.hijackAll)
	r.open, r.openedBy, r.issued, r.revoked = r.open+1, s.head.Number, 0, nil
}

// enter adds an entry to the ledger, and checks the promises about it.
func (r *run) enter(s *slice, at *site, record apply.Record, bytes []byte) {
	e := &entry{
		site: at, bytes: bytes, record: record, slice: s.head.Number, batch: r.open, index: uint64(len(r.leaves)),
		door: record.Door, stamp: record.Stamp, validators: record.Validators,
	}
	parsed, err := mtc.ParseEntry(bytes)
	switch {
	case err != nil || record.Index != e.index || policy.Set(parsed.Validators) != e.validators ||
		!slices.Equal(parsed.Names, at.Names) || parsed.KeyHash != sha256.Sum256(at.Key):
		r.violate("entry", "entry %d does not say what %v and its validators did: %v", e.index, at, err)
	case r.barredIn(at) > 0:
		r.violate("revocation", "%v has an entry in slice %d, and was barred in slice %d", at, e.slice, r.barredIn(at))
	case r.open < at.Batch || r.open > r.lastEntryBatch(at):
		r.violate("lifetime", "%v has an entry in batch %d", at, r.open)
	case at.rejectedBy != nil && !r.hasForgotten(at.rejectedAt):
		r.violate("rejected", "%v has an entry, and door %d rejected it at %v", at, at.rejectedBy.number, at.rejectedAt)
	case at.entriesFrom(e.door) >= maxEntriesFromDoor:
		r.violate("entry", "%v has a fourth entry from door %d", at, e.door)
	}
	if at.isOrder() {
		r.auditOrder(at, e)
		r.auditEntered(at.order)
	}
	r.count("entries")
	if at.held {
		r.count("entries for held requests")
	}
	if len(at.entries) > 0 {
		r.count("entries after a request's first")
	}
	r.issued++
	r.leaves, r.entries[e.index], at.entries = append(r.leaves, mtc.LeafHash(bytes)), e, append(at.entries, e)
	if len(at.entries) == 1 {
		r.planRevocation(at)
		r.mayEnd(at)
	}
}

const maxEntriesFromDoor = 3

func (s *site) entriesFrom(door int) (n int) {
	for _, e := range s.entries {
		if e.door == door {
			n++
		}
	}
	return n
}

// auditOrder checks that an order has one first door, one key and one first stamp. Only an operator's
// disk has the last two, and so each lost disk leaves fewer that hold to them.
func (r *run) auditOrder(s *site, e *entry) {
	switch first := s.order.sealed; {
	case e.door != s.door && len(s.entries) == 0:
		r.violate("order", "%v was made at door %d, and has its first entry from %d", s, s.door, e.door)
	case e.batch > e.stamp+1:
		r.violate("order", "%v is stamped %d, and has an entry in batch %d", s, e.stamp, e.batch)
	case (first.site != s || e.stamp < first.stamp || e.stamp > first.stamp && len(s.entries) == 0) && !r.hasForgotten(first.at):
		r.violate("order", "%v has an entry under the stamp %d, after %v was sealed under %d", s, e.stamp, first.site, first.stamp)
	case e.batch > r.lastBatch(s):
		r.count("orders mended after their lifetime")
	case e.batch > first.stamp+1:
		r.count("orders mended after their two batches")
	}
}

// hasForgotten reports whether more than f operators have lied, or lost a disk since a time.
func (r *run) hasForgotten(since time.Duration) bool {
	faulty := r.liars
	for _, p := range r.processes {
		if p.forgotAt > 0 && p.forgotAt >= since {
			faulty = faulty.With(p.number)
		}
	}
	// A newcomer knows nothing from before, either.
	return (faulty | r.newest.Everyone()&^r.policy.Members()).Len() > r.policy.Faults()
}

// grant adds a revocation to the ledger, and checks that it takes back just what it should.
func (r *run) grant(s *slice, at *site, record apply.Record) {
	asked := at.Revocation.List
	var ranges []revocation.Range
	var keys []mtc.Hash
	for named := range asked.Ranges() {
		for index := named.Start; index < named.End; index++ {
			for _, e := range r.entries[index].site.entries {
				ranges = append(ranges, revocation.One(e.index))
				if e.revokedIn == 0 {
					e.revokedIn = s.head.Number
				}
			}
		}
	}
	if at.ByKey() && len(asked.Keys()) > 0 {
		keys = r.formsOf(at.Key)
	}
	due := revocation.Merge(asked, revocation.New(ranges, keys))
	switch {
	case at.grantedIn > 0:
		r.violate("revocation", "%v is granted twice", at)
	case due.Hash() != record.Revoked.Hash():
		r.violate("revocation", "%v takes back %v and %d keys, and should %v and %d", at,
			slices.Collect(record.Revoked.Ranges()), len(record.Revoked.Keys()), slices.Collect(due.Ranges()), len(due.Keys()))
	}
	for _, key := range due.Keys() {
		if r.listedIn[key] == 0 {
			r.count("keys listed")
			r.listedIn[key] = s.head.Number
		}
	}
	r.count("revocations by " + at.Method.String())
	if due.Count() > asked.Count() {
		r.count("revocations that cover an entry which they do not name")
	}
	at.grantedIn, r.revoked = s.head.Number, revocation.Merge(r.revoked, due)
}
