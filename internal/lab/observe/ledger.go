package observe

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// partialSlack allows for an operator that has taken a window from its peers
// being heard just before those that have the entries.
const partialSlack = time.Second

// A ledger pools all that any source has shown. It is safe for concurrent use.
type ledger struct {
	*Observer

	mu          sync.Mutex
	windows     map[mtc.Hash]bool // that have been recorded
	verified    map[signatureKey]bool
	signed      map[place]mtc.Hash        // the window that an operator signed for a number
	heads       map[place]mtc.Subtree     // the head that it signed for a batch, in any window
	since       map[place]time.Time       // when it was first seen to have signed a batch
	sizes       map[int][]signedSize      // by operator, ascending
	checkpoints map[mtc.Subtree]time.Time // when each was first seen
	batches     map[uint64]*batch
	whole       uint64 // every batch of the run before this has been served whole
	lies        int
}

type signatureKey struct{ window, signature mtc.Hash }

type place struct {
	operator int
	number   uint64
}

// A batch is one that a quorum has signed.
type batch struct {
	window             *window.Signed // with every signature seen
	seen               time.Time
	published, fetched time.Time
	withheld           string    // an honest source that had the window and not the entries
	holders            []*source // that have served it whole
}

func newLedger(o *Observer) *ledger {
	return &ledger{
		Observer: o, whole: o.first,
		windows: make(map[mtc.Hash]bool), verified: make(map[signatureKey]bool),
		signed: make(map[place]mtc.Hash), heads: make(map[place]mtc.Subtree), since: make(map[place]time.Time),
		sizes: make(map[int][]signedSize), checkpoints: make(map[mtc.Subtree]time.Time), batches: make(map[uint64]*batch),
	}
}

// admit takes a source's answer for window n. Every good signature is pooled,
// even if the answer as a whole is wrong.
func (l *ledger) admit(source string, n uint64, data []byte, now time.Time) (*window.Signed, error) {
	chain := l.chain.Load()
	w, err := window.ParseSigned(chain.Policy(), data)
	if err == nil {
		err = w.CheckKnown(chain.Policy())
	}
	if err != nil {
		return nil, err
	}
	w = w.WithChain(chain)
	l.mu.Lock()
	defer l.mu.Unlock()
	hash := w.Hash()
	if !l.windows[hash] {
		l.windows[hash] = true
		l.Record.Write("window", record.Document{Time: now, Source: source, Raw: w.Window.Marshal()})
	}
	for _, signature := range w.Signatures {
		err = errors.Join(err, l.pool(source, w.Window, hash, signature, now))
	}
	switch {
	case err != nil:
		return nil, err
	case len(w.Signatures) < l.policy.Quorum:
		return nil, window.ErrNoQuorum
	case w.Number != n:
		return nil, fmt.Errorf("it is window %d", w.Number)
	}
	l.publish(w, hash, now)
	return w, nil
}

// pool verifies a signature, once, and holds its signer to P2.
func (l *ledger) pool(source string, w *window.Window, hash mtc.Hash, s window.Signature, now time.Time) error {
	raw := s.Append(nil)
	key := signatureKey{hash, sha256.Sum256(raw)}
	if l.verified[key] {
		return nil
	}
	if err := s.Verify(l.policy, w); err != nil {
		return err
	}
	l.verified[key] = true
	l.Record.Write("signature", record.Signature{Time: now, Source: source, Window: hash, Raw: raw})
	if l.liars.Has(s.Operator) {
		return nil
	}
	if !keep(l.signed, place{s.Operator, w.Number}, hash) {
		l.violations.Addf(judge.SignedTwice, "operator %d signed two windows numbered %d", s.Operator, w.Number)
	}
	for i, head := range w.Batches {
		if n := w.First() + uint64(i); !keep(l.heads, place{s.Operator, n}, head) {
			l.violations.Addf(judge.SignedTwice, "operator %d signed another head for batch %d in window %d", s.Operator, n, w.Number)
		}
	}
	return nil
}

// keep stores a value unless there is one, and reports whether they agree.
func keep[V comparable](m map[place]V, at place, value V) bool {
	old, ok := m[at]
	if !ok {
		m[at] = value
	}
	return !ok || old == value
}

// publish takes a window that a quorum has signed, and holds it to P2 and P3.
func (l *ledger) publish(w *window.Signed, hash mtc.Hash, now time.Time) {
	b := l.batches[w.Number]
	switch {
	case b == nil:
		b = &batch{window: w, seen: now}
		l.batches[w.Number] = b
		l.checkChain(l.batches[w.Number-1], b)
		l.checkChain(b, l.batches[w.Number+1])
		if early := l.policy.Close(w.Number).Sub(now); early > judge.ClockSlack {
			l.violations.Addf(judge.Early, "window %d was published %v before its close", w.Number, early)
		}
	case b.window.Hash() != hash:
		l.violations.Addf(judge.TwoHeads, "quorums signed windows %v and %v, both numbered %d", b.window.Hash(), hash, w.Number)
		return
	}
	b.window = b.window.Merge(w.Signatures...)
	for operator := range w.Signers().All() {
		for n := max(w.First(), l.first); n <= w.Number; n++ {
			keep(l.since, place{operator, n}, now)
		}
	}
}

func (l *ledger) checkChain(older, newer *batch) {
	if older == nil || newer == nil {
		return
	}
	if err := newer.window.Extends(older.window.Window); err != nil {
		l.violations.Addf(judge.TwoHeads, "window %d does not follow the one before: %v", newer.window.Number, err)
	}
}

// served takes the result of reading batch n from an honest source, which has
// been able to serve it since the given time if err is nil.
func (l *ledger) served(s *source, n uint64, since, fetched time.Time, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.batches[n]
	if errors.Is(err, logclient.ErrMissing) && b.holders == nil {
		b.withheld = s.name
	}
	if err != nil {
		return
	}
	if b.holders == nil {
		b.published, b.fetched = since, fetched
	}
	b.published = slices.MinFunc([]time.Time{b.published, since}, time.Time.Compare)
	b.holders = append(b.holders, s)
	for l.batches[l.whole] != nil && l.batches[l.whole].holders != nil {
		l.whole++
	}
}

func (l *ledger) checkWhole(n uint64) {
	if b := l.batch(n); b.withheld != "" && b.published.Sub(b.seen) > partialSlack {
		l.violations.Addf(judge.Partial, "%s showed window %d without its entries, which nobody served for %v", b.withheld, n, b.published.Sub(b.seen))
	}
}

func (l *ledger) noteLie() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lies++
}

func (l *ledger) wholeBefore() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.whole
}

// batch returns a copy of a batch that has been published.
func (l *ledger) batch(n uint64) batch {
	l.mu.Lock()
	defer l.mu.Unlock()
	return *l.batches[n]
}

func (b batch) head() mtc.Subtree { return b.window.Batches[len(b.window.Batches)-1] }

func (l *ledger) summary(n uint64) judge.Batch {
	b, closed := l.batch(n), l.policy.Close(n)
	return judge.Batch{Number: n, Entries: b.head().Size(), Published: judge.Between(closed, b.published), Fetched: judge.Between(closed, b.fetched)}
}

// signedAt returns when an operator was first seen to have signed batch n, or zero.
func (l *ledger) signedAt(operator int, n uint64) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.since[place{operator, n}]
}
