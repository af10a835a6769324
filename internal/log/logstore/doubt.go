package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// doubtedPrefix begins the name of an empty file in incomingDir, and a batch's number ends it.
const doubtedPrefix = "doubted-"

// Doubt asks the process that has the store open to check a batch. It is all that a snapshot writes.
func (s *Store) Doubt(n uint64) error {
	return os.WriteFile(filepath.Join(s.dir, incomingDir, doubtedPrefix+strconv.FormatUint(n, 10)), nil, 0o644)
}

// ScrubDoubted is [Store.Scrub] for each batch that Doubt has named since the last call.
func (s *Store) ScrubDoubted(pace func(bytes int) error) (failures error) {
	files, _ := os.ReadDir(filepath.Join(s.dir, incomingDir)) // Without the folder there are none.
	for _, f := range files {
		number, doubted := strings.CutPrefix(f.Name(), doubtedPrefix)
		if n, err := strconv.ParseUint(number, 10, 63); doubted && err == nil {
			s.remove(filepath.Join(s.dir, incomingDir, f.Name()))
			failures = errors.Join(failures, s.Scrub(n, pace))
		}
	}
	return failures
}
