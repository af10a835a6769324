package logstore

import (
	"bytes"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// Whatever is in a batch's file, a read gives the bundle or reports damage.
func FuzzBatchFile(f *testing.F) {
	b := new(bundle.Builder).Encode([][]byte{[]byte("one"), []byte("two")})
	head := mtc.Subtree{End: 2, Hash: b.Hash}
	f.Add(bytes.Join(batchFile(head, bundle.OutlineOf([]bundle.Bundle{b}).Marshal(), []bundle.Bundle{b}), nil))
	f.Fuzz(func(t *testing.T, file []byte) {
		var slots []slot
		var data []byte
		_, err := readOutline(bytes.NewReader(file), head)
		if err == nil {
			slots, err = readSlots(bytes.NewReader(file), head)
		}
		if err == nil {
			data, err = slots[0].read(bytes.NewReader(file), b.Hash, nil)
		}
		if err == nil && !bytes.Equal(data, b.Data) || err != nil && !isDamage(err) {
			t.Errorf("got %x, %v", data, err)
		}
	})
}
