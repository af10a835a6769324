package observe

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

// auditRun is how many bundles are fetched, and asked of the sites, at once.
const auditRun = 32

// An audit holds every entry of the log to P1, batch by batch.
type audit struct {
	*Observer
	next    atomic.Uint64 // the first batch not yet audited
	lastErr atomic.Value  // the text of its latest setback

	mu      sync.Mutex
	entered *history
	samples map[uint64][]byte // a certificate from each batch that has one
	lists   map[uint64]*revocation.List
}

func newAudit(o *Observer) *audit {
	a := &audit{Observer: o, entered: newHistory(o.Population), samples: make(map[uint64][]byte), lists: make(map[uint64]*revocation.List)}
	a.next.Store(o.first)
	return a
}

func (a *audit) run(ctx context.Context) {
	for n := a.first; pace.Poll(ctx, retryInterval, func() bool { return a.ledger.wholeBefore() > n }); n++ {
		if a.Published != nil {
			a.Published(a.ledger.summary(n))
		}
		if a.check(ctx, n); ctx.Err() != nil {
			return
		}
		a.next.Store(n + 1)
	}
}

// persist calls try, with one of the sources that have served batch n, until it
// succeeds or ctx ends.
func (a *audit) persist(ctx context.Context, n uint64, try func(context.Context, *source) error) bool {
	return pace.Poll(ctx, retryInterval, func() bool {
		call, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		holders := a.ledger.batch(n).holders
		err := try(call, holders[rand.IntN(len(holders))])
		if err != nil {
			a.lastErr.Store(err.Error())
		}
		return err == nil
	})
}

func (a *audit) check(ctx context.Context, n uint64) {
	head := a.ledger.batch(n).head()
	var b *logclient.Batch
	if !a.persist(ctx, n, func(ctx context.Context, s *source) (err error) {
		if hash := a.ledger.batch(n).window.RevocationsOf(n); hash != (mtc.Hash{}) {
			if a.lists[n], err = s.client.Revocations(ctx, n, hash); err != nil {
				return err
			}
			a.Record.Write("list", record.List{Time: time.Now(), Source: s.name, Batch: n, Raw: a.lists[n].Marshal()})
		}
		b, err = s.client.Batch(ctx, n, head)
		return err
	}) {
		return
	}
	var runs errgroup.Group
	runs.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	for first := 0; first < bundle.Count(head); first += auditRun {
		runs.Go(func() error {
			a.checkRun(ctx, b, first, min(first+auditRun, bundle.Count(head)))
			return nil
		})
	}
	_ = runs.Wait()
}

// A claim is an entry that is, to the byte, what a site asked for.
type claim struct {
	site       population.Site
	validators policy.Set
}

func (a *audit) checkRun(ctx context.Context, b *logclient.Batch, first, end int) {
	entries, ok := a.fetchRun(ctx, b, first, end)
	if !ok {
		return
	}
	var claims []claim
	var serials []population.Serial
	for i, entry := range entries {
		c, err := a.identify(b.Number, entry)
		if errors.Is(err, errGuest) {
			continue
		}
		if err != nil {
			a.violations.Addf(judge.ForgedEntry, "entry %d of batch %d: %v", first*bundle.Width+i, b.Number, err)
			continue
		}
		if first == 0 && i == 0 {
			a.keepSample(b, entries, &c.site)
		}
		claims, serials = append(claims, c), append(serials, c.site.Serial)
	}
	var shown []sites.Marks
	if !a.persist(ctx, b.Number, func(ctx context.Context, _ *source) (err error) {
		shown, err = a.Sites.Shown(ctx, serials)
		return err
	}) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, c := range claims {
		if unshown := c.validators &^ shown[i].With(sites.Passed) &^ a.liars; unshown != 0 {
			a.violations.Addf(judge.Unvalidated, "%s (%s) in batch %d names operators %v, which were not shown the right answer",
				c.site.Base(), c.site.Class.Name, b.Number, unshown)
		}
		if err := a.entered.add(c.site.Serial, c.site.Attempt, entering{b.Number, c.validators}); err != nil {
			a.violations.Addf(judge.EnteredTwice, "%s: %v", c.site.Base(), err)
		}
		if c.site.Rivals && a.entered.has(c.site.Serial, c.site.Attempt^1) {
			a.violations.Addf(judge.TwoKeys, "%s has entries for two keys from one order", c.site.Base())
		}
	}
}

// fetchRun returns and records the entries of some bundles.
func (a *audit) fetchRun(ctx context.Context, b *logclient.Batch, first, end int) (entries [][]byte, ok bool) {
	ok = a.persist(ctx, b.Number, func(ctx context.Context, s *source) error {
		entries = entries[:0]
		err := new(logclient.Reader).Bundles(ctx, s.client, b, first, end, func(_ int, _ []byte, c *bundle.Contents) error {
			for _, entry := range c.Entries {
				entries = append(entries, bytes.Clone(entry))
			}
			return nil
		})
		if err == nil && a.Record.KeepsAll() {
			index := b.Head.Start + uint64(first*bundle.Width)
			a.Record.Write("entries", record.Entries{Time: time.Now(), Source: s.name, Batch: b.Number, Index: index, Entries: entries})
		}
		return err
	})
	return entries, ok
}

var errGuest = errors.New("the entry is a guest's")

// identify finds the site that asked for an entry of batch n.
func (a *audit) identify(n uint64, raw []byte) (claim, error) {
	entry, err := mtc.ParseEntry(raw)
	if err != nil {
		return claim{}, err
	}
	if len(entry.Names) == 0 {
		return claim{}, errors.New("it has no name")
	}
	if a.Guests && !slices.ContainsFunc(entry.Names, func(name string) bool { return !strings.HasSuffix(name, "."+population.GuestDomain) }) {
		return claim{}, errGuest
	}
	site, _, _, ok := a.Population.Lookup(strings.TrimPrefix(entry.Names[0], "*."))
	validators := policy.Set(entry.Validators)
	switch {
	case !ok || !slices.Equal(entry.Names, site.SortedNames()):
		return claim{}, fmt.Errorf("no site asked for the names %q", entry.Names)
	case !a.findAttempt(&site, entry.KeyHash):
		return claim{}, fmt.Errorf("%s asked for another key", site.Base())
	case entry.CAID != a.policy.CAID || !entry.NotBefore.Equal(a.policy.Close(n)) || !entry.NotAfter.Equal(a.policy.NotAfter(n)):
		return claim{}, fmt.Errorf("%s is from CA %s, valid from %v to %v", site.Base(), entry.CAID, entry.NotBefore, entry.NotAfter)
	case validators.Len() < a.policy.Quorum || validators&^a.newest().At(n).Members() != 0:
		return claim{}, fmt.Errorf("%s has the validators %v", site.Base(), validators)
	}
	return claim{site, validators}, nil
}

// findAttempt moves site on to the attempt that has a key, if there is one.
func (a *audit) findAttempt(site *population.Site, key mtc.Hash) bool {
	for site.Attempt < population.MaxAttempts && key != sha256.Sum256(a.Keys.SPKI(site)) {
		site.Attempt++
	}
	return site.Attempt < population.MaxAttempts
}

// keepSample builds the certificate of a batch's first entry.
func (a *audit) keepSample(b *logclient.Batch, entries [][]byte, site *population.Site) {
	var leaves []mtc.Hash
	for _, entry := range entries[:min(len(entries), bundle.Width)] {
		leaves = append(leaves, mtc.LeafHash(entry))
	}
	proof := slices.Concat(mtc.NewTree(leaves).Proof(0), mtc.NewTree(b.Outline.Roots()).Proof(0))
	der, err := mtc.NewCertificate(entries[0], a.Keys.SPKI(site), b.Head.Start, b.Head, proof)
	if err != nil {
		a.violations.Addf(judge.BadCertificate, "the first entry of batch %d makes no certificate: %v", b.Number, err)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.samples[b.Number] = der
}

// usability is when the sites that were first entered in a batch had certificates
// that verified, from that batch or from a second entry.
type usability struct {
	sites, prompt int
	last          judge.Seconds // from the close, of those that ever had one
}

// usable returns the usability of each batch before end.
func (a *audit) usable(end uint64) map[uint64]usability {
	batches := make(map[uint64]usability)
	for story, count := range a.entered.stories() {
		n := story[0].batch
		if n >= end {
			continue
		}
		var times []time.Time
		for _, e := range story {
			if t, ok := a.ledger.usable(e.batch, e.validators); ok {
				times = append(times, t)
			}
		}
		u := batches[n]
		u.sites += count
		if times != nil {
			first := slices.MinFunc(times, time.Time.Compare)
			u.last = max(u.last, judge.Between(a.policy.Close(n), first))
			if first.Sub(a.ledger.batch(n).published) <= scenario.UsableWithin {
				u.prompt += count
			}
		}
		batches[n] = u
	}
	return batches
}
