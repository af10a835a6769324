package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// ErrDamaged is the error of [Check]. A running follower mends what it names.
var ErrDamaged = errors.New("damaged")

const formatHeading = "lantern log store v1\n"

var formatPattern = regexp.MustCompile(`^lantern log store v\d+\npolicy [0-9a-f]{64}\n$`)

func (s *Store) format() string { return fmt.Sprintf("%spolicy %s\n", formatHeading, s.policy.Hash()) }

// checkFormat reports whether the format file is intact. If it is not, the windows
// say whose log this is, and it fails only if that is another's.
func (s *Store) checkFormat() (intact bool, err error) {
	text, err := os.ReadFile(filepath.Join(s.dir, formatFile))
	if err != nil && !isDamage(err) || string(text) == s.format() {
		return err == nil, err
	}
	ours, theirs, err := s.owner()
	if err != nil {
		return false, err
	}
	wellFormed := formatPattern.Match(text)
	if theirs || wellFormed && (!ours || string(text[:len(formatHeading)]) != formatHeading) {
		return false, fmt.Errorf("made for another policy or version: its format file says %.120q, want %q", text, s.format())
	}
	return false, nil
}

// owner reports whether the newest whole window is of this policy or of another.
func (s *Store) owner() (ours, theirs bool, err error) {
	numbers, err := s.listWindows()
	if errors.Is(err, fs.ErrNotExist) {
		return false, false, errors.New("there is no log here")
	}
	for _, n := range numbers {
		if _, err := s.readWindow(n); err == nil || errors.Is(err, window.ErrOtherPolicy) {
			return err == nil, err != nil, nil
		}
	}
	return false, false, err
}

// Check reads the format file of the store in dir, and its live windows and
// batches, and names those that are damaged. It changes nothing, and another
// process may be writing.
func Check(dir string, p *policy.Policy) error {
	s, err := OpenSnapshot(dir, p, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	for n := s.Count(); n > 0 && !s.Expired(n-1); n-- {
		if r := s.record(n - 1); r.dense() {
			if _, err := s.readEdge(n-1, r); errors.Is(err, errCorrupt) {
				s.damaged = append(s.damaged, s.edgePath(n-1))
			}
		}
		if r := s.record(n - 1); r.holding != holdsNothing && r.head.Size() > 0 {
			if isDamage(s.checksums(n-1, r)) {
				s.damaged = append(s.damaged, s.heldPath(n-1, r))
			}
		}
	}
	if len(s.damaged) > 0 {
		return fmt.Errorf("%w: %d files of the log, such as %s", ErrDamaged, len(s.damaged), s.damaged[0])
	}
	return nil
}

// checksums reads all of batch n as of its record r.
func (s *Store) checksums(n uint64, r record) error {
	x, _, err := s.readIndex(n, r)
	if err != nil {
		return err
	}
	f, err := os.Open(s.heldPath(n, r))
	if err != nil {
		return err
	}
	defer f.Close()
	var data []byte
	b := &Batch{store: s, index: x, file: f}
	for i := 0; err == nil && x.hasSlots && i < bundle.Count(r.head); i++ {
		data, _, err = b.read(data[:0], i)
	}
	return err
}
