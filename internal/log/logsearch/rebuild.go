package logsearch

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// A Query says which certificate to rebuild.
type Query struct {
	Key   []byte  // DER SubjectPublicKeyInfo
	Name  string  // if set, the certificate must cover it, and a source's index may find it
	Batch *uint64 // if set, the only batch to search
	// Progress, if set, is told of each batch that has been searched.
	Progress func(batch uint64)
}

const (
	hintTimeout     = 2 * time.Second
	parallelBatches = 4
)

var (
	errFound    = errors.New("found")
	errUnsigned = errors.New("too few of its validators have signed the newest slice: try again, at the latest after the close, or name an earlier batch")
)

// Rebuild returns the newest certificate for a key that verifies now. One of the open batch is standalone.
func (l *Log) Rebuild(ctx context.Context, q Query) (der []byte, _ error) {
	var refusal error // of the newest certificate that was found
	latest, unread, err := l.openThenLatest(ctx, func(latest *window.Signed) (unread error) {
		for round := 0; ; round++ { // A slice is served as soon as any quorum has signed it.
			if der, refusal, unread = l.rebuildOpen(ctx, latest, q); !errors.Is(unread, errUnsigned) || round == 2 || !l.rest(ctx, round, unread) {
				return unread
			}
		}
	})
	open, _ := logclient.Before(latest)
	switch _, fork := errors.AsType[*verify.ConflictError](err); {
	case der != nil && !fork:
		return der, nil
	case fork || latest == nil && err != nil:
		return nil, err
	case unread != nil && !errors.Is(unread, logclient.ErrTooFew): // In an outage, an owner needs what there is.
		return nil, unread
	case latest == nil || q.Batch != nil && *q.Batch == open && l.hasOpen(latest):
		return nil, cmp.Or(refusal, unread, fmt.Errorf("no entry in batch %d, which is still open, has this key", open))
	}
	return l.rebuildClosed(ctx, latest, q, cmp.Or(refusal, unread))
}

// rebuildOpen returns neither a certificate nor an error if the open batch has no entry for the query.
// An entry that the newest slice cannot prove is unread, since it may have a certificate by an earlier one.
func (l *Log) rebuildOpen(ctx context.Context, latest *window.Signed, q Query) (_ []byte, refusal, unread error) {
	if batch, _ := logclient.Before(latest); q.Batch != nil && *q.Batch != batch {
		return nil, nil, nil
	}
	open, found, unread := scanOpen(ctx, l, latest, nil, 0, keyFinder(q.Key))
	for _, m := range slices.Backward(found) {
		der, err := l.standalone(latest, open, m)
		if err == nil {
			err = l.heads.Verifier().Verify(der, q.Name, time.Now())
		}
		if err == nil {
			return der, nil, unread
		}
		if (policy.Set(m.Validators)&open.Slice.Signers()).Len() < l.policy.Quorum && !errors.Is(err, verify.ErrWrongName) {
			if der = l.fromOperator(ctx, m, q); der != nil {
				return der, nil, nil
			}
			return nil, nil, fmt.Errorf("the key has an entry in batch %d, but %w", open.Number, errUnsigned)
		}
		refusal = cmp.Or(refusal, fmt.Errorf("the key has an entry in batch %d, but: %w", open.Number, err))
	}
	return nil, refusal, unread
}

// fromOperator returns an entry's certificate as its request's status has it, or nil. Operators keep the signatures of earlier slices.
func (l *Log) fromOperator(ctx context.Context, m match, q Query) []byte {
	for _, s := range l.ordered() {
		if der, err := certificateAt(ctx, s, m.Index); err == nil && l.heads.Verifier().Verify(der, q.Name, time.Now()) == nil {
			return der
		}
	}
	return nil
}

func (l *Log) rebuildClosed(ctx context.Context, latest *window.Signed, q Query, refusal error) (der []byte, err error) {
	newest, oldest := latest.Number, latest.First()
	if q.Batch != nil {
		if _, live := latest.Batch(*q.Batch); !live {
			return nil, fmt.Errorf("batch %d is not live: those are %d to %d", *q.Batch, oldest, newest)
		}
		newest, oldest = *q.Batch, *q.Batch
	}
	report := func(n uint64, found []match) (err error) {
		for _, m := range slices.Backward(found) {
			if der, err = l.compact(ctx, latest, m); err != nil {
				return err
			}
			if err = l.heads.Verify(ctx, der, q.Name); err == nil {
				return errFound
			}
			refusal = cmp.Or(refusal, fmt.Errorf("the key has an entry in batch %d, but: %w", n, err))
		}
		if q.Progress != nil {
			q.Progress(n)
		}
		return nil
	}
	// A hint that is wrong costs only the time to find that out.
	err = scan(ctx, l, latest, slices.Values(l.hint(ctx, q.Name, oldest, newest)), parallelBatches, keyFinder(q.Key), report)
	if !errors.Is(err, errFound) {
		err = scan(ctx, l, latest, between(newest, oldest), parallelBatches, keyFinder(q.Key), report)
	}
	if errors.Is(err, errFound) {
		return der, nil
	}
	return nil, cmp.Or(err, refusal, fmt.Errorf("no entry in batches %d to %d has this key", oldest, newest))
}

// Newest returns for each of some different keys the certificate of its newest live entry, or nil if it has none.
// They may not verify. It reads the log once, and fails if that may be out of date.
func (l *Log) Newest(ctx context.Context, keys [][]byte) ([][]byte, error) {
	find := keyFinder(keys...)
	newest, indexes := make([][]byte, len(keys)), make([]uint64, len(keys))
	keep := func(matches []match, build func(match) ([]byte, error)) (err error) {
		for _, m := range matches {
			if m.Index >= indexes[m.key] && err == nil {
				indexes[m.key] = m.Index
				newest[m.key], err = build(m)
			}
		}
		return err
	}
	latest, unread, stale := l.openThenLatest(ctx, func(latest *window.Signed) error {
		open, matches, err := scanOpen(ctx, l, latest, nil, 0, find)
		return cmp.Or(err, keep(matches, func(m match) ([]byte, error) { return l.standalone(latest, open, m) }))
	})
	if latest == nil {
		return newest, cmp.Or(unread, stale)
	}
	err := scan(ctx, l, latest, between(latest.First(), latest.Number), parallelBatches, find, func(_ uint64, matches []match) error {
		return keep(matches, func(m match) ([]byte, error) { return l.compact(ctx, latest, m) })
	})
	return newest, cmp.Or(err, unread, stale)
}

// hint returns where one source says that a name's entries are, among some batches.
// It returns nothing if there is no name, or if no source that has those batches says.
func (l *Log) hint(ctx context.Context, name string, oldest, newest uint64) []api.Stretch {
	if name == "" {
		return nil
	}
	for _, s := range l.ordered() {
		var hint api.Hint
		call, cancel := context.WithTimeout(ctx, hintTimeout)
		// The tip comes first, so that the hint is at least as new.
		if tip, _, err := s.Tip(call, "", 0); err != nil || len(tip.Windows) == 0 || tip.Windows[0].Number < newest {
			cancel()
			continue
		}
		err := s.JSON(call, api.PathNames+"/"+url.PathEscape(name), api.MaxHintSize, &hint)
		cancel()
		if err == nil {
			places := slices.DeleteFunc(hint.Places, func(p api.Stretch) bool { return p.Batch < oldest || p.Batch > newest })
			slices.SortFunc(places, func(a, b api.Stretch) int { return cmp.Compare(b.Batch, a.Batch) })
			return slices.CompactFunc(places, func(a, b api.Stretch) bool { return a.Batch == b.Batch })
		}
	}
	return nil
}

// A match is an entry for a key, with what it takes to prove it.
type match struct {
	*mtc.Certificate
	batch  *logclient.Batch
	leaves []mtc.Hash // of its bundle
	key    int        // its place among those that were wanted
}

// keyFinder finds the entries that have any of some keys.
func keyFinder(keys ...[]byte) finder[match] {
	wanted, last := make(map[mtc.Hash]int, len(keys)), mtc.Hash{}
	for at, key := range keys {
		last = sha256.Sum256(key)
		wanted[last] = at
	}
	return func(b *logclient.Batch, i int, c *bundle.Contents) (matches []match, _ error) {
		if len(keys) == 1 && !bytes.Contains(c.Plain, last[:]) { // which is far quicker than parsing
			return nil, nil
		}
		var leaves []mtc.Hash
		var parser mtc.EntryParser
		for j, data := range c.Entries {
			e, err := parser.Parse(data)
			if err != nil {
				continue
			}
			if at, ok := wanted[e.KeyHash]; ok {
				certificate, err := mtc.CertificateOf(bytes.Clone(data), keys[at], b.Head.Start+uint64(i*bundle.Width+j))
				if err != nil {
					return nil, err
				}
				if leaves == nil {
					leaves = slices.Clone(c.Leaves)
				}
				matches = append(matches, match{certificate, b, leaves, at})
			}
		}
		return matches, nil
	}
}

// compact returns the certificate of an entry that latest lists.
func (l *Log) compact(ctx context.Context, latest *window.Signed, m match) ([]byte, error) {
	b, place := m.batch, int(m.Index-m.batch.Head.Start)
	if latest.FormatOf(b.Number) != window.Format3 {
		within, above := mtc.NewTree(m.leaves).Proof(place%bundle.Width), mtc.NewTree(b.Outline.Roots()).Proof(place/bundle.Width)
		return latest.Compact(m.Certificate, append(within, above...))
	}
	var before mtc.Edge
	err := l.ask(ctx, mayPass, func(ctx context.Context, c *logclient.Client) error {
		own, err := c.Window(ctx, b.Number)
		if err == nil {
			before, err = c.Edge(ctx, own.Window, b.Outline)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading the log's edge before batch %d: %w", b.Number, err)
	}
	_, to, _ := latest.SubtreeOf(m.Index)
	path, err := b.Prove(before, to, m.Index, m.leaves)
	if err != nil {
		return nil, err
	}
	return latest.Compact(m.Certificate, path)
}
