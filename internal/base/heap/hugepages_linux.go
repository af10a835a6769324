package heap

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AskForHugePages has the kernel back the first so many bytes of the heap with huge pages, if it
// gives those only on request. A busy operator mostly waits for memory, and much of that wait is for
// the page tables.
//
// The request must come before a page is touched, and Go maps its heap just as it needs it. So this
// makes it map all that now, and then gives it back untouched. The mapping keeps its mark.
func AskForHugePages(size uint64) {
	const piece = 64 << 20
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	defer debug.FreeOSMemory()
	pieces := make([][]byte, size/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // Small pages do as well, only more slowly.
	}
	runtime.KeepAlive(pieces)
}
