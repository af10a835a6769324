package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

var (
	// ErrRecovering means that this operator's records cannot be read just now.
	ErrRecovering = errors.New("this operator is opening its accounts")
	// ErrNoQuorum means that a change was not confirmed. It may still take effect.
	ErrNoQuorum = errors.New("too few operators have stored the account")
)

// Accounts runs an [account.Machine], and is an [account.Keeper]. It is safe for concurrent use.
type Accounts struct {
	*Options
	ending.Table
	loop
	store      atomic.Pointer[accountstore.Store] // nil while it is being opened
	copied     atomic.Bool
	silent     atomic.Uint64 // a policy.Set
	leaseStart atomic.Pointer[time.Time]
	leaseEnd   atomic.Pointer[time.Time]
	startedIn  atomic.Pointer[uint64]
	unimported atomic.Int64
	ownImport  atomic.Bool               // it is done, and every lease has the outcome
	importedAt atomic.Pointer[time.Time] // when a quorum had said the same
	// posted has the look-ups of callers that must not wait for the disk.
	posted queue[func()]
	out    packer // belongs to the loop

	mu      sync.Mutex
	machine *account.Machine // nil while the store is being opened
	began   time.Time
	tickets map[account.Ticket]func(error)
	later   []func() // to call again when more is known
	retried time.Time
	damage  error
}

func newAccounts(o *Options) *Accounts {
	return &Accounts{
		Options: o, Table: o.Endings, loop: loop{wake: make(chan struct{}, 1)}, out: packer{kind: forAccounts, send: o.Send},
		tickets: map[account.Ticket]func(error){}, posted: queue[func()]{handle: callEach},
	}
}

// Record implements [account.Records]. Its error is [ErrRecovering].
func (a *Accounts) Record(id string) (account.Record, error) {
	store := a.store.Load()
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

// Problem returns why this operator can neither confirm an account nor, perhaps, give a
// verdict, or nil. It waits for no lock and no disk.
func (a *Accounts) Problem() error {
	switch silent := policy.Set(a.silent.Load()); {
	case a.failing.Load():
		return fmt.Errorf("accounts cannot be confirmed: %w", ErrFailing)
	case a.store.Load() == nil:
		return errors.New("the accounts are not open, so this operator confirms none and says yes to nothing")
	case silent != 0:
		return fmt.Errorf("accounts cannot be confirmed: operators %v do not answer", silent)
	}
	return nil
}

// Unreadable reports whether no account can be looked up, so that every yes has to wait.
// It waits for no lock and no disk.
func (a *Accounts) Unreadable() bool {
	return a.store.Load() == nil
}

// IsCopied reports whether this operator's disk has every account that was confirmed before
// its start. It waits for no lock.
func (a *Accounts) IsCopied() bool { return a.copied.Load() }

// IsShort is that of [account.Machine].
func (a *Accounts) IsShort() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.machine != nil && a.machine.IsShort()
}

// Confirm makes one proposal to the machine, and waits until a quorum has it on disk.
func (a *Accounts) Confirm(ctx context.Context, propose func(*account.Machine) (account.Ticket, error)) error {
	if err := ctx.Err(); err != nil { // Its owner may have made a newer change by now.
		return err
	}
	confirmation := newPromise()
	if err := a.propose(propose, confirmation.settle); err != nil {
		return err
	}
	return confirmation.wait(ctx)
}

// propose calls done later, with the lock held, unless it returns an error.
func (a *Accounts) propose(propose func(*account.Machine) (account.Ticket, error), done func(error)) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.poke()
	switch {
	case a.failing.Load():
		return ErrFailing
	case a.machine == nil:
		return ErrRecovering
	}
	a.tick()
	ticket, err := propose(a.machine)
	if err == nil {
		a.tickets[ticket] = done
	}
	return err
}

// tick needs mu.
func (a *Accounts) tick() {
	a.machine.Tick(time.Since(a.began))
	a.machine.Clock = a.Now()
}

// follow tells the machine where the log stands. It needs mu.
func (a *Accounts) follow() {
	next, latest := order.NextBatch(a.Log), a.Log.Latest()
	a.machine.Follow(latest.Newest(a.Policy), next)
	a.machine.Overdue = !a.Now().Before(a.Policy.Close(next))
	a.machine.LoneCopies = latest != nil && latest.FormatOf(latest.First()) == window.Format1
}

func (a *Accounts) receive(from int, messages []account.Message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.machine == nil || a.failing.Load() {
		return
	}
	a.tick()
	for _, message := range messages {
		a.machine.Receive(from, message)
	}
	a.poke()
}

// Fact returns the [verdict.Facts.Account] of a native request. One that the log has entered may be mended, whatever has become of its account.
func (a *Accounts) Fact(r *request.Request, entered bool) verdict.Fact {
	if entered {
		return verdict.Of(request.Verdict{})
	}
	_, v, err := a.lookUp(r.Account)
	return verdict.Fact{Known: err == nil, Verdict: v}
}

// warm brings a key's record into the cache, for a caller that is about to read it under a lock.
func (a *Accounts) warm(thumbprint string) {
	if store := a.store.Load(); store != nil && thumbprint != "" {
		_, _ = store.Record(thumbprint) // that reading will meet any error again
	}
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
		return owner.ID, request.Refusal(request.Unauthorized, 0, err.Error()), nil
	}
	return owner.ID, request.Verdict{}, nil
}

// guard has the validator check a native request, and looks at its account both before
// and, since that may be minutes later, just before a yes.
func (a *Accounts) guard(job validate.Job) {
	asked, done := job, job.Done
	job.Done = func(verdict request.Verdict) {
		if verdict.Yes() {
			a.posted.add(func() { a.ifAllowed(asked, func(string) { done(verdict) }) })
		} else {
			done(verdict)
		}
	}
	a.posted.add(func() {
		a.ifAllowed(asked, func(id string) {
			job.Account = id
			a.Validator.Submit(job)
		})
	})
}

// ifAllowed refuses a job or calls proceed, now or once the account is known.
func (a *Accounts) ifAllowed(job validate.Job, proceed func(id string)) {
	if job.Wanted != nil && job.Wanted.Err() != nil {
		return
	}
	switch id, verdict, err := a.lookUp(job.Request.Account); {
	case err != nil:
		a.mu.Lock()
		defer a.mu.Unlock()
		a.later = append(a.later, func() { a.ifAllowed(job, proceed) })
		a.poke()
	case verdict.Yes(), job.AccountSettled:
		proceed(id)
	default:
		job.Done(verdict)
	}
}

func (a *Accounts) damaged() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.damage
}

func (a *Accounts) noteDamage(err error) {
	a.Logger.Error("setting the ACME accounts aside, to fetch them again from the other operators", "error", err)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.damage = err
}

// run starts again with an empty store whenever it finds one damaged.
func (a *Accounts) run(ctx context.Context) {
	for {
		store, err := accountstore.Open(a.Disk, a.Dir, func(damage error) {
			a.Logger.Error("making a damaged file of the ACME accounts good from its twin", "error", damage)
		})
		if err == nil {
			if store.OldDamage != nil {
				a.noteDamage(store.OldDamage)
			}
			if a.Roomy {
				store.Enlarge()
			}
			err = a.serve(ctx, store)
		}
		if errors.Is(err, accountstore.ErrDamaged) {
			a.noteDamage(err)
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
	a.machine, a.began = account.New(account.Config{Policy: a.Policy, Self: a.Self, Life: rand.Uint64(), Storage: store, Keys: a}), time.Now()
	a.follow()
	a.store.Store(store)
	a.mu.Unlock()

	ctx, end := context.WithCancel(ctx)
	defer end()
	var scrubbed atomic.Bool
	go func() {
		for pause := time.Duration(0); store.Damage() == nil && pace.For(ctx, pause); a.poke() {
			if pause = retryPause; store.Scrub() == nil {
				scrubbed.Store(true)
				pause = max(a.Policy.Period, time.Minute)
			}
		}
		a.poke()
	}()
	var importing sync.WaitGroup
	importing.Go(func() { a.importOld(ctx, store) })
	a.repeat(ctx, func() (int, time.Duration) {
		ready := a.step(ctx, store, scrubbed.Load())
		if store.Damage() != nil {
			end()
		}
		return len(ready.Records), ready.Wait
	})
	importing.Wait()

	a.mu.Lock()
	defer a.mu.Unlock()
	a.store.Store(nil)
	a.copied.Store(false)
	for _, done := range a.tickets {
		done(ErrRecovering)
	}
	clear(a.tickets)
	a.machine = nil
	return errors.Join(store.Damage(), store.Close())
}

func (a *Accounts) step(ctx context.Context, store *accountstore.Store, scrubbed bool) account.Ready {
	a.mu.Lock()
	a.tick()
	a.follow()
	a.machine.Cramped = a.ShortOfDisk != nil && a.ShortOfDisk()
	a.machine.Large = a.ManyAccounts != nil && a.ManyAccounts()
	a.machine.Importing = !a.ownImport.Load()
	ready := a.machine.Ready()
	a.mu.Unlock()
	if ready.Imported && a.importedAt.Load() == nil {
		a.importedAt.Store(new(time.Now()))
	}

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
	for _, m := range ready.Send {
		a.out.add(m.To, m.Message)
	}
	a.out.flush()
	callEach(a.settle(&ready, scrubbed))
	return ready
}

// settle ends the waits that a Ready ends, and returns what is worth trying again.
func (a *Accounts) settle(ready *account.Ready, scrubbed bool) (later []func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	end := func(tickets []account.Ticket, err error) {
		for _, ticket := range tickets {
			a.tickets[ticket](err)
			delete(a.tickets, ticket)
		}
	}
	end(ready.Confirmed, nil)
	end(ready.Failed, ErrNoQuorum)
	a.silent.Store(uint64(ready.Silent))
	a.copied.Store(ready.Copied && scrubbed)
	if a.copied.Load() {
		a.damage = nil
	}
	if len(a.later) > 0 {
		ready.Wait = min(ready.Wait, retryPause)
	}
	if time.Since(a.retried) >= retryPause {
		later, a.later, a.retried = a.later, nil, time.Now()
	}
	return later
}
