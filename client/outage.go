package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
)

// An outage is a run of calls that no door has taken. Once every door has had one, the calls are spaced by how
// long it has lasted, since the crowd of owners grows with that too, and must not all come back at once.
type outage struct {
	period time.Duration
	since  time.Time
	tried  policy.Set
	callAt time.Time // of the next call to any door
}

// note takes a call, and returns how long its door is to rest.
func (o *outage) note(r reply, doors int) time.Duration {
	now := time.Now()
	if s := r.standing(); s.inLine+s.checking+s.finished > 0 || slices.ContainsFunc(r.Errs, isRefusal) {
		*o = outage{period: o.period}
		return 0
	}
	if o.tried == 0 {
		o.since = now
	}
	if o.tried = o.tried.With(r.Operator); o.tried.Len() < doors {
		return 0
	}
	lasted := now.Sub(o.since)
	gap := min(max(min(lasted/4, 15*time.Second), lasted/20, minRest/4), time.Minute, o.period/16)
	gap += rand.N(gap/2) - gap/4
	retry, _ := errors.AsType[*api.RetryError](cmp.Or(r.Err, cmp.Or(r.Errs...)))
	if retry == nil { // One that is dead costs the others no turn.
		return gap * time.Duration(doors) / 2
	}
	if retry.After <= minRest { // One that asks for longer knows when it will have room.
		o.callAt = now.Add(gap)
	}
	return 0
}
