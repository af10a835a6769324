package operator

import (
	"context"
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

// Refusal implements frontdoor.Issuer.
func (o *Operator) Refusal(requests int) error {
	s, err := o.ready()
	if err == nil {
		s.closing.wait()
		closed := s.view.Load().Closed
		if closed.Reason == "" {
			return nil
		}
		err = retry(&closed)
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
	pressure := s.view.Load().Pressure
	if pressure == node.Easy {
		return nil
	}
	pause := min(o.policy.Period/16, 5*time.Second)
	switch grade := o.record.Grade(o.policy.OpenBatch(o.parts.now()), from, account, names); {
	case grade == triage.Failing:
		err = &api.RetryError{Reason: "the operators are busy, and recent requests of this account, name or address have failed", After: 2 * pause}
	case grade == triage.Unknown && pressure > node.Pressed:
		err = &api.RetryError{Reason: "the operators are busy, and take only accounts whose recent requests passed", After: pause}
	default:
		return nil
	}
	o.counters.submitted(1, nil)
	return err
}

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
			if wait := o.validator.Claim(ctx, r.Names, r.Method != request.DNS01, s.view.Load().Doors, time.Duration(room)); wait > 0 {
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
