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
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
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
	// store is nil while it is being opened. It is trusted once it has been scrubbed and
	// has recovered, and until then only for the keys in checked.
	store   atomic.Pointer[accountstore.Store]
	trusted atomic.Bool
	copied  atomic.Bool
	checked checked
	// doubted has the questions of Asked, by key and signer, in one minute.
	doubted      checked
	doubtedIn    atomic.Int64
	disconnected atomic.Uint64 // a policy.Set, since the last step
	silent       atomic.Uint64 // a policy.Set
	behind       atomic.Bool
	leaseWanted  atomic.Bool // since the last step
	leaseEnd     atomic.Pointer[time.Time]
	// posted has the look-ups of callers that must not wait for the disk.
	posted queue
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
		Options: o, loop: loop{wake: make(chan struct{}, 1)}, out: packer{kind: forAccounts, send: o.Send},
		tickets: map[account.Ticket]func(error){},
	}
}

// Record implements [account.Records]. Its error may be [ErrRecovering]: it is then
// asking the other operators, and a call a moment later may succeed.
func (a *Accounts) Record(id string) (account.Record, error) {
	store := a.store.Load()
	if store == nil {
		return account.Record{}, ErrRecovering
	}
	if !a.trusted.Load() && !a.checked.has(id) {
		if a.checked.begin(id) {
			a.posted.add(func() { a.check(&a.checked, id, id) })
		}
		return account.Record{}, ErrRecovering
	}
	r, err := store.Record(id)
	if err != nil { // it is damaged or closed, and the loop will see to that
		a.poke()
		return r, ErrRecovering
	}
	return r, nil
}

// Asked implements [account.Keeper].
func (a *Accounts) Asked(id, signer string) bool {
	if minute := time.Now().Unix() / 60; a.doubtedIn.Swap(minute) != minute {
		a.doubted.forget()
	}
	question := id + signer
	if a.doubted.has(question) {
		return true
	}
	if a.doubted.begin(question) {
		a.posted.add(func() { a.check(&a.doubted, question, id) })
	}
	return false
}

// check asks a quorum about one key, and ends a question with that.
func (a *Accounts) check(questions *checked, question, id string) {
	err := a.propose(func(m *account.Machine) (account.Ticket, error) { return m.Ask(id) }, func(err error) {
		if questions.end(question, err == nil); err == nil {
			a.retried = time.Time{}
		}
	})
	if err != nil {
		questions.end(question, false)
	}
}

// Problem returns why this operator can neither confirm an account nor, perhaps, give a
// verdict, or nil. It waits for no lock and no disk.
func (a *Accounts) Problem() error {
	switch silent := policy.Set(a.silent.Load()); {
	case a.failing.Load():
		return fmt.Errorf("accounts cannot be confirmed: %w", ErrFailing)
	case a.store.Load() == nil:
		return errors.New("the accounts are not open, so this operator confirms none and says yes to nothing")
	case silent != 0 && a.trusted.Load():
		return fmt.Errorf("accounts cannot be confirmed: operators %v do not answer", silent)
	case silent != 0:
		return fmt.Errorf("this operator confirms no account and says yes to nothing: it must ask the others first, and operators %v do not answer", silent)
	}
	return nil
}

// Unreadable reports whether no account can be looked up, so that every yes has to wait.
// It waits for no lock and no disk.
func (a *Accounts) Unreadable() bool {
	return a.store.Load() == nil || !a.trusted.Load() && (a.failing.Load() || a.silent.Load() != 0)
}

// IsBehind is [account.Ready.Behind], as of the last step. It waits for no lock.
func (a *Accounts) IsBehind() bool { return a.behind.Load() }

// IsCurrent reports whether this operator has every ending that is confirmed, so that it need not
// ask a quorum. That comes true by being asked. It waits for no lock.
func (a *Accounts) IsCurrent() bool {
	a.leaseWanted.Store(true)
	end := a.leaseEnd.Load()
	return a.trusted.Load() && end != nil && time.Now().Before(*end)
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
	a.machine.Tick(time.Since(a.began))
	ticket, err := propose(a.machine)
	if err == nil {
		a.tickets[ticket] = done
	}
	return err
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

// Disconnected is that of [account.Machine]. It waits for no lock.
func (a *Accounts) Disconnected(peer int) {
	a.disconnected.Or(uint64(policy.Set(0).With(peer)))
	a.poke()
}

// Refusal returns a final no if a request's key may no longer act for its account, and
// otherwise, or if that is not known yet, a yes.
func (a *Accounts) Refusal(r *request.Request) request.Verdict {
	if !a.trusted.Load() {
		return request.Verdict{}
	}
	return a.Fact(r, false).Verdict
}

// Fact returns the [verdict.Facts.Account] of a native request. One that the log has entered came before any key change.
func (a *Accounts) Fact(r *request.Request, entered bool) verdict.Fact {
	_, v, err := a.lookUp(r.Account, entered)
	return verdict.Fact{Known: err == nil, Verdict: v}
}

// warm brings a key's record into the cache, for a caller that is about to read it under a lock.
func (a *Accounts) warm(thumbprint string) {
	if store := a.store.Load(); store != nil && thumbprint != "" {
		_, _ = store.Record(thumbprint) // that reading will meet any error again
	}
}

func (a *Accounts) lookUp(key []byte, entered bool) (id string, _ request.Verdict, _ error) {
	thumbprint, err := request.Thumbprint(key)
	if err != nil {
		return "", request.Verdict{}, nil //nolint:nilerr // the validator refuses such a key
	}
	owner, err := account.ForSigner(a, thumbprint, thumbprint)
	if err != nil {
		return "", request.Verdict{}, err
	}
	if err := owner.Allows(thumbprint); err != nil && (!entered || !errors.Is(err, account.ErrReplaced)) {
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
	switch id, verdict, err := a.lookUp(job.Request.Account, false); {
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
	a.machine.Follow(a.Log.Latest().Newest(a.Policy), order.NextBatch(a.Log))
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
	a.repeat(ctx, func() (int, time.Duration) {
		ready := a.step(ctx, store, scrubbed.Load())
		if store.Damage() != nil {
			end()
		}
		if !a.trusted.Load() {
			ready.Wait = min(ready.Wait, retryPause)
		}
		return len(ready.Records), ready.Wait
	})

	a.mu.Lock()
	defer a.mu.Unlock()
	a.store.Store(nil)
	a.trusted.Store(false)
	a.copied.Store(false)
	a.behind.Store(false)
	for _, done := range a.tickets {
		done(ErrRecovering)
	}
	a.checked.forget()
	a.doubted.forget()
	clear(a.tickets)
	a.machine = nil
	return errors.Join(store.Damage(), store.Close())
}

func (a *Accounts) step(ctx context.Context, store *accountstore.Store, scrubbed bool) account.Ready {
	a.mu.Lock()
	a.machine.Tick(time.Since(a.began))
	next := order.NextBatch(a.Log)
	a.machine.Follow(a.Log.Latest().Newest(a.Policy), next)
	a.machine.Disconnected(policy.Set(a.disconnected.Swap(0)))
	a.machine.Overdue = !a.Now().Before(a.Policy.Close(next))
	a.machine.Cramped = a.ShortOfDisk != nil && a.ShortOfDisk()
	a.machine.Large = a.ManyAccounts != nil && a.ManyAccounts()
	if a.leaseWanted.Swap(false) {
		a.machine.WantLease()
	}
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
	for _, m := range ready.Send {
		a.out.add(m.To, m.Message)
	}
	a.out.flush()
	for _, call := range a.settle(&ready, scrubbed) {
		call()
	}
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
	end(ready.Taken, account.ErrTaken)
	a.silent.Store(uint64(ready.Silent))
	a.behind.Store(ready.Behind)
	a.copied.Store(ready.Copied && scrubbed)
	a.leaseEnd.Store(new(a.began.Add(ready.Lease)))
	if ready.Recovered && scrubbed {
		a.trusted.Store(true)
		a.checked.forget()
		a.damage = nil
	}
	if a.trusted.Load() || time.Since(a.retried) >= retryPause {
		later, a.later, a.retried = a.later, nil, time.Now()
	}
	return later
}
