package slicesim

import (
	"bytes"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// This is the part of the origins that outlasts a request, and that is copied after a leap.

func (o origins) Gap() apply.Gap { return o.gap }

func (o origins) Fill(was, left apply.Gap, page *apply.Page) error {
	return o.write(indexing, func() {
		o.run.count("pages of records copied")
		if run := page.Grants; was.LacksOnlyGrants() {
			o.run.count("pages of grants copied")
			if !slices.Equal(run.Grants, o.run.grantsOf(was.To - 1)[run.Before.Count:was.Grants.Count]) {
				o.run.violate("whole", "operator %d stores false grants of batch %d", o.number, was.To-1)
			}
		} else if left.To < was.To && len(o.run.grantsOf(left.To)) > 0 {
			o.run.violate("whole", "operator %d passes over the grants of batch %d", o.number, left.To)
		}
		for _, record := range page.Records {
			if e := o.run.entries[record.Index]; e == nil || !bytes.Equal(marshal(record), marshal(e.record)) {
				o.run.violate("whole", "operator %d stores a false record of entry %d", o.number, record.Index)
			}
		}
		for index, e := range o.run.entries {
			sent := len(page.Records) > 0 && page.Records[0].Index <= index && index <= page.Records[len(page.Records)-1].Index
			if lacks(was, e) && !lacks(left, e) && !sent {
				o.run.violate("whole", "operator %d passes over an entry of batch %d", o.number, e.batch)
			}
		}
		if o.gap == was {
			o.gap = left
			o.redeem()
		}
	})
}

func marshal(r apply.Record) []byte { return apply.MarshalRecords([]apply.Record{r}) }

func lacks(g apply.Gap, e *entry) bool { return g.From <= e.batch && e.batch < g.To && e.index < g.End }

func (o origins) Parted(list *revocation.List) (indexes []uint64) {
	for index := range list.Indexes() {
		var known *revocation.List
		if e := o.run.entries[index]; e != nil {
			known, _ = o.Repeats(e.site.id)
		}
		if !o.gap.Hides(index) || known != nil && !list.Includes(known) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (o origins) RequestOf(index uint64) (request.ID, bool, error) {
	if o.gap.Hides(index) {
		o.run.count("look-ups of an entry that is not yet copied")
		return request.ID{}, false, slicedriver.ErrNotIndexed
	}
	if e := o.run.entries[index]; e != nil && by(e.slice, o.indexed) {
		return e.site.id, true, nil
	}
	return request.ID{}, false, nil
}

func (o origins) FindOld(id request.ID) (entries []slicer.Entry, _ error) {
	if !o.gap.IsEmpty() && id.Batch() < o.gap.To {
		return nil, slicedriver.ErrNotIndexed
	}
	if s := o.run.byID[id]; s != nil {
		for _, e := range s.entries {
			if by(e.slice, o.indexed) {
				entries = append(entries, slicer.Entry{Batch: e.batch, Index: e.index, Door: e.door, Validators: e.validators, Revoked: by(e.revokedIn, o.indexed)})
			}
		}
	}
	return entries, nil
}

func (o origins) Repeats(id request.ID) (list *revocation.List, _ error) {
	for _, e := range o.run.byID[id].entries {
		if e.record.Related != nil && by(e.slice, o.indexed) && !lacks(o.gap, e) {
			list = revocation.Merge(e.record.Related, revocation.New([]revocation.Range{revocation.One(e.index)}, nil))
		}
	}
	return list, nil
}

func (o origins) Tile(number uint64) (before mtc.Hash, records []apply.Record, _ error) {
	first := number * bundle.Width
	for o.run.entries[first] != nil && o.run.entries[first-1] != nil {
		first--
	}
	for index := first; index < (number+1)*bundle.Width && o.run.entries[index] != nil; index++ {
		if e := o.run.entries[index]; index < number*bundle.Width || lacks(o.gap, e) {
			before = apply.ChainEntries(o.run.policy, before, e.record)
		} else if by(e.slice, o.indexed) {
			records = append(records, e.record)
		}
	}
	return before, records, nil
}

// grantsOf returns those of a closed batch.
func (r *run) grantsOf(batch uint64) (grants []apply.Grant) {
	for s := r.closings[batch]; s != nil && s.head.Batch == batch; s = r.slice(s.head.Number - 1) {
		grants = append(s.Change.Grants(), grants...)
	}
	return grants
}

func (o origins) Grants(batch, page uint64) (apply.GrantRun, error) {
	grants, first := o.run.grantsOf(batch), page*apply.GrantsPerPage
	if first >= uint64(len(grants)) || o.run.closings[batch].head.Number > o.indexed || o.gap.From <= batch && batch < o.gap.To {
		return apply.GrantRun{}, nil
	}
	return apply.GrantRun{Before: apply.GrantChain{}.With(o.run.policy, grants[:first]...), Grants: grants[first:min(first+apply.GrantsPerPage, uint64(len(grants)))]}, nil
}

func (o origins) Opening(closed uint64) ([]byte, error) {
	s := o.run.closings[closed]
	if s == nil || s.head.Number > o.indexed || o.gap.From <= closed && closed < o.gap.To && s.head.Number != o.followed {
		return nil, nil
	}
	return s.After.Opening(), nil
}

// findOld returns the entries of a request from any batch, unless the origins cannot tell.
func (l *life) findOld(id request.ID) (_ []slicer.Entry, sure bool) {
	entries, err := origins{&job{life: l}}.FindOld(id)
	closing := l.run.closings[l.served-1]
	return entries, entries != nil || err == nil && !l.summary.Recovering && (closing == nil || l.indexed >= closing.head.Number)
}
