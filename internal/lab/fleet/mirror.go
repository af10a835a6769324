package fleet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// A mirror is one `lantern mirror`, through all the lives of its process.
type mirror struct {
	name, address, dir string
	command            []string

	mu      sync.Mutex
	process *process.Process // nil while the lab keeps it down
	past    process.Usage
	lives   int
}

func (f *Fleet) newMirror(name string) (*mirror, error) {
	address, err := f.ports.Reserve()
	if err != nil {
		return nil, err
	}
	m := &mirror{name: name, address: address, dir: filepath.Join(f.Dir, name)}
	m.command = []string{f.Lantern, "mirror", "--policy", f.PolicyPath, "--data", filepath.Join(m.dir, "data"), "--listen", address}
	f.mirrors = append(f.mirrors, m)
	return m, os.MkdirAll(m.dir, 0o755)
}

func (m *mirror) url() string { return "http://" + m.address }

func (m *mirror) start(args ...string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	output, err := os.OpenFile(filepath.Join(m.dir, "output.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	cmd := exec.Command(m.command[0], m.command[1:]...)
	cmd.Args, cmd.Stdout, cmd.Stderr = append(cmd.Args, args...), output, output
	m.process, err = process.Start(cmd, nil)
	m.lives++
	return err
}

// kill ends the process, and reports whether it had ended by itself.
func (m *mirror) kill() error {
	err := m.crash()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil {
		m.past = m.past.Then(m.process.Usage())
		m.process.Kill()
		m.process = nil
	}
	return err
}

func (m *mirror) crash() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil && !m.process.Running() {
		return fmt.Errorf("mirror %s ended by itself (%w): see output.log in %s", m.name, m.process.Wait(), m.dir)
	}
	return nil
}

func (m *mirror) usage() (used process.Usage, lives int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process == nil {
		return m.past, m.lives
	}
	return m.past.Then(m.process.Usage()), m.lives
}

// play gives a mirror the life of its kind, and leaves it running.
func (f *Fleet) play(m *mirror, g scenario.MirrorGroup) error {
	at := f.Begin.Add(g.At.Duration)
	if g.Kind == scenario.MirrorEmpty && !pace.Until(f.playing, at) {
		f.fail(fmt.Errorf("the run ended before mirror %s was to start", m.name))
	}
	if err := m.start(); err != nil {
		return err
	}
	switch g.Kind {
	case scenario.MirrorBehind:
		pace.Until(f.playing, at)
		f.fail(m.kill())
		if !pace.For(f.playing, g.For.Duration) {
			f.fail(fmt.Errorf("the run ended before mirror %s was to return", m.name))
		}
		return m.start()
	case scenario.MirrorSlow:
		const slice = 20 * time.Millisecond
		for pace.For(f.playing, slice) {
			resume := m.process.Pause()
			pace.For(f.playing, 9*slice)
			resume()
		}
	case scenario.MirrorCrashing:
		for pace.For(f.playing, rand.N(2*g.For.Duration)) {
			f.fail(m.kill())
			if err := m.start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// stall asks an operator for one batch after another, new and old, and reads
// none of them. It holds each connection until the operator must have given up.
func (f *Fleet) stall(g scenario.MirrorGroup, operator string) {
	const hold = 40 * time.Second
	for pace.Until(f.playing, f.Begin.Add(g.At.Duration)) {
		published := f.clock.published()
		if published == 0 {
			pace.For(f.playing, time.Second/10)
			continue
		}
		n := published - 1
		if rand.N(4) > 0 {
			n = rand.N(published)
		}
		conn, err := askAndStall(operator + api.BundlesPath(n))
		if err != nil {
			pace.For(f.playing, time.Second) // it may be down
			continue
		}
		f.mu.Lock()
		f.stalls++
		f.mu.Unlock()
		pace.For(f.playing, hold/2+rand.N(hold))
		conn.Close()
	}
}

func askAndStall(url string) (net.Conn, error) {
	req, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	conn, err := net.DialTimeout("tcp", req.URL.Host, 5*time.Second)
	if err != nil {
		return nil, err
	}
	if err := req.Write(conn); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
