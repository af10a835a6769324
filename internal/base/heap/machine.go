package heap

import (
	"fmt"
	"io/fs"
	"path"
	"strings"
)

// machineMemory returns the bytes that Linux lets the process have, given the root of its files. Elsewhere it returns zero.
func machineMemory(root fs.FS) (bytes uint64) {
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name)
		return string(text)
	}
	_, _ = fmt.Sscanf(read("proc/meminfo"), "MemTotal: %d kB", &bytes)
	bytes <<= 10
	_, group, _ := strings.Cut(read("proc/self/cgroup"), "0::")
	for dir := path.Join("/", strings.TrimSpace(group)); ; dir = path.Dir(dir) {
		for _, name := range []string{"memory.max", "memory.high"} {
			var limit uint64
			if _, err := fmt.Sscan(read(path.Join("sys/fs/cgroup", dir, name)), &limit); err == nil { // or it is "max"
				bytes = min(bytes, limit)
			}
		}
		if dir == "/" {
			return bytes
		}
	}
}
