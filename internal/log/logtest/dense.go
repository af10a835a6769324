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
	if l.open == nil {
		open, err := l.OpenLog()
		Must(l.t, err)
		l.t.Cleanup(func() { _ = open.Release() })
		l.open = open
	}
	author, p, batch := *l.Author, l.Author.Policy, l.Count()
	var entries [][]byte
	var leaves []mtc.Hash
	for _, b := range author.Next(size) {
		c, err := new(bundle.Decoder).Decode(b.Data)
		Must(l.t, err)
		entries, leaves = append(entries, c.Entries...), append(leaves, c.Leaves...)
	}
	after := author.Before.Open().Append(leaves...)
	s := &window.SignedSlice{Slice: window.NextSlice(p, l.Author.Window, nil, after, window.Contents{Time: p.Opening(batch).UnixMilli()})}
	l.slices++
	s.Number += l.slices
	for number := range (signers & s.Under(p).Members()).All() {
		signature, err := window.SignSlice(p, s.Slice, number, policytest.KeysIn(s.Under(p), number).Cosign, p.Opening(batch))
		Must(l.t, err)
		s.Signatures = append(s.Signatures, signature)
	}
	Must(l.t, errors.Join(l.open.Append(batch, after, entries), l.PublishSlice(s)))
	return s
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
