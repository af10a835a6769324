package heap

import (
	"bytes"
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestHeapIsMarkedForHugePagesAndNotTouched(t *testing.T) {
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		t.Skip("this kernel needs no request, or takes none")
	}
	const size = 2 << 30
	AskForHugePages(size)
	mappings, err := os.ReadFile("/proc/self/smaps")
	var marked, touched int
	for _, m := range regexp.MustCompile(`(?ms)^Size: +(\d+) kB.*?^Rss: +(\d+) kB.*?^VmFlags:([^\n]*)`).FindAllSubmatch(mappings, -1) {
		if bytes.Contains(m[3], []byte(" hg")) {
			all, _ := strconv.Atoi(string(m[1]))
			resident, _ := strconv.Atoi(string(m[2]))
			marked, touched = marked+all<<10, touched+resident<<10
		}
	}
	if marked < size || touched > size/2 {
		t.Errorf("%d MiB are marked, and %d of them are in memory; %v", marked>>20, touched>>20, err)
	}
}
