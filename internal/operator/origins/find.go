package origins

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// An Entry is one that a request got.
type Entry struct {
	Batch, Index uint64
	Door         int
	Validators   policy.Set
	// Revoked is set if a slice since the horizon has revoked it.
	Revoked bool
}

// Found is what the log has of one request.
type Found struct {
	Entries []Entry // oldest first
	Granted bool    // it is a revocation, and was granted
	Grant   Grant
}

// Repeats returns the entries of a request that has several, for as long as one is valid, or else nil.
// It has them all if [Origins.RequestOf] finds any of them.
func (o *Origins) Repeats(id request.ID) (*revocation.List, error) {
	data, err := read(o.requests, kindRepeats.key(id[:]))
	if data == nil {
		return nil, err
	}
	list, err := revocation.Parse(data)
	if err != nil {
		return nil, damaged(err)
	}
	return list, nil
}

// Parted returns, in order, a list's entries whose requests are known to have another that it lacks. It reads no disk.
func (o *Origins) Parted(list *revocation.List) (indexes []uint64) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	candidates := list.Indexes()
	if list.Count() > uint64(len(o.repeated)) {
		candidates = maps.Keys(o.repeated)
	}
	lacks := func(index uint64) bool { return !list.HasIndex(index) }
	for index := range candidates {
		if r := o.repeated[index]; r != nil && list.HasIndex(index) && slices.ContainsFunc(r.indexes, lacks) {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// Repeated returns the indexes of each request that has several entries.
func (o *Origins) Repeated() (groups [][]uint64) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	for index, r := range o.repeated {
		if index == r.indexes[0] {
			groups = append(groups, slices.Clone(r.indexes))
		}
	}
	return groups
}

// Find returns all that the slices since the horizon did for a request. It fails with [ErrGap] only beside a Skip.
func (o *Origins) Find(id request.ID) (Found, error) { return o.find(id, o.Whole(), math.MaxUint64) }

// FindOld is [Origins.Find] for a request from before [Origins.Whole]. It has what the batches did whose
// requests are kept. It fails with [ErrGap] while it cannot tell. p is the newest policy.
func (o *Origins) FindOld(p *policy.Policy, id request.ID) (Found, error) {
	f, err := o.FindThrough(id, id.Batch()+p.At(id.Batch()).Lifetime+1)
	if len(f.Entries) == 0 || id.Batch() >= o.Whole() {
		return f, err
	}
	// An order that has an entry can get more past its lifetime.
	repeats, err := o.Repeats(id)
	if err != nil || repeats.Count() <= uint64(len(f.Entries)) {
		return f, err
	}
	return o.FindThrough(id, math.MaxUint64)
}

// FindThrough is [Origins.FindOld] for a request that has outlasted its lifetime, at most until a batch.
func (o *Origins) FindThrough(id request.ID, last uint64) (Found, error) {
	m := o.standing()
	f, err := o.find(id, m.whole, math.MaxUint64)
	if err != nil || f.Granted || id.Batch() >= m.whole {
		return f, err
	}
	if last = min(m.whole-1, last); m.lacks(id.Batch(), last) {
		return Found{}, ErrGap
	}
	old, err := o.find(id, 0, last)
	if f.Entries = append(old.Entries, f.Entries...); len(f.Entries) == 0 && err == nil {
		return o.oldGrant(id, last)
	}
	return f, err
}

// Entered reports whether a request has an entry before a batch. It fails with [ErrBehind] or [ErrGap] while it cannot tell.
func (o *Origins) Entered(id request.ID, before uint64) (bool, error) {
	if o.standing().open < before {
		return false, ErrBehind
	}
	f, err := o.FindThrough(id, before)
	return len(f.Entries) > 0 && f.Entries[0].Batch < before, err
}

// find looks in the batches between two, both included.
func (o *Origins) find(id request.ID, from, to uint64) (Found, error) {
	f, err := keyedGrant(o.recent, id)
	if f.Granted || err != nil {
		return f, err
	}
	candidates, err := o.candidates(id[:], max(from, id.Batch()), to)
	for _, e := range candidates {
		if r, err := o.FoundRequest(e.Index); err != nil {
			return Found{}, err
		} else if r.ID == id {
			f.Entries = append(f.Entries, Entry{e.Batch, e.Index, r.Door, r.Validators, o.Revoked().HasIndex(e.Index)})
		}
	}
	return f, err
}

// FindOrder returns the record of the newest entry of an ACME order that was made in a batch between two, both
// included. It fails with [ErrNotFound], or with [ErrGap] while it cannot tell.
func (o *Origins) FindOrder(order mtc.Hash, from, to uint64) (apply.Record, error) {
	before := o.standing()
	candidates, err := o.candidates(order[:], from, math.MaxUint64)
	for _, e := range slices.Backward(candidates) {
		r, err := o.FoundRequest(e.Index)
		if err != nil || isOrder(r) && r.Request.OrderID(o.policy) == order && from <= r.Request.Batch && r.Request.Batch <= to {
			return r, err
		}
	}
	if err == nil && (before.lacks(from, math.MaxUint64) || o.standing().lacks(from, math.MaxUint64)) {
		err = ErrGap
	}
	return apply.Record{}, cmp.Or(err, ErrNotFound)
}

// candidates returns, in order, the batch and index of each entry between two batches whose cell matches an ID.
func (o *Origins) candidates(id []byte, from, to uint64) (found []Entry, _ error) {
	var unread []segment
	o.mu.RLock()
	salt, hash := o.loose.salt, o.loose.hash(id)
	if from <= o.loose.batch && o.loose.batch <= to {
		for _, cell := range o.cells[hash>>(64-looseBits)] {
			found = o.loose.match(found, cell, hash)
		}
	}
	for later := o.from(from); len(later) > 0 && later[0].batch <= to; later = later[1:] {
		if s := &later[0]; s.salt != salt {
			salt, hash = s.salt, s.hash(id)
		}
		if later[0].filter.mayHave(hash) {
			unread = append(unread, later[0])
		}
	}
	o.mu.RUnlock()
	for _, s := range unread {
		hash := s.hash(id)
		cells, err := read(o.requests, s.key(s.bucketOf(hash))) // It is absent only if it has just expired.
		if err != nil {
			return nil, err
		}
		for ; len(cells) >= cellSize; cells = cells[cellSize:] {
			found = s.match(found, binary.BigEndian.Uint64(cells), hash)
		}
	}
	slices.SortFunc(found, func(a, b Entry) int { return cmp.Compare(a.Index, b.Index) })
	return found, nil
}
