package mtctls

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// askAgainAfter spares the sources when many certificates lack one signature.
const askAgainAfter = time.Second

// ErrNoSource means that a Builder could not get what it needs from any source, as before a batch's close.
var ErrNoSource = errors.New("no source gave")

// A Builder makes either form of a certificate from the other, with the help of any
// operator or mirror. What it fetches serves all the certificates of a batch. It is safe
// for concurrent use.
type Builder struct {
	policy  *policy.Policy
	sources *sourceList

	mu      sync.Mutex // held across calls to sources
	batches *lru.Cache[uint64, *gathered]
	leaves  *lru.Cache[uint64, []mtc.Hash] // by the bundle's number in the log
	view    window.View                    // as last fetched
	viewed  time.Time
	slices  []*window.SignedSlice // likewise
	sliced  time.Time
}

// gathered is what the sources have given of one batch.
type gathered struct {
	signed   *window.Signed // with the signatures of them all, or nil
	failed   time.Time      // when they were last asked in vain
	failures []error

	// Only paths of format 3 need these.
	batch  *logclient.Batch
	before mtc.Edge
}

// NewBuilder returns a builder that uses the Sources and HTTP of options.
func NewBuilder(p *policy.Policy, options Options) (*Builder, error) {
	sources, err := newSourceList(p, options)
	if err != nil {
		return nil, err
	}
	b := &Builder{policy: p, sources: sources}
	b.batches, _ = lru.New[uint64, *gathered](p.WindowLength) // The sizes are positive.
	b.leaves, _ = lru.New[uint64, []mtc.Hash](maxBundles)
	return b, nil
}

// Standalone returns the standalone form of a DER certificate whose batch has closed. The
// error is [window.ErrNoQuorum] if too few of its validators have signed that batch's window
// or, in format 3, one of a view's or a slice, and [window.ErrNoStandalone] if it is of format 1.
func (b *Builder) Standalone(ctx context.Context, der []byte) ([]byte, error) {
	c, batch, err := b.parse(der)
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	vouches := func(w *window.Signed) bool {
		return w.Format == window.Format1 || (w.Signers()&policy.Set(c.Validators)).Len() >= b.policy.Quorum
	}
	g, err := b.window(ctx, batch, vouches)
	if err != nil {
		return nil, err
	}
	if g.signed.Format != window.Format3 {
		return g.signed.Standalone(b.policy, der)
	}
	if _, err := g.subtreeOf(c); err != nil {
		return nil, err
	}
	if !vouches(g.signed) {
		view := b.newest(ctx)
		if i := slices.IndexFunc(view, vouches); i >= 0 && view[i].Number > batch {
			return b.onLaterWindow(ctx, c, view[i].Number, vouches)
		}
		p := g.signed.Newest(b.policy)
		if len(view) > 0 {
			p = view[0].Newest(p)
		}
		if slice := b.sliceFor(ctx, p, c); slice != nil {
			return b.onSlice(ctx, p, c, slice)
		}
	}
	closing := g.signed.SignedSlice()
	path, err := b.path(ctx, g, c.Index, closing.Log())
	if err != nil {
		return nil, err
	}
	return closing.Standalone(g.signed.Under(b.policy), c, path)
}

// newest returns a source's windows, or none. It needs mu.
func (b *Builder) newest(ctx context.Context) window.View {
	if time.Since(b.viewed) >= askAgainAfter {
		b.view, _ = fromAny(ctx, b.sources, func(ctx context.Context, source *logclient.Client) (window.View, error) { return source.Windows(ctx) })
		b.viewed = time.Now()
	}
	return b.view
}

// onLaterWindow returns the standalone form with the signatures on window n. It needs mu.
func (b *Builder) onLaterWindow(ctx context.Context, c *mtc.Certificate, n uint64, vouches func(*window.Signed) bool) ([]byte, error) {
	g, err := b.window(ctx, n, vouches)
	if err != nil {
		return nil, err
	}
	return b.onSlice(ctx, g.signed.Under(b.policy), c, g.signed.SignedSlice())
}

// sliceFor returns one that has an entry, and that a quorum of its validators have signed, or nil. It needs mu.
func (b *Builder) sliceFor(ctx context.Context, p *policy.Policy, c *mtc.Certificate) *window.SignedSlice {
	vouches := func(s *window.SignedSlice) bool {
		return s.Size > c.Index && (s.Signers()&policy.Set(c.Validators)).Len() >= p.Quorum
	}
	if !slices.ContainsFunc(b.slices, vouches) && time.Since(b.sliced) >= askAgainAfter {
		b.slices = nil
		for kept := range fromEach(ctx, b.sources, func(ctx context.Context, source *logclient.Client) ([]*window.SignedSlice, error) {
			return source.Slices(ctx, p)
		}) {
			if b.slices = append(b.slices, kept...); slices.ContainsFunc(kept, vouches) {
				break
			}
		}
		b.sliced = time.Now()
	}
	if i := slices.IndexFunc(b.slices, vouches); i >= 0 {
		return b.slices[i]
	}
	return nil
}

// onSlice returns the standalone form with the signatures on a head.
func (b *Builder) onSlice(ctx context.Context, p *policy.Policy, c *mtc.Certificate, head *window.SignedSlice) ([]byte, error) {
	path, err := fromAny(ctx, b.sources, func(ctx context.Context, source *logclient.Client) ([]mtc.Hash, error) {
		path, err := source.Nodes(ctx, head.Size).Path(c.Index, 0, head.Size)
		if err == nil {
			_, err = c.WithPath(head.Log(), path)
		}
		return path, err
	})
	if err != nil {
		return nil, fmt.Errorf("%w a path to slice %d:\n%w", ErrNoSource, head.Number, err)
	}
	return head.Standalone(p, c, path)
}

// Compact returns the compact form of a DER certificate, which is the only one that a
// browser takes. A slice's certificate has one once its batch has closed, whoever signed that.
// The result is not verified.
func (b *Builder) Compact(ctx context.Context, der []byte) ([]byte, error) {
	c, batch, err := b.parse(der)
	if err != nil {
		return nil, err
	}
	if !b.policy.Sliced(c.NotBefore, c.NotAfter) {
		return c.WithSignatures(nil)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	g, err := b.window(ctx, batch, func(*window.Signed) bool { return true })
	if err != nil {
		return nil, err
	}
	to, err := g.subtreeOf(c)
	if err != nil {
		return nil, err
	}
	path, err := b.path(ctx, g, c.Index, to)
	if err != nil {
		return nil, err
	}
	return g.signed.Compact(c, path)
}

func (b *Builder) parse(der []byte) (c *mtc.Certificate, batch uint64, err error) {
	if c, err = mtc.ParseCertificate(der); err != nil {
		return nil, 0, err
	}
	batch, ok := b.policy.BatchOfValidity(c.NotBefore, c.NotAfter)
	if !ok || c.CAID != b.policy.CAID {
		return nil, 0, fmt.Errorf("the certificate is not of a batch of CA %s", b.policy.CAID)
	}
	return c, batch, nil
}

// subtreeOf returns where the compact form of a certificate of g's batch leads, in format 3.
func (g *gathered) subtreeOf(c *mtc.Certificate) (mtc.Subtree, error) {
	batch, to, ok := g.signed.SubtreeOf(c.Index)
	if !ok || batch != g.signed.Number || g.signed.Format != window.Format3 {
		return to, fmt.Errorf("the certificate is not of batch %d", g.signed.Number)
	}
	return to, nil
}

// window returns a batch with its window. It asks the sources until that will do, or all have answered. It needs mu.
func (b *Builder) window(ctx context.Context, batch uint64, willDo func(*window.Signed) bool) (*gathered, error) {
	b.batches.ContainsOrAdd(batch, new(gathered))
	g, _ := b.batches.Get(batch)
	short := func() bool { return g.signed == nil || !willDo(g.signed) }
	if short() && time.Since(g.failed) >= askAgainAfter {
		b.gather(ctx, batch, g, short)
	}
	if g.signed == nil {
		return nil, fmt.Errorf("%w window %d:\n%w", ErrNoSource, batch, errors.Join(g.failures...))
	}
	return g, nil
}

// gather asks one source after another for window n, while g is short.
func (b *Builder) gather(ctx context.Context, n uint64, g *gathered, short func() bool) {
	g.failures = nil
	for signed, err := range fromEach(ctx, b.sources, func(ctx context.Context, source *logclient.Client) (*window.Signed, error) {
		return source.Window(ctx, n)
	}) {
		switch {
		case err != nil:
			g.failures = append(g.failures, err)
		case g.signed == nil:
			g.signed = signed
		case g.signed.Hash() == signed.Hash():
			g.signed = g.signed.Merge(signed.Signatures...)
		}
		if !short() || ctx.Err() != nil {
			return
		}
	}
	g.failed = time.Now()
}

// fromEach yields the answers of one source after another.
func fromEach[T any](ctx context.Context, sources *sourceList, read func(context.Context, *logclient.Client) (T, error)) iter.Seq2[T, error] {
	ask := func(ctx context.Context, source *logclient.Client) (T, error) {
		ctx, cancel := context.WithTimeout(ctx, patientHeadStart)
		defer cancel()
		sources.note(source, false) // which stands if it stays silent
		value, err := read(ctx, source)
		if err != nil {
			err = fmt.Errorf("%s: %w", source.URL(), err)
		}
		return value, err
	}
	return func(yield func(T, error) bool) {
		order := sources.order(nil)
		for source, a := range pace.Ask(ctx, order[:min(len(order), maxAsked)], headStart, ask) {
			if sources.note(source, a.Err == nil); !yield(a.Value, a.Err) {
				return
			}
		}
	}
}
