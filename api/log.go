package api

import (
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// The paths of the read interface, which docs/reference/log.md describes. Operators and
// mirrors serve them alike.
const (
	PathTip     = "/v1/tip"     // GET a Tip
	PathView    = "/v1/view"    // GET an encoded window.View
	PathUpdate  = "/v1/update"  // GET ?have={window.Summary} for what the view adds to that
	PathSlice   = "/v1/slice"   // GET ?after={size} for the open batch's newest window.SignedSlice, if its log is larger
	PathSlices  = "/v1/slices"  // GET the signed slices of closed batches that have signers which the windows lack
	PathWindows = "/v1/windows" // GET /{n} for an encoded window.Signed
	PathBatches = "/v1/batches" // GET /{n}/outline, /{n}/edge, /{n}/bundles and /{n}/revocations

	// PathAmendments has at /{k} the record of amendment k, counted from 1. An operator
	// takes a POST of an encoded policy.Amendment.
	PathAmendments = "/v1/amendments"

	// PathWitnessed has at /{key ID} the newest checkpoint that an outside witness has cosigned. Only operators serve it.
	PathWitnessed = "/v1/witnessed"

	// PathLog is the tlog-tiles prefix, which C2SP mtc-tlog names for the log's number.
	PathLog        = "/1"
	PathCheckpoint = PathLog + "/checkpoint"
	PathLandmarks  = PathLog + "/landmarks"
	PathTiles      = PathLog + "/tile"
)

// ETag returns the entity tag that stands for a hash.
func ETag(hash mtc.Hash) string { return fmt.Sprintf(`"%x"`, hash[:16]) }

// AmendmentPath returns the path of the record of amendment k.
func AmendmentPath(k int) string { return fmt.Sprintf("%s/%d", PathAmendments, k) }

// WitnessedPath returns the path of the checkpoint that the witness with some key ID has cosigned.
func WitnessedPath(keyID uint32) string { return fmt.Sprintf("%s/%08x", PathWitnessed, keyID) }

// SlicePath returns the path of the open batch's newest slice, for a reader that has a log of some size.
func SlicePath(size uint64) string { return fmt.Sprintf("%s?after=%d", PathSlice, size) }

// WindowPath returns the path of window n.
func WindowPath(n uint64) string { return fmt.Sprintf("%s/%d", PathWindows, n) }

// OutlinePath returns the path of the outline of batch n.
func OutlinePath(n uint64) string { return fmt.Sprintf("%s/%d/outline", PathBatches, n) }

// EdgePath returns the path of the log's edge before batch n, if that is of format 3.
func EdgePath(n uint64) string { return fmt.Sprintf("%s/%d/edge", PathBatches, n) }

// RevocationsPath returns the path of the revocation list of batch n, if it has one.
func RevocationsPath(n uint64) string { return fmt.Sprintf("%s/%d/revocations", PathBatches, n) }

// BundlesPath returns the path of the bulk read of batch n.
func BundlesPath(n uint64) string { return fmt.Sprintf("%s/%d/bundles", PathBatches, n) }

// RunQuery returns the query of a bulk read of bundles first to end-1. The answer's
// Content-Location ends with the query that it answers.
func RunQuery(first, end int) string { return fmt.Sprintf("?from=%d&count=%d", first, end-first) }

const (
	// MaxTipSize bounds an encoded Tip.
	MaxTipSize = 64 << 10
	// TipDepth is how many of the newest windows a Tip lists, beside those of
	// the view, so that readers learn of signatures that come late.
	TipDepth = 8
	// MaxTipRuns is the most runs in Tip.Earlier. The last sums up all the rest.
	MaxTipRuns = 64
)

// A Tip is a source's unsigned summary of what it serves. It only tells a
// reader what is worth fetching.
type Tip struct {
	Policy mtc.Hash `json:"policy"`
	// Windows is in descending order, and empty before the first window.
	Windows []TipWindow `json:"windows"`
	// Earlier says who has signed the live windows before the newest TipDepth, in
	// descending order. An operator that has been away signs those late.
	Earlier []TipRun `json:"earlier,omitempty"`
	// RetainedFrom is the first batch whose entries the source means to keep.
	RetainedFrom uint64 `json:"retained_from"`
	// OlderKept is how far before RetainedFrom the source has the entries of some batch.
	OlderKept uint64 `json:"older_kept,omitempty"`
	// NotHeld is for how many batches before RetainedFrom the source lacks entries that its own setting would keep.
	NotHeld uint64 `json:"not_held,omitempty"`
	// Cosigned lists the cosignatures that the source's view carries.
	Cosigned []TipCosignature `json:"cosigned,omitempty"`
}

// A TipCosignature says that a source has an operator's signature on the log at some
// size, with the proof that a window is of the same log.
type TipCosignature struct {
	Operator int    `json:"operator"`
	Size     uint64 `json:"size"`
	Window   uint64 `json:"window"`
}

// A TipRun names signatures that a source has on each of windows First to Last.
type TipRun struct {
	First   uint64     `json:"first"`
	Last    uint64     `json:"last"`
	Signers policy.Set `json:"signers"`
}

// A TipWindow names a window and the signatures that a source has on it.
type TipWindow struct {
	Number  uint64     `json:"number"`
	Hash    mtc.Hash   `json:"hash"`
	Signers policy.Set `json:"signers"`
}

// EntryLevel is the Level of a Tile of entries.
const EntryLevel = -1

// A Tile names a tlog-tiles tile or entry bundle.
type Tile struct {
	Level int
	Index uint64
	Width int // 1 to 256
}

// Package tlog spells tile paths as tlog-tiles does, but for these prefixes.
const (
	sumdbTiles   = "tile/8/"
	sumdbEntries = sumdbTiles + "data/"
	entryTiles   = PathTiles + "/entries/"
)

// Path returns the tile's path.
func (t Tile) Path() string {
	path := tlog.Tile{H: 8, L: t.Level, N: int64(t.Index), W: t.Width}.Path()
	if t.Level == EntryLevel {
		return entryTiles + strings.TrimPrefix(path, sumdbEntries)
	}
	return PathTiles + "/" + strings.TrimPrefix(path, sumdbTiles)
}

// ParseTile is the inverse of [Tile.Path]. A tile has only one spelling.
func ParseTile(path string) (Tile, bool) {
	const maxLevel, maxPath = 63, 64
	if len(path) > maxPath {
		return Tile{}, false
	}
	sumdb := strings.Replace(strings.Replace(path, entryTiles, sumdbEntries, 1), PathTiles+"/", sumdbTiles, 1)
	parsed, err := tlog.ParseTilePath(sumdb)
	t := Tile{Level: parsed.L, Index: uint64(parsed.N), Width: parsed.W}
	return t, err == nil && parsed.N >= 0 && t.Level <= maxLevel && t.Path() == path
}
