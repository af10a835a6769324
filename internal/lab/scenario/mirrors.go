package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
)

// A MirrorKind is how the mirrors of a group live.
type MirrorKind string

// The kinds of mirror group.
const (
	MirrorCurrent  MirrorKind = "current"  // follows from the start
	MirrorBehind   MirrorKind = "behind"   // is stopped at At, and returns after For
	MirrorEmpty    MirrorKind = "empty"    // starts at At, with nothing
	MirrorSlow     MirrorKind = "slow"     // is frozen for nine tenths of the time
	MirrorCrashing MirrorKind = "crashing" // is killed after lives of about For
	MirrorWrong    MirrorKind = "wrong"    // has Fault, and an honest mirror that copies from it
	MirrorStalled  MirrorKind = "stalled"  // asks an operator for a batch from At on, and reads nothing
)

// A MirrorFault is what is wrong with a wrong mirror.
type MirrorFault string

// The faults. Those of entries are in the first bundle of each batch.
const (
	ChangedByte        MirrorFault = "changed-byte"
	DroppedEntry       MirrorFault = "dropped-entry"
	AddedEntry         MirrorFault = "added-entry"
	SwappedEntries     MirrorFault = "swapped-entries"
	CutOffBatch        MirrorFault = "cut-off-batch"
	ChangedTile        MirrorFault = "changed-tile" // right in bulk, and wrong for tile clients
	FewSignatures      MirrorFault = "few-signatures"
	AlteredOldHead     MirrorFault = "altered-old-head"
	TwoFaced           MirrorFault = "two-faced" // a changed byte for every third reader
	WithheldSignatures MirrorFault = "withheld-signatures"
	Frozen             MirrorFault = "frozen"
	Stalling           MirrorFault = "stalling" // serves heads, and never a bundle
)

// MirrorFaults lists every fault.
func MirrorFaults() []MirrorFault {
	return []MirrorFault{
		ChangedByte, DroppedEntry, AddedEntry, SwappedEntries, CutOffBatch, ChangedTile,
		FewSignatures, AlteredOldHead, TwoFaced, WithheldSignatures, Frozen, Stalling,
	}
}

// MaxMirrors is the most mirrors in one group.
const MaxMirrors = 2000

// MirrorGroup is one [[mirror]] table.
type MirrorGroup struct {
	Kind  MirrorKind        `toml:"kind"`
	Count int               `toml:"count"` // default 1
	Fault MirrorFault       `toml:"fault"`
	At    tomlfile.Duration `toml:"at"` // from when the run's first batch opens
	For   tomlfile.Duration `toml:"for"`
}

// Check fills in the default, and reports what is wrong with g.
func (g *MirrorGroup) Check() error {
	g.Count = cmp.Or(g.Count, 1)
	kinds := []MirrorKind{MirrorCurrent, MirrorBehind, MirrorEmpty, MirrorSlow, MirrorCrashing, MirrorWrong, MirrorStalled}
	switch {
	case !slices.Contains(kinds, g.Kind):
		return fmt.Errorf("kind is %q, but must be one of %v", g.Kind, kinds)
	case g.Count < 0 || g.Count > MaxMirrors || g.At.Duration < 0 || g.For.Duration < 0:
		return fmt.Errorf("count must be 1 to %d, and times cannot be negative", MaxMirrors)
	case g.Kind == MirrorWrong && !slices.Contains(MirrorFaults(), g.Fault):
		return fmt.Errorf("fault is %q, but must be one of %v", g.Fault, MirrorFaults())
	case g.Kind != MirrorWrong && g.Fault != "":
		return errors.New("only a wrong mirror has a fault")
	case (g.For.Duration > 0) != (g.Kind == MirrorBehind || g.Kind == MirrorCrashing):
		return errors.New("for goes with the kinds behind and crashing, which need it")
	case g.At.Duration > 0 && !slices.Contains([]MirrorKind{MirrorBehind, MirrorEmpty, MirrorStalled}, g.Kind):
		return errors.New("at goes with the kinds behind, empty and stalled")
	}
	return nil
}
