// Package issuance has a front door's one record of each request that is on its way into the log.
//
// A [Table] owns the records. The slicer stores no request, and starts again after a failed write, so the table gives
// each of its lives every open one. It takes the slicer's answers, and is where the doors read how far a request has come.
// None of it is on disk: an order is resumed from its store, and any other request is sent again by its owner.
package issuance

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Slicer has the methods of [slicer.Machine].
type Slicer interface {
	Submit(*request.Request, policy.Set)
	Passed(request.ID, policy.Set)
	Withdraw(request.ID)
}

// A Listener gets each stage of a request once, in order, on a goroutine that it must not block.
// last is the stage that it got before, or zero.
type Listener func(last slicer.Stage, a slicer.Answer)

// A Table is safe for concurrent use.
type Table struct {
	mu       sync.Mutex
	open     map[request.ID]*Record
	rejected map[request.ID]*Record // orders, whose owners may yet ask why
	host     func(func(Slicer))     // nil while the slicer is closed

	// The slicer's loop takes only this lock.
	answersMu sync.Mutex
	answers   []slicer.Answer
	stepped   chan struct{}
}

// A Record is one request. Its table's lock guards it.
type Record struct {
	Names []string // They never change.

	table   *Table
	request *request.Request // until the final answer
	passers policy.Set
	// finalized says that it is an order, and a client's. signer is the account's key that last finalized it, if that was in this run.
	finalized bool
	signer    []byte

	latest    slicer.Answer
	changed   chan struct{} // nil until somebody waits
	listeners []*listener
}

type listener struct {
	news Listener
	told slicer.Stage // Only Deliver touches it.
}

// New returns a table with no slicer.
func New() *Table {
	return &Table{open: map[request.ID]*Record{}, rejected: map[request.ID]*Record{}, stepped: make(chan struct{}, 1)}
}

// Issue has the slicer pursue a request until its final answer, or until all who gave it have withdrawn.
// After withdraw, news may get one more answer.
func (t *Table) Issue(id request.ID, r *request.Request, passers policy.Set, news Listener) (withdraw func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := t.add(id, r)
	l := t.listen(record, news)
	t.submit(record, passers)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		record.listeners = slices.DeleteFunc(slices.Clone(record.listeners), func(other *listener) bool { return other == l })
		if len(record.listeners) == 0 && t.open[id] == record {
			t.end(id)
		}
	}
}

// Finalize is Issue for an order, which is never withdrawn: it may have reached the others, and only the log can say that it got no entry.
// However often a client repeats its call, the order has one listener. begin makes that, with the table's lock held.
// A copy from a newer key of the account takes the place of one that the operators may refuse. signer is nil for a copy from the disk.
func (t *Table) Finalize(id request.ID, r *request.Request, signer []byte, passers policy.Set, begin func() Listener) *Record {
	t.mu.Lock()
	defer t.mu.Unlock()
	if record := t.rejected[id]; record != nil {
		return record
	}
	record := t.add(id, r)
	switch {
	case !record.finalized:
		record.finalized, record.signer = true, signer
		t.listen(record, begin())
	case signer != nil && !bytes.Equal(signer, record.signer):
		record.signer, record.latest.Reasons = signer, nil
		if len(record.listeners) == 1 { // Otherwise an upgrade is settling the copy that an earlier release accepted.
			record.request = r
			t.do(func(c Slicer) { c.Withdraw(id) })
		}
	}
	t.submit(record, passers)
	return record
}

// Passed says that more operators have passed a request.
func (t *Table) Passed(id request.ID, passers policy.Set) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if record := t.open[id]; record != nil && passers&^record.passers != 0 {
		record.passers |= passers
		t.do(func(c Slicer) { c.Passed(id, passers) })
	}
}

// Order returns the record of an order that was finalized in this run, and is open or was rejected. Otherwise it returns nil.
func (t *Table) Order(id request.ID) *Record {
	t.mu.Lock()
	defer t.mu.Unlock()
	if record := t.open[id]; record != nil && record.finalized {
		return record
	}
	return t.rejected[id]
}

// Prune forgets the rejected orders of batches before the given one.
func (t *Table) Prune(oldest uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.rejected, func(id request.ID, _ *Record) bool { return id.Batch() < oldest })
}

// Progress returns how far the request has come, and a channel that is closed when it gets further. The record may be nil.
func (r *Record) Progress() (slicer.Answer, <-chan struct{}) {
	if r == nil {
		return slicer.Answer{}, nil
	}
	r.table.mu.Lock()
	defer r.table.mu.Unlock()
	if r.changed == nil {
		r.changed = make(chan struct{})
	}
	return r.latest, r.changed
}

// Attach gives every open request to a new life of the slicer. With nil, it says that one has ended.
// host runs functions on the slicer, in order, and never blocks.
func (t *Table) Attach(host func(func(Slicer))) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.host = host
	for _, record := range t.open {
		t.submit(record, 0)
	}
	t.Hear(nil)
}

// Hear queues the answers of one of the slicer's steps.
func (t *Table) Hear(answers []slicer.Answer) {
	t.answersMu.Lock()
	t.answers = append(t.answers, answers...)
	t.answersMu.Unlock()
	pace.Wake(t.stepped)
}

// Stepped has a token once the slicer has taken a step, opened or closed. Deliver is then due.
func (t *Table) Stepped() <-chan struct{} { return t.stepped }

// Deliver records the queued answers, and gives them to their listeners with no lock held. It is for one goroutine.
func (t *Table) Deliver() {
	t.answersMu.Lock()
	answers := t.answers
	t.answers = nil
	t.answersMu.Unlock()
	for _, a := range answers {
		listeners, changed := t.note(a)
		for _, l := range listeners {
			if last := l.told; a.Stage.Follows(last) {
				l.told = a.Stage
				l.news(last, a)
			}
		}
		if changed != nil {
			close(changed)
		}
	}
}

// note records an answer, and returns who listens and waits for it.
func (t *Table) note(a slicer.Answer) (_ []*listener, changed chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := t.open[a.ID]
	if record == nil {
		return nil, nil
	}
	// A new life of the slicer begins again, and a new copy of an order may meet new noes.
	if last := record.latest.Stage; a.Stage.Follows(last) || last == slicer.Opposed {
		record.latest, changed, record.changed = a, record.changed, nil
	}
	if a.Stage.Final() {
		t.end(a.ID) // It may have been submitted again since the slicer ended it.
	}
	if a.Stage == slicer.Rejected && record.finalized {
		t.rejected[a.ID] = record
	}
	return record.listeners, changed
}

// The methods below need mu.

func (t *Table) add(id request.ID, r *request.Request) *Record {
	if t.open[id] == nil {
		t.open[id] = &Record{Names: r.Names, table: t, request: r}
	}
	return t.open[id]
}

// listen has a late listener told how far the request has come.
func (t *Table) listen(record *Record, news Listener) *listener {
	l := &listener{news: news}
	if record.listeners = append(record.listeners, l); record.latest.Stage != 0 {
		t.Hear([]slicer.Answer{record.latest})
	}
	return l
}

func (t *Table) submit(record *Record, more policy.Set) {
	record.passers |= more
	r, passers := record.request, record.passers
	t.do(func(c Slicer) { c.Submit(r, passers) })
}

func (t *Table) end(id request.ID) {
	t.open[id].request = nil
	delete(t.open, id)
	t.do(func(c Slicer) { c.Withdraw(id) })
}

func (t *Table) do(f func(Slicer)) {
	if t.host != nil {
		t.host(f)
	}
}
