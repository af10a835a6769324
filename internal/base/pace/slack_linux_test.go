package pace

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/lab/machine"
)

const showSlack = "PACE_SHOW_SLACK"

// The child prints the slack that it started with, which the runtime's threads have, and its process ID.
func init() {
	if os.Getenv(showSlack) != "" {
		atStart := slack()
		SlackenTimers()
		fmt.Print(atStart, " ", os.Getpid())
		os.Exit(0)
	}
}

func TestProgramStartsAgainWithSlackUnlessOneWasChosen(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its slack with it.
	for given, want := range map[time.Duration]time.Duration{defaultSlack: timerSlack, time.Microsecond: time.Microsecond} {
		if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(given), 0, 0, 0); err != nil {
			machine.Lacks(t, "to set a timer's slack: %v", err)
		}
		child := exec.Command(os.Args[0])
		child.Env = append(os.Environ(), showSlack+"=1")
		if out, err := child.Output(); err != nil || string(out) != fmt.Sprint(want, " ", child.Process.Pid) {
			t.Errorf("given %v, the child printed %q, %v; want %v and its process ID", given, out, err, want)
		}
	}
}
