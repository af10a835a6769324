package desk

import (
	"context"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// gatherTime lets messages share their packets.
	gatherTime = 5 * time.Millisecond
	// timerTick is how late the machine's timers may be.
	timerTick = 100 * time.Millisecond
)

// An admitted is what a desk keeps with a request that the machine has open.
type admitted struct {
	ticket       line.Ticket
	owner        line.Owner
	failed       bool   // its owner's record has that
	refund       func() // may be nil
	finished     bool   // it is under way no longer
	acknowledged bool
	revokes      bool
	lingers      bool // its site gave no answer to a preview
	logged       bool // the log had it already, which outranks any noes
	seats        seats

	withdraw func() // once the slicer has it; only for runMachine
}

// step calls f with the lock, and then acts on the machine's news. Only in a step may the machine be changed.
func (d *Desk) step(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.advance()
	f()
	d.takeNews()
	pace.Wake(d.effectsDue)
}

func (d *Desk) advance() {
	d.machine.Advance(time.Since(d.born))
	d.takeNews()
}

// open gives the machine a request, unless it has it or has no room. It needs a step.
func (d *Desk) open(id request.ID, r *request.Request, a *admitted) bool {
	if known := d.cases[id]; known != nil {
		d.attend(known, a.seats...)
		return false
	}
	if a.lingers && !d.machine.Scout(id, r, 2*d.with.Validator.Timeout()) || !a.lingers && !d.machine.Open(id, r) {
		d.with.Refused(1)
		a.seats.end(errFull())
		return false
	}
	d.cases[id], a.revokes = a, r.Revocation != nil
	d.admitted.Add(time.Now(), 1)
	for _, s := range a.seats {
		s.advance(checked)
	}
	d.takeNews()
	return true
}

// attend has more calls wait for a request. It needs mu.
func (d *Desk) attend(a *admitted, more ...seat) {
	for _, s := range more {
		s.advance(checked)
	}
	if a.seats = append(a.seats, more...); a.acknowledged {
		a.seats.acknowledge(d.machine.Policy.At(d.machine.Batch).Instant)
	}
}

func (d *Desk) takeNews() {
	for _, n := range d.machine.News() {
		switch a := d.cases[n.ID]; n.Event {
		case native.Failing:
			d.noteFailure(a)
			d.finish(a)
			for _, s := range a.seats {
				s.hasNews()
			}
		case native.Passed:
			d.issuing = append(d.issuing, func() { d.issue(a, n) })
		case native.Acknowledged:
			a.acknowledged = true
			d.finish(a)
			d.with.Acknowledged(1)
			d.attend(a)
		default:
			d.end(a, n)
		}
	}
}

func (d *Desk) finish(a *admitted) {
	if !a.finished {
		a.finished = true
		d.finished.Add(time.Now(), 1)
	}
}

func (d *Desk) issue(a *admitted, n native.News) {
	if a.withdraw != nil {
		d.operator.Passed(n.ID, n.Passers)
		return
	}
	a.withdraw = d.operator.Issue(n.Request, n.Passers, func(answer slicer.Answer) {
		if answer.Stage != slicer.Sealed {
			d.step(func() { d.machine.Issued(answer) })
		}
	})
}

func (d *Desk) end(a *admitted, n native.News) {
	delete(d.cases, n.ID)
	d.issuing = append(d.issuing, func() {
		if a.withdraw != nil {
			a.withdraw()
		}
	})
	if n.Event == native.Abandoned && a.refund != nil {
		a.refund()
	}
	if n.Event == native.Outvoted {
		d.finish(a)
	}
	if a.seats.end(nil); n.Event != native.Rejected {
		return
	}
	d.finish(a)
	if d.noteFailure(a); !a.revokes && !a.logged {
		d.day.Rejected(n.ID[:])
	}
}

// Status returns that of a request which is pending or rejected at this door, or else nil. The log outranks it.
func (d *Desk) Status(id request.ID) *api.Status {
	d.mu.Lock()
	here := d.machine.Status(id)
	d.mu.Unlock()
	if here == nil {
		return nil
	}
	s := &api.Status{ID: id, State: api.Pending, Names: here.Names, Revokes: here.Revokes, SoFar: here.SoFar, Detail: here.Detail}
	if here.Rejected {
		s.State = api.Rejected
	}
	for _, v := range here.Verdicts {
		s.Verdicts = append(s.Verdicts, api.NewVerdict(v.Operator, v.Verdict, here.Names))
	}
	return s
}

// Receive takes a packet from another operator. With one call at a time for each, a liar gets one core.
func (d *Desk) Receive(from int, packet []byte) {
	messages, err := native.Parse(d.operator.Newest(), packet)
	if err != nil {
		d.complaints.Do(func() {
			d.with.Logger.Warn("a peer sent a malformed packet about native requests", "operator", from, "error", err)
		})
		return
	}
	messages = slices.DeleteFunc(messages, d.isForged)
	d.step(func() {
		for _, m := range messages {
			d.machine.Receive(from, m)
		}
	})
}

// isForged reports whether a message asks about an ACME revocation with a bad proof. Its verdict is read
// from the proof, which its ID leaves out, and one check answers every door.
func (d *Desk) isForged(m native.Message) bool {
	ask, ok := m.(native.Ask)
	return ok && ask.Request.Method == request.ACME && order.VerifyProof(d.operator.Newest(), ask.Request) != nil
}

// runMachine carries out the machine's effects, and runs its timers.
func (d *Desk) runMachine(ctx context.Context) {
	ticks := time.Tick(timerTick)
	for pace.For(ctx, gatherTime) {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-d.effectsDue:
		}
		packets, jobs, issuing := d.effects()
		for _, issue := range issuing {
			issue()
		}
		for _, p := range packets {
			d.with.Send(p.To, p.Data)
		}
		for _, job := range jobs {
			d.with.Check(job)
		}
	}
}

func (d *Desk) effects() (_ []native.Packet, jobs []validate.Job, issuing []func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.advance()
	ready := d.machine.Ready()
	for _, c := range ready.Checks {
		c.Runner = d.watchCheck(c)
		jobs = append(jobs, d.job(c, c.Door))
	}
	for _, c := range ready.Shared {
		jobs = append(jobs, d.share(c)...)
	}
	for _, c := range ready.Dropped {
		w := c.Runner.(*watch)
		w.drop()
		d.checks.end(w)
	}
	issuing, d.issuing = d.issuing, nil
	return ready.Packets, jobs, issuing
}

// watchCheck needs mu, like the next two.
func (d *Desk) watchCheck(c *native.Check) *watch {
	names := 0
	if c.Request.Method.IsChallenge() {
		names = len(c.Request.Names)
	}
	w := d.watch(c.Door, names)
	w.wanted, w.drop = context.WithCancel(context.Background())
	return w
}

// share has a check wait in its later askers' turns too. Until the validator has it, that takes a job
// for each, since what comes before the validator also goes by door.
func (d *Desk) share(c *native.Check) (jobs []validate.Job) {
	w := c.Runner.(*watch)
	if w.askers.Set(c.Others.With(c.Door)); w.askers.Arrived() || !c.Request.Method.IsChallenge() {
		return nil
	}
	for door := range (c.Others &^ w.submitted).All() {
		w.submitted, jobs = w.submitted.With(door), append(jobs, d.job(c, door))
	}
	return jobs
}

func (d *Desk) job(c *native.Check, door int) validate.Job {
	w := c.Runner.(*watch)
	return validate.Job{
		ID: c.ID, Request: c.Request, Door: door, LastCall: d.lastCall(c.Request), Started: func() { d.started(w) },
		Askers: &w.askers, Wanted: w.wanted,
		Need: func() validate.Need {
			if w.wanted.Err() != nil {
				return validate.Unwanted
			}
			return validate.Urgent
		},
		Done: func(v request.Verdict) {
			account, _ := request.Thumbprint(c.Request.Account) // The operators' revocation has none.
			d.step(func() {
				d.note(c, account, v)
				d.checks.end(w)
				d.machine.Checked(c, v)
			})
		},
	}
}

// lastCall leaves an owner a quarter of a period to hear of a rejection at several doors, before none takes its request.
func (d *Desk) lastCall(r *request.Request) time.Time {
	return time.Now().Add(d.timeLeft(r) - d.machine.Policy.Period/4)
}

// timeLeft returns what remains of a request's lifetime. It needs mu.
func (d *Desk) timeLeft(r *request.Request) time.Duration {
	p := d.machine.Policy
	return p.Close(r.Batch + p.At(r.Batch).Lifetime - 1).Sub(d.with.Now())
}

// note adds this operator's verdict to its owner's record. A lying door can ask in any account's name, so a
// failure counts only if this door has seen the proof. A revocation earns no favour: see revoke.Judge.Sweep.
func (d *Desk) note(c *native.Check, account string, v request.Verdict) {
	switch a := d.cases[c.ID]; {
	case v.Problem == request.ServerInternal, c.Request.Revocation != nil && v.Yes():
	case v.Yes() && a != nil:
		d.record.Note(a.owner, true)
	case v.Yes():
		d.record.Note(line.Owner{Account: account}, true)
	case a != nil:
		d.noteFailure(a)
	}
}

func (d *Desk) noteFailure(a *admitted) {
	if !a.failed {
		a.failed = true
		d.record.Note(a.owner, false)
	}
}

// Facts implements slicedriver.Desk, for all but ACME orders. It gives only the Pass.
func (d *Desk) Facts(_ *policy.Policy, it seal.Item) verdict.Facts {
	d.mu.Lock()
	defer d.mu.Unlock()
	return verdict.Facts{Pass: d.machine.Pass(it.ID)}
}

// Forget is [native.Machine.Forget].
func (d *Desk) Forget(id request.ID) { d.step(func() { d.machine.Forget(id) }) }

// Stamp implements slicedriver.Desk. Only an ACME order keeps an earlier one.
func (d *Desk) Stamp(_ *request.Request, batch uint64) uint64 { return batch }

// Grant implements slicedriver.Desk. A pass has its evidence on disk already, and binds nothing.
func (d *Desk) Grant(seal.Ref, seal.Item, verdict.Order) request.Verdict { return request.Verdict{} }

// Sync implements slicedriver.Desk.
func (d *Desk) Sync() error { return nil }
