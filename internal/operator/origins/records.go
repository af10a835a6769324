package origins

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// A run is the records of the entries that one slice put in one tile, as bytes32(records).
// A tile's value is its runs, one after another.

func marshalRun(slice uint64, records []apply.Record) []byte {
	var w wire.Writer
	w.Bytes((&apply.Change{Number: slice, Records: records}).MarshalRecords())
	return w
}

// RequestOf returns the record of an entry whose batch is live or open, or [ErrNotFound].
// The caller must not change its request.
func (o *Origins) RequestOf(index uint64) (apply.Record, error) {
	runs, err := read(o.requests, kindTile.at(index/bundle.Width))
	for first := index; runs == nil && err == nil; first-- {
		if runs, err = read(o.recent, kindRun.at(first)); first%bundle.Width == 0 {
			break
		}
	}
	if err != nil {
		return apply.Record{}, err
	}
	records, err := o.parseRuns(runs)
	if err != nil {
		return apply.Record{}, err
	}
	if i := slices.IndexFunc(records, func(r apply.Record) bool { return r.Index == index }); i >= 0 {
		return records[i], nil
	}
	return apply.Record{}, fmt.Errorf("%w: index %d", ErrNotFound, index)
}

// parsed is some runs, and their records.
type parsed struct {
	runs    []byte
	records []apply.Record
}

// parseRuns remembers its last answer, since a revocation's entries are looked up in order.
func (o *Origins) parseRuns(runs []byte) (all []apply.Record, _ error) {
	if last := o.parsed.Load(); last != nil && bytes.Equal(last.runs, runs) {
		return last.records, nil
	}
	for r := wire.NewReader(runs); r.Len() > 0; {
		_, records, err := apply.ParseRecords(o.policy, r.Bytes())
		if err != nil {
			return nil, damaged(err)
		}
		all = append(all, records...)
	}
	o.parsed.Store(&parsed{runs, all})
	return all, nil
}

// Head returns the encoded head of a slice since the horizon, or nil.
func (o *Origins) Head(slice uint64) ([]byte, error) { return read(o.recent, kindHead.at(slice)) }

// Change returns the encoded change of a slice since the horizon, or nil.
func (o *Origins) Change(slice uint64) ([]byte, error) { return read(o.recent, kindChange.at(slice)) }

// Opening returns what was stored with the close of a batch since the horizon, or nil.
func (o *Origins) Opening(closed uint64) ([]byte, error) {
	return read(o.recent, kindOpening.at(closed))
}
