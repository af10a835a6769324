package process

import (
	"os"

	"golang.org/x/sys/unix"
)

// WarmMemory makes the next size bytes that processes take cost them what they would on a real
// machine, until release is called. It takes at most an eighth of the machine's memory.
//
// A virtual machine may hand its free memory back to its host, in blocks of 2 MiB. The first touch
// of such a page takes several times as long, and is charged to whoever touches it. So this touches
// the pages, and frees all but a few in each block. The kernel gives out such remnants first.
func WarmMemory(size int) (release func()) {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // Without it, or the mapping, the memory stays as it is.
	page := os.Getpagesize()
	stride := 64 * page
	size = min(size, int(machine.Totalram/8)*int(machine.Unit)) / stride * stride
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return func() {}
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	for i := 0; i < size; i += page {
		memory[i] = 1
	}
	for i := 0; i < size; i += stride {
		_ = unix.Madvise(memory[i+page:i+stride], unix.MADV_DONTNEED)
	}
	return func() { _ = unix.Munmap(memory) }
}
