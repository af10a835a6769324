// Package originstest writes slices that a test dictates to a real data directory, as a slicer would.
package originstest

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A Script is one operator's log and origins. Its methods end the test if they fail.
type Script struct {
	Policy *policy.Policy
	Data   string
	Store  *logstore.Store
	Slices *origins.Origins
	State  *apply.State
	// Rules are those of the next slices.
	Rules seal.Rules

	entries map[request.ID]*revocation.List
	pages   map[uint64]apply.Page // all of each batch, the open one too
	t       testing.TB
	open    *logstore.Log
}

// New founds a log in a temporary directory.
func New(t testing.TB, p *policy.Policy) *Script {
	s := &Script{
		Policy: p, Data: t.TempDir(), State: apply.Found(p), Rules: seal.CurrentRules,
		entries: map[request.ID]*revocation.List{}, pages: map[uint64]apply.Page{}, t: t,
	}
	dir := datadir.Layout(s.Data)
	for _, folder := range []string{dir.Log, dir.Recent, dir.Requests} {
		s.must(os.MkdirAll(folder, 0o700))
	}
	var err error
	s.Store, err = logstore.Open(dir.Log, p, logstore.Config{}, slog.New(slog.DiscardHandler))
	s.must(err)
	s.open, err = s.Store.OpenLog()
	s.must(err)
	s.Slices, err = origins.Open(p, wal.Dir(dir.Recent), wal.Dir(dir.Requests))
	s.must(err)
	t.Cleanup(func() { _, _ = s.open.Release(), s.Slices.Close() })
	return s
}

// Enter publishes a slice with an entry for a request, and returns its index.
func (s *Script) Enter(r *request.Request) uint64 {
	id, index := r.ID(s.Policy), s.State.Size()
	s.slice(apply.Record{Request: r, ID: id, Index: index, Related: s.entries[id]})
	s.note(id, index)
	return index
}

// EnterAll publishes one slice with an entry for each record, which has its request, door and validators.
func (s *Script) EnterAll(records ...apply.Record) (first uint64) {
	first = s.State.Size()
	for i := range records {
		r := &records[i]
		r.ID, r.Index, r.Stamp = r.Request.ID(s.Policy), first+uint64(i), s.State.Batch()
	}
	s.publish(records...)
	return first
}

func (s *Script) note(id request.ID, index uint64) {
	s.entries[id] = revocation.Merge(s.entries[id], revocation.New([]revocation.Range{revocation.One(index)}, nil))
}

// Grant publishes a slice that revokes what a request names, and nothing else.
func (s *Script) Grant(r *request.Request) {
	s.slice(apply.Record{Request: r, ID: r.ID(s.Policy), Revoked: r.Revocation.List})
}

func (s *Script) slice(r apply.Record) {
	r.Door, r.Stamp, r.Validators = 1, s.State.Batch(), s.Policy.Members()
	s.publish(r)
}

func (s *Script) publish(records ...apply.Record) {
	signed := s.step(s.State.Earliest(), records...)
	s.must(s.open.Append(s.State.Batch(), s.State.Frontier(), s.State.Entries()))
	s.must(s.Store.PublishSlice(signed))
}

// Close publishes the open batch.
func (s *Script) Close() {
	before := s.State
	signed := s.step(s.Policy.Close(before.Batch()))
	s.must(s.open.Close(s.State.Window(), before.Frontier().Before()))
	s.must(s.Store.StageRevocations(before.Batch(), before.Revocations()))
	s.must(s.Store.Publish(&window.Signed{Window: s.State.Window(), Signatures: signed.Signatures}))
}

// Leap follows Close. It leaves the origins of a rebuilt operator, which has yet to copy any request.
func (s *Script) Leap() {
	rebuilt, err := origins.Open(s.Policy, wal.Dir(s.t.TempDir()), wal.Dir(s.t.TempDir()))
	s.must(err)
	s.must(rebuilt.Skip(s.State.Window(), s.State.Opening()))
	s.must(s.Slices.Close())
	s.Slices = rebuilt
}

// Backfill follows Leap. It copies the batches from one on, as from a peer.
func (s *Script) Backfill(from uint64) {
	for gap := s.Slices.Gap(); !gap.IsEmpty() && gap.To > from; gap = s.Slices.Gap() {
		page := s.pages[gap.To-1]
		if gap.LacksOnlyGrants() {
			page.Records = nil
		}
		w, err := s.Store.Window(gap.To - 1)
		s.must(err)
		left, ok := gap.Less(s.Policy, w.Window, &page)
		if !ok {
			s.t.Fatalf("a true page does not fit %+v", gap)
		}
		s.must(s.Slices.Fill(gap, left, &page))
	}
}

func (s *Script) keep(change *apply.Change) {
	page := s.pages[change.Batch]
	for _, r := range change.Records {
		if r.Revoked == nil {
			page.Records = append(page.Records, r)
		}
	}
	if change.Rules != seal.Rules0 {
		page.Grants.Grants = append(page.Grants.Grants, change.Grants()...)
	}
	if s.State.Batch() > change.Batch {
		page.Opening = s.State.Opening()
	}
	s.pages[change.Batch] = page
}

func (s *Script) step(at time.Time, records ...apply.Record) *window.SignedSlice {
	change := &apply.Change{Rules: s.Rules, Number: s.State.Number() + 1, Batch: s.State.Batch(), Time: at, Records: records}
	after, err := s.State.Next(change)
	s.must(err)
	s.State = after
	s.keep(change)
	horizon := after.Batch() - min(after.Batch(), s.Policy.Lifetime)
	s.must(s.Slices.Append(horizon, origins.Slice{Head: after.Head(), Change: change, Opening: after.Opening()}))
	signed := &window.SignedSlice{Slice: after.Head()}
	for number := 1; number <= s.Policy.Quorum; number++ {
		signature, err := window.SignSlice(s.Policy, signed.Slice, number, policytest.Keys(number, 0).Cosign, at)
		s.must(err)
		signed.Signatures = append(signed.Signatures, signature)
	}
	return signed
}

func (s *Script) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
