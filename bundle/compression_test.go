package bundle_test

import (
	"bytes"
	stdgzip "compress/gzip"
	"fmt"
	"io"
	"testing"

	"github.com/klauspost/compress/gzip"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

type compressor interface {
	io.WriteCloser
	Reset(io.Writer)
}

const sampleEntries = 64 * bundle.Width

func sample(t testing.TB) (bundles []bundle.Bundle, plains [][]byte) {
	p, keys := policytest.New(policy.Policy{}, 7)
	bundles = (&history.Author{Policy: p, Keys: keys}).Next(sampleEntries)
	for _, b := range bundles {
		plain, err := new(bundle.Decoder).Inflate(b.Data)
		if err != nil {
			t.Fatal(err)
		}
		plains = append(plains, plain)
	}
	return bundles, plains
}

// BenchmarkCompression compares the choices for Builder, and the cost of
// checking what each makes.
func BenchmarkCompression(b *testing.B) {
	_, plains := sample(b)
	for level := 1; level <= 9; level++ {
		w, _ := gzip.NewWriterLevel(nil, level)
		benchmarkCompressor(b, fmt.Sprint("level-", level), w, plains)
	}
	benchmarkCompressor(b, "standard", stdgzip.NewWriter(nil), plains)
}

func benchmarkCompressor(b *testing.B, name string, w compressor, plains [][]byte) {
	members := make([]bytes.Buffer, len(plains))
	compress := func() (size int) {
		for i, plain := range plains {
			members[i].Reset()
			w.Reset(&members[i])
			_, _ = w.Write(plain)
			_ = w.Close()
			size += members[i].Len()
		}
		return size
	}
	size := compress()
	perEntry := func(step string, work func()) {
		b.Run(name+"/"+step, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*sampleEntries), "ns/entry")
			b.ReportMetric(float64(size)/sampleEntries, "B/entry")
		})
	}
	perEntry("compress", func() { compress() })
	var d bundle.Decoder
	perEntry("decode", func() {
		for i := range members {
			if _, err := d.Decode(members[i].Bytes()); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestRealisticEntriesAreSmall(t *testing.T) {
	bundles, _ := sample(t)
	size := 0
	for _, b := range bundles {
		size += len(b.Data)
	}
	// Windows, outlines and framing add 0.4 bytes to an entry of a full batch.
	if perEntry := float64(size) / sampleEntries; perEntry > 59.5 {
		t.Errorf("%.2f bytes an entry", perEntry)
	}
}
