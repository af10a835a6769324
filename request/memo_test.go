package request

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/mtc"
)

func TestMemoKeepsOnlyWhatPassed(t *testing.T) {
	m, checks := new(memo), 0
	a, b := mtc.Hash(sha256.Sum256([]byte("a"))), mtc.Hash(sha256.Sum256([]byte("b")))
	forged := a
	forged[len(forged)-1]++ // it has the same place
	for range 3 {
		for fingerprint, want := range map[mtc.Hash]error{a: nil, b: nil, forged: errors.New("bad")} {
			if err := m.once(fingerprint, func() error { checks++; return want }); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
	}
	if want := 1 + 1 + 3; checks != want {
		t.Errorf("%d checks were made, want %d", checks, want)
	}
}
