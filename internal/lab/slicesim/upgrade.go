package slicesim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/request"
)

// Each run begins with the real machine of package pledge. One whose log has batches of format 2 is an
// upgrade: issuance may have paused for some periods, and the earlier release has left requests that it held.

// pledgeEvery is how often an operator that has not begun repeats its statement.
const pledgeEvery = 500 * time.Millisecond

// A pledger is a process from its start until it knows slice 0.
type pledger struct {
	*process
	machine *pledge.Machine
	said    string
}

func (p *process) startPledging() {
	r := p.run
	c := pledge.Config{Self: p.number, Keys: keyring{r.verifier, p}, Kept: p.statement}
	if r.prevoted.Has(p.number) {
		c.Past.Prevoted = r.firstBatch + 1
	}
	p.pledger = &pledger{process: p, machine: pledge.New(c, p.given(), pledge.After(r.start.Window()))}
	p.pledger.repeat()
}

func (g *pledger) repeat() {
	if g.pledger != g {
		return
	}
	g.said = ""
	g.run.after(pledgeEvery, g.repeat)
	g.step()
}

func (g *pledger) step() {
	r := g.run
	step, _ := g.machine.Advance() // A simulated key cannot fail.
	if step.Keep != nil {
		g.statement, r.marked = *step.Keep, r.marked.With(g.number)
	}
	if said := string(step.Say.Marshal()); said != g.said {
		g.said = said
		for to := range r.everyone.All() {
			g.state(to, step.Say)
		}
	}
	if !step.Say.Begun {
		return
	}
	if g.honest() && (step.Say.Point != pledge.After(r.start.Window()) || (r.marked|r.liars).Len() < r.policy.Quorum) {
		r.violate("upgrade", "operator %d begins at batch %d, and only %v have given up the earlier release", g.number, step.Say.Batch, r.marked)
	}
	g.statement, g.pledger = step.Say, nil
	g.start()
}

// state sends a statement. A liar tells its targets that slices have begun elsewhere.
func (p *process) state(to int, s pledge.Statement) {
	if p.liar != nil && p.liar.Targets.Has(to) {
		s = pledge.Statement{Point: pledge.Point{Batch: s.Batch + 1}, Begun: true}
	}
	p.run.transmit(p, to, message.Join(pledgeKind, s.Marshal()))
}

func (p *process) receivePledge(from int, body []byte) {
	switch s, err := pledge.Parse(body); {
	case err != nil:
		p.run.violate("bad message", "from operator %d: %v", from, err)
	case p.pledger != nil:
		p.pledger.machine.Receive(from, s)
		p.pledger.step()
	case p.life != nil && !s.Begun:
		p.state(from, p.statement)
	}
}

// planUpgrade has every operator pack each held request, as it is bound to.
func (r *run) planUpgrade() {
	if r.firstBatch == 0 {
		return
	}
	r.prevoted = r.subset() &^ r.healed
	for range r.IntN(6) {
		q := r.newRequest(pick(r, request.HTTP01, request.ACME), r.anyKey())
		q.Batch = r.Uint64N(r.firstBatch + 1)
		s := r.addSite(q)
		s.held = true
		r.drawSite(s)
		for door := range r.policy.Members().All() {
			r.take(s, door)
		}
	}
}

// heldStamp returns the stamp of held requests in a batch: the first batch of slices that granted
// anything or closed on time, or else that one.
func (r *run) heldStamp(batch uint64) uint64 {
	for _, s := range r.slices {
		late := s.Change.Time.Sub(r.policy.Close(s.head.Batch))
		if len(s.Change.Records) > 0 || s.head.Closes() && late < min(time.Minute, r.policy.Period/2) {
			return min(batch, s.head.Batch)
		}
	}
	return batch
}

func (r *run) wasHeld(id request.ID, batch uint64) (stamp uint64, held bool) {
	if s := r.byID[id]; s == nil || !s.held {
		return 0, false
	}
	return r.heldStamp(batch), true
}

// since returns the batch from which a request's time counts.
func (r *run) since(s *site) uint64 {
	if s.held {
		return r.heldStamp(r.open)
	}
	return s.Batch
}

// A debt has the first batch of slices wait for every held request, however hopeless, and anew after each restart.
type debt struct {
	*process
	waited time.Duration
}

func (p *process) owing() slicer.Debt {
	if p.run.firstBatch == 0 {
		return nil
	}
	return &debt{process: p}
}

func (d *debt) Any() bool {
	return slices.ContainsFunc(d.run.sites, func(s *site) bool { return s.held && len(s.entries) == 0 })
}

// Has lets a request go once the process has stored its first entry.
func (d *debt) Has(id request.ID) bool {
	s := d.run.byID[id]
	return s != nil && s.held && (len(s.entries) == 0 || d.life == nil || s.entries[0].slice > d.life.summary.Stored)
}

func (d *debt) Waited(more time.Duration) time.Duration {
	d.waited += more
	return d.waited
}

// slowdown is that of endorsements' dates, which are in milliseconds, in a first batch that is overdue.
const slowdown = 10_000

type examination struct {
	parcel seal.Ref
	slice  uint64
}

func (l *life) noteExamined(t *slicer.Examine) {
	for _, c := range t.Parcels {
		if l.run.firstBatch > 0 && c.Batch == l.run.firstBatch {
			l.examined[examination{c.Ref, t.Slice}] = seal.Rounded(t.Clock)
		}
	}
}

// givenAt returns what the process's clock said when it judged the parcel of its endorsement.
func (l *life) givenAt(e *seal.Endorsement) time.Time {
	if at, ok := l.examined[examination{e.Parcel, e.Slice}]; ok {
		return at
	}
	return l.run.datedAt(e) // The date is not slowed, or was audited before a restart.
}

// datedAt undoes the slowing of an endorsement's date. It can be ten seconds early.
func (r *run) datedAt(e *seal.Endorsement) time.Time {
	if closes := r.policy.Close(r.firstBatch); r.firstBatch > 0 && e.Parcel.Batch == r.firstBatch && e.Clock.After(closes) {
		return closes.Add(e.Clock.Sub(closes) * slowdown)
	}
	return e.Clock
}

// ageAt returns how old a proposal was at some time. In a first batch that is overdue it has
// to be dated back, and is as old as its oldest endorsement.
func (r *run) ageAt(t time.Time, c *apply.Proposal, batch uint64) (age time.Duration) {
	if closes := r.policy.Close(batch); r.firstBatch == 0 || batch != r.firstBatch || !c.Time.Before(closes) || t.Before(closes) {
		return t.Sub(c.Time)
	}
	for _, s := range c.Seals {
		for _, e := range s.Endorsements {
			age = max(age, t.Sub(r.datedAt(e)))
		}
	}
	return min(age, t.Sub(c.Time))
}
