package origins

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Within a request's lifetime a grant has a key of its own in recent. After that it is in a page of
// its batch's chain. A closed batch has a hash table of those, with cells as in a segment:
//
//	hash of the ID (46 bits) ‖ the number of the page (18)
//
// Its salt is the end of the chain, which nobody knows until the last grant.

// A Grant says where a revocation was granted.
type Grant struct {
	Batch, Slice uint64
	ListsKeys    bool
	Validators   policy.Set
}

// A grant's value begins with true. One that begins with false is an earlier release's, for entries.
func (g Grant) marshal() []byte {
	var w wire.Writer
	w.Bool(true)
	w.U64(g.Batch)
	w.U64(g.Slice)
	w.Bool(g.ListsKeys)
	w.U64(uint64(g.Validators))
	return w
}

// keyedGrant finds a grant that has a key of its own.
func keyedGrant(t table, id request.ID) (Found, error) {
	value, err := read(t, kindGrant.key(id[:]))
	if r := wire.NewReader(value); value != nil && r.Bool() {
		return Found{Granted: true, Grant: Grant{r.U64(), r.U64(), r.Bool(), policy.Set(r.U64())}}, nil
	}
	return Found{}, err
}

// addGrants stores a slice's grants, and the pages that they fill.
func (c *commit) addGrants(change *apply.Change) error {
	grants := change.Grants()
	for _, g := range grants {
		key, value := kindGrant.key(g.ID[:]), Grant{c.batch, g.Slice, g.ListsKeys, g.Validators}.marshal()
		if c.put(&c.recent, kindGrant, key, value); change.Rules == seal.Rules0 { // No chain has it.
			c.put(&c.requests, kindGrant, key, value)
		}
	}
	if len(grants) == 0 || change.Rules == seal.Rules0 {
		return nil
	}
	run, err := c.openGrants()
	if err != nil {
		return err
	}
	run.Grants = append(run.Grants, grants...)
	c.put(&c.recent, kindOpenGrants, kindOpenGrants.at(c.batch), marshalGrants(c.putFullPages(run)))
	return nil
}

// openGrants returns the batch's grants after its last full page.
func (c *commit) openGrants() (apply.GrantRun, error) {
	return readGrants(pending{c.o.recent, c.recent}, kindOpenGrants.at(c.batch))
}

// putFullPages takes a run that begins a page, and returns what is left of it.
func (c *commit) putFullPages(run apply.GrantRun) apply.GrantRun {
	for len(run.Grants) >= apply.GrantsPerPage {
		page := apply.GrantRun{Before: run.Before, Grants: run.Grants[:apply.GrantsPerPage]}
		c.putPage(page)
		run = apply.GrantRun{Before: page.End(c.o.policy), Grants: run.Grants[apply.GrantsPerPage:]}
	}
	return run
}

func (c *commit) putPage(page apply.GrantRun) {
	if len(page.Grants) > 0 {
		c.put(&c.requests, kindGrantPage, kindGrantPage.in(c.batch, page.Before.Count/apply.GrantsPerPage), marshalGrants(page))
	}
}

// closeGrants stores the batch's last page, and its hash table.
func (c *commit) closeGrants() error {
	last, err := c.openGrants()
	if err != nil {
		return err
	}
	c.putPage(last)
	return c.tabulateGrants()
}

// tabulateGrants stores the hash table of a batch whose pages are all stored, or in the commit.
func (c *commit) tabulateGrants() error {
	var grants []apply.Grant
	var last apply.GrantRun
	for number, pages := uint64(0), (pending{c.o.requests, c.requests}); ; number++ {
		page, err := readGrants(pages, kindGrantPage.in(c.batch, number))
		if err != nil || len(page.Grants) == 0 && number == 0 {
			return err
		} else if len(page.Grants) == 0 {
			break
		}
		grants, last = append(grants, page.Grants...), page
	}
	end := last.End(c.o.policy)
	s := grantTable(end)
	buckets := make([]wire.Writer, 1<<s.bucketBits)
	for i, g := range grants {
		hash := s.hash(g.ID[:])
		buckets[s.bucketOf(hash)].U64(hash | uint64(i/apply.GrantsPerPage))
	}
	for i, bucket := range buckets {
		c.put(&c.requests, kindGrantBucket, kindGrantBucket.in(c.batch, uint64(i)), bucket)
	}
	c.put(&c.requests, kindGrantEnd, kindGrantEnd.at(c.batch), marshalGrants(apply.GrantRun{Before: end}))
	return nil
}

// grantTable describes the hash table of a batch whose chain has that end.
func grantTable(end apply.GrantChain) segment {
	return segment{salt: end.Hash, bucketBits: bits.Len64((end.Count - 1) / cellsPerBucket)}
}

// oldGrant finds a revocation in the closed batches up to one.
func (o *Origins) oldGrant(id request.ID, last uint64) (Found, error) {
	f, err := keyedGrant(o.requests, id)
	for batch := max(id.Batch(), o.oldest(o.standing().open)); batch <= last && !f.Granted && err == nil; batch++ {
		f, err = o.grantIn(batch, id)
	}
	return f, err
}

// grantIn finds nothing in a batch that has just expired.
func (o *Origins) grantIn(batch uint64, id request.ID) (Found, error) {
	end, err := readGrants(o.requests, kindGrantEnd.at(batch))
	if end.Before.Count == 0 {
		return Found{}, err
	}
	s := grantTable(end.Before)
	hash := s.hash(id[:])
	cells, err := read(o.requests, kindGrantBucket.in(batch, s.bucketOf(hash)))
	for ; len(cells) >= cellSize && err == nil; cells = cells[cellSize:] {
		var page apply.GrantRun
		if cell := binary.BigEndian.Uint64(cells); cell&^placeMask == hash {
			page, err = o.Grants(batch, cell&placeMask)
		}
		if i := slices.IndexFunc(page.Grants, func(g apply.Grant) bool { return g.ID == id }); i >= 0 {
			g := page.Grants[i]
			return Found{Granted: true, Grant: Grant{batch, g.Slice, g.ListsKeys, g.Validators}}, nil
		}
	}
	return Found{}, err
}

// MayLackGrants reports whether a closed batch was copied, and had slices under [seal.Rules0], whose grants no chain has.
// Nothing shows under which rules the first batch with slices began.
func (o *Origins) MayLackGrants(batch, firstWithSlices uint64) (bool, error) {
	mark, err := read(o.requests, kindCopied.at(batch))
	if mark == nil && err == nil {
		mark, err = read(o.requests, kindEnd.at(batch)) // An earlier release left only this.
	}
	if mark == nil || err != nil || batch == firstWithSlices {
		return mark != nil, err
	}
	// The batch of the upgrade closed under later rules than it began with.
	for _, closed := range []uint64{batch, batch - 1} {
		if o.standing().lacks(closed, closed) {
			return false, ErrGap
		}
		if opening, err := o.Opening(closed); err != nil || opening != nil && apply.ClosedUnder(opening) == seal.Rules0 {
			return err == nil, err
		}
	}
	return false, nil
}

// Grants returns a page of a closed batch's grants. It is empty if it is not stored.
func (o *Origins) Grants(batch, page uint64) (apply.GrantRun, error) {
	return readGrants(o.requests, kindGrantPage.in(batch, page))
}

func marshalGrants(run apply.GrantRun) []byte {
	var w wire.Writer
	run.Write(&w)
	return w
}

func readGrants(t reader, key mtc.Hash) (apply.GrantRun, error) {
	value, err := read(t, key)
	if value == nil {
		return apply.GrantRun{}, err
	}
	r := wire.NewReader(value)
	run := apply.ReadGrantRun(r)
	if err := r.Done(); err != nil {
		return apply.GrantRun{}, damaged(err)
	}
	return run, nil
}

// pending is a table as it will be after a commit.
type pending struct {
	stored reader
	added  []wal.Entry
}

func (p pending) Read(key mtc.Hash) ([]byte, error) {
	for _, e := range slices.Backward(p.added) {
		if e.Key == key {
			return e.Data, nil
		}
	}
	return p.stored.Read(key)
}
