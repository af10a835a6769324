package accountstore

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func TestAccountsDoNotCountAsResidentMemory(t *testing.T) {
	s := must(Open(nil, t.TempDir(), nil))
	defer s.Close()
	check(t, errors.Join(s.Commit(made(0, 5000), nil), s.Scrub()))
	if bytes.Contains(must(os.ReadFile("/proc/self/smaps")), []byte(s.path)) {
		t.Error("a file of the store is mapped")
	}
}
