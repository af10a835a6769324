package origins

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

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
	return o.prune(min(horizon, o.Whole()), c.open) // What the stored marks do not cover would seem lost.
}

// Skip goes on after a window without the slices before it, as an operator does that was away
// for longer than any request lasts. That leaves a [Origins.Gap], which takes in any earlier one.
func (o *Origins) Skip(w *window.Window, opening []byte) error {
	o.writing.Lock()
	defer o.writing.Unlock()
	c := o.begin()
	if w.Closing.Number > c.last {
		if c.gap.IsEmpty() {
			c.gap.From = max(c.open, w.Boundary3)
		}
		c.gap = apply.Gap{From: c.gap.From, To: w.Number + 1, End: w.Size}
		c.reach(w.Slice())
		c.whole, c.loose.first = c.open, c.loose.end
		c.put(&c.requests, kindOpening, kindOpening.at(w.Number), opening)
	}
	return c.finish()
}

// Retention is the least time for which an entry's request is kept, though its certificate expires sooner.
const Retention = 7 * 24 * time.Hour

// oldest returns the first batch whose requests are kept.
func (o *Origins) oldest(open uint64) uint64 {
	return open - min(open, uint64(max(o.policy.WindowLength, int(Retention/o.policy.Period)+2)))
}

func (o *Origins) prune(horizon, open uint64) error {
	if horizon <= o.horizon {
		return nil
	}
	o.mu.Lock()
	o.horizon, o.revoked = horizon, o.revoked.from(horizon)
	maps.DeleteFunc(o.repeated, func(_ uint64, r *repeat) bool { return r.batch < o.oldest(open) })
	o.sealed = o.from(min(horizon, o.oldest(open)))
	o.mu.Unlock()
	if err := o.recent.Prune(horizon); err != nil {
		return err
	}
	return o.requests.Prune(min(horizon, o.oldest(open)))
}

// A commit gathers what some slices add to the two tables.
type commit struct {
	o *Origins
	marks
	batch            uint64 // of what is being added
	recent, requests []wal.Entry
	revoked          Revoked
	sealed           []segment
	loose            segment
	cells            []uint64                        // those that it adds to loose
	runs             map[uint64][]byte               // those that it adds, by first index
	tiles            [][]byte                        // the runs of those that it ends
	repeats          map[request.ID]*revocation.List // those that it changes
}

func (o *Origins) begin() *commit {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return &commit{o: o, marks: o.marks, revoked: o.revoked, loose: o.loose, runs: map[uint64][]byte{}, repeats: map[request.ID]*revocation.List{}}
}

func (c *commit) put(to *[]wal.Entry, k kind, key mtc.Hash, data []byte) {
	*to = append(*to, wal.Entry{Batch: c.batch, Key: key, Tag: uint8(k), Data: data})
}

func (c *commit) reach(head *window.Slice) {
	if c.last, c.batch, c.open = head.Number, head.Batch, head.Batch; head.Closes() {
		c.open++
		c.chain, c.gap.From = mtc.Hash{}, max(c.gap.From, c.o.oldest(c.open))
	}
	c.put(&c.recent, kindHead, kindHead.at(c.last), head.Marshal())
}

func (c *commit) add(s Slice) error {
	c.reach(s.Head)
	c.putChange(s.Change)
	var entered []apply.Record
	var lists []*revocation.List
	for _, r := range s.Change.Records {
		if err := c.addRepeat(r); err != nil {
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
	if err := cmp.Or(c.addGrants(s.Change), c.addRuns(entered)); err != nil || !s.Head.Closes() {
		return err
	}
	c.put(&c.requests, kindOpening, kindOpening.at(c.batch), s.Opening)
	c.sealLoose()
	return cmp.Or(c.closeGrants(), c.endTile(s.Head.Size, nil, nil))
}

// addRepeat notes an entry that is not its request's first. Its record names all the earlier ones,
// so the newest says it all, in whatever order they come.
func (c *commit) addRepeat(r apply.Record) (err error) {
	if r.Related == nil {
		return nil
	}
	known := c.repeats[r.ID]
	if known == nil {
		if known, err = c.o.Repeats(r.ID); err != nil {
			return err
		}
	}
	if !known.HasIndex(r.Index) {
		c.repeats[r.ID] = revocation.Merge(r.Related, revocation.New([]revocation.Range{revocation.One(r.Index)}, nil))
		c.put(&c.requests, kindRepeats, kindRepeats.key(r.ID[:]), c.repeats[r.ID].Marshal())
	}
	return nil
}

// addRuns stores the records of a slice's entries, whose indexes are consecutive.
func (c *commit) addRuns(records []apply.Record) error {
	for len(records) > 0 {
		first := records[0].Index
		room := int(bundle.Width - first%bundle.Width)
		some := records[:min(room, len(records))]
		run := marshalRun(some)
		if room == bundle.Width {
			run = slices.Concat(c.chain[:], run)
		}
		c.addCells(some)
		c.chain, records = apply.ChainEntries(c.o.policy, c.chain, some...), records[len(some):]
		if len(some) < room {
			c.runs[first] = run
			c.put(&c.recent, kindRun, kindRun.at(first), run)
		} else if err := c.endTile(first, run, some); err != nil {
			return err
		}
	}
	return nil
}

// endTile stores a tile for good: the runs before index end, and then the last, if any, with its records.
func (c *commit) endTile(end uint64, last []byte, records []apply.Record) error {
	runs, err := c.o.runsBefore(end, c.runs)
	if err != nil {
		return err
	}
	earlier, err := c.o.parseRuns(runs[min(len(runs), mtc.HashSize):])
	if err != nil {
		return err
	}
	if runs = append(runs, last...); len(runs) > 0 {
		c.putTile(end/bundle.Width, runs, append(earlier, records...))
		c.tiles = append(c.tiles, runs[mtc.HashSize:])
	}
	return nil
}

func (c *commit) finish() error {
	if len(c.recent) == 0 {
		return nil
	}
	return c.write()
}

func (c *commit) write() error {
	if len(c.requests) > 0 || c.gap != c.o.gap || c.o.last == 0 {
		c.written++
		c.put(&c.requests, kindWritten, kindWritten.at(0), binary.BigEndian.AppendUint64(nil, c.written))
	}
	c.put(&c.recent, kindLast, mtc.Hash{}, c.marshal())
	if err := c.o.requests.Commit(c.requests); err != nil {
		return fmt.Errorf("storing the requests of slice %d: %w", c.last, err)
	}
	if err := c.o.recent.Commit(c.recent); err != nil {
		return fmt.Errorf("storing slice %d: %w", c.last, err)
	}
	for _, runs := range c.tiles {
		if some, err := cutRuns(runs); err == nil {
			c.o.remember(some)
		}
	}
	c.o.mu.Lock()
	defer c.o.mu.Unlock()
	c.o.marks, c.o.revoked = c.marks, c.revoked
	for _, e := range c.requests {
		_ = c.o.note(e, func() ([]byte, error) { return e.Data, nil }) // It has just been encoded.
	}
	c.o.take(c)
	c.o.trim(c.whole)
	return nil
}
