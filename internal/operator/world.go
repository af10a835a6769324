package operator

import (
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/driver"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// world is a session as its node sees it: a driver.World and driver.Tools.
type world struct{ *session }

func (w world) Commit(entries []wal.Entry) error   { return w.wal.Commit(entries) }
func (w world) Stage(entries []wal.Entry) error    { return w.wal.Stage(entries) }
func (w world) Read(name mtc.Hash) ([]byte, error) { return w.wal.Read(name) }
func (w world) Keep(proof []byte)                  { w.evidence.keep(proof) }

// Prune spares what has yet to be archived, which a later call drops.
func (w world) Prune(below uint64) error { return w.wal.Prune(min(below, w.archive.Needs())) }

func (w world) StageBatch(t *node.StageBatch) error {
	if err := w.store.StageRevocations(t.Window.Number, t.Revocations); err != nil {
		return err
	}
	return w.parts.log.Stage(t.Window, t.Bundles)
}

func (w world) Publish(signed *window.Signed) error {
	switch err := w.parts.log.Publish(signed); {
	case errors.Is(err, logstore.ErrNotYet):
		return nil // The log lacks an earlier amendment, and its follower will bring both.
	case err != nil:
		return err
	}
	// A recovery publishes old windows again, which is no news.
	if v := w.view.Load(); !v.Recovering && (v.Outcomes.Last() == nil || v.Outcomes.Last().Batch < signed.Number) {
		head, _ := signed.Batch(signed.Number)
		w.log.Info("published", "batch", signed.Number, "entries", head.Size(), "signers", signed.Signers(),
			"after_close", w.parts.now().Sub(w.policy.Close(signed.Number)).Round(time.Millisecond))
	}
	return nil
}

func (w world) Send(to int, class peer.Class, msg []byte) { w.parts.link.Send(to, class, msg) }

// staleAnswer is how long a fetch's answer may wait for its turn. By then the
// peer has asked again, and old answers would only keep the new ones waiting.
const staleAnswer = 2 * time.Second

func (w world) SendStored(to int, name mtc.Hash) {
	log := w.wal // a queued message must not keep the whole session alive
	o, asked := w.Operator, time.Now()
	w.parts.link.SendLazy(to, func() []byte {
		if time.Since(asked) > staleAnswer {
			return nil
		}
		msg, err := log.Read(name)
		if errors.Is(err, wal.ErrDamaged) {
			o.log.Error("cannot read working data back", "error", err)
		}
		return msg
	})
}

func (w world) Cosign(p *policy.Policy, of *window.Window, at time.Time) (window.Signature, error) {
	return w.parts.keys.Cosign(p, of, at)
}

func (w world) Prove(requests []*request.Request, ids []request.ID) {
	for i, err := range w.prove(w.view.Load().Policy, requests, ids, w.cores) {
		if err != nil {
			requests[i] = nil
		}
	}
}

func (w world) Answer(a node.Answer) {
	w.offers[a.Parcel] <- a
	delete(w.offers, a.Parcel)
}

func (w world) Start(task node.Task) {
	w.jobs.Go(func() {
		err := w.perform(task)
		w.post(w.urgent, func() { w.node.Done(task, err) })
	})
}

func (w world) perform(task node.Task) error {
	if task.Urgent() {
		w.press(1)
		defer w.press(-1)
	} else {
		if err := w.cores.Acquire(w.ctx, 1); err != nil {
			return err
		}
		defer w.cores.Release(1)
	}
	return driver.Perform(task, w)
}

func (w world) Validate(c *node.Check) {
	objected := false
	job := validate.Job{
		ID: c.ID, Request: c.Request, Batch: c.Batch, Reserve: c.Reserve, Promising: c.Promising, CAAOnly: c.CAAOnly,
		Need:    func() validate.Need { return validate.Need(c.Need()) },
		Started: func() { w.report(report{check: c, started: true}) },
		Done: func(v request.Verdict) {
			if v.Yes() || !objected {
				w.note(c, v)
			}
			objected = true
			w.report(report{check: c, verdict: v})
		},
	}
	w.parts.validator.Submit(job)
}

// note adds a verdict to its owner's record. A revocation earns no favour: see revoke.Judge.Sweep.
func (w world) note(c *node.Check, v request.Verdict) {
	if v.Problem == request.ServerInternal || c.Request.Revocation != nil && v.Yes() {
		return
	}
	if account, err := request.Thumbprint(c.Request.Account); err == nil {
		w.desk.NoteRequest(c.ID, account, v.Yes())
	}
}

// reportPause gathers reports, so that the loop does not wake for each one.
const reportPause = 5 * time.Millisecond

type reports struct {
	mu      sync.Mutex
	waiting []report
}

// A report is the validator's news of a check: that a name has started, or else a verdict.
type report struct {
	check   *node.Check
	started bool
	verdict request.Verdict
}

func (s *session) report(f report) {
	q := &s.reports
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = append(q.waiting, f); len(q.waiting) == 1 {
		time.AfterFunc(reportPause, func() { s.post(s.urgent, s.takeReports) })
	}
}

func (s *session) takeReports() {
	q := &s.reports
	q.mu.Lock()
	waiting := q.waiting
	q.waiting = nil
	q.mu.Unlock()
	for _, f := range waiting {
		if f.started {
			s.node.Started(f.check)
		} else {
			s.node.Verdict(f.check, f.verdict)
		}
	}
}
