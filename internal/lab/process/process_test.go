//go:build linux

package process

import (
	"bufio"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func start(t *testing.T, cmd *exec.Cmd, cores []int) *Process {
	t.Helper()
	p, err := Start(cmd, cores)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func status(pid int) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return string(text)
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestChildIsPinnedPausedAndMeasured(t *testing.T) {
	core := Cores()[0]
	p := start(t, exec.Command("/bin/sh", "-c", "while :; do :; done"), []int{core})
	if want := fmt.Sprintf("Cpus_allowed_list:\t%d\n", core); !strings.Contains(status(p.PID()), want) {
		t.Errorf("the child's status lacks %q", want)
	}
	eventually(t, "it has used CPU and memory", func() bool { return p.Usage().CPU > 0 && p.Usage().PeakRSS > 0 })

	stopped := func() bool { return strings.Contains(status(p.PID()), "(stopped)") }
	resume := p.Pause()
	p.Stutter(0.5) // must not end the longer pause
	p.Ration(0.5)
	eventually(t, "it stands still", stopped)
	if used, ok := cpuTime(p.PID()); !ok || used == 0 {
		t.Errorf("its CPU clock reads %v, %t", used, ok)
	}
	resume()
	eventually(t, "it runs again", func() bool { return !stopped() })

	p.Kill()
	if u := p.Usage(); u.CPU == 0 || u.PeakRSS == 0 {
		t.Errorf("usage after its end is %+v", u)
	}
}

func TestChildDiesWithParent(t *testing.T) {
	if os.Getenv("BE_PARENT") != "" {
		child := start(t, exec.Command("/bin/sleep", "600"), nil)
		fmt.Println(child.PID())
		<-child.Done()
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run=^TestChildDiesWithParent$")
	cmd.Env = append(os.Environ(), "BE_PARENT=1")
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	parent := start(t, cmd, nil)
	var child int
	if _, err := fmt.Fscan(bufio.NewReader(stdout), &child); err != nil {
		t.Fatal(err)
	}
	parent.Kill()
	eventually(t, "the orphan is dead", func() bool {
		s := status(child)
		return s == "" || strings.Contains(s, "(zombie)")
	})
}

func TestReservedPortIsFreeAndExclusive(t *testing.T) {
	var ours, theirs Ports
	defer ours.Close()
	address, err := ours.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	if theirs.lock(net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address))) == nil {
		t.Errorf("%s was reserved twice", address)
	}
	ln, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	ln.Close()
}
