package observe

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/internal/storage/disk"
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
	whole := read(t, path)
	for kept := int(safe); kept < len(whole) && !t.Failed(); kept++ {
		leave(t, path, whole[:kept])
		expect(t, dir, "a.test", 1)
		leave(t, path, whole[:kept], make([]byte, len(whole)-kept))
		expect(t, dir, "a.test", 1)
	}
	leave(t, path, whole[:safe], make([]byte, 20), whole[safe+20:], make([]byte, 100))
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
	path := (&file{series: series{batch: now}, unmarked: true}).path(dir)
	check := func(parts ...[]byte) error {
		leave(t, path, parts...)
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

// inEachFormat writes notes on a.test in frames of so many lines. It calls test with their file and
// where each frame starts, as they are written today and as the first format had them.
func inEachFormat(t *testing.T, counts []int, test func(dir, path string, data []byte, starts []int)) {
	for _, unmarked := range []bool{false, true} {
		dir := t.TempDir()
		w := open(t, dir, 1<<20)
		for _, count := range counts {
			for range count {
				w.Note(now, &Observation{Name: "a.test"})
			}
			w.writeNotes()
		}
		f := *w.files.all[0]
		data, starts := read(t, f.path(dir)), []int{int(headerSize)}
		if unmarked {
			dir, f.unmarked, data, starts[0] = t.TempDir(), true, data[headerSize:], 0
		}
		for i := range counts[1:] {
			starts = append(starts, starts[i]+len(firstFrame(data[starts[i]:])))
		}
		test(dir, f.path(dir), data, starts)
	}
}

func TestNoFlippedBitPassesForATornEnd(t *testing.T) {
	const lines = 1500 // The last frame has several blocks.
	inEachFormat(t, []int{1, 1, lines - 2}, func(dir, path string, data []byte, _ []int) {
		for bit := range 8 * len(data) {
			data[bit/8] ^= 1 << (bit % 8)
			if leave(t, path, data); Check(dir) == nil {
				expect(t, dir, "a.test", lines) // Some bits say nothing.
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
	})
}

func TestNoWrongLengthPassesForATornEnd(t *testing.T) {
	inEachFormat(t, []int{1, 1, 1500}, func(dir, path string, whole []byte, starts []int) { // The last frame has several blocks.
		for _, start := range starts {
			var h zstd.Header
			if err := h.Decode(whole[start:]); err != nil {
				t.Fatal(err)
			}
			for _, torn := range []int{0, 2, 4, 20} { // the bytes of one more frame
				data := slices.Concat(whole, whole[starts[0]:][:torn])
				data[start+h.HeaderSize+2] ^= 0b11
				if leave(t, path, data); Check(dir) == nil {
					t.Errorf("%s: with two wrong bits in the frame at %d, and %d torn bytes, the file passes for sound", path, start, torn)
				}
			}
		}
	})
}

func TestAWrongLengthBesideOtherDamageIsSeen(t *testing.T) {
	for name, write := range map[string]func(*Writer){
		"notes":    func(w *Writer) { w.Note(now, &Observation{Name: "a.test"}); w.writeNotes() },
		"evidence": func(w *Writer) { keep(w, "a.test") },
	} {
		dir := t.TempDir()
		w := open(t, dir, 1<<20)
		write(w)
		path := w.files.all[0].path(dir)
		data := read(t, path)
		damageTwice(t, data[bytes.LastIndex(data, []byte(frameMagic)):])
		leave(t, path, data)
		if found, _ := ForName(dir, "a.test"); len(found) == 0 && Check(dir) == nil {
			t.Errorf("%s: the observation is gone, and the file passes for sound", name)
		}
	}
}

// damageTwice gives a frame a length that is too great, and a wrong checksum.
func damageTwice(t *testing.T, frame []byte) {
	var h zstd.Header
	if err := h.Decode(frame); err != nil {
		t.Fatal(err)
	}
	frame[h.HeaderSize+1] ^= 0b11 << 3
	frame[len(frame)-checksumSize] ^= 1
}

func keep(w *Writer, name string) {
	w.Keep(fixedYes{{Name: name}})
	w.writeEvidence()
}

func read(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func leave(t *testing.T, path string, parts ...[]byte) {
	if err := os.WriteFile(path, slices.Concat(parts...), 0o600); err != nil {
		t.Fatal(err)
	}
}

// twoYeses returns a file of evidence as it was after a.test, and after b.test.
func twoYeses(t *testing.T) (dir, path string, first, both []byte) {
	dir = t.TempDir()
	w := open(t, dir, 1<<20)
	keep(w, "a.test")
	path = w.files.all[0].path(dir)
	first = read(t, path)
	keep(w, "b.test")
	return dir, path, first, read(t, path)
}

func TestEvidenceThatIsCutOrZeroedIsDamaged(t *testing.T) {
	dir, path, _, both := twoYeses(t)
	for kept := range len(bytes.TrimRight(both, "\x00")) {
		for _, zeros := range []int{0, len(both) - kept} {
			leave(t, path, both[:kept], make([]byte, zeros))
			open(t, dir, 1<<20).writeNotes() // Neither a start nor pruning may hide it.
			if Check(dir) == nil {
				t.Fatalf("%d bytes of %d and %d zeros pass for sound", kept, len(both), zeros)
			}
		}
	}
}

func TestAPowerCutDamagesNoEvidence(t *testing.T) {
	dir, path, first, both := twoYeses(t)
	last := both[len(first):]
	for kept := range len(last) {
		for _, zeros := range []int{0, len(last) - kept} {
			leave(t, path, first, last[:kept], make([]byte, zeros))
			open(t, dir, 1<<20)
			expect(t, dir, "a.test", 1)
		}
	}
	for kept := range headerSize { // It tears the mark.
		leave(t, path, both[:kept], first[kept:], last)
		expect(t, dir, "b.test", 1)
	}
}

func TestAStartMarksWhatAPowerCutLeftUnmarked(t *testing.T) {
	for _, torn := range []int{0, 20} { // the bytes of one more frame
		dir, path, first, both := twoYeses(t)
		last, unnamed := both[len(first):], filepath.Join(dir, disk.TempPrefix+"file")
		leave(t, path, first, last, last[:torn])
		leave(t, unnamed, first[:torn])
		open(t, dir, 1<<20)
		expect(t, dir, "b.test", 1)
		data := read(t, path)
		damageTwice(t, data[len(first):len(both)])
		if leave(t, path, data); Check(dir) == nil {
			t.Errorf("with %d torn bytes, the damage is not seen", torn)
		}
		if _, err := os.Stat(unnamed); err == nil {
			t.Error("a file that never got its name is left")
		}
	}
}

func TestABadHeaderHidesNoEvidence(t *testing.T) {
	dir, path, _, both := twoYeses(t)
	leave(t, path, make([]byte, headerSize), both[headerSize:])
	if found, err := ForName(dir, "b.test"); len(found) != 1 || err == nil {
		t.Errorf("found %d, %v", len(found), err)
	}
}

func TestFilesOfTheFirstFormatAreReadAndPruned(t *testing.T) {
	dir, path, first, both := twoYeses(t)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"1000-1.v1.jsonl.zst", "1000-2.notes.v1.jsonl.zst", "1-3.v1.jsonl.zst"} {
		leave(t, filepath.Join(dir, name), both[headerSize:], first[headerSize:][:10])
	}
	w := open(t, dir, 1<<20)
	keep(w, "b.test")
	expect(t, dir, "b.test", 4)
	w.Published(now)
	w.LimitNotes(0)
	w.writeNotes()
	expect(t, dir, "b.test", 2)
}
