package tally

import (
	"iter"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// keysPerPage keeps a page of keys to 1 MiB.
const keysPerPage = 1 << 15

// addKeys ends a new list with the keys that its batch has listed, in pages that have
// no lines. Later tallies read them here, so the lists stay all the state that they need.
func (l *List) addKeys(p *policy.Policy, keys []mtc.Hash) {
	for some := range slices.Chunk(keys, keysPerPage) {
		body := wire.Writer(encodePage(p, 0, 0, nil, nil).Body)
		body.Hashes(some)
		page := &Page{Name: wire.Name(p, "outcome page", body), Body: body, keys: some}
		l.Pages, l.PageNames = append(l.Pages, page), append(l.PageNames, page.Name)
		l.setName(p)
	}
}

// Later yields the outcomes that are not a request's first, which are the front of the list.
func (l *List) Later() iter.Seq[Outcome] {
	return func(yield func(Outcome) bool) {
		for _, page := range l.Pages {
			for i := range page.len() {
				if o := page.outcome(i); o.FirstChance || !yield(o) {
					return
				}
			}
		}
	}
}
