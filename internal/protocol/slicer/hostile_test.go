package slicer

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A quorum has prevoted, nobody is locked, and only the leader had synced the body.
func TestPrevotesOutlastAnOutageWithoutTheirLeader(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.lose = dropping(everyone, everyone, message.SliceVotes)
	c.op(1).submit(c.request())
	c.settle()
	for _, a := range c.actors {
		a.crash()
	}
	c.lose = nil
	for number := range (everyone &^ set(2)).All() { // The leader stays down.
		c.op(number).boot()
	}
	c.expect(c.op(1).submit(c.request()), 10*time.Second, Complete)
}

// keeps reports whether the write-ahead log has the signatures of all those operators on a slice.
func (a *actor) keeps(slice uint64, signers policy.Set) bool {
	return slices.ContainsFunc(a.wal, func(w Write) bool {
		m, err := message.ParseSliced(a.newest, w.Raw)
		if err != nil {
			return false
		}
		s, ok := m.Body.(*window.SignedSlice)
		return ok && s.Number == slice && signers&^s.Signers() == 0
	})
}

// The public log need not sync signatures on an ordinary slice, so a power cut leaves only what the slicer has.
func TestACertificateWaitsUntilItsSignaturesAreOnAQuorumsDisks(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
	answer := c.op(1).issue()
	var keepers policy.Set
	for _, a := range c.actors {
		if a.keeps(answer.Signed.Number, answer.Entry.Validators) {
			keepers = keepers.With(a.number)
		}
	}
	if keepers.Len() < c.founding.Quorum {
		t.Errorf("only %v have synced them", keepers)
	}
}

// The liar packs the request first in each batch, leaves two validators out, and signs nothing.
func TestWithoutInstantAnotherDoorsEntryDoesNotStrandARequest(t *testing.T) {
	c := newCast(t, policy.Policy{}, 7)
	c.op(7).crash()
	r := c.request()
	var id request.ID
	for batch := range c.founding.Lifetime + 3 {
		entries, _ := c.op(1).find(r.ID(c.founding))
		item := sealtest.Wrap(c.founding, r)
		item.Stamp, item.Related = batch, related(entries)
		if sealed := c.sealAs(7, set(2, 3, 4, 5), item); sealed != nil {
			c.forge(7, 1, message.SliceSeal, sealed)
		}
		if c.wait(time.Second); batch == 0 {
			id = c.op(1).submit(r)
		}
		c.passClose()
		c.expect(id, time.Second, Complete) // from the first close on, and not only by its last chance
	}
}

// sealAs has a door that is down pack an item, and seal it with its own yes and those of some others. It is nil if they refuse.
func (c *cast) sealAs(door int, others policy.Set, item seal.Item) *seal.Seal {
	p, sign, state := c.founding, sealtest.Signer(c.founding, door), c.op(1).machine.state
	parcel := seal.Pack(p, door, state.Batch(), 0, []seal.Item{item}, sign)
	for to := range others.All() {
		c.forge(door, to, message.SliceParcel, parcel)
	}
	c.settle()
	endorsements := []*seal.Endorsement{seal.Endorse(p, parcel.Ref, door, seal.Bitmap{}.With(0), state.Number(), c.clock, sign)}
	for from := range others.All() {
		if h := c.op(from).machine.pool.byName[parcel.Name]; h != nil && h.reply != nil {
			m, err := message.ParseSliced(p, h.reply)
			c.check(err)
			endorsements = append(endorsements, m.Body.(*message.Reply).Endorsement)
		}
	}
	if len(endorsements) < p.Quorum {
		return nil
	}
	return seal.New(p, endorsements, sign)
}

// A slice goes to the index while its decision is being synced, so after a crash the index can be ahead.
func TestARevocationIsNotGrantedByAnEarlierHead(t *testing.T) {
	c := newCast(t, hourly, 7)
	index := c.op(1).issue().Entry.Index
	revocation := sealtest.Revocation(c.founding, c.sites, 0, index, false).Request
	isPrecommit := func(m *message.Message) bool {
		votes, ok := m.Body.(agree.Votes)
		return ok && votes[0].Step == agree.Precommit
	}
	hold := func(exempt int) func(_, _ int, _ *message.Message) bool {
		return func(_, to int, m *message.Message) bool {
			if pulse, ok := m.Body.(*message.Pulse); ok {
				pulse.Enclosed = nil
			}
			return to != exempt && isPrecommit(m)
		}
	}
	c.lose, c.op(1).stalls = hold(1), is[*Sign]
	c.op(1).submit(revocation)
	c.wait(200 * time.Millisecond)
	if c.op(1).summary().Stored != 2 {
		t.Fatalf("operator 1 stands at %+v", c.op(1).summary())
	}
	c.op(1).crash()
	c.op(1).wal = slices.DeleteFunc(c.op(1).wal, func(w Write) bool {
		m, err := message.ParseSliced(c.founding, w.Raw)
		decided, _ := message.SkimOutcome(w.Raw)
		return err == nil && (decided == 2 || w.Until == 2 && isPrecommit(m) && m.Body.(agree.Votes)[0].Operator != 1)
	})
	c.lose, c.op(1).stalls = hold(0), nil
	c.op(1).boot()
	id := c.op(1).submit(revocation)
	c.wait(time.Second)
	c.lose = nil
	if answer := c.expect(id, 5*time.Second, Granted); answer.Signed.Number < 2 {
		t.Errorf("it is granted by slice %d, which does not have it", answer.Signed.Number)
	}
}

func TestOneWantCannotHaveAParcelCopiedHundredsOfTimes(t *testing.T) {
	c := newCast(t, hourly, 4)
	var items []seal.Item
	for range seal.MaxItems {
		r := c.request()
		r.Proof = make([]byte, 3500)
		items = append(items, sealtest.Wrap(c.founding, r))
	}
	parcel := seal.Pack(c.founding, 4, 0, 0, items, sealtest.Signer(c.founding, 4))
	c.forge(4, 1, message.SliceParcel, parcel)
	c.settle()
	c.op(1).event(func(machine *Machine) {
		machine.Receive(4, &message.Message{Body: slices.Repeat(message.Want{parcel.Name}, maxNames)})
	})
	sent := 0
	for _, l := range c.mail {
		sent += len(l.raw)
	}
	if sent < parcel.Size || sent > 16<<20 {
		t.Errorf("one step has made %d MiB of answers", sent>>20)
	}
}

func TestAPeersRecallsInOneRoundAreBoundedInBytes(t *testing.T) {
	for size, want := range map[int]int{pageOfRecordsSize: maxRecalls, 15 << 20: 3} {
		c := newCast(t, hourly, 4)
		c.op(1).stalls = is[*Recall]
		c.op(1).event(func(machine *Machine) {
			p, served := machine.peers.find(4), 0
			for range 2 * maxRecalls {
				if machine.gossip.serveRecall(p, &message.Recall{Kind: message.SliceChanges, From: 1, To: 1}); p.recalling {
					machine.gossip.recalled(&Recall{peer: 4, answer: make([]byte, size)})
					served++
				}
			}
			if served != want {
				t.Errorf("a peer gets %d pages of %d MiB in a round, want %d", served, size>>20, want)
			}
			machine.ready = Ready{} // The pages are not messages.
		})
	}
}

// The host gives the slicer all that has come before each step, so a close need never be the last slice in one.
func TestAnAmendmentIsProvenThoughItsCloseIsPassedWithinAStep(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(1).amend(policytest.Rotate(1))
	c.lose = func(_, to int, m *message.Message) bool {
		signed, ok := m.Body.(*window.SignedSlice)
		return to == 7 && (ok && signed.Closes() || m.Kind == message.Amended || m.Kind == message.SliceChanges)
	}
	c.passClose()
	c.op(1).issue()
	c.wait(3 * time.Second)
	c.op(7).event(func(machine *Machine) {
		machine.Receive(2, &message.Message{Body: c.op(2).windows[0].SignedSlice()})
		machine.Receive(2, &message.Message{Body: message.Changes{{Change: c.op(2).steps[2].Change}}})
	})
	for _, task := range c.op(7).tasks {
		if publish, ok := task.(*Publish); ok && c.op(7).summary().Applied == 2 {
			if publish.Chain.Len() != 1 {
				t.Error("the log gets a window without the amendment that it records, and would refuse it")
			}
			return
		}
	}
	t.Errorf("operator 7 publishes nothing, and stands at %+v", c.op(7).summary())
}

// The closes that catch up take the index's horizon past the order's batch, before the door looks again.
func TestAnOrderEndsAfterALongOutage(t *testing.T) {
	c := newCast(t, instant, 7)
	c.lose = dropping(everyone, everyone, message.SliceSeal)
	id := c.op(1).submit(c.order())
	c.expect(id, 0, Sealed)
	for _, a := range c.actors[1:] {
		a.crash()
	}
	c.wait(time.Duration(c.founding.Lifetime+keepBehind+4) * c.founding.Period)
	c.lose = nil
	for _, a := range c.actors[1:] {
		a.boot()
	}
	c.expect(id, 2*c.founding.Period, Rejected)
}

// A door holds a seal back in an idle log, and a leader dates the slice as far back as voters allow.
func TestNoEntryIsMadeEightHoursAfterItsChecks(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(2).crash()
	item, endorsed := sealtest.Wrap(c.founding, c.request()), c.clock
	sealed := c.sealAs(2, set(1, 3, 4, 5), item)
	c.wait(apply.MaxSkew + staleAfter)
	c.propose(&apply.Proposal{Rules: seal.CurrentRules, Number: 1, Time: endorsed.Add(apply.MaxSkew), Seals: []*seal.Seal{sealed}})
	c.wait(time.Second)
	entries, _ := c.op(1).find(item.ID)
	if age := verdict.MaxAge + c.clock.Sub(endorsed); len(entries) != 1 || age > 8*time.Hour {
		t.Errorf("it has the entries %v, and its checks could be %v old", entries, age)
	}
}
