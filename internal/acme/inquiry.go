package acme

import (
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxInquiries bounds the challenges that a front door has in flight, and
	// maxAccountInquiries those of one account.
	maxInquiries        = 40_000
	maxAccountInquiries = maxInquiries / 8

	// reviewEvery is how often an inquiry looks at who is reachable, and
	// askEvery how often it repeats its question to the silent.
	reviewEvery = 500 * time.Millisecond
	askEvery    = 4 * time.Second
	// answerGrace is the time for a result to be synced and sent.
	answerGrace = 2 * time.Second
)

// challengeTime returns how long an operator keeps trying a challenge. Stock
// clients wait at least 90 s for an authorization.
func challengeTime(p *policy.Policy) time.Duration {
	return min(max(p.Period/2, 5*time.Second), 30*time.Second)
}

// usualInquiries returns how many undecided challenges a front door may have
// before it makes fewer orders. If every door has twice as many, the validators
// have a quarter of a period's work, and at most half of a challenge's time. With
// more, challenges would fail for the wait and delay requests that have a receipt.
func usualInquiries(p *policy.Policy, rate int) int {
	work := min(p.Period/4, challengeTime(p)/2).Seconds() * float64(rate)
	work = min(work, float64(p.Capacity)/4) // what a batch cannot hold is not worth trying
	return max(1, int(work)/(2*len(p.Operators)))
}

// An inquiry is a front door's wait for every operator's result on a challenge.
type inquiry struct {
	account string
	allIn   chan struct{} // signalled when every operator has answered
	done    chan struct{} // closed once the order has the outcome

	// These are under inquiries.mu.
	answers answers
	seals   seals
}

// inquiries are those in flight. It is safe for concurrent use.
type inquiries struct {
	policy *policy.Policy
	usual  int

	mu        sync.Mutex
	byID      map[authzID]*inquiry
	byAccount map[string]int
	undecided int
}

// busy reports whether an account's new order should wait. The second half of the
// room is for accounts that have no challenge in flight.
func (q *inquiries) busy(account string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.undecided >= 2*q.usual || q.undecided >= q.usual && q.byAccount[account] > 0
}

// room reports whether an account may start another inquiry.
func (q *inquiries) room(account string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.byID) < maxInquiries && q.byAccount[account] < maxAccountInquiries
}

func (q *inquiries) open(id authzID, account string) *inquiry {
	in := &inquiry{
		account: account, allIn: make(chan struct{}, 1), done: make(chan struct{}),
		answers: make(answers), seals: newSeals(q.policy),
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.byID[id] = in
	q.byAccount[account]++
	q.undecided++
	return in
}

func (q *inquiries) close(id authzID, in *inquiry) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.byID, id)
	if !in.answers.decided(q.policy) {
		q.undecided--
	}
	if q.byAccount[in.account]--; q.byAccount[in.account] == 0 {
		delete(q.byAccount, in.account)
	}
	close(in.done)
}

// done returns a channel that is closed when the inquiry ends, or nil if there
// is none.
func (q *inquiries) done(id authzID) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if in := q.byID[id]; in != nil {
		return in.done
	}
	return nil
}

// hear records an operator's answer. Its first result stands.
func (q *inquiries) hear(from int, id authzID, result order.Result, sealed []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	in := q.byID[id]
	if in == nil || in.answers[from].Tried {
		return
	}
	copy(in.seals.of(q.policy, from), sealed)
	before := in.answers.decided(q.policy)
	if in.answers[from] = result; !before && in.answers.decided(q.policy) {
		q.undecided--
	}
	if len(in.answers) == len(q.policy.Operators) {
		select {
		case in.allIn <- struct{}{}:
		default:
		}
	}
}

func (q *inquiries) heard(in *inquiry) answers {
	q.mu.Lock()
	defer q.mu.Unlock()
	return maps.Clone(in.answers)
}

func (q *inquiries) sealed(in *inquiry) seals {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(in.seals)
}

// inquire has every operator try a challenge that is Processing, and stores the
// outcome. If the operator stops first, it starts again with the next run.
func (s *Service) inquire(in *inquiry, id authzID, a *ask) {
	defer s.inquiries.close(id, in)
	heard := s.gather(in, id, a)
	if s.life.Err() != nil {
		return
	}
	var failure *problem
	err := s.persist(id.order, func(o *order.Order) bool {
		processing := o.Authzs[id.name].State == order.Processing
		failure = s.conclude(o, id.name, heard)
		o.Seals = s.inquiries.sealed(in).with(o.Seals)
		return processing
	})
	if err != nil && s.life.Err() == nil {
		s.Logger.Error("cannot store the outcome of an ACME challenge", "order", id.order, "error", err)
	}
	outcome := statusValid
	if failure != nil {
		if outcome = statusInvalid; failure.Status < http.StatusInternalServerError {
			s.limits.failed(in.account, a.terms.Names[id.name])
		}
	}
	s.metrics.challenges.WithLabelValues(a.method.String(), outcome).Inc()
}

// conclude gives an authorization its outcome, and returns why it failed, if it did.
func (s *Service) conclude(o *order.Order, name int, heard answers) (failure *problem) {
	outcome := order.Authz{State: order.Valid, Method: o.Authzs[name].Method, At: s.Now().Unix()}
	if passed, _ := heard.within(o).count(); passed < s.Policy.Quorum {
		failure = explain(s.Policy, o.Names[name], heard.within(o))
		outcome.State = order.Invalid
		outcome.Problem, _ = json.Marshal(failure) // it has only strings and numbers
	}
	o.Authzs[name] = outcome
	if failure != nil {
		return failure // the order is over, and its other names are told on their own merits
	}
	for operator := range s.Policy.Members().All() {
		if result := heard[operator]; !result.Tried {
			o.Missed = o.Missed.With(operator)
		} else if result.Failed() {
			o.Failed = o.Failed.With(operator)
		}
	}
	return nil
}

// persist changes an order, and waits out a disk that is failing.
func (s *Service) persist(id mtc.Hash, change func(*order.Order) bool) error {
	for {
		if _, err := s.orders.Update(id, change); !errors.Is(err, order.ErrFailing) || s.life.Err() != nil {
			return err
		}
		time.Sleep(time.Second)
	}
}

// gather asks until the answers are enough.
//
// A quorum of yeses is not: two of them may be lies, and once the client hears
// "valid" it takes its response down, so an honest operator that is still
// looking would never see it. So gather waits for every operator that it can
// reach, up to the challenge's deadline. If even then too few have an opinion,
// that is an outage and not the owner's fault, and it goes on as long again.
func (s *Service) gather(in *inquiry, id authzID, a *ask) answers {
	var (
		message  = a.marshal()
		patience = challengeTime(s.Policy) + answerGrace
		start    = time.Now()
		asked    time.Time
		review   = time.NewTicker(reviewEvery)
	)
	defer review.Stop()
	for {
		heard := s.inquiries.heard(in)
		decided, waited := s.decides(id, heard), time.Since(start)
		// An operator that was down before may be back, so only a failure to
		// deliver this very question counts as unreachable.
		complete := len(heard) == len(s.Policy.Operators) || waited >= reviewEvery && !s.awaits(heard)
		if decided && (complete || waited >= patience) || waited >= 2*patience {
			return heard
		}
		if time.Since(asked) >= askEvery {
			asked = time.Now()
			for operator, c := range s.couriers {
				if !heard[operator].Tried {
					c.Send(message)
				}
			}
			if !heard[s.Self].Tried {
				s.witness.try(s.Self, id, a, in.account)
			}
		}
		select {
		case <-in.allIn:
		case <-review.C:
		case <-s.life.Done():
			return nil
		}
	}
}

// decides reports whether the answers decide a challenge, given the outcomes that
// the order's other names have had so far.
func (s *Service) decides(id authzID, heard answers) bool {
	if !heard.decided(s.Policy) {
		return false
	}
	o, err := s.orders.Get(id.order)
	return err != nil || heard.within(o).decided(s.Policy)
}

// awaits reports whether a reachable operator has yet to answer.
func (s *Service) awaits(heard answers) bool {
	for operator := range s.Policy.Members().All() {
		if _, ok := heard[operator]; !ok && (operator == s.Self || s.couriers[operator].Reachable()) {
			return true
		}
	}
	return false
}

// resume starts again the inquiries of an order that a restart cut short.
func (s *Service) resume(o *order.Order) {
	thumbprint, _ := request.Thumbprint(o.Account) // the key has signed for the order
	for name, authz := range o.Authzs {
		if id := (authzID{o.ID, name}); authz.State == order.Processing {
			go s.inquire(s.inquiries.open(id, thumbprint), id, &ask{o.Terms, name, authz.Method, authz.Signed})
		}
	}
}
