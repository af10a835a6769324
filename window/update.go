package window

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// An update is what a source's view adds to a reader's: for one new batch, a row
// and the window signatures, and its revocation list if that is small.
const (
	updateV1 = 0x42
	updateV2 = 0x43 // with cosignatures
)

// ErrBehind is the error for an update from a source that lacks the reader's
// newest window, and has no signature to add.
var ErrBehind = errors.New("the source is behind")

// A Summary is how a reader tells a source what its view holds. Numbers descend.
type Summary []Held

// Held is one window of a Summary.
type Held struct {
	Number  uint64
	Signers policy.Set
}

// Summary returns the summary of v.
func (v View) Summary() Summary {
	summary := make(Summary, len(v))
	for i, s := range v {
		summary[i] = Held{s.Number, s.Signers()}
	}
	return summary
}

// String returns the text that ParseSummary reads, such as "41-62,17-254".
func (s Summary) String() string {
	parts := make([]string, len(s))
	for i, held := range s {
		parts[i] = fmt.Sprintf("%d-%d", held.Number, uint64(held.Signers))
	}
	return strings.Join(parts, ",")
}

// ParseSummary parses the summary of a view under p, which may be empty.
func ParseSummary(p *policy.Policy, text string) (summary Summary, _ error) {
	if text == "" {
		return nil, nil
	}
	for part := range strings.SplitSeq(text, ",") {
		first, second, _ := strings.Cut(part, "-")
		number, badNumber := strconv.ParseUint(first, 10, 63)
		signers, badSigners := strconv.ParseUint(second, 10, 64)
		if badNumber != nil || badSigners != nil || len(summary) == maxWindows(p) ||
			len(summary) > 0 && number >= summary[len(summary)-1].Number {
			return nil, fmt.Errorf("want up to %d of WINDOW-SIGNERS in decimal, newest first, with commas between", maxWindows(p))
		}
		summary = append(summary, Held{number, policy.Set(signers)})
	}
	return summary, nil
}

// signersSince returns the operators that have signed window n or a later one.
func (s Summary) signersSince(n uint64) (signers policy.Set) {
	for _, held := range s {
		if held.Number >= n {
			signers |= held.Signers
		}
	}
	return signers
}

// base returns the place of the newest window that is not after window n, or -1.
func (s Summary) base(n uint64) int {
	return slices.IndexFunc(s, func(held Held) bool { return held.Number <= n })
}

// Tag is the same for views with the same windows, signers and signed sizes. So a reader can
// make a conditional request of a source that it has never asked.
func (v View) Tag() mtc.Hash {
	var b []byte
	for _, s := range v {
		hash := s.Hash()
		b = binary.BigEndian.AppendUint64(append(b, hash[:]...), uint64(s.Signers()))
		for _, c := range s.cosignatures {
			b = binary.BigEndian.AppendUint64(append(b, byte(c.Operator)), min(c.Size, s.Size))
		}
	}
	return sha256.Sum256(b)
}

// MarshalUpdate returns what v, which is not empty, adds to a reader's view. The
// newest window is there even if it adds nothing, so that a fork shows. A summary
// does not tell which cosignatures the reader has, so it gets all.
func (v View) MarshalUpdate(reader Summary) []byte {
	var sent View
	var covered policy.Set
	for _, s := range v {
		if s.Signers()&^covered&^reader.signersSince(s.Number) != 0 || len(s.cosignatures) > 0 {
			sent = append(sent, s)
		}
		covered |= s.Signers()
	}
	behind := len(reader) > 0 && v[0].Number < reader[0].Number
	if !slices.Contains(sent, v[0]) && (len(sent) > 0 || !behind) {
		sent = slices.Insert(sent, 0, v[0])
	}
	b := []byte{updateV1, byte(len(sent))}
	if sent.hasCosignatures() {
		b[0] = updateV2
	}
	for _, s := range sent {
		if b = appendBlock(s.appendBase(b, reader)); b[0] == updateV2 {
			b = s.appendCosignatures(b)
		}
	}
	return appendLists(b, v[0].listsFor(reader))
}

// appendBase appends the place of the reader's window that s is told relative to,
// counted from 1, and returns the rest of s's part of an update. Zero means none.
func (s *Signed) appendBase(dst []byte, reader Summary) (_, block []byte) {
	i := reader.base(s.Number)
	dst = append(dst, byte(i+1))
	if i < 0 {
		return dst, s.Bare().Marshal()
	}
	base, news := reader[i], s.Bare()
	if base.Number == s.Number {
		news.Signatures = slices.DeleteFunc(news.Signatures, func(s Signature) bool { return base.Signers.Has(s.Operator) })
	}
	return dst, news.MarshalDelta(base.Number)
}

// ParseUpdate parses an update of at most MaxViewSize bytes for the reader that
// holds v, and returns its windows made whole. It verifies no signature. The
// result aliases b.
func (v View) ParseUpdate(p *policy.Policy, b []byte) (View, error) {
	p = v.Newest(p)
	s := cryptobyte.String(b)
	version, err := readVersion(&s, "update", updateV1, updateV2)
	if err != nil {
		return nil, err
	}
	var count uint8
	if !s.ReadUint8(&count) || int(count) > maxWindows(p) {
		return nil, fmt.Errorf("update has no count of up to %d windows", maxWindows(p))
	}
	var windows View
	for range count {
		var base uint8
		var block []byte
		if !s.ReadUint8(&base) || !readBlock(&s, &block) || int(base) > len(v) {
			return nil, errors.New("update is cut short, or is for another view")
		}
		signed, err := v.complete(p, int(base), block)
		if err == nil && version == updateV2 {
			signed, err = signed.readCosignatures(&s)
		}
		if err != nil {
			return nil, err
		}
		windows = append(windows, signed.WithChain(v.Chain(p)))
	}
	switch {
	case count == 0 && !s.Empty():
		return nil, errors.New("update has data and no window")
	case count == 0:
		return nil, ErrBehind
	}
	return windows.readLists(s)
}

func (v View) complete(p *policy.Policy, base int, block []byte) (*Signed, error) {
	if base == 0 {
		return ParseSigned(p, block)
	}
	held := v[base-1]
	signed, err := ParseDelta(p, held.Window, block)
	if err != nil || signed.Hash() != held.Hash() {
		return signed, err
	}
	return held.Merge(signed.Signatures...).Bare().carrying(nil).cosigned(nil), nil
}
