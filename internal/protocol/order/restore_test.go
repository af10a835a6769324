package order_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/policy"
)

// A ring is order machines whose messages take one round. Operator 1 is the front door.
type ring struct {
	t        *testing.T
	policy   *policy.Policy
	log      ordertest.Log
	accounts ordertest.Keeper
	now      time.Duration
	skew     time.Duration // of every clock
	machines map[int]*order.Machine
	disks    map[int]*ringDisk
	inFlight []ringMessage
	// alter, if it is set, returns what arrives in a message's place, or nil.
	alter  func(from, to int, m order.Message) order.Message
	forgot int // how often operator 1 has
}

type ringDisk struct {
	orders  ordertest.Orders
	commits order.Commits
}

type ringMessage struct {
	from int
	order.Addressed
}

func newRing(t *testing.T) *ring {
	r := &ring{t: t, machines: map[int]*order.Machine{}, disks: map[int]*ringDisk{}}
	r.policy, _ = policytest.New(policy.Policy{}, 7)
	for n := 1; n <= 7; n++ {
		r.start(n, ringDisk{})
	}
	r.settle()
	return r
}

func (r *ring) backUp(n int) ringDisk {
	return ringDisk{maps.Clone(r.disks[n].orders), r.disks[n].commits}
}

func (r *ring) start(n int, from ringDisk) {
	d := &ringDisk{ordertest.Orders{}, from.commits}
	maps.Copy(d.orders, from.orders)
	r.now += time.Millisecond
	r.disks[n], r.machines[n] = d, order.New(order.Config{
		Policy: r.policy, Self: n, Life: uint64(r.now), Commits: d.commits, Keys: message.NewKeyring(n, policytest.KeysIn(r.policy, n)),
		Storage: d.orders, Log: &r.log, Accounts: &r.accounts, Up: r.policy.Members, Doubted: func() policy.Set { return 0 }, Busy: func() bool { return false },
	})
}

func (r *ring) round() {
	r.now += 100 * time.Millisecond
	arriving := r.inFlight
	r.inFlight = nil
	for n := range r.policy.Everyone().All() {
		m := r.machines[n]
		if m == nil {
			continue
		}
		m.Tick(r.policy.Start.Add(r.now+r.skew), r.now)
		for _, in := range arriving {
			if in.To == n && r.alter != nil {
				in.Message = r.alter(in.from, n, in.Message)
			}
			if in.To == n && in.Message != nil {
				m.Receive(in.from, in.Message)
			}
		}
		ready := m.Ready()
		for _, o := range ready.Orders {
			r.disks[n].orders[o.ID] = o
		}
		if ready.Commits != nil {
			r.disks[n].commits, _ = order.UnmarshalCommits(ready.Commits.Marshal())
		}
		if n == 1 && ready.WasRestored {
			r.forgot++
		}
		for _, out := range ready.Send {
			r.inFlight = append(r.inFlight, ringMessage{n, out})
		}
	}
}

func (r *ring) settle() {
	for range 12 {
		r.round()
	}
}

func (r *ring) place() order.AuthzID {
	o := r.machines[1].Draft(&account.Account{}, []string{"a.test"}, order.Wishes{}, order.Random{byte(r.now >> 20), byte(r.now >> 28), byte(r.now >> 36)})
	r.machines[1].Place(o)
	r.round()
	return order.AuthzID{Order: o.ID}
}

// shown returns the status of an authorization at the front door, or "held" or "forgotten".
func (r *ring) shown(id order.AuthzID) order.Status {
	stored := r.disks[1].orders[id.Order]
	if stored == nil {
		return "forgotten"
	}
	switch o, err := r.machines[1].Show(stored, true); {
	case errors.Is(err, order.ErrUnsure):
		return "held"
	case !o.IsOwn():
		return "forgotten"
	default:
		return o.AuthzStatus(order.View{Policy: r.policy}, 0)
	}
}

func (r *ring) want(id order.AuthzID, status order.Status) {
	r.t.Helper()
	if r.settle(); r.shown(id) != status {
		r.t.Fatalf("it is %s, and not %s", r.shown(id), status)
	}
}

// cut loses all that some operators send or are sent.
func (r *ring) cut(operators ...int) {
	r.alter = func(from, to int, m order.Message) order.Message {
		for _, n := range operators {
			if from == n || to == n {
				return nil
			}
		}
		return m
	}
}

// signed returns a commit number of operator 1, by the key of some operator and generation.
func (r *ring) signed(operator, generation, revision int, number uint64) order.Commit {
	p, _ := policytest.New(policy.Policy{}, 7)
	for range generation {
		p, _ = p.Amend(policytest.Amendment(p, policytest.Rotate(operator)), 0)
	}
	c := order.Commit{Door: 1, Revision: revision, Number: number}
	c.Signature, _ = message.NewKeyring(operator, policytest.Keys(operator, generation)).Sign(p, c.Message(p))
	return c
}

// Operators crash at any round, and lose messages. Clocks jump both ways. Every seed is a run.
func TestACrashNeverLooksLikeARestoreAndARestoreTakesNoEndBack(t *testing.T) {
	for seed := range uint64(60) {
		r, random, restores := newRing(t), rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		r.alter = func(_, _ int, m order.Message) order.Message {
			if random.IntN(4) == 0 {
				return nil
			}
			return m
		}
		var (
			ids     []order.AuthzID
			told    = map[order.AuthzID]bool{}
			backups = map[int]ringDisk{}
		)
		for range 200 {
			n := []int{1, 1 + random.IntN(7)}[random.IntN(2)]
			recovering := 0
			for _, m := range r.machines {
				if !m.Knows() {
					recovering++
				}
			}
			switch random.IntN(8) {
			case 0:
				ids = append(ids, r.place())
			case 1:
				if len(ids) > 0 {
					if id := ids[random.IntN(len(ids))]; r.shown(id) == order.StatusPending {
						_ = r.machines[1].Deactivate(id)
					}
				}
			case 2:
				if !restores || recovering < 2 {
					r.start(n, r.backUp(n))
				}
			case 3:
				backups[n] = r.backUp(n)
			case 4:
				if !restores {
					r.skew = time.Duration(random.IntN(120)-60) * time.Minute
				} else if recovering < 2 {
					r.start(n, backups[n])
				}
			}
			r.round()
			for _, id := range ids {
				status := r.shown(id)
				if told[id] && status == order.StatusPending || !restores && r.forgot > 0 {
					t.Fatalf("with seed %d, an authorization is %s, and the door has forgotten %d times", seed, status, r.forgot)
				}
				told[id] = told[id] || status == order.StatusDeactivated
			}
		}
	}
}

func TestTwoLiarsMakeNoDoorForgetOrWait(t *testing.T) {
	for name, lie := range map[string]func(*ring) order.Commit{
		"unsigned":      func(*ring) order.Commit { return order.Commit{Door: 1, Number: 1 << 60} },
		"its own key":   func(r *ring) order.Commit { return r.signed(7, 0, 0, 1<<60) },
		"a key to come": func(r *ring) order.Commit { return r.signed(1, 0, 1, 1<<60) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRing(t)
			id, forged := r.place(), lie(r)
			r.alter = func(from, _ int, m order.Message) order.Message {
				switch recalled, ok := m.(order.Recalled); {
				case from < 6:
					return m
				case ok:
					return order.Recalled{Life: recalled.Life, Highest: []order.Commit{forged}}
				}
				return order.Announce{Commit: forged}
			}
			backup := r.backUp(1)
			r.start(1, backup)
			r.want(id, order.StatusPending)
			_ = r.machines[1].Deactivate(id)
			r.want(id, order.StatusDeactivated)
			// Nor does the lie take the true number's place at a peer that is rebuilt.
			for n := 2; n <= 5; n++ {
				r.start(n, ringDisk{})
				r.settle()
			}
			r.start(1, backup)
			r.want(id, "forgotten")
		})
	}
}

func TestAnAnswerToAnEarlierStartCountsForNothing(t *testing.T) {
	r := newRing(t)
	id := r.place()
	backup, answers := r.backUp(1), map[int]order.Message{}
	r.alter = func(from, _ int, m order.Message) order.Message {
		if _, ok := m.(order.Recalled); ok {
			answers[from] = m
		}
		return m
	}
	r.start(1, backup)
	r.settle()
	_ = r.machines[1].Deactivate(id)
	r.want(id, order.StatusDeactivated)
	r.cut(1)
	r.start(1, backup)
	for from, answer := range answers {
		r.machines[1].Receive(from, answer)
	}
	r.want(id, "held")
}

func TestThreeAnswersEndNoRecovery(t *testing.T) {
	r := newRing(t)
	id := r.place()
	r.settle()
	backup := r.backUp(1)
	r.cut(6, 7)
	_ = r.machines[1].Deactivate(id)
	r.want(id, order.StatusDeactivated)
	r.cut(3, 4, 5)
	r.start(2, ringDisk{})
	r.start(1, backup)
	r.want(id, "held")
	r.cut(4, 5)
	r.want(id, "forgotten")
}

func TestARetiredKeyMakesNoDoorForget(t *testing.T) {
	r := newRing(t)
	id := r.place()
	r.policy, _ = r.policy.Amend(policytest.Amendment(r.policy, policytest.Rotate(1)), 0)
	for n := 1; n <= 7; n++ {
		r.start(n, r.backUp(n))
	}
	r.want(id, order.StatusPending)
	backup := r.backUp(1)
	for revision := range 2 {
		stolen := r.signed(1, 0, revision, 1<<60)
		r.alter = func(from, _ int, m order.Message) order.Message {
			if recalled, ok := m.(order.Recalled); ok && from == 2 {
				return order.Recalled{Life: recalled.Life, Highest: []order.Commit{stolen}}
			}
			return m
		}
		r.start(1, r.backUp(1))
		r.want(id, order.StatusPending)
	}
	r.start(1, backup)
	r.want(id, "forgotten")
}

func TestADoorThatIsRestoredWithANewKeyKnowsItsOldNumber(t *testing.T) {
	r := newRing(t)
	id := r.place()
	backup := r.backUp(1)
	_ = r.machines[1].Deactivate(id)
	r.want(id, order.StatusDeactivated)
	r.policy, _ = r.policy.Amend(policytest.Amendment(r.policy, policytest.Rotate(1)), 0)
	r.start(1, backup)
	r.want(id, "forgotten")
}

func TestAQuorumOfTheNewOperatorsStoresAnEndAgain(t *testing.T) {
	r := newRing(t)
	id := r.place()
	r.policy, _ = r.policy.Amend(policytest.Amendment(r.policy, policytest.Evict(2), policytest.Admit(8)), 0)
	for n := 1; n <= 7; n++ {
		r.machines[n].Policy = r.policy
	}
	r.start(8, ringDisk{})
	r.settle()
	backup := r.backUp(1)
	r.cut(6, 7, 8)
	_ = r.machines[1].Deactivate(id)
	r.want(id, order.StatusDeactivated)
	r.cut(2, 6, 7)
	for range 3 {
		r.log.Publish()
	}
	r.settle()
	r.cut(2, 4, 5)
	r.start(3, ringDisk{})
	r.start(1, backup)
	r.want(id, "forgotten")
}

// The door's log is as old as its orders, so it takes two that have left for members. Two others missed the number.
func TestOperatorsThatHaveLeftEndNoRecovery(t *testing.T) {
	r := newRing(t)
	id := r.place()
	r.settle()
	backup, oldLog := r.backUp(1), new(ordertest.Log)
	r.policy, _ = r.policy.Amend(policytest.Amendment(r.policy, policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9)), 0)
	for range 3 {
		r.log.Publish()
	}
	for _, n := range []int{1, 2, 3, 4, 5} {
		r.machines[n].Policy = r.policy
	}
	r.start(8, ringDisk{})
	r.start(9, ringDisk{})
	r.settle()
	r.cut(4, 5, 6, 7)
	_ = r.machines[1].Deactivate(id)
	r.want(id, order.StatusDeactivated)

	r.cut(2, 3, 8, 9)
	log := r.log
	r.log, r.accounts.Behind = *oldLog, true
	r.start(1, backup)
	r.machines[1].Log, r.log = oldLog, log
	r.want(id, "held")
	r.machines[1].Log = &r.log
	r.cut(6, 7)
	r.want(id, "forgotten")
}

func TestTheFirstStartOnAnEarlierReleasesDiskForgetsNothing(t *testing.T) {
	r := newRing(t)
	id := r.place()
	_ = r.machines[1].Deactivate(id)
	r.settle()
	r.disks[1].orders[id.Order].Run = 0
	earlier := ringDisk{orders: r.disks[1].orders}
	for n := 2; n <= 7; n++ {
		r.start(n, ringDisk{})
	}
	r.start(1, earlier)
	r.want(id, order.StatusDeactivated)
	r.start(1, earlier)
	r.want(id, "forgotten")
}

// Four peers' word that they store a number of an earlier run is on its way when the door starts from an old disk.
func TestWordOfAnEarlierRunsNumberConfirmsNothing(t *testing.T) {
	r := newRing(t)
	id := r.place()
	_ = r.machines[1].Deactivate(id)
	r.want(id, order.StatusDeactivated)
	backup := r.backUp(1)
	r.alter = func(_, _ int, m order.Message) order.Message {
		if _, ok := m.(order.Announce); ok {
			return nil
		}
		return m
	}
	r.place()
	earlier := r.backUp(1).commits.Highest
	r.start(1, backup)
	r.want(id, "held")
	for peer := 2; peer <= 5; peer++ {
		for _, ask := range []uint64{1, 1 << 20} {
			r.machines[1].Receive(peer, order.Stored{Number: earlier[slices.IndexFunc(earlier, func(c order.Commit) bool { return c.Door == 1 })].Number, Ask: ask})
		}
	}
	r.want(id, "held")
	r.alter = nil
	r.want(id, order.StatusDeactivated)
}

func TestAThiefOfADoorsKeyCannotMakeItsDiskUnreadable(t *testing.T) {
	r := newRing(t)
	stolen := r.signed(1, 0, 0, 1<<62)
	for peer := 2; peer <= 7; peer++ {
		r.machines[peer].Receive(1, order.Announce{Commit: stolen})
	}
	r.settle()
	r.start(1, r.backUp(1))
	r.settle()
	id := r.place()
	_ = r.machines[1].Deactivate(id)
	r.want(id, order.StatusDeactivated)
	if r.disks[1].commits.Run == 0 {
		t.Error("its stored numbers do not parse")
	}
}

// Operator 2 stores the number, and is rebuilt from peers that have yet to hear it. Operator 5 lies when the door is restored.
func TestAPeerThatWasRebuiltSinceItsWordConfirmsNothing(t *testing.T) {
	r := newRing(t)
	id := r.place()
	r.settle()
	backup := r.backUp(1)
	r.cut(3, 4, 5, 6, 7)
	_ = r.machines[1].Deactivate(id)
	r.want(id, "held")
	r.cut(1)
	r.start(2, ringDisk{})
	r.settle()
	r.cut(2, 6, 7)
	r.want(id, "held")
	r.cut(6, 7)
	r.want(id, order.StatusDeactivated)

	r.alter = func(from, _ int, m order.Message) order.Message {
		if recalled, ok := m.(order.Recalled); ok && from == 5 {
			return order.Recalled{Life: recalled.Life}
		} else if from == 3 || from == 4 {
			return nil
		}
		return m
	}
	r.start(1, backup)
	r.want(id, "forgotten")
}

// Operators 6 and 7 have the number, and claim a new life in each answer.
func TestLiarsThatSeemToRestartDelayNoConfirmation(t *testing.T) {
	r, life := newRing(t), uint64(0)
	id := r.place()
	r.alter = func(from, _ int, m order.Message) order.Message {
		if stored, ok := m.(order.Stored); ok && from >= 6 {
			life++
			stored.Life = life
			return stored
		}
		return m
	}
	_ = r.machines[1].Deactivate(id)
	for range 5 { // two round trips
		r.round()
	}
	if status := r.shown(id); status != order.StatusDeactivated {
		t.Errorf("it is %s", status)
	}
}
