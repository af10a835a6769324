// Package revoker plays a scenario's revocations, through the public client, and holds
// the log's lists to them: each in the batch of its receipt, and nothing else.
package revoker

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
)

// A Revoker serves one run.
type Revoker struct {
	Record *record.Writer // may be nil

	scenario   *scenario.Scenario
	population *population.Population
	subjects   *population.SubjectKeys
	keys       []*keys.Keys
	policy     *policy.Policy
	client     *client.Client
	party      *mtctls.Updater // a relying party
	violations judge.Violations

	mu      sync.Mutex
	wanted  int       // of the load's certificates
	stock   []holding // those not yet used
	revoked []holding
	spared  []holding // that only strangers have asked to revoke
	granted []*revocation.List
	last    uint64 // the last batch that has had a revocation
}

type holding struct {
	site population.Site
	der  []byte
	*mtc.Certificate
}

// New takes the founding operators' keys.
func New(s *scenario.Scenario, sites *population.Population, subjects *population.SubjectKeys, operators []*keys.Keys) (_ *Revoker, err error) {
	p := sites.Policy()
	r := &Revoker{scenario: s, population: sites, subjects: subjects, keys: operators, policy: p, client: client.New(p, client.Options{})}
	for _, v := range s.Revocations {
		r.wanted += v.Owners()
	}
	r.party, err = mtctls.NewUpdater(p, mtctls.Options{})
	return r, err
}

// Offer is told of each certificate that the load has verified.
func (r *Revoker) Offer(site *population.Site, der []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wanted == 0 {
		return
	}
	cert, _ := mtc.ParseCertificate(der) // It has been verified.
	if !slices.ContainsFunc(r.stock, func(h holding) bool { return h.site.Serial == site.Serial }) {
		r.wanted, r.stock = r.wanted-1, append(r.stock, holding{*site, der, cert})
	}
}

// Run returns what it has found, and the last batch that has a revocation.
func (r *Revoker) Run(ctx context.Context) (judge.Findings, uint64) {
	plan := &r.scenario.Load
	ctx, cancel := context.WithDeadline(ctx, r.policy.Close(plan.First+uint64(plan.Batches)).Add(plan.Drain.Duration))
	defer cancel()
	var running sync.WaitGroup
	for i, v := range r.scenario.Revocations {
		running.Go(func() {
			if pace.For(ctx, time.Until(r.policy.Opening(plan.First+v.Batch).Add(r.policy.Period/4))) {
				r.play(ctx, v, rand.New(rand.NewPCG(r.scenario.Seed, uint64(i))))
			}
		})
	}
	running.Wait()
	findings := judge.Findings{Version: judge.Version}
	if len(r.scenario.Revocations) > 0 {
		findings.Revoked = r.audit(ctx)
	}
	findings.Violations = r.violations.List()
	return findings, r.last
}

func (r *Revoker) play(ctx context.Context, v scenario.Revocation, dice *rand.Rand) {
	var running sync.WaitGroup
	defer running.Wait()
	if v.Scattered+v.Batches > 0 {
		running.Go(func() { r.decide(ctx, v, dice) })
	}
	r.mu.Lock()
	holdings := r.stock[:min(len(r.stock), v.Owners())]
	r.stock = r.stock[len(holdings):]
	r.mu.Unlock()
	if len(holdings) < v.Owners() {
		r.violations.Addf(judge.IncompleteTrial, "batch %d has %d certificates to revoke, not %d", v.Batch, len(holdings), v.Owners())
	}
	for i, h := range holdings {
		wish := client.Revocation{Certificate: h.der, Signer: r.subjects.Signer(&h.site), Compromised: i < v.Compromised}
		by := "key"
		switch i -= v.Compromised + v.ByKey; {
		case i >= v.ByAccount:
			wish.Signer = r.population.OtherAccount().Key
			running.Go(func() { r.intrude(ctx, h, wish) })
			continue
		case i >= 0:
			by, wish.Signer = "account", r.population.Account(&h.site).Key
		case wish.Compromised:
			by = "compromised"
		}
		running.Go(func() { r.revoke(ctx, h, by, wish) })
	}
}

func (r *Revoker) recordOwners(h holding, by string, receipts promise) {
	if r.Record.Keeps(h.site.Serial) {
		r.Record.Write("revocation", record.Revocation{Time: time.Now(), By: by, Site: h.site.Serial, Attempt: h.site.Attempt, Held: receipts})
	}
}

func (r *Revoker) intrude(ctx context.Context, h holding, wish client.Revocation) {
	defer r.recordOwners(h, "stranger", nil)
	if _, err := r.client.Revoke(ctx, wish); !errors.As(err, new(*client.RefusedError)) && !errors.As(err, new(*client.RejectedError)) {
		r.violations.Addf(judge.WronglyRevoked, "a stranger's revocation of %s ends with: %v", h.site.Base(), err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spared = append(r.spared, h)
}

func (r *Revoker) revoke(ctx context.Context, h holding, by string, wish client.Revocation) {
	var receipts promise
	wish.Acknowledged = receipts.note
	batch, err := r.client.Revoke(ctx, wish)
	r.recordOwners(h, by, receipts)
	if !r.judge(h.site.Base(), receipts, batch, err) {
		return
	}
	// By now the request has all the entries that it will ever have.
	whole, err := r.client.NewRevocation(ctx, wish)
	if err != nil {
		r.violations.Addf(judge.IncompleteTrial, "the entries of %s: %v", h.site.Base(), err)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if negated := revocation.Negated(h.PublicKey); wish.Compromised && negated != nil {
		r.granted = append(r.granted, revocation.New(nil, []mtc.Hash{sha256.Sum256(negated)}))
	}
	r.revoked, r.granted = append(r.revoked, h), append(r.granted, whole.Revocation.List)
}

// decide draws from the batches of the history that outlast the run.
func (r *Revoker) decide(ctx context.Context, v scenario.Revocation, dice *rand.Rand) {
	if !r.refresh(ctx, r.scenario.Load.First-1) {
		return
	}
	w := r.party.Verifier().View()[0]
	var ranges []revocation.Range
	var heads []mtc.Subtree
	for n := r.scenario.Load.First - 1; len(heads)+len(ranges) < int(r.scenario.Consortium.History)-r.scenario.Load.Batches-2; n-- {
		if head, _ := w.Batch(n); len(ranges) < v.Batches {
			ranges = append(ranges, revocation.Range{Start: head.Start, End: head.End})
		} else {
			heads = append(heads, head)
		}
	}
	for drawn := map[uint64]bool{}; len(drawn) < v.Scattered; {
		head := heads[dice.IntN(len(heads))]
		if head.Size() == 0 {
			r.violations.Addf(judge.IncompleteTrial, "the history is longer than the window")
			return
		}
		index := head.Start + dice.Uint64N(head.Size())
		drawn[index], ranges = true, append(ranges, revocation.One(index))
	}
	d := &request.Decision{List: revocation.New(ranges, nil)}
	var err error
	for i, k := range r.keys[:r.policy.Quorum] {
		err = errors.Join(err, d.Approve(r.policy, i+1, k.Cosign))
	}
	var receipts promise
	batch, failure := r.client.Enact(ctx, d, receipts.note)
	r.Record.Write("revocation", record.Revocation{Time: time.Now(), By: "operators", Raw: d.List.Marshal(), Held: receipts})
	if r.judge("the operators' decision", receipts, batch, errors.Join(err, failure)) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.granted = append(r.granted, d.List)
	}
}

// A promise is the batches of a revocation's receipts.
type promise []uint64

func (p *promise) note(ack client.Ack) { *p = append(*p, ack.Receipt.Batch) }

func (r *Revoker) judge(what string, p promise, batch uint64, err error) (revoked bool) {
	if err != nil || len(p) == 0 || batch != slices.Max(p) {
		r.violations.Addf(judge.NotRevoked, "%s has receipts for the batches %v, and came to batch %d: %v", what, p, batch, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = max(r.last, batch)
	return err == nil
}

// refresh brings the relying party up to a window.
func (r *Revoker) refresh(ctx context.Context, n uint64) bool {
	var err error
	ok := pace.Poll(ctx, 100*time.Millisecond, func() bool {
		err = r.party.Refresh(ctx)
		view := r.party.Verifier().View()
		return len(view) > 0 && view[0].Number >= n
	})
	if !ok {
		r.violations.Addf(judge.Stale, "a relying party cannot get window %d: %v", n, err)
	}
	return ok
}

// audit compares what a relying party refuses with what was granted.
func (r *Revoker) audit(ctx context.Context) (lists []judge.Revoked) {
	if !r.refresh(ctx, r.last) {
		return nil
	}
	verifier, now := r.party.Verifier(), time.Now()
	w, granted := verifier.View()[0], revocation.Merge(r.granted...)
	if !w.Revoked().Includes(granted) {
		r.violations.Addf(judge.NotRevoked, "the lists of window %d lack some of what was granted", w.Number)
	}
	if !granted.Includes(w.Revoked()) {
		r.violations.Addf(judge.WronglyRevoked, "the lists of window %d have more than was granted", w.Number)
	}
	for _, h := range r.revoked {
		if err := verifier.Verify(h.der, "", now); !errors.Is(err, verify.ErrRevoked) {
			r.violations.Addf(judge.NotRevoked, "verifying %s gives: %v", h.site.Base(), err)
		}
	}
	fastest := time.Duration(0)
	for _, h := range r.spared {
		const repeats = 200
		var err error
		began := time.Now()
		for range repeats {
			err = verifier.Verify(h.der, "", now)
		}
		if each := time.Since(began) / repeats; fastest == 0 || each < fastest {
			fastest = each
		}
		if err != nil {
			r.violations.Addf(judge.WronglyRevoked, "verifying %s gives: %v", h.site.Base(), err)
		}
	}
	for _, list := range w.Lists() {
		batch := w.First() + uint64(slices.Index(w.Revocations, list.Hash()))
		lists = append(lists, judge.Revoked{Batch: batch, Indexes: list.Count(), Keys: len(list.Keys()), Bytes: list.Size(), Verify: fastest})
	}
	return lists
}
