package request

import (
	"encoding/hex"
	"strings"
)

// A no has room for one name. The others that failed are a bitmap at the start of its
// detail, which is the operator's own text: a site's words only ever follow.
const othersPrefix, othersSuffix = "[also ", "] "

// WithOthers returns a no that also blames the names at some indexes.
func (v Verdict) WithOthers(indexes []uint8) Verdict {
	var bitmap []byte
	for _, i := range indexes {
		bitmap = append(bitmap, make([]byte, max(0, int(i)/8+1-len(bitmap)))...)
		bitmap[i/8] |= 1 << (i % 8)
	}
	if bitmap != nil {
		v.Detail = Printable(othersPrefix+hex.EncodeToString(bitmap)+othersSuffix+v.Detail, MaxDetailSize)
	}
	return v
}

// Others undoes WithOthers: it returns the detail as it was, and the indexes in order.
func (v Verdict) Others() (detail string, indexes []int) {
	rest, marked := strings.CutPrefix(v.Detail, othersPrefix)
	digits, detail, ended := strings.Cut(rest, othersSuffix)
	bitmap, err := hex.DecodeString(digits)
	if !marked || !ended || err != nil {
		return v.Detail, nil
	}
	for i := range 8 * len(bitmap) {
		if bitmap[i/8]>>(i%8)&1 != 0 {
			indexes = append(indexes, i)
		}
	}
	return detail, indexes
}
