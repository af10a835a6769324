// Package fleet runs groups of mirrors against a consortium, as real `lantern
// mirror` processes, and judges them with the real audit.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/wrong"
	"github.com/lantern-trust/lantern/policy"
)

// Options describe a fleet. All are required.
type Options struct {
	Policy     *policy.Policy
	PolicyPath string
	Lantern    string // the binary
	Dir        string // for the mirrors' data and output
	Groups     []scenario.MirrorGroup
	Begin      time.Time // what the groups' times count from
}

// A Fleet is a set of running mirrors, which serve only on loopback.
type Fleet struct {
	Options
	mirrors []*mirror
	liars   []*liar
	clock   *clock
	ports   process.Ports

	alive      context.Context // ends at Close
	stop       context.CancelFunc
	background sync.WaitGroup

	playing context.Context // ends when the mirrors are to be left in peace
	calm    context.CancelFunc
	scripts sync.WaitGroup

	mu       sync.Mutex
	failures []error
	stalls   int // connections that asked and never read
}

// A liar is a wrong mirror, and the honest one that copies from it.
type liar struct {
	fault  scenario.MirrorFault
	url    string
	copier *mirror
}

// Start starts the groups. The caller must Close the fleet.
func Start(o Options) (*Fleet, error) {
	f := &Fleet{Options: o, clock: newClock()}
	f.alive, f.stop = context.WithCancel(context.Background())
	f.playing, f.calm = context.WithCancel(f.alive)
	for _, operator := range o.Policy.Operators {
		f.background.Go(func() { f.clock.watch(f.alive, o.Policy, operator.URL, false) })
	}
	for i, g := range o.Groups {
		for j := range g.Count {
			if err := f.add(g, fmt.Sprintf("%s-%d-%d", g.Kind, i+1, j+1), j); err != nil {
				f.Close()
				return nil, err
			}
		}
	}
	return f, nil
}

func (f *Fleet) add(g scenario.MirrorGroup, name string, index int) error {
	if g.Kind == scenario.MirrorStalled {
		f.scripts.Go(func() { f.stall(g, f.Policy.Operators[index%len(f.Policy.Operators)].URL) })
		return nil
	}
	m, err := f.newMirror(name)
	if err != nil {
		return err
	}
	f.scripts.Go(func() { f.fail(f.play(m, g)) })
	switch g.Kind {
	case scenario.MirrorCurrent:
		f.clock.expect()
		f.background.Go(func() { f.clock.watch(f.alive, f.Policy, m.url(), true) })
	case scenario.MirrorWrong:
		return f.addLiar(m, g.Fault)
	}
	return nil
}

func (f *Fleet) addLiar(behind *mirror, fault scenario.MirrorFault) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: behind.address})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := &http.Server{Handler: wrong.Mirror(f.Policy, fault, proxy), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(f.alive, func() { server.Close() })
	f.background.Go(func() { _ = server.Serve(listener) }) // until it is closed

	l := &liar{fault: fault, url: "http://" + listener.Addr().String()}
	if l.copier, err = f.newMirror(behind.name + "-copier"); err != nil {
		return err
	}
	f.liars = append(f.liars, l)
	return l.copier.start("--source", l.url)
}

func (f *Fleet) fail(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.failures = append(f.failures, err)
	}
}

// Err returns all that has gone wrong so far, crashes included.
func (f *Fleet) Err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	errs := f.failures
	for _, m := range f.mirrors {
		errs = append(errs[:len(errs):len(errs)], m.crash())
	}
	return errors.Join(errs...)
}

// Close kills every mirror, and leaves the files.
func (f *Fleet) Close() {
	f.stop()
	f.scripts.Wait()
	for _, m := range f.mirrors {
		_ = m.kill() // Err tells of crashes
	}
	f.background.Wait()
	f.ports.Close()
}
