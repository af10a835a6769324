package history

import (
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A History is what an operator needs, beside the log, to carry on from it.
type History struct {
	Latest *window.Signed // nil if there are no batches
	Lists  []*tally.List
}

// Seed gives a data directory the last outcome lists. With those and the log, operators go on as after an upgrade.
func (h *History) Seed(data string, p *policy.Policy) (err error) {
	for _, list := range h.Lists {
		err = errors.Join(err, archive.Write(filepath.Join(data, archive.Folder), p, list, nil))
	}
	return err
}

// Build writes a history, signed by all operators but an absent one, as a log store in dir.
func Build(ctx context.Context, dir string, p *policy.Policy, k []*keys.Keys, spec Spec) (*History, error) {
	if err := spec.check(p); err != nil {
		return nil, err
	}
	store, err := logstore.Open(dir, p, logstore.Config{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	a := &Author{Policy: p, Keys: k, Seed: spec.Seed, Sites: spec.sites(p)}
	for _, end := range []uint64{min(spec.earlier(), spec.Batches), min(spec.earlier()+1, spec.Batches), spec.Batches} {
		// An amendment must be stored before the windows that follow it.
		if err := spec.write(ctx, a, store, end); err != nil {
			return nil, err
		}
	}
	if spec.Absent != 0 {
		head, _ := store.Latest().Batch(spec.leaving())
		i := slices.IndexFunc(p.Operators, func(o policy.Operator) bool { return o.Number == spec.Absent })
		if err := CosignSlice(store, k[i].Cosign, spec.Absent, head.Start+(head.Size()+1)/2); err != nil {
			return nil, err
		}
	}
	return &History{Latest: store.Latest(), Lists: a.Lists}, nil
}

// write adds the batches before number end.
func (spec Spec) write(ctx context.Context, a *Author, store *logstore.Store, end uint64) (err error) {
	writes, live := errgroup.WithContext(ctx)
	writes.SetLimit(min(2*runtime.GOMAXPROCS(0), 16))
	for n := store.Count(); n < end && live.Err() == nil; n++ {
		if a.Format = spec.formatOf(n); n == spec.earlier() && spec.Amendment != nil {
			if a.Policy, err = a.Policy.Amend(spec.Amendment, n); err != nil {
				return err
			}
		}
		list, signers := spec.revoked(a), a.Policy.Members()
		if spec.Absent != 0 && n >= spec.leaving() {
			signers &^= policy.Set(0).With(spec.Absent)
		}
		bundles := a.NextRevoking(spec.Entries, list)
		then := *a
		writes.Go(func() error {
			return errors.Join(store.StageRevocations(n, list), then.Publish(store, then.Window, bundles, signers))
		})
	}
	return cmp.Or(writes.Wait(), ctx.Err())
}

// Publish signs w as the given operators, and stores it with its batch. In format 3 it
// must be a's newest window.
func (a *Author) Publish(store *logstore.Store, w *window.Window, bundles []bundle.Bundle, signers policy.Set) error {
	signed, err := a.Sign(w, signers)
	if err != nil {
		return err
	}
	if err := a.Stage(store, w, bundles); err != nil {
		return err
	}
	return store.PublishUnder(a.Policy, signed)
}

// Stage is the part of Publish that stores the batch.
func (a *Author) Stage(store *logstore.Store, w *window.Window, bundles []bundle.Bundle) error {
	if w.Format == window.Format3 {
		if err := store.KeepEdge(w.Number, a.Before); err != nil {
			return err
		}
	}
	return store.Stage(w, bundles)
}

// CosignSlice gives a store an operator's signature on a slice that ended at the given size,
// within a live batch.
func CosignSlice(store *logstore.Store, key crypto.Signer, operator int, size uint64) error {
	batch, _, ok := store.Latest().SubtreeOf(size - 1)
	if !ok {
		return fmt.Errorf("no live batch has entry %d", size-1)
	}
	log, err := store.Nodes().Subtree(0, size)
	if err != nil {
		return err
	}
	p := store.Policy().At(batch)
	signature, err := key.Sign(rand.Reader, mtc.CosignedMessage(p.Operator(operator).CosignerID, p.CAID, 0, log), crypto.Hash(0))
	if err != nil {
		return err
	}
	return store.Cosign(window.Cosignature{Operator: operator, Size: size, Root: log.Hash, Signature: signature})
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
