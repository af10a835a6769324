package mirror

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/internal/log/logclient"
)

const (
	// dropFor is how long a source that served something wrong is left alone.
	// It is not for ever, because a proxy or a bad disk lies too, and is mended.
	dropFor = 10 * time.Minute
	// minPause and maxPause bound the wait after any other failure.
	minPause, maxPause = 100 * time.Millisecond, 10 * time.Second
	// paceMemory is how long a source's speed is remembered. After that a slow
	// source has another chance.
	paceMemory = time.Minute
	// A run has probeLength bundles while its source's speed is unknown.
	probeLength, maxRunLength = 16, 256
)

var errNoSource = errors.New("no source can serve it now")

// A source is what a follower has learned of one. The set's lock guards it.
type source struct {
	choose.Standing // While it is shunned, it rests: it is not asked at all.
	client          *logclient.Client

	tip      *api.Tip // nil until it answers
	busy     int      // calls in progress
	pace     time.Duration
	measured time.Time // when pace, the time for one bundle, was last taken

	failures  int  // in a row
	dropped   bool // it rests for serving something wrong
	lastError error

	bytes, wrong, failed uint64
}

// A need is what a call asks of a source.
type need struct {
	number  uint64
	entries bool // an outline or a window will not do
	open    bool // it is of the open batch, which a tip does not tell of
}

func (s *source) offers(n need) bool { return s.claims(n) && s.Shunned() == 0 }

func (s *source) claims(n need) bool {
	return n.open || s.tip != nil && len(s.tip.Windows) > 0 && s.tip.Windows[0].Number >= n.number &&
		(!n.entries || s.tip.RetainedFrom <= n.number+s.tip.OlderKept)
}

// cost estimates how long one more call would take. A source of unknown speed
// gets one call to measure it, ahead of all others. One that is failing or has never answered may hang for
// a timeout that has grown long, so it comes last until a round of watching finds it well.
func (s *source) cost() time.Duration {
	if s.failures > 0 || s.tip == nil {
		return time.Hour + time.Duration(s.failures)
	}
	if time.Since(s.measured) > paceMemory {
		return time.Duration(s.busy) * time.Second
	}
	return time.Duration(s.busy+1) * s.pace
}

// A sourceSet chooses among sources by how they have behaved.
type sourceSet struct {
	timeout time.Duration
	log     *slog.Logger

	mu  sync.Mutex
	all []*source
}

// ask makes the call to one source after another, best first, until it
// succeeds or fails with a localError.
func (set *sourceSet) ask(ctx context.Context, n need, call func(context.Context, *source) error) error {
	tried := make(map[*source]bool)
	for ctx.Err() == nil {
		s := set.take(n, tried)
		if s == nil {
			return errNoSource
		}
		tried[s] = true
		start := time.Now()
		err := set.try(ctx, s, 0, call)
		set.update(func() { s.busy-- })
		if err == nil {
			set.clear(s)
		}
		// Runs that succeed measure themselves. Any other call counts if it is slow.
		if (err != nil || !n.entries) && time.Since(start) > set.timeout/20 {
			set.measure(s, start, 1, 0)
		}
		if err == nil || isLocal(err) {
			return err
		}
	}
	return ctx.Err()
}

// take returns the best source not tried yet, or nil, and counts it as busy.
func (set *sourceSet) take(n need, tried map[*source]bool) *source {
	set.mu.Lock()
	defer set.mu.Unlock()
	for _, s := range choose.Order(set.all, (*source).cost) {
		if !tried[s] && s.offers(n) {
			s.busy++
			return s
		}
	}
	return nil
}

// A localError is a failure here, for which no source is to blame.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

func local(err error) error {
	if err == nil {
		return nil
	}
	return localError{err}
}

func isLocal(err error) bool {
	_, ok := errors.AsType[localError](err)
	return ok
}

// try makes one call, which may take extra beyond the source's timeout, and
// holds a failure against the source. A success clears nothing: the call may be the easy part of a job.
func (set *sourceSet) try(ctx context.Context, s *source, extra time.Duration, call func(context.Context, *source) error) error {
	set.mu.Lock()
	timeout := set.timeout << min(s.failures, 4)
	set.mu.Unlock()
	limited, cancel := context.WithTimeout(ctx, extra+timeout)
	defer cancel()
	err := call(limited, s)
	if err != nil && !isLocal(err) && ctx.Err() == nil {
		set.update(func() { set.judge(s, err) })
	}
	return err
}

// clear forgets the failures of a source that has done a whole job.
func (set *sourceSet) clear(s *source) { set.update(func() { set.judge(s, nil) }) }

// awake returns the clients of the sources that do not rest, in a random order, but the failing ones last.
func (set *sourceSet) awake() (clients []*logclient.Client) {
	set.mu.Lock()
	defer set.mu.Unlock()
	for _, s := range choose.Order(set.all, choose.Prefer(func(s *source) bool { return s.failures == 0 })) {
		if s.Shunned() == 0 {
			clients = append(clients, s.client)
		}
	}
	return clients
}

// blame holds against a source the failure of a call that did not go through ask.
func (set *sourceSet) blame(c *logclient.Client, err error) {
	set.mu.Lock()
	defer set.mu.Unlock()
	if i := slices.IndexFunc(set.all, func(s *source) bool { return s.client == c }); i >= 0 && !errors.Is(err, context.Canceled) {
		set.judge(set.all[i], err)
	}
}

// judge needs mu.
func (set *sourceSet) judge(s *source, err error) {
	_, wrong := errors.AsType[*logclient.WrongError](err)
	asked := logclient.RetryAfter(err)
	switch {
	case s.dropped && s.Shunned() > 0:
	case err == nil:
		s.failures, s.dropped, s.lastError = 0, false, nil
	case lacks(err):
	case wrong:
		set.log.Error("dropping a source that served something wrong", "source", s.client.URL(), "for", dropFor, "error", err)
		s.wrong++
		s.Shun(dropFor)
		s.dropped, s.lastError = true, errors.New(err.Error()) // without what it served
	case s.Shunned() > 0: // calls in parallel fail together
		s.Shun(max(s.Shunned(), asked))
	default:
		if s.failures == 0 {
			set.log.Warn("source failed", "source", s.client.URL(), "error", err)
		}
		s.failed++
		s.Shun(max(pause(s.failures), asked))
		s.failures, s.lastError = s.failures+1, err
	}
}

// lacks reports whether a source that is well does not have what it was asked for.
func lacks(err error) bool {
	return errors.Is(err, logclient.ErrMissing) && logclient.RetryAfter(err) == 0 || errors.Is(err, logclient.ErrPruned)
}

// pause returns a jittered wait that grows with the number of failures.
func pause(failures int) time.Duration {
	d := min(minPause<<min(failures, 16), maxPause)
	return d/2 + rand.N(d/2)
}

func (set *sourceSet) update(change func()) {
	set.mu.Lock()
	defer set.mu.Unlock()
	change()
}

// runLength returns how many bundles to ask of s: as many as it should send in
// a fifth of the timeout, so that a slow source holds up little.
func (set *sourceSet) runLength(s *source) int {
	set.mu.Lock()
	defer set.mu.Unlock()
	if time.Since(s.measured) > paceMemory {
		return probeLength
	}
	return min(int(set.timeout/5/s.pace)+1, maxRunLength)
}

// measure notes that s sent so many bundles and bytes since start.
func (set *sourceSet) measure(s *source, start time.Time, bundles, bytes int) {
	set.mu.Lock()
	defer set.mu.Unlock()
	pace := time.Since(start)/time.Duration(max(bundles, 1)) + 1
	if time.Since(s.measured) <= paceMemory {
		pace = (s.pace + pace) / 2
	}
	s.pace, s.measured = pace, time.Now()
	s.bytes += uint64(bytes)
}

// offers reports whether any source is worth asking now.
func (set *sourceSet) offers(n need) bool {
	set.mu.Lock()
	defer set.mu.Unlock()
	return slices.ContainsFunc(set.all, func(s *source) bool { return s.offers(n) })
}
