package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/faulty"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/volatile"
)

// stopGrace is how long a clean stop may take, with the orders that it finishes first.
const stopGrace = time.Minute

// A Node is an operator, a worker or a mirror, through all the lives of its process. It
// is safe for concurrent use.
type Node struct {
	Name    string   `json:"name"`
	Number  int      `json:"number,omitempty"` // of an operator, or of a worker's
	Worker  int      `json:"worker,omitempty"` // counts from 1 for each operator
	URL     string   `json:"url"`
	ACME    string   `json:"acme_directory,omitempty"`
	Admin   string   `json:"admin_url,omitempty"`
	Data    string   `json:"data,omitempty"`
	Config  string   `json:"config,omitempty"`
	Log     string   `json:"log"`
	Command []string `json:"command"`

	cluster  *Cluster
	at       place
	local    bool     // it runs on this machine
	cores    []int    // none: all
	env      []string // beside the lab's own
	resolver *Node    // of an operator that has a real one

	// cutting is held from a power cut until the disk is as that leaves it.
	cutting sync.Mutex
	// restarting is held while an event restarts an operator, or some of its workers.
	restarting sync.Mutex

	mu       sync.Mutex
	life     *life         // the latest; nil before the first
	past     process.Usage // of the lives before it
	socket   *os.File      // the public one, while the lab keeps it
	settings *faulty.Settings
	// reached has, for each of settings.Breakpoints, where to send Number.
	reached map[faulty.Breakpoint]chan int
}

// A life is one process of a node.
type life struct {
	*process.Process
	control *json.Encoder
	doomed  bool            // the lab has ended it or is about to; guarded by Node.mu
	over    chan struct{}   // closed once its end has been dealt with
	synced  *volatile.Image // if it ended in a power cut; set before over is closed
}

// Start starts the node's process, unless it is running.
func (n *Node) Start() error {
	n.cutting.Lock()
	defer n.cutting.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life != nil && n.life.Running() {
		return nil
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	notices, stdout := io.Pipe()
	command := n.Command
	if files := n.cluster.options.Consortium.OpenFiles; files > 0 && n.Number > 0 {
		command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, command...)
	}
	cmd, err := n.lendSocket(exec.Command(command[0], command[1:]...))
	if err != nil {
		return errors.Join(err, log.Close())
	}
	cmd.Env = append(os.Environ(), n.env...)
	cmd.Stdout, cmd.Stderr = log, log
	if n.settings != nil {
		// Hiding the file makes exec use a pipe, which a full disk does not silence.
		cmd.Stdout, cmd.Stderr = stdout, struct{ io.Writer }{log}
	}
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return errors.Join(err, log.Close())
	}
	p, err := process.Start(cmd, n.cores)
	if err != nil {
		return errors.Join(err, log.Close())
	}
	go func() {
		<-p.Done()
		log.Close()
		stdout.Close()
	}()
	if n.life != nil {
		n.past = n.past.Then(n.life.Usage())
	}
	n.life = &life{Process: p, control: json.NewEncoder(stdin), over: make(chan struct{})}
	go n.watch(n.life, notices)
	n.sendSettings()
	return nil
}

// watch passes on what a process has to say, and then how it ended.
func (n *Node) watch(l *life, notices *io.PipeReader) {
	defer close(l.over)
	for decoder := json.NewDecoder(notices); ; {
		var notice faulty.Notice
		if decoder.Decode(&notice) != nil {
			break
		}
		l.synced = cmp.Or(notice.Synced, l.synced)
		n.heed(notice)
	}
	notices.Close()
	err := l.Wait()
	n.mu.Lock()
	doomed := l.doomed
	n.mu.Unlock()
	if !doomed {
		n.cluster.report(Fault{Operator: n.Number, Worker: n.Worker, Action: crashAction, Detail: n.failure(fmt.Sprintf("ended by itself (%v)", err)).Error()})
	}
}

func (n *Node) heed(notice faulty.Notice) {
	for lie, count := range notice.Told {
		n.cluster.report(Fault{Operator: n.Number, Action: lieAction, Detail: string(lie), Count: count})
	}
	if notice.Led != nil {
		n.cluster.report(Fault{Operator: n.Number, Action: leadAction, Batch: notice.Led})
	}
	if d := notice.Decided; d != nil {
		n.cluster.report(Fault{Operator: n.Number, Action: decideAction, Batch: &d.Batch, Detail: d.Window.String()})
	}
	if notice.Reached != nil {
		n.cluster.report(Fault{Operator: n.Number, Action: stepAction, Batch: &notice.Reached.Batch, Detail: string(notice.At)})
		n.mu.Lock()
		defer n.mu.Unlock()
		select {
		case n.reached[*notice.Reached] <- n.Number:
		default:
		}
	}
}

// adjust changes what is wrong with a faulty operator, now and in later lives.
func (n *Node) adjust(change func(*faulty.Settings)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(n.settings)
	n.sendSettings()
}

func (n *Node) sendSettings() {
	if n.settings != nil && n.life != nil {
		_ = n.life.control.Encode(n.settings) // If it is dead, its next life gets them.
	}
}

// current returns the node's latest life, or nil.
func (n *Node) current() *life {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.life
}

// end ends the node's latest life, if any, in the given way.
func (n *Node) end(way func(*life) error) error {
	n.mu.Lock()
	l := n.life
	if l != nil && l.Running() {
		l.doomed = true
	}
	n.mu.Unlock()
	if l == nil {
		return nil
	}
	err := way(l)
	<-l.over
	if err != nil {
		return n.failure(fmt.Sprintf("did not stop cleanly (%v)", err))
	}
	return nil
}

// Kill ends the node's process with SIGKILL.
func (n *Node) Kill() {
	n.dropSocket()
	_ = n.end(func(l *life) error { // Only the way can fail.
		l.Kill()
		return nil
	})
}

// Stop ends the node's process with SIGTERM. It is an error if that is not clean.
func (n *Node) Stop() error {
	n.dropSocket()
	return n.stop()
}

func (n *Node) stop() error {
	return n.end(func(l *life) error { return l.Stop(stopGrace) })
}

// cutPower has a faulty operator die, and takes back what it had not synced.
func (n *Node) cutPower(keepMetadata bool) error {
	n.cutting.Lock()
	defer n.cutting.Unlock()
	l := n.current()
	if l == nil || !l.Running() {
		return nil
	}
	n.dropSocket()
	err := n.end(func(l *life) error {
		l.Usage()
		n.mu.Lock()
		_ = l.control.Encode(faulty.Settings{PowerCut: true}) // It may be dead already.
		n.mu.Unlock()
		select {
		case <-l.Done():
			return nil
		case <-time.After(stopGrace):
			l.Kill()
			return errors.New("it ignored a power cut; was it paused?")
		}
	})
	if err != nil || l.synced == nil {
		return err
	}
	// Earlier releases, which the upgrade drills run, keep their accounts in bbolt.
	loss, err := l.synced.Restore(volatile.Outage{KeepMetadata: keepMetadata, SelfSynced: []string{filepath.Join("acme", "accounts.db")}})
	n.cluster.report(Fault{Operator: n.Number, Action: lossAction, Detail: loss.String()})
	return err
}

// PID returns the ID of the node's process, or 0 if it is not running.
func (n *Node) PID() int {
	if l := n.current(); l != nil && l.Running() {
		return l.PID()
	}
	return 0
}

// Usage returns what the node has consumed in all its lives.
func (n *Node) Usage() process.Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life == nil {
		return process.Usage{}
	}
	usage := n.past.Then(n.life.Usage())
	if n.Worker > 0 {
		usage = process.Usage{WorkerCPU: usage.CPU, WorkerPeakRSS: usage.PeakRSS}
	}
	if n.resolver != nil {
		usage.ResolverCPU = n.resolver.Usage().CPU
	}
	return usage
}

// LogTail returns the last lines of the node's output.
func (n *Node) LogTail(lines int) string {
	text, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

func (n *Node) failure(what string) error {
	return fmt.Errorf("%s %s; the end of %s:\n%s", n.Name, what, n.Log, n.LogTail(15))
}
