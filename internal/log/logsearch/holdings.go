package logsearch

import (
	"crypto/sha256"
	"fmt"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// noteWhole returns a key's hash, and lets the key and its negated point be marked if either is listed.
func (w *Watch) noteWhole(key []byte) mtc.Hash {
	hash := sha256.Sum256(key)
	if w.whole[hash] == nil {
		w.whole[hash] = key
		if twin := revocation.Negated(key); twin != nil {
			w.whole[sha256.Sum256(twin)] = twin
		}
	}
	return hash
}

// readHoldings replaces what was held, since a key that the owner has retired may be a thief's.
func (w *Watch) readHoldings() error {
	if w.Holdings == nil {
		return nil
	}
	keys, entries, err := w.Holdings()
	w.heldKeys, w.heldEntries = make(map[mtc.Hash]bool), entries
	for _, key := range keys {
		w.heldKeys[w.noteWhole(key)] = true
	}
	return err
}

// followHoldings comes after a window has been fetched, and so after every request in it was recorded.
func (w *Watch) followHoldings(latest *window.Signed) {
	if !w.Follow || latest.Number < w.heldFor {
		return
	}
	w.heldFor = latest.Number + 1
	w.rereadHoldings()
}

func (w *Watch) rereadHoldings() {
	if err := w.readHoldings(); err != nil {
		w.Warn(fmt.Errorf("keys of yours may be called unknown: %w", err))
	}
}

func (w *Watch) holds(s *Sighting) bool {
	key, ok := w.heldEntries[s.Index]
	return ok && key == s.KeyHash || w.heldKeys[s.KeyHash]
}
