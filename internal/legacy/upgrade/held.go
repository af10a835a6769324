package upgrade

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A hold is a request that had no final outcome in this operator's earlier write-ahead log, or in its peers'.
type hold struct {
	id request.ID
	*request.Request
	// holders are those known to have held it or given a verdict on it. A request with a
	// receipt has more than f that are honest. One with no more than f is like any other request.
	holders   policy.Set
	inherited bool // from this operator's own log, with the verdicts of every lane
	tally.Finding
	checked int64 // the date of this operator's yes, or zero if it has stored none
	// state is Waiting, perhaps renounced, and at last Rejected, or Included if the log has its outcome.
	state tally.State
}

// renounced is the state of a hold for which no yes of this operator has counted, or ever will.
const renounced tally.State = 100

func (h *hold) isSettled() bool { return h.state != tally.Waiting && h.state != renounced }

// hear adds a verdict. An operator's yes beats its no.
func (h *hold) hear(operator int, v request.Verdict) {
	if h.holders = h.holders.With(operator); !h.Yes.Has(operator) {
		h.note(operator, v)
	}
}

// note adds an operator's last word. A no stands beside its earlier yes, which is evidence for the peers.
func (h *hold) note(operator int, v request.Verdict) {
	h.holders = h.holders.With(operator)
	h.No = slices.DeleteFunc(slices.Clone(h.No), func(no lane.Objection) bool { return no.Operator == operator })
	if v.Yes() {
		h.Yes = h.Yes.With(operator)
	} else {
		h.No = append(h.No, lane.Objection{Operator: operator, Verdict: v})
	}
}

// learn takes the verdicts of some operators from another copy.
func (h *hold) learn(other *hold, operators policy.Set) {
	for operator := range (other.Yes & operators).All() {
		h.hear(operator, request.Verdict{})
	}
	for _, no := range other.No {
		if (other.Yes & operators).Has(no.Operator) {
			h.note(no.Operator, no.Verdict)
		} else if operators.Has(no.Operator) {
			h.hear(no.Operator, no.Verdict)
		}
	}
}

// merge adds what a newer copy has.
func (h *hold) merge(newer *hold) *hold {
	h.Request, h.holders, h.inherited = newer.Request, h.holders|newer.holders, h.inherited || newer.inherited
	if h.checked = max(h.checked, newer.checked); !h.isSettled() {
		h.state = cmp.Or(newer.state, h.state)
	}
	h.learn(newer, newer.holders)
	return h
}

// objectors returns those who have said a final no.
func (h *hold) objectors() (set policy.Set) {
	for _, no := range h.No {
		if no.Final {
			set = set.With(no.Operator)
		}
	}
	return set
}

func (h *hold) marshal() []byte {
	var w wire.Writer
	w.Bytes(h.Append(nil))
	w.U64(uint64(h.holders))
	w.U64(uint64(h.Yes))
	w.Time(h.checked)
	w.U8(int(h.state))
	w.Bool(h.inherited)
	for _, no := range h.No {
		w.U8(no.Operator)
		wire.WriteNo(&w, no.Verdict)
	}
	return w
}

func parseHold(id request.ID, data []byte) (*hold, error) {
	r := wire.NewReader(data)
	asked, err := request.Parse(r.Bytes())
	h := &hold{id: id, Request: asked, holders: policy.Set(r.U64())}
	h.Yes, h.checked, h.state, h.inherited = policy.Set(r.U64()), r.Time(), tally.State(r.U8()), r.Bool()
	for r.More() && len(h.No) < policy.MaxOperator {
		h.No = append(h.No, lane.Objection{Operator: r.U8(), Verdict: wire.ReadNo(r)})
	}
	if err := errors.Join(err, r.Done()); err != nil {
		return nil, fmt.Errorf("%w: held request %v: %w", wal.ErrDamaged, id, err)
	}
	return h, nil
}

// The tags in the log of holdings.
const (
	tagHold   = 1 + iota // by the hash of its ID
	tagIDs               // those that a commit adds
	tagWhole             // all of the earlier log has been taken; it has any amendment that was on offer there
	tagWaited            // for how long the first batch of slices has
)

const idSize = len(request.ID{})

// holdings keeps holds on disk, and their IDs in memory.
type holdings struct {
	folder         wal.FS
	faults, quorum int
	// fresh has this operator's verdicts since its start, by ID. After a restart it checks again.
	fresh sync.Map

	writing sync.Mutex
	mu      sync.RWMutex
	stored
}

type stored struct {
	log       *wal.Log
	ids       []byte // only appended to
	whole     bool
	amendment []byte
	waited    time.Duration
}

// open also follows a failed write, after which a log takes no other.
func (hs *holdings) open() (err error) {
	var s stored
	s.log, err = wal.Open(hs.folder, func(e wal.Entry, load func() ([]byte, error)) (err error) {
		var ids []byte
		switch e.Tag {
		case tagIDs:
			ids, err = load()
		case tagWhole:
			s.whole = true
			s.amendment, err = load()
		case tagWaited:
			var data []byte
			data, err = load()
			s.waited = time.Duration(wire.NewReader(data).U64())
		}
		s.ids = append(s.ids, ids...)
		return err
	})
	if err != nil {
		return err
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.log != nil {
		_ = hs.log.Close() // It has failed already.
	}
	hs.stored = s
	return nil
}

// find returns nil for a request that is not there.
func (hs *holdings) find(id request.ID) (*hold, error) {
	if hs == nil {
		return nil, nil
	}
	hs.mu.RLock()
	defer hs.mu.RUnlock()
	data, err := hs.log.Read(sha256.Sum256(id[:]))
	if errors.Is(err, wal.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parseHold(id, data)
}

// all returns the IDs, one after another in the order in which they came. One comes again when it may have become owed, or has gained a quorum's yeses.
func (hs *holdings) all() []byte {
	hs.mu.RLock()
	defer hs.mu.RUnlock()
	return hs.ids
}

func splitIDs(data []byte) (ids []request.ID) {
	for ; len(data) >= idSize; data = data[idSize:] {
		ids = append(ids, request.ID(data))
	}
	return ids
}

// put durably adds holds, or adds to them.
func (hs *holdings) put(holds ...*hold) error {
	hs.writing.Lock()
	defer hs.writing.Unlock()
	var entries []wal.Entry
	var added []byte
	for _, h := range holds {
		was, _ := hs.find(h.id) // One that is damaged is replaced.
		if was == nil || was.holders.Len() <= hs.faults || was.Yes.Len() < hs.quorum && (was.Yes|h.Yes).Len() >= hs.quorum {
			added = append(added, h.id[:]...) // Those who read the IDs have passed over it.
			hs.fresh.Delete(h.id)
		}
		if was != nil {
			h = was.merge(h)
		}
		entries = append(entries, wal.Entry{Key: sha256.Sum256(h.id[:]), Tag: tagHold, Data: h.marshal()})
	}
	if len(added) > 0 {
		entries = append(entries, wal.Entry{Tag: tagIDs, Data: added})
	}
	if err := hs.log.Commit(entries); err != nil {
		return errors.Join(err, hs.open())
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.ids = append(hs.ids, added...)
	return nil
}

func (hs *holdings) putWait(waited time.Duration) error {
	hs.writing.Lock()
	defer hs.writing.Unlock()
	var w wire.Writer
	w.U64(uint64(waited))
	if err := hs.log.Commit([]wal.Entry{{Tag: tagWaited, Data: w}}); err != nil {
		return errors.Join(err, hs.open())
	}
	return nil
}

func (hs *holdings) close() error {
	if hs == nil {
		return nil
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.log.Close()
}
