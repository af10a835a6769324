package jws

import (
	"encoding/base64"
	"encoding/binary"
	"time"
)

// Any door takes a nonce by its date, and operators order an account's contacts by that, so a nonce's label is a format.
const (
	// labelSize is six bytes in base64, so that a labelled nonce decodes as a whole.
	labelSize = 8
	// ownSize is that of the rest, which makes it unique.
	ownSize = 22
)

// LabelNonce returns a nonce that also says which front door issued it, and when.
func LabelNonce(nonce string, door int, now time.Time) string {
	label := binary.BigEndian.AppendUint64(nil, uint64(now.Unix())<<8|uint64(uint8(door)))
	return base64.RawURLEncoding.EncodeToString(label[2:]) + nonce
}

// SplitNonce undoes [LabelNonce]. A nonce with no label has door 0.
func SplitNonce(labelled string) (nonce string, door int, issued time.Time) {
	if len(labelled) != labelSize+ownSize {
		return labelled, 0, issued
	}
	var b [8]byte
	if _, err := base64.RawURLEncoding.Decode(b[2:], []byte(labelled[:labelSize])); err != nil {
		return labelled, 0, issued
	}
	return labelled[labelSize:], int(b[7]), time.Unix(int64(binary.BigEndian.Uint64(b[:])>>8), 0)
}
