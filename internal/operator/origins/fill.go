package origins

import (
	"encoding/binary"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
)

// Gap returns the live batches whose records [Origins.Skip] has passed over, and Fill has yet to bring.
func (o *Origins) Gap() apply.Gap { return o.standing().gap }

// Fill durably stores a page that [apply.Gap.Less] has passed, unless the gap is no longer as it was.
// No two calls may run at once.
func (o *Origins) Fill(was, left apply.Gap, page *apply.Page) error {
	batch := was.To - 1
	// No Append writes these tiles, so none need wait for the lock meanwhile.
	store := o.storePage
	if was.LacksOnlyGrants() {
		store = o.storeGrants
	}
	if err := store(was, page); err != nil && o.Gap() == was { // Otherwise the batch may have expired under it.
		return err
	}
	o.writing.Lock()
	defer o.writing.Unlock()
	c := o.begin()
	if c.gap != was {
		return nil
	}
	c.batch, c.gap = batch, left
	for _, r := range page.Records {
		if err := c.addRepeat(r); err != nil {
			return err
		}
	}
	c.batch = c.open // The marks must outlast pruning.
	return c.write()
}

// storeGrants stores a page's grants, and with the first of a batch its hash table.
func (o *Origins) storeGrants(gap apply.Gap, page *apply.Page) error {
	c := &commit{o: o, batch: gap.To - 1}
	if c.putPage(c.putFullPages(page.Grants)); page.Grants.Before.Count == 0 {
		if err := c.tabulateGrants(); err != nil {
			return err
		}
	}
	return o.requests.Commit(c.requests)
}

// storePage stores a page's tiles, and the segments that they complete. A tile may be filled by several, from its end.
func (o *Origins) storePage(gap apply.Gap, page *apply.Page) error {
	c := &commit{o: o, batch: gap.To - 1}
	c.put(&c.requests, kindCopied, kindCopied.at(c.batch), []byte{1})
	if c.put(&c.requests, kindOpening, kindOpening.at(c.batch), page.Opening); len(page.Records) == 0 {
		return o.requests.Commit(c.requests)
	}
	from := page.Records[0].Index
	if gap.Chain == (mtc.Hash{}) {
		o.ends[c.batch] = from + uint64(len(page.Records))
		c.put(&c.requests, kindEnd, kindEnd.at(c.batch), binary.BigEndian.AppendUint64(nil, o.ends[c.batch]))
	}
	for chain, rest := page.Before, page.Records; len(rest) > 0; {
		number, count := rest[0].Index/bundle.Width, min(len(rest), int(bundle.Width-rest[0].Index%bundle.Width))
		_, held, err := o.Tile(number)
		if err != nil {
			return err
		}
		later := slices.DeleteFunc(slices.Clone(held), func(r apply.Record) bool { return r.Index <= rest[count-1].Index })
		records := slices.Concat(rest[:count], later)
		c.putTile(number, slices.Concat(chain[:], marshalRun(records)), records)
		chain, rest = apply.ChainEntries(o.policy, chain, rest[:count]...), rest[count:]
	}
	if err := o.requests.Commit(c.requests); err != nil {
		return err
	}
	if page.Before == (mtc.Hash{}) {
		from = 0
	}
	return o.tabulate(c.batch, from, o.ends[c.batch])
}
