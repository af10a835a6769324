package operator

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/operator/triage"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/request"
)

// maxClaims bounds the lookups that one call makes at once.
const maxClaims = 256

// passingWait bounds the wait of an owner who may be good. A flood keeps every grade's
// spell going, since a call is refused before its grade is known.
const passingWait = 3 * time.Second

// An entrance is the room that the node has for the front door, as of its last step.
type entrance struct {
	room  [3]atomic.Int64 // by grade
	doors atomic.Int64
	// When each grade's present spell of refusals began, and when its last one was. Unix nanoseconds.
	since, last [3]atomic.Int64
}

func (e *entrance) update(now *node.Summary) {
	for grade, names := range now.Room {
		e.room[grade].Store(int64(names))
	}
	e.doors.Store(int64(now.Doors))
}

func (s *session) hasRoom(grade triage.Grade) bool {
	return s.entrance.room[grade].Load() > s.packer.expected.Load()
}

// turnAway returns the refusal for a grade. Those who are refused come back, at every
// door, so the longer that an overload has lasted the longer they are told to wait.
func (s *session) turnAway(grade triage.Grade) error {
	e, now, period := &s.entrance, time.Now().UnixNano(), s.policy.Period
	least := min(period/32, 2*time.Second) << (triage.Passing - grade)
	if time.Duration(now-e.last[grade].Swap(now)) > least {
		e.since[grade].Store(now)
	}
	most := period / 4
	if grade == triage.Passing {
		most = min(most, passingWait)
	}
	wait := max(least, min(time.Duration(now-e.since[grade].Load())/4, most))
	return &api.RetryError{After: (wait + rand.N(wait/2)).Round(time.Millisecond), Reason: [...]string{
		triage.Failing: "the operators are busy, and recent requests of this account, name or address have failed",
		triage.Unknown: "the operators are busy, and take only accounts whose recent requests passed",
		triage.Passing: "the operators have as many requests as they can take",
	}[grade]}
}

// Refusal implements frontdoor.Issuer.
func (o *Operator) Refusal(requests int) error {
	s, err := o.ready()
	if err == nil {
		s.closing.wait()
		switch closed := s.view.Load().Closed; {
		case closed.Reason != "":
			err = retry(&closed)
		case !s.hasRoom(triage.Passing):
			err = s.turnAway(triage.Passing)
		default:
			return nil
		}
	}
	o.counters.submitted(requests, nil)
	return err
}

// Admit implements frontdoor.Issuer. As the backlog grows it turns away first what
// has been failing, and then all but the accounts that have been passing.
func (o *Operator) Admit(from source.Source, account []byte, names []string) error {
	s, err := o.ready()
	if err != nil {
		return err
	}
	s.closing.wait()
	if s.hasRoom(triage.Failing) {
		return nil
	}
	grade := o.record.Grade(o.policy.OpenBatch(o.parts.now()), from, account, names)
	if s.hasRoom(grade) {
		return nil
	}
	o.counters.submitted(1, nil)
	return s.turnAway(grade)
}

// Expect implements frontdoor.Issuer.
func (o *Operator) Expect(names int) { o.packer.expected.Add(int64(names)) }

// hostRoom returns how many periods' work may wait for a host, ahead of a request.
func hostRoom(grade triage.Grade) float64 {
	return [...]float64{triage.Failing: 0.15, triage.Unknown: 0.25, triage.Passing: 0.35}[grade]
}

// Claim implements frontdoor.Issuer.
func (o *Operator) Claim(ctx context.Context, from source.Source, requests []*request.Request) []error {
	errs := make([]error, len(requests))
	var claims errgroup.Group
	claims.SetLimit(maxClaims)
	s, err := o.ready()
	crowded := err == nil && o.validator.Crowded()
	for i, r := range requests {
		o.record.Sent(r.ID(o.policy), from)
		if !crowded || r.Revocation != nil {
			continue
		}
		claims.Go(func() error {
			room := hostRoom(o.record.Grade(o.policy.OpenBatch(o.parts.now()), from, r.Account, r.Names)) * float64(o.policy.Period)
			if wait := o.validator.Claim(ctx, r.Names, r.Method != request.DNS01, int(s.entrance.doors.Load()), time.Duration(room)); wait > 0 {
				reason := "the site's host or name servers have more checks waiting than they will take in time"
				errs[i] = &api.RetryError{Reason: reason, After: min(wait, o.policy.Period/16)}
				o.counters.submitted(1, nil)
			}
			return nil
		})
	}
	_ = claims.Wait() // none fails
	return errs
}
