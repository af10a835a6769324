package nameindex

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
)

// An openIndex has the open batch's first full bundles, in memory: four bytes for a name. A search
// looks at each bundle, which takes about a millisecond for a million entries. It is immutable.
type openIndex struct {
	batch   uint64
	bundles [][]uint32 // the fingerprints of each one's keys, in order
}

// seed is secret, so nobody can aim names at another's fingerprint.
var seed = maphash.MakeSeed()

func fingerprint(name string) uint32 { return uint32(maphash.String(seed, key(name))) }

// indexed returns what the index has of an open batch.
func (x *Index) indexed(batch uint64) [][]uint32 {
	if x != nil {
		if open := x.open.Load(); open != nil && open.batch == batch {
			return open.bundles
		}
	}
	return nil
}

// OpenBundles is [Index.Bundles] for the open batch. It includes all that are not indexed yet.
func (x *Index) OpenBundles(open *logstore.Shown, names ...string) (bundles []int) {
	indexed := x.indexed(open.Batch)
	for i := range open.Bundles() {
		if i >= len(indexed) || slices.ContainsFunc(names, func(name string) bool {
			_, found := slices.BinarySearch(indexed[i], fingerprint(name))
			return found
		}) {
			bundles = append(bundles, i)
		}
	}
	return bundles
}

// extend adds the bundles that the open batch has filled since the last call, up to one that cannot be read.
func (x *Index) extend(ctx context.Context) {
	open := x.store.Shown()
	if open == nil {
		x.open.Store(nil)
		return
	}
	bundles := x.indexed(open.Batch)
	var prints []uint32
	for first := open.Start + uint64(len(bundles))*bundle.Width; first+bundle.Width <= open.Size && ctx.Err() == nil; first += bundle.Width {
		prints = prints[:0]
		data, err := x.store.EntryTile(first/bundle.Width, bundle.Width)
		if err != nil || eachName(&x.decoder, data, func(name string) { prints = append(prints, fingerprint(name)) }) != nil {
			return
		}
		slices.Sort(prints)
		bundles = append(bundles, slices.Clone(slices.Compact(prints)))
		x.open.Store(&openIndex{open.Batch, bundles})
	}
}
