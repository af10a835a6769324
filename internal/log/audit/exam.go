package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// An exam is the audit of one source.
type exam struct {
	*Options
	client     *logclient.Client
	references []*logclient.Client
	known      *knowledge
	subject    *subject

	// Set by checkHeads.
	view         window.View
	top          *window.Signed // its newest window
	retainedFrom uint64

	windows, entries, tiles atomic.Uint64

	mu     sync.Mutex
	result Result
}

func (e *exam) run(ctx context.Context) (Result, error) {
	e.result = Result{Source: e.client.URL(), Verdict: OK}
	if evidence := e.known.wrong[e.client.URL()]; evidence != nil {
		return wrongResult(evidence), nil
	}
	// A view that the survey lacks is compared with too few, and not in order. So it can neither pass nor be blamed.
	err := e.known.missed[e.client.URL()]
	if err == nil || errors.Is(err, logclient.ErrMissing) {
		err = e.checkHeads(ctx)
	}
	err = e.note(err)
	if err == nil && e.top != nil {
		e.result.Published = e.top.Number + 1
		err = e.checkLog(ctx)
	}
	if e.subject != nil && e.result.Published <= e.subject.batch {
		_ = e.note(stalef("it lacks the certificate's batch, %d", e.subject.batch)) // the exam is over anyway
	}
	if errors.Is(err, ErrNotInLog) {
		return Result{}, err
	}
	if e.top != nil && e.faultless() {
		_ = e.note(e.known.uncompared(e.client.URL())) // likewise
	}
	e.result.Windows, e.result.Entries, e.result.Tiles = e.windows.Load(), e.entries.Load(), e.tiles.Load()
	return e.result, nil
}

func wrongResult(e *Evidence) Result {
	return Result{Source: e.Source, Verdict: Wrong, Reason: e.Reason, Evidence: e}
}

// note records the outcome of a check. It returns nil if the exam should go
// on, as it does after something is missing: a stale source may be wrong too.
func (e *exam) note(err error) error {
	if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, ErrNotInLog) {
		return err
	}
	verdict := Unreachable
	evidence := e.evidence(err)
	switch {
	case evidence != nil:
		verdict = Wrong
	case errors.Is(err, logclient.ErrMissing), errors.Is(err, logclient.ErrPruned):
		verdict = Stale
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if verdict.rank() > e.result.Verdict.rank() {
		e.result.Verdict, e.result.Reason, e.result.Evidence = verdict, err.Error(), evidence
	}
	if verdict == Stale {
		return nil
	}
	return err
}

// evidence returns the evidence in err, if it is about something wrong.
func (e *exam) evidence(err error) *Evidence {
	a, _ := errors.AsType[accusation](e.accuse(err, nil))
	return a.evidence
}

// accuse turns a wrong answer into evidence, which also holds the other answers
// and the windows that show it to be wrong. It returns other errors unchanged.
func (e *exam) accuse(err error, answers map[string][]byte, windows ...*window.Signed) error {
	wrong, ok := errors.AsType[*logclient.WrongError](err)
	if !ok {
		return err
	}
	evidence := newEvidence(e.Policy, e.client.URL(), err, windows...)
	evidence.Path, evidence.Answers = wrong.Path, map[string][]byte{}
	maps.Copy(evidence.Answers, answers)
	chain := e.client.Chain()
	for k := 1; k <= chain.Len(); k++ {
		evidence.Answers[api.AmendmentPath(k)] = chain.MarshalRecord(k)
	}
	evidence.Answers[wrong.Path] = wrong.Served
	return accusation{evidence}
}

// ask makes a call until it succeeds or is wrong. A source that is behind has
// the grace, once; a busy one has the timeout; any other has three tries.
// Once it has dragged a call out and failed, the timeout is strict.
func (e *exam) ask(ctx context.Context, call func(context.Context) error) error {
	const tries, pause = 3, 100 * time.Millisecond
	start, limit := time.Now(), logclient.WhileAnswering
	for try := 1; ; try++ {
		began := time.Now()
		limited, cancel := limit(ctx, e.Timeout)
		err := call(limited)
		if errors.Is(err, context.Canceled) && limited.Err() != nil {
			err = context.Cause(limited) // A timeout must not pass for the end of the audit.
		}
		cancel()
		if time.Since(began) > 2*e.Timeout {
			limit = context.WithTimeout
		}
		again := try < tries
		switch {
		case err == nil, e.evidence(err) != nil, errors.Is(err, logclient.ErrPruned), errors.Is(err, ErrNotInLog):
			again = false
		case errors.Is(err, logclient.ErrMissing):
			again = time.Since(start) < e.Grace && e.faultless()
		case errors.Is(err, logclient.ErrBusy):
			again = time.Since(start) < e.Timeout
		}
		asked := logclient.RetryAfter(err)
		if !again || asked > max(e.Timeout, e.Grace) {
			return err
		}
		if !pace.For(ctx, max(asked, time.Duration(min(try, 10))*pause)+rand.N(pause)) {
			return ctx.Err()
		}
	}
}

// obtain is ask for a call that returns a value.
func obtain[T any](ctx context.Context, e *exam, call func(context.Context) (T, error)) (value T, err error) {
	err = e.ask(ctx, func(ctx context.Context) (err error) {
		value, err = call(ctx)
		return err
	})
	return value, err
}

func (e *exam) faultless() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.result.Verdict == OK
}

// checkHeads checks the view, and that the tip and the checkpoint keep up with it.
func (e *exam) checkHeads(ctx context.Context) error {
	err := e.ask(ctx, func(ctx context.Context) error {
		view, err := e.client.Windows(ctx)
		if err != nil && !errors.Is(err, logclient.ErrMissing) {
			return err
		}
		if err == nil && e.known.missed[e.client.URL()] != nil {
			return stalef("it had no view when the others were compared")
		}
		for _, w := range view {
			if err := e.compare(w, view...); err != nil {
				return err
			}
			e.view, e.top = view, view[0]
		}
		return e.known.lag(e.Policy, e.client.URL(), view)
	})
	if err = e.note(err); err != nil {
		return err
	}
	if err := e.note(e.ask(ctx, e.checkPolicy)); err != nil {
		return err
	}
	if err := e.note(e.ask(ctx, e.checkTip)); err != nil || e.top == nil && !e.Policy.At(0).Instant {
		return err
	} else if e.top == nil {
		return e.checkFirstBatch(ctx)
	}
	checks := []func(context.Context) error{e.checkAmendments, e.checkUpdates}
	if e.top.Format != window.Format1 { // the first release serves no landmarks
		checks = append(checks, e.checkLandmarks)
	}
	for _, check := range checks {
		if err := e.note(e.ask(ctx, check)); err != nil {
			return err
		}
	}
	if err := e.checkLiveLists(ctx); err != nil {
		return err
	}
	return e.checkCheckpoint(ctx)
}

// checkAmendments checks the record of each amendment that the source's view has.
func (e *exam) checkAmendments(ctx context.Context) error {
	chain := e.top.Chain(e.Policy)
	for k := range chain.Len() {
		served, err := e.client.Extend(ctx, chain.Prefix(k))
		if err != nil {
			return fmt.Errorf("amendment %d: %w", k+1, err)
		}
		if err := e.compare(served.Window(), chain.Prefix(k+1).Window()); err != nil {
			return err
		}
	}
	return nil
}

// checkCheckpoint holds the checkpoint to the newest window. It may be ahead of that if the next batch is instant.
func (e *exam) checkCheckpoint(ctx context.Context) error {
	var c checkpoint
	err := e.ask(ctx, func(ctx context.Context) (err error) {
		if c, err = e.fetchCheckpoint(ctx); err != nil {
			return err
		}
		instant := c.newest.Newest(e.Policy).At(c.newest.Number + 1).Instant
		if c.log.End < c.newest.Size || c.log.End > c.newest.Size && !instant {
			return stalef("its checkpoint has size %d, and its newest window %d", c.log.End, c.newest.Size)
		}
		return nil
	})
	if err != nil || c.log.End == c.newest.Size {
		return err
	}
	return e.checkOpenBatch(ctx, c.note, c.log, c.newest)
}

// A checkpoint is one that a quorum has signed, and its source's newest window.
type checkpoint struct {
	note   []byte
	log    mtc.Subtree
	newest *window.Signed
}

// fetchCheckpoint also gets a window that is as new, since a batch may have come since
// the exam began. A view could take longer to arrive than the next batch does.
func (e *exam) fetchCheckpoint(ctx context.Context) (c checkpoint, _ error) {
	tip, _, err := e.client.Tip(ctx, "", 0)
	if err != nil {
		return c, err
	}
	if c.note, err = e.client.UncheckedCheckpoint(ctx); err != nil {
		return c, err
	}
	if c.newest = e.top; len(tip.Windows) > 0 && tip.Windows[0].Number > e.top.Number {
		if c.newest, err = e.client.Window(ctx, tip.Windows[0].Number); err != nil {
			return c, err
		}
	}
	c.log, err = e.client.CheckCheckpoint(c.note, c.newest)
	for err == nil && c.log.End > c.newest.Size { // A batch may have come since the tip, too.
		next, missing := e.client.Window(ctx, c.newest.Number+1)
		if logclient.IsAbsent(missing) {
			break
		} else if missing != nil {
			return c, missing
		}
		c.newest = next
		c.log, err = e.client.CheckCheckpoint(c.note, next)
	}
	return c, e.accuse(err, nil, c.newest)
}

func (e *exam) checkTip(ctx context.Context) error {
	tip, _, err := e.client.Tip(ctx, "", 0)
	if err != nil || e.top == nil {
		return err
	}
	if len(tip.Windows) == 0 || tip.Windows[0].Number < e.top.Number {
		return stalef("its tip does not list its newest window, %d", e.top.Number)
	}
	e.retainedFrom = min(tip.RetainedFrom, e.top.First()) // live batches must be there
	e.result.NotHeld = tip.NotHeld
	return e.checkTipCosigners(tip)
}

// compare checks w against the windows of all sources, and some more.
func (e *exam) compare(w *window.Signed, more ...*window.Signed) error {
	for _, others := range [][]*window.Signed{e.known.windows, more} {
		if fork := findFork(e.Policy, e.client.URL(), w, others); fork != nil {
			return accusation{fork}
		}
	}
	return nil
}
