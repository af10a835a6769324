package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A window is stored only after the records of the amendments that it names, so a
// store can prove the policy of every window that it serves.

// Policy returns the newest policy of the log, which may not be in force yet.
func (s *Store) Policy() *policy.Policy { return s.Chain().Newest(s.policy) }

// ReadPolicy returns the newest policy of p and of the records that can be read in dir.
// It changes nothing, and another process may be writing.
func ReadPolicy(dir string, p *policy.Policy) *policy.Policy {
	s := newStore(dir, p, Config{}, slog.New(slog.DiscardHandler))
	_ = s.loadChain() // Open and Check report what is wrong.
	return s.Policy()
}

// Chain returns the amendments that the store holds.
func (s *Store) Chain() *window.Chain { return s.chain.Load() }

// Record returns the record of amendment k, once a window that names it is served.
func (s *Store) Record(k int) ([]byte, error) {
	chain := s.View().Chain(s.policy)
	if k < 1 || k > chain.Len() {
		return nil, notYet("amendment", uint64(k))
	}
	return chain.MarshalRecord(k), nil
}

// PublishUnder is Publish for an operator, whose window carries no chain. If it names
// the next amendment as on its way, that is taken from p and recorded with it.
func (s *Store) PublishUnder(p *policy.Policy, w *window.Signed) error {
	chain := s.Chain()
	if pending := p.Pending(w.Number); pending != nil && pending.Revision() == chain.Len()+1 {
		longer, err := chain.Extend(pending.Amendment(), w)
		if err != nil {
			return fmt.Errorf("recording amendment %d: %w", pending.Revision(), err)
		}
		w = w.WithChain(longer)
	}
	return s.Publish(w)
}

// chainFor returns the chain that the store has once it takes w.
func (s *Store) chainFor(w *window.Signed) (*window.Chain, error) {
	chain, theirs := s.Chain(), w.Chain(s.policy)
	if len(theirs.Beyond(chain)) > 0 {
		if len(chain.Beyond(theirs)) > 0 {
			return nil, fmt.Errorf("%w: window %d follows other amendments than those held here", ErrConflict, w.Number)
		}
		chain = theirs
	}
	p := chain.Newest(s.policy)
	for _, held := range append(window.View{w}, s.View()...) {
		if err := held.CheckKnown(p); errors.Is(err, window.ErrNotInForce) {
			return nil, fmt.Errorf("%w: %w", ErrConflict, err)
		}
	}
	if err := w.CheckKnown(chain.Policy()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotYet, err)
	}
	return chain, nil
}

// keepChain durably stores the records of chain that the store lacks.
func (s *Store) keepChain(chain *window.Chain) error {
	if chain.Len() == 0 {
		return nil
	}
	s.amending.Lock()
	defer s.amending.Unlock()
	held := s.Chain()
	if len(chain.Beyond(held)) > 0 && len(held.Beyond(chain)) > 0 {
		return fmt.Errorf("%w: there are two amendments of one policy", ErrConflict)
	}
	for k := held.Len() + 1; k <= chain.Len(); k++ {
		if err := s.writeFile(s.recordPath(k), chain.MarshalRecord(k)); err != nil {
			return fmt.Errorf("storing amendment %d: %w", k, err)
		}
		s.chain.Store(chain.Prefix(k))
	}
	return nil
}

// loadChain reads the records up to the first that is missing or damaged. The windows
// that need a later one then count as damaged, and bring it back when they are fetched.
func (s *Store) loadChain() error {
	for k := 1; ; k++ {
		data, err := os.ReadFile(s.recordPath(k))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil && !isDamage(err) {
			return err
		}
		chain, err := s.Chain().ExtendEncoded(data)
		if err != nil {
			s.log.Error("stored amendment is damaged", "amendment", k, "error", err)
			s.damaged = append(s.damaged, s.recordPath(k))
			return nil
		}
		s.chain.Store(chain)
	}
}

// scrubRecords writes again the records that window n brought, if they are damaged. They are served from memory.
func (s *Store) scrubRecords(n uint64) (err error) {
	chain := s.Chain()
	for k := 1; k <= chain.Len() && !s.readOnly; k++ {
		if chain.Prefix(k).Window().Number != n {
			continue
		}
		data, _ := os.ReadFile(s.recordPath(k))
		// It may have other signatures than the copy in memory, which came with a later window.
		if stored, bad := chain.Prefix(k - 1).ExtendEncoded(data); bad != nil || stored.Policy().RevisionHash() != chain.Prefix(k).Policy().RevisionHash() {
			s.log.Error("stored amendment is damaged, and is written again", "amendment", k)
			err = errors.Join(err, s.writeFile(s.recordPath(k), chain.MarshalRecord(k)))
		}
	}
	return err
}

func (s *Store) recordPath(k int) string {
	return filepath.Join(s.dir, amendmentsDir, fmt.Sprintf("%03d", k))
}
