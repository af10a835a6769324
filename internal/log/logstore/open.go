package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtree"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Cache budgets, in bytes. The bundles of a batch of 250,000 fit, because all
// of its owners ask for their proofs at once.
const (
	indexCacheSize  = 16 << 20
	bundleCacheSize = 96 << 20
	// openingCost is what it can take to open a bundle of the longest names.
	openingCost = 24 << 20
)

// Check returns what [Open] would find wrong with the settings.
func (c Config) Check(p *policy.Policy) error {
	if c.RetainBatches != 0 && c.RetainBatches < uint64(p.WindowLength) {
		return fmt.Errorf("retaining %d batches would drop live certificates: use 0 (all) or at least %d", c.RetainBatches, p.WindowLength)
	}
	return nil
}

// Open opens the store in dir, and creates it if need be. It reads the live
// windows and no batch, so its time hardly grows with the log.
func Open(dir string, p *policy.Policy, config Config, log *slog.Logger) (*Store, error) {
	if err := config.Check(p); err != nil {
		return nil, err
	}
	s := newStore(dir, p, config, log)
	if err := s.prepare(); err != nil {
		return nil, fmt.Errorf("log store %s: %w", dir, err)
	}
	if err := s.load(); err != nil {
		return nil, fmt.Errorf("log store %s: %w", dir, err)
	}
	s.saveRetention()
	return s, s.clearIncoming()
}

// OpenSnapshot opens an existing store only for reading, as it is now. Another
// process may be writing to it.
func OpenSnapshot(dir string, p *policy.Policy, log *slog.Logger) (*Store, error) {
	s := newStore(dir, p, Config{}, log)
	s.readOnly, s.retention = true, s.savedRetention()
	if err := s.load(); err != nil {
		return nil, fmt.Errorf("log store %s: %w", dir, err)
	}
	return s, nil
}

func newStore(dir string, p *policy.Policy, config Config, log *slog.Logger) *Store {
	proofMemory := cmp.Or(config.ProofMemory, bundleCacheSize)
	s := &Store{
		dir: dir, policy: p, config: config, retention: config.RetainBatches, log: log,
		indexes:      newCache[*batchIndex](indexCacheSize),
		outlines:     newCache[bundle.Outline](indexCacheSize / 2),
		pages:        newCache[*page](indexCacheSize / 4),
		groups:       newCache[logtree.Part](indexCacheSize / 4),
		opened:       newCache[*openedBundle](proofMemory),
		parts:        newCache[logtree.Part](indexCacheSize),
		cosigned:     make(map[seat]cosigned),
		stagedEdges:  make(map[uint64]bool),
		opening:      make(chan struct{}, max(proofMemory/openingCost, 1)),
		decoders:     sync.Pool{New: func() any { return new(bundle.Decoder) }},
		builders:     sync.Pool{New: func() any { return new(bundle.Builder) }},
		staged:       make(map[uint64][]mtc.Hash),
		lists:        newRevocations(),
		damagedTiles: make(map[uint64]bool),
		forks:        make(map[string]bool),
		nodes:        make(map[nodeID]mtc.Hash),
		changed:      make(chan struct{}),
		grown:        make(chan struct{}),
	}
	s.chain.Store(window.NewChain(p))
	return s
}

// prepare creates whatever is missing of a store. It makes none in a directory
// that holds other things, which is most likely a mistyped path. A mirror keeps
// its index of names there.
func (s *Store) prepare() error {
	folders := []string{windowsDir, batchesDir, edgesDir, openDir, amendmentsDir, revocationsDir, forksDir, incomingDir}
	path := filepath.Join(s.dir, formatFile)
	_, err := os.Stat(path)
	fresh := errors.Is(err, fs.ErrNotExist)
	files, _ := os.ReadDir(s.dir) // what matters of its errors recurs below
	for _, f := range files {
		if fresh && !slices.Contains(folders, f.Name()) && !slices.Contains([]string{cosignaturesFile, slicesFile, retentionFile, "lost+found", "names"}, f.Name()) {
			return fmt.Errorf("it is neither empty nor a log store: it holds %q", f.Name())
		}
	}
	for _, folder := range folders {
		if err := os.MkdirAll(filepath.Join(s.dir, folder), 0o755); err != nil {
			return err
		}
	}
	intact, err := s.checkFormat()
	if err != nil {
		return err
	}
	if !intact {
		if !fresh {
			s.log.Error("the log's format file is damaged, and is written again", "path", path)
		}
		if err := errors.Join(s.config.Disk.SyncDir(filepath.Dir(s.dir)), s.writeFile(path, []byte(s.format()))); err != nil {
			return err
		}
	}
	// The last process may have died between naming a file and syncing the name,
	// and what load finds counts as durable.
	for _, folder := range append(folders, ".") {
		if err := s.config.Disk.SyncDir(filepath.Join(s.dir, folder)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) load() error {
	intact, err := s.checkFormat()
	if err != nil {
		return err
	}
	if !intact {
		s.damaged = append(s.damaged, filepath.Join(s.dir, formatFile))
	}
	// Windows are listed first: beside a writer, every batch that one of them
	// names is then in the second listing.
	numbers, err := s.listWindows()
	if err != nil {
		return err
	}
	outlines, err := s.listBatches()
	if err != nil {
		return err
	}
	if err := s.loadChain(); err != nil {
		return err
	}
	if err := s.loadLists(); err != nil {
		return err
	}
	if err := s.loadEdges(); err != nil {
		return err
	}
	if err := errors.Join(s.loadCosignatures(), s.loadSlices()); err != nil {
		return err
	}
	if err := s.loadWindows(numbers, outlines); err != nil {
		return err
	}
	forks, err := os.ReadDir(filepath.Join(s.dir, forksDir))
	for _, f := range forks {
		s.forks[f.Name()] = true
	}
	s.notify()
	return err
}

// listWindows returns the numbers of the window files, newest first.
func (s *Store) listWindows() ([]uint64, error) {
	files, err := os.ReadDir(filepath.Join(s.dir, windowsDir))
	var numbers []uint64
	for _, f := range files {
		if n, err := strconv.ParseUint(f.Name(), 10, 63); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	return numbers, err
}

// listBatches takes every batch file as staged, for the windows to confirm,
// and returns the numbers of the pruned batches.
func (s *Store) listBatches() (map[uint64]bool, error) {
	files, err := os.ReadDir(filepath.Join(s.dir, batchesDir))
	outlines := make(map[uint64]bool)
	for _, f := range files {
		name, pruned := strings.CutSuffix(f.Name(), outlineSuffix)
		n, head, ok := parseBatchName(name)
		switch {
		case ok && pruned:
			outlines[n] = true
		case ok:
			s.staged[n] = append(s.staged[n], head)
		}
	}
	return outlines, err
}

// loadWindows reads the live windows, and of the older ones just enough to
// learn every batch head: each lists a whole window's worth.
func (s *Store) loadWindows(numbers []uint64, outlines map[uint64]bool) error {
	for i, n := range numbers {
		expired := len(s.view) > 0 && s.view[0].Number-n >= uint64(s.policy.WindowLength)
		followsHeld := i+1 < len(numbers) && numbers[i+1] == n-1
		if expired && followsHeld && s.records[n].known {
			s.records[n].hasWindow = true
			continue
		}
		if err := s.loadWindow(n, outlines); err != nil {
			return err
		}
		// If it is damaged, one that was passed over lists its batch too.
		for later := n + 1; later < min(s.count(), n+uint64(s.policy.WindowLength)) && !s.records[n].known; later++ {
			if !s.records[later].hasWindow {
				continue
			}
			s.records[later].hasWindow = false
			if err := s.loadWindow(later, outlines); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadWindow leaves a gap if window n is damaged.
func (s *Store) loadWindow(n uint64, outlines map[uint64]bool) error {
	w, err := s.readWindow(n)
	if isDamage(err) {
		s.log.Error("stored window is damaged", "window", n, "error", err)
		s.damaged = append(s.damaged, s.windowPath(n))
		if n <= s.policy.OpenBatch(time.Now()) {
			s.grow(n + 1) // a gap, rather than a window that never was
		}
		return nil
	}
	if err != nil {
		return err
	}
	if err := s.learn(w.Window); err != nil {
		return err
	}
	for b := w.First(); b <= n; b++ {
		if outlines[b] && s.records[b].holding == holdsNothing {
			s.setHolding(b, holdsOutline)
		}
	}
	s.admit(w)
	return nil
}

// clearIncoming removes what a crash left, except the copies still wanted.
func (s *Store) clearIncoming() error {
	files, err := os.ReadDir(filepath.Join(s.dir, incomingDir))
	for _, f := range files {
		if n, _, ok := parseBatchName(f.Name()); !ok || s.record(n).holding == holdsEntries {
			s.remove(filepath.Join(s.dir, incomingDir, f.Name()))
		}
	}
	return err
}
