package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logstore"
)

// parallelGaps is how many gaps are filled at once, so that one's sync or
// outline does not leave the link idle. One more may start if it is newer than
// all of them: a new batch never waits for history.
const parallelGaps = 3

// An attempt is the state of the work on one gap.
type attempt struct {
	running   bool
	notBefore time.Time
	failures  int

	rereadAt time.Time
	rereadIn time.Duration
}

type result struct {
	number uint64
	err    error
}

// A filler decides which gaps to work on. One goroutine owns it.
type filler struct {
	*Follower
	attempts map[uint64]*attempt
	running  int
	results  chan result
}

func (f *Follower) fillGaps(ctx context.Context) {
	l := &filler{Follower: f, attempts: make(map[uint64]*attempt), results: make(chan result)}
	for ctx.Err() == nil {
		changed := f.store.Changed()
		select {
		case <-l.start(ctx):
		case r := <-l.results:
			l.finish(ctx, r)
		case <-changed:
		case <-ctx.Done():
		}
	}
	for l.running > 0 {
		l.finish(ctx, <-l.results)
	}
}

// start begins work on the newest gaps that are due. The channel that it
// returns fires when one that it passed over is.
func (l *filler) start(ctx context.Context) <-chan time.Time {
	for n, a := range l.attempts {
		if _, open := l.store.Gap(n); !open && !a.running {
			delete(l.attempts, n)
		}
	}
	now, wait, newest := time.Now(), time.Hour, true
	for g := range l.store.Gaps() {
		if l.running > parallelGaps || l.running == parallelGaps && !newest {
			break
		}
		// Old entries leave a place for the tree, since a source can offer them and stall.
		if l.running >= parallelGaps-1 && !g.Window && !g.Outline && !g.Edge && l.withheld.Load() && l.store.Expired(g.Number) {
			continue
		}
		a := l.attempts[g.Number]
		if a == nil {
			a = &attempt{notBefore: now.Add(l.grace(g))}
			l.attempts[g.Number] = a
		}
		if !a.running && !now.Before(a.notBefore) && !l.sources.offers(need{number: g.Number, entries: !g.Window && !g.Outline && !g.Edge}) && !l.mayReread(a, g, now) {
			a.notBefore = now.Add(2 * minPause)
		}
		if !a.running && now.Before(a.notBefore) {
			wait = min(wait, a.notBefore.Sub(now))
			continue
		}
		if newest = false; !a.running {
			a.running = true
			l.running++
			go l.run(ctx, g.Number)
		}
	}
	return time.After(wait)
}

// mayReread reports whether to try a gap that no source offers, since this disk has a copy that may
// have failed only for a while. That reads all of it, so the tries grow rare.
func (l *filler) mayReread(a *attempt, g logstore.Gap, now time.Time) bool {
	if now.Before(a.rereadAt) {
		return false
	}
	a.rereadIn = min(max(2*a.rereadIn, time.Second), time.Hour)
	a.rereadAt = now.Add(a.rereadIn)
	return g.Entries && l.store.HasCopy(g)
}

// run keeps its place for a moment after a failure, so that thousands of gaps
// which no source can fill do not become thousands of requests a second.
func (l *filler) run(ctx context.Context, n uint64) {
	err := l.fill(ctx, n)
	if err != nil {
		pace.For(ctx, minPause)
	}
	l.results <- result{n, err}
}

// grace applies only to the newest batch: nothing else will bring an older one.
func (f *Follower) grace(g logstore.Gap) time.Duration {
	if g.Number+1 == f.store.Count() {
		return f.options.Grace
	}
	return 0
}

func (l *filler) finish(ctx context.Context, r result) {
	a := l.attempts[r.number]
	a.running = false
	l.running--
	if r.err == nil || ctx.Err() != nil {
		return
	}
	if !errors.Is(r.err, errNoSource) {
		l.cannotStore("a batch", r.err, "batch", r.number)
	}
	a.notBefore = time.Now().Add(pause(a.failures))
	a.failures++
}

// fill fetches all that is missing of number n.
func (f *Follower) fill(ctx context.Context, n uint64) error {
	if g, _ := f.store.Gap(n); g.Window {
		err := f.sources.ask(ctx, need{number: n}, func(ctx context.Context, s *source) error {
			return f.copyWindow(ctx, s, n)
		})
		if err != nil {
			return err
		}
	}
	if g, _ := f.store.Gap(n); g.Edge {
		if err := f.copyEdge(ctx, g); err != nil {
			return err
		}
	}
	if g, _ := f.store.Gap(n); g.Outline || g.Entries {
		return f.copyBatch(ctx, g)
	}
	return nil
}
