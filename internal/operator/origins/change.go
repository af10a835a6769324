package origins

import (
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// The tiles have the records of a slice's entries. So a change that has no others is stored without them:
//
//	the first's index (8) ‖ their number (4) ‖ the change with no records

func (c *commit) putChange(change *apply.Change) {
	if len(change.Records) == 0 || slices.ContainsFunc(change.Records, func(r apply.Record) bool { return r.Revoked != nil }) {
		c.put(&c.recent, kindChange, kindChange.at(c.last), change.Marshal())
		return
	}
	var w wire.Writer
	w.U64(change.Records[0].Index)
	w.U32(len(change.Records))
	brief := *change
	brief.Records = nil
	c.put(&c.recent, kindBriefChange, kindBriefChange.at(c.last), append(w, brief.Marshal()...))
}

// Change returns the encoded change of a slice since the horizon, or nil.
func (o *Origins) Change(slice uint64) ([]byte, error) {
	value, err := read(o.recent, kindBriefChange.at(slice))
	if err != nil {
		return nil, err
	} else if value == nil {
		return read(o.recent, kindChange.at(slice))
	}
	r := wire.NewReader(value)
	first, count := r.U64(), r.U32()
	change, err := apply.ParseChange(o.policy, r.Raw(r.Len()))
	if err != nil {
		return nil, damaged(err)
	}
	change.Records = make([]apply.Record, count)
	some := o.lastWritten[first/bundle.Width%tilesKept].Load()
	for i := range change.Records {
		index := first + uint64(i)
		if !some.has(index) {
			if some, err = o.recordsAt(index, new(tileBuffer)); err != nil {
				return nil, err
			}
		}
		if change.Records[i], err = o.recordIn(some, index); errors.Is(err, ErrNotFound) {
			return nil, nil // It has just been pruned, or a gap begins in its batch.
		} else if err != nil {
			return nil, err
		}
	}
	return change.Marshal(), nil
}
