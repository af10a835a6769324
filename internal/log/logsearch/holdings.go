package logsearch

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// ErrKeysUnread is in a watch's warning that the owner's keys could not be read again.
var ErrKeysUnread = errors.New("keys of yours may be called unknown")

// A Key is one that the owner expects to see. It counts in every entry, unless one of the last fields is set.
type Key struct {
	Hash mtc.Hash
	// Whole is the SubjectPublicKeyInfo, if that is known. With it, the key and its negated
	// point are both marked if either is listed.
	Whole []byte

	Domain string   // it counts for this name, and all below it
	Names  []string // it counts for just these
	Entry  *uint64  // it counts at just this index
}

// A use is one case in which a key counts. At most one field beside the key is set.
type use struct {
	key          mtc.Hash
	domain, name string
	after        uint64 // an index, plus one
}

func (k Key) addUses(to map[use]bool) {
	for _, name := range k.Names {
		to[use{key: k.Hash, name: name}] = true
	}
	if k.Entry != nil {
		to[use{key: k.Hash, after: *k.Entry + 1}] = true
	} else if k.Names == nil {
		to[use{key: k.Hash, domain: k.Domain}] = true
	}
}

// knows reports whether an entry's key counts for each of its names that is watched.
func (w *Watch) knows(s *Sighting) bool {
	return w.uses[use{key: s.KeyHash}] || w.uses[use{key: s.KeyHash, after: s.Index + 1}] ||
		!slices.ContainsFunc(s.Names, func(name string) bool { return w.matcher.matches(name) && !w.counts(s.KeyHash, name) })
}

func (w *Watch) counts(key mtc.Hash, name string) bool {
	for domain := name; domain != ""; _, domain, _ = strings.Cut(domain, ".") {
		if w.uses[use{key: key, domain: domain}] {
			return true
		}
	}
	return w.uses[use{key: key, name: name}]
}

// readKeys replaces those that were known, since a key that the owner has retired may be a thief's.
func (w *Watch) readKeys() error {
	if w.Keys == nil {
		return nil
	}
	keys, err := w.Keys()
	w.uses = make(map[use]bool, len(keys))
	for _, k := range keys {
		k.addUses(w.uses)
		if k.Whole != nil && w.whole[k.Hash] == nil {
			w.whole[k.Hash] = k.Whole
			if twin := revocation.Negated(k.Whole); twin != nil {
				w.whole[sha256.Sum256(twin)] = twin
			}
		}
	}
	return err
}

// followKeys comes after a window has been fetched, and so after every request in it was recorded.
func (w *Watch) followKeys(latest *window.Signed) {
	if latest.Number < w.keysFor {
		return
	}
	w.keysFor = latest.Number + 1
	w.rereadKeys()
}

func (w *Watch) rereadKeys() {
	if err := w.readKeys(); err != nil {
		w.Warn(fmt.Errorf("%w: %w", ErrKeysUnread, err))
	}
}
