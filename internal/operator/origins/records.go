package origins

import (
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
)

// The tiles in memory hold some seconds' entries at the highest load, in at most 64 MiB.
const (
	tilesKept   = 128
	maxTileKept = 512 << 10
)

// A run is the records of the entries that one slice put in one tile, as bytes32(records).
// A tile's value is the chain of the batch's records before it, and then its runs. The run
// that begins a tile is stored with that chain in front.

func marshalRun(records []apply.Record) []byte {
	var w wire.Writer
	w.Bytes(apply.MarshalRecords(records))
	return w
}

// Tile returns the records of an entry tile that is full or ends its batch, and the chain before them.
// In a gap it may have only the last of them, or none. The caller must not change them.
func (o *Origins) Tile(number uint64) (before mtc.Hash, _ []apply.Record, _ error) {
	value, err := read(o.requests, kindTile.at(number))
	if value == nil {
		return before, nil, err
	}
	records, err := o.parseRuns(value[copy(before[:], value):])
	return before, records, err
}

// RecordsBefore returns the records that are stored of the entries before an index, in the tile of the last.
// That is where the tile, a batch or a slice ends.
func (o *Origins) RecordsBefore(end uint64) (records []apply.Record, err error) {
	_, records, err = o.tileUpTo(end)
	return records, err
}

// tileUpTo is Tile for the entries before an index, in the tile of the last. That may be unfinished.
func (o *Origins) tileUpTo(end uint64) (before mtc.Hash, records []apply.Record, err error) {
	if before, records, err = o.Tile((end - 1) / bundle.Width); records != nil && records[0].Index%bundle.Width == 0 || err != nil {
		return before, slices.DeleteFunc(records, func(r apply.Record) bool { return r.Index >= end }), err
	}
	runs, err := o.runsBefore(end, nil)
	if err == nil {
		records, err = o.parseRuns(runs[copy(before[:], runs):])
	}
	return before, records, err
}

// runsBefore joins the runs of an unfinished tile, of which some may not be stored yet.
func (o *Origins) runsBefore(end uint64, unstored map[uint64][]byte) (runs []byte, err error) {
	for first := end - end%bundle.Width; first < end && err == nil; first++ {
		run := unstored[first]
		if run == nil {
			run, err = read(o.recent, kindRun.at(first))
		}
		runs = append(runs, run...)
	}
	return runs, err
}

// RequestOf returns the record of an entry whose batch is live or open, or [ErrNotFound], or [ErrGap].
func (o *Origins) RequestOf(index uint64) (apply.Record, error) {
	runs, err := o.runsFor(index)
	if err != nil {
		return apply.Record{}, err
	}
	return o.recordIn(runs, index)
}

// FoundRequest is [Origins.RequestOf] for an entry that has just been found, and so is not pruned.
// The owners of a slice all ask at once, so it keeps the last few tiles that it has read.
func (o *Origins) FoundRequest(index uint64) (apply.Record, error) {
	kept := &o.lastRead[index/bundle.Width%tilesKept]
	if runs := kept.Load(); runs != nil {
		if record, err := o.recordIn(*runs, index); err == nil {
			return record, nil
		}
	}
	runs, err := o.runsFor(index)
	if err != nil {
		return apply.Record{}, err
	}
	if len(runs) <= maxTileKept {
		kept.Store(&runs)
	}
	return o.recordIn(runs, index)
}

func (o *Origins) runsFor(index uint64) ([]byte, error) {
	if o.Gap().Hides(index) {
		return nil, fmt.Errorf("%w: index %d", ErrGap, index)
	}
	return o.runsAt(index)
}

func (o *Origins) recordIn(runs []byte, index uint64) (apply.Record, error) {
	for r := wire.NewReader(runs); r.Len() > 0; {
		records, err := apply.FindRecords(o.policy, r.Bytes(), index)
		if err != nil {
			return apply.Record{}, damaged(err)
		}
		if len(records) > 0 {
			return records[0], nil
		}
	}
	return apply.Record{}, fmt.Errorf("%w: index %d", ErrNotFound, index)
}

// runsAt returns those of an index's tile, or if that is unfinished, the last run that begins at the index or before.
func (o *Origins) runsAt(index uint64) ([]byte, error) {
	if !o.isUnfinished(index) {
		if tile, err := read(o.requests, kindTile.at(index/bundle.Width)); tile != nil || err != nil {
			return tile[min(len(tile), mtc.HashSize):], err
		}
	}
	for first := index; ; first-- {
		run, err := read(o.recent, kindRun.at(first))
		switch {
		case err != nil:
			return nil, err
		case first%bundle.Width == 0:
			return run[min(len(run), mtc.HashSize):], nil
		case run != nil:
			return run, nil
		}
	}
}

// isUnfinished reports whether an entry's tile is still growing. If recent was lost while a gap
// was being filled, requests may have the end of that tile already.
func (o *Origins) isUnfinished(index uint64) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return max(o.loose.first, o.loose.end-o.loose.end%bundle.Width) <= index && index < o.loose.end
}

func (o *Origins) parseRuns(runs []byte) (all []apply.Record, _ error) {
	for r := wire.NewReader(runs); r.Len() > 0; {
		records, err := apply.ParseRecords(o.policy, r.Bytes())
		if err != nil {
			return nil, damaged(err)
		}
		all = append(all, records...)
	}
	return all, nil
}

// Head returns the encoded head of a slice since the horizon, or nil.
func (o *Origins) Head(slice uint64) ([]byte, error) { return read(o.recent, kindHead.at(slice)) }

// Change returns the encoded change of a slice since the horizon, or nil.
func (o *Origins) Change(slice uint64) ([]byte, error) { return read(o.recent, kindChange.at(slice)) }

// Opening returns what was stored with the close of a live batch, or nil.
func (o *Origins) Opening(closed uint64) ([]byte, error) {
	return read(o.requests, kindOpening.at(closed))
}
