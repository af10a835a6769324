package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// proofsPerCharge bounds the store. One proof convicts; a few show a habit.
	proofsPerCharge = 3
	// servedBytes fits the 16 MiB that a client reads, in base 64.
	servedBytes = 11 << 20
	refilePause = time.Second
)

// An evidenceStore keeps proofs that operators have lied, a file each, until someone
// removes the file.
type evidenceStore struct {
	disk   disk.Disk
	dir    string
	policy atomic.Pointer[policy.Policy]
	log    *slog.Logger

	mu       sync.Mutex
	proofs   [][]byte
	findings []evidence.Finding

	filing  sync.Mutex
	unfiled map[string][]byte // by path: the proofs that are not yet on disk
}

func openEvidence(d disk.Disk, dir string, p *policy.Policy, log *slog.Logger) (*evidenceStore, error) {
	if err := d.MakeDir(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err := errors.Join(err, d.SyncDir(dir)); err != nil {
		return nil, err
	}
	s := &evidenceStore{disk: d, dir: dir, log: log, unfiled: map[string][]byte{}}
	s.follow(p)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), disk.TempPrefix) {
			_ = os.Remove(filepath.Join(dir, file.Name())) // It does no harm if it stays.
			continue
		}
		proof, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err == nil {
			_, _, err = s.add(proof)
		}
		if err != nil {
			log.Warn("skipped an evidence file", "file", file.Name(), "error", err)
		}
	}
	return s, nil
}

func (s *evidenceStore) follow(newest *policy.Policy) { s.policy.Store(newest) }

func (s *evidenceStore) add(proof []byte) (f evidence.Finding, added bool, err error) {
	if f, err = evidence.Check(s.policy.Load(), message.NewVerifier(), proof); err != nil {
		return f, false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	alike := slices.DeleteFunc(slices.Clone(s.findings), func(g evidence.Finding) bool { return g.Operators != f.Operators || g.Kind != f.Kind })
	if len(alike) >= proofsPerCharge || slices.Contains(alike, f) {
		return f, false, nil
	}
	s.proofs, s.findings = append(s.proofs, proof), append(s.findings, f)
	return f, true, nil
}

// keep files a proof. A failure is logged, and is no reason to stop issuing.
func (s *evidenceStore) keep(proof []byte) {
	f, added, err := s.add(proof)
	if added {
		path := filepath.Join(s.dir, fmt.Sprintf("%d-%s-%x.evidence", f.Batch, f.Kind, uint64(f.Operators)))
		s.log.Error("an operator has contradicted itself", "finding", f, "file", path)
		s.filing.Lock()
		s.unfiled[path] = proof
		s.filing.Unlock()
		err = s.file()
	}
	if err != nil {
		s.log.Error("cannot keep evidence", "error", err)
	}
}

// file writes the proofs that are only in memory.
func (s *evidenceStore) file() error {
	s.filing.Lock()
	defer s.filing.Unlock()
	for path, proof := range s.unfiled {
		if err := s.disk.Replace(path, s.dir, 0o600, proof); err != nil {
			return err
		}
		delete(s.unfiled, path)
	}
	return nil
}

// run tries again what keep could not write, until ctx ends.
func (s *evidenceStore) run(ctx context.Context) error {
	for pace.For(ctx, refilePause) {
		_ = s.file() // keep has logged the first failure.
	}
	return nil
}

func (s *evidenceStore) all() [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.proofs)
}

// served returns the proofs that fit in an answer. The smallest against each accused go first.
func (s *evidenceStore) served() (proofs [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	order := make([]int, len(s.proofs))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(i, j int) int { return len(s.proofs[i]) - len(s.proofs[j]) })
	var first, rest [][]byte
	var accused policy.Set
	for _, i := range order {
		if operators := s.findings[i].Operators; operators&^accused != 0 {
			first, accused = append(first, s.proofs[i]), accused|operators
		} else {
			rest = append(rest, s.proofs[i])
		}
	}
	room := servedBytes
	for _, proof := range append(first, rest...) {
		if len(proof) <= room {
			proofs, room = append(proofs, proof), room-len(proof)
		}
	}
	return proofs
}
