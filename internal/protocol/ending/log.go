package ending

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
)

// A Store is a durable map, safe for concurrent use. It may be lost, or be an older copy, but only as a whole.
type Store interface {
	// Get returns nil for a key that was never put, and an error for one that is damaged.
	Get(key string) ([]byte, error)
	// Put is atomic, and synced if it returns nil.
	Put(map[string][]byte) error
}

// A Store's keys begin with one of these.
const (
	keyProgress = "p"
	keyRecord   = "r" // and its position: the chain before it, and the record
	keyEnded    = "e" // and a thumbprint: the position of that key's ending
	keyTook     = "t" // and a thumbprint: the position of the change to that key
)

// ErrDamaged says that a store contradicts itself or the log. An empty one is filled again from the peers.
var ErrDamaged = errors.New("the table of key changes and deactivations is damaged")

// A Log is one operator's copy of the endings of all slices. It takes them from the slices that the operator
// applies. Those that it has passed over, or lost, are a [Gap]. It is safe for concurrent use.
type Log struct {
	policy *policy.Policy
	store  Store

	writing  sync.Mutex
	progress atomic.Pointer[progress] // as the store has it
}

// A Gap is the records that a log lacks: from position From, and up to a chain that a decided slice
// vouches for. It is filled from its end, so that each page can be checked as it comes.
type Gap struct {
	From uint64
	To   Chain
}

// IsEmpty reports whether nothing is lacking.
func (g Gap) IsEmpty() bool { return g.From >= g.To.Count }

// progress says that a store has every record up to tip, but for a gap.
type progress struct {
	tip Chain
	gap Gap
}

// whole returns how many records there are before the first that is lacking.
func (p *progress) whole() uint64 {
	if p.gap.IsEmpty() {
		return p.tip.Count
	}
	return p.gap.From
}

// Open returns the log in a store, which may be empty.
func Open(p *policy.Policy, s Store) (*Log, error) {
	stored, err := s.Get(keyProgress)
	if err != nil {
		return nil, err
	}
	l, at := &Log{policy: p, store: s}, new(progress)
	if stored != nil {
		in := wire.NewReader(stored)
		if *at = (progress{ReadChain(in), Gap{in.U64(), ReadChain(in)}}); in.Done() != nil {
			return nil, ErrDamaged
		}
	}
	l.progress.Store(at)
	return l, nil
}

// Append takes the records of decided slices, of which there may be none. A repeat is harmless. If the log
// lacks any before them, those become its gap.
func (l *Log) Append(page Page) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	at, after := *l.progress.Load(), page.Before.With(l.policy, page.Records...)
	switch {
	case page.Before.Count == at.tip.Count && page.Before != at.tip, after.Count == at.tip.Count && after != at.tip:
		return fmt.Errorf("%w: it is that of another log", ErrDamaged)
	case after.Count <= at.tip.Count:
		return nil
	case page.Before.Count > at.tip.Count:
		at.gap = Gap{at.whole(), page.Before}
	}
	at.tip = after
	return l.put(at, page)
}

// Fill takes a page from anyone, and stores it if it is what the gap ends with.
func (l *Log) Fill(page Page) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	at := *l.progress.Load()
	if at.gap.IsEmpty() || len(page.Records) == 0 || page.Before.With(l.policy, page.Records...) != at.gap.To {
		return nil
	}
	at.gap.To = page.Before
	return l.put(at, page)
}

func (l *Log) put(at progress, page Page) error {
	var w wire.Writer
	at.tip.Write(&w)
	w.U64(at.gap.From)
	at.gap.To.Write(&w)
	values, chain := map[string][]byte{keyProgress: w}, page.Before
	for _, r := range page.Records {
		var w wire.Writer
		chain.Write(&w)
		r.write(&w)
		position := encodePosition(chain.Count)
		if values[keyRecord+string(position)], values[keyEnded+r.Thumbprint] = w, position; r.IsChange() {
			values[keyTook+r.NextThumbprint] = position
		}
		chain = chain.With(l.policy, r)
	}
	if err := l.store.Put(values); err != nil {
		return err
	}
	l.progress.Store(&at)
	return nil
}

func encodePosition(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// Gap returns what the log lacks of all that has been appended.
func (l *Log) Gap() Gap { return l.progress.Load().gap }

// Whole returns how many endings the log has before the first that it lacks.
func (l *Log) Whole() uint64 { return l.progress.Load().whole() }

// Page returns the last of the records from one position and before another: as many as the
// log has in a row, and until they pass a size.
func (l *Log) Page(from, to uint64, size int) (page Page, _ error) {
	for ; to > from && size > 0; to-- {
		before, r, err := l.read(to - 1)
		if err != nil {
			return Page{}, err
		}
		if r.Ending == nil {
			break
		}
		page, size = Page{before, append(page.Records, r)}, size-r.Size()
	}
	slices.Reverse(page.Records)
	return page, nil
}

// read returns the zero Record if there is none.
func (l *Log) read(position uint64) (before Chain, r Record, _ error) {
	stored, err := l.store.Get(keyRecord + string(encodePosition(position)))
	if stored == nil || err != nil {
		return before, r, err
	}
	in := wire.NewReader(stored)
	if before, r = ReadChain(in), readRecord(in); in.Done() != nil || before.Count != position {
		return Chain{}, Record{}, ErrDamaged
	}
	return before, r, nil
}

// At returns the table of exactly the log's first count endings. While any of those is lacking, its error is [ErrNotCopied].
func (l *Log) At(count uint64) Table { return table{l, count} }

type table struct {
	log   *Log
	count uint64
}

func (t table) Ended(thumbprint string) (*Ending, error) { return t.find(keyEnded + thumbprint) }

func (t table) Took(thumbprint string) (*Ending, error) { return t.find(keyTook + thumbprint) }

func (t table) find(key string) (*Ending, error) {
	if t.count == 0 {
		return nil, nil
	}
	if t.log.Whole() < t.count {
		return nil, ErrNotCopied
	}
	stored, err := t.log.store.Get(key)
	if stored == nil || err != nil {
		return nil, err
	}
	position := wire.NewReader(stored).U64()
	if position >= t.count {
		return nil, nil
	}
	_, r, err := t.log.read(position)
	if err == nil && r.Ending == nil {
		err = ErrDamaged
	}
	return r.Ending, err
}
