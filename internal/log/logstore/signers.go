package logstore

import (
	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An operator that has been away signs the live windows that it missed, since a
// standalone certificate needs its validators' signatures on its own batch. The
// methods here find those windows, and let the signatures spread.

// Unsigned returns, newest first, the served live windows before head that an
// operator has not signed. It lists only those that head is tied to by an unbroken
// chain of hashes, so whoever has decided on head has decided on them too. It
// leaves out those in which the operator had no seat. The caller may lack the keys for some.
func (s *Store) Unsigned(operator int, head *window.Window) (numbers []uint64) {
	hash, p := head.Hash(), s.Policy()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if head.Number >= s.count() || s.records[head.Number].windowHash != hash {
		return nil
	}
	for n := head.Number; n > head.First() && s.records[n].hasWindow; n-- {
		if !p.At(n - 1).Members().Has(operator) {
			continue
		}
		if r := &s.records[n-1]; r.visible() && r.signers != 0 && !r.signers.Has(operator) {
			numbers = append(numbers, n-1)
		}
	}
	return numbers
}

// LacksSigners returns, newest first, the live windows here on which a source's
// tip claims more signatures.
func (s *Store) LacksSigners(tip *api.Tip) (windows []api.TipWindow) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	live := s.count() - min(s.count(), uint64(s.policy.WindowLength))
	end := s.count()
	for _, run := range tip.Earlier {
		for n := min(end, run.Last+1); n > max(run.First, live); n-- {
			if r := &s.records[n-1]; r.hasWindow && run.Signers&^r.signers != 0 {
				windows = append(windows, api.TipWindow{Number: n - 1, Hash: r.windowHash, Signers: run.Signers})
			}
		}
		end = min(end, run.First)
	}
	return windows
}

// earlier sums up who has signed the live windows below end. It needs mu.
func (s *Store) earlier(end uint64) (runs []api.TipRun) {
	for n := end; n > s.view[0].First(); n-- {
		var signers policy.Set
		if r := &s.records[n-1]; r.visible() {
			signers = r.signers
		}
		if len(runs) == 0 || len(runs) < api.MaxTipRuns && runs[len(runs)-1].Signers != signers {
			runs = append(runs, api.TipRun{Last: n - 1, Signers: signers})
		}
		last := &runs[len(runs)-1]
		last.First, last.Signers = n-1, last.Signers&signers
	}
	return runs
}
