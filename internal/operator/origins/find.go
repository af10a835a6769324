package origins

import (
	"encoding/binary"
	"errors"
	"slices"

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

// A Grant says where a revocation was granted.
type Grant struct {
	Batch, Slice uint64
	ListsKeys    bool
	Validators   policy.Set
}

// A request's value is one byte for Granted, and then for each entry:
// u64 batch ‖ u64 index ‖ u8 door ‖ u64 validators. A Grant takes the place of one entry.
const entrySize = 8 + 8 + 1 + 8

func (f Found) marshal() []byte {
	b := make([]byte, 1, 1+len(f.Entries)*entrySize)
	if f.Granted {
		b[0] = 1
		f.Entries = []Entry{{Batch: f.Grant.Batch, Index: f.Grant.Slice, Validators: f.Grant.Validators}}
		if f.Grant.ListsKeys {
			f.Entries[0].Door = 1
		}
	}
	for _, e := range f.Entries {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, e.Batch), e.Index)
		b = binary.BigEndian.AppendUint64(append(b, byte(e.Door)), uint64(e.Validators))
	}
	return b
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

// MayRepeat reports whether an entry's request may have another. It reads no disk.
func (o *Origins) MayRepeat(index uint64) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.repeated[index] != nil || o.gap.Hides(index)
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

// Find returns all that the slices since the horizon did for a request.
func (o *Origins) Find(id request.ID) (f Found, _ error) {
	data, err := read(o.recent, kindRequest.key(id[:]))
	if data == nil {
		return f, err
	}
	if len(data)%entrySize != 1 {
		return f, damaged(errors.New("a request's entries have the wrong length"))
	}
	f.Granted = data[0] == 1
	lists := o.Revoked()
	for b := range slices.Chunk(data[1:], entrySize) {
		e := Entry{Batch: binary.BigEndian.Uint64(b), Index: binary.BigEndian.Uint64(b[8:]), Door: int(b[16])}
		e.Validators, e.Revoked = policy.Set(binary.BigEndian.Uint64(b[17:])), lists.HasIndex(e.Index)
		if f.Granted {
			f.Grant = Grant{Batch: e.Batch, Slice: e.Index, ListsKeys: e.Door != 0, Validators: e.Validators}
		} else {
			f.Entries = append(f.Entries, e)
		}
	}
	return f, nil
}
