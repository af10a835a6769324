package export

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
)

// A mirror may not find damage to a batch for a day, and the tiles of the next batch are made from
// that one too. So a run lends the store the export's own copy, checked against the signed head.

// maxLoans bounds the temporary files. A store that lacks more is still being filled.
const maxLoans = 24

// loans are the batches that a run has tried to lend.
type loans struct {
	mu      sync.Mutex
	scratch string // made for the first
	results map[uint64]error
}

// fromStore calls read until it succeeds, or lacks something that the export cannot lend.
func (x *exporter) fromStore(read func() ([]byte, error)) ([]byte, error) {
	for lent := []uint64{}; ; {
		data, err := read()
		n, lacking := logstore.Lacking(err)
		if !lacking || slices.Contains(lent, n) {
			return data, err
		}
		if failure := x.lendOnce(n); failure != nil {
			return nil, fmt.Errorf("%w, and the export's own copy will not do: %w", err, failure)
		}
		lent = append(lent, n)
	}
}

func (x *exporter) lendOnce(n uint64) (err error) {
	l := &x.loans
	l.mu.Lock()
	defer l.mu.Unlock()
	if result, tried := l.results[n]; tried {
		return result
	}
	_ = x.store.Doubt(n) // A mirror that cannot be told finds it by its routine check.
	if len(l.results) == maxLoans {
		return fmt.Errorf("it stands in for %d batches at most", maxLoans)
	}
	if l.scratch == "" {
		if l.scratch, err = os.MkdirTemp("", "lantern-export-"); err != nil {
			return err
		}
		l.results = make(map[uint64]error)
	}
	l.results[n] = x.lend(n)
	return l.results[n]
}

func (x *exporter) lend(n uint64) error {
	g, _ := x.store.Gap(n)
	data, err := os.ReadFile(x.file(api.OutlinePath(n)))
	if err != nil {
		return err
	}
	outline, err := bundle.ParseOutline(g.Head, data)
	if err != nil {
		return err
	}
	var decoder bundle.Decoder
	var builder bundle.Builder
	return x.store.Borrow(x.loans.scratch, g, outline, func(i int) ([]byte, error) {
		count, _ := outline.Bundle(i)
		data, err := os.ReadFile(x.file(x.entryPath(g.Head.Start/bundle.Width+uint64(i), count)))
		if err != nil {
			return nil, err
		}
		if x.Gzip {
			_, err := decoder.Open(outline, i, data)
			return data, err
		}
		contents, err := decoder.Split(data)
		if err != nil {
			return nil, err
		}
		return builder.Encode(contents.Entries).Data, outline.Check(i, contents)
	})
}

// end removes the temporary files.
func (l *loans) end() {
	_ = os.RemoveAll(l.scratch) // Failing only wastes space.
}
