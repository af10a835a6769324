package operator

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/lab/volatile/volatiletest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// twoProposals returns a way to open the evidence in a data directory, and a proof for it.
func twoProposals() (open func(string, disk.Disk) (*evidenceStore, error), proof []byte) {
	p, keys := policytest.New(policy.Policy{}, 7)
	propose := func(cut byte) []byte {
		c := &agree.Proposal{Operator: 1, ValidRound: -1, Cut: mtc.Hash{cut}}
		c.Signature, _ = message.NewKeyring(1, keys[0]).Sign(p, c.Message(p))
		return message.Join(message.Proposal, c.Marshal())
	}
	return func(dir string, d disk.Disk) (*evidenceStore, error) {
		return openEvidence(d, filepath.Join(dir, "evidence"), p, slog.New(slog.DiscardHandler))
	}, evidence.New(propose(1), propose(2))
}

func TestEvidenceSurvivesEveryFault(t *testing.T) {
	open, proof := twoProposals()
	volatiletest.Strike(t, func(t *testing.T) volatiletest.Trial {
		kept := false
		work := func(dir string, d disk.Disk) error {
			c, err := open(dir, d)
			if err != nil {
				return err
			}
			if c.keep(proof); len(c.unfiled) > 0 {
				return syscall.ENOSPC
			}
			kept = true
			return nil
		}
		return volatiletest.Trial{Work: work, Check: func(dir string) {
			c, err := open(dir, nil)
			files, _ := filepath.Glob(filepath.Join(dir, "evidence", "*"))
			if err != nil || kept && len(c.all()) != 1 || len(files) != len(c.all()) {
				t.Errorf("kept is %v, and the files are %v: %v", kept, files, err)
			}
		}}
	})
}

func TestEvidenceIsFiledOnceThereIsRoom(t *testing.T) {
	open, proof := twoProposals()
	dir := t.TempDir()
	var full atomic.Bool
	tree, err := volatile.New(dir, func(volatile.Op, string) error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		c, err := open(dir, tree.Open)
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = c.run(t.Context()) }()
		full.Store(true)
		c.keep(proof)
		time.Sleep(time.Minute)
		full.Store(false)
		time.Sleep(time.Minute)
	})
	if c, err := open(dir, nil); err != nil || len(c.all()) != 1 {
		t.Errorf("the proof is not there after a restart: %v", err)
	}
}

func TestLargeProofsHideNoLiar(t *testing.T) {
	s := &evidenceStore{}
	for _, liar := range []int{6, 6, 6, 7, 7, 7} {
		s.proofs = append(s.proofs, bytes.Repeat([]byte{byte(liar)}, 4_600_000+liar))
		s.findings = append(s.findings, evidence.Finding{Operators: policy.Set(0).With(liar)})
	}
	served := (&Operator{evidence: s}).Evidence()
	answer, err := json.Marshal(api.Evidence{Evidence: served})
	if err != nil || len(answer) > 16<<20 || !slices.ContainsFunc(served, func(proof []byte) bool { return proof[0] == 7 }) {
		t.Errorf("%d proofs in %d bytes, want one against each liar in what a client reads: %v", len(served), len(answer), err)
	}
}
