package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/mtc"
)

// Against a search of every file, which come in any order and go a batch at a time.
func TestPlacesHasTheEntryThatIsReplayedLast(t *testing.T) {
	const keys, batches = 40, 4
	for seed := range uint64(100) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newPlaces()
		var files []*file
		frames := map[*file]map[mtc.Hash]extent{}
		for _, n := range random.Perm(12) {
			f := &file{fileID: fileID{uint64(n / 3), uint64(n % 3)}, high: random.Uint64N(batches)}
			files, frames[f] = append(files, f), map[mtc.Hash]extent{}
			for i := range int64(10) {
				key, x := mtc.Hash{31: byte(1 + random.IntN(keys))}, extent{i << 31, MaxData + frameSize - i}
				frames[f][key] = x
				p.note(f, key, x)
			}
		}
		slices.SortFunc(files, func(a, b *file) int { return a.compare(b.fileID) })
		for below := range uint64(batches + 1) {
			p.forget(slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.high >= below }))
			for n := range byte(keys + 2) {
				var want *file
				key := mtc.Hash{31: n}
				for _, f := range files {
					if _, has := frames[f][key]; has && f.high >= below {
						want = f
					}
				}
				if got, x := p.find(key); got != want || x != frames[want][key] {
					t.Fatalf("seed %d, from batch %d, key %d: got %v in %+v, want %v in %+v", seed, below, n, x, got, frames[want][key], want)
				}
			}
		}
		if len(p.tables) > 0 {
			t.Fatalf("%d tables have outlived their files", len(p.tables))
		}
	}
}
