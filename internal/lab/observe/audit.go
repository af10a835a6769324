package observe

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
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

	// These are read once watching has ended.
	entered *history
	samples map[uint64][]byte // a certificate from each batch that has one
	lists   map[uint64]*revocation.List
	trees   map[uint64]tree
}

// A tree is what it takes to compute the log's root at any size within a batch.
type tree struct {
	before mtc.Edge
	leaves []mtc.Hash
}

func newAudit(o *Observer) *audit {
	a := &audit{
		Observer: o, entered: newHistory(o.Population, func(n uint64) time.Time { return o.ledger.batch(n).seen }),
		samples: make(map[uint64][]byte), lists: make(map[uint64]*revocation.List), trees: make(map[uint64]tree),
	}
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
	b, before, ok := a.fetchOutline(ctx, n)
	if !ok {
		return
	}
	if n > a.first && before.Root() != a.ledger.batch(n-1).window.Root {
		a.violations.Addf(judge.TwoHeads, "the log of window %d does not extend that of the one before", n)
	}
	a.trees[n] = tree{before, make([]mtc.Hash, b.Head.Size())}
	a.await(ctx, a.ledger.batch(n).published.Add(scenario.UsableWithin), func() bool {
		return b.Head.Size() == 0 || a.ledger.batch(n).window.Signers() == a.newest().At(n).Members()
	})
	var runs errgroup.Group
	runs.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	turn := make(chan struct{}) // Entries are noted in the log's order.
	close(turn)
	for first := 0; first < bundle.Count(b.Head); first += auditRun {
		mine, next := turn, make(chan struct{})
		turn = next
		runs.Go(func() error {
			defer close(next)
			claims := a.checkRun(ctx, b, first, min(first+auditRun, bundle.Count(b.Head)))
			<-mine
			a.note(n, claims)
			return nil
		})
	}
	_ = runs.Wait()
}

// fetchOutline returns batch n's outline and the log's edge before it, and keeps its revocation list.
func (a *audit) fetchOutline(ctx context.Context, n uint64) (b *logclient.Batch, before mtc.Edge, ok bool) {
	published := a.ledger.batch(n)
	ok = a.persist(ctx, n, func(ctx context.Context, s *source) (err error) {
		if hash := published.window.RevocationsOf(n); hash != (mtc.Hash{}) && a.lists[n] == nil {
			if a.lists[n], err = s.client.Revocations(ctx, n, hash); err != nil {
				return err
			}
			a.Record.Write("list", record.List{Time: time.Now(), Source: s.name, Batch: n, Raw: a.lists[n].Marshal()})
		}
		if b, err = s.client.Batch(ctx, n, published.head()); err == nil {
			before, err = s.client.Edge(ctx, published.window.Window, b.Outline)
		}
		return err
	})
	return b, before, ok
}

// A claim is an entry that is, to the byte, what a site asked for.
type claim struct {
	site       population.Site
	validators policy.Set
	index      uint64
}

// checkRun holds the entries of some bundles to what their sites asked for and showed, and returns those that a site asked for.
func (a *audit) checkRun(ctx context.Context, b *logclient.Batch, first, end int) (claims []claim) {
	entries, ok := a.fetchRun(ctx, b, first, end)
	if !ok {
		return nil
	}
	for i, entry := range entries {
		a.trees[b.Number].leaves[first*bundle.Width+i] = mtc.LeafHash(entry)
	}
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
			a.keepSample(b, entry, &c.site)
		}
		c.index = b.Head.Start + uint64(first*bundle.Width+i)
		claims, serials = append(claims, c), append(serials, c.site.Serial)
	}
	var shown []sites.Marks
	if !a.persist(ctx, b.Number, func(ctx context.Context, _ *source) (err error) {
		shown, err = a.Sites.Shown(ctx, serials)
		return err
	}) {
		return nil
	}
	for i, c := range claims {
		if unshown := c.validators &^ shown[i].With(sites.Passed) &^ a.liars; unshown != 0 {
			a.violations.Addf(judge.Unvalidated, "%s (%s) in batch %d names operators %v, which were not shown the right answer",
				c.site.Base(), c.site.Class.Name, b.Number, unshown)
		}
	}
	return claims
}

// note adds entries of batch n to their requests' stories.
func (a *audit) note(n uint64, claims []claim) {
	p := a.newest().At(n)
	for _, c := range claims {
		e := entering{n, c.validators, a.ledger.usable(api.Entry{Batch: n, Index: c.index, Validators: c.validators}), c.validators&a.liars != 0}
		if err := a.entered.add(p, c.site.Serial, c.site.Attempt, e); err != nil {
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
	case entry.CAID != a.policy.CAID || !entry.NotBefore.Equal(a.policy.Opening(n)) || !entry.NotAfter.Equal(a.policy.NotAfter(n)):
		return claim{}, fmt.Errorf("%s is from CA %s, valid from %v to %v", site.Base(), entry.CAID, entry.NotBefore, entry.NotAfter)
	case validators.Len() < a.policy.Quorum || validators&^a.newest().At(n).Members() != 0:
		return claim{}, fmt.Errorf("%s has the validators %v", site.Base(), validators)
	}
	return claim{site: site, validators: validators}, nil
}

// findAttempt moves site on to the attempt that has a key, if there is one.
func (a *audit) findAttempt(site *population.Site, key mtc.Hash) bool {
	for site.Attempt < population.MaxAttempts && key != sha256.Sum256(a.Keys.SPKI(site)) {
		site.Attempt++
	}
	return site.Attempt < population.MaxAttempts
}

// keepSample builds the compact certificate of a batch's first entry.
func (a *audit) keepSample(b *logclient.Batch, entry []byte, site *population.Site) {
	covers := a.ledger.batch(b.Number).window.Covers
	t, to := a.trees[b.Number], covers[len(covers)-1].Of(b.Head.Start)
	proof, err := b.Prove(t.before, to, b.Head.Start, t.leaves[:min(len(t.leaves), bundle.Width)])
	if err == nil {
		a.samples[b.Number], err = mtc.NewCertificate(entry, a.Keys.SPKI(site), b.Head.Start, to, proof)
	}
	if err != nil {
		a.violations.Addf(judge.BadCertificate, "the first entry of batch %d makes no certificate: %v", b.Number, err)
	}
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
			last := api.Entry{Batch: e.batch, Index: a.ledger.batch(e.batch).head().End - 1, Validators: e.validators}
			if t := cmp.Or(e.usable, a.ledger.usable(last)); !t.IsZero() {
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
