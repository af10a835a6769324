package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
)

// headStart is how long a web root, which may be on a mount that hangs, is written before the next is too.
const headStart = time.Second

// A lane is the solvers that are called one at a time. No lane waits for another,
// except that hooks share a floor. The zero lane's, which answer over HTTP, may overlap.
type lane struct {
	hook   string // a DNSHook's program
	beside int    // how many more of its calls may run beside one
	custom bool   // the caller's own solvers, which may share anything
}

// join returns the context for the calls of a group in the lane, which ends with leave.
func (l lane) join(ctx context.Context) (_ context.Context, leave func()) {
	if l.hook == "" || l.beside > 0 {
		return ctx, func() {}
	}
	return asProgram(ctx, l.hook)
}

// programs has the file of each hook that was given a lane of its own.
type programs map[string]os.FileInfo

// first returns the path under which a program was first seen. Links make many paths for one.
func (seen programs) first(program string) string {
	path, err := exec.LookPath(program)
	if err != nil {
		return program // running it says why
	}
	file, _ := os.Stat(path) // nil is the same as no file
	for name, other := range seen {
		if os.SameFile(file, other) {
			return name
		}
	}
	seen[program] = file
	return program
}

// byValue returns one of this package's solvers as the rest of it expects them.
func byValue(solver Solver) Solver {
	switch solver := solver.(type) {
	case *DNSHook:
		return *solver
	case *WebRoot:
		return *solver
	}
	return solver
}

func (seen programs) laneOf(solver Solver) lane {
	switch solver := byValue(solver).(type) {
	case WebRoot, *Standalone:
		return lane{}
	case DNSHook:
		return lane{hook: seen.first(solver.Program), beside: max(solver.Parallel-1, 0)}
	}
	return lane{custom: true}
}

func split[T any, K comparable](group []T, key func(T) K) map[K][]T {
	parts := make(map[K][]T)
	for _, a := range group {
		parts[key(a)] = append(parts[key(a)], a)
	}
	return parts
}

func (a *attempt) lane() lane { return a.inLane }

// delay returns how long the responses need to reach the world, once they are up.
func (a *attempt) delay() time.Duration {
	hook, _ := a.Solver.(DNSHook)
	return hook.Propagation
}

// begin puts the responses of a group of one lane up, and sends the requests in
// parts as they get ready, so that none grows old behind a slow solver.
func (p *pursuit) begin(ctx context.Context, group []*attempt) {
	if group[0].lane().hook != "" { // or the names for which it hangs would come first at every run
		rand.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	}
	p.findTaken(ctx, group)
	ctx, leave := group[0].lane().join(ctx)
	ready := make(chan *attempt, len(group))
	p.running.Go(func() {
		for first := range ready {
			for delay, part := range split(p.gather(first, ready), (*attempt).delay) {
				p.running.Go(func() { p.dispatch(ctx, part, delay) })
			}
		}
	})
	prepare := func(a *attempt) (ok bool) {
		// With a receipt the responses have been up, and the certificate may be waiting.
		if a.unpresented = p.present(ctx, a); a.unpresented != nil && a.Receipt == nil {
			a.result, a.unpresented = Outcome{Err: a.unpresented}, nil
			return false
		}
		ready <- a
		return true
	}
	failed := make([]*attempt, len(group))
	var preparing errgroup.Group
	if l := group[0].lane(); l != (lane{}) {
		preparing.SetLimit(1 + l.beside)
	}
	for i, a := range group {
		if a.lane() != (lane{}) {
			preparing.Go(func() error {
				if !prepare(a) {
					failed[i] = a
				}
				return nil
			})
			continue
		}
		own, over := context.WithTimeout(context.WithoutCancel(ctx), headStart)
		preparing.Go(func() error {
			defer over()
			if !prepare(a) {
				p.end(ctx, []*attempt{a})
			}
			return nil
		})
		<-own.Done()
	}
	_ = preparing.Wait()
	leave()
	close(ready)
	p.end(ctx, slices.DeleteFunc(failed, func(a *attempt) bool { return a == nil }))
}

// gather returns first, with those that are ready within a tick of it.
func (p *pursuit) gather(first *attempt, ready <-chan *attempt) []*attempt {
	part, enough := []*attempt{first}, time.After(p.policy.Tick())
	for {
		select {
		case a, more := <-ready:
			if !more {
				return part
			}
			part = append(part, a)
		case <-enough:
			return part
		}
	}
}

func (p *pursuit) present(ctx context.Context, a *attempt) (err error) {
	if a.Solver.Method() != a.Request.Method {
		return fmt.Errorf("the request is for %v, but the solver answers %v", a.Request.Method, a.Solver.Method())
	}
	defer p.enter(a)()
	if err := pace.Why(ctx); err != nil {
		return err
	}
	if old := a.Abandoned; old != nil && old.Method == a.Request.Method {
		if a.challenges, a.leftUp = Challenges(p.policy, old); a.leftUp == nil {
			a.leftUp = a.Solver.Remove(ctx, a.challenges)
		}
		a.Abandoned = nil
	}
	if a.challenges, err = Challenges(p.policy, a.Request); err != nil {
		return err
	}
	if p.wouldBeLate(a) {
		_ = a.Solver.Remove(ctx, a.challenges) // they are up only if an earlier run was cut off
		if err := p.replace(a, a.Request.Key, api.ErrExpired); err != nil {
			return err
		}
		if a.challenges, err = Challenges(p.policy, a.Request); err != nil {
			return err
		}
	}
	if hook, ok := a.Solver.(DNSHook); ok { // one wait serves all that are sent together
		hook.Propagation = 0
		return hook.Present(ctx, a.challenges)
	}
	return a.Solver.Present(ctx, a.challenges)
}

// wouldBeLate reports whether a request is best replaced before its responses go up.
func (p *pursuit) wouldBeLate(a *attempt) bool {
	now := p.Now()
	sent := now.Add(a.delay() + p.policy.Period/4) // at the latest, unless the solver is very slow
	return a.Receipt == nil && !a.taken && a.Account != nil && a.Request.Batch < p.policy.OpenBatch(now) &&
		a.Request.Expired(p.Policy(), p.policy.OpenBatch(sent))
}

// remove takes an attempt's responses down.
func (p *pursuit) remove(ctx context.Context, a *attempt) error {
	defer p.enter(a)()
	return errors.Join(a.leftUp, a.Solver.Remove(ctx, a.challenges))
}

// enter waits for an attempt's turn in its lane.
func (p *pursuit) enter(a *attempt) (leave func()) {
	if a.lane() == (lane{}) {
		return func() {}
	}
	turn := p.turns[a.lane()]
	turn <- struct{}{}
	return func() { <-turn }
}

// dispatch sends those of a group that have no receipt, and awaits the others.
func (p *pursuit) dispatch(ctx context.Context, group []*attempt, delay time.Duration) {
	held := split(group, func(a *attempt) bool { return a.Receipt != nil })
	p.running.Go(func() { p.await(ctx, held[true]) })
	unsent := held[false]
	if len(unsent) == 0 {
		return
	}
	pace.For(ctx, delay)
	acks := make([]Ack, len(unsent))
	for i, a := range unsent {
		acks[i].Checked = a.taken
	}
	p.submit(ctx, unsent[0].Operator, requestsOf(unsent), acks, func(indices []int) {
		p.running.Go(func() { p.acknowledge(ctx, pick(unsent, indices), pick(acks, indices)) })
	})
}
