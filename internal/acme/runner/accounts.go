package runner

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

var (
	// ErrRecovering means that this operator may not yet know of every deactivation.
	ErrRecovering = errors.New("this operator is catching up with the others")
	// ErrNoQuorum means that a change was not confirmed. It may still take effect.
	ErrNoQuorum = errors.New("too few operators have stored the account")
)

// Accounts runs an [account.Machine]. It is safe for concurrent use.
type Accounts struct {
	*Options
	loop
	// trusted is the store, once it has recovered.
	trusted atomic.Pointer[accountstore.Store]
	// posted has the look-ups of callers that must not wait for the disk.
	posted queue

	mu      sync.Mutex
	machine *account.Machine // nil while the store is being opened
	began   time.Time
	tickets map[account.Ticket]*promise
	later   []func() // to call after the recovery
	damage  error
}

func newAccounts(o *Options) *Accounts {
	return &Accounts{Options: o, loop: loop{wake: make(chan struct{}, 1)}, tickets: map[account.Ticket]*promise{}}
}

// Record implements [account.Records]. Its error may be [ErrRecovering].
func (a *Accounts) Record(id string) (account.Record, error) {
	store := a.trusted.Load()
	if store == nil {
		return account.Record{}, ErrRecovering
	}
	r, err := store.Record(id)
	if err != nil { // it is damaged or closed, and the loop will see to that
		a.poke()
		return r, ErrRecovering
	}
	return r, nil
}

// Confirm makes one proposal to the machine, and waits until a quorum has it on disk.
func (a *Accounts) Confirm(ctx context.Context, propose func(*account.Machine) (account.Ticket, error)) error {
	confirmation, err := a.propose(propose)
	if err != nil {
		return err
	}
	return confirmation.wait(ctx)
}

func (a *Accounts) propose(propose func(*account.Machine) (account.Ticket, error)) (*promise, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.poke()
	switch {
	case a.failing.Load():
		return nil, ErrFailing
	case a.machine == nil:
		return nil, ErrRecovering
	}
	a.machine.Tick(time.Since(a.began))
	ticket, err := propose(a.machine)
	if err != nil {
		return nil, err
	}
	a.tickets[ticket] = newPromise()
	return a.tickets[ticket], nil
}

func (a *Accounts) receive(from int, messages []account.Message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.machine == nil || a.failing.Load() {
		return
	}
	for _, message := range messages {
		a.machine.Receive(from, message)
	}
	a.poke()
}

// Refusal returns a final no if a request's key may no longer act for its account, and
// otherwise, or if that is not known yet, a yes.
func (a *Accounts) Refusal(r *request.Request) request.Verdict {
	_, verdict, _ := a.lookUp(r.Account)
	return verdict
}

func (a *Accounts) lookUp(key []byte) (id string, _ request.Verdict, _ error) {
	thumbprint, err := request.Thumbprint(key)
	if err != nil {
		return "", request.Verdict{}, nil //nolint:nilerr // the validator refuses such a key
	}
	owner, err := account.ByKey(a, thumbprint)
	if err != nil {
		return "", request.Verdict{}, err
	}
	if err := owner.Allows(thumbprint); err != nil {
		return "", request.Refusal(request.Unauthorized, 0, err.Error()), nil
	}
	return owner.ID, request.Verdict{}, nil
}

// guard has the validator check a native request, and looks at its account both before
// and, since that may be an hour later, just before a yes.
func (a *Accounts) guard(job validate.Job) {
	key, done := job.Request.Account, job.Done
	job.Done = func(verdict request.Verdict) {
		if verdict.Yes() {
			a.posted.add(func() { a.ifAllowed(key, done, func(string) { done(verdict) }) })
		} else {
			done(verdict)
		}
	}
	a.posted.add(func() {
		a.ifAllowed(key, done, func(id string) {
			job.Account = id
			a.Validator.Submit(job)
		})
	})
}

// ifAllowed calls one of two functions, now or after the recovery.
func (a *Accounts) ifAllowed(key []byte, refuse func(request.Verdict), proceed func(id string)) {
	switch id, verdict, err := a.lookUp(key); {
	case err != nil:
		a.mu.Lock()
		defer a.mu.Unlock()
		a.later = append(a.later, func() { a.ifAllowed(key, refuse, proceed) })
		a.poke()
	case verdict.Yes():
		proceed(id)
	default:
		refuse(verdict)
	}
}

func (a *Accounts) damaged() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.damage
}

// run starts again with an empty store whenever it finds one damaged.
func (a *Accounts) run(ctx context.Context) {
	for {
		store, err := accountstore.Open(a.Disk, a.Dir)
		if err == nil {
			err = a.serve(ctx, store)
		}
		if errors.Is(err, accountstore.ErrDamaged) {
			a.Logger.Error("setting the ACME accounts aside, to fetch them again from the other operators", "error", err)
			a.mu.Lock()
			a.damage = err
			a.mu.Unlock()
			err = accountstore.SetAside(a.Disk, a.Dir)
		}
		if err != nil {
			a.Logger.Error("cannot open the ACME accounts; this operator says yes to nothing meanwhile", "error", err)
			pace.For(ctx, retryPause)
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// serve runs one machine until ctx ends or its store is damaged.
func (a *Accounts) serve(ctx context.Context, store *accountstore.Store) error {
	a.mu.Lock()
	a.machine, a.began = account.New(account.Config{Policy: a.Policy, Self: a.Self, Life: rand.Uint64(), Storage: store}), time.Now()
	a.mu.Unlock()

	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() {
		for pace.For(ctx, max(a.Policy.Period, time.Minute)) && store.Scrub() == nil {
		}
		a.poke()
	}()
	a.repeat(ctx, func() (int, time.Duration) {
		ready := a.step(ctx, store)
		if store.Damage() != nil {
			end()
		}
		return len(ready.Records), ready.Wait
	})

	a.mu.Lock()
	defer a.mu.Unlock()
	a.trusted.Store(nil)
	for _, confirmation := range a.tickets {
		confirmation.settle(ErrRecovering)
	}
	clear(a.tickets)
	a.machine = nil
	return errors.Join(store.Damage(), store.Close())
}

func (a *Accounts) step(ctx context.Context, store *accountstore.Store) account.Ready {
	a.mu.Lock()
	a.machine.Tick(time.Since(a.began))
	a.machine.Follow(a.Log.Latest().Newest(a.Policy), order.NextBatch(a.Log))
	ready := a.machine.Ready()
	a.mu.Unlock()

	stored := a.persist(ctx, func() bool {
		err := store.Commit(ready.Records, ready.Cursors)
		if err != nil {
			a.Logger.Error("cannot store ACME accounts", "error", err)
		}
		return err == nil || store.Damage() != nil
	})
	if !stored || store.Damage() != nil {
		return account.Ready{}
	}
	out := packer{kind: forAccounts, send: a.Send}
	for _, m := range ready.Send {
		out.add(m.To, m.Message)
	}
	out.flush()
	for _, call := range a.settle(&ready, store) {
		call()
	}
	return ready
}

// settle ends the waits that a Ready ends, and returns what was put off until recovery.
func (a *Accounts) settle(ready *account.Ready, store *accountstore.Store) (later []func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if ready.Recovered {
		a.trusted.Store(store)
		later, a.later, a.damage = a.later, nil, nil
	}
	end := func(tickets []account.Ticket, err error) {
		for _, ticket := range tickets {
			a.tickets[ticket].settle(err)
			delete(a.tickets, ticket)
		}
	}
	end(ready.Confirmed, nil)
	end(ready.Failed, ErrNoQuorum)
	return later
}
