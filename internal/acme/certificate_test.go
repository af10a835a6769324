package acme

import (
	"bytes"
	"encoding/pem"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logstore"
)

func TestPEMIsTheStandardLibrarys(t *testing.T) {
	for size := range 200 {
		der := bytes.Repeat([]byte{0xfb}, size)
		if got := appendPEM(nil, der); !bytes.Equal(got, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})) {
			t.Fatalf("%d bytes give %q", size, got)
		}
	}
}

func BenchmarkPEM(b *testing.B) {
	der := make([]byte, 13_000)
	b.Run("own", func(b *testing.B) {
		for buffer := []byte(nil); b.Loop(); {
			buffer = appendPEM(buffer[:0], der)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
		}
	})
}

func TestADownloadWaitsWhileDamageIsFetchedAgain(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		must(a.Collect(w.ctx, o))
		w.unproved.Store(&logstore.ErrNotYet)
		time.AfterFunc(2*time.Second+time.Millisecond, func() { w.unproved.Store(nil) })
		w.download(a, o.Certificate)
	})
}
