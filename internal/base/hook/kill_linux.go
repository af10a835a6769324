package hook

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// kill ends a process and its descendants, but no server that has detached itself. A process group
// would be simpler, but would keep a hook from asking a question at the terminal.
func kill(p *os.Process) error {
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	// Each is stopped first, so that it starts no other, and its children keep their parent.
	stopped := map[int]bool{p.Pid: true}
	for before := 0; before < len(stopped); {
		before = len(stopped)
		for pid, parent := range parents() {
			if stopped[parent] && !stopped[pid] && syscall.Kill(pid, syscall.SIGSTOP) == nil {
				stopped[pid] = true
			}
		}
	}
	delete(stopped, p.Pid)
	for pid := range stopped {
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have ended.
	}
	return p.Kill()
}

// parents returns that of each process that can be read.
func parents() map[int]int {
	found := map[int]int{}
	files, _ := filepath.Glob("/proc/[0-9]*/stat") // The pattern is good.
	for _, file := range files {
		stat, _ := os.ReadFile(file) // It may have ended.
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 1 {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(file)))
			found[pid], _ = strconv.Atoi(string(fields[1]))
		}
	}
	return found
}
