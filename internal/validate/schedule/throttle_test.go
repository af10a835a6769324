package schedule

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// A limited load is for a target that refuses what passes its rate. A refused
// task comes back a second later.
type limited struct {
	*load
	pool    *Pool
	limit   *rate.Limiter
	refused *atomic.Int64
}

func (l limited) Start(t *Turn) { take(t, l.Run) }

func (l limited) Run(ctx context.Context) Signal {
	if l.limit.Allow() {
		return l.load.Run(ctx)
	}
	l.refused.Add(1)
	pace.For(ctx, roundTrip)
	time.AfterFunc(time.Second, func() { l.pool.Add(l, Ticket{Weight: 1}) })
	return Throttled
}

func offerLimited(p *Pool, limit *rate.Limiter, n int) limited {
	l := limited{answering(), p, limit, new(atomic.Int64)}
	for range n {
		p.Add(l, Ticket{Weight: 1})
	}
	return l
}

func (l *load) finished() (done int) {
	l.count(func() { done = l.done })
	return done
}

func TestThrottlingTargetIsWorkedAtItsRate(t *testing.T) {
	for _, perSecond := range []int{10, 50, 500} {
		withPool(t, func(t *testing.T, p *Pool) {
			l, other := offerLimited(p, rate.NewLimiter(rate.Limit(perSecond), perSecond), 100*perSecond), answering()
			time.Sleep(time.Minute)
			done, refused := l.finished(), int(l.refused.Load())
			if done < 57*perSecond || refused > done*2/3 {
				t.Errorf("at %d a second, %d were done in a minute and %d refused", perSecond, done, refused)
			}
			add(p, other, 1, 1, 1, 0)
			other.expectDone(t, roundTrip, 1)
		})
	}
}

func TestRaisedLimitIsFound(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		l := offerLimited(p, rate.NewLimiter(20, 20), 10_000)
		time.Sleep(20 * time.Second)
		l.limit.SetLimit(1000)
		l.limit.SetBurst(1000)
		l.expectDone(t, 20*time.Second, 10_000)
	})
}

func TestThrottlingTenantSlowsNobody(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		refused, good := answering(), answering()
		refused.signal = Throttled
		for range 4000 {
			add(p, refused, 1, 0, 1, 0)
			add(p, good, 4, 0, 1, 0)
			time.Sleep(roundTrip / 4)
		}
		good.expectDone(t, 3*time.Second, 16_000)
	})
}

func TestSpareTasksLeaveAThrottlingTargetAlone(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		refused, spare := answering(), answering()
		refused.signal = Throttled
		spare.priority.Store(int32(Spare))
		for i := range 100 {
			add(p, refused, 1, 0, 1, 0)
			time.Sleep(3 * roundTrip)
			if i == 10 {
				add(p, spare, 10, 0, 1, 0)
			}
		}
		spare.expectDone(t, 0, 0)
		spare.expectDone(t, 10*time.Second, 10)
	})
}

func TestClaimsAreGrantedAtTheTargetsRate(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		const perSecond, within = 50, 10 * time.Second
		l, granted := offerLimited(p, rate.NewLimiter(perSecond, perSecond), 300), 300
		time.Sleep(3 * time.Second)
		for range 60_000 { // twenty times too many
			if p.Claim(0, 1, within) == 0 {
				granted++
				time.AfterFunc(5*time.Second, func() { p.Add(l, Ticket{Weight: 1}) }) // the pool hears of it late
			}
			time.Sleep(time.Millisecond)
		}
		if !p.Crowded() || p.Claim(1, 1000, within) != 0 || granted < 60*perSecond {
			t.Errorf("granted %d, or another target was refused", granted)
		}
		l.expectDone(t, 2*within, granted)
		if time.Sleep(2 * memory); p.Crowded() {
			t.Error("the throttling is never forgotten")
		}
	})
}
