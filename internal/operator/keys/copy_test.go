package keys_test

import (
	"errors"
	"os"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// The copy in the safe was made before the first signature, and so names no log.
func TestAnEarlyCopyOfAKeySignsForNoSecondLog(t *testing.T) {
	f := newKeyFile(t)
	early, err := os.ReadFile(f.path)
	k := f.load()
	if err := errors.Join(err, dedicate(k, f.first, false), sign(k), os.WriteFile(f.path, early, 0o600)); err != nil {
		t.Fatal(err)
	}
	var failure error
	if k = f.load(); dedicate(k, f.second, false) == nil && sign(k) == nil {
		failure = errors.New("one key has signed for two logs")
	}
	knownbug.Shows(t, failure)
}
