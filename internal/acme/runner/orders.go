package runner

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Orders runs an [order.Machine]. It is safe for concurrent use.
type Orders struct {
	*Options
	loop
	// Store is for reading.
	Store *orderstore.Store
	// Concluded hears of each decision on a challenge, and Passed of each [order.Passing]. They must be set before Run.
	Concluded func(order.Conclusion)
	Passed    func(request.ID, policy.Set)

	accounts   *Accounts
	stopped    *promise
	posted     queue[posting]
	complaints rate.Sometimes
	retention  retention
	pruned     uint64 // belongs to the loop
	out        packer // likewise
	thisRun    uint64 // see [order.Machine.Run]
	knows      atomic.Bool
	writing    atomic.Pointer[time.Time] // since when, if the loop is
	// salvages counts the times that damage may have taken orders in this run. salvagedIn was the first unpublished batch at the last.
	salvages, salvagedIn atomic.Uint64
	// earlierWindow saves [Orders.Made] a read of the log.
	earlierWindow atomic.Pointer[window.Signed]

	// clients queue apart, or the peers' answers and the validator's results would get too few turns at mu.
	clients *calls

	mu      sync.Mutex
	machine *order.Machine
	began   time.Time
	stored  *promise // of the next step
	durable *promise // likewise, but it outwaits a failing disk
	seeks   map[uint64]*search
	places  map[mtc.Hash]*place
	unsent  []*order.Order // as of the start
	watches map[mtc.Hash][]watch
	// progress ends when the machine may show more than it could with that confirmed number.
	progress  *promise
	confirmed uint64
	latePoke  bool // is on its way
}

func openOrders(o *Options, accounts *Accounts) (s *Orders, err error) {
	s = &Orders{
		Options: o, loop: loop{wake: make(chan struct{}, 1)}, accounts: accounts,
		Concluded: func(order.Conclusion) {}, Passed: func(request.ID, policy.Set) {},
		out:        packer{kind: forOrders, send: o.Send},
		complaints: rate.Sometimes{Interval: time.Minute}, began: time.Now(),
		stored: newPromise(), durable: newPromise(), stopped: newPromise(), progress: newPromise(),
		seeks: map[uint64]*search{}, places: map[mtc.Hash]*place{}, watches: map[mtc.Hash][]watch{},
	}
	begin := func(stored order.Commits) {
		s.machine = order.New(order.Config{
			Policy: o.Policy, Self: o.Self, Life: rand.Uint64(), Commits: stored, Keys: o.Keys, Secret: o.Secret, Timeout: o.Validator.Timeout(),
			Log: o.Log, Accounts: accounts, Up: o.Line.Up, Doubted: o.Doubted, Busy: o.Line.Busy,
		})
	}
	s.Store, s.unsent, err = orderstore.Open(orderstore.Options{
		Disk: o.Disk, Dir: filepath.Join(o.Dir, ordersFolder), Period: o.Policy.Period, Roomy: o.Roomy, Logger: o.Logger,
		Salvaged: s.noteSalvage, Begin: begin, Resume: func(o *order.Order) bool { return s.machine.Resume(o) },
		Entered:  func(id mtc.Hash, batch uint64) (*order.Order, error) { return s.loggedIn(id, batch, batch) },
		HasEntry: func(batch uint64, id, key mtc.Hash) bool { return o.HasEntry(request.NewID(o.Policy, batch, id, key)) },
	})
	if err != nil {
		return nil, err
	}
	s.machine.Storage, s.thisRun = s.Store, s.machine.Run()
	s.posted.handle, s.clients = s.deliver, newCalls(s.enter)
	return s, nil
}

func (s *Orders) noteSalvage() {
	s.salvages.Add(1)
	s.salvagedIn.Store(order.NextBatch(s.Log))
}

// Salvages returns how often damage may have taken orders in this run.
func (s *Orders) Salvages() uint64 { return s.salvages.Load() }

// WholeSince is that of [order.View].
func (s *Orders) WholeSince() uint64 { return max(s.accounts.firstLeasedIn(), s.salvagedIn.Load()) }

// warm brings an order, or that there is none, into the cache, for a caller that is about to read it under the lock.
func (s *Orders) warm(id mtc.Hash) *order.Order {
	o, _ := s.Store.Order(id) // That reading meets any error again.
	return o
}

func (s *Orders) warmIn(id mtc.Hash, batch uint64) *order.Order {
	o, _ := s.Store.OrderIn(id, batch) // as in warm
	return o
}

// with calls f with the machine to itself, for a client, and asks for a step.
func (s *Orders) with(f func(*order.Machine)) {
	s.Look(f)
	s.poke()
}

// Look calls f, which must change nothing, with the machine.
func (s *Orders) Look(f func(*order.Machine)) { s.clients.do(f) }

// ahead is with for work that finishes what clients have begun. It waits for one turn of theirs at most.
func (s *Orders) ahead(f func(*order.Machine)) {
	s.enter(f)
	s.poke()
}

func (s *Orders) enter(f func(*order.Machine)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.machine.Tick(s.Now(), time.Since(s.began))
	f(s.machine)
}

// post is ahead for callers that must never wait, such as the validator and the line.
// The order that f needs is read before the machine is taken.
func (s *Orders) post(id mtc.Hash, f func(*order.Machine)) { s.posted.add(posting{id, f}) }

type posting struct {
	order mtc.Hash
	f     func(*order.Machine)
}

func (s *Orders) deliver(posted []posting) {
	s.inTurns(len(posted), func(i int) { s.warm(posted[i].order) }, func(m *order.Machine, i int) { posted[i].f(m) })
}

// inTurns calls prepare, and then use with the machine, for each number below count. It takes the machine once
// for many, since on a busy machine each taking costs a trip through the run queue.
func (s *Orders) inTurns(count int, prepare func(int), use func(*order.Machine, int)) {
	for first := 0; first < count; first += turn {
		end := min(first+turn, count)
		for i := first; i < end; i++ {
			prepare(i)
		}
		s.ahead(func(m *order.Machine) {
			for i := first; i < end; i++ {
				use(m, i)
			}
		})
	}
}

// Do calls f with the machine, and returns once what it did to an order is on disk.
func (s *Orders) Do(ctx context.Context, id mtc.Hash, f func(*order.Machine) error) error {
	stored, err := s.change(id, f)
	if err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	if err = stored.wait(waiting); err == nil || waiting.Err() == nil || errors.Is(ctx.Err(), context.Canceled) {
		return err
	}
	if since := s.writing.Load(); since != nil && time.Since(*since) >= hungAfter {
		return ErrFailing
	}
	return ErrOverloaded
}

const (
	// longestWait is within the patience of a client.
	longestWait = 25 * time.Second
	// hungAfter is longer than load makes one write take.
	hungAfter = 20 * time.Second
)

func (s *Orders) change(id mtc.Hash, f func(*order.Machine) error) (stored *promise, err error) {
	s.warm(id)
	s.with(func(m *order.Machine) {
		if s.failing.Load() {
			err = ErrFailing
		} else {
			stored, err = s.stored, f(m)
		}
	})
	return stored, err
}

// Place is [order.Machine.Place], and returns once the order is on disk.
func (s *Orders) Place(ctx context.Context, draft *order.Order) error {
	s.Store.Expect(draft.ID)
	return s.Do(ctx, draft.ID, func(m *order.Machine) error {
		m.Place(draft)
		return nil
	})
}

// Settle is [order.Machine.Settle]. It never blocks.
func (s *Orders) Settle(id mtc.Hash, refusals []order.OperatorResult) {
	s.post(id, func(m *order.Machine) { m.Settle(id, refusals) })
}

// Finalize is [order.Machine.Finalize]. It waits for no disk: the request leaves only once its stamp is there, which is no sooner.
func (s *Orders) Finalize(o *order.Order, r *request.Request) error {
	_, err := s.change(o.ID, func(m *order.Machine) error {
		if o.IsFinalized() { // perhaps only in the log
			_ = m.Adopt(order.Found{Order: o.ID, Terms: o.Terms, Binding: order.Binding{KeyHash: o.KeyHash, Stamp: o.Stamp, Stamped: o.Stamped}}) // Finalize fails likewise.
		}
		return m.Finalize(o.ID, r)
	})
	return err
}

// Start is [order.Machine.Start] for a client at the given source, and puts the order in line.
func (s *Orders) Start(ctx context.Context, o *order.Order, name int, method request.Method, source string) error {
	return s.Do(ctx, o.ID, func(m *order.Machine) error {
		err := m.Start(order.AuthzID{Order: o.ID, Name: name}, method)
		s.attend(m, o, method, source)
		return err
	})
}

// Poll returns an order and, if the challenge is in progress, a context that ends with
// it, or sooner. It keeps the order in line for a client at the given source.
func (s *Orders) Poll(id order.AuthzID, source string) (o *order.Order, changed context.Context, err error) {
	inProgress := func() bool {
		if o, err = s.Store.Order(id.Order); err == nil && !o.IsOwn() { // it has been cleared
			err = order.ErrUnknown
		}
		return err == nil && o.Authzs[id.Name].State == order.Processing && !s.PastTrying(o)
	}
	if !inProgress() {
		return o, nil, err
	}
	s.with(func(m *order.Machine) {
		s.attend(m, o, o.Authzs[id.Name].Method, source)
		changed = s.watch(id)
	})
	if !inProgress() { // the change came before the watch
		s.Look(func(*order.Machine) { s.endWatches(id.Order, func(name int) bool { return name == id.Name }) })
		return o, nil, err
	}
	return o, changed, nil
}

// PastTrying is [order.Terms.PastTrying], now.
func (s *Orders) PastTrying(o *order.Order) bool {
	return o.PastTrying(s.Log.Latest().Newest(s.Policy), order.NextBatch(s.Log), s.Now())
}

// A watch is shared by the polls of one name of an order.
type watch struct {
	name int
	over context.Context
	end  context.CancelFunc
}

// watch needs mu.
func (s *Orders) watch(id order.AuthzID) context.Context {
	watches := s.watches[id.Order]
	if i := slices.IndexFunc(watches, func(w watch) bool { return w.name == id.Name }); i >= 0 {
		return watches[i].over
	}
	w := watch{name: id.Name}
	w.over, w.end = context.WithCancel(context.Background())
	s.watches[id.Order] = append(watches, w)
	return w.over
}

// endWatches needs mu.
func (s *Orders) endWatches(id mtc.Hash, isOver func(name int) bool) {
	left := slices.DeleteFunc(s.watches[id], func(w watch) bool {
		over := isOver(w.name)
		if over {
			w.end()
		}
		return over
	})
	if len(left) == 0 {
		delete(s.watches, id)
	} else {
		s.watches[id] = left
	}
}

func (s *Orders) receive(from int, messages []order.Message) {
	if s.failing.Load() {
		return
	}
	for i, message := range messages {
		switch message := message.(type) {
		case order.Ask:
			ask := message.Hashed(s.Policy)
			if !ask.IsBrief() {
				s.warmIn(ask.Order, ask.Terms.Batch)
			} else if o := s.warm(ask.Order); o != nil {
				ask = ask.With(o.Terms)
			}
			messages[i] = ask
			s.accounts.warm(ask.Thumbprint)
		case order.Seek:
			var err error
			s.warm(message.Order)
			message.Entered, err = s.logged(message.Order)
			message.Unsure = errors.Is(err, order.ErrUnsure)
			messages[i] = message
		}
	}
	var checks []order.Check
	s.enter(func(m *order.Machine) {
		for _, message := range messages {
			m.Receive(from, message)
		}
		if checks = m.TakeChecks(); m.HasNews() {
			s.poke()
		} else if m.HasLateNews() {
			s.pokeLater()
		}
		s.noteProgress()
	})
	for _, check := range checks {
		s.check(check)
	}
}

func (s *Orders) run(ctx context.Context) {
	s.repeat(ctx, func() (int, time.Duration) {
		ready := s.step(ctx)
		if s.prune(); s.Store.IsShrinking() {
			ready.Wait = min(ready.Wait, time.Second)
		}
		return len(ready.Orders), ready.Wait
	})
	s.stopped.settle(nil)
	s.Store.Close()
}

func (s *Orders) step(ctx context.Context) order.Ready {
	s.mu.Lock()
	s.machine.Tick(s.Now(), time.Since(s.began))
	ready, stored, durable := s.machine.Ready(), s.stored, s.durable
	s.stored, s.durable = newPromise(), newPromise()
	s.noteProgress()
	s.mu.Unlock()
	if ready.WasRestored {
		s.Logger.Warn("the ACME orders on this disk are older than its peers remember, so it has forgotten those that were not finalized")
	}
	if err := errors.Join(ready.Err, s.Store.Damage()); err != nil {
		s.complaints.Do(func() { s.Logger.Error("cannot read an ACME order", "error", err) })
	}

	if ready.Lag != 0 {
		s.Line.Lag(ready.Lag)
	}
	written := s.persist(ctx, func() bool {
		s.writing.Store(new(time.Now()))
		err := s.Store.Commit(ready.Orders, ready.Commits)
		if s.writing.Store(nil); err != nil {
			s.Logger.Error("cannot store ACME orders", "error", err)
			stored.settle(ErrFailing) // clients should not wait for a disk to be mended
			stored = newPromise()
		}
		return err == nil
	})
	if !written {
		return order.Ready{}
	}
	for _, m := range ready.Send {
		s.out.add(m.To, m.Message)
	}
	s.out.flush()
	for _, conclusion := range ready.Concluded {
		s.Concluded(conclusion)
	}
	stored.settle(nil)
	durable.settle(nil)
	s.endWaits(&ready)
	for _, p := range ready.Passed {
		s.Passed(p.Request, p.Passers)
	}
	for _, check := range ready.Checks {
		s.check(check)
	}
	return ready
}

// endWaits ends those that a Ready does.
func (s *Orders) endWaits(ready *order.Ready) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range ready.Orders {
		s.endWatches(o.ID, func(name int) bool { return !o.IsOwn() || o.Authzs[name].State != order.Processing })
	}
	for _, sought := range ready.Sought {
		s.seeks[sought.Number].Sought = sought
		s.seeks[sought.Number].settle(sought.Err)
		delete(s.seeks, sought.Number)
	}
}

// check tries a challenge. If CAA forbids, it looks at the response all the same: see [order.WithControl].
func (s *Orders) check(c order.Check) {
	challenge := validate.Challenge{
		Order: c.Authz.Order, Batch: c.Batch, Name: c.Name, Method: c.Method, Thumbprint: c.Thumbprint, Account: c.Account,
		Door: c.Door, Deadline: time.Now().Add(order.ChallengeTime(s.Validator.Timeout())), Names: c.Names,
		Postponed: func() { s.post(c.Authz.Order, func(m *order.Machine) { m.Postpone(c.Authz) }) },
	}
	done := func(v request.Verdict) { s.post(c.Authz.Order, func(m *order.Machine) { m.Checked(c.Authz, v) }) }
	challenge.Done = func(v request.Verdict) {
		if v.Problem != request.CAA {
			done(v)
			return
		}
		look := challenge
		look.NoCAA, look.Done = true, func(response request.Verdict) {
			if response.Yes() {
				v = order.WithControl(v)
			}
			done(v)
		}
		go s.try(look, c.Former) // The validator holds a lock here.
	}
	s.try(challenge, c.Former)
}

// try submits a challenge, and again for each of the account's former keys while the response is not the one expected.
func (s *Orders) try(c validate.Challenge, former []string) {
	if len(former) > 0 {
		again := c
		c.Done = func(v request.Verdict) {
			if v.Problem != request.IncorrectResponse {
				again.Done(v)
				return
			}
			again.Thumbprint, again.Deadline = former[0], time.Now().Add(order.ChallengeTime(s.Validator.Timeout()))
			go s.try(again, former[1:]) // as in check
		}
	}
	s.Validator.SubmitChallenge(c)
}

// prune clears the orders that are past use.
func (s *Orders) prune() {
	oldest := s.OldestKept()
	if oldest <= s.pruned {
		return
	}
	s.pruned = oldest
	if err := s.Store.Prune(oldest); err != nil {
		s.Logger.Error("cannot clear old ACME orders", "error", err)
	}
}

// WakePolls ends every watch. It is to be called after each batch, since an order that
// expires in the line never changes. A poll that is woken watches again.
func (s *Orders) WakePolls() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.watches {
		s.endWatches(id, func(int) bool { return true })
	}
}
