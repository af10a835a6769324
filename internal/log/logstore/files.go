package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/lantern-trust/lantern/mtc"
)

const (
	formatFile       = "format"
	windowsDir       = "windows"
	batchesDir       = "batches"
	edgesDir         = "edges"
	openDir          = "open"
	cosignaturesFile = "cosignatures"
	slicesFile       = "slices"
	amendmentsDir    = "amendments"
	revocationsDir   = "revocations"
	forksDir         = "forks"
	incomingDir      = "incoming"
	outlineSuffix    = ".outline"
)

// errCorrupt marks stored bytes that fail a check.
var errCorrupt = errors.New("corrupt file")

// isDamage tells lost data from a passing failure, such as too many open files.
func isDamage(err error) bool {
	return errors.Is(err, errCorrupt) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

// checksum guards against the disk, not against an attacker: what is stored
// was checked by hash or signature on its way in.
func checksum(seed uint32, b []byte) uint32 {
	return crc32.Update(seed, crc32.MakeTable(crc32.Castagnoli), b)
}

func (s *Store) windowPath(n uint64) string {
	return filepath.Join(s.dir, windowsDir, fmt.Sprintf("%010d", n))
}

func (s *Store) batchPath(n uint64, head mtc.Hash) string {
	return filepath.Join(s.dir, batchesDir, batchName(n, head))
}

func (s *Store) copyPath(n uint64, head mtc.Hash) string {
	return filepath.Join(s.dir, incomingDir, batchName(n, head))
}

func batchName(n uint64, head mtc.Hash) string { return fmt.Sprintf("%010d-%s", n, head) }

func parseBatchName(name string) (n uint64, head mtc.Hash, ok bool) {
	number, hash, _ := strings.Cut(name, "-")
	n, err := strconv.ParseUint(number, 10, 63)
	return n, head, err == nil && head.UnmarshalText([]byte(hash)) == nil
}

// writeFile durably replaces the file at path.
func (s *Store) writeFile(path string, parts ...[]byte) error {
	return s.inIncoming(func() error { return s.config.Disk.Replace(path, filepath.Join(s.dir, incomingDir), 0o644, parts...) })
}

// writeChecked is writeFile for data that its checksum is to follow.
func (s *Store) writeChecked(path string, data []byte) error {
	return s.writeFile(path, data, binary.BigEndian.AppendUint32(nil, checksum(0, data)))
}

// readChecked returns what writeChecked stored.
func readChecked(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	end := len(data) - 4
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != checksum(0, data[:end]) {
		return nil, fmt.Errorf("%w: wrong checksum", errCorrupt)
	}
	return data[:end], nil
}

// inIncoming makes a write through incomingDir. That looks like scratch space, and any
// folder may have been cleared away.
func (s *Store) inIncoming(write func() error) error {
	err := write()
	if errors.Is(err, fs.ErrNotExist) && s.prepare() == nil {
		return write()
	}
	return err
}

// remove deletes a file that is no longer needed. Failing only wastes space.
func (s *Store) remove(path string) {
	if s.readOnly {
		return
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.log.Warn("cannot remove an unused file", "error", err)
	}
}
