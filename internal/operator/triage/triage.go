// Package triage remembers how recent requests fared at this operator, so that
// under pressure its front door can refuse first those that are likely to fail.
//
// A grade only orders refusals, and never touches a verdict. So the record may be
// small and a little wrong: it has a fixed size, however much junk comes. It rests
// on this operator's own verdicts alone, which no liar can forge.
package triage

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/request"
)

// A Grade is how likely a request is to pass.
type Grade int

// The grades, worst first.
const (
	Failing Grade = iota // its account, one of its names or its source has been failing
	Unknown
	Passing // one of its account's last three requests passed
)

const (
	// A failure is remembered for one to two spans of this many batches.
	span = 4
	// A source is failing if so many of its last 16 requests did.
	sourceFailures = 14
)

// A Record is safe for concurrent use.
type Record struct {
	seed   maphash.Seed
	passed table // accounts, with the failures that each may still have
	failed table // accounts and names, each with its span

	// senders has the sources of some requests that await a verdict: the high 48
	// bits of the ID's hash, and then the source's place in sources.
	senders [1 << 16]atomic.Uint64
	// sources has the span of a source's last verdict, and then a bit for each of
	// its last 16 that is set for a failure.
	sources [1 << 16]atomic.Uint32
}

// New returns an empty record. It has room for 8 million accounts that pass.
func New() *Record {
	return &Record{seed: maphash.MakeSeed(), passed: make(table, 1<<21), failed: make(table, 1<<18)}
}

// Grade grades a request that comes while a batch is open. An account that passes
// outweighs all else, since others can ask for its names or share its address.
func (t *Record) Grade(open uint64, from source.Source, account []byte, names []string) Grade {
	who := maphash.Bytes(t.seed, account)
	if t.passed.has(who) {
		return Passing
	}
	if t.hasFailed(who, open) || bits.OnesCount16(lastVerdicts(t.sources[t.place(from)].Load(), open)) >= sourceFailures {
		return Failing
	}
	for _, name := range names {
		if t.hasFailed(maphash.String(t.seed, name), open) {
			return Failing
		}
	}
	return Unknown
}

// Sent notes where a request came from.
func (t *Record) Sent(id request.ID, from source.Source) {
	h := maphash.Comparable(t.seed, id)
	t.senders[uint16(h)].Store(h>>16<<16 | uint64(t.place(from)))
}

// Note takes this operator's first verdict on a request, and a later yes.
func (t *Record) Note(open uint64, id request.ID, account []byte, names []string, v request.Verdict) {
	if v.Problem == request.ServerInternal {
		return
	}
	t.noteSource(open, id, v)
	who := maphash.Bytes(t.seed, account)
	if v.Yes() {
		t.passed.add(who, maxCount)
		t.failed.add(t.dated(who, open), -maxCount)
		t.failed.add(t.dated(who, open-span), -maxCount)
		return
	}
	// A large provider always has a few sites that fail, and they are slow to show it.
	if t.passed.add(who, -1) == 0 {
		t.failed.add(t.dated(who, open), 1)
	}
	// Anyone can get a wrong answer from another's name, but not make it stop answering.
	if (v.Problem == request.Connection || v.Problem == request.DNS) && !v.Final && int(v.Name) < len(names) {
		t.failed.add(t.dated(maphash.String(t.seed, names[v.Name]), open), 1)
	}
}

func (t *Record) noteSource(open uint64, id request.ID, v request.Verdict) {
	h := maphash.Comparable(t.seed, id)
	slot := &t.senders[uint16(h)]
	sender := slot.Load()
	if sender>>16 != h>>16 || !slot.CompareAndSwap(sender, 0) {
		return
	}
	history := &t.sources[uint16(sender)]
	last := lastVerdicts(history.Load(), open) << 1
	if !v.Yes() {
		last |= 1
	}
	history.Store(uint32(open/span)<<16 | uint32(last)) // a race loses one verdict
}

func lastVerdicts(history uint32, open uint64) uint16 {
	if uint16(open/span)-uint16(history>>16) > 1 {
		return 0
	}
	return uint16(history)
}

func (t *Record) place(from source.Source) uint16 { return uint16(maphash.Comparable(t.seed, from)) }

func (t *Record) hasFailed(key, open uint64) bool {
	return t.failed.has(t.dated(key, open)) || t.failed.has(t.dated(key, open-span))
}

// dated makes a key another in each span, so that old failures need no sweeping.
func (t *Record) dated(key, batch uint64) uint64 {
	return maphash.Comparable(t.seed, [2]uint64{key, batch / span})
}
