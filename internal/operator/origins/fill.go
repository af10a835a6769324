package origins

import (
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// Gap returns the live batches whose records [Origins.Skip] has passed over, and Fill has yet to bring.
func (o *Origins) Gap() apply.Gap {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.gap
}

// Fill durably stores a page that [apply.Gap.Less] has passed, unless the gap is no longer as it was.
// No two calls may run at once.
func (o *Origins) Fill(was, left apply.Gap, page *apply.Page) error {
	batch := was.To - 1
	// No Append writes these tiles, so none need wait for the lock meanwhile.
	tiles, err := o.tilesOf(batch, page)
	if err == nil {
		err = o.requests.Commit(tiles)
	}
	if err != nil {
		return err
	}
	o.writing.Lock()
	defer o.writing.Unlock()
	c := o.begin()
	if c.gap != was {
		return nil
	}
	c.batch, c.gap = batch, left
	if count := len(page.Records); count > 0 && was.Chain == (mtc.Hash{}) {
		c.askForTable(page.Records[count-1].Index + 1)
	}
	for _, r := range page.Records {
		if err := c.addRepeat(r); err != nil {
			return err
		}
	}
	c.batch = c.open // The marks must outlast pruning.
	return c.write()
}

// tilesOf returns what the long table keeps of a page. A tile may be filled by several, from its end.
func (o *Origins) tilesOf(batch uint64, page *apply.Page) ([]wal.Entry, error) {
	c := &commit{batch: batch}
	c.put(&c.requests, kindOpening, kindOpening.at(batch), page.Opening)
	for chain, rest := page.Before, page.Records; len(rest) > 0; {
		number, count := rest[0].Index/bundle.Width, min(len(rest), int(bundle.Width-rest[0].Index%bundle.Width))
		_, held, err := o.Tile(number)
		if err != nil {
			return nil, err
		}
		later := slices.DeleteFunc(slices.Clone(held), func(r apply.Record) bool { return r.Index <= rest[count-1].Index })
		c.put(&c.requests, kindTile, kindTile.at(number), slices.Concat(chain[:], marshalRun(slices.Concat(rest[:count], later))))
		chain, rest = apply.ChainEntries(o.policy, chain, rest[:count]...), rest[count:]
	}
	return c.requests, nil
}
