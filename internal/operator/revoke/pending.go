package revoke

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// pending remembers which entries and keys someone has lately asked to revoke. Anyone can ask, so
// they share a fixed number of places, and an answer may be a false yes.
type pending struct {
	entries, keys [places]mark
	anyKey        mark
}

const places = 1 << 16

// A mark has how many batches must be published before its place is clear.
type mark = atomic.Uint32

// extend never shortens a mark: a restart recalls revocations in any order, beside new ones.
func extend(m *mark, until uint32) {
	for old := m.Load(); old < until && !m.CompareAndSwap(old, until); {
		old = m.Load()
	}
}

func (p *pending) ofKey(key mtc.Hash) *mark { return &p.keys[binary.BigEndian.Uint16(key[:])] }

// Expect takes a list whose receipt is for the open batch, or for the next.
func (j *Judge) Expect(list *revocation.List, open uint64) {
	p, until := &j.pending, uint32(open+3)
	for _, key := range list.Keys() {
		extend(p.ofKey(key), until)
		extend(&p.anyKey, until)
	}
	if list.Count() >= places {
		for i := range p.entries {
			extend(&p.entries[i], until)
		}
		return
	}
	for r := range list.Ranges() {
		for index := r.Start; index < r.End; index++ {
			extend(&p.entries[index%places], until)
		}
	}
}

// IsPending reports whether one of the next batches may revoke an entry or its key, by a request
// that this operator has seen.
func (j *Judge) IsPending(index uint64) bool {
	latest := j.Log.Latest()
	isSet := func(m *mark) bool { return latest != nil && latest.Number+1 < uint64(m.Load()) }
	if isSet(&j.pending.entries[index%places]) {
		return true
	}
	if !isSet(&j.pending.anyKey) {
		return false
	}
	e, err := (&inquiry{Judge: j, policy: j.Log.Policy(), window: latest.Window}).entryAt(index)
	return err == nil && isSet(j.pending.ofKey(e.KeyHash))
}
