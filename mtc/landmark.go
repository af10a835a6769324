package mtc

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// ExtensionTrustAnchors is the number of the TLS extension trust_anchors, in
// which a client says what it can verify. IANA has assigned none yet, so this is
// the one that Chromium uses.
const ExtensionTrustAnchors = 0xca34

// The arcs below a CA ID that name one landmark, and all up to one.
const landmarkArc, landmarkGroupArc = ".1.", ".2."

// Landmark returns the number of the landmark that a batch ends at. Landmark 0
// is the empty log.
func Landmark(batch uint64) uint64 { return batch + 1 }

// LandmarkList returns draft 5's list of active landmarks (section 6.4.3). The
// batches are consecutive and end with batch newest, and the log had size before
// them.
//
// A batch is a subtree of its landmark only if a null entry precedes it, so the
// list starts after the last batch that has none, as those of format 1 may not.
func LandmarkList(newest, size uint64, batches []Subtree) []byte {
	sizes := landmarkSizes(size, batches)
	list := fmt.Appendf(nil, "%d %d\n", Landmark(newest), len(sizes)-1)
	for _, size := range sizes {
		list = fmt.Appendf(list, "%d\n", size)
	}
	return list
}

// ExpiringLandmarkList is LandmarkList for draft 9, whose landmarks expire, in the form
// of C2SP mtc-tlog. A landmark expires with its batch. The last one listed only gives the
// size before the others, and must be expired, so it has zero unless it has left the window.
func ExpiringLandmarkList(newest, size uint64, batches []Subtree, notAfter func(batch uint64) time.Time) []byte {
	sizes := landmarkSizes(size, batches)
	list := fmt.Appendf(nil, "%d\n", Landmark(newest))
	for i, size := range sizes {
		var expiry int64
		if age := uint64(i); age <= newest && (i < len(sizes)-1 || i == len(batches)) {
			expiry = notAfter(newest - age).Unix()
		}
		list = fmt.Appendf(list, "%d %d\n", size, expiry)
	}
	return list
}

// landmarkSizes returns the size of each active landmark and of the one before, newest first.
func landmarkSizes(size uint64, batches []Subtree) []uint64 {
	sizes := []uint64{size}
	for _, b := range batches {
		if b.Start <= size {
			sizes = nil
		}
		sizes, size = append(sizes, b.End), b.End
	}
	slices.Reverse(sizes)
	return sizes
}

// TrustAnchors is what a client says that it can verify of one CA's certificates.
type TrustAnchors struct {
	// CA is set if it trusts the CA. By the draft it then takes the standalone form,
	// but it may demand a signature by a CA key, as Chromium does, and Lantern has none.
	CA bool
	// Standalone is set if it checks the standalone form with the operators' keys.
	Standalone bool
	// Last is its newest landmark, and stands for all active ones up to that.
	// It is zero if the client has none.
	Last uint64
	// Unsigned has bit n set if the client lacks operator n's signature on Last.
	Unsigned uint64

	singles []uint64
}

// Has reports whether the client has the head of a batch that is still valid.
func (a TrustAnchors) Has(batch uint64) bool {
	return Landmark(batch) <= a.Last || slices.Contains(a.singles, Landmark(batch))
}

// MarshalTrustAnchors returns the body of the extension for a client that takes
// the standalone form, and has the active landmarks up to last, if that is not zero. It lacks
// the signatures of the unsigned operators on that one.
func MarshalTrustAnchors(caID string, last uint64, unsigned ...int) []byte {
	id := caID
	if last > 0 {
		id += landmarkGroupArc + strconv.Itoa(LogNumber) + "." + strconv.FormatUint(last, 10)
	}
	var b cryptobyte.Builder
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
		b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(appendBinaryID(nil, id)) })
		b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(standaloneID(caID)) })
		for _, operator := range unsigned {
			b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) {
				b.AddBytes(appendBinaryID(standaloneID(caID), "0."+strconv.Itoa(operator)))
			})
		}
	})
	return b.BytesOrPanic()
}

// standaloneID is Lantern's own trust anchor ID. It is not below the CA ID, whose arcs are the draft's.
func standaloneID(caID string) []byte {
	enterprise, _, _ := strings.Cut(caID, ".")
	return appendBinaryID(nil, enterprise+".76.4."+caID)
}

// ParseTrustAnchors reads the body of the extension. It returns false if that is
// malformed, or names neither the CA nor any of its landmarks.
func ParseTrustAnchors(caID string, body []byte) (a TrustAnchors, ok bool) {
	s, ids := cryptobyte.String(body), cryptobyte.String(nil)
	if !s.ReadUint16LengthPrefixed(&ids) || !s.Empty() {
		return TrustAnchors{}, false
	}
	log := strconv.Itoa(LogNumber)
	ca, single, group := KeyID(caID), appendBinaryID(nil, caID+landmarkArc+log), appendBinaryID(nil, caID+landmarkGroupArc+log)
	standalone, unsigned := standaloneID(caID), append(standaloneID(caID), 0)
	for !ids.Empty() {
		var id cryptobyte.String
		if !ids.ReadUint8LengthPrefixed(&id) {
			return TrustAnchors{}, false
		}
		a.Standalone = a.Standalone || bytes.Equal(id, standalone)
		a.CA = a.CA || a.Standalone || bytes.Equal(id, ca)
		if n, ok := lastComponent(id, group); ok {
			a.CA, a.Last = true, max(a.Last, n)
		}
		if n, ok := lastComponent(id, unsigned); ok {
			a.Unsigned |= 1 << n
		}
		if n, ok := lastComponent(id, single); ok {
			a.singles = append(a.singles, n)
		}
	}
	return a, a.CA || a.singles != nil
}

// lastComponent returns the one component that a binary ID has after prefix.
func lastComponent(id, prefix []byte) (n uint64, ok bool) {
	const maxDigits = 9 // of seven bits each
	digits, ok := bytes.CutPrefix(id, prefix)
	if !ok || len(digits) == 0 || len(digits) > maxDigits || digits[0] == 0x80 {
		return 0, false
	}
	for i, d := range digits {
		if more := d&0x80 != 0; more != (i < len(digits)-1) {
			return 0, false
		}
		n = n<<7 | uint64(d&0x7f)
	}
	return n, true
}
