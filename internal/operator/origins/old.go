package origins

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A key takes memory, so only recent has one for each request. A closed batch gets a hash table
// instead, made from its tiles, in which an entry takes one cell, and another for its ACME order:
//
//	hash of its request's ID (34 bits) ‖ how far it is from the batch's last entry (30 bits)
const (
	placeBits = 30 // for the largest capacity
	cellSize  = 8
	// cellsPerBucket is the most on average.
	cellsPerBucket = 2048
	// bucketsPerCommit keeps a slice from waiting behind a large write.
	bucketsPerCommit = 64
)

// An idTable describes the table of one batch. It is stored after the buckets.
type idTable struct {
	batch, end uint64
	salt       mtc.Hash // so that nobody can aim requests at one bucket
	bucketBits int
}

func (t idTable) hash(id []byte) uint64 {
	var buffer [len(t.salt) + len(request.ID{})]byte
	sum := sha256.Sum256(append(append(buffer[:0], t.salt[:]...), id...))
	return binary.BigEndian.Uint64(sum[:]) >> placeBits << placeBits
}

func (t idTable) bucketOf(cell uint64) uint64 { return cell >> (64 - t.bucketBits) }

func (t idTable) key(bucket uint64) mtc.Hash { return kindBucket.at(t.batch<<placeBits | bucket) }

// FindOld is [Origins.Find] for a request from before [Origins.Whole]. It has the entries whose requests are kept,
// and may have forgotten a revocation. It fails with [ErrGap] while it cannot tell. p is the newest policy.
func (o *Origins) FindOld(p *policy.Policy, id request.ID) (Found, error) {
	f, err := o.Find(id) // first, so that what is dropped meanwhile is looked for below
	if err != nil || f.Granted {
		return f, err
	}
	o.mu.RLock()
	m := o.marks
	o.mu.RUnlock()
	var old []Entry
	for n := max(id.Batch(), o.oldest(m.open)); n < m.whole && n <= id.Batch()+p.At(id.Batch()).Lifetime+1; n++ {
		if m.gap.From <= n && n < m.gap.To {
			return Found{}, fmt.Errorf("%w: batch %d", ErrGap, n)
		}
		if old, err = o.appendEntries(old, n, id); err != nil {
			return Found{}, err
		}
	}
	f.Entries = append(old, slices.DeleteFunc(f.Entries, func(e Entry) bool { return e.Batch < m.whole })...)
	return f, nil
}

// appendEntries appends those that a request has in a closed batch.
func (o *Origins) appendEntries(entries []Entry, batch uint64, id request.ID) ([]Entry, error) {
	records, err := o.candidates(batch, id[:])
	for _, r := range slices.Backward(records) {
		if r.ID == id {
			entries = append(entries, Entry{batch, r.Index, r.Door, r.Validators, o.Revoked().HasIndex(r.Index)})
		}
	}
	return entries, err
}

// candidates returns the records of a closed batch whose cells match an ID, newest first.
func (o *Origins) candidates(batch uint64, id []byte) (records []apply.Record, _ error) {
	t, made, err := o.tableOf(batch)
	if err != nil || t.end == 0 {
		return nil, err
	} else if !made {
		return nil, fmt.Errorf("%w: batch %d has yet to be indexed", ErrGap, batch)
	}
	hash := t.hash(id)
	cells, err := o.requests.Read(t.key(t.bucketOf(hash)))
	for ; len(cells) >= cellSize; cells = cells[cellSize:] {
		if back := binary.BigEndian.Uint64(cells) ^ hash; back < 1<<placeBits {
			r, err := o.RequestOf(t.end - 1 - back)
			if err != nil {
				return nil, err
			}
			records = append(records, r)
		}
	}
	return records, err
}

// tableOf returns a closed batch's table, whose end is zero if no slice gave the batch an entry.
func (o *Origins) tableOf(batch uint64) (t idTable, made bool, _ error) {
	value, err := read(o.requests, kindTable.at(batch))
	if value == nil {
		return t, false, err
	}
	r := wire.NewReader(value)
	if t = (idTable{batch: batch, end: r.U64()}); r.Len() > 0 {
		t.salt, t.bucketBits, made = r.Hash(), r.U8(), true
	}
	if err := r.Done(); err != nil {
		return t, false, damaged(err)
	}
	return t, made, nil
}

// askForTable notes that the batch's entries end before an index.
func (c *commit) askForTable(end uint64) {
	c.put(&c.requests, kindTable, kindTable.at(c.batch), binary.BigEndian.AppendUint64(nil, end))
}

// Run makes the tables for [Origins.FindOld], on one core, as batches close or are filled. It returns
// nil when ctx ends, which must be before Close.
func (o *Origins) Run(ctx context.Context) error {
	for {
		if err := o.MakeTables(ctx); ctx.Err() == nil && err != nil {
			return fmt.Errorf("indexing the entries' requests: %w", err)
		}
		select {
		case <-o.batchDone:
		case <-ctx.Done():
			return nil
		}
	}
}

// MakeTables is one round of [Origins.Run].
func (o *Origins) MakeTables(ctx context.Context) error {
	_, open := o.Last()
	for key := range o.untabled.Range {
		batch := key.(uint64)
		if gap := o.Gap(); gap.From <= batch && batch < gap.To {
			continue
		}
		o.untabled.Delete(batch) // If it is skipped meanwhile, filling it puts it back.
		t, made, err := o.tableOf(batch)
		if err == nil && !made && t.end > 0 && batch >= o.oldest(open) {
			err = o.makeTable(ctx, t)
		}
		if err != nil && !errors.Is(err, ErrGap) {
			return err
		}
	}
	return nil
}

func (o *Origins) makeTable(ctx context.Context, t idTable) error {
	_, _ = rand.Read(t.salt[:]) // never fails
	cells, err := o.cellsOf(ctx, t)
	if err != nil {
		return err
	}
	slices.Sort(cells)
	t.bucketBits = bits.Len(uint(len(cells) / cellsPerBucket))
	var values []wal.Entry
	c := &commit{batch: t.batch}
	for bucket := range uint64(1) << t.bucketBits {
		var value []byte
		for ; len(cells) > 0 && t.bucketOf(cells[0]) == bucket; cells = cells[1:] {
			value = binary.BigEndian.AppendUint64(value, cells[0])
		}
		if c.put(&values, kindBucket, t.key(bucket), value); len(values) == bucketsPerCommit {
			if err := o.requests.Commit(values); err != nil {
				return err
			}
			values = nil
		}
	}
	var w wire.Writer
	w.U64(t.end)
	w.Hash(t.salt)
	w.U8(t.bucketBits)
	c.put(&values, kindTable, kindTable.at(t.batch), w)
	return o.requests.Commit(values)
}

// cellsOf reads a batch's tiles, back to the one with no record before it.
func (o *Origins) cellsOf(ctx context.Context, t idTable) (cells []uint64, _ error) {
	for number := (t.end - 1) / bundle.Width; ctx.Err() == nil; number-- {
		before, records, err := o.Tile(number)
		if err != nil {
			return nil, err
		} else if len(records) == 0 || records[0].Index != number*bundle.Width { // The batch was skipped, or expired, meanwhile.
			return nil, ErrGap
		}
		for _, r := range records {
			cells = append(cells, t.hash(r.ID[:])|(t.end-1-r.Index))
			if isOrder(r) {
				order := r.Request.OrderID(o.policy)
				cells = append(cells, t.hash(order[:])|(t.end-1-r.Index))
			}
		}
		if before == (mtc.Hash{}) {
			return cells, nil
		}
	}
	return nil, ctx.Err()
}
