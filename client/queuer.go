package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
)

// An operator may hold a call for shortWait, or for longWait once it has shown that it
// is alive and has a line. Checks mostly end soon, so the wait for those starts at checkWait and grows.
const (
	shortWait = 500 * time.Millisecond
	checkWait = 2 * time.Second
	longWait  = 20 * time.Second
)

// A line that would take more than this fraction of a period is as good as one that stands still.
const slowLine = 10

// A queuer is a rota for a submission, which stays where it has a place in line. All
// lines wait for the same validators, so to try another would only add to the load. But
// an operator may lie, so each two long waits that bring nothing, or too little, add one.
type queuer struct {
	*rota
	began    time.Time
	period   time.Duration
	most     int           // the lines to be in: one of so many is honest
	lines    []*door       // that it is in
	putOff   time.Duration // in calls that brought nothing, or too little
	joinAt   time.Time     // when a wait that began with short calls counts as two long ones
	checking bool          // by the last line's answer, every request has had its turn
	got      int           // receipts
}

// next returns the index in the queue of the operator to call next.
func (q *queuer) next() int {
	if len(q.lines) < min(1+int(q.putOff/(2*longWait)), q.most) {
		return 0
	}
	return max(0, slices.IndexFunc(q.queue, func(t turn) bool { return slices.Contains(q.lines, t.door) }))
}

func (q *queuer) ready() time.Time { return q.queue[q.next()].notBefore }

// take also returns how long the operator may hold the call. That leaves time for
// the answer before ctx ends, or receipts that were given would be lost.
func (q *queuer) take(ctx context.Context) (*door, time.Duration) {
	i := q.next()
	d := q.queue[i].door
	q.queue = slices.Delete(q.queue, i, i+1)
	if !slices.Contains(q.lines, d) && time.Since(time.Unix(0, d.linedAt.Load())) > hedgeDelay {
		return d, shortWait
	}
	wait := longWait
	if q.checking {
		wait = min(max(time.Since(q.began).Round(time.Second), checkWait), longWait)
	}
	if deadline, ok := ctx.Deadline(); ok {
		return d, min(max(time.Until(deadline)-shortWait, shortWait), wait)
	}
	return d, wait
}

// leave stops counting on an operator's line.
func (q *queuer) leave(d *door) {
	q.lines = slices.DeleteFunc(q.lines, func(other *door) bool { return other == d })
}

// note queues an operator again after a call. It is called back for the request
// whose turn is soonest, and in any case before the wait so far has trebled.
func (q *queuer) note(r reply) {
	q.leave(r.door)
	rest, inLine, before, checking := 2*time.Since(q.began), 0, q.got, true
	for _, receipt := range r.Receipts {
		if receipt != nil {
			q.got++
		}
	}
	for _, err := range r.Errs {
		if retry, ok := errors.AsType[*api.RetryError](err); ok && retry.InLine {
			rest, inLine = min(rest, retry.After), inLine+1
			if !retry.Checking { // That shows no line, so other submissions still fail over quickly.
				r.door.linedAt.Store(r.End.UnixNano())
				checking = false
			}
		}
	}
	if inLine == 0 {
		q.giveBack(r.door, append([]error{r.Err}, r.Errs...)...)
		return
	}
	q.lines, q.checking = append(q.lines, r.door), checking
	if r.wait > shortWait && (q.got == before || time.Since(q.began)/time.Duration(q.got)*time.Duration(inLine) > q.period/slowLine) {
		q.putOff += r.wait
		rest = q.limitShortWaits(r, rest)
	}
	q.requeue(r.door, time.Now().Add(max(min(rest, maxRest), time.Until(r.Start.Add(shortWait)))))
}

// limitShortWaits takes a call that has put the submission off, and returns the rest that may follow.
// Short calls are slow to add up, and a liar can ask for a longer rest after each. So their time counts too.
func (q *queuer) limitShortWaits(r reply, rest time.Duration) time.Duration {
	if q.joinAt.IsZero() && r.wait < longWait {
		q.joinAt = q.began.Add(2 * longWait)
	}
	if q.joinAt.IsZero() || q.putOff >= 2*longWait {
		return rest
	}
	if left := time.Until(q.joinAt); left > 0 {
		return min(rest, left)
	}
	q.putOff = 2 * longWait
	return rest
}
