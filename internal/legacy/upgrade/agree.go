package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Peers are asked after askPause, and ever less often up to longestPause.
const askPause, longestPause = 25 * time.Millisecond, 500 * time.Millisecond

// An agreement runs a [pledge.Machine].
type agreement struct {
	*Upgrade
	machine *pledge.Machine
	end     pledge.Point // of the log, before any batch of format 3
	old     *earlier     // may be nil
	signed  []byte       // this operator's signature on old.decided, if the log lacked that

	complaints rate.Sometimes
	calls      sync.WaitGroup
	asked      policy.Set
	heard      policy.Set
	level      policy.Set     // the peers that have shown no later window
	shown      map[int][]byte // the signature in each peer's last word, if it had one
	answers    chan answer
}

type answer struct {
	peer  int
	*word // nil after a failure
	// level says that it serves no later window, though it gave no word.
	level bool
	// decided is a window that it has signed, and that this operator may sign too.
	decided *window.Signed
}

// agree returns a statement that has slice 0.
func (u *Upgrade) agree(ctx context.Context, old *earlier) (pledge.Statement, error) {
	kept, err := u.load(readyFile)
	if err != nil {
		return pledge.Statement{}, err
	}
	a := &agreement{Upgrade: u, old: old, shown: map[int][]byte{}, answers: make(chan answer, policy.MaxOperator)}
	a.complaints.Interval = time.Minute
	a.machine = pledge.New(pledge.Config{Self: u.Self, Keys: u.Keys, Past: old.past(), Kept: kept.Statement}, u.Log.Policy(), a.end)
	ctx, stop := context.WithCancel(ctx)
	defer a.calls.Wait()
	defer stop()
	for began, next := time.Now(), time.After(0); ; {
		if at, ok := a.readLog(); ok {
			return pledge.Statement{Point: at, Begun: true}, nil
		}
		if s, err := a.step(); s.Begun || err != nil {
			return s, err
		}
		select {
		case <-ctx.Done():
			return pledge.Statement{}, ctx.Err()
		case got := <-a.answers:
			a.receive(got)
		case <-next:
			a.askAll(ctx)
			next = time.After(min(askPause+time.Since(began)/32, longestPause))
		}
	}
}

// readLog tells the machine where the log ends, unless the log itself shows slice 0.
func (a *agreement) readLog() (_ pledge.Point, shown bool) {
	switch latest := a.Log.Latest(); {
	case latest == nil:
	case latest.Format < window.Format3:
		a.end = pledge.After(latest.Window)
	case latest.Boundary3 == 0:
		// The log looks the same after a founding. Any quorum has a holder of each receipt.
		if a.holds.Load() || a.isForgotten(0) || a.heard.With(a.Self).Len() >= a.Log.Policy().Quorum {
			return pledge.Point{}, true
		}
	default:
		if last, err := a.Log.Window(latest.Boundary3 - 1); err == nil {
			return pledge.After(last.Window), true
		}
	}
	a.machine.Reach(a.Log.Policy(), a.end)
	return pledge.Point{}, false
}

func (a *agreement) step() (pledge.Statement, error) {
	step, err := a.machine.Advance()
	if err == nil && step.Keep != nil {
		if err = a.store(readyFile, &word{Statement: *step.Keep}); err == nil {
			err = a.Mark()
		}
	}
	if err == nil {
		err = a.finishWindow()
	}
	if err != nil {
		return pledge.Statement{}, err
	}
	a.word.Store(&word{Statement: step.Say, signature: a.signed})
	a.report(step.Say)
	return step.Say, nil
}

func (a *agreement) askAll(ctx context.Context) {
	for peer := range (a.peers() &^ a.asked).All() {
		a.asked = a.asked.With(peer)
		own, unsure := a.end.Batch, a.Served != nil && a.end.Batch > 0 && !a.level.Has(peer) && !a.current.Load()
		last, shown := a.Log.Latest(), slices.Collect(maps.Values(a.shown))
		joins := a.old != nil && a.unfinished() == nil && a.shown[peer] != nil && len(shown) > a.Log.Policy().Faults()
		a.calls.Go(func() {
			w, _ := a.ask(ctx, peer, pathPledges) // It is down, or has not upgraded.
			got := answer{peer: peer, word: w, level: w == nil && unsure && a.servesAtMost(ctx, peer, own)}
			if joins {
				if decided, err := a.joinDecision(ctx, peer, a.old, last, shown); err == nil {
					got.decided = decided
				} else if !errors.Is(err, errPublished) {
					a.complaints.Do(func() { a.Logger.Warn("cannot sign the batch that a peer has decided", "peer", peer, "error", err) })
				}
			}
			a.answers <- got
		})
	}
}

func (u *Upgrade) servesAtMost(ctx context.Context, peer int, windows uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*retryPause)
	defer cancel()
	served, err := u.Served(ctx, peer)
	return err == nil && served <= windows
}

func (a *agreement) receive(got answer) {
	if p := a.Log.Policy().At(a.end.Batch); got.level || got.word != nil && !got.Begun && got.Batch <= a.end.Batch {
		a.level = a.level.With(got.peer)
		a.current.Store((a.level.With(a.Self) & p.Members()).Len() >= p.Quorum)
	}
	if a.asked &^= policy.Set(0).With(got.peer); got.word == nil {
		return
	}
	a.machine.Receive(got.peer, got.Statement)
	if a.heard = a.heard.With(got.peer); got.holds {
		a.holds.Store(true)
	}
	if delete(a.shown, got.peer); len(got.signature) > 0 && got.Point == a.end {
		a.shown[got.peer] = got.signature
	}
	if got.decided != nil && a.unfinished() == nil && got.decided.Number == a.Log.Count() {
		a.old.decided, a.signed = got.decided, nil
	}
	if w := a.unfinished(); w != nil && !w.Signers().Has(got.peer) {
		if s, err := window.ParseSignature(got.signature); err == nil && s.Verify(a.newest(), w.Window) == nil {
			a.old.decided = w.Merge(s)
		}
	}
}

// LogIsCurrent reports whether, before slice 0, a quorum have had no window that the log lacks.
func (u *Upgrade) LogIsCurrent() bool { return u.current.Load() }

// unfinished returns the window that the earlier release had decided, if the log lacks it.
func (a *agreement) unfinished() *window.Signed {
	if a.old == nil || a.old.decided == nil || a.old.decided.Number < a.Log.Count() {
		return nil
	}
	return a.old.decided
}

// newest returns the earlier release's last policy, or the log's if that has since gone further.
func (a *agreement) newest() *policy.Policy {
	if p := a.Log.Policy(); p.Extends(a.old.policy) {
		return p
	}
	return a.old.policy
}

// finishWindow signs that window, and publishes it once a quorum has. Its entries were staged before the decision.
func (a *agreement) finishWindow() error {
	w, now := a.unfinished(), time.Now()
	if w == nil {
		return nil
	}
	p := a.newest()
	if a.signed == nil && a.Keys.Serves(p.At(w.Number)) && now.After(p.Close(w.Number)) {
		s, err := a.Keys.Cosign(p, w.Window, now)
		if err != nil {
			return err
		}
		a.signed, a.old.decided = s.Append(nil), w.Merge(s)
		a.decided.Store(w.Window)
	}
	if len(a.old.decided.Signatures) < p.Quorum {
		return nil
	}
	return a.Log.PublishUnder(p, a.old.decided)
}

// report says how far the agreement has come: docs/operators/upgrading.md quotes it.
func (a *agreement) report(s pledge.Statement) {
	own := "has said nothing"
	switch {
	case s.Pledges[a.Self] != nil:
		own = "has pledged"
	case s.Ready[a.Self] != nil:
		own = "is ready"
	case a.old.past().Prevoted > s.Batch:
		own = "has voted on that batch's close"
	}
	state := fmt.Sprintf("waiting for %d operators to begin slices in batch %d: this one %s; ready: %d; pledged: %d",
		a.Log.Policy().Quorum, s.Batch, own, len(s.Ready), len(s.Pledges))
	if *a.waiting.Swap(&state) != state && a.old != nil {
		a.Logger.Info("upgrading", "state", state)
	}
}
