package observe

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

const (
	tipWait      = 10 * time.Second
	fetchTimeout = 10 * time.Second
	readTimeout  = 2 * time.Minute
	maxRest      = 2 * time.Second // between attempts to read a batch
)

// A source is an operator or a mirror.
type source struct {
	*Observer
	name     string
	operator int // 0 for a mirror
	liar     bool
	client   *logclient.Client
	wake     chan struct{} // it has shown a new window

	servedBefore atomic.Uint64 // it has served every batch of the run before this
	lastErr      atomic.Value  // the text of its latest failure

	mu     sync.Mutex
	newest uint64 // one past the highest window that it has served
	shown  map[uint64]sighting
}

// A sighting is a window as one source last served it.
type sighting struct {
	api.TipWindow
	head  mtc.Subtree
	first time.Time
}

// addSource starts to watch a source. It needs amending.
func (o *Observer) addSource(name, url string, operator int) error {
	client, err := logclient.New(url, o.policy, o.http)
	if err != nil {
		return err
	}
	s := &source{
		Observer: o, name: name, operator: operator, liar: o.liars.Has(operator), client: client,
		wake: make(chan struct{}, 1), shown: make(map[uint64]sighting),
	}
	s.servedBefore.Store(o.first)
	o.sources = append(o.sources, s)
	o.start(s)
	return nil
}

// watch fetches each window, and each new signature, as soon as the source has it.
func (s *source) watch(ctx context.Context) {
	for etag := ""; ctx.Err() == nil; {
		call, cancel := context.WithTimeout(ctx, tipWait+fetchTimeout)
		tip, tag, err := s.client.Tip(call, etag, tipWait)
		cancel()
		if tip != nil {
			err = s.fetchChanged(ctx, tip)
		}
		if etag = tag; err != nil {
			s.failed(err)
			etag = ""
		}
		if tip == nil || err != nil || s.liar {
			pace.For(ctx, retryInterval)
		}
	}
}

func (s *source) fetchChanged(ctx context.Context, tip *api.Tip) (failure error) {
	for _, claimed := range tip.Windows {
		if claimed.Number >= s.first && s.sighting(claimed.Number).TipWindow != claimed {
			failure = errors.Join(failure, s.fetchWindow(ctx, claimed.Number))
		}
	}
	return errors.Join(failure, s.fetchSizes(ctx, tip))
}

func (s *source) sighting(n uint64) sighting {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown[n]
}

func (s *source) fetchWindow(ctx context.Context, n uint64) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for {
		chain := s.chain.Load()
		if err := s.fetchOnce(ctx, n); !errors.Is(err, window.ErrUnknownPolicy) {
			return err
		}
		if err := s.learn(ctx, chain); err != nil {
			return err
		}
	}
}

func (s *source) fetchOnce(ctx context.Context, n uint64) error {
	_, err := s.client.Raw(ctx, api.WindowPath(n), window.MaxSignedSize(s.policy), func(data []byte) error {
		now := time.Now()
		w, err := s.ledger.admit(s.name, n, data, now)
		if err == nil {
			s.sighted(w, now)
		}
		return err
	})
	return err
}

func (s *source) sighted(w *window.Signed, now time.Time) {
	seen := sighting{api.TipWindow{Number: w.Number, Hash: w.Hash(), Signers: w.Signers()}, w.Batches[len(w.Batches)-1], now}
	s.Record.Write("seen", record.Seen{Time: now, Source: s.name, Number: w.Number, Window: seen.Hash, Signers: seen.Signers})
	s.mu.Lock()
	defer s.mu.Unlock()
	if old, ok := s.shown[w.Number]; ok {
		seen.first = old.first
	}
	s.shown[w.Number], s.newest = seen, max(s.newest, w.Number+1)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// failed notes an error. Only a wrong answer is a fault: a source may be down.
func (s *source) failed(err error) {
	s.lastErr.Store(err.Error())
	if _, wrong := errors.AsType[*logclient.WrongError](err); wrong && s.liar {
		s.ledger.noteLie()
	} else if wrong {
		s.violations.Addf(judge.WrongBytes, "%s: %v", s.name, err)
	}
}

// A debt is a batch that a source has shown a window for, and has yet to serve.
type debt struct {
	batch     uint64
	notBefore time.Time
	rest      time.Duration // zero before the first attempt
}

// readAll reads every batch of the run once, the newest that is due first.
func (s *source) readAll(ctx context.Context) {
	var debts []debt
	for next := s.first; ctx.Err() == nil; {
		s.mu.Lock()
		for ; next < s.newest; next++ {
			debts = append(debts, debt{batch: next})
		}
		s.mu.Unlock()
		i := len(debts) - 1
		for i >= 0 && debts[i].notBefore.After(time.Now()) {
			i--
		}
		if i < 0 {
			s.idle(ctx)
		} else if d := &debts[i]; s.read(ctx, d.batch, d.rest == 0) {
			debts = slices.Delete(debts, i, i+1)
			s.servedBefore.Store(append(debts, debt{batch: next})[0].batch)
		} else {
			d.rest = min(max(2*d.rest, retryInterval), maxRest)
			d.notBefore = time.Now().Add(d.rest)
		}
	}
}

func (s *source) idle(ctx context.Context) {
	select {
	case <-s.wake:
	case <-time.After(retryInterval):
	case <-ctx.Done():
	}
}

// read reports whether the source served batch n whole. If it does so at the
// first attempt, it has been able to since it showed the window.
func (s *source) read(ctx context.Context, n uint64, firstAttempt bool) bool {
	if s.sighting(n).first.IsZero() {
		if err := s.fetchWindow(ctx, n); err != nil {
			s.failed(err)
			return false
		}
	}
	seen, started := s.sighting(n), time.Now()
	roots, count, err := s.download(ctx, n, seen.head)
	if ctx.Err() != nil {
		return false
	}
	line := record.Served{Time: time.Now(), Source: s.name, Batch: n, Started: started, Count: count, Error: record.Text(err)}
	if err == nil {
		line.Root = mtc.Root(roots)
	}
	s.Record.Write("served", line)
	if firstAttempt {
		started = seen.first
	}
	if !s.liar {
		s.ledger.served(s, n, started, line.Time, err)
	}
	if err != nil {
		s.failed(err)
	}
	return err == nil
}

// download returns the root of each bundle, and the number of entries.
func (s *source) download(ctx context.Context, n uint64, head mtc.Subtree) (roots []mtc.Hash, count uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	batch, err := s.client.Batch(ctx, n, head)
	if err != nil {
		return nil, 0, err
	}
	err = new(logclient.Reader).Bundles(ctx, s.client, batch, 0, bundle.Count(head), func(i int, _ []byte, c *bundle.Contents) error {
		_, root := batch.Outline.Bundle(i) // which the reader has checked c against
		roots, count = append(roots, root), count+uint64(len(c.Entries))
		return nil
	})
	return roots, count, err
}
