package origins

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// Each owner asks several times a day whether its key is listed, and a tile is some 170 kB. So beside each tile are the
// fingerprints of its entries, by their places: the first bytes of the hashes of the key and of its negated point.
// Zeros stand for an entry that the tile lacks. With 100,000 keys listed, one fingerprint in a hundred fits a key by chance.
const prefixSize, fingerprintSize = 3, 6

func (c *commit) putFingerprints(tile uint64, records []apply.Record) {
	value := make([]byte, bundle.Width*fingerprintSize)
	end := 0
	for _, r := range records {
		key := sha256.Sum256(r.Request.Key)
		negated := key
		if twin := revocation.Negated(r.Request.Key); twin != nil {
			negated = sha256.Sum256(twin)
		}
		end = len(append(append(value[:r.Index%bundle.Width*fingerprintSize], key[:prefixSize]...), negated[:prefixSize]...))
	}
	c.put(&c.requests, kindFingerprints, kindFingerprints.at(tile), value[:end])
}

// RulesOut reports whether it is quickly plain that some lists have neither an entry's key nor its negated point.
// If not, or if the disk fails, only [Origins.RequestOf] can tell.
func (o *Origins) RulesOut(index uint64, revoked Revoked) bool {
	value, _ := read(o.requests, kindFingerprints.at(index/bundle.Width))
	at := int(index % bundle.Width * fingerprintSize)
	if len(value) < at+fingerprintSize || [fingerprintSize]byte(value[at:]) == [fingerprintSize]byte{} {
		return false
	}
	for prefix := range slices.Chunk(value[at:at+fingerprintSize], prefixSize) {
		for _, l := range revoked {
			if _, found := slices.BinarySearchFunc(l.list.Keys(), prefix, comparePrefix); found {
				return false
			}
		}
	}
	return true
}

func comparePrefix(key mtc.Hash, prefix []byte) int { return bytes.Compare(key[:prefixSize], prefix) }
