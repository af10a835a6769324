package pledge_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/policy"
)

var seeds = flag.Uint64("seeds", 3000, "how many upgrades to simulate")

// Operators 1 to 5 are honest. The liars vote for everything under the old release, and show what they like under this one.
const honest, liars, batches = 5, 2, 4

type operator struct {
	end     uint64 // how many windows its log has
	past    pledge.Past
	kept    pledge.Statement
	marked  bool
	machine *pledge.Machine // nil under the old release
	said    pledge.Statement
	ready   bool // it has said so since it last went back
}

type world struct {
	*rand.Rand
	policy *policy.Policy
	// reckless lets any operator that is not marked go back at any time. That may cost progress, and nothing else.
	reckless  bool
	operators [honest + 1]operator

	prevotes, precommits [batches + 2]policy.Set
	published            uint64
	barred               uint64 // after all have gone back, none upgrades until so many windows exist
	begun                *pledge.Point
	// seen has the honest signatures that have left, and forged has all, for the liars' own.
	seen   [batches + 2]struct{ ready, pledges policy.Set }
	forged []pledge.Statement
	err    error
}

func (w *world) isQuorum(s policy.Set) bool { return s.Len()+liars >= w.policy.Quorum }

func (w *world) runOld(self int) {
	o := &w.operators[self]
	switch batch := o.end; {
	case o.machine != nil || batch < w.published || batch > batches:
	case !w.prevotes[batch].Has(self):
		w.prevotes[batch], o.past.Prevoted = w.prevotes[batch].With(self), batch+1
	case !w.precommits[batch].Has(self) && w.isQuorum(w.prevotes[batch]):
		w.precommits[batch], o.past.Precommitted = w.precommits[batch].With(self), batch+1
	case w.isQuorum(w.precommits[batch]):
		w.published++
	}
}

func (w *world) start(self int) {
	o := &w.operators[self]
	o.machine = pledge.New(pledge.Config{Self: self, Keys: keys(self), Past: o.past, Kept: o.kept}, w.policy, point(o.end))
	o.said = pledge.Statement{Point: point(o.end)}
}

// advance does the first so many of a step's three effects, and crashes if that is not all.
func (w *world) advance(self, effects int) {
	o := &w.operators[self]
	o.machine.Reach(w.policy, point(o.end))
	step, _ := o.machine.Advance() // These keys never fail.
	if step.Keep != nil && effects > 0 {
		o.kept, _ = pledge.Parse(step.Keep.Marshal())
		o.marked = o.marked || effects > 1
	}
	if effects < 3 {
		w.start(self)
		return
	}
	if at := step.Say.Batch; step.Say.Ready[self] != nil && !w.reckless && w.published >= w.barred && at == w.published && w.prevotes[at].Has(self) {
		w.err = fmt.Errorf("operator %d is ready for batch %d, and has prevoted in it", self, at)
	}
	o.said, o.ready = step.Say, o.ready || step.Say.Ready[self] != nil
	w.seen[o.said.Batch].ready |= o.said.Ready.Signers()
	w.seen[o.said.Batch].pledges |= o.said.Pledges.Signers()
	if !o.said.Begun {
		return
	}
	if !o.marked || w.begun != nil && *w.begun != o.said.Point {
		w.err = fmt.Errorf("operator %d begins at %d, unmarked or against %v", self, o.said.Batch, w.begun)
	}
	w.begun = new(o.said.Point)
}

func (w *world) lie(batch uint64) pledge.Statement {
	some := func(all pledge.Signatures, seen policy.Set) pledge.Signatures {
		chosen := pledge.Signatures{}
		for signer := 1; signer <= honest+liars; signer++ {
			if w.IntN(8) == 0 {
				chosen[signer] = w.forged[batch].Ready[honest+1] // not its own
			} else if signer > honest || seen.Has(signer) {
				chosen[signer] = all[signer]
			}
		}
		return chosen
	}
	all, seen := w.forged[batch], w.seen[batch]
	return pledge.Statement{Point: all.Point, Ready: some(all.Ready, seen.ready), Pledges: some(all.Pledges, seen.pledges), Begun: w.IntN(2) == 0}
}

// goBack is what the operators' people do together. It fails if any operator is marked.
func (w *world) goBack() bool {
	for _, o := range w.operators {
		if o.marked {
			return false
		}
	}
	for i := range w.operators {
		w.operators[i].machine, w.operators[i].ready = nil, false
	}
	w.barred = w.published + 1
	return true
}

func (w *world) happen(haste int) {
	self, peer := 1+w.IntN(honest), 1+w.IntN(honest+liars)
	o := &w.operators[self]
	switch roll := w.IntN(100); {
	case roll < 15:
		o.end = w.published
	case o.machine == nil && (roll >= 15+haste || !w.reckless && w.published < w.barred):
		if w.published < batches && w.IntN(haste) < 10 {
			w.runOld(self)
		}
	case o.machine == nil:
		if !w.reckless {
			o.end = max(o.end, w.barred)
		}
		w.start(self)
	case roll < 22 && !o.marked && (w.reckless || !o.ready):
		o.machine = nil
	case roll == 22 && w.IntN(10) == 0 && w.published < batches:
		w.goBack()
	case roll < 55:
		w.advance(self, min(w.IntN(24), 3))
	case peer > honest:
		o.machine.Receive(peer, w.lie(min(o.end, w.Uint64N(4*batches))))
	case peer != self && w.operators[peer].machine != nil:
		o.machine.Receive(peer, w.operators[peer].said)
	}
}

// upgrade has all the honest upgrade while the liars are silent, and reports whether all begin.
func (w *world) upgrade() bool {
	for self := 1; self <= honest; self++ {
		w.operators[self].end = w.published
		w.start(self)
	}
	all := true
	for round := range 5 {
		for self := 1; self <= honest; self++ {
			for peer := 1; peer <= honest; peer++ {
				if peer != self {
					w.operators[self].machine.Receive(peer, w.operators[peer].said)
				}
			}
			w.advance(self, 3)
			all = all && (round < 4 || w.operators[self].said.Begun)
		}
	}
	return all
}

// run returns how the upgrade ended.
func (w *world) run() (string, error) {
	haste, end := 5+w.IntN(60), "at once"
	for range w.IntN(1200) {
		w.happen(haste)
	}
	if w.begun != nil {
		end = "amid faults"
	}
	if !w.upgrade() {
		if end = "stuck"; w.goBack() {
			for i := range 4 * honest {
				w.runOld(1 + i%honest)
			}
			if w.upgrade() {
				end = "after going back"
			}
		}
	}
	switch {
	case end == "stuck" && !w.reckless:
		return end, fmt.Errorf("neither release has a quorum: %+v", w.operators[1:])
	case w.begun != nil && w.isQuorum(w.precommits[w.begun.Batch]):
		return end, fmt.Errorf("both releases have batch %d", w.begun.Batch)
	}
	for batch, seen := range w.seen {
		if both := seen.pledges & w.precommits[batch]; both != 0 {
			return end, fmt.Errorf("%v have pledged for batch %d, and precommitted in it", both, batch)
		}
	}
	return end, w.err
}

func TestUpgradesWithLiarsAndCrashes(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, honest+liars)
	forged := make([]pledge.Statement, batches+2)
	for batch := range forged {
		forged[batch] = pledge.Statement{Point: point(uint64(batch)), Ready: pledge.Signatures{}, Pledges: pledge.Signatures{}}
		all := machines(p, uint64(batch), 1, 2, 3, 4, 5)
		ready := talk(all...).Ready
		for _, m := range machines(p, uint64(batch), 1, 2, 3, 4, 5, 6, 7) {
			for peer := 1; peer <= honest+liars; peer++ {
				m.Receive(peer, pledge.Statement{Point: point(uint64(batch)), Ready: ready})
			}
			s := say(m)
			forged[batch].Ready[m.Self], forged[batch].Pledges[m.Self] = s.Ready[m.Self], s.Pledges[m.Self]
		}
	}
	ends := map[string]int{}
	for seed := range *seeds {
		end, err := (&world{Rand: rand.New(rand.NewPCG(seed, 0)), policy: p, reckless: seed%2 == 1, forged: forged}).run()
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		ends[end]++
	}
	if t.Log(ends); ends["at once"] == 0 || ends["amid faults"] == 0 || ends["after going back"] == 0 {
		t.Error("some way of ending was not reached")
	}
}
