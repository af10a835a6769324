package apply

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// What one door can have in a batch, however many entries that has. Endings are kept for ever.
const (
	// EndingsShare is how many bytes of them.
	EndingsShare = 16 << 20
	// ChangesShare is how far key changes can fill that. The rest is for deactivations, which are far
	// smaller: an owner whose key is stolen can still close the account when strangers have flooded its door.
	ChangesShare = 12 << 20
)

// shares has the bytes of each door's endings in the open batch.
type shares [policy.MaxOperator + 1]int32

// take charges a record to its door, and reports whether there was room.
func (s *shares) take(r ending.Record) bool {
	used := int(s[r.Door]) + r.Size()
	if used > EndingsShare || r.IsChange() && used > ChangesShare {
		return false
	}
	s[r.Door] = int32(used)
	return true
}

// Endings returns the chain of all the endings that the log has ever taken.
func (s *State) Endings() ending.Chain { return s.endings }

// ShareUsed returns how many bytes of endings a door has in the open batch.
func (s *State) ShareUsed(door int) int { return int(s.shares[door]) }

// HasRoomFor reports whether the open batch can take the record of an ending.
func (s *State) HasRoomFor(r ending.Record) bool {
	left := s.shares
	return left.take(r)
}

// end takes an ending. Its endorsers have judged it by the log, and no slice since has named its keys.
func (d *draft) end(it seal.Item, door int) Fate {
	r, size := ending.Of(it.Request).Record(door), d.size
	if len(d.change.Endings) == 0 {
		size += 4 // for their number
	}
	switch size += r.Size(); {
	case size > d.change.room():
		return Short
	case !d.shares.take(r):
		return Full
	}
	d.size, d.change.Endings = size, append(d.change.Endings, r)
	d.trace.name(r.Ending)
	return Entered
}

func (t *trace) name(e *ending.Ending) {
	if t.keys[e.Thumbprint] = true; e.IsChange() {
		t.keys[e.NextThumbprint] = false
	}
}

// overtook returns the number of the last slice with an ending that may change the verdict on an item, or zero.
// For an ending that is one which names either of its keys. For any other item it is that of its signer.
func (r recent) overtook(it seal.Item) uint64 {
	var signer string
	for _, t := range slices.Backward(r) {
		switch {
		case len(t.keys) == 0:
		case it.IsEnding():
			e := ending.Of(it.Request)
			_, old := t.keys[e.Thumbprint]
			if _, next := t.keys[e.NextThumbprint]; old || next {
				return t.number
			}
		case it.Mends() || it.Request.ByKey():
			return 0
		default:
			if signer = cmp.Or(signer, it.Signer); signer == "" {
				signer, _ = request.Thumbprint(it.Request.Account) // A key that has none is no account's.
			}
			if t.keys[signer] {
				return t.number
			}
		}
	}
	return 0
}

// writeEndings appends a snapshot's part on endings.
func (s *State) writeEndings(w *wire.Writer) {
	s.endings.Write(w)
	for _, used := range s.shares {
		w.U32(int(used))
	}
	for _, t := range s.recent {
		w.U32(len(t.keys))
		for _, key := range slices.Sorted(maps.Keys(t.keys)) {
			w.Raw([]byte(key))
			w.Bool(t.keys[key])
		}
	}
}

func (s *State) readEndings(r *wire.Reader) {
	s.endings = ending.ReadChain(r)
	for door := range s.shares {
		s.shares[door] = int32(r.U32())
	}
	for _, t := range s.recent {
		for range r.Count(r.Len()) {
			key := string(r.Raw(ending.IDSize))
			t.keys[key] = r.Bool()
		}
	}
}
