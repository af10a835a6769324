package wire

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

type fields struct {
	small, middle, large int
	huge                 uint64
	flag                 bool
	text                 []byte
	hashes               []mtc.Hash
}

func (f fields) encode() (w Writer) {
	w.U8(f.small)
	w.U16(f.middle)
	w.U32(f.large)
	w.U64(f.huge)
	w.Bool(f.flag)
	w.Bytes(f.text)
	w.Hashes(f.hashes)
	return w
}

func decode(b []byte) (fields, error) {
	r := NewReader(b)
	return fields{r.U8(), r.U16(), r.U32(), r.U64(), r.Bool(), r.Bytes(), r.Hashes(2)}, r.Done()
}

func sample() fields {
	return fields{1, 0x0203, 0x04050607, 1<<63 | 8, true, []byte("hi"), []mtc.Hash{{9}}}
}

func TestEncoding(t *testing.T) {
	want := slices.Concat([]byte{1, 2, 3, 4, 5, 6, 7, 0x80, 0, 0, 0, 0, 0, 0, 8, 1, 0, 0, 0, 2, 'h', 'i', 0, 0, 0, 1, 9}, make([]byte, 31))
	if got := sample().encode(); !bytes.Equal(got, want) {
		t.Fatalf("got %x, want %x", got, want)
	}
	if f, err := decode(want); err != nil || !bytes.Equal(f.encode(), want) {
		t.Errorf("decoded %v, %v", f, err)
	}
	for size := range want {
		if _, err := decode(want[:size]); err == nil {
			t.Errorf("the first %d bytes are accepted", size)
		}
	}
}

func TestRefusals(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	for _, c := range []struct {
		input []byte
		read  func(*Reader)
		want  string
	}{
		{[]byte{1, 2}, func(r *Reader) { r.U8() }, "trailing"},
		{[]byte{2}, func(r *Reader) { r.Bool() }, "not a flag"},
		{[]byte{5}, func(r *Reader) { r.Operator(p) }, "no operator has number 5"},
		{[]byte{0}, func(r *Reader) { r.Operator(p) }, "no operator has number 0"},
		{[]byte{0, 0, 0, 1, 0, 0, 0, 0}, func(r *Reader) { r.Batch() }, "out of range"},
		{[]byte{0, 0, 0, 3, 1, 2, 3}, func(r *Reader) { r.Count(2) }, "over the limit of 2"},
		{[]byte{0, 0, 0, 200, 1}, func(r *Reader) { r.Count(1000) }, "cut short"},
		{[]byte{255, 255, 255, 255}, func(r *Reader) { r.Bytes() }, "cut short"},
		{[]byte{2, 5}, func(r *Reader) { r.Bool(); r.Operator(p) }, "not a flag"}, // the first error stands
	} {
		r := NewReader(c.input)
		c.read(r)
		if err := r.Done(); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%x: got %v, want %q", c.input, err, c.want)
		}
	}
}

func TestNameIsBoundToKindAndPolicy(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	other, _ := policytest.New(policy.Policy{}, 7)
	names := map[mtc.Hash]bool{Name(p, "a", nil): true, Name(p, "b", nil): true, Name(p, "a", []byte{0}): true, Name(other, "a", nil): true}
	if len(names) != 4 {
		t.Error("two objects have one name")
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte(sample().encode()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, err := decode(b); err == nil && !bytes.Equal(got.encode(), b) {
			t.Errorf("%x is a second encoding of %v", b, got)
		}
	})
}
