package keys_test

import (
	"errors"
	"os"
	"testing"
)

// The copy in the safe was made before the first signature, and so names no log.
// docs/design/threat-model.md states this limit.
func TestAnEarlyCopyOfAKeyCanSignForASecondLog(t *testing.T) {
	f := newKeyFile(t)
	early, err := os.ReadFile(f.path)
	k := f.load()
	if err := errors.Join(err, dedicate(k, f.first, false), sign(k), os.WriteFile(f.path, early, 0o600)); err != nil {
		t.Fatal(err)
	}
	k = f.load()
	if err := errors.Join(dedicate(k, f.second, false), sign(k)); err != nil {
		t.Errorf("the copy cannot be told from a key that was never used, and yet: %v", err)
	}
}
