// Package origins keeps what an operator's slices did: the request behind each entry, and
// what an endorser must know of a request. It also has the slices that a peer needs to catch up.
//
// There are two tables, since they are kept for different times:
//
//	recent    for a request's lifetime: each slice's head, its change less the entries' records, the revocations,
//	          and the records of an unfinished tile
//	requests  for a certificate's, or [Retention]: the records of each entry tile and their keys' fingerprints, each batch's opening,
//	          the indexes of each request that has several entries, the grants, and the hash tables of IDs
//
// A slice is stored once recent has it, and that is written last. Nothing that outlasts a
// request's lifetime grows with the number of slices.
package origins

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

var (
	// ErrNotFound means that no stored slice has the entry.
	ErrNotFound = errors.New("no request is stored for the entry")
	// ErrGap means that an entry is in or before batches whose records have yet to be copied.
	ErrGap = errors.New("the requests of some entries are being copied")
	// ErrBehind means that slices before those given are missing.
	ErrBehind = errors.New("earlier slices are missing")
)

// A table is a durable map whose values are dropped by batch, as a [wal.Log] is.
type table interface {
	reader
	ReadInto(buffer *[]byte, key mtc.Hash) ([]byte, error)
	// Commit is atomic, and durable when it returns. A later value replaces an earlier.
	Commit([]wal.Entry) error
	Prune(below uint64) error
	Close() error
}

type reader interface {
	// Read fails with wal.ErrNotFound if the key is absent, and never takes damage for that.
	Read(key mtc.Hash) ([]byte, error)
}

// A kind of value is its tag in a table, and the first byte of what its key hashes.
type kind uint8

const (
	kindHead           kind = iota + 1 // by slice
	kindChange                         // by slice
	kindOpening                        // by the batch that closed
	kindGrant                          // by ID
	kindRun                            // records within a tile, by the index of the first
	kindTile                           // the chain of the records before, and runs, by entry tile
	kindRevoked                        // a list; no key
	kindLast                           // marks; no key
	kindRepeats                        // a list of entries, by ID
	kindEnd                            // the index after a closed batch whose segments may be missing, by batch
	kindBucket                         // cells, by their segment's end and their bucket
	kindWritten                        // as in marks, at zero
	kindSegment                        // no key
	kindFilter                         // by its segment's end
	kindOpenGrants                     // those after the last full page, by batch
	kindGrantPage                      // by batch and number
	kindGrantBucket                    // cells, by batch and bucket
	kindGrantEnd                       // the end of a chain whose pages and cells are all stored, by batch
	kindCopied                         // a mark, by each batch that Fill has brought
	kindCompressedTile                 // by entry tile; it takes the place of any kindTile, which earlier releases wrote
	kindBriefChange                    // by slice, in the place of a kindChange
	kindFingerprints                   // by entry tile; earlier releases wrote none
)

func (k kind) key(name []byte) mtc.Hash {
	var buffer [64]byte
	return sha256.Sum256(append(append(buffer[:0], byte(k)), name...))
}

func (k kind) at(n uint64) mtc.Hash { return k.key(binary.BigEndian.AppendUint64(nil, n)) }

func (k kind) in(group, n uint64) mtc.Hash {
	return k.key(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), group), n))
}

// Origins is safe for concurrent use. After a write has failed, all others do until it is opened again.
type Origins struct {
	policy           *policy.Policy
	recent, requests table
	ends             map[uint64]uint64 // as in kindEnd; only for Open and Fill
	codec
	lastWritten [tilesKept]atomic.Pointer[encodedRecords]
	lastRead    [tilesKept]atomic.Pointer[tileBuffer] // nil while a reader has it

	writing sync.Mutex
	horizon uint64 // of the last pruning

	mu sync.RWMutex
	marks
	segments
	revoked  Revoked
	repeated map[uint64]*repeat // by each of its indexes
}

// A repeat is the entries of a request that has several, and the batch of the last.
type repeat struct {
	batch   uint64
	indexes []uint64
}

// marks are how far the tables have come. Each commit ends with them.
type marks struct {
	last, open uint64 // the newest slice, and the batch that is open after it
	whole      uint64
	chain      mtc.Hash // of the records of that batch's entries
	gap        apply.Gap
	written    uint64 // a pairing, and a count of the commits that needed requests, which has both too
}

// lacks reports whether the gap has a batch between two, both included.
func (m marks) lacks(from, to uint64) bool {
	return max(from, m.gap.From) < m.gap.To && m.gap.From <= to
}

func (m marks) marshal() []byte {
	var w wire.Writer
	for _, n := range []uint64{m.last, m.open, m.whole, m.written, m.gap.From, m.gap.To, m.gap.End} {
		w.U64(n)
	}
	w.Hash(m.gap.Chain)
	w.Hash(m.chain)
	m.gap.Grants.Write(&w)
	return w
}

func parseMarks(data []byte) (marks, error) {
	r := wire.NewReader(data)
	m := marks{last: r.U64(), open: r.U64(), whole: r.U64(), written: r.U64(), gap: apply.Gap{From: r.U64(), To: r.U64(), End: r.U64(), Chain: r.Hash()}, chain: r.Hash()}
	if r.More() { // An earlier release's end here.
		m.gap.Grants = apply.ReadGrantChain(r)
	}
	if err := r.Done(); err != nil {
		return m, damaged(err)
	}
	return m, nil
}

// Open opens the two tables, each in a directory of its own. Any policy of the log will do.
// If stored data is bad, here or in any later call, the error is [wal.ErrDamaged].
// If requests is lost or an older copy, it empties recent, so that every slice is fetched again.
func Open(p *policy.Policy, recent, requests wal.FS) (*Origins, error) {
	o, err := open(p, recent, requests)
	if errors.Is(err, errTorn) {
		if err := empty(recent); err != nil {
			return nil, fmt.Errorf("emptying the recent slices: %w", err)
		}
		o, err = open(p, recent, requests)
	}
	if err != nil {
		return nil, err
	}
	if err := o.restoreIndex(); err != nil {
		return nil, errors.Join(fmt.Errorf("indexing the entries' requests: %w", err), o.Close())
	}
	return o, nil
}

func empty(recent wal.FS) error {
	names, err := recent.List()
	for i := 0; i < len(names) && err == nil; i++ { // The marks go last, so a crash leaves it torn.
		err = errors.Join(recent.Remove(names[i]), recent.Sync())
	}
	return err
}

func open(p *policy.Policy, recent, requests wal.FS) (*Origins, error) {
	o := &Origins{policy: p, codec: newCodec(), repeated: map[uint64]*repeat{}, ends: map[uint64]uint64{}}
	first, err := wal.Open(recent, o.replay)
	if err != nil {
		return nil, fmt.Errorf("opening the recent slices: %w", err)
	}
	second, err := wal.Open(requests, o.note)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening the entries' requests: %w", err), first.Close())
	}
	o.recent, o.requests = first, second
	if err := o.match(first.KeptFrom(), second.KeptFrom()); err != nil {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

// Inspect has read called with the origins in two directories, and changes nothing, so they may be in
// use. It may call it again after a failure. They find no entry by its ID.
func Inspect(p *policy.Policy, recent, requests string, read func(*Origins) error) error {
	return wal.Inspect(recent, func(first wal.FS) error {
		return wal.Inspect(requests, func(second wal.FS) error {
			o, err := open(p, first, second)
			if err != nil {
				return err
			}
			return errors.Join(read(o), o.Close())
		})
	})
}

// note is told of each value of requests that is stored, or found at a start.
func (o *Origins) note(e wal.Entry, load func() ([]byte, error)) error {
	k := kind(e.Tag)
	if k != kindEnd && k != kindSegment && k != kindRepeats {
		return nil
	}
	switch data, err := load(); {
	case err != nil:
		return err
	case k == kindEnd:
		o.ends[e.Batch] = wire.NewReader(data).U64()
	case k == kindSegment:
		s, err := parseSegment(e.Batch, data)
		o.add(s)
		return err
	default:
		list, _ := revocation.Parse(data) // It is what Marshal gave.
		group := &repeat{e.Batch, slices.Collect(list.Indexes())}
		for _, index := range group.indexes {
			o.repeated[index] = group
		}
	}
	return nil
}

func (o *Origins) replay(e wal.Entry, load func() ([]byte, error)) error {
	if kind(e.Tag) != kindRevoked && kind(e.Tag) != kindLast {
		return nil
	}
	data, err := load()
	switch {
	case err != nil:
		return err
	case kind(e.Tag) == kindLast:
		o.marks, err = parseMarks(data)
		return err
	}
	list, err := revocation.Parse(data)
	if err != nil {
		return damaged(err)
	}
	o.revoked = o.revoked.with(e.Batch, list)
	return nil
}

// Last returns the number of the newest slice that is stored or skipped, and the batch that is
// open after it. Both are zero if there is none.
func (o *Origins) Last() (slice, open uint64) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.last, o.open
}

// Whole returns the first batch from which on nothing has been skipped or dropped. [Origins.Find]
// may know too little of an older request. It never goes down.
func (o *Origins) Whole() uint64 { return o.standing().whole }

func (o *Origins) standing() marks {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.marks
}

// Close waits for a write in progress, and refuses later ones.
func (o *Origins) Close() error { return errors.Join(o.recent.Close(), o.requests.Close()) }

// read returns nil if the key is absent.
func read(t reader, key mtc.Hash) ([]byte, error) {
	data, err := t.Read(key)
	if errors.Is(err, wal.ErrNotFound) {
		return nil, nil
	}
	return data, err
}

func damaged(cause error) error { return fmt.Errorf("%w: %w", wal.ErrDamaged, cause) }
