package bundle

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/mtc"
)

func makeBatch(size int) (entries [][]byte, bundles []Bundle, head mtc.Subtree) {
	var leaves []mtc.Hash
	for i := range size {
		entries = append(entries, fmt.Appendf(nil, "entry %d", i))
		leaves = append(leaves, mtc.LeafHash(entries[i]))
	}
	var b Builder
	for run := range slices.Chunk(entries, Width) {
		bundles = append(bundles, b.Encode(run))
	}
	return entries, bundles, mtc.Subtree{End: uint64(size), Hash: mtc.Root(leaves)}
}

func compressed(name string, plain []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	w.Name = name
	_, _ = w.Write(plain)
	_ = w.Close()
	return out.Bytes()
}

func TestBundlesOpenAgainstTheHead(t *testing.T) {
	for _, size := range []int{0, 1, 255, 256, 257, 512, 1000} {
		entries, bundles, head := makeBatch(size)
		outline, err := ParseOutline(head, OutlineOf(bundles).Marshal())
		if err != nil || Count(head) != len(bundles) {
			t.Fatalf("%d entries: %d bundles, error %v", size, Count(head), err)
		}
		for i, b := range bundles {
			c, err := new(Decoder).Open(outline, i, b.Data)
			if err != nil || !slices.EqualFunc(c.Entries, entries[i*Width:][:b.Count], bytes.Equal) {
				t.Fatalf("%d entries: bundle %d is not what went in: %v", size, i, err)
			}
			r, _ := gzip.NewReader(bytes.NewReader(b.Data))
			if plain, err := io.ReadAll(r); err != nil || !bytes.Equal(plain, c.Plain) {
				t.Errorf("%d entries: the standard library reads bundle %d otherwise: %v", size, i, err)
			}
			if _, err := new(Decoder).Open(outline, (i+1)%len(bundles), b.Data); err == nil && len(bundles) > 1 {
				t.Errorf("%d entries: bundle %d passes for the next", size, i)
			}
		}
	}
}

func TestEveryOutlineByteCounts(t *testing.T) {
	_, bundles, head := makeBatch(2*Width + 3)
	outline := OutlineOf(bundles).Marshal()
	for i := range outline {
		outline[i] ^= 1
		if _, err := ParseOutline(head, outline); err == nil {
			t.Fatalf("byte %d can be changed", i)
		}
		outline[i] ^= 1
	}
}

func TestDecodeRefuses(t *testing.T) {
	good := compressed("", []byte("\x00\x01a"))
	if _, err := new(Decoder).Decode(good); err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string][]byte{
		"nothing":         nil,
		"a file name":     compressed("hidden", []byte("\x00\x01a")),
		"trailing bytes":  append(slices.Clone(good), 0),
		"a second member": slices.Concat(good, good),
		"a cut member":    good[:len(good)-1],
		"a cut entry":     compressed("", []byte("\x00\x02a")),
		"257 entries":     compressed("", make([]byte, 2*(Width+1))),
		"a bomb":          compressed("", bytes.Repeat([]byte{0xff}, maxPlain+1)),
	} {
		if _, err := new(Decoder).Decode(data); err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	entries, bundles, _ := makeBatch(3)
	f.Add(append(AppendFrameHeader(nil, len(bundles[0].Data)), bundles[0].Data...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, frame []byte) {
		data, err := ReadFrame(bytes.NewReader(frame), new(bytes.Buffer))
		if err != nil {
			return
		}
		c, err := new(Decoder).Open(OutlineOf(bundles), 0, data)
		if err == nil && !slices.EqualFunc(c.Entries, entries, bytes.Equal) {
			t.Errorf("accepted entries %q", c.Entries)
		}
	})
}

func FuzzParseOutline(f *testing.F) {
	_, bundles, head := makeBatch(Width + 2)
	want := OutlineOf(bundles).Marshal()
	f.Add(want)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := ParseOutline(head, data); (err == nil) != bytes.Equal(data, want) {
			t.Errorf("error %v for %x", err, data)
		}
	})
}
