package mtctls

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// askAgainAfter spares the sources when many certificates lack one signature.
const askAgainAfter = time.Second

// A Builder makes the standalone form of certificates, from any operator or
// mirror. One window serves all the certificates of its batch, and is fetched
// once. It is safe for concurrent use.
type Builder struct {
	policy  *policy.Policy
	sources *sourceList

	mu      sync.Mutex // held across calls to sources
	batches map[uint64]*gathered
}

// gathered is what the sources have given of one window.
type gathered struct {
	signed   *window.Signed // with the signatures of them all, or nil
	failed   time.Time      // when they were last asked in vain
	failures []error
}

// NewBuilder returns a builder that uses the Sources and HTTP of options.
func NewBuilder(p *policy.Policy, options Options) (*Builder, error) {
	sources, err := newSourceList(p, options)
	if err != nil {
		return nil, err
	}
	return &Builder{policy: p, sources: sources, batches: make(map[uint64]*gathered)}, nil
}

// Standalone returns the standalone form of a DER certificate. The error is
// [window.ErrNoQuorum] if too few of its validators have signed so far, and
// [window.ErrNoStandalone] if its batch is of format 1.
func (b *Builder) Standalone(ctx context.Context, der []byte) ([]byte, error) {
	c, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	batch, ok := b.policy.BatchOf(c.NotBefore)
	if !ok || c.CAID != b.policy.CAID {
		return nil, fmt.Errorf("the certificate is not of a batch of CA %s", b.policy.CAID)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	g := b.gatheredOf(batch)
	short := func() bool {
		return g.signed == nil || g.signed.Format != window.Format1 && (g.signed.Signers()&policy.Set(c.Validators)).Len() < b.policy.Quorum
	}
	if short() && time.Since(g.failed) >= askAgainAfter {
		b.gather(ctx, batch, g, short)
	}
	if g.signed == nil {
		return nil, fmt.Errorf("no source gave window %d:\n%w", batch, errors.Join(g.failures...))
	}
	return g.signed.Standalone(b.policy, der)
}

// gatheredOf keeps no more than a window's worth of batches. It needs mu.
func (b *Builder) gatheredOf(batch uint64) *gathered {
	if b.batches[batch] == nil {
		if len(b.batches) >= b.policy.WindowLength {
			clear(b.batches)
		}
		b.batches[batch] = new(gathered)
	}
	return b.batches[batch]
}

// gather asks one source after another for window n, while g is short.
func (b *Builder) gather(ctx context.Context, n uint64, g *gathered, short func() bool) {
	type answer struct {
		signed *window.Signed
		err    error
	}
	fetch := func(ctx context.Context, source *logclient.Client) (a answer) {
		ctx, cancel := context.WithTimeout(ctx, patientHeadStart)
		defer cancel()
		b.sources.note(source, false) // which stands if it stays silent
		a.signed, a.err = source.Window(ctx, n)
		return a
	}
	g.failures = nil
	order := b.sources.order(nil)
	for source, a := range pace.Hedge(ctx, order[:min(len(order), maxAsked)], headStart, fetch) {
		switch {
		case a.err != nil:
			g.failures = append(g.failures, fmt.Errorf("%s: %w", source.URL(), a.err))
		case g.signed == nil:
			g.signed = a.signed
		case g.signed.Hash() == a.signed.Hash():
			g.signed = g.signed.Merge(a.signed.Signatures...)
		}
		b.sources.note(source, a.err == nil)
		if !short() || ctx.Err() != nil {
			return
		}
	}
	g.failed = time.Now()
}
