package checking

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

const (
	// watchEvery is the unit of a worker's delays. They are counted and not timed, so
	// that the core's own stalls are not among them.
	watchEvery = time.Second
	// maxMute is how long a worker with a step in its queue may report on none.
	maxMute = 5 * time.Second
	// maxOverrun is how much longer than its time-out a step may take: a failure waits for the canary.
	maxOverrun = time.Minute

	// The core keeps this much of a result: items of a list, and bytes of a text.
	maxItems = 32
	maxText  = 1024
)

// watch breaks the link of a worker that still answers pings, but has stopped working.
func (r *remote) watch(ctx context.Context) {
	for pace.For(ctx, watchEvery) {
		if err := r.tick(); err != nil {
			r.link.Close(err)
		}
	}
}

func (r *remote) tick() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age += watchEvery
	queued := false
	for _, step := range r.steps {
		if r.age > step.due {
			return errors.New("it has kept a step for too long")
		}
		queued = queued || !step.begun
	}
	if r.mute += watchEvery; !queued {
		r.mute = 0
	}
	if r.mute > maxMute {
		return errors.New("it begins none of its steps")
	}
	return nil
}

// check refuses a result that would make no verdict, or a yes by saying nothing.
func (p pending) check(r *validate.Result) error {
	switch {
	case r == nil:
	case r.Failure == nil && p.needsAddress && len(r.Addresses) == 0:
		return errors.New("it reported neither where a site is nor a failure")
	case r.Failure != nil && (r.Failure.Problem < request.Malformed || r.Failure.Problem > request.ServerInternal):
		return fmt.Errorf("it reported a failure of the unknown kind %d", r.Failure.Problem)
	}
	return nil
}

// trimmed cuts a result down, since the core may keep it for an hour. To refuse a
// large one would let a site break links.
func trimmed(r *validate.Result) *validate.Result {
	r.Records, r.Addresses, r.Hops = lastItems(r.Records), lastItems(r.Addresses), lastItems(r.Hops)
	for i := range r.Records {
		cut(&r.Records[i], maxText)
	}
	for i := range r.Hops {
		hop := &r.Hops[i]
		cut(&hop.URL, 2*maxText)
		cut(&hop.Error, maxText)
	}
	if r.Failure != nil {
		cut(&r.Failure.Detail, maxText)
	}
	return r
}

// lastItems keeps the end of a list, which is nearest to the answer.
func lastItems[T any](items []T) []T {
	if len(items) <= maxItems {
		return items
	}
	return slices.Clone(items[len(items)-maxItems:])
}

func cut(text *string, size int) {
	if len(*text) > size {
		*text = strings.Clone((*text)[:size])
	}
}
