package logstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logtree"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An operator that signed a slice and then no window still counts for the entries up to that
// slice. So a store keeps each operator's signature on the largest log, and its view carries
// those that add a signer, with their proofs. That is at most two signatures for each operator,
// however many slices there are.

// A cosigned is a cosignature, and the number of the window that its proof leads to.
type cosigned struct {
	window.Cosignature
	window uint64
	// ahead is set if it is on a log beyond that window, which the store has not seen. A liar can
	// make up such a log, so this kind never takes the place of the other.
	ahead bool
}

// A seat holds one cosignature.
type seat struct {
	operator int
	ahead    bool
}

func (c cosigned) seat() seat { return seat{c.Operator, c.ahead} }

func inOrder(kept map[seat]cosigned) []cosigned {
	return slices.SortedFunc(maps.Values(kept), func(a, b cosigned) int {
		return cmp.Or(cmp.Compare(a.Operator, b.Operator), cmp.Compare(a.Size, b.Size))
	})
}

// unproven stands for the window of a cosignature that has no proof.
const unproven = ^uint64(0)

// replaces reports whether c says more than held, which has its seat or is zero.
func (c cosigned) replaces(held cosigned) bool {
	if c.ahead { // It counts only for what its window has.
		return !held.ahead || c.window > held.window
	}
	return c.Size > held.Size || c.Size == held.Size && c.window+1 > held.window+1
}

// addsTo reports whether c is worth keeping beside others.
func (c cosigned) addsTo(kept map[seat]cosigned) bool {
	seen := kept[seat{operator: c.Operator}]
	return c.replaces(kept[c.seat()]) && (!c.ahead || seen.window != c.window || seen.Size < c.Size)
}

// SignersOf returns the operators that count as signers of an entry's compact certificate, or that
// will once its batch closes.
func (s *Store) SignersOf(batch, index uint64) (signers policy.Set) {
	if !s.Shown().Has(index) {
		return s.Signers(batch) | s.View().SignersOf(s.Policy(), index)
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, c := range s.cosigned {
		if !c.ahead && c.Size > index {
			signers = signers.With(c.Operator)
		}
	}
	return signers
}

// Cosign keeps those of some cosignatures that are their operators' largest. The caller has
// verified them, and that they are on this log. They need no proofs: the store makes those
// when it has the hashes, and again for each new window.
//
// One that the view carries is durable on return. One that it does not need is durable after the
// next Publish, so that an ordinary slice costs no sync here. Until then the caller keeps it too.
func (s *Store) Cosign(signatures ...window.Cosignature) error {
	var offered []cosigned
	for _, c := range signatures {
		c.Proof = nil
		offered = append(offered, cosigned{Cosignature: c, window: unproven})
	}
	return s.keepCosigned(offered, false)
}

// TakeCosignatures is Cosign for those that a verified view carries. They keep their proofs,
// so the store needs no entries to serve them. It passes over a window that it does not hold.
func (s *Store) TakeCosignatures(view window.View) error {
	var offered []cosigned
	for _, w := range view {
		if r := s.record(w.Number); r.hasWindow && r.windowHash == w.Hash() {
			for _, c := range w.Cosignatures() {
				offered = append(offered, cosigned{c, w.Number, c.Size > w.Size})
			}
		}
	}
	return s.keepCosigned(offered, false)
}

// LacksCosignatures reports whether a source's tip lists one that the store could take.
func (s *Store) LacksCosignatures(tip *api.Tip) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(tip.Cosigned, func(c api.TipCosignature) bool {
		if c.Window >= s.count() || !s.records[c.Window].hasWindow {
			return false
		}
		listed := cosigned{window.Cosignature{Operator: c.Operator, Size: c.Size}, c.Window, c.Size > s.records[c.Window].head.End}
		return listed.addsTo(s.cosigned)
	})
}

// keepCosigned takes what is new, and proves what it can. It writes the file if that changes
// the view, or if it is told to flush.
func (s *Store) keepCosigned(offered []cosigned, flush bool) error {
	s.cosigning.Lock()
	defer s.cosigning.Unlock()
	kept, shown := maps.Clone(s.cosigned), false
	keep := func(c cosigned) {
		if c.addsTo(kept) {
			kept[c.seat()], s.unsaved, shown = c, true, shown || c.window != unproven
		}
	}
	for _, c := range offered {
		keep(c)
	}
	for _, c := range inOrder(kept) {
		keep(s.proveCosigned(c))
	}
	if shown || flush && s.unsaved {
		if err := s.writeChecked(filepath.Join(s.dir, cosignaturesFile), marshalCosigned(kept)); err != nil {
			return fmt.Errorf("storing cosignatures: %w", err)
		}
		s.unsaved = false
	}
	s.mu.Lock()
	s.cosigned = kept
	s.mu.Unlock()
	if shown {
		s.showCosigned(kept)
	}
	return nil
}

// showCosigned puts the cosignatures on their windows in the view.
func (s *Store) showCosigned(kept map[seat]cosigned) {
	var carriers []*window.Signed
	for _, c := range kept {
		if w, err := s.Window(c.window); err == nil { // or it takes them when it comes to be served
			carriers = append(carriers, w)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range carriers {
		s.enterView(w)
	}
	s.notify()
}

// proveCosigned returns c with its proof to the newest window, if the view needs it and the store
// has the hashes. If not, the view keeps the window that it was proven to, and a peer may have more.
func (s *Store) proveCosigned(c cosigned) cosigned {
	view := s.View()
	if view = view[:min(len(view), 1)]; !view.Needs(c.Cosignature) {
		return c
	}
	nodes := s.Nodes()
	if n, r, ok := s.batchEnding(c.Size); ok && r.dense() {
		if part, err := s.part(n); err == nil {
			nodes = logtree.Nodes(nodes, part)
		}
	}
	proven, err := view.WithCosignatures(nodes, c.Cosignature)
	if err == nil {
		i := slices.IndexFunc(proven[0].Cosignatures(), func(with window.Cosignature) bool { return with.Operator == c.Operator })
		with := proven[0].Cosignatures()[i]
		// Only now may it show which batch the size lies in, and so whether the key had retired.
		if err = with.Verify(s.Policy(), view[0].Window); err == nil {
			return cosigned{Cosignature: with, window: view[0].Number}
		}
	}
	if !c.ahead && !errors.Is(err, ErrNotYet) && !errors.Is(err, ErrNoEntries) {
		s.log.Error("cannot prove a cosignature", "operator", c.Operator, "size", c.Size, "error", err)
	}
	return c
}

// carried returns the cosignatures whose proofs lead to window n. It needs mu.
func (s *Store) carried(n uint64) (signatures []window.Cosignature) {
	for _, c := range inOrder(s.cosigned) {
		if c.window == n {
			signatures = append(signatures, c.Cosignature)
		}
	}
	return signatures
}

func tipCosigned(view window.View) (listed []api.TipCosignature) {
	for _, w := range view {
		for _, c := range w.Cosignatures() {
			listed = append(listed, api.TipCosignature{Operator: c.Operator, Size: c.Size, Window: w.Number})
		}
	}
	return listed
}

// The file has, for each seat: u64 window ‖ u8 ahead ‖ u16 length ‖ cosignature.
func marshalCosigned(kept map[seat]cosigned) (b []byte) {
	for _, c := range inOrder(kept) {
		encoded, ahead := c.Marshal(), byte(0)
		if c.ahead {
			ahead = 1
		}
		b = append(binary.BigEndian.AppendUint64(b, c.window), ahead)
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(encoded))), encoded...)
	}
	return b
}

func parseCosigned(s cryptobyte.String) (map[seat]cosigned, error) {
	kept := make(map[seat]cosigned)
	for !s.Empty() {
		var n uint64
		var ahead uint8
		var encoded cryptobyte.String
		if !s.ReadUint64(&n) || !s.ReadUint8(&ahead) || !s.ReadUint16LengthPrefixed(&encoded) {
			return nil, fmt.Errorf("%w: cut short", errCorrupt)
		}
		c, err := window.ParseCosignature(encoded)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errCorrupt, err)
		}
		kept[seat{c.Operator, ahead != 0}] = cosigned{c, n, ahead != 0}
	}
	return kept, nil
}

// loadCosignatures comes before the windows are read, which then carry them. If the file is
// damaged, the follower takes them from the sources again.
func (s *Store) loadCosignatures() error {
	path := filepath.Join(s.dir, cosignaturesFile)
	data, err := readChecked(path)
	var kept map[seat]cosigned
	if err == nil {
		kept, err = parseCosigned(data)
	}
	switch {
	case err == nil:
		s.cosigned = kept
	case errors.Is(err, fs.ErrNotExist):
	case isDamage(err):
		s.log.Error("stored cosignatures are damaged, and will be fetched again", "error", err)
		s.damaged, s.unsaved = append(s.damaged, path), true
	default:
		return err
	}
	return nil
}
