package window

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// A window names the revocation list of each live batch by its hash. The newest
// window of a view carries the lists themselves, as far as its reader has them.

// ErrMissingList is the error for a window that does not carry a list which it names.
// To rely on that window would be to trust what the consortium has taken back.
var ErrMissingList = errors.New("a revocation list is missing")

// A source sends lists along with windows up to these sizes, and a reader fetches
// the others one by one.
const (
	maxSentLists = 16 << 20 // in all
	maxSmallList = 16 << 10 // each, in an update
)

// carried is the lists that a window has with it, oldest first.
type carried struct {
	lists []*revocation.List

	merge  sync.Once
	merged *revocation.List
}

// Revoking returns w, which Format2.Next made, with the list of its own batch.
func (w *Window) Revoking(list *revocation.List) *Window {
	if list == nil {
		return w
	}
	with := *w
	with.Revocations = slices.Clone(w.Revocations)
	with.Revocations[len(w.Revocations)-1] = list.Hash()
	return &with
}

// RevocationsOf returns the hash of batch n's list. It is zero if the batch revoked
// nothing, or if w does not list the batch.
func (w *Window) RevocationsOf(n uint64) mtc.Hash {
	if w.Format < Format2 || n < w.First() || n > w.Number {
		return mtc.Hash{}
	}
	return w.Revocations[n-w.First()]
}

// Lists returns the lists that w carries. The caller must not change the slice.
func (w *Window) Lists() []*revocation.List {
	if w.carried == nil {
		return nil
	}
	return w.carried.lists
}

// List returns batch n's list, or nil if it has none or w does not carry it.
func (w *Window) List(n uint64) *revocation.List { return findList(w.Lists(), w.RevocationsOf(n)) }

func findList(lists []*revocation.List, hash mtc.Hash) *revocation.List {
	for i := 0; i < len(lists) && hash != (mtc.Hash{}); i++ {
		if lists[i].Hash() == hash {
			return lists[i]
		}
	}
	return nil
}

// MissingLists returns the batches whose lists w names and does not carry.
func (w *Window) MissingLists() (batches []uint64) {
	for n := w.First(); n <= w.Number; n++ {
		if w.List(n).Hash() != w.RevocationsOf(n) {
			batches = append(batches, n)
		}
	}
	return batches
}

// CheckLists returns nil if w carries every list that it names.
func (w *Window) CheckLists() error {
	if missing := w.MissingLists(); len(missing) > 0 {
		return fmt.Errorf("%w: window %d names one for batch %d", ErrMissingList, w.Number, missing[0])
	}
	return nil
}

// Revoked returns the lists that w carries, merged. The first call does the work.
func (w *Window) Revoked() *revocation.List {
	c := w.carried
	if c == nil {
		return nil
	}
	c.merge.Do(func() { c.merged = revocation.Merge(c.lists...) })
	return c.merged
}

// A Revocation says how a certificate was taken back.
type Revocation struct {
	// Batch is that of the oldest live list that covers it.
	Batch uint64 `json:"batch"`
	// Key is set if that list has its key as compromised.
	Key bool `json:"key,omitempty"`
}

// Revocation reports whether the lists that w carries cover the entry at index, whose
// key has the given hash, and if so how.
func (w *Window) Revocation(index uint64, key mtc.Hash) (Revocation, bool) {
	if all := w.Revoked(); !all.HasIndex(index) && !all.HasKey(key) {
		return Revocation{}, false
	}
	lists := w.Lists()
	first := lists[slices.IndexFunc(lists, func(l *revocation.List) bool { return l.HasIndex(index) || l.HasKey(key) })]
	return Revocation{w.First() + uint64(slices.Index(w.Revocations, first.Hash())), first.HasKey(key)}, true
}

// RevocationOfEither is Revocation for a reader that may have the whole key, and so can test
// its negated point too. It calls spki only if that matters, and spki may return nil.
func (w *Window) RevocationOfEither(index uint64, key mtc.Hash, spki func() []byte) (Revocation, bool) {
	how, revoked := w.Revocation(index, key)
	if !revoked && len(w.Revoked().Keys()) > 0 {
		if twin := revocation.Negated(spki()); twin != nil {
			return w.Revocation(index, sha256.Sum256(twin))
		}
	}
	return how, revoked
}

// WithLists returns v, which is not empty, with its newest window carrying each list
// that it names and that is to be found: in v, in another view, or among more.
func (v View) WithLists(other View, more ...*revocation.List) View {
	var known []*revocation.List
	for _, s := range slices.Concat(other, v) {
		known = append(known, s.Lists()...)
	}
	lists := v[0].named(append(known, more...))
	with := make(View, len(v))
	for i, s := range v {
		with[i] = s.carrying(nil)
	}
	switch { // the same lists need not be merged again
	case len(other) > 0 && slices.Equal(lists, other[0].Lists()):
		with[0] = v[0].carrying(other[0].carried)
	case slices.Equal(lists, v[0].Lists()):
		with[0] = v[0]
	case len(lists) > 0:
		with[0] = v[0].carrying(&carried{lists: lists})
	}
	return with
}

// named returns those of the lists that w names, oldest first and once each.
func (w *Window) named(lists []*revocation.List) (named []*revocation.List) {
	for _, hash := range w.Revocations {
		if l := findList(lists, hash); l != nil && !slices.Contains(named, l) {
			named = append(named, l)
		}
	}
	return named
}

func (s *Signed) carrying(c *carried) *Signed {
	if s.carried == c {
		return s
	}
	w := *s.Window
	w.carried = c
	return &Signed{Window: &w, Signatures: s.Signatures}
}

// MarshalServed is Marshal within MaxViewSize, for which it may leave lists out.
func (v View) MarshalServed() []byte { return appendLists(v.marshalWindows(), fitting(v[0].Lists())) }

// listsFor returns the lists to send with w in an update for a reader.
func (w *Window) listsFor(reader Summary) []*revocation.List {
	var news []*revocation.List
	for n := w.Number + 1; n > w.First() && (len(reader) == 0 || n-1 > reader[0].Number); n-- {
		if l := w.List(n - 1); l != nil && l.Size() <= maxSmallList {
			news = append(news, l)
		}
	}
	return fitting(w.named(news))
}

func fitting(lists []*revocation.List) (fit []*revocation.List) {
	room := maxSentLists
	for _, l := range lists {
		if size := 4 + l.Size(); size <= room {
			fit, room = append(fit, l), room-size
		}
	}
	return fit
}

func appendLists(b []byte, lists []*revocation.List) []byte {
	for _, l := range lists {
		b = appendBlock(b, l.Marshal())
	}
	return b
}

// readLists returns v carrying the lists that make up the rest of s.
func (v View) readLists(s cryptobyte.String) (View, error) {
	var lists []*revocation.List
	for !s.Empty() {
		var block []byte
		if len(lists) == len(v[0].Revocations) || !readBlock(&s, &block) {
			return nil, errors.New("the data after the last window is not its revocation lists")
		}
		l, err := revocation.Parse(slices.Clone(block)) // a list outlives the windows that it came with
		if err != nil {
			return nil, err
		}
		lists = append(lists, l)
	}
	with := v.WithLists(nil, lists...)
	if !slices.Equal(with[0].Lists(), lists) {
		return nil, fmt.Errorf("a revocation list is out of order, repeated, or not one that window %d names", v[0].Number)
	}
	return with, nil
}
