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
	Head    mtc.Subtree        `json:"head"`
	Signers policy.Set         `json:"signers"`
	Short   []revocation.Range `json:"short"`
}

// holdsFor reports whether reading the batch again would show the same.
func (r reading) holdsFor(head mtc.Subtree, signers policy.Set) bool {
	return r.Head == head && (r.Signers == signers || len(r.Short) == 0 && r.Signers&^signers == 0)
}

// short returns the live entries that lack a quorum of signing validators. A
// batch that all have signed has none, since every entry has a quorum of
// validators, and it is not read.
func (p *Profile) short(ctx context.Context, view window.View) ([]revocation.Range, error) {
	earlier, readings := p.loadReadings(), make(map[uint64]reading)
	var unread []uint64
	for i, head := range view[0].Batches {
		n := view[0].First() + uint64(i)
		switch signers := view.Signers(n); {
		case head.Size() == 0 || view.Newest(p.Policy).At(n).Members()&^signers == 0:
		case earlier[n].holdsFor(head, signers):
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
		head, _ := view[0].Batch(n)
		into[n] = reading{Head: head, Signers: view.Signers(n), Short: runs(indexes)}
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
