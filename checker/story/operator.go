package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/calls"
)

// An operator is a process of the lab's, as cluster.json describes it, or one that the story has started in its place.
type operator struct {
	*story
	Number                 int
	URL, Data, Config, Log string
	Directory              string `json:"acme_directory"`
	Command                []string
	PID                    int

	shared  string // where it listens for the consortium's name
	healthy atomic.Bool
}

func (o *operator) origin() string { return strings.TrimSuffix(o.Directory, "/acme/directory") }

// checkHealth asks as the name's DNS does.
func (o *operator) checkHealth() bool {
	l := calls.Line{Type: calls.Health, Started: time.Now()}
	late := time.AfterFunc(2*time.Second, func() { o.healthy.Store(false) })
	defer late.Stop()
	_, _, _ = o.exchange(&l, "https://"+o.name+"/acme/health", o.Number, nil) // With no answer, it has no status.
	o.write(&l)
	o.healthy.Store(l.Status == http.StatusOK)
	return l.Status == http.StatusOK
}

// during records a fault for as long as it takes.
func (o *operator) during(fault string, do func()) {
	l := calls.Line{Type: calls.Fault, Op: fault, Door: o.Number, Started: time.Now()}
	fmt.Printf("%s operator %d: %s\n", l.Started.Format(time.TimeOnly), o.Number, fault)
	do()
	o.write(&l)
}

func (o *operator) signal(sig syscall.Signal) { o.failIf(syscall.Kill(o.PID, sig)) }

func (o *operator) await(what string, done func() bool) {
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			o.failIf(fmt.Errorf("operator %d has not %s in two minutes", o.Number, what))
			return
		}
	}
}

func (o *operator) end(sig syscall.Signal) {
	o.signal(sig)
	o.await("exited", func() bool { return errors.Is(syscall.Kill(o.PID, 0), syscall.ESRCH) })
}

// start runs the operator again, and waits until it takes orders.
func (o *operator) start() {
	o.readTrail()
	o.during(calls.Start, func() {
		log := must(os.OpenFile(o.Log, os.O_WRONLY|os.O_APPEND, 0))
		defer log.Close()
		cmd := exec.Command(o.Command[0], o.Command[1:]...)
		cmd.Stdout, cmd.Stderr = log, log
		if o.failIf(cmd.Start()) {
			return
		}
		o.PID = cmd.Process.Pid
		go cmd.Wait() //nolint:errcheck // An operator that ends by itself fails the calls to it.
		o.await("come back", o.checkHealth)
	})
	o.readTrail()
}

func (o *operator) readTrail() {
	l := calls.Line{Type: calls.Trail, Door: o.Number, Started: time.Now()}
	l.Raw, _ = os.ReadFile(filepath.Join(o.Data, "audit.jsonl")) // A missing trail is an empty one.
	o.write(&l)
}

func (o *operator) run(command ...string) {
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		o.failIf(fmt.Errorf("%v: %w: %s", command, err, out))
	}
}

func (o *operator) restart() {
	o.during(calls.Stop, func() { o.end(syscall.SIGTERM) })
	o.during(calls.Down, o.start)
}

// crash kills the operator, and starts it again after a change to its disk or a wait.
func (o *operator) crash(fault string, meanwhile func()) {
	o.readTrail()
	o.during(fault, func() {
		o.end(syscall.SIGKILL)
		meanwhile()
		o.start()
	})
}

func (o *operator) kill() { o.crash(calls.Kill, func() { time.Sleep(2 * time.Second) }) }

func (o *operator) pause(meanwhile func()) {
	o.during(calls.Pause, func() {
		o.signal(syscall.SIGSTOP)
		meanwhile()
		o.signal(syscall.SIGCONT)
		o.await("come back", o.checkHealth)
	})
}

func (o *operator) hang() { o.pause(func() { time.Sleep(10 * time.Second) }) }

func (o *operator) saveDisk() {
	o.pause(func() {
		time.Sleep(100 * time.Millisecond) // for calls to the kernel that are under way
		o.run("cp", "-a", o.Data, o.Data+".old")
	})
}

func (o *operator) oldDisk() {
	o.crash(calls.OldDisk, func() {
		o.failIf(os.RemoveAll(o.Data))
		o.run("cp", "-a", o.Data+".old", o.Data)
	})
}

func (o *operator) emptyDisk() {
	o.crash(calls.EmptyDisk, func() {
		o.failIf(os.RemoveAll(o.Data))
		o.run(o.Command[0], "init", "--config", o.Config)
	})
}

func (o *operator) halt() {
	o.during(calls.Halt, func() { o.run(o.Command[0], "halt", "--config", o.Config, "--reason", "A drill") })
	o.readTrail()
}

func (o *operator) resume() {
	o.during(calls.Resume, func() { o.run(o.Command[0], "resume", "--config", o.Config) })
	o.readTrail()
}

// starve leaves the operator a twentieth of its time, until done is closed.
func (o *operator) starve(done <-chan struct{}) {
	for {
		o.signal(syscall.SIGSTOP)
		time.Sleep(95 * time.Millisecond)
		o.signal(syscall.SIGCONT)
		select {
		case <-done:
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
}
