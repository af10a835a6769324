package wal

import (
	"hash/maphash"
	"math"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

// places says where the last entry with each key is. Files that are pruned together share a
// table, so a look-up costs the same however many a batch fills. There may be tens of millions
// of entries, so each takes 24 bytes and has no pointer.
type places struct {
	seeds  [2]maphash.Seed
	tables []*table
}

type table struct {
	high   uint64 // that of its files
	files  []*file
	frames map[digest]place
}

// A digest stands for a key. Its seeds are secret, and Read checks the whole key.
type digest [3]uint32

type place struct {
	size, offset uint32
	offsetHigh   uint16
	file         uint16 // among the table's
}

func newPlaces() places {
	return places{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
}

func (p *places) digest(key mtc.Hash) digest {
	a, b := maphash.Comparable(p.seeds[0], key), maphash.Comparable(p.seeds[1], key)
	return digest{uint32(a), uint32(a >> 32), uint32(b)}
}

// add notes the entries that a file ends with.
func (p *places) add(f *file, entries []Entry) {
	offset := f.size - encodedSize(entries)
	for _, e := range entries {
		p.note(f, e.Key, extent{offset, e.encodedSize()})
		offset += e.encodedSize()
	}
}

// note takes a file's entries in order. The files themselves may come in any.
func (p *places) note(f *file, key mtc.Hash, x extent) {
	if key == (mtc.Hash{}) {
		return
	}
	if f.table == nil {
		p.enter(f)
	}
	d := p.digest(key)
	if other, _ := f.table.find(d); other == nil || f.compare(other.fileID) >= 0 {
		f.table.frames[d] = place{uint32(x.size), uint32(x.offset), uint16(x.offset >> 32), f.number}
	}
}

func (p *places) enter(f *file) {
	i := slices.IndexFunc(p.tables, func(t *table) bool { return t.high == f.high && len(t.files) <= math.MaxUint16 })
	if i < 0 {
		i, p.tables = len(p.tables), append(p.tables, &table{high: f.high, frames: map[digest]place{}})
	}
	t := p.tables[i]
	f.table, f.number, t.files = t, uint16(len(t.files)), append(t.files, f)
}

// find returns a nil file if no entry has the key.
func (p *places) find(key mtc.Hash) (last *file, at extent) {
	d := p.digest(key)
	for _, t := range p.tables {
		if f, x := t.find(d); f != nil && (last == nil || f.compare(last.fileID) > 0) {
			last, at = f, x
		}
	}
	return last, at
}

func (t *table) find(d digest) (*file, extent) {
	at, ok := t.frames[d]
	if !ok {
		return nil, extent{}
	}
	return t.files[at.file], extent{int64(at.offsetHigh)<<32 | int64(at.offset), int64(at.size)}
}

// forget takes files out, and each table with the last of its own.
func (p *places) forget(files []*file) {
	for _, f := range files {
		if f.table != nil {
			f.table.files[f.number] = nil
		}
	}
	p.tables = slices.DeleteFunc(p.tables, func(t *table) bool {
		return !slices.ContainsFunc(t.files, func(f *file) bool { return f != nil })
	})
}
