package validate

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestSlowSiteHasItsWholeTimeAmongSilentOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration, w.config.MaxConnections = 5*time.Minute, 64
	v, _ := w.start()
	for i := range 40 {
		name, address := fmt.Sprintf("silent%d.test", i), fmt.Sprint("192.0.2.", 10+i)
		w.zone(name + ". A " + address)
		w.route(address, dropPackets)
		w.submit(v, w.request(request.HTTP01, name), urgent)
	}
	w.await("most connections are taken", func() bool { return len(w.dials()) == 40 })
	r := w.honestSites("slow.test")
	w.serve("slow.test", func(out http.ResponseWriter, in *http.Request) {
		time.Sleep(2 * time.Second)
		w.honest(r, "slow.test")(out, in)
	})
	w.expect(w.submit(v, r, urgent), outcome{})
}

func TestSilenceDuringAStallIsNotTheSites(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration = 200 * time.Millisecond
	v, _ := w.start()
	r := w.honestSites("a.test")
	// The stall begins with the visit, since on a busy machine the site's handler may not run in time.
	w.route(siteAddress, func(ctx context.Context, _ netip.AddrPort, by time.Time) (net.Conn, error) {
		v.prober.stalls.stalls.Add(int64(time.Second))
		return guard.From(netip.Addr{})(ctx, w.plain.Listener.Addr().(*net.TCPAddr).AddrPort(), by)
	})
	w.serve("a.test", failFirst(2*maxFailures, hang, w.honest(r, "a.test")))
	w.expect(w.submit(v, r, urgent), outcome{})
}

// mustWait reports whether a name's claim is refused, if seven doors are alike.
func (w *world) mustWait(v *Validator, name string, method request.Method, within time.Duration) bool {
	return slices.ContainsFunc(v.Demands(w.Context(), []string{name}, method), func(d Demand) bool {
		d.Names *= 7
		return !v.Claim(d, within)
	})
}

func TestOnlyAThrottlingHostsNamesAreTurnedAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	v, _ := w.start()
	limit := rate.NewLimiter(20, 5)
	var jobs []verdicts
	for i := range 100 {
		name := fmt.Sprintf("tenant%d.test", i)
		r := w.honestSites(name)
		w.serve(name, func(out http.ResponseWriter, in *http.Request) {
			if limit.Allow() {
				w.honest(r, name)(out, in)
			} else {
				out.WriteHeader(http.StatusTooManyRequests)
			}
		})
		jobs = append(jobs, w.submit(v, r, urgent))
	}
	w.zone("elsewhere.test. A 192.0.2.2")
	w.await("a claim is refused", func() bool { return w.mustWait(v, "tenant0.test", request.HTTP01, time.Second/3) })
	if w.mustWait(v, "elsewhere.test", request.HTTP01, time.Second/3) || w.mustWait(v, "tenant0.test", request.DNS01, time.Second/3) {
		t.Error("a name that will not be visited at that host was turned away")
	}
	limit.SetLimit(rate.Inf)
	for _, job := range jobs {
		verdict := w.next(job)
		if !verdict.Yes() && !verdict.Final {
			verdict = w.next(job)
		}
		if !verdict.Yes() {
			t.Errorf("got %+v", verdict)
		}
	}
}

func TestLyingDoorsChallengesDoNotKeepAnothersFromItsTurn(t *testing.T) {
	t.Parallel()
	t.Run("within a batch", func(t *testing.T) { takeTurnBesideLyingDoor(t, time.Hour, 0) })
	t.Run("across a close", func(t *testing.T) { takeTurnBesideLyingDoor(t, time.Second, time.Second) })
}

func takeTurnBesideLyingDoor(t *testing.T, period, later time.Duration) {
	t.Parallel()
	w := newWorld(t)
	w.policy, _ = policytest.New(policy.Policy{Period: period, Start: time.Now().Truncate(time.Second)}, 7)
	w.config.Timeout.Duration, w.config.MaxConnections = time.Second, 16
	v, _ := w.start()
	const lies = 400
	for i := range lies {
		name, address := fmt.Sprintf("silent%d.test", i), fmt.Sprint("192.0.2.", 10+i%200)
		w.zone(name + ". A " + address)
		w.route(address, dropPackets)
		v.SubmitChallenge(Challenge{
			Order: sha256.Sum256([]byte(name)), Name: name, Method: request.HTTP01, Thumbprint: fmt.Sprint(i), Door: 7,
			Deadline: time.Now().Add(time.Hour), Done: func(request.Verdict) {},
		})
	}
	w.await("all wait for a socket", func() bool { s := v.Stats(); return s.Scarce == "sockets" && s.Lookups == 0 })
	if s := v.Visits(); !v.Queued() || s.All != 14 || s.Wanted < lies/2 || s.Started < s.All {
		t.Errorf("it says that it has no queue, or that its sockets are %+v", s)
	}
	time.Sleep(later)
	before := v.Stats().Started
	w.expect(w.submitChallenge(v, w.honestSites("good.test"), patience), outcome{})
	if ahead := v.Stats().Started - before; ahead > lies/2 {
		t.Errorf("%d of the liar's went first", ahead)
	}
}
