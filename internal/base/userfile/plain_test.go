package userfile

import (
	"encoding/pem"
	"strings"
	"testing"
)

func FuzzPlain(f *testing.F) {
	for _, text := range []string{"", "a b\n\nc\n", " a", "a ", "a \nb", "a\n b", "a  \n", "a\r\nb", "\ta", "\ufeffa", "a\xff", "a\u00a0\n"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, want := plain(data), strings.Join(lines(data), "\n"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

// The size is that of a standalone certificate.
func BenchmarkCertificate(b *testing.B) {
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: make([]byte, 12_500)})
	for b.Loop() {
		if _, err := Certificate(text); err != nil {
			b.Fatal(err)
		}
	}
}
