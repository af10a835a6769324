package acme

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var caddy = acmeclient.Manner{Agent: "Caddy/2.6.2 CertMagic acmez (linux; amd64)"}

// stepAside has door 1 do so after a time, and the name's DNS drop it some time later.
func (d *sharedDNS) stepAside(after, dropped time.Duration) http.RoundTripper {
	staying, leave := context.WithCancel(context.Background())
	d.w.staying.Store(&staying)
	if time.AfterFunc(after, leave); after == 0 {
		leave()
	}
	began := time.Now()
	return roundTripper(func(r *http.Request) (*http.Response, error) {
		if time.Since(began) >= after+dropped {
			d.door = 2
		}
		return d.RoundTrip(r)
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestADoorThatHasSteppedAsideKeepsNoClientAndGivesNoneToOneDoorForGood(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		through := &http.Client{Transport: dns.stepAside(0, dnsDelay)}
		for _, agent := range []string{"uacme/1.7", "dehydrated/0.7.0"} {
			c := must(acmeclient.Dial(acmeclient.With(w.ctx, acmeclient.Manner{Agent: agent}), through, sharedName+PathConsortium))
			if url := c.Directory.NewOrder; strings.HasPrefix(url, sharedName) || strings.HasPrefix(url, doorURL(1)) {
				t.Errorf("%s, which follows no redirect, is to order at %s", agent, url)
			}
		}
		ctx := acmeclient.With(w.ctx, caddy)
		a := must(must(acmeclient.Dial(ctx, through, sharedName+PathConsortium)).Register(ctx, newKey()))
		if o := must(a.NewOrder(ctx, "a.test")); a.Directory.NewOrder != sharedName+pathNewOrder || strings.HasPrefix(o.URL, doorURL(1)) || strings.HasPrefix(o.URL, sharedName) {
			t.Errorf("Caddy orders at %s, and gets %s", a.Directory.NewOrder, o.URL)
		}
	})
}

func TestAnOrderThatADoorHoldsMovesWhenThatStepsAside(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		ctx := acmeclient.With(w.ctx, caddy)
		a := must(must(acmeclient.Dial(ctx, &http.Client{Transport: dns.stepAside(time.Minute, 0)}, sharedName+PathConsortium)).Register(ctx, newKey()))
		time.Sleep(55 * time.Second)
		w.catchUpFor(holdPoll / 2)
		if o := must(a.NewOrder(ctx, "a.test")); !strings.HasPrefix(o.URL, doorURL(2)) {
			t.Errorf("the order is at %s", o.URL)
		}
	})
}

func TestStockClientsOutwaitAFullDiskAtEveryStep(t *testing.T) {
	asStockClients(t, inPlainWorld, func(w *world) {
		fill := func() {
			w.full.Store(true)
			time.AfterFunc(time.Minute/2, func() { w.full.Store(false) })
			go func() { _, _ = w.owner().NewOrder(w.ctx, "other.test") }() // which finds that out
			time.Sleep(time.Second)
		}
		a := w.owner()
		fill()
		o := must(a.NewOrder(w.ctx, "a.test"))
		fill()
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		fill()
		w.ok(a.Finalize(w.ctx, o, newKey()))
		time.Sleep(time.Minute)
	})
}

// serveAs returns the status that door 1 gives a call which has already waited for some time.
func (w *world) serveAs(ctx context.Context, agent, url string, signed []byte, waited time.Duration) int {
	r, answer := httptest.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(signed)), httptest.NewRecorder()
	r.Header = http.Header{"Content-Type": {"application/jose+json"}, "User-Agent": {agent}}
	w.operator(1).server.ServeHTTP(answer, WaitingSince(r, time.Now().Add(-waited)))
	return answer.Code
}

// It waits for the start, for the door to catch up, and then for peers that do not answer.
func TestACallsWaitsEndWithinAClientsPatience(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const forStart = 10 * time.Second
		a, url := w.owner(), doorURL(1)+pathOrder+mtc.Hash{1}.String()
		w.cutOrders(2, 3, 4, 5, 6, 7)
		w.catchUpFor(holdPoll - forStart - time.Second + time.Millisecond)
		began := time.Now()
		status := w.serveAs(w.ctx, "uacme/1.7", url, must(a.Sign(w.ctx, url, nil)), forStart)
		if took := forStart + time.Since(began); status != http.StatusServiceUnavailable || took > 25*time.Second {
			t.Errorf("it got %d after %v", status, took)
		}
	})
}

func TestAFinalizeThatAStopEndsIsSentAgain(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		for agent, want := range map[string]int{"CertbotACMEClient/2.1.0": http.StatusTemporaryRedirect, "uacme/1.7": http.StatusBadRequest} {
			a := w.owner()
			o := w.ready(a, "a.test")
			signed := must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(newKey(), "a.test"))))
			catchUp := w.fallBehind()
			stopping, stop := context.WithCancel(w.ctx)
			time.AfterFunc(time.Second, stop)
			if got := w.serveAs(stopping, agent, o.Finalize, signed, 0); got != want {
				t.Errorf("%s got %d", agent, got)
			}
			catchUp()
			must(a.Send(w.ctx, http.MethodPost, o.Finalize, signed))
		}
	})
}

func TestKnownBugDehydratedIsLostIfAStopEndsItsFinalize(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		signed := must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(newKey(), "a.test"))))
		w.sliceTime.Store(int64(10 * time.Second))
		stopping, stop := context.WithCancel(w.ctx)
		time.AfterFunc(5*time.Second, stop)
		var lost error
		if got := w.serveAs(stopping, "dehydrated/0.7.0", o.Finalize, signed, 0); got != http.StatusOK {
			lost = fmt.Errorf("it got %d, and exits", got)
		}
		knownbug.Shows(t, lost)
	})
}

func TestAStopWaitsOnlyForOrdersWhoseClientsAreCalling(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		want := func(orders int, before time.Time, when string) {
			t.Helper()
			if got := w.operator(1).server.UnderWay(before); got != orders {
				t.Errorf("%s, %d orders are under way", when, got)
			}
		}
		early, late := time.Now(), time.Now().Add(24*time.Hour)
		o := must(a.NewOrder(w.ctx, "a.test"))
		want(1, late, "after a new order")
		want(0, early, "if that came too late")
		time.Sleep(nextCall)
		want(0, late, "while its client is silent")
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		want(1, late, "after its challenge")
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.nextBatch()
		must(a.Collect(w.ctx, o))
		want(0, late, "after its download")
	})
}

// A proxy keeps its clients' connections open, and a resolver may keep an answer for too long.
func TestACallThatComesBackToADoorThatHasSteppedAsideIsSentToAnother(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		through := &http.Client{Transport: dns.stepAside(0, time.Hour)}
		for _, manner := range []acmeclient.Manner{caddy, {Agent: "CertbotACMEClient/2.1.0", Redirects: time.Minute}} {
			ctx, began := acmeclient.With(w.ctx, manner), time.Now()
			a := must(must(acmeclient.Dial(ctx, through, sharedName+PathConsortium)).Register(ctx, newKey()))
			o := must(a.NewOrder(ctx, "a.test"))
			if took := time.Since(began); !strings.HasPrefix(a.URL, sharedName) || strings.HasPrefix(o.URL, doorURL(1)) || took >= dnsDelay {
				t.Errorf("%s has the account %s and the order %s after %v", manner.Agent, a.URL, o.URL, took)
			}
			w.ok(a.Validate(w.ctx, o, request.DNS01))
		}
	})
}

// If all doors are cut off, each would send it on, until its client gave up with no reason.
func TestACallThatAnotherDoorHasSentIsNotSentOn(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		signed := must(dns.owner().Sign(w.ctx, sharedName+pathNewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}}))
		dns.stepAside(0, time.Hour)
		if got := w.serveAs(w.ctx, caddy.Agent, doorURL(1)+pathNewOrder, signed, 0); got != http.StatusCreated {
			t.Errorf("it got %d", got)
		}
	})
}

// It would exit without waiting for that order.
func TestAStoppingDoorSendsOnACallThatAnotherHasSent(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		signed := must(dns.owner().Sign(w.ctx, sharedName+pathNewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}}))
		dns.stepAside(0, time.Hour)
		w.stopping.Store(true)
		if got := w.serveAs(w.ctx, caddy.Agent, doorURL(1)+pathNewOrder, signed, 0); got != http.StatusTemporaryRedirect {
			t.Errorf("it got %d", got)
		}
	})
}

func TestADoorThatIsAboutToStepAsideSendsOnAnOrderThatItsDiskCannotTake(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		signed := must(dns.owner().Sign(w.ctx, sharedName+pathNewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}}))
		w.shutTill(true)
		for withRoom, want := range map[policy.Set]int{0: http.StatusTooManyRequests, operators(2, 3, 4): http.StatusTemporaryRedirect} {
			if w.withRoom.Store(uint64(withRoom)); w.serveAs(w.ctx, caddy.Agent, sharedName+pathNewOrder, signed, 0) != want {
				t.Errorf("if %v have room, the order does not get %d", withRoom, want)
			}
		}
	})
}

func TestModMDWhichFollowsNoRedirectIsGivenAnotherDoor(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		ctx := acmeclient.With(w.ctx, acmeclient.Manner{Agent: "Apache/2.4.62 mod_md/2.4.26", NoRedirects: true})
		a := must(must(acmeclient.Dial(ctx, &http.Client{Transport: dns.stepAside(0, time.Hour)}, sharedName+PathConsortium)).Register(ctx, newKey()))
		if o := must(a.NewOrder(ctx, "a.test")); strings.HasPrefix(a.URL, doorURL(1)) || strings.HasPrefix(o.URL, doorURL(1)) {
			t.Errorf("it has the account %s and the order %s", a.URL, o.URL)
		}
	})
}

// With two operators out, no door may step aside.
func TestAFullDoorThatMustStaySendsOrdersToThoseWithRoom(t *testing.T) {
	for name, c := range map[string]struct {
		out  []int
		most time.Duration
	}{"four have room": {[]int{6, 7}, 0}, "three have room": {[]int{5, 6, 7}, holdPoll}} {
		t.Run(name, func(t *testing.T) {
			byName(t, Config{}, func(w *world, dns *sharedDNS) {
				a, f := dns.owner(), w.operator(1).server.forecast
				must(a.NewOrder(w.ctx, "first.test")) // which waits for nothing
				signed := must(a.Sign(w.ctx, sharedName+pathNewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}}))
				f.spareStep = 0
				for i := range 2 * leastUnderWay {
					f.begin(strconv.Itoa(i))
				}
				w.withRoom.Store(uint64(operators(2, 3, 4, 5, 6, 7) &^ operators(c.out...)))
				began := time.Now()
				if got := w.serveAs(w.ctx, caddy.Agent, sharedName+pathNewOrder, signed, 0); got != http.StatusTemporaryRedirect || time.Since(began) > c.most {
					t.Errorf("it got %d after %v", got, time.Since(began))
				}
			})
		})
	}
}
