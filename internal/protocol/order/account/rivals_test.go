package account_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
)

// A network has seven honest operators. Each link keeps its order, and has a delay of its own.
type network struct {
	operators [8]operator
	delays    [8][8]time.Duration
	arrivals  map[time.Duration][]flight
	now       time.Duration
	apart     policy.Set // from the rest
	confirmed []account.Ticket
}

const tick = 50 * time.Millisecond

func newNetwork(p *policy.Policy, seed uint64, registered *ordertest.Key) *network {
	n, random := &network{arrivals: map[time.Duration][]flight{}}, rand.New(rand.NewPCG(seed, 0))
	for i := 1; i <= 7; i++ {
		store := new(ordertest.Accounts)
		n.operators[i] = operator{account.New(account.Config{Policy: p, Self: i, Life: random.Uint64(), Storage: store}), store}
		n.operators[i].offer(i%7+1, recordOf(registered))
		for j := range n.delays[i] {
			n.delays[i][j] = tick * time.Duration(1+random.IntN(6))
		}
	}
	return n
}

func (n *network) run(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += tick {
		for _, f := range n.arrivals[n.now] {
			if n.apart.Has(f.from) == n.apart.Has(f.To) {
				n.operators[f.To].Receive(f.from, f.Message)
			}
		}
		for _, o := range n.operators[1:] {
			o.Tick(n.now)
			ready := o.step()
			n.confirmed = append(n.confirmed, ready.Confirmed...)
			for _, m := range ready.Send {
				at := n.now + n.delays[o.Self][m.To]
				n.arrivals[at] = append(n.arrivals[at], flight{o.Self, m})
			}
		}
	}
}

// strand has door 1 begin a change, and cuts it off with one peer once it has stored that.
func (n *network) strand(t *testing.T, old, next *ordertest.Key) {
	for i := range n.delays {
		n.delays[1][i] = 6 * tick
	}
	n.delays[1][7], n.delays[7][1] = tick, tick
	if _, err := n.operators[1].End(old.Thumbprint, old.ChangeTo(old.Thumbprint, next)); err != nil {
		t.Fatal(err)
	}
	for n.operators[1].allows(old) == nil {
		n.run(tick)
	}
	n.apart = policy.Set(0).With(1).With(7)
	n.run(time.Minute)
}

func TestOfTwoChangesAtOnceOnlyOneIsMade(t *testing.T) {
	p, old, next := newOperator().Policy, ordertest.NewKey(0), []*ordertest.Key{ordertest.NewKey(1), ordertest.NewKey(2)}
	for seed := range uint64(30) {
		n := newNetwork(p, seed, old)
		var tickets [2]account.Ticket
		for i, k := range next {
			tickets[i], _ = n.operators[1+i].End(old.Thumbprint, old.ChangeTo(old.Thumbprint, k))
			n.run(tick * time.Duration(seed%3))
		}
		if n.run(20 * time.Second); len(n.confirmed) != 1 {
			t.Fatalf("seed %d: %d are confirmed", seed, len(n.confirmed))
		}
		for _, o := range n.operators[1:] {
			if err := o.allows(next[slices.Index(tickets[:], n.confirmed[0])]); err != nil {
				t.Fatalf("seed %d: operator %d says: %v", seed, o.Self, err)
			}
		}
	}
}

func TestALiarsClaimsOnlyDelayAChange(t *testing.T) {
	old := ordertest.NewKey("old")
	n := newNetwork(newOperator().Policy, 0, old)
	_, err := n.operators[1].End(old.Thumbprint, old.ChangeTo(old.Thumbprint, ordertest.NewKey("new")))
	for i := range 20 {
		for _, o := range n.operators[1:7] {
			o.Receive(7, claimOf(old, ordertest.NewKey(i)))
		}
		n.run(time.Second / 2)
	}
	if len(n.confirmed) != 1 {
		t.Errorf("it is not confirmed in ten seconds: %v", err)
	}
}

func TestTheKeyOfAFailedChangeIsNotConfirmedAsAnAccount(t *testing.T) {
	old, tried := ordertest.NewKey(0), ordertest.NewKey(1)
	n := newNetwork(newOperator().Policy, 0, old)
	n.apart = policy.Set(0).With(3) // which so gives no promise
	n.strand(t, old, tried)
	if _, err := n.operators[2].Register(tried.SPKI, nil); !errors.Is(err, account.ErrTaken) {
		t.Errorf("a door that has promised it says %v", err)
	}
	_, err := n.operators[3].Register(tried.SPKI, nil)
	if n.run(time.Minute); err != nil || len(n.confirmed) > 0 {
		t.Errorf("at a door that has not, %d are confirmed: %v", len(n.confirmed), err)
	}
}

// wantAllowed checks that one key, of some, acts for the account at every operator.
func (n *network) wantAllowed(t *testing.T, k *ordertest.Key, others ...*ordertest.Key) {
	t.Helper()
	for _, o := range n.operators[1:] {
		if err := o.allows(k); err != nil || slices.ContainsFunc(others, func(other *ordertest.Key) bool {
			a, _ := account.ByKey(o.store, other.Thumbprint)
			return a.Exists() && a.Allows(other.Thumbprint) == nil
		}) {
			t.Fatalf("operator %d allows another key, or says: %v", o.Self, err)
		}
	}
}

func (n *network) confirm(t *testing.T, door int, old *ordertest.Key, e account.End) {
	t.Helper()
	ticket, err := n.operators[door].End(old.Thumbprint, e)
	if n.run(5 * time.Second); !slices.Contains(n.confirmed, ticket) {
		t.Fatalf("it is not confirmed: %v", err)
	}
}

func TestAFailedChangeDoesNotCloseTheAccountAfterAnother(t *testing.T) {
	p, old, tried, next := newOperator().Policy, ordertest.NewKey(0), ordertest.NewKey(1), ordertest.NewKey(2)
	for seed := range uint64(5) {
		n := newNetwork(p, seed, old)
		n.strand(t, old, tried)
		n.confirm(t, 2, old, old.ChangeTo(old.Thumbprint, next))
		n.apart = 0
		n.run(3 * time.Minute)
		n.wantAllowed(t, next, old, tried)
	}
}

// Each operator in turn loses its disk, and is first given two changes that a thief of the former key has made.
func TestAConfirmedChangeOutlastsEveryDiskAndAThiefsChanges(t *testing.T) {
	old, next, thief := ordertest.NewKey(0), ordertest.NewKey(1), []*ordertest.Key{ordertest.NewKey(2), ordertest.NewKey(3)}
	stolen := recordOf(old, old.ChangeTo(old.Thumbprint, thief[0]), old.ChangeTo(old.Thumbprint, thief[1]))
	stolen.Backed, stolen.Settled = true, true
	n := newNetwork(newOperator().Policy, 0, old)
	n.confirm(t, 2, old, old.ChangeTo(old.Thumbprint, next))
	for i := 1; i <= 7; i++ {
		store := new(ordertest.Accounts)
		n.operators[i] = operator{account.New(account.Config{Policy: n.operators[i].Policy, Self: i, Life: uint64(i) << 32, Storage: store}), store}
		for liar := 6; liar <= 7 && i < 6; liar++ {
			n.operators[i].offer(liar, stolen)
		}
		n.run(2 * time.Minute)
		n.wantAllowed(t, next, old, thief[0], thief[1])
	}
}

func TestADeactivationIsNeverDropped(t *testing.T) {
	o, old, next := newOperator(), ordertest.NewKey(0), ordertest.NewKey(1)
	backed := recordOf(old, old.ChangeTo(old.Thumbprint, next), old.ChangeTo(old.Thumbprint, ordertest.NewKey(2)))
	o.offer(2, backed)
	o.offer(2, recordOf(old, old.Deactivate(old.Thumbprint)))
	backed.Backed = true
	for peer := 2; peer <= 7; peer++ {
		o.offer(peer, backed)
	}
	if err := o.allows(next); !errors.Is(err, account.ErrDeactivated) {
		t.Errorf("got %v", err)
	}
}

func TestBackingIsStoredAndOnlyItsKeepersOwnIsSent(t *testing.T) {
	k := ordertest.NewKey(0)
	for _, r := range []account.Record{
		{ID: k.Thumbprint, Backed: true, Settled: true},
		{ID: k.Thumbprint, Promised: k.Thumbprint, Follows: ordertest.NewKey(1).Thumbprint},
		{ID: k.Thumbprint, Closers: 6, Promised: k.Thumbprint, Backers: map[int]string{2: k.Thumbprint, 63: k.Thumbprint}},
	} {
		if stored := account.Unmarshal(r.Marshal()); !reflect.DeepEqual(stored, r) {
			t.Errorf("%+v is stored as %+v", r, stored)
		}
		if sent := account.ReadRecord(wire.NewReader(r.Marshal())); sent.Backed != r.Backed || sent.Settled || sent.Backers != nil {
			t.Errorf("%+v is sent as %+v", r, sent)
		}
	}
}

// leave has some operators promise a change, of which one alone then hears.
func (n *network) leave(old, next *ordertest.Key, at int, promisers ...int) {
	n.promise(old, next, promisers...)
	n.operators[at].offer(at%7+1, recordOf(old, old.ChangeTo(old.Thumbprint, next)))
}

func (n *network) promise(old, next *ordertest.Key, promisers ...int) {
	for range 2 { // The first may meet a rival.
		for _, i := range promisers {
			n.operators[i].Receive(i%7+1, claimOf(old, next))
		}
		n.run(7 * time.Second)
	}
}

// wantSettled checks that one question at a door gives the account to one of the keys, there and then, and later everywhere.
func (n *network) wantSettled(t *testing.T, door int, old *ordertest.Key, tried ...*ordertest.Key) {
	t.Helper()
	ticket, _ := n.operators[door].Ask(old.Thumbprint)
	for end := n.now + 10*time.Second; !slices.Contains(n.confirmed, ticket) && n.now < end; {
		n.run(tick)
	}
	i := slices.IndexFunc(tried, func(k *ordertest.Key) bool { return n.operators[door].allows(k) == nil })
	if i < 0 || !slices.Contains(n.confirmed, ticket) {
		t.Fatalf("door %d has no answer, or allows no key", door)
	}
	n.run(3 * time.Minute)
	n.wantAllowed(t, tried[i], append(slices.Delete(slices.Clone(tried), i, i+1), old)...)
}

// twoFailed returns a network in which each of two doors was cut off with one peer, in the moment after its promises.
func twoFailed(t *testing.T, p *policy.Policy, seed int, old, first, second *ordertest.Key) *network {
	n := newNetwork(p, uint64(seed), old)
	n.run(time.Second) // for each operator's first copy
	n.strand(t, old, first)
	n.leave(old, second, 3, 2, 3, 4, 5, 6)
	n.apart = 0
	n.run(3 * time.Minute)
	return n
}

// ascending returns keys, the least first.
func ascending(n int) (keys []*ordertest.Key) {
	for i := range n {
		keys = append(keys, ordertest.NewKey(1+i))
	}
	slices.SortFunc(keys, func(a, b *ordertest.Key) int { return slices.Compare(a.SPKI, b.SPKI) })
	return keys
}

func TestOfTwoChangesThatBothFailedOneStands(t *testing.T) {
	p, old, tried := newOperator().Policy, ordertest.NewKey(0), ascending(2)
	for seed := range 14 {
		twoFailed(t, p, seed, old, tried[seed%2], tried[1-seed%2]).wantSettled(t, 1+seed%7, old, tried...)
	}
}

func TestOfThreeChangesThatAllFailedOneStands(t *testing.T) {
	old, tried := ordertest.NewKey(0), ascending(3)
	n := newNetwork(newOperator().Policy, 0, old)
	for _, k := range tried {
		n.promise(old, k, 1, 2, 3, 4, 5, 6, 7)
	}
	for i := 1; i <= 3; i++ {
		n.operators[i].offer(7, recordOf(old, old.ChangeTo(old.Thumbprint, tried[0])))
		n.operators[3+i].offer(7, recordOf(old, old.ChangeTo(old.Thumbprint, tried[1]), old.ChangeTo(old.Thumbprint, tried[2])))
	}
	n.run(3 * time.Minute)
	n.wantSettled(t, 7, old, tried...)
}

func TestTheBackerOfABeatenChangeComesAlong(t *testing.T) {
	old, tried := ordertest.NewKey(0), ascending(2)
	n := twoFailed(t, newOperator().Policy, 0, old, tried[1], tried[0])
	n.backAlone(1, old, tried[1])
	n.wantSettled(t, 2, old, tried...)
}

// backAlone gives a door the answers of four peers from when they had only one change. It then restarts.
func (n *network) backAlone(door int, old, next *ordertest.Key) {
	o := &n.operators[door]
	ticket, _ := o.Ask(old.Thumbprint)
	for peer := 3; peer <= 6; peer++ {
		o.Receive(peer, account.Kept{Ticket: ticket, Record: recordOf(old, old.ChangeTo(old.Thumbprint, next))})
	}
	o.step()
	o.Life += 1 << 32
	o.Machine = account.New(o.Config)
	n.run(time.Second)
}

func TestAQuestionAtTheOnlyBackerSettlesADispute(t *testing.T) {
	old, tried := ordertest.NewKey(0), ascending(2)
	for door := 1; door <= 2; door++ {
		n := twoFailed(t, newOperator().Policy, 0, old, tried[1], tried[0])
		n.backAlone(door, old, tried[2-door])
		_, _ = n.operators[door].Ask(old.Thumbprint)
		n.run(3 * time.Minute)
		n.wantAllowed(t, tried[0], tried[1], old)
	}
}

// An earlier release has confirmed the change, so nobody backs it. Each operator is rebuilt, and promises the thief's key first.
func TestAThiefsLesserKeyDoesNotBeatAChangeThatNobodyBacks(t *testing.T) {
	old, keys := ordertest.NewKey(0), ascending(2)
	n := newNetwork(newOperator().Policy, 0, old)
	n.leave(old, keys[1], 7)
	for i := 1; i <= 7; i++ {
		n.run(2 * time.Minute)
		store := new(ordertest.Accounts)
		n.operators[i] = operator{account.New(account.Config{Policy: n.operators[i].Policy, Self: i, Life: uint64(i) << 32, Storage: store}), store}
		n.operators[i].Receive(i%7+1, claimOf(old, keys[0]))
	}
	for range 2 {
		n.run(2 * time.Minute)
		n.leave(old, keys[0], 1, 1, 2, 3, 4, 5, 6, 7)
	}
	for _, o := range n.operators[1:] {
		_, _ = o.Ask(old.Thumbprint)
		if n.run(20 * time.Second); o.allows(keys[0]) == nil {
			t.Fatalf("the thief has the account at operator %d", o.Self)
		}
	}
}

func TestKnownBugTwoFailedChangesWaitForFiveThatPromisedTheLesser(t *testing.T) {
	old, tried := ordertest.NewKey(0), ascending(2)
	n := twoFailed(t, newOperator().Policy, 0, old, tried[1], tried[0])
	n.apart = policy.Set(0).With(6)
	_, _ = n.operators[2].Ask(old.Thumbprint)
	n.run(3 * time.Minute)
	failure := n.operators[2].allows(tried[0])
	if failure != nil {
		failure = n.operators[2].allows(tried[1])
	}
	knownbug.Shows(t, failure)
}

// The two quorums then share only the liars and door 1.
func TestADoorsOwnChangeWaitsForARivalThatItHasPromised(t *testing.T) {
	old, next := ordertest.NewKey(0), []*ordertest.Key{ordertest.NewKey(1), ordertest.NewKey(2)}
	for first := range 2 {
		n := newNetwork(newOperator().Policy, 0, old)
		for from := range n.delays {
			for to := range n.delays {
				n.delays[from][to] = tick
			}
		}
		n.apart, n.delays[2][4], n.delays[2][5], n.delays[3][2] = policy.Set(0).With(6).With(7), 10*tick, 10*tick, 10*tick
		for i, door := range []operator{n.operators[2], n.operators[1]} {
			ticket, err := door.End(old.Thumbprint, old.ChangeTo(old.Thumbprint, next[(first+i)%2]))
			if err != nil {
				t.Fatal(err)
			}
			for liar := range n.apart.All() {
				door.Receive(liar, account.Promise{Ticket: ticket, Given: true})
			}
			n.run(2 * tick)
		}
		if n.run(20 * time.Second); len(n.confirmed) != 1 || n.operators[3].allows(next[0]) != nil && n.operators[3].allows(next[1]) != nil {
			t.Errorf("%d are confirmed, and the first key gets %v", len(n.confirmed), n.operators[3].allows(next[first]))
		}
	}
}

// Door 1's quorum has three backers, and a peer that has only the failed change.
func TestAQuestionOutlastsADisputeThatIsAboutToBeSettled(t *testing.T) {
	p, old, tried, next := newOperator().Policy, ordertest.NewKey(0), ordertest.NewKey(1), ordertest.NewKey(2)
	for seed := range uint64(10) {
		n := newNetwork(p, seed, old)
		n.strand(t, old, tried)
		n.confirm(t, 2, old, old.ChangeTo(old.Thumbprint, next))
		n.apart = policy.Set(0).With(5).With(6)
		ticket, _ := n.operators[1].Ask(old.Thumbprint)
		end := n.now + 20*time.Second
		for !slices.Contains(n.confirmed, ticket) && n.now < end {
			n.run(tick)
		}
		if err := n.operators[1].allows(next); err != nil || n.now == end {
			t.Errorf("seed %d: with %v left, it says: %v", seed, end-n.now, err)
		}
	}
}
