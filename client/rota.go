package client

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/policy"
)

const (
	shunTime = 10 * time.Second
	minRest  = time.Second     // between calls to one operator about one job
	maxRest  = 5 * time.Minute // whatever its Retry-After says
)

func (d *door) shun() { d.Shun(shunTime) }

// A rota decides, for one job, which operator to call next and when.
type rota struct {
	queue []turn // operators with no call in flight, next first
	doors func() []*door
	known []*door // as doors last gave them
}

type turn struct {
	door      *door
	notBefore time.Time
}

// newRota starts with the operator numbered first, if any, unless that has failed lately.
func (c *Client) newRota(first int) *rota {
	r := &rota{doors: c.doors, known: c.doors()}
	for _, d := range choose.Order(r.known, choose.Prefer(func(d *door) bool { return d.number == first })) {
		r.queue = append(r.queue, turn{door: d})
	}
	return r
}

// shun puts some operators last for the jobs that begin soon.
func (r *rota) shun(operators policy.Set) {
	for _, d := range r.known {
		if operators.Has(d.number) {
			d.shun()
		}
	}
}

// ready returns when the next operator may be called. The queue must not be empty.
func (r *rota) ready() time.Time { return r.queue[0].notBefore }

// take removes the next operator from the queue.
func (r *rota) take() *door {
	d := r.queue[0].door
	r.queue = r.queue[1:]
	return d
}

// remove takes an operator out of the queue, wherever it stands.
func (r *rota) remove(d *door) {
	r.queue = slices.DeleteFunc(r.queue, func(t turn) bool { return t.door == d })
}

// giveBack queues an operator again after a call that ended in errs, and rests
// it for as long as it asked.
func (r *rota) giveBack(d *door, errs ...error) {
	rest := minRest
	for _, err := range errs {
		if retry, ok := errors.AsType[*api.RetryError](err); ok {
			rest = max(rest, min(retry.After, maxRest))
		}
	}
	r.requeue(d, time.Now().Add(rest))
}

func (r *rota) requeue(d *door, notBefore time.Time) {
	r.queue = append(r.queue, turn{door: d, notBefore: notBefore})
	r.amend()
	slices.SortStableFunc(r.queue, func(a, b turn) int { return a.notBefore.Compare(b.notBefore) })
}

// amend drops the operators that are no longer in force, and queues the new ones.
func (r *rota) amend() {
	doors := r.doors()
	r.queue = slices.DeleteFunc(r.queue, func(t turn) bool { return !slices.Contains(doors, t.door) })
	for _, d := range doors {
		if !slices.Contains(r.known, d) {
			r.queue = append(r.queue, turn{door: d})
		}
	}
	r.known = doors
}
