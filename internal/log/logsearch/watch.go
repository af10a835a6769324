package logsearch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// A Sighting is an entry for a watched domain.
type Sighting struct {
	Batch      uint64     `json:"batch"`
	Index      uint64     `json:"index"`
	Names      []string   `json:"names"`
	KeyHash    mtc.Hash   `json:"key_hash"` // SHA-256 of the SubjectPublicKeyInfo
	KnownKey   bool       `json:"known_key"`
	NotBefore  time.Time  `json:"not_before"`
	NotAfter   time.Time  `json:"not_after"`
	Validators policy.Set `json:"validators"`
	// Revoked is set if a live list covers the entry.
	Revoked *window.Revocation `json:"revoked,omitempty"`
}

// A Watch says what to look for, and whom to tell.
type Watch struct {
	// Domains are in lower-case A-labels. Each stands for itself, all names
	// below it, and any wildcard that covers it.
	Domains []string
	// Keys, if set, returns the owner's. Renewals change them, so a watch that follows asks again before it reports more.
	// An error at the start ends the watch, unless it has [ErrKeysUnread].
	Keys func() ([]Key, error)
	// Entries, if set, returns the indexes of some requests' entries.
	Entries func([]request.ID) []uint64
	Place
	// Earlier has the live entries before the place that were reported, and not as revoked.
	Earlier []Sighting
	// Follow keeps the watch going, through outages too.
	Follow bool

	// Report is told of each batch in order, even one with no sighting. An expired
	// batch that was skipped comes later, if a source gets it.
	Report func(batch, newest uint64, found []Sighting) error
	// ReportOpen, if set, is told whenever an instant batch that is still open has been searched
	// further. Report is then not told of the same entries.
	ReportOpen func(batch uint64, found []Sighting) error
	// Revoked, if set, is told when an entry that was reported has since been revoked.
	Revoked func(Sighting) error
	// Moved, if set, is told of a place once all before it has been reported. If that is
	// level, it is the end of a log that is up to date.
	Moved func(to Place, level bool) error
	// Warn is told when the log cannot be read, or may be out of date.
	Warn func(error)

	whole map[mtc.Hash][]byte // each whole key that has been given, and its negated point

	matcher  *matcher
	open     *logclient.Open // as it was last searched, or nil
	forked   *atomic.Bool
	uses     map[use]bool
	requests map[mtc.Hash][]request.ID // by key, until Entries has been asked
	keysFor  uint64                    // how many windows there were when Keys last answered
	triedAt  time.Time                 // when skipped batches were last tried
	retried  chan retry                // while they are being tried
}

// A Place says how far a watch has come.
type Place struct {
	// From is the first batch to search. By default it is the oldest live one.
	From *uint64 `json:"from"`
	// OpenBatch was searched up to the index OpenEnd while it was open.
	OpenBatch uint64   `json:"open_batch"`
	OpenEnd   uint64   `json:"open_end"`
	OpenHash  mtc.Hash `json:"open_hash,omitzero"` // of its entries before that
	// Skipped has expired batches that no source had, in the order in which to try them again.
	Skipped []uint64 `json:"skipped"`
}

// Watch searches up to the newest batch, or with Follow until ctx ends.
func (l *Log) Watch(ctx context.Context, w Watch) error {
	w.matcher, w.whole, w.forked = newMatcher(w.Domains), make(map[mtc.Hash][]byte), new(atomic.Bool)
	if err := w.readKeys(); errors.Is(err, ErrKeysUnread) {
		w.Warn(err)
	} else if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	waited := wait{}
	for pause := time.Duration(0); ; {
		latest, err := l.Latest(ctx)
		founded := latest == nil && l.readsOpen(&w, nil) // so no window is due
		if _, fork := errors.AsType[*verify.ConflictError](err); fork || latest == nil && !w.Follow && !founded {
			return err
		}
		if err != nil && !founded && ctx.Err() == nil {
			w.Warn(err)
		}
		pause = min(2*pause+l.policy.Period/50, l.policy.Period/4, time.Minute)
		expired := false
		if latest != nil || founded {
			fresh := err == nil || founded
			err := l.round(ctx, &w, latest, waited, &outset{at: time.Now()})
			if err == nil {
				err = w.move(fresh)
			}
			if _, output := errors.AsType[reportError](err); output || !w.Follow {
				return err
			}
			expired = latest != nil && *w.From < latest.First()
			if expired {
				waited.note(err)
			}
			if expired && waited.isGone(err, l.patience) {
				next := l.firstKept(ctx, latest, *w.From, waited)
				w.Warn(fmt.Errorf("batches %d to %d have expired and are not searched until a source has them: %w", *w.From, next-1, err))
				w.skip(next)
			} else if err != nil && ctx.Err() == nil && (!errors.Is(err, logclient.ErrClosed) || !fresh) {
				w.Warn(err)
			} else if due := time.Until(l.policy.Close(*w.From)); due > 0 {
				if pause = 0; l.readsOpen(&w, latest) {
					due = min(due, openPause)
				}
				pace.For(ctx, min(due, l.policy.Period/4)) // our clock may be slow
			}
		}
		if latest == nil || !expired && l.readsOpen(&w, latest) {
			pause = min(pause, openPause)
		}
		if !pace.For(ctx, pause) {
			return nil
		}
	}
}

// round searches all that is new as of a window, which is nil before the first.
func (l *Log) round(ctx context.Context, w *Watch, latest *window.Signed, waited wait, began *outset) error {
	if latest == nil {
		w.From = new(uint64)
	} else if err := l.catchUp(ctx, w, latest, waited); err != nil {
		return err
	} else if err := l.retrySkipped(ctx, w, latest); err != nil {
		return err
	}
	err := l.searchOpen(ctx, w, latest)
	if _, output := errors.AsType[reportError](err); output || w.Follow {
		return err
	}
	// There is no next round, and sources say nothing of an open batch that has closed meanwhile.
	newer, err, stale := l.since(ctx, latest, began.note(err))
	if _, fork := errors.AsType[*verify.ConflictError](stale); fork {
		return stale
	} else if stale != nil {
		w.Warn(stale)
	}
	if err != nil || newer == nil {
		return err
	}
	if l.wasBehind(latest, newer, began) {
		return l.round(ctx, w, newer, waited, began)
	}
	return l.catchUp(ctx, w, newer, waited)
}

// A reportError is the caller's own failure, which ends even a watch that follows.
type reportError struct{ error }

// catchUp searches from w.From to latest, and moves w.From on as it goes. Each batch ends the
// wait, except an expired one that is empty: that is no sign that the pruned ones are over.
func (l *Log) catchUp(ctx context.Context, w *Watch, latest *window.Signed, waited wait) error {
	if w.followKeys(latest); w.From == nil {
		w.From = new(latest.First())
	}
	first := *w.From
	if first > latest.Number+1 {
		return fmt.Errorf("batch %d does not exist yet: the newest is %d", first, latest.Number)
	}
	if first > latest.Number {
		return nil
	}
	if err := w.review(latest); err != nil {
		return reportError{err}
	}
	var hasEntries sync.Map // by batch
	match := w.finder()
	find := func(b *logclient.Batch, i int, c *bundle.Contents) ([]Sighting, error) {
		hasEntries.Store(b.Number, true)
		return match(b, i, c)
	}
	// One more than the cores, since each also waits for its source.
	return scan(ctx, l, latest, w.unsearched(latest), min(runtime.GOMAXPROCS(0), 7)+1, find, func(n uint64, found []Sighting) error {
		end := latest.Size
		if head, live := latest.Batch(n); live {
			end = head.End
		}
		if err := w.checkFork(n, end); err != nil {
			return err
		}
		if err := w.report(latest, n, found); err != nil {
			return err
		}
		if _, read := hasEntries.LoadAndDelete(n); read || n >= latest.First() {
			clear(waited)
		}
		w.From = new(n + 1)
		return w.move(false)
	})
}

// unsearched yields the batches from the place to latest, less the bundles that were searched while one was open.
func (w *Watch) unsearched(latest *window.Signed) iter.Seq[api.Stretch] {
	at := w.Place
	return func(yield func(api.Stretch) bool) {
		for s := range between(*at.From, latest.Number) {
			if head, live := latest.Batch(s.Batch); live && s.Batch == at.OpenBatch && head.Start < at.OpenEnd && at.OpenEnd <= head.End {
				for i := int((at.OpenEnd - 1 - head.Start) / bundle.Width); i < bundle.Count(head); i++ {
					s.Bundles = append(s.Bundles, i)
				}
			}
			if !yield(s) {
				return
			}
		}
	}
}

func (w *Watch) move(level bool) error {
	if w.Moved == nil {
		return nil
	}
	to := w.Place
	to.Skipped = slices.Clone(to.Skipped)
	if err := w.Moved(to, level); err != nil {
		return reportError{err}
	}
	return nil
}

func (w *Watch) report(latest *window.Signed, n uint64, found []Sighting) error {
	if err := w.Report(n, latest.Number, w.sift(latest, n, found)); err != nil {
		return reportError{err}
	}
	return nil
}

// sift returns those of batch n's sightings that are new, with what is known of each. latest may be nil.
func (w *Watch) sift(latest *window.Signed, n uint64, found []Sighting) []Sighting {
	found = slices.DeleteFunc(found, func(s Sighting) bool { return n == w.OpenBatch && s.Index < w.OpenEnd })
	for i := range found {
		found[i].KnownKey = w.knows(&found[i]) || w.wasRequested(&found[i])
		if (latest == nil || !w.mark(&found[i], latest)) && w.Revoked != nil {
			w.Earlier = append(w.Earlier, found[i])
		}
	}
	return found
}

// mark notes whether a window's lists cover s, and reports that.
func (w *Watch) mark(s *Sighting, latest *window.Signed) bool {
	how, revoked := latest.RevocationOfEither(s.Index, s.KeyHash, func() []byte { return w.whole[s.KeyHash] })
	if revoked {
		s.Revoked = &how
	}
	return revoked
}

// review tells of the entries reported earlier that a new window revokes.
func (w *Watch) review(latest *window.Signed) (err error) {
	w.Earlier = slices.DeleteFunc(w.Earlier, func(s Sighting) bool {
		if w.mark(&s, latest) {
			err = cmp.Or(err, w.Revoked(s))
		}
		return s.Revoked != nil || s.Batch < latest.First()
	})
	return err
}

// A matcher finds the entries of some domains.
type matcher struct {
	domains   map[string]bool
	wildcards map[string]bool // those that cover a domain
	// needles holds text of which every match has some. Looking for a few is
	// far quicker than parsing; with many, there are none.
	needles [][]byte
}

func newMatcher(domains []string) *matcher {
	const mostNeedles = 16
	m := &matcher{domains: map[string]bool{}, wildcards: map[string]bool{}}
	for _, domain := range domains {
		domain = strings.TrimPrefix(domain, "*.")
		_, parent, _ := strings.Cut(domain, ".")
		m.domains[domain], m.wildcards["*."+parent] = true, true
		m.needles = append(m.needles, []byte(domain), []byte("*."+parent))
	}
	if len(m.needles) > mostNeedles {
		m.needles = nil
	}
	return m
}

func (m *matcher) mayMatch(data []byte) bool {
	return m.needles == nil || slices.ContainsFunc(m.needles, func(needle []byte) bool { return bytes.Contains(data, needle) })
}

func (m *matcher) matches(name string) bool {
	if strings.HasPrefix(name, "*.") && m.wildcards[name] {
		return true
	}
	for more := true; more; _, name, more = strings.Cut(name, ".") {
		if m.domains[name] {
			return true
		}
	}
	return false
}

func (m *matcher) find(b *logclient.Batch, i int, c *bundle.Contents) (found []Sighting, _ error) {
	if !m.mayMatch(c.Plain) {
		return nil, nil
	}
	var parser mtc.EntryParser
	for j, data := range c.Entries {
		if !m.mayMatch(data) {
			continue
		}
		index := b.Head.Start + uint64(i*bundle.Width+j)
		e, err := parser.Parse(data)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
		if slices.ContainsFunc(e.Names, m.matches) {
			found = append(found, Sighting{
				Batch: b.Number, Index: index, Names: slices.Clone(e.Names), KeyHash: e.KeyHash,
				NotBefore: e.NotBefore, NotAfter: e.NotAfter, Validators: policy.Set(e.Validators),
			})
		}
	}
	return found, nil
}
