package chromium

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A reading is what a batch's entries showed. Readings are kept in the profile,
// so that an operator's outage costs each run one batch and not the whole window.
type reading struct {
	Head    mtc.Subtree `json:"head"`
	Signers policy.Set  `json:"signers"` // of the whole batch
	// Partial has the size up to which each other operator has signed, if that is within the batch.
	Partial map[int]uint64     `json:"partial,omitempty"`
	Short   []revocation.Range `json:"short"`
}

// vouched returns who has signed a batch that is not empty, as a reading with no findings.
func (p *Profile) vouched(view window.View, n uint64) reading {
	head, _ := view[0].Batch(n)
	r := reading{Head: head, Signers: view.SignersOf(p.Policy, head.End-1), Partial: make(map[int]uint64)}
	for _, w := range view {
		for _, c := range w.Cosignatures() {
			if c.Size > head.Start && !r.Signers.Has(c.Operator) {
				r.Partial[c.Operator] = max(r.Partial[c.Operator], c.Size)
			}
		}
	}
	return r
}

// holdsFor reports whether reading the batch again would show the same.
func (r reading) holdsFor(now reading) bool {
	return r.Head == now.Head && maps.Equal(r.Partial, now.Partial) && (r.Signers == now.Signers || len(r.Short) == 0 && r.Signers&^now.Signers == 0)
}

// short returns the live entries that lack a quorum of signing validators. A
// batch that all have signed has none, since every entry has a quorum of
// validators, and it is not read.
func (p *Profile) short(ctx context.Context, view window.View) ([]revocation.Range, error) {
	earlier, readings := p.loadReadings(), make(map[uint64]reading)
	var unread []uint64
	for i, head := range view[0].Batches {
		n := view[0].First() + uint64(i)
		if head.Size() == 0 {
			continue
		}
		switch now := p.vouched(view, n); {
		case view.Newest(p.Policy).At(n).Members()&^now.Signers == 0:
		case earlier[n].holdsFor(now):
			readings[n] = earlier[n]
		default:
			unread = append(unread, n)
		}
	}
	if len(unread) > 0 {
		err := p.read(ctx, view, unread, readings)
		data, _ := json.Marshal(readings) // numbers, hashes and sets cannot fail
		if err := errors.Join(err, writeFile(p.own("json"), data)); err != nil {
			return nil, err
		}
	}
	var all []revocation.Range
	for _, n := range slices.Sorted(maps.Keys(readings)) {
		all = append(all, readings[n].Short...)
	}
	return all, nil
}

// loadReadings returns none if the file is absent or damaged: they can be made again.
func (p *Profile) loadReadings() (readings map[uint64]reading) {
	data, err := os.ReadFile(p.own("json"))
	if err != nil || json.Unmarshal(data, &readings) != nil {
		return nil
	}
	return readings
}

func (p *Profile) read(ctx context.Context, view window.View, batches []uint64, into map[uint64]reading) error {
	if p.Log == nil {
		return fmt.Errorf("operator %v has not signed batch %d, so its entries must be read, and there is no source to ask",
			view.Newest(p.Policy).At(batches[0]).Members()&^view.Signers(batches[0]), batches[0])
	}
	done := 0
	return p.Log.Short(ctx, view, batches, func(n uint64, indexes []uint64) error {
		r := p.vouched(view, n)
		r.Short = runs(indexes)
		into[n] = r
		done++
		p.Progress(done, len(batches))
		return nil
	})
}

// runs returns the fewest ranges that hold just the given indexes.
func runs(indexes []uint64) []revocation.Range {
	ranges := make([]revocation.Range, len(indexes))
	for i, index := range indexes {
		ranges[i] = revocation.One(index)
	}
	return slices.Collect(revocation.New(ranges, nil).Ranges())
}
