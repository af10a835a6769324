package origins

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A Slice is one that was decided.
type Slice struct {
	Head   *window.Slice
	Change *apply.Change
	// Opening is the state after a closing slice, as [apply.State.Opening] gives it.
	Opening []byte
}

// Append durably stores consecutive slices, all or none, and passes over those that it has.
// It then drops what is kept only for a request's lifetime, of the batches below horizon.
func (o *Origins) Append(horizon uint64, decided ...Slice) error {
	o.writing.Lock()
	defer o.writing.Unlock()
	c := o.begin()
	c.whole = max(c.whole, horizon)
	for _, s := range decided {
		if s.Head.Number <= c.last {
			continue
		}
		if s.Head.Number != c.last+1 {
			return fmt.Errorf("%w: slice %d does not follow slice %d", ErrBehind, s.Head.Number, c.last)
		}
		if err := c.add(s); err != nil {
			return err
		}
	}
	if err := c.finish(); err != nil {
		return err
	}
	return o.prune(horizon, c.open)
}

// Skip goes on after a closing slice without those before it, as an operator does that was away
// for longer than any request lasts. Their entries have no requests here.
func (o *Origins) Skip(closing *window.Slice, opening []byte) error {
	o.writing.Lock()
	defer o.writing.Unlock()
	c := o.begin()
	if closing.Number > c.last {
		c.reach(closing)
		c.whole = c.open
		c.put(&c.recent, kindOpening, kindOpening.at(closing.Batch), opening)
	}
	return c.finish()
}

func (o *Origins) prune(horizon, open uint64) error {
	if horizon <= o.horizon {
		return nil
	}
	o.mu.Lock()
	o.horizon, o.revoked = horizon, o.revoked.from(horizon)
	o.mu.Unlock()
	if err := o.recent.Prune(horizon); err != nil {
		return err
	}
	return o.requests.Prune(open - min(open, uint64(o.policy.WindowLength)))
}

// A commit gathers what some slices add to the two tables.
type commit struct {
	o                 *Origins
	last, batch, open uint64 // the newest slice, its batch, and the one that is open after it
	whole             uint64
	recent, requests  []wal.Entry
	revoked           revoked
	found             map[request.ID]Found // those that it changes
	runs              map[uint64][]byte    // those that it adds, by first index
}

func (o *Origins) begin() *commit {
	last, open := o.Last()
	return &commit{o: o, last: last, open: open, whole: o.Whole(), revoked: o.lists(), found: map[request.ID]Found{}, runs: map[uint64][]byte{}}
}

func (c *commit) put(to *[]wal.Entry, k kind, key mtc.Hash, data []byte) {
	*to = append(*to, wal.Entry{Batch: c.batch, Key: key, Tag: uint8(k), Data: data})
}

func (c *commit) reach(head *window.Slice) {
	if c.last, c.batch, c.open = head.Number, head.Batch, head.Batch; head.Closes() {
		c.open++
	}
	c.put(&c.recent, kindHead, kindHead.at(c.last), head.Marshal())
}

func (c *commit) add(s Slice) error {
	c.reach(s.Head)
	c.put(&c.recent, kindChange, kindChange.at(c.last), s.Change.Marshal())
	var entered []apply.Record
	var lists []*revocation.List
	for _, r := range s.Change.Records {
		if err := c.index(r); err != nil {
			return err
		}
		if r.Revoked != nil {
			lists = append(lists, r.Revoked)
		} else {
			entered = append(entered, r)
		}
	}
	if list := revocation.Merge(lists...); list != nil {
		c.put(&c.recent, kindRevoked, mtc.Hash{}, list.Marshal())
		c.revoked = c.revoked.with(c.batch, list)
	}
	if err := c.addRuns(entered); err != nil || !s.Head.Closes() {
		return err
	}
	c.put(&c.recent, kindOpening, kindOpening.at(c.batch), s.Opening)
	return c.endTile(s.Head.Size, nil)
}

// index adds a record to its request's value.
func (c *commit) index(r apply.Record) (err error) {
	f, changed := c.found[r.ID]
	if !changed {
		if f, err = c.o.Find(r.ID); err != nil {
			return err
		}
	}
	// It may be there from a commit that reached only the first table.
	known := slices.ContainsFunc(f.Entries, func(e Entry) bool { return e.Index == r.Index })
	if f.Granted = r.Revoked != nil; !f.Granted && !known {
		f.Entries = append(f.Entries, Entry{Batch: c.batch, Index: r.Index, Door: r.Door, Validators: r.Validators})
	}
	c.found[r.ID] = f
	key, value := kindRequest.key(r.ID[:]), f.marshal()
	if c.put(&c.recent, kindRequest, key, value); len(f.Entries) > 1 {
		c.put(&c.requests, kindRequest, key, value)
	}
	return nil
}

// addRuns stores the records of a slice's entries, whose indexes are consecutive.
func (c *commit) addRuns(records []apply.Record) error {
	for len(records) > 0 {
		first := records[0].Index
		room := int(bundle.Width - first%bundle.Width)
		if len(records) < room {
			c.runs[first] = marshalRun(c.last, records)
			c.put(&c.recent, kindRun, kindRun.at(first), c.runs[first])
			return nil
		}
		if err := c.endTile(first, marshalRun(c.last, records[:room])); err != nil {
			return err
		}
		records = records[room:]
	}
	return nil
}

// endTile stores a tile for good: the runs before index end, and then the last, if any.
func (c *commit) endTile(end uint64, last []byte) (err error) {
	var runs []byte
	for first := end - end%bundle.Width; first < end; first++ {
		run := c.runs[first]
		if run == nil {
			if run, err = read(c.o.recent, kindRun.at(first)); err != nil {
				return err
			}
		}
		runs = append(runs, run...)
	}
	if runs = append(runs, last...); len(runs) > 0 {
		c.put(&c.requests, kindTile, kindTile.at(end/bundle.Width), runs)
	}
	return nil
}

func (c *commit) finish() error {
	if len(c.recent) == 0 {
		return nil
	}
	var marks []byte
	for _, n := range []uint64{c.last, c.open, c.whole} {
		marks = binary.BigEndian.AppendUint64(marks, n)
	}
	c.put(&c.recent, kindLast, mtc.Hash{}, marks)
	if err := c.o.requests.Commit(c.requests); err != nil {
		return fmt.Errorf("storing the requests of slice %d: %w", c.last, err)
	}
	if err := c.o.recent.Commit(c.recent); err != nil {
		return fmt.Errorf("storing slice %d: %w", c.last, err)
	}
	c.o.mu.Lock()
	defer c.o.mu.Unlock()
	c.o.last, c.o.open, c.o.whole, c.o.revoked = c.last, c.open, c.whole, c.revoked
	return nil
}
