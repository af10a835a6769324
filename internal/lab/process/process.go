// Package process runs the lab's child processes: it confines them to cores,
// pauses and slows them, and measures them. On Linux they die with the lab;
// elsewhere they are not pinned, and are measured only once they have ended.
package process

import (
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// slice is how long a slowed process runs at a time.
const slice = 5 * time.Millisecond

// Usage is what a process has consumed.
type Usage struct {
	CPU     time.Duration `json:"cpu_ns"`
	PeakRSS int64         `json:"peak_rss_bytes"`
	// ResolverCPU is that of an operator's resolver, if it is a process of its own.
	ResolverCPU time.Duration `json:"resolver_cpu_ns,omitempty"`
	// WorkerCPU is that of all its workers, and WorkerPeakRSS that of the largest.
	WorkerCPU     time.Duration `json:"worker_cpu_ns,omitempty"`
	WorkerPeakRSS int64         `json:"worker_peak_rss_bytes,omitempty"`
	// Disk is the bytes in each of an operator's stores.
	Disk map[string]int64 `json:"disk_bytes,omitempty"`
}

// Then returns the usage of two processes that ran one after the other.
func (u Usage) Then(next Usage) Usage {
	if next.Disk != nil {
		u.Disk = next.Disk
	}
	return Usage{
		Disk: u.Disk, CPU: u.CPU + next.CPU, PeakRSS: max(u.PeakRSS, next.PeakRSS), ResolverCPU: u.ResolverCPU + next.ResolverCPU,
		WorkerCPU: u.WorkerCPU + next.WorkerCPU, WorkerPeakRSS: max(u.WorkerPeakRSS, next.WorkerPeakRSS),
	}
}

// A Process is a started child. It is safe for concurrent use, and every
// method may be called after it has ended.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error // of Wait; set before done is closed

	mu     sync.Mutex
	pauses int
	usage  Usage // the last reading
	ration ration
}

// Start starts cmd on the given cores, or on all if there are none.
func Start(cmd *exec.Cmd, cores []int) (*Process, error) {
	p := &Process{cmd: cmd, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits this thread's cores, and is killed when this thread
		// ends. So the thread is kept for it, and is discarded afterwards.
		runtime.LockOSThread()
		err := startBound(cmd, cores)
		started <- err
		if err == nil {
			p.wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", cmd.Path, err)
	}
	return p, nil
}

func (p *Process) wait() {
	p.err = p.cmd.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	// The kernel's own figure for peak memory is of no use here: it starts at
	// the size of the parent.
	p.usage.CPU = p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	close(p.done)
}

// PID returns the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running reports whether the process has yet to end.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Wait waits for the process to end, and returns how it did.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Usage returns what the process has consumed so far.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.Running() {
		now := measure(p.PID())
		p.usage = Usage{CPU: max(p.usage.CPU, now.CPU), PeakRSS: max(p.usage.PeakRSS, now.PeakRSS)}
	}
	return p.usage
}

// Kill sends SIGKILL, and waits for the process to end.
func (p *Process) Kill() {
	p.Usage()
	p.signal(syscall.SIGKILL)
	<-p.done
}

// Stop sends SIGTERM and waits. It is an error if the process exits with a
// failure, or has to be killed after the grace period.
func (p *Process) Stop(grace time.Duration) error {
	if !p.Running() {
		return nil
	}
	p.Usage()
	p.signal(syscall.SIGTERM)
	p.signal(syscall.SIGCONT)
	select {
	case <-p.done:
		return p.err
	case <-time.After(grace):
		p.Kill()
		return fmt.Errorf("still running %v after SIGTERM", grace)
	}
}

// Pause freezes the process until every pause has been resumed.
func (p *Process) Pause() (resume func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pauses++
	p.signal(syscall.SIGSTOP)
	return sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.pauses--; p.pauses == 0 {
			p.signal(syscall.SIGCONT)
		}
	})
}

// Stutter pauses the process, and then lets it run for a short slice of time.
// Called in a loop, it leaves it a share of the CPU, however many cores it has.
func (p *Process) Stutter(share float64) {
	resume := p.Pause()
	time.Sleep(rest(share))
	resume()
	time.Sleep(slice)
}

// rest is the pause between two slices.
func rest(share float64) time.Duration { return time.Duration(float64(slice) * (1 - share) / share) }

// signal can fail only when the process has ended, which leaves nothing to do.
func (p *Process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }
