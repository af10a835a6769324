package history

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A Spec says how much history to make.
type Spec struct {
	Batches uint64
	Entries int // in each batch
	Seed    uint64
}

// A History is what an operator needs, beside the log, to carry on from it.
type History struct {
	Latest *window.Signed // nil if there are no batches
	Lists  tally.History
}

// Build writes a history, signed by all operators, as a log store in dir.
func Build(ctx context.Context, dir string, p *policy.Policy, k []*keys.Keys, spec Spec) (*History, error) {
	if spec.Entries < 0 || uint64(spec.Entries) > p.Capacity*uint64(len(p.Operators)) {
		return nil, fmt.Errorf("the policy's capacity does not allow batches of %d entries", spec.Entries)
	}
	store, err := logstore.Open(dir, p, logstore.Config{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	a := &Author{Policy: p, Keys: k, Seed: spec.Seed, Format: window.Format2}
	writes, live := errgroup.WithContext(ctx)
	writes.SetLimit(min(2*runtime.GOMAXPROCS(0), 16))
	for n := uint64(0); n < spec.Batches && live.Err() == nil; n++ {
		bundles := a.Next(spec.Entries)
		w := a.Window
		writes.Go(func() error { return a.Publish(store, w, bundles, p.Members()) })
	}
	if err := writes.Wait(); err != nil {
		return nil, err
	}
	return &History{Latest: store.Latest(), Lists: a.Lists}, ctx.Err()
}

// Publish signs w as the given operators, and stores it with its batch.
func (a *Author) Publish(store *logstore.Store, w *window.Window, bundles []bundle.Bundle, signers policy.Set) error {
	signed, err := a.Sign(w, signers)
	if err != nil {
		return err
	}
	if err := store.Stage(w, bundles); err != nil {
		return err
	}
	return store.Publish(signed)
}

// Plant copies the store in from to the absent or empty directory to. Files of
// over a mebibyte become hard links where they can, so that a full-size log
// takes its space once. Damage to one of those is damage to every copy.
func Plant(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		if entry.IsDir() {
			return os.MkdirAll(target, 0o755)
		}
		if info, err := entry.Info(); err == nil && info.Size() > 1<<20 && os.Link(source, target) == nil {
			return nil
		}
		data, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		return os.WriteFile(target, data, 0o644)
	})
}
