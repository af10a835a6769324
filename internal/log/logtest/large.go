package logtest

import (
	"crypto/rand"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// NewLarge returns a log of one batch, whose bundles are as large as owners can make
// them: every entry has the most names, which are long and do not compress.
func NewLarge(t testing.TB, bundles int) *Log {
	l := New(t)
	p := l.Author.Policy
	label := func() string { return strings.ToLower(rand.Text() + rand.Text() + rand.Text())[:60] + "." }
	var builder bundle.Builder
	for i := range bundle.Width {
		names := make([]string, request.MaxNames)
		for j := range names {
			names[j] = label() + label() + label() + label() + "e.test"
		}
		slices.Sort(names)
		subject, err := mtc.AppendSubject(nil, l.Author.Site(0, i).Key, names)
		Must(t, err)
		builder.Add(p.Template(0).AppendEntry(nil, subject, uint64(p.Members())))
	}
	batch := slices.Repeat([]bundle.Bundle{builder.Finish()}, bundles)
	outline := bundle.OutlineOf(batch)
	edge, head := window.Format2.AppendBatch(mtc.Edge{}, outline.Full, outline.Last)
	Must(t, l.Author.Publish(l.Store, window.Format2.Next(p, nil, head, edge, mtc.Hash{}, mtc.Hash{1}), batch, p.Members()))
	return l
}

// LiveHeap returns the bytes that the process can still reach, outside sync.Pools.
func LiveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}
