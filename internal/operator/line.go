package operator

import (
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/operator/desk"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func (o *Operator) openDesk() {
	o.desk = desk.New(clerk{o}, desk.Options{
		Now: func() time.Time { return o.parts.now() }, Weigh: o.config.ACME.Weigher(), PerSource: o.config.Intake.PerSource,
		Domain: o.validator.RegisteredDomain, Refused: func(count int) { o.counters.refused.Add(float64(count)) },
	})
	o.metrics.MustRegister(o.desk.Collectors()...)
}

// load is what the node is told before each step.
func (o *Operator) load() node.Load {
	l := node.Load{
		Validator:  line.Validator{Sound: o.isSound(), Queued: o.validator.Queued(), Sockets: o.validator.Sockets()},
		DiskFails:  o.validator.DiskFails() || o.acme.Orders.DiskFails() || o.acme.Accounts.Unreadable(),
		LacksLists: o.lacksLists(), CannotVisit: !o.validator.Sound(),
		Rations: o.rations, Visits: o.validator.Visits(),
	}
	l.Trying = o.desk.Trying()
	l.Challenges, l.Arrived = o.desk.Load(l.Validator)
	return l
}

// lacksLists reports whether every yes to a key has to wait for an old revocation list.
// The newest is not needed, since the tally reads it.
func (o *Operator) lacksLists() bool {
	s, err := o.ready()
	return err == nil && o.store.ListsHeld()+1 < s.view.Load().Windows
}

// isSound reports whether the operator can take on work. A disk that is nearly full is
// kept for what it has promised, and for revocations.
func (o *Operator) isSound() bool { return !o.space.Full() && o.validator.Sound() }

// clerk is an operator as its desk sees it: a desk.Operator.
type clerk struct{ *Operator }

func (c clerk) Closed() error {
	s, err := c.ready()
	if err != nil {
		return err
	}
	if closed := s.view.Load().Closed; closed.Reason != "" {
		return retry(&closed)
	}
	return nil
}

func (c clerk) Charge(claim ration.Claim) (func(), error) { return c.desk.Charge(claim) }

func (c clerk) Crowded() bool { return c.validator.Crowded() }

func (c clerk) Claim(names []string, visited bool, within time.Duration) time.Duration {
	s, err := c.ready()
	if err != nil {
		return within
	}
	return c.validator.Claim(s.ctx, names, visited, s.view.Load().Doors, within)
}

func (c clerk) Pending(ids []request.ID) []bool { return askEach(c.Operator, ids, (*node.Node).Has) }

func (c clerk) Backings(ids []request.ID) []node.Backing {
	return askEach(c.Operator, ids, (*node.Node).Backing)
}

// IsBacked implements acme.Issuer.
func (c clerk) IsBacked(id request.ID) bool { return c.Backings([]request.ID{id})[0] == node.Decided }

// askEach puts a question about each request to the node. If it cannot answer, all answers are zero.
func askEach[T any](o *Operator, ids []request.ID, question func(*node.Node, request.ID) T) []T {
	answers := make([]T, len(ids))
	s, err := o.ready()
	if err != nil || s.ask(func(n *node.Node) {
		for i, id := range ids {
			answers[i] = question(n, id)
		}
	}) != nil {
		return make([]T, len(ids))
	}
	return answers
}

func (c clerk) Pack(r *request.Request, done func(*request.HeldReceipt, error)) { c.pack(r, done) }

// watched is a validator whose challenges the desk counts, and their front doors pay for.
type watched struct {
	runner.Validator
	desk    *desk.Desk
	rations *ration.Ledger
}

func (w watched) SubmitChallenge(c validate.Challenge) {
	if !w.rations.Take(c.Door, ration.OfChallenge(c.Name)) { // An honest door has stopped by then.
		go c.Done(request.Verdict{Problem: request.ServerInternal, Detail: "the front door has used its share of this operator's disk"})
		return
	}
	w.Validator.SubmitChallenge(w.desk.Watch(c))
}
