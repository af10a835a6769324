package validate

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/request"
)

// A silent site holds a socket for a whole time-out at every operator that tries it, and a prompt one for a hundredth
// of that. So while such sites hold many, a front door first makes one short visit of its own, a preview. Only a request
// whose site gives no answer to that has to wait for sockets. A preview asks for no real token, and is part of no check.

// A preview is one such visit, in the pool.
type preview struct {
	v    *Validator
	ctx  context.Context
	step Step
	turn *schedule.Turn
	done chan *Result
}

// socketsShort reports whether requests are to have previews: from when sites that linger have half of the sockets,
// until they have under a quarter. Otherwise previews would take about as many as they save.
func (v *Validator) socketsShort() bool {
	sockets := v.prompt.visits.State()
	short := 2*sockets.Lingering > sockets.Slots || 4*sockets.Lingering > sockets.Slots && v.lingering.short.Load()
	v.lingering.short.Store(short)
	return short
}

// lingers reports whether a site gives no answer to a preview.
func (v *Validator) lingers(ctx context.Context, name string, method request.Method, addresses []netip.Addr) bool {
	host := v.hostKey(v.route(addresses))
	if v.CheckName(name) != nil || v.prompt.visits.Paces(host) { // It will have no visit, or its host has answered and wants none.
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*v.linger())
	defer cancel()
	p := &preview{v: v, ctx: ctx, done: make(chan *Result, 1), step: Step{Kind: Visit, Name: name, Method: method, Addresses: addresses, Timeout: v.linger()}}
	v.prompt.visits.Add(p, schedule.Ticket{Target: host, Group: uint8(v.config.Operator), Account: v.domainKey(name), Weight: 1})
	select {
	case r := <-p.done:
		return r.Failure != nil && r.Failure.Cause == challenge.Silent
	case <-ctx.Done(): // It has had no socket in time, which says nothing of its site.
		return false
	}
}

func (p *preview) Priority() schedule.Priority {
	if p.ctx.Err() != nil {
		return schedule.Unwanted
	}
	return schedule.Urgent
}

func (p *preview) Drop() {}

func (p *preview) Start(turn *schedule.Turn) {
	p.turn = turn
	p.v.crew.take(&p.step, p)
}

// Begun implements Caller.
func (p *preview) Begun() { p.turn.Begin() }

// Done implements Caller.
func (p *preview) Done(r *Result) {
	signal := schedule.NoSignal
	if f := r.Failure; f != nil && f.Cause == challenge.Final {
		signal = schedule.Answered
	} else if f != nil && f.Cause == challenge.Throttled {
		p.v.noteRefusal(r.Hops)
	}
	p.turn.End(signal)
	p.done <- r
}

// lingering is a [line.Lingering] that is safe for concurrent use.
type lingering struct {
	short atomic.Bool // what socketsShort last found

	mu sync.Mutex
	line.Lingering
}

// claimSockets reports whether so many names that linger may come.
func (v *Validator) claimSockets(names int) bool {
	sockets := v.Visits()
	v.lingering.mu.Lock()
	defer v.lingering.mu.Unlock()
	return v.lingering.Admit(time.Now(), sockets, names, v.Timeout())
}
