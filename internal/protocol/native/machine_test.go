package native

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var (
	consortium, _ = policytest.New(policy.Policy{Instant: true}, 7)

	yes     request.Verdict
	finalNo = request.Refusal(request.DNS, 0, "no such name")
	notYet  = request.Verdict{Problem: request.Connection, Detail: "refused"}
)

func keyOf(text string) []byte {
	hash := sha256.Sum256([]byte(text))
	return append([]byte("\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00"), hash[:]...)
}

func ask(n int, edits ...func(*request.Request)) Ask {
	r := &request.Request{Method: request.HTTP01, Names: []string{fmt.Sprintf("n%d.test", n)}, Account: keyOf("account"), Key: keyOf("subject")}
	for _, edit := range edits {
		edit(r)
	}
	return Ask{r.ID(consortium), r}
}

var longProof = make([]byte, request.MaxProofSize)

func large(r *request.Request) { r.Proof = longProof }

func revoking(r *request.Request) {
	r.Method, r.Revocation = request.Signature, (&api.Origin{Indexes: []uint64{1}}).Revocation()
}

// A bench is operator 1's machine by itself.
type bench struct {
	*Machine
	t *testing.T
	a Ask
}

func newBench(t *testing.T) *bench {
	return &bench{New(1, World{Policy: consortium, Up: consortium.Members(), Able: consortium.Members()}), t, ask(0)}
}

func opened(t *testing.T) *bench {
	b := newBench(t)
	b.Open(b.a.ID, b.a.Request)
	return b
}

func (b *bench) say(v request.Verdict, operators ...int) {
	for _, operator := range operators {
		b.Receive(operator, Answer{b.a.ID, v})
	}
}

func (b *bench) wait(d time.Duration) {
	for end := b.now + d; b.now < end; {
		b.Advance(min(b.now+100*time.Millisecond, end))
	}
}

func (b *bench) reach(stage slicer.Stage, reasons ...slicer.Reason) {
	b.Issued(slicer.Answer{ID: b.a.ID, Stage: stage, Entry: new(slicer.Entry), Reasons: reasons})
}

func (b *bench) want(when string, want ...Event) []News {
	b.t.Helper()
	news := b.News()
	if !slices.EqualFunc(news, want, func(n News, e Event) bool { return n.Event == e }) {
		b.t.Fatalf("%s: got %+v, want %v", when, news, want)
	}
	return news
}

// sent returns the messages of one kind that are ready, and to whom.
func sent[M Message](b *bench) (all []M, whom policy.Set) {
	for _, p := range b.Ready().Packets {
		messages, err := Parse(b.Policy, p.Data)
		if err != nil {
			b.t.Fatal(err)
		}
		for _, m := range messages {
			if m, ok := m.(M); ok {
				all, whom = append(all, m), whom.With(p.To)
			}
		}
	}
	return all, whom
}

func TestTheRestHaveTwoSecondsAfterTheFifthPass(t *testing.T) {
	b := opened(t)
	b.say(yes, 1, 2, 3, 4, 4, 8)
	b.wait(10 * time.Second)
	b.want("with four passes")
	b.say(yes, 5, 6)
	b.wait(passes.Grace - time.Millisecond)
	b.want("within the grace")
	b.wait(time.Millisecond)
	b.want("after it", Passed)
	if b.say(yes, 7); b.want("at a later pass", Passed)[0].Passers != consortium.Members() {
		t.Error("the slicer is not told of all seven")
	}
}

func TestTheGraceLeavesARequestItsLastBatch(t *testing.T) {
	b := newBench(t)
	b.Policy = policytest.NewCA(policy.Policy{Instant: true, Period: time.Second, Lifetime: 3}).Policy
	b.Open(b.a.ID, b.a.Request)
	b.say(yes, 1, 2, 3, 4, 5, 6)
	b.wait(time.Second - time.Millisecond)
	b.want("within the grace")
	b.wait(time.Millisecond)
	b.want("a period later", Passed)
}

func TestNobodyWaitsForThoseThatAreDownOrHaveSaidNo(t *testing.T) {
	b := opened(t)
	b.Able &^= only(7)
	b.say(notYet, 6)
	b.say(yes, 1, 2, 3, 4, 5)
	b.want("at the fifth pass", Passed)
}

func TestThreeFinalNoesReject(t *testing.T) {
	b := opened(t)
	b.say(finalNo, 6, 7, 7)
	b.say(request.Refusal(request.ServerInternal, 0, "a full disk"), 5)
	b.want("with two about the site")
	b.Ready()
	b.say(request.Refusal(request.CAA, 0, "forbidden"), 2)
	b.want("with three", Rejected)
	if s := b.Status(b.a.ID); !s.Rejected || len(s.Verdicts) != 4 || s.Verdicts[0].Problem != request.CAA || s.Verdicts[3].Verdict != finalNo {
		t.Errorf("got %+v", s)
	}
	if _, whom := sent[Drop](b); whom != only(3)|only(4)|only(5) {
		t.Errorf("%v are told to stop", whom)
	}
	b.wait(keepTime)
	if !b.Knows(b.a.ID) {
		t.Error("the rejection is gone within its lifetime")
	}
	b.Batch = consortium.Lifetime
	if b.wait(time.Second); b.Knows(b.a.ID) || b.rejectedBytes != 0 {
		t.Error("the rejection stays")
	}
}

func TestTheDeadlineRejectsOnlyOnAnHonestNo(t *testing.T) {
	b := opened(t)
	b.say(finalNo, 6, 7)
	b.wait(consortium.Period + failingAskGap)
	if b.want("with two noes", Abandoned); b.Knows(b.a.ID) {
		t.Error("it cannot be sent again")
	}
	b = opened(t)
	b.say(notYet, 1, 2, 3)
	b.wait(consortium.Period + failingAskGap)
	b.want("with three passing noes", Failing, Rejected)
}

func TestARequestThatExpiresBeforeItsRetriesIsNotRejected(t *testing.T) {
	b := opened(t)
	b.say(notYet, 1, 2, 3)
	b.Batch = consortium.Lifetime
	b.wait(maxAskGap)
	b.want("after its lifetime", Failing, Abandoned)
}

func TestAYesMayFollowAPassingNo(t *testing.T) {
	b := opened(t)
	b.say(notYet, 1, 2, 3, 4, 5, 6, 7)
	b.wait(11 * time.Minute)
	b.say(yes, 1, 2, 3, 4, 5)
	b.want("in the end", Failing, Passed)
}

func TestOnlyTheSlicerEndsWhatItHas(t *testing.T) {
	listed := request.Refusal(request.BadPublicKey, 0, "listed")
	for _, c := range []struct {
		stage   slicer.Stage
		reasons []slicer.Reason
		want    []Event
	}{
		{slicer.Complete, nil, []Event{Acknowledged, Settled}},
		{slicer.Forgotten, nil, []Event{Abandoned}},
		{slicer.Rejected, []slicer.Reason{{Operator: 1, Verdict: request.Refusal(request.ServerInternal, 0, "expired")}}, []Event{Abandoned}},
		{slicer.Rejected, []slicer.Reason{{Operator: 1, Verdict: listed}}, []Event{Rejected}},
	} {
		b := opened(t)
		b.say(finalNo, 6, 7)
		b.say(yes, 1, 2, 3, 4, 5)
		b.say(finalNo, 5) // It has restarted, and the response is down. The log may have the entry.
		b.want("before the slicer answers", Passed)
		b.reach(c.stage, c.reasons...)
		b.want(c.stage.String(), c.want...)
	}
}

func TestQuestionsAreRepeatedEverLessOften(t *testing.T) {
	for want, noes := range map[int][]int{120: {5}, 20: {5, 7}} { // With three noes it is failing.
		b := opened(t)
		b.say(yes, 1, 2, 3)
		b.say(finalNo, 4)
		b.say(notYet, noes...)
		b.Up &^= only(7)
		b.Ready()
		b.wait(10 * time.Minute)
		if asks, whom := sent[Ask](b); whom != only(5)|only(6) || len(asks) < 2*want || len(asks) > 2*(want+10) {
			t.Errorf("%v are asked %d times, want about %d each", whom, len(asks), want)
		}
	}
}

func TestPassersAreAskedAgainWhileTheLogLacksTheRequest(t *testing.T) {
	b := opened(t)
	b.say(yes, 1, 2, 3, 4, 5, 6, 7)
	b.Ready()
	b.wait(line.Span - time.Second)
	if _, whom := sent[Ask](b); whom != 0 {
		t.Errorf("%v are asked in the usual course", whom)
	}
	b.wait(line.Span)
	if _, whom := sent[Ask](b); whom.Len() != 6 {
		t.Errorf("%v are asked once it is overdue", whom)
	}
}

func TestNamesLagUntilAnotherIsPrompt(t *testing.T) {
	b := opened(t)
	want := func(when string, want int) {
		t.Helper()
		if b.wait(line.Span); b.Lag() != want {
			t.Fatalf("%s: %d names lag, want %d", when, b.Lag(), want)
		}
	}
	next := func(n int) {
		b.a = ask(n)
		b.Open(b.a.ID, b.a.Request)
		b.say(yes, 1, 2, 3, 4, 5, 6, 7)
	}
	want("while its site is slow", 0)
	b.say(yes, 1, 6, 7)
	want("while the others are", 1)
	next(1)
	want("while the log is", 2)
	b.reach(slicer.Complete)
	want("once that is in", 1)
	next(2)
	b.reach(slicer.Included)
	want("after a prompt one", 0)
	b.a = ask(0)
	b.say(finalNo, 2, 3, 4)
	want("in the end", 0)
}

func TestOneCheckAnswersEveryDoor(t *testing.T) {
	b := newBench(t)
	b.Receive(2, b.a)
	c := b.Ready().Checks[0]
	b.Checked(c, notYet)
	b.Receive(3, b.a)
	b.Receive(7, b.a)
	b.Receive(7, Drop{b.a.ID})
	b.Receive(2, Drop{b.a.ID})
	if answers, whom := sent[Answer](b); whom.Len() != 3 || answers[1].Verdict != notYet || b.Pass(b.a.ID).Known {
		t.Errorf("%v are told %v", whom, answers)
	}
	b.Checked(c, yes)
	b.Receive(4, b.a)
	if len(b.out.Checks) > 0 || !b.Pass(b.a.ID).Holds() {
		t.Error("the result is not kept")
	}
	if _, whom := sent[Answer](b); whom != only(3)|only(4) {
		t.Errorf("%v are told of the pass", whom)
	}
	if b.wait(keepTime); b.Pass(b.a.ID).Known || len(b.results) > 0 {
		t.Error("the result stays")
	}
}

func TestALiarCannotLeaveANoForARevocation(t *testing.T) {
	b, a := newBench(t), ask(0, revoking)
	b.Receive(7, a) // before its owner has the warrant
	b.Checked(b.Ready().Checks[0], finalNo)
	if b.Receive(2, a); len(b.Ready().Checks) != 1 {
		t.Error("it is not judged afresh")
	}
}

func TestALiarTakesOnlyItsOwnBudget(t *testing.T) {
	b := newBench(t)
	var names []string
	for n := range request.MaxNames - 1 {
		names = append(names, fmt.Sprintf("x%02d.%stest", n, strings.Repeat(strings.Repeat("x", 59)+".", 4)))
	}
	for n := range 4500 {
		b.Receive(7, ask(n, large, func(r *request.Request) { r.Names = append(r.Names, names...) }))
	}
	kept := 0
	for _, c := range b.Ready().Checks {
		kept += c.Request.Size()
	}
	if kept > peerBudget[0] {
		t.Errorf("%d MiB are being checked", kept>>20)
	}
	b.Receive(2, ask(-1, large))
	if b.Receive(7, ask(-2, revoking, large)); len(b.Ready().Checks) != 2 {
		t.Error("another door's request, or a revocation, is not checked")
	}
}

func TestALiarPushesOutOnlyItsOwnResults(t *testing.T) {
	b := newBench(t)
	pass := func(a Ask) {
		b.Receive(7, a)
		b.Checked(b.Ready().Checks[0], yes)
	}
	pass(b.a)
	b.Receive(2, b.a)
	made := b.a
	for n := range limit.NativeResults.Most/perResult + 10 {
		copy(made.ID[4:], fmt.Sprintf("%8d", n))
		pass(made)
	}
	if !b.Pass(b.a.ID).Holds() || len(b.results) != limit.NativeResults.Most/perResult+1 {
		t.Errorf("%d results are kept, and the honest door's is %v", len(b.results), b.Pass(b.a.ID))
	}
}

func TestADoorPaysForTheEvidenceOfWhatItNeverPacks(t *testing.T) {
	b := newBench(t)
	b.Rations = ration.Open(nil)
	b.Rations.Turn(consortium, 0, 0)
	for n := range 40_000 {
		b.Receive(7, ask(n))
		for _, c := range b.Ready().Checks {
			b.Checked(c, yes)
		}
	}
	b.Ready()
	b.Receive(7, ask(-1))
	if answers, _ := sent[Answer](b); len(answers) != 1 || !strings.Contains(answers[0].Verdict.Detail, "disk") || answers[0].Verdict.Final {
		t.Errorf("after %d bytes it is told %+v", b.Rations.Spent(7), answers)
	}
}

func TestFailingRequestsMakeWayAtAFullDoor(t *testing.T) {
	b := newBench(t)
	open := func(a Ask) bool {
		defer b.Ready()
		return b.Open(a.ID, a.Request)
	}
	for n := 0; open(ask(n, large)); n++ {
		if n*len(longProof) > peerBudget[0] {
			t.Fatal("the door takes more than its peers would")
		}
	}
	b.a = ask(5, large)
	if b.say(notYet, 6, 7); open(ask(-1, large)) || !open(ask(-2, revoking, large)) {
		t.Error("two liars make room, or a revocation has none")
	}
	if b.say(notYet, 2); !open(ask(-1, large)) {
		t.Error("junk keeps the door full")
	}
	b.want("in the end", Failing, Rejected)
}

func TestARequestOfAnotherTimeIsNotChecked(t *testing.T) {
	b := newBench(t)
	b.Batch = 100
	for batch, want := range map[uint64]int{100 - consortium.Lifetime: 0, 101 - consortium.Lifetime: 1, 101: 1, 102: 0} {
		if b.Receive(2, ask(0, func(r *request.Request) { r.Batch = batch })); len(b.Ready().Checks) != want {
			t.Errorf("batch %d does not get %d checks", batch, want)
		}
	}
}

func TestARejectionHasOnlyTheVerdictsOfThoseInForce(t *testing.T) {
	b := opened(t)
	b.hear(8, Answer{b.a.ID, yes}) // as from one that is about to join
	b.say(yes, 4, 5, 6, 7)
	b.say(finalNo, 1, 2, 3)
	if s := b.Status(b.a.ID); !s.Rejected || len(s.Verdicts) != 7 {
		t.Errorf("got %+v", s)
	}
}

// A request's ID leaves out its proof, and the first to ask chooses the copy that is kept.
func TestALiarsProofCostsOnlyTheLiar(t *testing.T) {
	byACME := func(r *request.Request) { revoking(r); r.Method = request.ACME }
	for kept, kind := range map[int]func(*request.Request){0: func(*request.Request) {}, len(longProof): byACME} {
		b, honest := newBench(t), ask(0, kind)
		b.Receive(7, ask(0, kind, large))
		b.Receive(2, honest)
		b.Receive(7, Drop{honest.ID})
		price, c := costOf(honest.Request), b.Ready().Checks[0]
		if door, liar := b.account(2).checking[price.part], b.account(7).checking[price.part]; door != price.bytes || liar != kept || len(c.Request.Proof) != kept {
			t.Errorf("for a proof of %d bytes, the door pays %d and the liar %d", len(c.Request.Proof), door, liar)
		}
		if b.Checked(c, yes); b.account(7).checking != (footprint{}) {
			t.Errorf("the liar still pays %v", b.account(7).checking)
		}
	}
}

// The liar has filled its own turn at the validator.
func TestADoorDoesNotWaitInAnothersTurn(t *testing.T) {
	b := newBench(t)
	b.Receive(7, b.a)
	b.Receive(2, b.a)
	c := b.Ready().Checks[0]
	b.wait(turnPatience)
	for _, door := range []int{7, 2, 2, 3} {
		b.Receive(door, b.a)
	}
	if shared := b.Ready().Shared; !slices.Contains(shared, c) || c.Others != only(2)|only(3) {
		t.Fatalf("it waits in the turns of %v too, and the runner is told of %v", c.Others, shared)
	}
	if b.Receive(3, Drop{b.a.ID}); !slices.Contains(b.Ready().Shared, c) || c.Others != only(2) {
		t.Errorf("after a door has left, it waits in the turns of %v too", c.Others)
	}
	if b.Checked(c, yes); !b.Pass(b.a.ID).Holds() {
		t.Error("the pass is not kept")
	}
	if _, whom := sent[Answer](b); whom != only(2)|only(7) {
		t.Errorf("%v are told of the pass", whom)
	}
}

func TestASilentSiteHasOneCheckHoweverManyDoorsAsk(t *testing.T) {
	b := newBench(t)
	for range 3 {
		for door := 2; door <= 7; door++ {
			b.Receive(door, b.a)
		}
		b.wait(turnPatience)
	}
	if checks := b.Ready().Checks; len(checks) != 1 {
		t.Errorf("it has %d", len(checks))
	}
}

// Two noes then leave no quorum, but they may both be lies.
func TestWithASeatEmptyADoorWaitsForTheThirdNo(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	ca.Amend([]policytest.Change{policytest.Evict(7)})
	for rest, want := range map[request.Verdict]Event{finalNo: Rejected, yes: Outvoted} {
		b := newBench(t)
		b.Policy, b.Batch = ca.Policy, ca.Policy.First()
		b.a = ask(0, func(r *request.Request) { r.Batch = b.Batch })
		b.Open(b.a.ID, b.a.Request)
		b.say(finalNo, 1, 2)
		b.want("with two noes")
		b.say(rest, 3, 4, 5, 6)
		b.want("after all six", want)
		if s := b.Status(b.a.ID); s == nil || !s.Rejected || !s.SoFar || s.Verdicts[1].Verdict != finalNo || b.UnderWay() != 0 {
			t.Fatalf("its owner is told %+v, and %d are under way", s, b.UnderWay())
		}
	}
}

// Two of three noes may be lies, and the liars may say yes at another door.
func TestARejectionIsFinalOnlyOnceItsRequestHasExpired(t *testing.T) {
	b := opened(t)
	b.say(finalNo, 5, 6, 7)
	for ; b.Batch <= consortium.Lifetime; b.Batch++ {
		if s := b.Status(b.a.ID); !s.Rejected || s.SoFar != (b.Batch < consortium.Lifetime) || strings.Contains(s.Detail, "settles") {
			t.Errorf("in batch %d its owner is told %+v", b.Batch, s)
		}
	}
}
