package revocation

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/mtc"
)

func TestAgainstAMap(t *testing.T) {
	const space = 3000
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		indexes, keys := make(map[uint64]bool), make(map[mtc.Hash]bool)
		var parts []*List
		for range random.IntN(4) {
			var ranges []Range
			for range random.IntN(150) {
				start := random.Uint64N(space)
				r := Range{start, start + random.Uint64N(1+seed%7)}
				for i := r.Start; i < r.End; i++ {
					indexes[i] = true
				}
				ranges = append(ranges, r)
			}
			key := mtc.Hash{byte(random.IntN(5))}
			keys[key] = true
			parts = append(parts, New(ranges, []mtc.Hash{key, key}))
		}
		merged := Merge(parts...)
		l, err := ParseHashed(merged.Hash(), merged.Marshal())
		if err != nil {
			t.Fatal(seed, err)
		}
		if l.Count() != uint64(len(indexes)) || len(l.Keys()) != len(keys) {
			t.Fatalf("seed %d: %d indexes and %d keys, want %d and %d", seed, l.Count(), len(l.Keys()), len(indexes), len(keys))
		}
		for i := range uint64(space + 10) {
			if key := (mtc.Hash{byte(i)}); l.HasIndex(i) != indexes[i] || l.HasKey(key) != keys[key] {
				t.Fatalf("seed %d: wrong about index or key %d", seed, i)
			}
		}
	}
}

func TestEncoding(t *testing.T) {
	for want, l := range map[string]*List{
		"":                                 New([]Range{{5, 5}, {9, 3}}, nil),
		"710000":                           New([]Range{One(0)}, nil),
		"71000a00c90108":                   New([]Range{{109, 115}, One(7), One(5), {115, 119}}, nil),
		"7101" + strings.Repeat("00", 32):  New(nil, []mtc.Hash{{}}),
		"7100" + "01" + "fdffffffffff3f":   New([]Range{{0, 1 << 63}}, nil),
		"7100" + "fcffffffffff7f":          New([]Range{One(mtc.MaxLogSize - 1)}, nil),
		"7100" + "81808080808001" + "8001": New([]Range{{1 << 41, 1<<41 + 130}}, nil),
	} {
		if got := hex.EncodeToString(l.Marshal()); got != want {
			t.Errorf("%v is encoded as %s, want %s", slices.Collect(l.Ranges()), got, want)
		}
	}
}

func TestParseRefuses(t *testing.T) {
	key := strings.Repeat("ab", 32)
	for name, text := range map[string]string{
		"another version":    "720000",
		"no count":           "71",
		"nothing in it":      "7100",
		"a short key":        "7101abab",
		"a huge count":       "71ffffffffffff7f" + key,
		"a repeated key":     "7102" + key + key,
		"keys out of order":  "7102" + key + strings.Repeat("00", 32),
		"a padded count":     "71800000",
		"a padded gap":       "71008000",
		"no length":          "710001",
		"an unfinished gap":  "710080",
		"beyond any log":     "7100feffffffffff7f",
		"a length that laps": "710001ffffffffffffffffff01",
		"too large":          "7100" + strings.Repeat("00", MaxSize-1),
	} {
		b, _ := hex.DecodeString(text)
		if _, err := Parse(b); err == nil {
			t.Errorf("a list with %s was parsed", name)
		}
	}
	named := New([]Range{One(1), One(5)}, nil)
	for _, other := range [][]byte{nil, named.Marshal()[:3]} {
		if _, err := ParseHashed(named.Hash(), other); err == nil {
			t.Errorf("%x passed for %x", other, named.Marshal())
		}
	}
}

func scattered(count int) []Range {
	random := rand.New(rand.NewPCG(1, 2))
	ranges := make([]Range, count)
	for i := range ranges {
		ranges[i] = One(random.Uint64N(84e6))
	}
	return ranges
}

func TestSize(t *testing.T) {
	for _, count := range []int{1000, 84_000} {
		if size := New(scattered(count), nil).Size(); size > 3*count {
			t.Errorf("%d scattered certificates take %d bytes", count, size)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(New(scattered(70), []mtc.Hash{{1}, {2}}).Marshal())
	f.Add(New([]Range{{0, 9}, {10, mtc.MaxLogSize}}, nil).Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		l, err := Parse(b)
		if err != nil {
			return
		}
		ranges := slices.Collect(l.Ranges())
		if again := New(ranges, l.Keys()); !bytes.Equal(again.Marshal(), b) {
			t.Fatalf("a second encoding of %x", again.Marshal())
		}
		for _, r := range ranges {
			if l.HasIndex(r.Start-1) || !l.HasIndex(r.Start) || !l.HasIndex(r.End-1) || l.HasIndex(r.End) {
				t.Fatalf("wrong about the ends of %v", r)
			}
		}
	})
}

func BenchmarkNew(b *testing.B) {
	ranges := scattered(840_000)
	var l *List
	for b.Loop() {
		l = New(ranges, nil)
	}
	b.ReportMetric(float64(l.Size())/float64(l.Count()), "bytes/certificate")
}

func BenchmarkLookUp(b *testing.B) {
	keys := make([]mtc.Hash, 16_800)
	for i := range keys {
		keys[i] = mtc.LeafHash([]byte{byte(i), byte(i >> 8)})
	}
	l, asked := New(scattered(840_000), keys[:8400]), uint64(0)
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			asked = (asked + 51_914_857) % 84e6
			l.HasIndex(asked)
		}
	})
	b.Run("key", func(b *testing.B) {
		for b.Loop() {
			asked++
			l.HasKey(keys[asked%16_800])
		}
	})
}
