package pace

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultSlack = 50 * time.Microsecond // Linux's
	timerSlack   = time.Millisecond
)

// SlackenTimers lets the kernel end each of the process's sleeps up to a millisecond late, unless whoever
// started it has chosen a slack. The runtime's monitor thread would otherwise wake 10,000 times a second.
//
// That thread starts before any of our code, and only a privileged process may set another thread's slack.
// So this executes the program again, in the same process. Call it from init, which runs on the main thread.
func SlackenTimers() {
	program, err := os.Executable()
	if err != nil || slack() != defaultSlack {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && slack() == timerSlack {
		_ = syscall.Exec(program, os.Args, os.Environ()) // Without it the process only costs more.
	}
}

func slack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // -1 after an error
	return time.Duration(nanoseconds)
}
