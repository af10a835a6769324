package logsearch

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// ErrKeysUnread is in a watch's warning that the owner's keys could not all be read.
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
	// Request is one that the owner made, in whose entries it counts.
	Request *request.ID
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
	} else if k.Names == nil && k.Request == nil {
		to[use{key: k.Hash, domain: k.Domain}] = true
	}
}

// knows reports whether an entry's key counts for each of its names that is watched.
func (w *Watch) knows(s *Sighting) bool {
	return w.uses[use{key: s.KeyHash}] || w.uses[use{key: s.KeyHash, after: s.Index + 1}] ||
		!slices.ContainsFunc(s.Names, func(name string) bool { return w.matcher.matches(name) && !w.counts(s.KeyHash, name) })
}

// wasRequested reports whether an entry is of one of the owner's requests. It asks once for each key that was read.
func (w *Watch) wasRequested(s *Sighting) bool {
	if ids := w.requests[s.KeyHash]; len(ids) > 0 && w.Entries != nil {
		delete(w.requests, s.KeyHash)
		for _, index := range w.Entries(ids) {
			Key{Hash: s.KeyHash, Entry: &index}.addUses(w.uses)
		}
	}
	return w.knows(s)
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
	w.uses, w.requests = make(map[use]bool, len(keys)), make(map[mtc.Hash][]request.ID)
	for _, k := range keys {
		if k.addUses(w.uses); k.Request != nil {
			w.requests[k.Hash] = append(w.requests[k.Hash], *k.Request)
		}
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
	if err := w.readKeys(); errors.Is(err, ErrKeysUnread) {
		w.Warn(err)
	} else if err != nil {
		w.Warn(fmt.Errorf("%w: %w", ErrKeysUnread, err))
	}
}
