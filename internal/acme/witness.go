package acme

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/account"
	"github.com/lantern-trust/lantern/internal/acme/limit"
	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// clockSlack is how far a front door's clock may be ahead of a witness's.
const clockSlack = time.Minute

var errClosedAccount = errors.New("the account is deactivated")

// A witness is an operator's own eyes. It tries each challenge once, on the
// client's signed request, and judges finalized orders by those results alone.
//
// A result belongs to one order, whose ID hashes the account, the names and
// the batch. It needs no date: an order is tried no earlier than its batch, and
// the policy keeps a request's lifetime within the 8 hours that a check is good for.
type witness struct {
	*Service
	quotas *limit.Table // of each front door
	wake   chan struct{}

	mu     sync.Mutex
	trying map[authzID]policy.Set     // the front doors that wait for each result
	parked map[authzID][]validate.Job // the jobs that do
	jobs   []validate.Job             // not yet looked at
}

func newWitness(s *Service) *witness {
	return &witness{
		Service: s, quotas: limit.NewTable(), wake: make(chan struct{}, 1),
		trying: make(map[authzID]policy.Set), parked: make(map[authzID][]validate.Job),
	}
}

// consider takes a challenge that another operator has relayed.
func (w *witness) consider(door int, a *ask) {
	id := authzID{a.terms.Hash(w.Policy), a.name}
	thumbprint, err := w.vet(id, a)
	switch {
	case err == nil:
		w.try(door, id, a, thumbprint)
	case errors.Is(err, errBehind):
		w.answer(door, id, order.Result{})
	default:
		// The refusal is not stored, or any front door could spoil an order
		// that it had heard of. An honest door with a right clock relays nothing
		// else that is refused, so only a deactivation is the owner's doing.
		problem := request.ServerInternal
		if errors.Is(err, errClosedAccount) {
			problem = request.Unauthorized
		}
		w.answer(door, id, order.Result{Tried: true, Verdict: request.Refusal(problem, a.name, err.Error())})
	}
}

// vet checks that the order is in date and that its account asked for this
// challenge. It returns the account's thumbprint.
func (w *witness) vet(id authzID, a *ask) (string, error) {
	now := w.Now()
	if a.terms.Batch > w.Policy.OpenBatch(now.Add(clockSlack)) {
		return "", errors.New("the order is dated ahead")
	}
	if !now.Before(expiry(w.Policy, &a.terms)) {
		return "", errors.New("the order has expired")
	}
	if err := w.anchors.check(&a.terms); err != nil {
		return "", err
	}
	payload, err := signedFor(a.terms.Account, a.signed, challengePath(id, a.method))
	if err != nil {
		return "", err
	}
	if len(payload) == 0 {
		return "", errors.New("the client only looked at the challenge, and did not ask for it to be tried")
	}
	return w.activeAccount(a.terms.Account)
}

// activeAccount returns the thumbprint of a key whose account is not known to
// be deactivated.
func (w *witness) activeAccount(spki []byte) (string, error) {
	thumbprint, err := request.Thumbprint(spki)
	if err != nil {
		return "", err
	}
	a, err := w.accounts.Get(thumbprint)
	switch {
	case err != nil && !errors.Is(err, account.ErrUnknown):
		w.Logger.Error("cannot read an ACME account", "error", err)
		return "", errBehind
	case a.Deactivated:
		return "", errClosedAccount
	}
	return thumbprint, nil
}

// try sees to it that door gets this operator's result for a vetted challenge.
func (w *witness) try(door int, id authzID, a *ask, thumbprint string) {
	w.mu.Lock()
	doors, already := w.trying[id]
	w.trying[id] = doors.With(door)
	w.mu.Unlock()
	if already {
		return
	}

	terms := a.terms // a itself would keep its whole call in memory
	finish := func(result order.Result) { go w.finish(id, terms, result) }
	if o, err := w.orders.Get(id.order); err == nil && o.Results[id.name].Tried {
		finish(o.Results[id.name])
		return
	}
	// Each result stores the whole order again, so long orders cost more.
	if !w.affordable(door, 1+len(terms.Names)/20) {
		finish(order.Result{})
		return
	}
	w.Validator.SubmitChallenge(validate.Challenge{
		Order: id.order, Batch: terms.Batch, Name: terms.Names[id.name], Method: a.method, Thumbprint: thumbprint,
		Deadline: time.Now().Add(challengeTime(w.Policy)),
		Done: func(v request.Verdict) {
			finish(order.Result{Tried: v.Problem != request.ServerInternal, Verdict: v})
		},
	})
}

// affordable charges a front door, which may be lying, for work and disk space.
// In each period it may ask for as many challenges as a lane holds requests.
func (w *witness) affordable(door, cost int) bool {
	perHour := float64(w.Policy.Capacity) * float64(time.Hour) / float64(w.Policy.Period)
	_, wait := w.quotas.Take(limit.Charge{Key: strconv.Itoa(door), Cost: cost, PerHour: int(max(1, perHour))})
	return wait == 0
}

// finish stores a result, and only then tells those who wait for it.
func (w *witness) finish(id authzID, terms order.Terms, result order.Result) {
	if result.Tried {
		o, err := w.orders.Upsert(id.order, &terms, func(o *order.Order) bool {
			isNew := !o.Results[id.name].Tried
			if isNew {
				o.Results[id.name] = result
			}
			return isNew
		})
		if err != nil || o.Durable(w.life) != nil {
			result = order.Result{}
		}
	}

	w.mu.Lock()
	doors, jobs := w.trying[id], w.parked[id]
	delete(w.trying, id)
	delete(w.parked, id)
	w.mu.Unlock()
	for door := range doors.All() {
		w.answer(door, id, result)
	}
	for _, job := range jobs {
		w.submit(job)
	}
}

// deactivate closes an account on its own signed word, so that its key is of no
// use at any front door.
func (w *witness) deactivate(door int, spki, signed []byte) {
	thumbprint, err := request.Thumbprint(spki)
	if err != nil {
		return
	}
	payload, err := signedFor(spki, signed, pathAccount+thumbprint)
	var change struct{ Status string }
	const cost = 100 // it is synced, and long kept
	if err != nil || json.Unmarshal(payload, &change) != nil || change.Status != statusDeactivated || !w.affordable(door, cost) {
		return
	}
	go func() {
		if err := w.accounts.Deactivate(thumbprint, door); err != nil && w.life.Err() == nil {
			w.Logger.Error("cannot deactivate an ACME account", "error", err)
		}
	}()
}

func (w *witness) submit(job validate.Job) {
	w.mu.Lock()
	w.jobs = append(w.jobs, job)
	w.mu.Unlock()
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// run judges finalized orders until ctx ends.
func (w *witness) run(ctx context.Context) {
	for {
		select {
		case <-w.wake:
		case <-ctx.Done():
			return
		}
		w.mu.Lock()
		jobs := w.jobs
		w.jobs = nil
		w.mu.Unlock()
		for _, job := range jobs {
			w.judge(job)
		}
	}
}

// judge gives the verdict on a request whose proof has been verified.
func (w *witness) judge(job validate.Job) {
	r := job.Request
	id := r.OrderID(w.Policy)
	if w.park(job, id) {
		return
	}
	// From here on this operator can answer the order's polls.
	o, err := w.orders.Upsert(id, new(order.TermsOf(r)), func(o *order.Order) bool {
		return o.Finalize(sha256.Sum256(r.Key), w.published())
	})
	if errors.Is(err, order.ErrFailing) {
		time.AfterFunc(time.Second, func() { w.submit(job) })
		return
	} else if err != nil {
		w.Logger.Error("no verdict on an ACME order, which cannot be read", "request", job.ID, "error", err)
		return
	}
	if verdict := w.Validator.CheckRequest(r); !verdict.Yes() {
		job.Done(verdict)
		return
	}
	_, sealed := splitProof(r.Proof)
	if verdict := w.verdictOn(o, sealed); !verdict.Yes() {
		job.Done(verdict)
		return
	}
	// No challenge of an order is tried before its batch opens.
	w.Validator.Vouch(job, id, w.Policy.Close(r.Batch).Add(-w.Policy.Period).Unix())
}

// park sets a job aside if one of its challenges is still being tried, as at an
// operator so slow that the front door did not wait for it.
func (w *witness) park(job validate.Job, id mtc.Hash) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name := range job.Request.Names {
		if authz := (authzID{id, name}); w.trying[authz] != 0 {
			w.parked[authz] = append(w.parked[authz], job)
			return true
		}
	}
	return false
}

// verdictOn returns a yes or a final no: by now the client has taken its
// responses down.
func (w *witness) verdictOn(o *order.Order, sealed seals) request.Verdict {
	if name := slices.IndexFunc(o.Results, order.Result.Failed); name >= 0 {
		verdict := o.Results[name].Verdict
		verdict.Final, verdict.Name = true, uint8(name)
		return verdict
	}
	untried := slices.IndexFunc(o.Results, func(r order.Result) bool { return !r.Tried })
	if untried < 0 || w.sealer.made(sealed.of(w.Policy, w.Self), o.ID, len(o.Names)) {
		return request.Verdict{}
	}
	return request.Verdict{
		Problem: request.ServerInternal, Final: true, Name: uint8(untried),
		Detail: "this operator has no result for the challenge: it was down or was not asked",
	}
}
