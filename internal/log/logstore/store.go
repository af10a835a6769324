// Package logstore keeps the public log on disk, for operators and mirrors.
//
// A store is a directory of a few kinds of file:
//
//	format                   the layout's version and the policy's hash
//	windows/N                window N with every signature seen so far
//	batches/N-HEAD           the outline and bundles of batch N
//	batches/N-HEAD.outline   what is left of batch N after pruning
//	edges/N                  the log's right edge before batch N, in format 3
//	cosignatures             each operator's signature on the largest log that it signed
//	open/                    the batch that an operator is still adding to: see [Log]
//	amendments/K             the record of the policy's K-th amendment
//	revocations/N-HASH       the revocation list of batch N
//	forks/N-HASH             a signed window that contradicts the others
//	incoming/                files being written, and unfinished copies
//
// The window is the commit point. A batch file may be put in place at any
// time, and means nothing until a signed window names its head; a window is
// served only once its own batch, and every revocation list that it names, is
// held. Nothing here is precious: every byte can be fetched again and checked, so
// damage is handled by turning the damaged part into a [Gap] for the follower to fill.
//
// A store starts no goroutines and holds no file open. Its methods are safe
// for concurrent use. The caller keeps other writers out of the directory.
package logstore

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtree"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

var (
	// ErrNotYet means to try later or elsewhere: the data is unpublished, not
	// copied yet, or damaged and being fetched again.
	ErrNotYet = errors.New("not held yet")
	// ErrNoEntries means that only the outline of an expired batch is here. It is one of the next two.
	ErrNoEntries = errors.New("only its outline is here")
	// ErrPruned means that the entries were dropped by the store's own retention setting.
	ErrPruned = fmt.Errorf("entries pruned: %w", ErrNoEntries)
	// ErrNotHeld means that no source has served them so far. The store cannot tell whether any has them.
	ErrNotHeld = fmt.Errorf("entries not held: %w", ErrNoEntries)
	// ErrConflict means that a quorum signed a window which contradicts one
	// already held. The store keeps what it had.
	ErrConflict = errors.New("the log has forked")
)

// Config holds a store's settings. The zero value keeps the whole log.
type Config struct {
	// RetainBatches is how many of the newest batches keep their entries: 0
	// for all, or else at least one window's worth.
	// It bounds the disk that the log takes. It is off since nobody can audit entries that all have pruned:
	// set it where the disk is short and others keep the whole log (journal/decisions/switches.md).
	RetainBatches uint64    `toml:"retain_batches"`
	Disk          disk.Disk `toml:"-"`
	// ProofMemory is the bytes of opened bundles that Prove keeps, and about what it
	// uses to open more. The default suits an operator.
	ProofMemory int `toml:"-"`
}

// A Store is one copy of the log.
type Store struct {
	dir    string
	policy *policy.Policy
	config Config
	// retention is the RetainBatches of the writer, which a snapshot reads from the disk.
	retention uint64
	log       *slog.Logger
	readOnly  bool
	damaged   []string // the paths of the files that were found so on opening

	indexes  *cache[*batchIndex]    // by batch
	outlines *cache[bundle.Outline] // by batch
	pages    *cache[*page]          // by the entry tile of the first bundle
	groups   *cache[logtree.Part]   // by the first index
	opened   *cache[*openedBundle]  // by entry tile
	parts    *cache[logtree.Part]   // by batch
	opening  chan struct{}          // holds a token for each that is being opened
	decoders sync.Pool              // of *bundle.Decoder
	builders sync.Pool              // of *bundle.Builder

	amending sync.Mutex // held while chain grows
	chain    atomic.Pointer[window.Chain]

	slices keptSlices

	cosigning sync.Mutex                // held while cosigned and its file change. Take it before mu
	cosigned  map[seat]cosigned         // changed under both
	unsaved   bool                      // cosigned has more than its file
	growing   atomic.Pointer[openBatch] // nil unless a Log has one

	// writers serializes changes to the files of one number, so that mu is
	// never held across a sync. Take it before mu.
	writers [64]sync.Mutex

	mu           sync.RWMutex
	records      []record              // by number, up to the newest window heard of
	complete     uint64                // no record below this is a gap
	staged       map[uint64][]mtc.Hash // batch files whose window has not come
	stagedEdges  map[uint64]bool       // likewise
	forks        map[string]bool       // the names of the files in forks/
	lists        revocations
	view         window.View
	changed      chan struct{}
	shown        *Shown
	unshown      *uint64         // a batch of which readers may have seen more before its Log was opened
	damagedTiles map[uint64]bool // of the open batch
	grown        chan struct{}
	nodes        map[nodeID]mtc.Hash // tree hashes above tile level 1
}

// A record is what the store knows of one batch and its window.
type record struct {
	head     mtc.Subtree
	cover    mtc.Cover // zero before format 3
	list     mtc.Hash  // of its revocations
	known    bool      // head and list come from a signed window
	holding  holding
	revision uint32 // counts changes of holding, to tell stale readers from damage
	borrowed string // the batch's file, if a snapshot has it from elsewhere

	lacksEdge    bool
	unobtainable bool // as last given to SetObtainable
	prunedSince  bool // by the store's writer, since a snapshot listed it

	hasWindow  bool
	awaitsList bool       // the window names a revocation list that is missing
	windowHash mtc.Hash   // zero if neither the window nor its successor was read
	signers    policy.Set // zero for an expired window that was never read
}

// holding is how much of a batch is on disk.
type holding uint8

const (
	holdsNothing holding = iota
	holdsOutline
	holdsEntries
)

// visible reports whether the window may be served.
func (r *record) visible() bool {
	return r.hasWindow && r.holding != holdsNothing && !r.awaitsList && !r.lacksEdge
}

// dense reports whether the batch is known to be of format 3.
func (r record) dense() bool { return r.cover != mtc.Cover{} }

// Latest returns the newest window that is served, or nil if there is none.
func (s *Store) Latest() *window.Signed {
	if view := s.View(); len(view) > 0 {
		return view[0]
	}
	return nil
}

// View returns what a relying party fetches. The caller must not change it.
func (s *Store) View() window.View {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.view
}

// Signers returns the operators that have signed a served window which lists
// the batch. It may leave some out if the batch has expired.
func (s *Store) Signers(batch uint64) policy.Set {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var signers policy.Set
	for n := batch; n < s.count() && n-batch < uint64(s.policy.WindowLength); n++ {
		if r := &s.records[n]; r.visible() {
			signers |= r.signers
		}
	}
	return signers
}

// WindowSigners returns the signers of live window n, or none if it is not held.
func (s *Store) WindowSigners(n uint64) policy.Set { return s.record(n).signers }

// Lacks reports whether a window that a source lists could tell the store
// anything: a new window, a new signature, or that the log has forked.
func (s *Store) Lacks(w api.TipWindow) bool {
	r := s.record(w.Number)
	return !r.hasWindow || r.windowHash != w.Hash || w.Signers&^r.signers != 0
}

// Tip returns the summary of what the store serves.
func (s *Store) Tip() *api.Tip {
	s.mu.RLock()
	defer s.mu.RUnlock()
	tip := &api.Tip{Policy: s.policy.Hash(), Windows: []api.TipWindow{}, RetainedFrom: s.retainedFrom()}
	if len(s.view) == 0 {
		return tip
	}
	oldest := s.count()
	for n := tip.RetainedFrom; n < s.count(); n++ {
		switch r := &s.records[n]; {
		case r.holding == holdsOutline:
			tip.RetainedFrom = n + 1
		case r.holding == holdsEntries && r.head.Start < r.head.End:
			oldest = min(oldest, n)
		}
	}
	tip.OlderKept = tip.RetainedFrom - min(oldest, tip.RetainedFrom)
	tip.NotHeld = uint64(len(s.notHeld()))
	list := func(n uint64) {
		if r := &s.records[n]; r.visible() && r.signers != 0 {
			tip.Windows = append(tip.Windows, api.TipWindow{Number: n, Hash: r.windowHash, Signers: r.signers})
		}
	}
	newest := s.view[0].Number
	for age := range min(newest+1, api.TipDepth) {
		list(newest - age)
	}
	for _, w := range s.view {
		if newest-w.Number >= api.TipDepth {
			list(w.Number)
		}
	}
	tip.Earlier = s.earlier(newest + 1 - min(newest+1, api.TipDepth))
	tip.Cosigned = tipCosigned(s.view)
	return tip
}

// Changed returns a channel that is closed at the next change to what the
// store serves or lacks.
func (s *Store) Changed() <-chan struct{} {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.changed
}

// record returns a copy of record n, which is zero beyond the newest window.
func (s *Store) record(n uint64) record {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if n >= s.count() {
		return record{}
	}
	return s.records[n]
}

// lockWriter takes the writer's lock for number n and returns its release.
func (s *Store) lockWriter(n uint64) (unlock func()) {
	m := &s.writers[n%uint64(len(s.writers))]
	m.Lock()
	return m.Unlock
}

// The methods below need mu.

func (s *Store) count() uint64 { return uint64(len(s.records)) }

func (s *Store) grow(count uint64) {
	if count > s.count() {
		s.records = append(s.records, make([]record, count-s.count())...)
	}
}

func (s *Store) notify() {
	for s.complete < s.count() && !s.gap(s.complete).open() {
		s.complete++
	}
	s.countLists()
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *Store) setHolding(n uint64, h holding) {
	s.records[n].holding = h
	s.records[n].revision++
	s.complete = min(s.complete, n)
}

func notYet(what string, n uint64) error { return &notYetError{what, n} }

// A notYetError is put into words only if asked: most callers just test for [ErrNotYet].
type notYetError struct {
	what string
	n    uint64
}

func (e *notYetError) Error() string { return fmt.Sprintf("%s %d: %v", e.what, e.n, ErrNotYet) }
func (e *notYetError) Unwrap() error { return ErrNotYet }
