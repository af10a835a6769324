package desk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An office is a desk and the operator behind it, which gives a receipt to all that it is handed.
type office struct {
	*Desk
	t      *testing.T
	policy *policy.Policy
	// hostsWait is how long a host with a queue puts a name off, if not two seconds.
	hostsWait time.Duration

	lock    sync.Mutex
	credit  line.Credit
	packed  []string
	withins []time.Duration // of the claims
	closed  error
	refusal error
	queued  string       // a name whose host has a queue
	pending bool         // some parcel has every request
	backing node.Backing // of every request

	turnedAway atomic.Int64
}

func inOffice(t *testing.T, perSource int, test func(*office)) {
	synctest.Test(t, func(t *testing.T) {
		o := &office{t: t, backing: node.Decided, credit: line.Credit{Fit: line.Sockets{All: 1 << 20}.Fit(0, 7)}}
		o.policy, _ = policytest.New(policy.Policy{Start: time.Now()}, 7)
		o.Desk = New(o, Options{
			Refused: func(count int) { o.turnedAway.Add(int64(count)) },
			Now:     time.Now, PerSource: perSource, Domain: func(name string) string { return name },
			Weigh: func(line.Owner) line.Weights { return line.Weights{Source: 1, Account: 1} },
		})
		o.SetLeft(wholeShare)
		go func() { _ = o.Run(t.Context()) }()
		test(o)
	})
}

func locked[T any](o *office, v *T) T {
	o.lock.Lock()
	defer o.lock.Unlock()
	return *v
}

func set[T any](o *office, v *T, to T) {
	o.lock.Lock()
	defer o.lock.Unlock()
	*v = to
}

func (o *office) Closed() error          { return locked(o, &o.closed) }
func (o *office) GiveWay()               {}
func (o *office) Crowded() bool          { return locked(o, &o.queued) != "" }
func (o *office) Newest() *policy.Policy { return o.policy }

func (o *office) Claim(names []string, _ bool, within time.Duration) time.Duration {
	o.lock.Lock()
	o.withins = append(o.withins, within)
	o.lock.Unlock()
	if names[0] == locked(o, &o.queued) {
		return cmp.Or(o.hostsWait, 2*time.Second)
	}
	return 0
}

func (o *office) Pending(ids []request.ID) []bool {
	return slices.Repeat([]bool{locked(o, &o.pending)}, len(ids))
}

func (o *office) Backings(ids []request.ID) []node.Backing {
	return slices.Repeat([]node.Backing{locked(o, &o.backing)}, len(ids))
}

func (o *office) Pack(r *request.Request, done func(*request.HeldReceipt, error)) {
	o.lock.Lock()
	defer o.lock.Unlock()
	if o.packed = append(o.packed, r.Names[0]); o.refusal != nil {
		go done(nil, o.refusal)
	} else {
		go done(&request.HeldReceipt{}, nil)
	}
}

func (o *office) allow(requests, challenges int) {
	o.credit.Requests += requests
	o.credit.Challenges += challenges
	o.Update(o.credit, 0)
	synctest.Wait()
}

func (o *office) wantPacked(when string, want ...string) {
	o.t.Helper()
	synctest.Wait()
	if got := locked(o, &o.packed); !slices.Equal(got, want) {
		o.t.Fatalf("%s: %v are packed, want %v", when, got, want)
	}
}

func entries(names ...string) (list []frontdoor.Entry) {
	for _, name := range names {
		e := frontdoor.Entry{
			Owner: line.Owner{Source: "here", Account: name}, Ticket: sha256.Sum256([]byte(name)),
			Request: &request.Request{Method: request.HTTP01, Names: []string{name}},
		}
		copy(e.ID[4:], e.Ticket[:])
		list = append(list, e)
	}
	return list
}

// call enters requests. Its result waits for the answers, and says "receipt", "checking", "in line", "refused" or the problem for each.
func (o *office) call(ctx context.Context, hold time.Duration, list []frontdoor.Entry) (result func() string) {
	answers := make(chan []string, 1)
	go func() {
		results, _ := o.Enter(ctx, list, hold)
		var words []string
		for _, r := range results {
			switch retry, _ := errors.AsType[*api.RetryError](r.Err); {
			case r.Receipt != nil:
				words = append(words, "receipt")
			case retry == nil:
				words = append(words, api.NewProblem(r.Err).Type)
			case retry.Checking:
				words = append(words, "checking")
			case retry.InLine:
				words = append(words, "in line")
			default:
				words = append(words, "refused")
			}
		}
		answers <- words
	}()
	synctest.Wait()
	return func() string { return fmt.Sprint(<-answers) }
}

func (o *office) want(result func() string, want string, after time.Duration) {
	o.t.Helper()
	began := time.Now()
	if got := result(); got != want || time.Since(began) != after {
		o.t.Fatalf("got %s after %v, want %s after %v", got, time.Since(began), want, after)
	}
}

func TestRequestIsPackedOnlyWhileItsOwnerCalls(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		ctx := o.t.Context()
		o.want(o.call(ctx, 4*time.Second, entries("senior")), "[in line]", 4*time.Second)
		gone, cancel := context.WithCancel(ctx)
		o.call(gone, time.Minute, entries("gone"))
		cancel()
		juniors := o.call(ctx, time.Minute, entries("a", "b"))
		o.allow(1, 0)
		o.wantPacked("while the first two are away", "a")

		greetings, _ := o.Recognize(ctx, entries("senior", "stranger"))
		if !greetings[0].Known || greetings[1].Known {
			o.t.Errorf("got %+v", greetings)
		}
		senior := o.call(ctx, time.Minute, entries("senior", "senior"))
		o.allow(1, 0)
		o.want(senior, "[receipt receipt]", 0)
		o.want(juniors, "[receipt in line]", time.Minute/4)
		o.wantPacked("in the end", "a", "senior")
	})
}

func TestRevocationStandsInNoLine(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		list := entries("a")
		list[0].Request.Method = request.Approval
		o.want(o.call(o.t.Context(), time.Minute, list), "[receipt]", 0)
	})
}

func (o *office) wantTurnedAway(count int64) {
	o.t.Helper()
	if got := o.turnedAway.Load(); got != count {
		o.t.Errorf("%d are counted as refused, want %d", got, count)
	}
}

func TestClosedDoorSendsItsLineElsewhere(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		waiting := o.call(o.t.Context(), time.Second, entries("a"))
		set[error](o, &o.closed, &api.RetryError{Reason: "no quorum"})
		o.Shut()
		o.want(waiting, "[refused]", 0)
		if _, err := o.Recognize(o.t.Context(), entries("b")); err == nil {
			o.t.Error("a closed door has proofs checked")
		}
		o.wantTurnedAway(2)
	})
}

func TestHostWithAQueueHoldsUpNobodyElse(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		crowded := o.call(o.t.Context(), time.Minute, entries("crowded"))
		other := o.call(o.t.Context(), time.Minute, entries("other"))
		o.allow(1, 0)
		o.want(other, "[receipt]", 0)
		o.allow(1, 0)
		time.Sleep(3 * time.Second)
		set(o, &o.queued, "")
		o.want(crowded, "[receipt]", time.Second)
	})
}

func TestRequestInAParcelWaitsOnceForItsOtherReceipt(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.pending, true)
		ctx, cancel := context.WithCancel(o.t.Context())
		o.call(ctx, time.Minute, entries("answered elsewhere"))
		lost := o.call(o.t.Context(), time.Minute, entries("answer lost"))
		time.Sleep(hedgeTime)
		o.allow(2, 0)
		cancel()
		o.want(lost, "[receipt]", 2*hedgeTime)
		o.wantPacked("in the end", "answer lost")
	})
}

func TestOneSourceCannotFillABatch(t *testing.T) {
	inOffice(t, 2, func(o *office) {
		ctx := o.t.Context()
		o.allow(100, 0)
		set[error](o, &o.refusal, &api.RetryError{Reason: "too few took it"})
		o.want(o.call(ctx, time.Minute, entries("a", "b")), "[refused refused]", 0)
		set(o, &o.refusal, nil)
		o.want(o.call(ctx, time.Minute, entries("a", "b")), "[receipt receipt]", 0)
		o.want(o.call(ctx, time.Minute, entries("c")), "[refused]", 0)
		greetings, _ := o.Recognize(ctx, entries("c"))
		if retry, ok := errors.AsType[*api.RetryError](greetings[0].Err); !ok || !time.Now().Add(retry.After).Equal(o.policy.Close(o.policy.OpenBatch(time.Now()))) {
			o.t.Errorf("got %v", greetings[0].Err)
		}
		o.wantTurnedAway(2) // The operator counts those that it was given.
		other := entries("c")
		other[0].Source = "there"
		o.want(o.call(ctx, time.Minute, other), "[receipt]", 0)
		time.Sleep(o.policy.Period)
		o.want(o.call(ctx, time.Minute, entries("d", "e")), "[receipt receipt]", 0)
	})
}

func TestNoRequestIsTooDearForASourceThatHasSentNothing(t *testing.T) {
	inOffice(t, 100, func(o *office) {
		dear := entries("a", "b")
		for _, e := range dear {
			e.Request.Revocation = (&api.Origin{Indexes: []uint64{1}}).Revocation(mtc.Hash{})
		}
		o.allow(100, 0)
		o.want(o.call(o.t.Context(), time.Minute, dear[:1]), "[receipt]", 0)
		o.want(o.call(o.t.Context(), time.Minute, dear[1:]), "[refused]", 0)
	})
}

func TestFullLineTellsThoseThatItDrops(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.mu.Lock()
		o.requests.Line = line.New[waiter](3, o.record, func(line.Owner) line.Weights { return line.Weights{Source: 1, Account: 1} })
		o.mu.Unlock()
		greedy := o.call(o.t.Context(), time.Second, entries("a", "b", "c"))
		if greetings, _ := o.Recognize(o.t.Context(), entries("a", "d")); greetings[0].Err != nil || greetings[1].Err == nil {
			o.t.Errorf("got %+v", greetings)
		}
		modest := entries("e")
		modest[0].Source = "there"
		o.call(o.t.Context(), time.Second, modest)
		o.want(greedy, "[in line in line refused]", time.Second)
		o.wantTurnedAway(2)
	})
}

func TestOrdersHaveTurnsAsThereIsRoom(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		turns := make(chan string, 4)
		join := func(name string) func() bool {
			return o.Join(line.Owner{Source: name, Account: name}, []string{name, "www"}, true, func(bool) { turns <- name })
		}
		want := func(when string, want int) {
			o.t.Helper()
			if synctest.Wait(); len(turns) != want {
				o.t.Fatalf("%s: %d have had turns, want %d", when, len(turns), want)
			}
		}
		first, second := join("a"), join("b")
		join("c")
		want("with no room", 0)
		o.allow(100, 2)
		want("with room for two names", 1)
		if first() || !second() {
			o.t.Error("only the second is in time to leave")
		}
		o.Lag(2)
		o.allow(0, 2)
		want("while names lag", 1)
		o.Lag(-2)
		o.allow(0, 0)
		if want("when they have caught up", 2); <-turns+<-turns != "ac" {
			o.t.Error("the wrong orders had turns")
		}
	})
}

func TestBothDoorsShareTheSocketsByStanding(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		turns := make(chan string, 4)
		join := func(name string) {
			o.Join(line.Owner{Source: name, Account: name}, []string{name}, true, func(bool) { turns <- name })
		}
		o.credit.Fit = line.ByStanding{line.Passed: 100}
		o.Note(line.Owner{Account: "regular"}, true)
		o.allow(100, 100)
		join("regular")
		synctest.Wait()
		for _, name := range []string{"a", "b", "c"} {
			join(name)
		}
		defer o.call(context.Background(), time.Minute, entries("d", "e", "f"))()
		if o.wantPacked("with no sockets for strangers"); len(turns) != 1 || <-turns != "regular" || !o.Busy() {
			o.t.Fatal("only the account that has passed should have had a turn, and the desk be busy")
		}
		for range 4 {
			o.credit.Fit[line.Unknown] = max(o.credit.Fit[line.Unknown], 1) + 1
			o.allow(0, 0)
		}
		if o.wantPacked("with four, one at a time", "d", "e"); len(turns) != 2 {
			o.t.Errorf("%d orders have had turns", len(turns))
		}
	})
}

func TestStrangersStepAsideSoonerAtABusyHost(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.queued = "elsewhere"
		o.allow(0, 100)
		o.Note(line.Owner{Account: "good"}, true)
		o.Note(line.Owner{Account: "bad"}, false)
		for _, name := range []string{"bad", "new", "good"} {
			o.Join(line.Owner{Source: name, Account: name}, []string{name}, true, func(bool) {})
			synctest.Wait()
		}
		if w := locked(o, &o.withins); len(w) != 3 || w[0] >= w[1] || w[1] >= w[2] {
			o.t.Errorf("they may queue for %v", w)
		}
	})
}

func TestLineThatHasJustStoppedIsNotTakenToBeLong(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		owner := line.Owner{Source: "a", Account: "a"}
		for range 100 {
			o.Join(owner, []string{"a"}, true, func(bool) {})
		}
		time.Sleep(30 * time.Second)
		early := o.Expect(owner)
		if time.Sleep(90 * time.Second); early != time.Minute || o.Expect(owner) != 4*time.Minute {
			t.Errorf("an owner is told to expect %v, and later %v", early, o.Expect(owner))
		}
	})
}

func TestDeskIsBusyForAWhileAfterWorkHasHadToWait(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		want := func(when string, want bool) {
			o.t.Helper()
			if synctest.Wait(); o.Busy() != want {
				o.t.Errorf("%s: busy is %v", when, !want)
			}
		}
		join := func() { o.Join(line.Owner{}, []string{"a.test"}, true, func(bool) {}) }
		o.allow(0, 1)
		join()
		want("with room", false)
		join()
		want("with none", true)
		o.allow(0, 1)
		time.Sleep(time.Minute)
		for range 21 {
			o.Watch(validate.Challenge{})
		}
		o.Load(line.Validator{Sound: true, Sockets: 20})
		want("while names wait for their own sites", false)
		o.Load(line.Validator{Sound: true, Queued: true, Sockets: 20})
		want("while they wait for the validator", true)
	})
}

func TestRoomForChallengesFollowsTheirStarts(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		want := func(when string, want int) {
			o.t.Helper()
			if room, _ := o.Load(line.Validator{Sound: true, Queued: true, Sockets: 20}); room[0] != want {
				o.t.Errorf("%s: room for %d, want %d", when, room[0], want)
			}
		}
		watch := func() validate.Challenge { return o.Watch(validate.Challenge{Done: func(request.Verdict) {}}) }
		starts, expires, _ := watch(), watch(), watch()
		want("with three waiting", 17)
		starts.Started()
		starts.Done(request.Verdict{})
		expires.Done(request.Verdict{})
		expires.Started()
		if want("with one waiting and one started", 20); o.Trying()[0] != 1 {
			o.t.Errorf("%d are being tried", o.Trying()[0])
		}
		time.Sleep(line.ChallengeSpan(o.policy.Period))
		want("a span later", 19)
	})
}
