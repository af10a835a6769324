package slicer

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var (
	instant  = policy.Policy{Instant: true}
	everyone = set(1, 2, 3, 4, 5, 6, 7)
)

func TestEachDoorGivesACertificateThatVerifies(t *testing.T) {
	c := newCast(t, instant, 7)
	for _, a := range c.actors {
		answer := a.issue()
		a.certificate(answer)
		if got := c.answers[answer.ID]; len(got) != 3 || got[0].Stage != Sealed || got[1].Stage != Included || answer.Entry.Validators != everyone {
			t.Errorf("door %d answered %+v", a.number, got)
		}
	}
}

func TestLeadersThatAreDownCostNoTimeout(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(2).crash()
	c.op(3).crash()
	c.op(1).certificate(c.expect(c.op(1).submit(c.request()), c.founding.Tick()/2, Complete))
}

func TestWithoutInstantOnlyAWindowCompletes(t *testing.T) {
	c := newCast(t, policy.Policy{}, 7)
	id := c.op(1).submit(c.request())
	c.expect(id, 30*time.Second, Included)
	c.passClose()
	answer := c.expect(id, 0, Complete)
	if c.op(1).certificate(answer); !answer.Signed.Closes() {
		t.Errorf("completed by slice %d, which is no window", answer.Signed.Number)
	}
}

func TestWithoutInstantAShortEntryIsPackedAgainAfterTheClose(t *testing.T) {
	c := newCast(t, policy.Policy{}, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.request())
	c.expect(id, time.Second, Included)
	c.op(6).refuses = request.Verdict{}
	c.passClose()
	if entries, _ := c.op(1).find(id); len(entries) != 1 {
		t.Fatalf("before the close it has the entries %v", entries)
	}
	c.passClose()
	if answer := c.expect(id, 0, Complete); answer.Entry.Batch != 1 {
		t.Errorf("completed by %+v", answer.Entry)
	}
}

func TestALateSignatureCompletesAnEntry(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.request(), 1, 2, 3, 4, 5)
	c.expect(id, 10*time.Second, Included)
	c.passClose()
	c.op(5).stalls = nil
	c.op(1).certificate(c.expect(id, time.Second, Complete))
}

func TestAnEntryThatStaysShortNamesWhoIsMissing(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.request())
	answer := c.expect(id, 6*c.founding.Period, Stranded)
	if answer.Missing != set(5) || c.op(1).summary().Footprint.Requests != 0 {
		t.Errorf("missing are %v, and the door holds %+v", answer.Missing, c.op(1).summary().Footprint)
	}
}

func TestARequestThatComesAfterItsLifetimeIsStrandedBeforeTheNextClose(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	r := c.request()
	c.expect(c.op(1).submit(r), 6*c.founding.Period, Stranded)
	c.expect(c.op(2).submit(r), c.founding.Period/2, Stranded)
}

// A repack that only the same validators say yes to would use up one of the door's three entries.
func TestARepackThatGainsNothingIsNotSealed(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.request())
	c.expect(id, 20*time.Second, Included)
	c.op(6).refuses = request.Verdict{}
	c.expect(id, 20*time.Second, Complete)
	if entries, _ := c.op(1).find(id); len(entries) != 2 {
		t.Errorf("it has the entries %v", entries)
	}
}

func TestTheDoorWaitsUntilFourPeersHaveTheSignatures(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
	c.lose = func(from, to int, m *message.Message) bool { // Operator 5's signature reaches only the door.
		return m.Kind == message.SliceSigned && (from == 5 && to != 1 || from == 1 && len(m.Raw) > 10_000) ||
			m.Kind == message.SliceWant && to == 5
	}
	id := c.op(1).submit(c.request(), 1, 2, 3, 4, 5)
	c.expect(id, 2*time.Second, Included)
	c.op(5).crash()
	c.lose = nil
	c.expect(id, 5*time.Second, Complete)
}

func TestAnOrderEndsExactlyWhenTheBatchAfterItsStampCloses(t *testing.T) {
	c := newCast(t, instant, 7)
	for _, a := range c.actors[4:] {
		a.refuses = request.Refusal(request.CAA, 0, "forbidden")
	}
	order, native := c.op(1).submit(c.order()), c.op(1).submit(c.request())
	if answer := c.expect(native, time.Second, Rejected); len(answer.Reasons) != 3 || answer.Reasons[0] != (Reason{Operator: 5, Verdict: c.op(5).refuses}) {
		t.Errorf("the reasons are %+v", answer.Reasons)
	}
	c.expect(order, c.founding.Close(1).Sub(c.clock)-time.Millisecond, Opposed)
	if answer := c.expect(order, c.op(1).machine.packEvery()+time.Millisecond, Rejected); len(answer.Reasons) != 3 || answer.Stamp != 0 {
		t.Errorf("got %+v", answer)
	}
}

func TestAnOrderKeepsItsStampThroughACloseAndARestart(t *testing.T) {
	c := newCast(t, instant, 7)
	c.lose = dropping(set(1), everyone, message.SliceParcel)
	order := c.order()
	c.op(1).submit(order)
	c.passClose()
	c.op(1).crash()
	c.lose = nil
	c.op(1).boot()
	if answer := c.expect(c.op(1).submit(order), 3*time.Second, Complete); answer.Stamp != 0 || answer.Entry.Batch != 1 {
		t.Errorf("stamped %d, and entered in batch %d", answer.Stamp, answer.Entry.Batch)
	}
}

func TestAnOrderIsNotStampedWithAnOverdueBatch(t *testing.T) {
	c := newCast(t, instant, 7)
	c.lose = dropping(everyone, everyone, message.SliceVotes, message.SlicePulse)
	c.wait(2 * c.founding.Period)
	order := c.order()
	order.Batch = 0
	id := c.op(1).submit(order)
	c.wait(time.Second)
	c.lose = nil
	c.expect(id, 10*time.Second, Complete)
}

func TestARequestThatComesAgainGetsItsOneEntryAtAnyDoor(t *testing.T) {
	c := newCast(t, instant, 7)
	r := c.request()
	first := c.expect(c.op(1).submit(r), time.Second, Complete)
	c.op(1).crash()
	c.op(1).boot()
	for _, door := range []int{1, 2} {
		clear(c.answers)
		if again := c.expect(c.op(door).submit(r), 2*time.Second, Complete); *again.Entry != *first.Entry {
			t.Errorf("door %d gives %+v, after %+v", door, again.Entry, first.Entry)
		}
	}
}

func TestARevocationIsGrantedAndBarsItsRequest(t *testing.T) {
	c := newCast(t, instant, 7)
	r := c.request()
	entry := c.expect(c.op(1).submit(r), time.Second, Complete).Entry
	revocation := sealtest.Revocation(c.founding, c.sites, 0, entry.Index, false).Request
	c.expect(c.op(2).submit(revocation), 2*time.Second, Granted)
	clear(c.answers)
	c.expect(c.op(3).submit(revocation), time.Second, Granted)
	if answer := c.expect(c.op(3).submit(r), time.Second, Rejected); answer.Reasons[0].Problem != request.AlreadyRevoked {
		t.Errorf("the reasons are %+v", answer.Reasons)
	}
	if c.passClose(); c.op(4).windows[0].RevocationsOf(0) != sealtest.Entries(entry.Index).Hash() {
		t.Error("the window does not revoke the entry")
	}
}

// A liar's yes can be one that the door counts and the slice does not. If each repack
// were sealed early too, a liar that answers fast could keep a request out for good.
func TestARepackWaitsForSlowOperators(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(7).crash()
	c.op(6).stalls = func(t Task) bool {
		e, ok := t.(*Examine)
		return ok && c.clock.Sub(e.Clock) < 700*time.Millisecond
	}
	c.lose = func(from, _ int, m *message.Message) bool {
		if r, ok := m.Body.(*message.Reply); ok && from == 5 {
			e := r.Endorsement
			r.Endorsement = seal.Endorse(c.founding, e.Parcel, 5, e.Yes, e.Slice+10, e.Clock, sealtest.Signer(c.founding, 5))
		}
		return false
	}
	id := c.op(1).submit(c.request())
	if answer := c.expect(id, 5*time.Second, Complete); answer.Entry.Validators != set(1, 2, 3, 4, 6) {
		t.Errorf("validated by %v", answer.Entry.Validators)
	}
}

func TestNearLiarsDoNotCrowdOutDistantValidators(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(2).stalls, c.op(3).stalls = is[*Sign], is[*Sign]
	c.op(6).stalls, c.op(7).stalls = is[*Examine], is[*Examine]
	id := c.op(1).submit(c.request())
	c.wait(300 * time.Millisecond)
	c.op(6).stalls, c.op(7).stalls = nil, nil
	c.expect(id, 0, Complete)
}

func TestTheYesOfOneThatDoesNotSignHastensNoSeal(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(2).stalls, c.op(3).stalls = is[*Sign], is[*Sign]
	c.op(1).issue()
	c.op(6).stalls, c.op(7).stalls = is[*Examine], is[*Examine]
	id := c.op(1).submit(c.request())
	c.wait(firstWait * 9 / 10)
	c.op(6).stalls, c.op(7).stalls = nil, nil
	c.expect(id, 0, Complete)
}

func TestOneThatNeverAnswersCostsHalfATickAndNotTheWholeWait(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(7).stalls = is[*Examine]
	c.expect(c.op(1).submit(c.request()), c.founding.Tick()/2, Sealed)
}

func TestAnEndorserWithAWrongClockIsNotCounted(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: time.Hour}, 7)
	c.op(7).skew = 2 * MaxDrift
	if got := c.op(1).issue().Entry.Validators; got != everyone&^set(7) {
		t.Errorf("validated by %v", got)
	}
}

func TestAParcelOrReplyThatIsLostIsSentAgain(t *testing.T) {
	for _, kind := range []message.Kind{message.SliceParcel, message.SliceReply} {
		c := newCast(t, policy.Policy{}, 7)
		c.lose = dropping(everyone, everyone, kind)
		id := c.op(1).submit(c.request())
		c.wait(time.Second)
		c.lose = nil
		c.expect(id, resendEvery, Included)
	}
}

func TestADoorMakesFourParcelsASecondUnlessTheyAreFull(t *testing.T) {
	c := newCast(t, instant, 4)
	var sizes []int
	c.lose = func(from, to int, m *message.Message) bool {
		if parcel, ok := m.Body.(*seal.Parcel); ok && from == 1 && to == 2 {
			sizes = append(sizes, parcel.Count)
		}
		return false
	}
	for range 100 {
		c.op(1).submit(c.request())
		c.wait(10 * time.Millisecond)
	}
	if len(sizes) > 5 {
		t.Errorf("a second had parcels of %v", sizes)
	}
	sizes = nil
	for range 2 * seal.MaxItems {
		c.op(1).submit(c.request())
	}
	if c.settle(); !slices.Contains(sizes, seal.MaxItems) {
		t.Errorf("a burst at once had parcels of %v", sizes)
	}
}

func TestARequestDoesNotInheritTheWaitOfAnother(t *testing.T) {
	s := newCast(t, instant, 7).op(1).machine.sealer
	often, once := &ticket{Item: seal.Item{Request: &request.Request{}}, packs: 9}, &ticket{Item: seal.Item{Request: &request.Request{}}, packs: 1}
	if k := s.newPack(seal.Ref{}, []*ticket{often, once}); k.wait != 2*firstWait {
		t.Errorf("a second parcel waits %v for a silent operator", k.wait)
	}
}

func TestADoorThatCannotPackForgetsWhatIsWithdrawn(t *testing.T) {
	c := newIdleCast(t, instant, 7)
	c.op(1).boot()
	id := c.op(1).submit(c.request())
	if c.op(1).event(func(machine *Machine) { machine.Withdraw(id) }); len(c.op(1).machine.door.idle) > 0 {
		t.Error("the request is still listed")
	}
}

func TestThreeFinalNoesToAnOrderAreToldAtOnce(t *testing.T) {
	c := newCast(t, instant, 7)
	for _, a := range c.actors[4:] {
		a.refuses = request.Refusal(request.RejectedIdentifier, 0, "a court has said so")
	}
	if a := c.expect(c.op(1).submit(c.order()), time.Second, Opposed); len(a.Reasons) != 3 {
		t.Errorf("the reasons are %v", a.Reasons)
	}
}
