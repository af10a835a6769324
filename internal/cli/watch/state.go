package watch

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2/maybe"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/policy"
)

// The files of a state directory. placeFile is replaced whole, and is the only commit: whatever a crash
// loses is searched again, so a surprise is either before the place and told or untold, or after it.
const (
	placeFile   = "place.json"
	domainsFile = "domains" // those that have been searched for up to the place
	seenDir     = "seen"    // for each live batch, the entries that were listed, as JSON lines
)

// savePause is the least time between two commits while a search catches up.
const savePause = 5 * time.Second

// saved is the contents of placeFile.
type saved struct {
	Log string `json:"log"`
	logsearch.Place
	Seen   map[uint64]int64     `json:"seen"`   // how many bytes of each file in seenDir count
	Untold []logsearch.Sighting `json:"untold"` // the state's lock guards it
}

// A state is what a watch remembers. With no directory, that is only what the hook has yet to be told.
// Any goroutine may call the methods for that, and only the search's the others.
type state struct {
	dir  string
	live uint64 // the window's length
	open uint64 // the batch that was open at the start, by the clock
	lock io.Closer

	mu       sync.Mutex
	enqueued chan struct{}
	saved
	savedAt time.Time
	domains []byte                          // what domainsFile must have, until it does
	onDisk  []byte                          // placeFile
	seen    map[uint64]map[uint64]listing   // by batch and index
	unsaved map[uint64][]logsearch.Sighting // by batch
}

func openState(dir string, p *policy.Policy) (_ *state, err error) {
	log := fmt.Sprintf("%s, founded at %s", p.CAID, p.Start.UTC().Format(time.RFC3339))
	s := &state{
		dir: dir, live: uint64(p.WindowLength), open: p.OpenBatch(time.Now()), enqueued: make(chan struct{}, 1), saved: saved{Log: log},
		seen: map[uint64]map[uint64]listing{}, unsaved: map[uint64][]logsearch.Sighting{},
	}
	if dir == "" {
		return s, nil
	}
	if err := os.MkdirAll(filepath.Join(dir, seenDir), 0o700); err != nil {
		return nil, fmt.Errorf("--state takes a directory: %w", err)
	}
	if s.lock, err = datadir.Lock(dir); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	if s.onDisk, err = os.ReadFile(s.path(placeFile)); errors.Is(err, os.ErrNotExist) {
		err = nil
	} else if err == nil {
		err = s.damage(placeFile, json.Unmarshal(s.onDisk, &s.saved))
	}
	if err == nil && s.Log != log {
		err = fmt.Errorf("%s has a place in the log of %s, and the policy is for %s", dir, s.Log, log)
	}
	if err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	if s.Seen == nil {
		s.Seen = map[uint64]int64{}
	}
	return s, nil
}

func (s *state) path(name string) string { return filepath.Join(s.dir, name) }

func seenFile(batch uint64) string { return filepath.Join(seenDir, strconv.FormatUint(batch, 10)) }

func (s *state) damage(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s is damaged: %w; with an empty directory, the live batches are searched again", s.path(name), err)
}

// resume returns where to search from, and the entries before there that were listed and not revoked.
func (s *state) resume(domains []string, from *uint64, notes io.Writer) (_ logsearch.Place, valid []logsearch.Sighting, _ error) {
	if s.dir == "" {
		return logsearch.Place{From: from}, nil, nil
	}
	for _, batch := range slices.Sorted(maps.Keys(s.Seen)) {
		listed, err := s.readSeen(batch)
		if err != nil {
			return s.Place, nil, s.damage(seenFile(batch), err)
		}
		valid = append(valid, slices.DeleteFunc(listed, func(e logsearch.Sighting) bool {
			return s.listing(e).revoked || s.listing(e).unknown && e.KnownKey
		})...)
	}
	text, _ := os.ReadFile(s.path(domainsFile)) // Without it, all are new.
	searched := strings.Fields(string(text))
	isNew := func(domain string) bool { _, found := slices.BinarySearch(searched, domain); return !found }
	var oldest *uint64 // no later than the oldest live batch
	if i := slices.IndexFunc(domains, isNew); i >= 0 && s.From != nil {
		_, _ = fmt.Fprintf(notes, "The last search was not for %s, so this one starts again. It lists only what is new.\n", domains[i])
		oldest = new(*s.From - min(*s.From, s.live))
		s.Place = s.rewound(from)
	} else if s.From == nil {
		s.Place = logsearch.Place{From: from, Skipped: s.Skipped}
	}
	if !slices.Equal(domains, searched) {
		s.domains = []byte(strings.Join(domains, "\n") + "\n")
	}
	place := s.Place
	if s.From == from && from != nil && *from > s.open { // It is kept only once the log has come so far.
		s.From = nil
	}
	s.From = cmp.Or(s.From, oldest) // No place means the oldest live batch, which moves on if this run fails.
	return place, valid, nil
}

// rewound returns the place from which to search again. No batch that was still to be searched is left out.
func (s *state) rewound(from *uint64) logsearch.Place {
	place := logsearch.Place{Skipped: s.Skipped}
	if from != nil && *from <= s.open { // A later one is a mistake, and would have nothing searched again.
		place.From = new(min(*from, *s.From))
	} else if *s.From+s.live <= s.open {
		place.From = s.From
	}
	return place
}

func (s *state) readSeen(batch uint64) (listed []logsearch.Sighting, _ error) {
	data, err := os.ReadFile(s.path(seenFile(batch)))
	if err != nil {
		return nil, err
	} else if s.Seen[batch] < 0 || int64(len(data)) < s.Seen[batch] {
		return nil, io.ErrUnexpectedEOF
	}
	for line := range bytes.Lines(data[:s.Seen[batch]]) {
		var e logsearch.Sighting
		if err := json.Unmarshal(line, &e); err != nil {
			return nil, err
		}
		s.mark(e)
		listed = append(listed, e)
	}
	return listed, nil
}

func (s *state) mark(e logsearch.Sighting) {
	if s.seen[e.Batch] == nil {
		s.seen[e.Batch] = map[uint64]listing{}
	}
	s.seen[e.Batch][e.Index] = s.listing(e).with(e)
}

// A listing says whether an entry has been listed, and as what.
type listing struct{ seen, revoked, unknown bool }

func (l listing) with(e logsearch.Sighting) listing {
	return listing{true, l.revoked || e.Revoked != nil, l.unknown || !e.KnownKey}
}

func (s *state) listing(e logsearch.Sighting) listing { return s.seen[e.Batch][e.Index] }

func (s *state) see(e logsearch.Sighting) {
	if s.dir != "" {
		s.mark(e)
		s.unsaved[e.Batch] = append(s.unsaved[e.Batch], e)
	}
}

// move notes that all before a place has been listed, and its surprises enqueued.
func (s *state) move(to logsearch.Place, level bool) error {
	if s.Place = to; level || time.Since(s.savedAt) > savePause {
		return s.save()
	}
	return nil
}

func (s *state) save() error {
	if s.savedAt = time.Now(); s.dir == "" {
		return nil
	}
	if s.domains != nil { // The old ones must not pass as searched up to the new place, nor the new ones up to the old.
		if err := os.Remove(s.path(domainsFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err := disk.Disk(nil).SyncDir(s.dir); err != nil {
			return err
		}
	}
	for batch := range s.unsaved {
		if err := s.appendSeen(batch); err != nil {
			return err
		}
	}
	var expired []uint64
	for batch := range s.Seen {
		if s.From != nil && batch+s.live < *s.From {
			expired = append(expired, batch)
			delete(s.Seen, batch)
			delete(s.seen, batch)
		}
	}
	if err := s.commit(); err != nil {
		return err
	}
	for _, batch := range expired {
		_ = os.Remove(s.path(seenFile(batch))) // Failing only wastes space.
	}
	if s.domains != nil {
		if err := maybe.WriteFile(s.path(domainsFile), s.domains, 0o600); err != nil {
			return err
		}
		s.domains = nil
	}
	return nil
}

func (s *state) commit() error {
	s.mu.Lock()
	data, err := json.Marshal(s.saved)
	s.mu.Unlock()
	if err != nil || bytes.Equal(data, s.onDisk) {
		return err
	}
	if err := errors.Join(disk.Disk(nil).SyncDir(s.path(seenDir)), maybe.WriteFile(s.path(placeFile), data, 0o600), disk.Disk(nil).SyncDir(s.dir)); err != nil {
		return err
	}
	s.onDisk = data
	return nil
}

func (s *state) appendSeen(batch uint64) error {
	var lines bytes.Buffer
	for _, e := range s.unsaved[batch] {
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	f, err := os.OpenFile(s.path(seenFile(batch)), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(lines.Bytes(), s.Seen[batch])
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	s.Seen[batch] += int64(lines.Len())
	delete(s.unsaved, batch)
	return nil
}

// close saves the state, and lets another watch have it.
func (s *state) close() error {
	if s.dir == "" {
		return nil
	}
	return errors.Join(s.save(), s.lock.Close())
}

func (s *state) enqueue(e logsearch.Sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Untold = append(s.Untold, e)
	pace.Wake(s.enqueued)
}

func (s *state) oldestUntold() (e logsearch.Sighting, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.Untold) == 0 {
		return e, false
	}
	return s.Untold[0], true
}

// tried drops the oldest surprise if the hook took it, and otherwise puts it last.
func (s *state) tried(told bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !told {
		s.Untold = append(s.Untold, s.Untold[0])
	}
	s.Untold = s.Untold[1:]
}

func (s *state) countUntold() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.Untold)
}
