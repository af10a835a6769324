package faulty

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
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
	kind, _, _ := message.Split(raw)
	var before, after scenario.Step
	var batch uint64
	if class == peer.Control && message.Enclosable(kind) && (to == l.first || to == l.last) {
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
	m, err := message.Parse(l.policy, raw)
	if err != nil {
		return "", "", 0
	}
	switch body := m.Body.(type) {
	case *lane.Report:
		return "", scenario.Reported, body.Batch
	case *agree.Proposal:
		l.mu.Lock()
		defer l.mu.Unlock()
		if _, again := l.led[body.Batch]; !again {
			if l.led[body.Batch] = body.Round; l.liar != nil {
				l.notify(Notice{Led: &body.Batch})
			}
		}
		return scenario.Proposing, scenario.Proposed, body.Batch
	case agree.Votes:
		if body[0].Step == agree.Prevote {
			return "", scenario.Prevoted, body[0].Batch
		}
		return "", scenario.Precommitted, body[0].Batch
	case *message.Cosignature:
		return scenario.Recorded, scenario.Signed, body.Number
	}
	return "", "", 0
}

// steppingKeys finds the decision: an operator computes its signature at once,
// and syncs the decision before that may leave.
type steppingKeys struct {
	message.Keyring
	*faults
}

func (k steppingKeys) Cosign(p *policy.Policy, w *window.Window, now time.Time) (window.Signature, error) {
	k.mu.Lock()
	k.notify(Notice{Decided: &Decision{w.Number, w.Hash()}})
	k.mu.Unlock()
	k.take(scenario.Decided, w.Number)
	return k.Keyring.Cosign(p, w, now)
}
