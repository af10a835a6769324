package mtc

import (
	"fmt"
	"strconv"
	"strings"
)

// maxIDLength keeps the names derived from an ID within their 255 bytes.
const maxIDLength = 64

// lanternArc is the arc under the consortium's enterprise number in which
// Lantern names things of its own. The draft reserves all that is under a CA ID.
const lanternArc = 76

// CheckID reports whether id is a trust anchor ID in canonical text form: an
// enterprise number and at least one more component, such as "32473.1".
func CheckID(id string) error {
	if !strings.Contains(id, ".") || len(id) > maxIDLength {
		return fmt.Errorf("ID %q must be an enterprise number and more components, such as 32473.1, in at most %d characters", id, maxIDLength)
	}
	for c := range strings.SplitSeq(id, ".") {
		if _, err := strconv.ParseUint(c, 10, 31); err != nil || c[0] == '0' && c != "0" {
			return fmt.Errorf("ID %q: component %q is not a plain decimal number below 2^31", id, c)
		}
	}
	return nil
}

// CheckCAID is CheckID for a CA, whose arc must leave room for Lantern's own.
func CheckCAID(caID string) error {
	if err := CheckID(caID); err != nil {
		return err
	}
	if own := ownArc(caID); strings.HasPrefix(caID+".", own+".") {
		return fmt.Errorf("ID %q is under %s, which names the validators extension and the cosigners", caID, own)
	}
	return nil
}

func ownArc(caID string) string {
	enterprise, _, _ := strings.Cut(caID, ".")
	return enterprise + "." + strconv.Itoa(lanternArc)
}

// CosignerID returns the default cosigner ID of a CA's operator.
func CosignerID(caID string, operator int) string {
	return ownArc(caID) + ".2." + strconv.Itoa(operator)
}

// LogID returns the ID of a CA's issuance log.
func LogID(caID string) string { return caID + ".0." + strconv.Itoa(LogNumber) }

// NoteName returns an ID as a checkpoint's origin or a cosigner's name.
func NoteName(id string) string { return "oid/1.3.6.1.4.1." + id }

// appendValidatorsOID appends the DER contents of the identifier of the X.509 extension
// that lists an entry's validators: the first under Lantern's arc. It does not allocate,
// since every verification needs it. The ID must have passed CheckID.
func appendValidatorsOID(dst []byte, caID string) []byte {
	enterprise, _, _ := strings.Cut(caID, ".")
	return append(appendBinaryID(append(dst, "\x2b\x06\x01\x04\x01"...), enterprise), lanternArc, 1)
}

// KeyID returns the authority key identifier in a CA's certificates. A CA has no
// single key, so this is its ID in binary form, which the draft recommends as a
// CA's subject key identifier. The ID must have passed CheckID.
func KeyID(caID string) []byte { return BinaryID(caID) }

// BinaryID returns the binary form of an ID that has passed CheckID: its contents
// as a relative object identifier.
func BinaryID(id string) []byte { return appendBinaryID(nil, id) }

func appendBinaryID(dst []byte, id string) []byte {
	for c := range strings.SplitSeq(id, ".") {
		n, _ := strconv.ParseUint(c, 10, 31)
		for shift := 28; shift > 0; shift -= 7 {
			if n>>shift != 0 {
				dst = append(dst, byte(n>>shift)|0x80)
			}
		}
		dst = append(dst, byte(n)&0x7f)
	}
	return dst
}
