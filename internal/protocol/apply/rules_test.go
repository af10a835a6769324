package apply_test

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
)

// sliceUnder makes a slice under some rules, of a seal whose yeses are under those or others.
func (l *log) sliceUnder(rules, yeses seal.Rules, it seal.Item) *apply.Result {
	return l.sliceOfAllUnder(rules, yeses, l.seal(it))
}

func (l *log) sliceOfAllUnder(rules, yeses seal.Rules, seals ...sealed) *apply.Result {
	for _, s := range seals {
		for _, e := range s.Endorsements {
			e.Rules = yeses
		}
	}
	c, parcels := l.propose(l.Earliest(), seals...)
	c.Rules = rules
	return l.decide(c, parcels)
}

func TestAYesCountsOnlyUnderItsOwnRules(t *testing.T) {
	for _, rules := range []seal.Rules{seal.Rules0, seal.Rules1} {
		for _, yeses := range []seal.Rules{seal.Rules0, seal.Rules1} {
			l := newLog(t, policy.Policy{})
			if fate := l.sliceUnder(rules, yeses, l.item(0)).Fates[0][0]; (fate == apply.Entered) != (rules == yeses) {
				t.Errorf("under rules %d, yeses under %d leave a request %v", rules, yeses, fate)
			}
		}
	}
}

func TestAnEndorsementSignsItsRules(t *testing.T) {
	l := newLog(t, policy.Policy{})
	e := seal.Endorse(l.Policy(), l.seal(l.item(0)).Parcel, 1, seal.Bitmap{}.With(0), 0, l.Time(), sealtest.Signer(l.Policy(), 1))
	if err := e.Verify(l.Policy(), message.NewVerifier()); err != nil {
		t.Fatal(err)
	}
	if e.Rules = seal.Rules0; e.Verify(l.Policy(), message.NewVerifier()) == nil {
		t.Error("a door can date a yes back to the old rules")
	}
}

func TestTheRulesNeverGoBack(t *testing.T) {
	l := newLog(t, policy.Policy{})
	refuses := func(name string, s *apply.State) {
		if _, err := s.Next(&apply.Change{Number: s.Number() + 1, Batch: s.Batch(), Time: s.Earliest()}); err == nil {
			t.Errorf("%s takes a change under the old rules", name)
		}
		if s.Check(&apply.Proposal{Number: s.Number() + 1, Time: s.Earliest()}, nil) == nil {
			t.Errorf("%s takes a proposal under the old rules", name)
		}
	}
	l.sliceUnder(seal.Rules0, seal.Rules0, l.item(0))
	l.slice()
	refuses("a state", l.State)
	refuses("a snapshot", l.follower)
	l.close()
	refuses("the next batch", l.follower)
	refuses("an operator that has leapt", must(apply.ParseOpening(l.Policy(), l.Window(), l.Opening()))(t))
}

// A peer could otherwise have an operator that catches up go on from another state.
func TestAHeadCoversItsRules(t *testing.T) {
	l := newLog(t, policy.Policy{})
	for _, change := range []apply.Change{{Number: 1, Time: l.Earliest()}, {Number: 1, Time: l.Policy().Close(0)}} {
		old := must(l.Next(&change))(t)
		if change.Rules = seal.Rules1; must(l.Next(&change))(t).Head().Hash() == old.Head().Hash() {
			t.Errorf("a slice at %v has one head under both rules", change.Time)
		}
	}
}

func TestLaterRulesAreRefusedByName(t *testing.T) {
	l := newLog(t, policy.Policy{})
	later := &apply.Proposal{Rules: seal.CurrentRules + 1, Number: 1}
	if _, err := apply.ParseProposal(l.Policy(), later.Marshal()); err == nil || !strings.Contains(err.Error(), "a later release") {
		t.Errorf("got %v", err)
	}
}
