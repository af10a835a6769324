package seal

import "github.com/lantern-trust/lantern/internal/protocol/wire"

// Rules is a version of the rules by which package apply makes a slice. The numbers are stored.
type Rules uint8

const (
	// Rules0 are those of every release up to dae14858. Their slices are still replayed, and
	// one that was locked before the upgrade is finished.
	Rules0 Rules = iota
	// Rules1 are the first that a head names. The design page on slices lists what they change.
	Rules1

	// CurrentRules are the only ones under which this release endorses or proposes.
	CurrentRules = Rules1
)

// rulesShift puts the version in the first byte of a slice's number, which is zero in all that was written under Rules0.
const rulesShift = 56

// WriteSlice appends the number of a slice, with a version of the rules.
func WriteSlice(w *wire.Writer, rules Rules, number uint64) {
	w.U64(uint64(rules)<<rulesShift | number)
}

// ReadSlice undoes WriteSlice.
func ReadSlice(r *wire.Reader) (Rules, uint64) {
	n := r.U64()
	return known(r, n>>rulesShift), inRange(r, n&(1<<rulesShift-1))
}

// ReadRules reads a version from one byte.
func ReadRules(r *wire.Reader) Rules { return known(r, uint64(r.U8())) }

func known(r *wire.Reader, version uint64) Rules {
	if version > uint64(CurrentRules) {
		r.Fail("version %d of the rules is a later release's; this one has up to %d", version, CurrentRules)
		return Rules0
	}
	return Rules(version)
}
