package format

import (
	"os"
	"slices"
	"testing"
)

func TestRevocationVectors(t *testing.T) {
	read := func(name string) []byte {
		data, err := os.ReadFile("../../../docs/reference/vectors/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	p, err := ParsePolicy(string(read("policy.toml")))
	if err != nil {
		t.Fatal(err)
	}
	view, err := p.ParseView(read("revoked.view"))
	if err != nil {
		t.Fatal(err)
	}
	w := view[0]
	if w.List(2) != Sum(read("revoked.list")) || w.List(1) != (Hash{}) {
		t.Fatal("the window does not name the list")
	}
	l, err := ParseRevocations(read("revoked.list"))
	if start := w.Batches[1].Start; err != nil || len(l.Keys) != 1 || !slices.Equal(l.Ranges, [][2]uint64{{0, 1}, {start + 1, start + 3}}) {
		t.Errorf("the list is %v: %v", l, err)
	}
	if !l.Covers(0, Hash{}) || l.Covers(1, Hash{}) || !l.Covers(1, l.Keys[0]) {
		t.Error("it covers the wrong entries")
	}
	for _, bad := range []string{"\x71\x00", "\x71\x00\x01", "\x71\x00\x80\x00", "\x71\x01\x00"} {
		if _, err := ParseRevocations([]byte(bad)); err == nil {
			t.Errorf("%q was read", bad)
		}
	}
}
