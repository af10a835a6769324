package statuspage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A search reads the bundles that the index of names points to, newest first, a
// page at a time. A batch that the index lacks is read through. Searches take
// turns on one core, and have a budget of bundles that keeps them to a fraction
// of it. Once that is spent, pages are short.
const (
	pageBundles = 40_000 // ten million entries
	shortPage   = 200
	pageHits    = 20
	turnTimeout = 3 * time.Second
)

var errBusy = errors.New("too many searches are running")

// A search is one page of the entries that cover a name.
type search struct {
	Name string
	Hits []hit
	// Newest and Oldest are the batches that it read, if Read is set.
	Read           bool
	Newest, Oldest uint64
	Unread         uint64 // of those batches, how many are not held here
	// Before is the index from which the next page goes on, or 0 at the end.
	Before uint64

	doubted bool      // a hit may be revoked, and not say so
	wanted  [2]string // the name, and the wildcard that covers it
	left    int       // the bundles that it may yet read
}

type hit struct {
	Batch, Index uint64
	Names        []string
	NotAfter     time.Time
	Validators   policy.Set
	Usable       bool
	Revoked      bool
	Expired      bool
}

type searcher struct {
	store       *logstore.Store
	index       *nameindex.Index
	revocation  func(index uint64, entry *mtc.Entry) (window.Revocation, bool, error)
	pageBundles int
	budget      *rate.Limiter
	turn        chan struct{} // held by the search that is using the fields below

	data    []byte
	decoder bundle.Decoder
}

func newSearcher(o Options) *searcher {
	return &searcher{
		store: o.Store, index: o.Names, revocation: o.revocation, pageBundles: pageBundles,
		budget: limit.SearchBundles.Bucket(), turn: make(chan struct{}, 1),
	}
}

// search returns a page of the live entries for name whose index is below before.
func (s *searcher) search(ctx context.Context, name string, before uint64) (*search, error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-time.After(turnTimeout):
		return nil, errBusy
	}
	allowed := min(max(int(s.budget.Tokens()), shortPage), s.pageBundles)
	found := &search{Name: name, wanted: nameindex.Covering(name), left: allowed}
	defer func() { s.budget.ReserveN(time.Now(), allowed-found.left) }()

	for _, b := range slices.Backward(s.shelves()) {
		if b.Start >= before {
			continue
		}
		found.Oldest = b.number
		if !found.Read {
			found.Read, found.Newest = true, found.Oldest
		}
		if err := s.searchBatch(found, b, before); err != nil {
			found.Unread++
		}
		if found.Before > 0 || ctx.Err() != nil {
			break
		}
	}
	return found, ctx.Err()
}

// A shelf is a batch that can be searched. The open one has no hash.
type shelf struct {
	mtc.Subtree
	number uint64
	open   *logstore.Shown
}

// shelves returns the live batches and the open one, oldest first.
func (s *searcher) shelves() (all []shelf) {
	open, w := s.store.Shown(), s.store.Latest() // in this order, or a close between them would hide a batch
	if w != nil {
		for i, head := range w.Batches {
			all = append(all, shelf{Subtree: head, number: w.First() + uint64(i)})
		}
	}
	if open != nil && (w == nil || open.Batch > w.Number) {
		all = append(all, shelf{mtc.Subtree{Start: open.Start, End: open.Size}, open.Batch, open})
	}
	return all
}

// searchBatch sets found.Before if the page fills up.
func (s *searcher) searchBatch(found *search, b shelf, before uint64) error {
	if b.open != nil {
		return s.searchBundles(found, b, before, s.index.OpenBundles(b.open, found.wanted[:]...), func(_ []byte, i int) ([]byte, error) {
			first := b.Start + uint64(i)*bundle.Width
			return s.store.EntryTile(first/bundle.Width, int(min(b.End-first, bundle.Width)))
		})
	}
	bundles, indexed := s.index.Bundles(b.number, b.Subtree, found.wanted[:]...)
	for i := 0; !indexed && i < bundle.Count(b.Subtree); i++ {
		bundles = append(bundles, i)
	}
	if len(bundles) == 0 {
		return nil
	}
	batch, err := s.store.OpenBatch(b.number)
	if err != nil {
		return err
	}
	defer batch.Close()
	return s.searchBundles(found, b, before, bundles, batch.Append)
}

func (s *searcher) searchBundles(found *search, b shelf, before uint64, bundles []int, read func(to []byte, i int) ([]byte, error)) (err error) {
	for _, i := range slices.Backward(bundles) {
		first := b.Start + uint64(i)*bundle.Width
		if first >= before || found.Before > 0 {
			continue
		}
		if found.left == 0 {
			found.Before = first + bundle.Width
			return nil
		}
		found.left--
		if s.data, err = read(s.data[:0], i); err != nil {
			return err
		}
		if err := s.searchBundle(found, b.number, first, before); err != nil {
			return err
		}
	}
	return nil
}

// searchBundle searches s.data. A bundle that lacks the name's bytes altogether
// costs no more than inflating it.
func (s *searcher) searchBundle(found *search, batch, first, before uint64) error {
	plain, err := s.decoder.Inflate(s.data)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(found.wanted[:], func(name string) bool { return bytes.Contains(plain, asDER(name)) }) {
		return nil
	}
	contents, err := s.decoder.Split(plain)
	if err != nil {
		return err
	}
	for j, b := range slices.Backward(contents.Entries) {
		index := first + uint64(j)
		entry, err := mtc.ParseEntry(b)
		if err != nil {
			return err
		}
		if index >= before || !slices.Contains(entry.Names, found.wanted[0]) && !slices.Contains(entry.Names, found.wanted[1]) {
			continue
		}
		if len(found.Hits) == pageHits {
			found.Before = index + 1
			return nil
		}
		validators := policy.Set(entry.Validators)
		_, revoked, doubt := s.revocation(index, entry)
		found.doubted = found.doubted || doubt != nil
		found.Hits = append(found.Hits, hit{
			Batch: batch, Index: index, Names: entry.Names, NotAfter: entry.NotAfter, Validators: validators, Revoked: revoked,
			Usable: (validators & s.store.SignersOf(batch, index)).Len() >= s.store.Policy().Quorum,
		})
	}
	return nil
}

// asDER returns a name as it ends its DER value: after the last byte of its
// length. So example.com does not match every name below it.
func asDER(name string) []byte { return append([]byte{byte(len(name))}, name...) }
