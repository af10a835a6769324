package logtest

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// NewDense is New in format 3, with instant certificates of the given draft.
func NewDense(t testing.TB, draft mtc.Draft, sizes ...int) *Log {
	t.Helper()
	start := time.Now().Truncate(time.Second).Add(-time.Duration(len(sizes)) * time.Hour)
	return NewWithPolicy(t, policy.Policy{WindowLength: WindowLength, Start: start, Period: time.Hour, Instant: true, MTCDraft: draft}, sizes...)
}

// Grow publishes a slice with which the open batch has so many entries. They are the first
// of those that Append gives it.
func (l *Log) Grow(size int, signers policy.Set) *window.SignedSlice {
	l.t.Helper()
	return l.Plan(size).Grow(size, signers)
}

// A Plan is the next batch, made up ahead, so that a slice costs only its own entries.
type Plan struct {
	log     *Log
	author  history.Author
	bundles []bundle.Bundle
	after   mtc.Frontier
}

// Plan makes up the next batch, and publishes nothing.
func (l *Log) Plan(size int) *Plan {
	l.t.Helper()
	if l.open == nil {
		open, err := l.OpenLog()
		Must(l.t, err)
		l.t.Cleanup(func() { _ = open.Release() })
		l.open = open
	}
	plan := &Plan{log: l, author: *l.Author}
	plan.bundles = plan.author.Next(size)
	plan.after = plan.author.Before.Open()
	return plan
}

// Grow publishes a slice with which the batch has so many entries.
func (plan *Plan) Grow(size int, signers policy.Set) *window.SignedSlice {
	l, p, batch := plan.log, plan.log.Author.Policy, plan.log.Count()
	l.t.Helper()
	var decoder bundle.Decoder
	for has := int(plan.after.Size() - plan.after.Start()); has < size; {
		c, err := decoder.Decode(plan.bundles[has/bundle.Width].Data)
		Must(l.t, err)
		first := has % bundle.Width
		end := min(first+size-has, bundle.Width)
		has, plan.after = has+end-first, plan.after.Append(c.Leaves[first:end]...)
		Must(l.t, l.open.Append(batch, plan.after, c.Entries[first:end]))
	}
	s := &window.SignedSlice{Slice: window.NextSlice(p, l.Author.Window, nil, plan.after, window.Contents{Time: p.Opening(batch).UnixMilli()})}
	l.slices++
	s.Number += l.slices
	for number := range (signers & s.Under(p).Members()).All() {
		signature, err := window.SignSlice(p, s.Slice, number, policytest.KeysIn(s.Under(p), number).Cosign, p.Opening(batch))
		Must(l.t, err)
		s.Signatures = append(s.Signatures, signature)
	}
	Must(l.t, l.PublishSlice(s))
	return s
}

// Close publishes the batch as an operator does, once it has all its entries.
func (plan *Plan) Close(signers policy.Set) {
	l, w := plan.log, plan.author.Window
	signed, err := plan.author.Sign(w, signers)
	Must(l.t, errors.Join(err, l.open.Close(w, plan.author.Before), l.Publish(signed)))
	*l.Author = plan.author
}

// Instant returns the standalone certificate of entry i of the open batch.
func (l *Log) Instant(i int) []byte {
	l.t.Helper()
	open := l.Shown()
	entry, path, err := l.ProveIn(open.Start+uint64(i), open.Size)
	Must(l.t, err)
	c, err := mtc.CertificateOf(entry, l.Author.Site(open.Batch, i).Key, open.Start+uint64(i))
	Must(l.t, err)
	der, err := open.Standalone(l.Policy(), c, path)
	Must(l.t, err)
	return der
}

// Slice adds an operator's signature on a slice that ended at the given size of the log,
// within a live batch.
func (l *Log) Slice(operator int, size uint64) {
	l.t.Helper()
	batch, _, _ := l.Latest().SubtreeOf(size - 1)
	Must(l.t, history.CosignSlice(l.Store, policytest.KeysIn(l.Policy().At(batch), operator).Cosign, operator, size))
}

// Certificate returns the compact certificate of entry i of a batch, in any format.
func (l *Log) Certificate(batch uint64, i int) []byte {
	l.t.Helper()
	w, err := l.Window(batch)
	Must(l.t, err)
	index := w.Head().Start + uint64(i)
	entry, _, path, err := l.Prove(batch, index)
	Must(l.t, err)
	c, err := mtc.CertificateOf(entry, l.Author.Site(batch, i).Key, index)
	Must(l.t, err)
	der, err := w.Compact(c, path)
	Must(l.t, err)
	return der
}

// Standalone returns the standalone certificate of entry i of a format 3 batch, with the
// signatures of the closing slice.
func (l *Log) Standalone(batch uint64, i int) []byte {
	l.t.Helper()
	w, err := l.Window(batch)
	Must(l.t, err)
	c, err := mtc.ParseCertificate(l.Certificate(batch, i))
	Must(l.t, err)
	_, path, err := l.ProveIn(c.Index, w.Size)
	Must(l.t, err)
	der, err := w.SignedSlice().Standalone(l.Policy(), c, path)
	Must(l.t, err)
	return der
}
