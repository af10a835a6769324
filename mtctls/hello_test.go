package mtctls

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/mtc"
)

// records returns a ClientHello whose second extension has the given body, cut
// into records of the given size.
func records(body []byte, size int) (out []byte) {
	with16 := func(b ...byte) []byte { return append(binary.BigEndian.AppendUint16(nil, uint16(len(b))), b...) }
	extensions := slices.Concat([]byte{0, 0}, with16(1, 2, 3), []byte{0xca, 0x34}, with16(body...))
	hello := slices.Concat(make([]byte, 2+32), []byte{1, 9}, with16(0x13, 1), []byte{1, 0}, with16(extensions...))
	for part := range slices.Chunk(append([]byte{1, 0}, with16(hello...)...), size) {
		out = append(append(out, 22, 3, 1), with16(part...)...)
	}
	return out
}

func FuzzFindExtension(f *testing.F) {
	for _, size := range []uint8{0, 6, 255} {
		f.Add(mtc.MarshalTrustAnchors("32473.1", 60), size)
	}
	f.Add(records([]byte("x"), 9), uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		findExtension(data, mtc.ExtensionTrustAnchors)
		body := data[:min(len(data), 1000)]
		whole := records(body, int(size)+1)
		if got := findExtension(append(whole, 20, 3, 3, 0, 1, 1), mtc.ExtensionTrustAnchors); !bytes.Equal(got, body) {
			t.Errorf("got %x, want %x", got, body)
		}
		if got := findExtension(whole[:len(whole)-1], mtc.ExtensionTrustAnchors); got != nil {
			t.Errorf("got %x from a hello that is cut short", got)
		}
	})
}
