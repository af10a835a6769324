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
	// proofsPerCharge bounds the cabinet. One proof convicts; a few show a habit.
	proofsPerCharge = 3
	refilePause     = time.Second
)

// A cabinet keeps proofs that operators have lied, a file each, until someone
// removes the file.
type cabinet struct {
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

func openCabinet(d disk.Disk, dir string, p *policy.Policy, log *slog.Logger) (*cabinet, error) {
	if err := d.MakeDir(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err := errors.Join(err, d.SyncDir(dir)); err != nil {
		return nil, err
	}
	c := &cabinet{disk: d, dir: dir, log: log, unfiled: map[string][]byte{}}
	c.follow(p)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), disk.TempPrefix) {
			_ = os.Remove(filepath.Join(dir, file.Name())) // It does no harm if it stays.
			continue
		}
		proof, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err == nil {
			_, _, err = c.add(proof)
		}
		if err != nil {
			log.Warn("skipped an evidence file", "file", file.Name(), "error", err)
		}
	}
	return c, nil
}

func (c *cabinet) follow(newest *policy.Policy) { c.policy.Store(newest) }

func (c *cabinet) add(proof []byte) (f evidence.Finding, added bool, err error) {
	if f, err = evidence.Check(c.policy.Load(), message.NewVerifier(), proof); err != nil {
		return f, false, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	alike := slices.DeleteFunc(slices.Clone(c.findings), func(g evidence.Finding) bool { return g.Operators != f.Operators || g.Kind != f.Kind })
	if len(alike) >= proofsPerCharge || slices.Contains(alike, f) {
		return f, false, nil
	}
	c.proofs, c.findings = append(c.proofs, proof), append(c.findings, f)
	return f, true, nil
}

// keep files a proof. A failure is logged, and is no reason to stop issuing.
func (c *cabinet) keep(proof []byte) {
	f, added, err := c.add(proof)
	if added {
		path := filepath.Join(c.dir, fmt.Sprintf("%d-%s-%x.evidence", f.Batch, f.Kind, uint64(f.Operators)))
		c.log.Error("an operator has contradicted itself", "finding", f, "file", path)
		c.filing.Lock()
		c.unfiled[path] = proof
		c.filing.Unlock()
		err = c.file()
	}
	if err != nil {
		c.log.Error("cannot keep evidence", "error", err)
	}
}

// file writes the proofs that are only in memory.
func (c *cabinet) file() error {
	c.filing.Lock()
	defer c.filing.Unlock()
	for path, proof := range c.unfiled {
		if err := c.disk.Replace(path, c.dir, 0o600, proof); err != nil {
			return err
		}
		delete(c.unfiled, path)
	}
	return nil
}

// run tries again what keep could not write, until ctx ends.
func (c *cabinet) run(ctx context.Context) error {
	for pace.For(ctx, refilePause) {
		_ = c.file() // keep has logged the first failure.
	}
	return nil
}

func (c *cabinet) all() [][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.proofs)
}
