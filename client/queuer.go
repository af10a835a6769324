package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
)

// An operator may hold a first call for shortWait, or for checkWait if it has just shown that it is alive and has a line.
// Once it has said that the requests are in that line, it has longWait. Checks mostly end soon, so the wait for those starts at checkWait and grows.
const (
	shortWait = 500 * time.Millisecond
	checkWait = 3 * time.Second
	longWait  = 20 * time.Second
)

const (
	// An operator's word that requests are being checked, or are in line, keeps them from the next for so long.
	checkTrust = 5 * time.Second
	lineTrust  = 10 * time.Second
	// A line that would take longer than slowLine for a whole call is as good as one that stands still.
	slowLine = time.Minute
)

// A queuer is a rota for a submission, which stays at a door that has its requests. All
// doors wait for the same validators, so to try another only adds to the load. But an
// operator may lie, so each wait that brings nothing, or too little, adds one.
type queuer struct {
	*rota
	began    time.Time
	most     int                 // the doors to be at: one of so many is honest, and more would feed an overload
	at       []*door             // those that have the requests, or a call in flight
	due      map[*door]time.Time // when each call in flight counts as unanswered
	joinAt   time.Time           // when to add a door
	checking bool                // by the last door's answer, every request has had its turn
	got      int                 // requests that doors have finished with
	outage   outage
}

func (c *Client) newQueuer(first int) *queuer {
	return &queuer{rota: c.newRota(first), began: time.Now(), most: c.policy.Faults() + 1, due: map[*door]time.Time{}, outage: outage{period: c.policy.Period}}
}

// next returns the operator to call next, and when. It is nil if a call must end first.
func (q *queuer) next() (next *door, when time.Time) {
	joinAt := q.joinAt
	for _, due := range q.due {
		if due.Before(joinAt) {
			joinAt = due
		}
	}
	for _, t := range q.queue {
		if !slices.Contains(q.at, t.door) {
			if len(q.at) >= q.most {
				continue
			}
			if joinAt.After(t.notBefore) {
				t.notBefore = joinAt
			}
		}
		if next == nil || t.notBefore.Before(when) {
			next, when = t.door, t.notBefore
		}
	}
	if when.Before(q.outage.callAt) {
		when = q.outage.callAt
	}
	return next, when
}

// isTooLate reports whether a call to a door's line would be cut off by the end of ctx. The oldest places
// have their turns first, so in an overload all the turns would go to owners who never hear of them.
func (q *queuer) isTooLate(ctx context.Context, d *door, when time.Time) bool {
	deadline, ok := ctx.Deadline()
	return ok && !q.checking && slices.Contains(q.at, d) && min(deadline.Sub(when), time.Until(deadline)) < 2*shortWait
}

// call notes a call to d, and returns how long d may hold it. That leaves time for
// the answer before ctx ends, or acknowledgements that were given would be lost.
func (q *queuer) call(ctx context.Context, d *door) time.Duration {
	now, wait := time.Now(), longWait
	if q.checking {
		wait = min(max(now.Sub(q.began).Round(time.Second), checkWait), longWait)
	}
	if deadline, ok := ctx.Deadline(); ok {
		left := deadline.Sub(now)
		wait = min(max(left-min(left*2/3, checkWait), shortWait), wait)
	}
	if !slices.Contains(q.at, d) {
		q.join(d)
		if wait = min(wait, checkWait); now.Sub(time.Unix(0, d.linedAt.Load())) > hedgeDelay {
			wait = shortWait
		}
	}
	q.remove(d)
	q.due[d] = now.Add(wait - shortWait + hedgeDelay)
	return wait
}

// join adds a door, which stands in for any that are overdue.
func (q *queuer) join(d *door) {
	now := time.Now()
	q.at, q.joinAt = append(q.at, d), now.Add(lineTrust)
	for silent, due := range q.due {
		if !due.After(now) {
			silent.shun()
			delete(q.due, silent)
		}
	}
}

// note queues an operator again after a call, and reports whether it still has any of the requests.
// It is called back for the one whose turn is soonest, and in any case before the wait so far has trebled.
func (q *queuer) note(r reply) (stays bool) {
	_, awaited := q.due[r.door]
	delete(q.due, r.door)
	defer func() {
		q.at = slices.DeleteFunc(q.at, func(d *door) bool { return d == r.door && !stays || !slices.Contains(q.known, d) })
	}()
	now, s := time.Now(), r.standing()
	rest := &api.RetryError{After: q.outage.note(r, len(q.known))}
	if q.got += s.finished; s.inLine+s.checking == 0 {
		if q.giveBack(r.door, append([]error{r.Err, rest}, r.Errs...)...); awaited {
			q.joinAt = now
		}
		return false
	}
	trust := checkTrust
	if q.checking = s.inLine == 0; !q.checking {
		trust = lineTrust
		r.door.linedAt.Store(now.UnixNano())
	}
	moves := s.finished > 0 && now.Sub(q.began)/time.Duration(q.got)*time.Duration(q.got+s.inLine+s.checking) <= slowLine
	if until := now.Add(trust); moves || until.Before(q.joinAt) {
		q.joinAt = until
	}
	q.requeue(r.door, now.Add(max(min(s.rest, 2*now.Sub(q.began)), r.Start.Add(shortWait).Sub(now))))
	return true
}

// A standing counts what a door has done with the requests of a call.
type standing struct {
	inLine, checking, finished int
	rest                       time.Duration // the least that it asks for
}

func (r reply) standing() standing {
	s := standing{rest: maxRest}
	for i, status := range r.Statuses {
		retry, _ := errors.AsType[*api.RetryError](r.Errs[i])
		switch {
		case retry != nil && retry.InLine:
			s.inLine, s.rest = s.inLine+1, min(s.rest, retry.After)
		case r.Errs[i] != nil:
		case r.acks[i].Receipt != nil || status.State == api.Rejected:
			s.finished++
		default:
			seconds := min(max(status.RetryAfter, 0), s.rest.Seconds())
			s.checking, s.rest = s.checking+1, time.Duration(seconds*float64(time.Second))
		}
	}
	return s
}
