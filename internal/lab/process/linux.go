//go:build linux

package process

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tick is the unit of CPU time in /proc.
const tick = 10 * time.Millisecond

// Cores returns the cores that this process may use.
func Cores() []int {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func startBound(cmd *exec.Cmd, cores []int) error {
	if len(cores) > 0 {
		var set unix.CPUSet
		for _, core := range cores {
			set.Set(core)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return fmt.Errorf("choosing cores %v: %w", cores, err)
		}
	}
	// In a group of its own, the child does not get the terminal's Ctrl-C before
	// the lab has decided what to do about it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd.Start()
}

// measure reads /proc. A process that has just ended measures zero.
func measure(pid int) Usage {
	const userTime, systemTime = 11, 12 // fields after the command's name; see proc(5)
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	times := string(stat[strings.LastIndexByte(string(stat), ')')+1:])
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	return Usage{
		CPU:     time.Duration(field(times, userTime)+field(times, systemTime)) * tick,
		PeakRSS: field(peak, 0) << 10,
	}
}

// cpuTime is exact if the process is paused, where /proc counts in ticks.
func cpuTime(pid int) (used time.Duration, ok bool) {
	var t unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|2), &t) // as clock_getcpuclockid(3) makes it
	return time.Duration(t.Nano()), err == nil
}

func field(text string, i int) int64 {
	fields := strings.Fields(text)
	if i >= len(fields) {
		return 0
	}
	n, _ := strconv.ParseInt(fields[i], 10, 64)
	return n
}
