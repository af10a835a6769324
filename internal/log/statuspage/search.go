package statuspage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// The log has no index of names, so a search reads it, newest first, a page at
// a time. Searches take turns on one core, and have a budget of bundles that
// keeps them to a fraction of it.
const (
	pageBundles      = 40_000 // ten million entries
	pageHits         = 20
	bundlesPerSecond = 2_000
	bundleBurst      = 9 * pageBundles // a full window
	turnTimeout      = 3 * time.Second
)

var errBusy = errors.New("too many searches are running here; try again in a minute, or at a mirror")

// A search is one page of the entries that cover a name.
type search struct {
	Name string
	Hits []hit
	// Newest and Oldest are the batches that it read, if Read is set.
	Read           bool
	Newest, Oldest uint64
	Unread         int // of those batches, how many are not held here
	// Before is the index from which the next page goes on, or 0 at the end.
	Before uint64

	wanted  [2]string // the name, and the wildcard that covers it
	bundles int       // read so far
}

type hit struct {
	Batch, Index uint64
	Names        []string
	NotAfter     time.Time
	Validators   policy.Set
}

type searcher struct {
	store       *logstore.Store
	pageBundles int
	budget      *rate.Limiter
	turn        chan struct{} // held by the search that is using the fields below

	data    []byte
	decoder bundle.Decoder
}

func newSearcher(store *logstore.Store) *searcher {
	return &searcher{
		store: store, pageBundles: pageBundles,
		budget: rate.NewLimiter(bundlesPerSecond, bundleBurst), turn: make(chan struct{}, 1),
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
	if s.budget.Tokens() <= 0 {
		return nil, errBusy
	}
	_, parent, _ := strings.Cut(name, ".")
	found := &search{Name: name, wanted: [2]string{name, "*." + parent}}
	defer func() { s.budget.ReserveN(time.Now(), found.bundles) }()

	w := s.store.Latest()
	if w == nil {
		return found, nil
	}
	for i, head := range slices.Backward(w.Batches) {
		if head.Start >= before {
			continue
		}
		if found.Oldest = w.First() + uint64(i); !found.Read {
			found.Read, found.Newest = true, found.Oldest
		}
		if err := s.searchBatch(found, found.Oldest, before); err != nil {
			found.Unread++
		}
		if found.Before > 0 || ctx.Err() != nil {
			break
		}
	}
	return found, ctx.Err()
}

// searchBatch sets found.Before if the page fills up.
func (s *searcher) searchBatch(found *search, number, before uint64) error {
	batch, err := s.store.OpenBatch(number)
	if err != nil {
		return err
	}
	defer batch.Close()
	for i := bundle.Count(batch.Head) - 1; i >= 0 && found.Before == 0; i-- {
		first := batch.Head.Start + uint64(i)*bundle.Width
		if first >= before {
			continue
		}
		if found.bundles == s.pageBundles {
			found.Before = first + bundle.Width
			return nil
		}
		found.bundles++
		if s.data, err = batch.Append(s.data[:0], i); err != nil {
			return err
		}
		if err := s.searchBundle(found, number, first, before); err != nil {
			return err
		}
	}
	return nil
}

// searchBundle searches s.data. Nearly every bundle lacks the name's bytes
// altogether, and costs no more than inflating it.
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
		found.Hits = append(found.Hits, hit{Batch: batch, Index: index, Names: entry.Names, NotAfter: entry.NotAfter, Validators: policy.Set(entry.Validators)})
	}
	return nil
}

// asDER returns a name as it ends its DER value: after the last byte of its
// length. So example.com does not match every name below it.
func asDER(name string) []byte { return append([]byte{byte(len(name))}, name...) }
