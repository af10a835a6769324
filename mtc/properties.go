package mtc

import (
	"strconv"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

// A certificate's properties tell a TLS server which clients can verify it
// (draft-ietf-tls-trust-anchor-ids). They come first in a chain, as a PEM block.
const (
	// PropertiesType is the type of that block.
	PropertiesType = "CERTIFICATE PROPERTIES"
	// PropertiesMediaType is the media type of such a chain, which omits the trust anchor.
	PropertiesMediaType = "application/pem-certificate-chain-with-properties"
)

// StandaloneProperties returns the CertificatePropertyList of a standalone certificate:
// its trust anchor is the CA, and it is in every group of landmarks.
func StandaloneProperties(caID string) []byte {
	return properties(caID, strings.TrimSuffix(caID+landmarkGroupArc, "."), "0.0")
}

// CompactProperties returns that of a compact certificate: its trust anchor is its
// batch's landmark, and it is in the groups of that landmark and every later one.
func CompactProperties(caID string, batch uint64) []byte {
	log, landmark := strconv.Itoa(LogNumber), strconv.FormatUint(Landmark(batch), 10)
	return properties(caID+landmarkArc+log+"."+landmark, caID+landmarkGroupArc+log, landmark)
}

// properties encodes an ID and one pattern of groups, in which the components of exact
// must be equal, and those of least are lower bounds.
func properties(id, exact, least string) []byte {
	const trustAnchorID, trustAnchorGroups, noUpperBound = 0, 1, 0x80
	var pattern []byte
	for c := range strings.SplitSeq(exact, ".") {
		pattern = appendBinaryID(appendBinaryID(pattern, c), c)
	}
	for c := range strings.SplitSeq(least, ".") {
		pattern = append(appendBinaryID(pattern, c), noUpperBound)
	}
	var b cryptobyte.Builder
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
		b.AddUint16(trustAnchorID)
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(BinaryID(id)) })
		b.AddUint16(trustAnchorGroups)
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
			b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
				b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(pattern) })
			})
		})
	})
	return b.BytesOrPanic()
}
