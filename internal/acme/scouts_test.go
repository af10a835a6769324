package acme

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestBusyOperatorsShareJunkAndAllTryAGoodSite(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.desk.set(func() { w.desk.busy = true })
		var visitors policy.Set
		w.site = func(operator int, _ validate.Challenge) (request.Verdict, time.Duration) {
			visitors = visitors.With(operator)
			return timedOut, siteTimeout
		}
		const orders = 60
		var owners sync.WaitGroup
		for i := range orders {
			owners.Go(func() {
				o := must(a.NewOrder(w.ctx, fmt.Sprint(i, ".test")))
				w.refused(a.Validate(w.ctx, o, request.DNS01), 400, "connection", "That settles it")
			})
		}
		if owners.Wait(); w.visits() != 3*orders || visitors != w.policy.Members() {
			t.Errorf("%d silent sites had %d visits, from %v", orders, w.visits(), visitors)
		}

		// The others have the whole of their time, though the scouts took as long.
		const slow = 40 * time.Second
		began, visits := time.Now(), 0
		w.site = func(int, validate.Challenge) (request.Verdict, time.Duration) {
			visits++
			return request.Verdict{}, slow + time.Duration(visits/7)*10*time.Second
		}
		if w.ready(a, "good.test"); visits != 7 || (time.Since(began)-2*slow).Truncate(time.Second) != 10*time.Second {
			t.Errorf("a slow site was valid after %v, and had %d visits", time.Since(began), visits)
		}
	})
}

// Whoever is asked first plays a scout's part, and all the others pass at once.
func TestOthersFollowUnlessTheScoutsAgreeOnANo(t *testing.T) {
	type finding struct {
		request.Verdict
		after time.Duration
	}
	var (
		pass, no   = finding{after: time.Second}, finding{timedOut, 0}
		otherNo    = finding{request.Refusal(request.Unauthorized, 0, "a lie"), 0}
		cannotTell = finding{request.Refusal(request.ServerInternal, 0, "no resolver"), 0}
		silent     = finding{after: 10 * time.Minute}
	)
	for name, c := range map[string]struct {
		scouts [3]finding
		within time.Duration
	}{
		"two say no":      {[3]finding{no, no, pass}, 2 * time.Second},
		"two say nothing": {[3]finding{silent, silent, pass}, 2 * time.Second},
		"they differ":     {[3]finding{otherNo, otherNo, no}, time.Second},
		"one cannot tell": {[3]finding{cannotTell, silent, silent}, time.Second},
		"none answers":    {[3]finding{silent, silent, silent}, 3 * siteTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a, scouts, followers := w.owner(), c.scouts[:], policy.Set(0)
				w.desk.set(func() { w.desk.busy = true })
				w.site = func(operator int, _ validate.Challenge) (request.Verdict, time.Duration) {
					if len(scouts) == 0 {
						followers = followers.With(operator)
						return request.Verdict{}, 0
					}
					scout := scouts[0]
					scouts = scouts[1:]
					return scout.Verdict, scout.after
				}
				go w.begin(a, must(a.NewOrder(w.ctx, "a.test")))
				time.Sleep(c.within)
				w.mu.Lock()
				if followers.Len() < 4 {
					t.Errorf("after %v, only %v have followed", c.within, followers)
				}
				w.mu.Unlock()
				time.Sleep(holdChallenge)
			})
		})
	}
}
