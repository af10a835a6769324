package operator

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/evidence"
	"github.com/lantern-trust/lantern/internal/message"
	"github.com/lantern-trust/lantern/policy"
)

// proofsPerCharge bounds the cabinet. One proof convicts; a few show a habit.
const proofsPerCharge = 3

// A cabinet keeps proofs that operators have lied, a file each, until someone
// removes the file.
type cabinet struct {
	dir    string
	policy *policy.Policy
	log    *slog.Logger

	mu       sync.Mutex
	proofs   [][]byte
	findings []evidence.Finding
}

func openCabinet(dir string, p *policy.Policy, log *slog.Logger) (*cabinet, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	c := &cabinet{dir: dir, policy: p, log: log}
	for _, file := range files {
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

func (c *cabinet) add(proof []byte) (f evidence.Finding, added bool, err error) {
	if f, err = evidence.Check(c.policy, message.NewVerifier(c.policy), proof); err != nil {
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
		err = os.WriteFile(path, proof, 0o600)
	}
	if err != nil {
		c.log.Error("cannot keep evidence", "error", err)
	}
}

func (c *cabinet) all() [][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.proofs)
}
