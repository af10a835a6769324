package sim

import (
	"fmt"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/operator/driver"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// world is a life as its node sees it: a driver.World and driver.Tools. A trap can
// end the life in the middle of a step, and the rest of the step then goes nowhere.
type world struct{ *life }

func (w world) Read(name mtc.Hash) ([]byte, error) { return w.read(name) }
func (w world) Stage(entries []wal.Entry) error    { return w.wal.Stage(entries) }
func (w world) Keep(proof []byte)                  { w.run.auditEvidence(w.process, proof) }

func (w world) Prune(below uint64) error {
	err := w.wal.Prune(below)
	if err == nil && w.alive() && w.honest() {
		for _, list := range w.node.Summary().Outcomes {
			w.whole(list)
		}
	}
	return err
}

func (w world) Commit(entries []wal.Entry) error {
	decides := false
	for _, e := range entries {
		w.auditJunk(e.Key)
		if kind, _, _ := message.Split(e.Data); kind == message.Decided {
			decides, w.decided = true, e.Batch+1
		}
	}
	if decides {
		w.reach(deciding)
	}
	if !w.alive() {
		return simdisk.ErrPowerCut
	}
	err := w.wal.Commit(entries)
	if decides {
		w.reach(decided)
	}
	return err
}

func (w world) StageBatch(t *node.StageBatch) error {
	return w.writeLog(staging, func() {
		w.staged[t.Window.Hash()] = true
		w.run.auditStage(w.process, t.Window, t.Bundles)
		w.run.noteList(t.Revocations)
	})
}

func (w world) Publish(signed *window.Signed) error {
	return w.writeLog(publishing, func() {
		if chain := signed.Chain(w.run.policy); w.chain == nil || chain.Len() > w.chain.Len() {
			w.chain = chain
		}
		w.run.auditPublish(w.process, signed)
	})
}

// writeLog writes to the public log. A write that fails may have taken effect.
func (w world) writeLog(at moment, write func()) (err error) {
	if w.reach(at); w.failLog || !w.alive() {
		w.failLog, err = false, fmt.Errorf("public log: %w", syscall.EIO)
	}
	if err == nil || w.run.oneIn(2) {
		write()
	}
	return err
}

func (w world) Send(to int, class peer.Class, raw []byte) {
	switch {
	case !w.alive():
	case w.liar != nil:
		w.liar.send(to, raw)
	default:
		at := w.run.auditSend(w.process, raw)
		if at != noMoment && w.honest() && w.heard.Len() < w.run.policy.Quorum-1 {
			w.run.violate("recovery", "operator %d holds, votes or signs, having heard only from %v since its start", w.number, w.heard)
		}
		w.run.transmit(w.process, to, class, raw)
		// A trap springs at any point of a broadcast, which goes by ascending number.
		if rest := w.run.everyone &^ set(w.number) >> (to + 1); rest == 0 || w.run.oneIn(3) {
			w.reach(at)
		}
	}
}

func (w world) SendStored(to int, name mtc.Hash) {
	raw, err := w.read(name)
	switch {
	case err != nil || !w.alive():
	case w.liar != nil:
		w.liar.send(to, raw)
	default:
		w.run.transmit(w.process, to, peer.Bulk, raw)
	}
}

func (w world) Cosign(p *policy.Policy, of *window.Window, at time.Time) (window.Signature, error) {
	return w.keys.Cosign(p, of, at)
}

func (w world) Prove(requests []*request.Request, ids []request.ID) {
	prove(w.run.policy, requests, ids)
}

func (w world) Answer(a node.Answer) {
	w.answered(a)
	switch {
	case w.run.parcels[a.Parcel] == nil: // a liar's own
	case a.Refusal != nil:
		w.run.Counts["refusals"]++
	case w.alive():
		w.run.receipt(w.process, a.Parcel, a.Holds)
	}
}

// Start runs a task after one delay and delivers its result after another, so
// tasks overtake each other and the loop at both points.
func (w world) Start(task node.Task) {
	w.after(w.delay(20*time.Millisecond), func() {
		err := driver.Perform(task, w)
		w.after(w.delay(20*time.Millisecond), func() { w.post(func() { w.node.Done(task, err) }) })
	})
}

func (w world) delay(usual time.Duration) time.Duration {
	if r := w.run; r.now < w.slowUntil {
		return r.mostlyShort(2 * r.policy.Period)
	}
	return w.run.mostlyShort(usual)
}

// Validate checks a request's site. A sound validator answers well within the
// policy's patience.
func (w world) Validate(c *node.Check) {
	if w.liar != nil {
		if v, lying, silent := w.liar.verdict(c.Request); lying {
			if !silent {
				w.post(func() { w.node.Verdict(c, v) })
			}
			return
		}
	}
	if w.honest() && w.run.byID[c.ID] == nil {
		w.run.Counts[map[bool]string{true: "urgent", false: "spare"}[c.Need() == node.Urgent]+" checks of liars' requests"]++
	}
	if m := w.run.machines[w.process]; m != nil {
		m.queue = append(m.queue, c)
		return
	}
	s := w.run.siteOf(c.ID)
	if c.CAAOnly && w.honest() && !s.saidYes.Has(w.number) {
		w.run.violate("P1 validated", "operator %d leaves out the challenge of %v, which it has never passed", w.number, s)
	}
	w.after(w.delay(20*time.Millisecond), func() { w.post(func() { w.node.Started(c) }) })
	w.attempt(c, s.verdicts(w.number, c.CAAOnly))
}

func (w world) attempt(c *node.Check, verdicts []request.Verdict) {
	began, takes := w.run.now, w.delay(w.run.policy.Patience/2)
	w.run.noteAttempt(w.number, c, verdicts[0], takes)
	w.after(takes, func() {
		switch {
		case c.Need() == node.Unwanted:
		case w.run.now < w.failingUntil || began < w.pausedUntil || w.lacksLists(c), w.run.siteOf(c.ID).isBusy(w.number, w.run.now) && verdicts[0].Yes():
			w.attempt(c, verdicts)
		default:
			verdicts = w.run.judge(c, verdicts)
			w.run.siteOf(c.ID).visit(w.number, verdicts[0])
			v := w.date(w.run.siteOf(c.ID), verdicts[0], c.CAAOnly)
			w.post(func() { w.node.Verdict(c, v) })
			if len(verdicts) > 1 {
				w.attempt(c, verdicts[1:])
			}
		}
	})
}
