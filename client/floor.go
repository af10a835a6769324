package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"
)

// A floor has the calls of DNS hooks take turns, since different programs may edit one zone.
type floor struct {
	calls place
	// A long order gives up calls once it has had it for as long as it waited, so that short orders go
	// between. Only the one that has long goes on, or all would advance in step and none finish.
	long     place
	wide     place // for the hooks that may run side by side, which take no turns
	patience time.Duration

	changed *sync.Cond // its lock is held for users
	users   map[string]*floorUser
}

// A floorUser is one program. One that hangs keeps the floor until it is stopped, so it then goes last.
type floorUser struct {
	groups   int           // of orders that have calls to make
	overtime time.Duration // that its calls have taken, beyond the floor's patience
}

const (
	// patiencesPerPeriod says when a call counts as overlong: after a minute, at a period of an hour.
	patiencesPerPeriod = 60
	// patiencesIfShort says how long a short order takes at most: three minutes, at a period of an hour.
	patiencesIfShort = 3
	// patiencesPerTurn says for how long a long order goes on while others wait.
	patiencesPerTurn = 10
)

type (
	floorKey struct{}
	userKey  struct{}
)

// withFloor returns a context whose hooks share a floor.
func withFloor(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, floorKey{}, &floor{
		calls: make(place, 1), long: make(place, 1), wide: make(place, MaxParallelHooks), patience: patience,
		changed: sync.NewCond(new(sync.Mutex)), users: make(map[string]*floorUser),
	})
}

// asProgram returns a context for the calls of a group of one program's orders, which ends with leave.
func asProgram(ctx context.Context, program string) (_ context.Context, leave func()) {
	f := ctx.Value(floorKey{}).(*floor)
	var user *floorUser
	f.update(func() {
		user = cmp.Or(f.users[program], new(floorUser))
		f.users[program] = user
		user.groups++
	})
	return context.WithValue(ctx, userKey{}, user), func() { f.update(func() { user.groups-- }) }
}

func (f *floor) update(change func()) {
	f.changed.L.Lock()
	defer f.changed.L.Unlock()
	change()
	f.changed.Broadcast()
}

// isBehind reports whether a program with less overtime has calls to make. It needs the lock.
func (f *floor) isBehind(user *floorUser) bool {
	if user.overtime > 0 {
		for _, other := range f.users {
			if other.groups > 0 && other.overtime < user.overtime {
				return true
			}
		}
	}
	return false
}

// giveWay waits while a program is behind others, having called free.
func (f *floor) giveWay(user *floorUser, free func()) {
	f.changed.L.Lock()
	defer f.changed.L.Unlock()
	for f.isBehind(user) {
		free()
		f.changed.Wait()
	}
}

// inTurn yields an order's challenges, each while it has the floor or once ctx has ended.
func inTurn(ctx context.Context, challenges []Challenge) iter.Seq[Challenge] {
	f, shared := ctx.Value(floorKey{}).(*floor)
	if !shared {
		return slices.Values(challenges)
	}
	user, _ := ctx.Value(userKey{}).(*floorUser)
	user = cmp.Or(user, new(floorUser)) // for a hook within a caller's own solver
	return func(call func(Challenge) bool) {
		var used, yieldAt, turnEnds time.Duration // in the time of its own calls
		freeCalls, freeLong, held := func() {}, func() {}, false
		free := func() { freeCalls(); freeLong(); held, turnEnds = false, 0 }
		defer free()
		for i, c := range challenges {
			f.giveWay(user, free)
			long := used*time.Duration(len(challenges)) > patiencesIfShort*f.patience*time.Duration(i)
			if long && used >= min(yieldAt, turnEnds) {
				if freeCalls(); used >= turnEnds {
					freeLong()
					freeLong, turnEnds = f.long.take(ctx), used+patiencesPerTurn*f.patience
				}
				held = false
			}
			if !held {
				asked := time.Now()
				if freeCalls = f.calls.take(ctx); long {
					yieldAt = used + min(time.Since(asked), patiencesIfShort*f.patience)
				}
			}
			began := time.Now()
			more := call(c)
			took := time.Since(began)
			if used, held = used+took, true; took > f.patience {
				f.update(func() { user.overtime += took - f.patience })
			}
			if !more {
				return
			}
		}
	}
}

// sideBySide is inTurn for a hook that needs no turns.
func sideBySide(ctx context.Context, challenges []Challenge) iter.Seq[Challenge] {
	return func(call func(Challenge) bool) {
		if f, shared := ctx.Value(floorKey{}).(*floor); shared {
			defer f.wide.take(ctx)()
		}
		slices.Values(challenges)(call)
	}
}

// A place is had by as many at a time as it has room for, in the order of their asking.
type place chan struct{}

// take waits for the place, or until ctx ends.
func (p place) take(ctx context.Context) (free func()) {
	select {
	case p <- struct{}{}:
		return sync.OnceFunc(func() { <-p })
	case <-ctx.Done():
		return func() {}
	}
}
