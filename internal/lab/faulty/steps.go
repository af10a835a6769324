package faulty

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// matches reports whether an operator that takes a step must stop for b. It
// stops at a later step too, since a slow operator skips some: it may learn the
// decision before it has voted.
func (b Breakpoint) matches(step scenario.Step, batch uint64, led map[uint64]int) bool {
	round, proposed := led[batch]
	steps := scenario.Steps()
	if b.Batch != batch || b.Leader && (!proposed || b.FirstRound && round > 0) {
		return false
	}
	if b.Step == scenario.Proposing || b.Step == scenario.Proposed {
		return step == b.Step
	}
	return slices.Index(steps, step) >= slices.Index(steps, b.Step)
}

// take stands still for as long as there is a breakpoint for this step.
func (f *faults) take(step scenario.Step, batch uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range f.current.Breakpoints {
		if b.matches(step, batch, f.led) {
			f.notify(Notice{Reached: &b, At: step})
			for slices.Contains(f.current.Breakpoints, b) {
				f.changed.Wait()
			}
		}
	}
}

// steppingLink finds the steps in what an operator sends. It broadcasts to its
// peers in order, so a message has not left before the first and has after the last.
type steppingLink struct {
	operator.Link
	*faults
	first, last int
}

func (l steppingLink) Send(to int, class peer.Class, raw []byte) {
	var before, after scenario.Step
	var batch uint64
	if class == peer.Control && (to == l.first || to == l.last) {
		before, after, batch = l.stepsAround(raw)
	}
	if before != "" && to == l.first {
		l.take(before, batch)
	}
	l.Link.Send(to, class, raw)
	if after != "" && to == l.last {
		l.take(after, batch)
	}
}

func (l steppingLink) stepsAround(raw []byte) (before, after scenario.Step, batch uint64) {
	m, err := message.ParseSliced(l.newest(), raw)
	if err != nil {
		return "", "", 0
	}
	switch body := m.Body.(type) {
	case *message.Reply:
		if e := body.Endorsement; e != nil && l.policy.Close(e.Parcel.Batch).Sub(l.now()) < 2*l.policy.Tick() {
			return "", scenario.Endorsed, e.Parcel.Batch
		}
	case *apply.Proposal:
		l.noteBody(body)
	case *agree.Proposal:
		if l.noteProposal(body) {
			return scenario.Proposing, scenario.Proposed, body.Batch
		}
	case agree.Votes:
		return l.stepsAroundVotes(body)
	case *window.SignedSlice:
		if body.Closes() && len(body.Signatures) == 1 {
			return scenario.Recorded, scenario.Signed, body.Batch
		}
	}
	return "", "", 0
}

// stepsAroundVotes finds the decision in the precommits that prove it, which an operator passes on before it syncs.
func (l steppingLink) stepsAroundVotes(votes agree.Votes) (before, after scenario.Step, batch uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch v := votes[0]; {
	case !l.closes(v.Value.Cut, v.Batch):
	case v.Step == agree.Prevote:
		return "", scenario.Prevoted, v.Batch
	case len(votes) == 1:
		return "", scenario.Precommitted, v.Batch
	default:
		return scenario.Decided, "", v.Batch
	}
	return "", "", 0
}

func (f *faults) noteBody(body *apply.Proposal) {
	if len(body.Seals) == 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.empty[body.Name(f.policy)] = body.Time
	}
}

// closes reports whether the body with that name closes a batch. It needs f.mu.
func (f *faults) closes(name mtc.Hash, batch uint64) bool {
	return !f.empty[name].Before(f.policy.Close(batch))
}

// noteProposal takes one of the operator's own, and reports whether it is for a close.
func (f *faults) noteProposal(c *agree.Proposal) (closes bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.liar != nil && !f.toldOf[c.Batch] {
		f.toldOf[c.Batch] = true
		f.notify(Notice{Led: &c.Batch})
	}
	closes = f.closes(c.Cut, c.Batch)
	if _, again := f.led[c.Batch]; closes && !again {
		f.led[c.Batch] = c.Round
	}
	return closes
}

// An inbox sees the bodies that others propose, and lets a liar answer peers behind the operator's back.
type inbox struct {
	peer.Handler
	*faults
}

func (in inbox) Receive(from int, raw []byte) {
	if kind, encoded, _ := message.Split(raw); kind == message.SliceBody {
		if body, err := apply.ParseProposal(in.newest(), encoded); err == nil {
			in.noteBody(body)
		}
	}
	if in.liar == nil || in.liar.Incoming(from, raw) {
		in.Handler.Receive(from, raw)
	}
}

// A publicLog tells of each window that is decided, and has the last two steps.
type publicLog struct {
	slicedriver.Log
	*faults
}

func (l publicLog) Close(w *window.Window, before mtc.Edge, revoked *revocation.List) error {
	l.mu.Lock()
	l.notify(Notice{Decided: &Decision{w.Number, w.Hash()}})
	l.mu.Unlock()
	return l.Log.Close(w, before, revoked)
}

func (l publicLog) Publish(w *window.Signed) error {
	l.take(scenario.Publishing, w.Number)
	if err := l.Log.Publish(w); err != nil {
		return err
	}
	l.take(scenario.Published, w.Number)
	return nil
}
