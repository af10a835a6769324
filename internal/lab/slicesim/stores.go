package slicesim

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// stores are what is on a process's disk beside the write-ahead log. The auditor has checked
// each slice against its ledger before anyone appends it, so a store need only know how much of that it has.
type stores struct {
	logged  uint64                    // the last slice whose entries are in the public log
	windows map[uint64]*window.Signed // that it has published
	served  uint64                    // the first batch that it has not
	chain   *window.Chain             // or nil
	// signedSize and signedBatches are how far each operator's signatures in the log reach:
	// on any head, and on windows.
	signedSize, signedBatches reach
	// The log syncs signatures on ordinary slices only with the next window. syncedSize is what a crash
	// leaves of signedSize, and writtenSize is what the write-ahead log has.
	syncedSize, writtenSize reach

	indexed  uint64      // the last slice that the origins have
	followed uint64      // the slice to which they last leapt
	gaps     [][2]uint64 // the first and last slice that each leap passed over
	gap      apply.Gap   // what they have yet to copy of that. No batch expires here.
	horizon  uint64      // the first batch for which they keep those

	endings *endingtest.Store

	statement pledge.Statement // the last that it has kept

	noted   uint64                   // the last slice that the write-ahead log has as decided
	changes map[uint64]*apply.Change // that it has been given, by slice
	pruned  uint64                   // the first that it must keep

	passes          map[*site]int64 // by order: when this operator passed it, in Unix seconds
	orders          ordertest.Orders
	versions        map[mtc.Hash][][]byte // of each order, from which a start reads it
	commits         order.Commits
	accounts        *ordertest.Accounts
	files, unsynced map[*site]file // by order
}

// A reach has a size, or a number of batches, for each operator.
type reach [maxOperators + 1]uint64

func (r *run) emptyStores() stores {
	return stores{
		endings: new(endingtest.Store),
		windows: map[uint64]*window.Signed{}, served: r.firstBatch, orders: ordertest.Orders{}, changes: map[uint64]*apply.Change{},
		versions: map[mtc.Hash][][]byte{}, accounts: new(ordertest.Accounts),
		passes: map[*site]int64{}, files: map[*site]file{}, unsynced: map[*site]file{},
	}
}

func (s stores) clone() stores {
	s.endings = s.endings.Clone()
	s.signedSize, s.orders, s.changes = s.syncedSize, maps.Clone(s.orders), maps.Clone(s.changes)
	s.versions, s.accounts = maps.Clone(s.versions), s.accounts.Clone()
	s.windows, s.passes, s.files, s.unsynced = maps.Clone(s.windows), maps.Clone(s.passes), maps.Clone(s.files), map[*site]file{}
	return s
}

// withoutLog returns the stores of a process that has lost only its write-ahead log.
func (s stores) withoutLog() stores {
	s.noted, s.pruned, s.writtenSize, s.changes = 0, 0, reach{}, map[uint64]*apply.Change{}
	return s.clone()
}

// write changes a store, and syncs it. A write that fails may have taken effect.
func (j *job) write(at moment, change func()) (err error) {
	if !j.alive() {
		return simdisk.ErrPowerCut
	}
	if j.reach(at); !j.alive() {
		return simdisk.ErrPowerCut
	}
	if j.failStore {
		j.failStore, err = false, fmt.Errorf("store: %w", syscall.EIO)
	}
	if err == nil || j.run.OneIn(2) {
		change()
	}
	j.took += j.syncTakes()
	return err
}

// extend moves a store's last slice on by one, unless it has that one.
func (j *job) extend(store string, last *uint64, slice uint64) {
	if slice > *last+1 && j.honest() {
		j.run.violate("no gaps", "operator %d adds slice %d to its %s, after slice %d", j.number, slice, store, *last)
	}
	*last = max(*last, slice)
}

// A publicLog is a [slicedriver.Log].
type publicLog struct{ *job }

func (l publicLog) Append(steps []slicer.Step) error {
	return l.write(appending, func() {
		for _, step := range steps {
			l.extend("log", &l.logged, step.Change.Number)
			if step.Change.Batch > l.served && l.honest() {
				l.run.violate("no gaps", "operator %d appends to batch %d, and has not published batch %d", l.number, step.Change.Batch, l.served)
			}
		}
	})
}

func (l publicLog) Close(w *window.Window, _ mtc.Edge, _ *revocation.List) error {
	return l.write(appending, func() { l.extend("log", &l.logged, w.Closing.Number) })
}

func (l publicLog) Cosign(s *window.SignedSlice) error {
	if !s.Closes() {
		defer func(took time.Duration) { l.took = took }(l.took)
	}
	return l.write(publishing, func() {
		l.run.auditPublish(l.process, s)
		l.keepSignatures(s)
		if w := l.windows[s.Batch]; s.Closes() && w != nil {
			l.windows[s.Batch] = w.Merge(s.Signatures...)
		}
	})
}

func (l publicLog) Publish(w *window.Signed) error {
	return l.write(publishing, func() {
		l.run.auditPublish(l.process, w.SignedSlice())
		if w.Number > l.served && l.honest() {
			l.run.violate("no gaps", "operator %d publishes window %d before window %d", l.number, w.Number, l.served)
		}
		l.keepWindow(w)
		if named := l.run.newest.At(w.Number + policy.Delay); l.chain.Len() < named.Revision() && l.honest() {
			l.run.violate("checkable", "operator %d publishes window %d without the proof of amendment %d", l.number, w.Number, named.Revision())
		}
	})
}

func (p *process) keepWindow(w *window.Signed) {
	p.keepSignatures(w.SignedSlice())
	if chain := w.Chain(p.run.policy); p.chain == nil || chain.Len() > p.chain.Len() {
		p.chain = chain
		p.run.noteChain(p)
	}
	if old := p.windows[w.Number]; old != nil {
		w = old.Merge(w.Signatures...)
	}
	p.windows[w.Number], p.served = w, max(p.served, w.Number+1)
}

func (p *process) keepSignatures(s *window.SignedSlice) {
	for _, signature := range s.Signatures {
		if s.Closes() {
			p.signedBatches[signature.Operator] = max(p.signedBatches[signature.Operator], s.Batch+1)
		}
	}
	if p.run.extendSizes(&p.signedSize, s); s.Closes() {
		p.syncedSize = p.signedSize
	}
}

func (r *run) extendSizes(sizes *reach, s *window.SignedSlice) {
	if s.Closes() || r.newest.At(s.Batch).Instant {
		for operator := range s.Signers().All() {
			sizes[operator] = max(sizes[operator], s.Size)
		}
	}
}

// signersOf returns the operators whose signatures cover an entry: those in the log's windows, and of the given sizes.
func (p *process) signersOf(e *entry, sizes reach) (signers policy.Set) {
	instant := p.run.newest.At(e.batch).Instant
	for operator := range e.validators.All() {
		if p.signedBatches[operator] > e.batch || instant && sizes[operator] > e.index {
			signers = signers.With(operator)
		}
	}
	return signers
}

func (l publicLog) Window(batch uint64) (*window.Signed, error) { return l.windows[batch], nil }

func (l publicLog) Follow(w *window.Signed) error {
	source := l.run.sourceOf(w.Number, l.number)
	return l.write(appending, func() {
		l.run.count("logs copied from a peer")
		for batch := l.served; batch < w.Number; batch++ {
			l.keepWindow(source.windows[batch])
		}
		l.logged = max(l.logged, w.Closing.Number)
		l.takeCosignatures(w.Size)
		l.run.auditPublish(l.process, w.SignedSlice())
		l.keepWindow(w)
	})
}

// takeCosignatures copies the signatures on slices that the peers' public logs have, as far as a size.
func (p *process) takeCosignatures(size uint64) {
	for _, source := range p.run.processes {
		for operator, signed := range source.signedSize {
			if source.honest() && source.life != nil {
				p.signedSize[operator] = max(p.signedSize[operator], min(signed, size))
			}
		}
	}
}

// sourceOf returns a running, honest peer that has published a batch, or nil.
func (r *run) sourceOf(batch uint64, self int) *process {
	for _, p := range r.processes {
		if p.number != self && p.honest() && p.life != nil && p.served > batch {
			return p
		}
	}
	return nil
}

// origins are a [slicedriver.Origins] that keeps no more than it must.
type origins struct{ *job }

func (o origins) Append(steps []slicer.Step, horizon uint64) error {
	return o.write(indexing, func() {
		for _, step := range steps {
			o.extend("origins", &o.indexed, step.Change.Number)
		}
		o.horizon = max(o.horizon, horizon)
	})
}

func (o origins) Follow(w *window.Signed, _ []byte) error {
	return o.write(indexing, func() {
		if last := w.Closing.Number; last > o.indexed {
			if o.gap.IsEmpty() {
				o.gap.From = w.Boundary3
				if s := o.run.slice(o.indexed); s != nil {
					o.gap.From = s.After.Batch()
				}
			}
			o.gap = apply.Gap{From: o.gap.From, To: w.Number + 1, End: w.Size}
			o.gaps = append(slices.Clip(o.gaps), [2]uint64{o.indexed + 1, last})
			o.indexed, o.followed = last, last
			o.run.revokeLeaptOver(o.process)
		}
	})
}

func (o origins) Find(id request.ID) (entries []slicer.Entry, granted bool, _ error) {
	s := o.run.byID[id]
	if s == nil {
		return nil, false, nil
	}
	for _, e := range s.entries {
		if o.has(e.slice) && e.batch >= o.horizon {
			entries = append(entries, slicer.Entry{Batch: e.batch, Index: e.index, Door: e.door, Validators: e.validators, Revoked: o.has(e.revokedIn)})
		}
	}
	return entries, o.has(s.grantedIn), nil
}

func (o origins) Last() uint64 { return o.indexed }

func (p *process) Whole() uint64 {
	if p.followed == 0 {
		return p.horizon
	}
	return max(p.horizon, p.run.slice(p.followed).head.Batch+1)
}

// has reports whether the origins have a slice's records.
func (o origins) has(slice uint64) bool {
	return by(slice, o.indexed) && !slices.ContainsFunc(o.gaps, func(gap [2]uint64) bool { return gap[0] <= slice && slice <= gap[1] })
}

// by reports whether something has happened, and no later than a slice.
func by(happened, slice uint64) bool { return happened > 0 && happened <= slice }

func (o origins) Listed(key mtc.Hash) (bool, error) { return by(o.run.listedIn[key], o.indexed), nil }

// kept returns a slice whose head and change the origins still have, or nil.
func (o origins) kept(number uint64) *slice {
	if s := o.run.slice(number); s != nil && number > o.followed && number <= o.indexed && s.head.Batch >= o.horizon {
		return s
	}
	return nil
}

func (o origins) Head(number uint64) (*window.Slice, error) {
	if s := o.kept(number); s != nil {
		return s.head, nil
	}
	return nil, nil
}

func (o origins) Change(number uint64) ([]byte, error) {
	if s := o.kept(number); s != nil {
		return s.Change.Marshal(), nil
	}
	return nil, nil
}

// An endingStore is an [ending.Store] that fails as the others do.
type endingStore struct{ *job }

func (s endingStore) Get(key string) ([]byte, error) { return s.endings.Get(key) }

func (s endingStore) Put(values map[string][]byte) error {
	return s.write(indexing, func() { _ = s.endings.Put(values) }) // It is in memory.
}
