package observe

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// A power cut may leave any part of a file's end missing, or zeros in its place.
func TestOnlyATornEndIsNoDamage(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	add(w, now, "a.test")
	w.writeNotes()
	safe, _ := w.Usage()
	for range 2 {
		for i := range 5 {
			add(w, now, fmt.Sprintf("%d.test", i))
		}
		w.writeNotes()
	}
	path := w.files.all[0].path(dir)
	whole, err := os.ReadFile(path)
	leave := func(parts ...[]byte) {
		if err == nil {
			err = os.WriteFile(path, slices.Concat(parts...), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for kept := int(safe); kept < len(whole) && !t.Failed(); kept++ {
		leave(whole[:kept])
		expect(t, dir, "a.test", 1)
		leave(whole[:kept], make([]byte, len(whole)-kept))
		expect(t, dir, "a.test", 1)
	}
	leave(whole[:safe], make([]byte, 20), whole[safe+20:], make([]byte, 100))
	if _, err := ForName(dir, "a.test"); err == nil {
		t.Error("a hole in the middle was taken for the end")
	}
}

// endingWithZero returns a frame for a.test, and one with lines for b.test whose last byte is zero.
func endingWithZero(t *testing.T, lines int, suits func(last []byte) bool) (first, last []byte) {
	w := open(t, t.TempDir(), 1<<20)
	first = w.files.encoder.EncodeAll((&Observation{Name: "a.test"}).appendLine(nil), nil)
	for i := 0; len(last) == 0 || last[len(last)-1] != 0 || !suits(last); i++ {
		line := (&Observation{Name: "b.test", Detail: strings.Repeat("x", i%8) + strconv.Itoa(i)}).appendLine(nil)
		last = w.files.encoder.EncodeAll(bytes.Repeat(line, lines), nil)
	}
	return first, last
}

func TestAFinalZeroHidesNoDamage(t *testing.T) {
	dir := t.TempDir()
	path := (&file{series: series{batch: now}}).path(dir)
	check := func(parts ...[]byte) error {
		if err := os.WriteFile(path, slices.Concat(parts...), 0o600); err != nil {
			t.Fatal(err)
		}
		return Check(dir)
	}
	for _, lines := range []int{1, 20} { // The block is raw, and then compressed.
		first, last := endingWithZero(t, lines, func(frame []byte) bool {
			blocks := suspects(frame)
			return blocks[0][0]>>3&checksumSize == 0 // One flip makes the block end where the file does.
		})
		for bit := range 8 * len(last) {
			last[bit/8] ^= 1 << (bit % 8)
			if check(first, last) == nil {
				expect(t, dir, "b.test", lines) // Some bits say nothing.
			}
			last[bit/8] ^= 1 << (bit % 8)
		}
		for kept := range len(last) {
			for _, more := range []int{0, 100} {
				if err := check(first, last[:kept], make([]byte, len(last)-kept+more)); err != nil {
					t.Errorf("a power cut that left %d bytes of %d: %v", kept, len(last), err)
				}
				expect(t, dir, "a.test", 1)
			}
		}
	}
}

func TestNoFlippedBitPassesForATornEnd(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	const lines = 1500 // The last frame has several blocks.
	for _, count := range []int{1, 1, lines - 2} {
		for range count {
			w.Note(now, &Observation{Name: "a.test"})
		}
		w.writeNotes()
	}
	path := w.files.all[0].path(dir)
	data, err := os.ReadFile(path)
	for bit := 0; bit < 8*len(data) && err == nil; bit++ {
		data[bit/8] ^= 1 << (bit % 8)
		if err = os.WriteFile(path, data, 0o600); Check(dir) == nil {
			expect(t, dir, "a.test", lines) // Some bits say nothing.
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoWrongLengthPassesForATornEnd(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	var starts []int64
	for _, count := range []int{1, 1, 1500} { // The last frame has several blocks.
		size, _ := w.Usage()
		starts = append(starts, size)
		for range count {
			w.Note(now, &Observation{Name: "a.test"})
		}
		w.writeNotes()
	}
	path := w.files.all[0].path(dir)
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, start := range starts {
		var h zstd.Header
		if err := h.Decode(whole[start:]); err != nil {
			t.Fatal(err)
		}
		for _, torn := range []int{0, 2, 4, 20} { // the bytes of one more frame
			data := slices.Concat(whole, whole[:torn])
			data[int(start)+h.HeaderSize+2] ^= 0b11
			if err := os.WriteFile(path, data, 0o600); err != nil {
				t.Fatal(err)
			}
			if Check(dir) == nil {
				t.Errorf("with two wrong bits in the frame at %d, and %d torn bytes, the file passes for sound", start, torn)
			}
		}
	}
}

func TestKnownBugAWrongLengthBesideOtherDamageLooksTorn(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	add(w, now, "a.test")
	w.writeNotes()
	path := w.files.all[0].path(dir)
	var h zstd.Header
	data, err := os.ReadFile(path)
	if err = errors.Join(err, h.Decode(data)); err != nil {
		t.Fatal(err)
	}
	data[h.HeaderSize+1] ^= 0b11 << 3
	data[len(data)-checksumSize] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	var failure error
	if found, _ := ForName(dir, "a.test"); len(found) == 0 && Check(dir) == nil {
		failure = errors.New("the observation is gone, and the file passes for sound")
	}
	knownbug.Shows(t, failure)
}
