package accountstore

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// resident returns how many bytes of a file count as this process's memory.
func resident(t *testing.T, path string) (bytes int) {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	for _, mapping := range strings.Split(string(maps), path+"\n")[1:] {
		var kB int
		_, rss, _ := strings.Cut(mapping, "Rss:")
		if _, err := fmt.Sscan(rss, &kB); err != nil {
			t.Fatal(err)
		}
		bytes += kB << 10
	}
	return bytes
}

func TestKnownBugEveryAccountCountsAsResidentMemory(t *testing.T) {
	s, err := Open(nil, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const count = 5000
	if err := errors.Join(s.Commit(made(0, count), nil), s.Scrub()); err != nil {
		t.Fatal(err)
	}
	if each := resident(t, s.path) / count; each > 100 {
		err = fmt.Errorf("%d bytes are resident for each", each)
	}
	knownbug.Shows(t, err)
}
