package acme

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func (w *world) Current(context.Context) error { return w.Closed() }

func (c *machine) Service() Service {
	staying := *cmp.Or(c.staying.Load(), new(context.Background()))
	if c.door != 1 {
		staying = context.Background()
	}
	if c.Closed() != nil || staying.Err() != nil {
		return Service{Aside: "it is closed", Stopping: c.stopping.Load(), Instead: c.desk.Up() &^ operators(c.door), Staying: staying}
	}
	return Service{Instead: policy.Set(c.withRoom.Load()), Staying: staying}
}

// fallBehind has every slicer catch up, until the result is called.
func (w *world) fallBehind() (catchUp func()) {
	w.desk.set(func() { w.desk.closed, w.desk.catchingUp = &api.RetryError{Reason: "it is behind"}, true })
	return func() { w.desk.set(func() { w.desk.closed, w.desk.catchingUp = nil, false }) }
}

func TestADoorThatIsBehindGivesNoAccountAKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, stolen := w.owner(), newKey()
		catchUp := w.fallBehind()
		w.refused(w.changeKey(a, stolen), 503, typeServerInternal, "behind")
		w.refused(errorOf(w.client(1).Register(w.ctx, stolen)), 503, typeServerInternal, "behind")

		time.AfterFunc(5*time.Second+time.Millisecond, func() {
			w.revoker.listed = spki(stolen)
			catchUp()
		})
		w.refused(w.changeKey(a, stolen), 400, typeBadPublicKey, "compromised")
		w.ok(w.changeKey(a, newKey()))
	})
}

func TestAListedKeysOrderIsRefusedAtFinalizeAfterAKeyChange(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.revoker.listed = spki(a.Key)
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.refused(a.Finalize(w.ctx, o, newKey()), 400, typeBadPublicKey, "order again")
		w.finalized(a, "a.test")
	})
}

func TestAFormerKeyHasNoUseOfAnOrderAtADoorThatIsCutOff(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.without(1, func() {
			w.ok(w.changeKey(w.at(2, a), key))
			w.lost.Store(new(""))
		})
		catchUp := w.fallBehind()
		w.refused(a.Poll(w.ctx, o), 503, typeServerInternal)
		w.refused(a.Finalize(w.ctx, o, newKey()), 503, typeServerInternal)
		w.lost.Store(nil)
		catchUp()
		a.Key = key
		w.ok(a.Finalize(w.ctx, o, newKey()))
	})
}

func TestRenewalIsPutOffOnlyByADoorThatHasEveryRevocation(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*world)
		want  string
	}{
		"has all":          {func(*world) {}, "later"},
		"lacks a batch":    {func(w *world) { w.skew.Store(int64(w.policy.Period)) }, "soon"},
		"lacks a notice":   {func(w *world) { w.revoker.unsure = errors.New("not yet") }, "soon"},
		"lacks the entry":  {func(w *world) { w.revoker.unsure = &api.RetryError{} }, "503"},
		"lacks its quorum": {func(w *world) { w.desk.set(func() { w.desk.closed = &api.RetryError{} }) }, "503"},
		"is catching up":   {func(w *world) { w.fallBehind() }, "503"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a := w.owner()
				o := w.finalized(a, "a.test")
				w.nextBatch()
				o.RetryAfter = 0
				url := a.Directory.RenewalInfo + "/" + certificateID(must(a.Collect(w.ctx, o))[0])
				c.fault(w)
				if resp, err := a.Send(w.ctx, http.MethodGet, url, nil); c.want == "503" {
					w.refused(err, 503, typeServerInternal)
				} else if again := must(resp, err).RetryAfter(); again <= 30*time.Minute != (c.want == "soon") {
					t.Errorf("it asks the client back in %v", again)
				}
				// A later notice may have replaced one that is due. Nothing undoes a revocation.
				w.revoker.renewAt, w.revoker.unsure = time.Now().Add(-time.Hour), cmp.Or(w.revoker.unsure, errors.New("not yet"))
				if _, err := a.Send(w.ctx, http.MethodGet, url, nil); (err != nil) != (c.want == "503") {
					t.Errorf("with a notice that is due it says %v", err)
				}
				w.revoker.unsure = nil
				w.ok(errorOf(a.Send(w.ctx, http.MethodGet, url, nil)))
			})
		})
	}
}

func TestANewOwnerIsHeldWhileTheDoorCatchesUp(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.catchUpFor(holdPoll - time.Second + time.Millisecond)
		w.finalized(w.owner(), "a.test")
	})
}

func TestStockClientsOutlastACutAtEveryStepOfAnOrder(t *testing.T) {
	asStockClients(t, inInstantWorld, func(w *world) {
		cut := func() {
			w.lost.Store(new(""))
			w.desk.set(func() { w.desk.closed = &api.RetryError{Reason: "cut off"} })
			time.AfterFunc(50*time.Second+time.Millisecond, func() {
				w.lost.Store(nil)
				w.desk.set(func() { w.desk.closed = nil })
			})
			time.Sleep(5 * time.Second)
		}
		cut()
		a := w.owner()
		time.Sleep(time.Minute)
		cut()
		o := must(a.NewOrder(w.ctx, "a.test", "b.test"))
		cut()
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		cut()
		w.ok(a.Finalize(w.ctx, o, newKey()))
		cut()
		w.ok(errorOf(a.Collect(w.ctx, o)))
	})
}

func TestAFormerKeySpendsNoChallengeAtADoorThatIsCutOff(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := must(a.NewOrder(w.ctx, "a.test"))
		challenge := must(a.Challenge(w.ctx, o.Authorizations[0], request.HTTP01))
		w.sitesShow(w.policy.Members(), timedOut, 0) // The owner has put no response up.
		w.without(1, func() {
			w.ok(w.changeKey(w.at(2, a), key))
			w.lost.Store(new(""))
		})
		catchUp := w.fallBehind()
		w.refused(errorOf(a.Post(w.ctx, challenge.URL, struct{}{}, nil)), 503, typeServerInternal)
		w.lost.Store(nil)
		catchUp()
		w.restartFrom(1, w.dirs[1])
		a.Key = key
		w.ok(a.Poll(w.ctx, o))
		time.Sleep(time.Minute)

		w.sitesShow(0, request.Verdict{}, 0)
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.ok(a.Finalize(w.ctx, o, newKey()))
	})
}

func TestADoorThatWasCutOffScreensAFinalizeOnlyOnceItHasCaughtUp(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		catchUp := w.fallBehind()
		time.AfterFunc(5*time.Second+time.Millisecond, func() {
			w.revoker.listed = spki(a.Key)
			catchUp()
		})
		w.refused(a.Finalize(w.ctx, o, newKey()), 400, typeBadPublicKey, "compromised")
	})
}

func TestAPollWaitsForARestartedDoorWhateverTheRoom(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.stop(1)
		w.lost.Store(new(""))
		w.start(1)
		poll := must(w.at(1, a).Sign(w.ctx, o.URL, nil))
		w.room.Store(new(serve.Full))
		time.AfterFunc(3*time.Second+time.Millisecond, func() { w.lost.Store(nil) })
		w.ok(errorOf(a.Send(w.ctx, http.MethodPost, o.URL, poll)))
	})
}

// A new route fails this test until it is listed: with a call that a stale door must refuse, or with why it need not.
func TestEveryRouteProvesItselfOrPassesTheGate(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		issued := w.finalized(a, "a.test")
		w.nextBatch()
		issued.RetryAfter = 0
		der := must(a.Collect(w.ctx, issued))[0]
		ready := w.ready(a, "b.test")
		post := func(url string, payload any) func() error {
			return func() error { return errorOf(a.Post(w.ctx, url, payload, nil)) }
		}
		gated := map[string]func() error{
			`pathRenewalInfo+"/{certificate}"`: func() error {
				return errorOf(a.Send(w.ctx, http.MethodGet, a.Directory.RenewalInfo+"/"+certificateID(der), nil))
			},
			`pathNewAccount`:                           func() error { return errorOf(a.Register(w.ctx, newKey())) },
			`pathAccount+"{account}"`:                  post(a.URL, nil),
			`pathAccount+"{account}/orders/{page}"`:    post(a.URL+"/orders/0", nil),
			`pathKeyChange`:                            func() error { return w.changeKey(a, newKey()) },
			`pathRevoke`:                               post(a.Directory.RevokeCert, map[string]string{"certificate": base64.RawURLEncoding.EncodeToString(der)}),
			`pathOrder+"{order}"`:                      post(ready.URL, nil),
			`pathAuthz+"{order}/{name}"`:               post(ready.Authorizations[0], nil),
			`pathFinalize+"{order}"`:                   func() error { return a.Finalize(w.ctx, ready, newKey()) },
			`pathNewOrder`:                             func() error { return errorOf(a.NewOrder(w.ctx, "c.test")) },
			`pathChallenge+"{order}/{name}/{type}"`:    post(strings.Replace(ready.Authorizations[0], pathAuthz, pathChallenge, 1)+"/dns-01", nil),
			`pathCertificate+"{order}"`:                post(issued.Certificate, nil),
			`pathCertificate+"{order}"+pathStandalone`: post(issued.Certificate+pathStandalone, nil),
			`pathCertificate+"{order}"+pathCompact`:    post(issued.Certificate+pathCompact, nil),
		}
		open := map[string]string{
			`PathDirectory`: "it reads no state", `PathConsortium`: "it names another door", `pathNewNonce`: "it reads no state", `Prefix`: "it reads no state",
		}
		w.lost.Store(new(""))
		w.fallBehind()
		time.Sleep(10 * time.Second)
		routes := regexp.MustCompile(`\broute\(([^,]+),`).FindAllSubmatch(must(os.ReadFile("http.go")), -1)
		if len(routes) != len(gated)+len(open) {
			t.Errorf("there are %d routes, and %d are listed", len(routes), len(gated)+len(open))
		}
		for _, route := range routes {
			if call := gated[string(route[1])]; call != nil {
				if p, _ := errors.AsType[*acmeclient.Problem](call()); p == nil || p.Status != http.StatusServiceUnavailable {
					t.Errorf("%s answers from stale state: %v", route[1], p)
				}
			} else if open[string(route[1])] == "" {
				t.Errorf("%s is not listed", route[1])
			}
		}
	})
}

func TestAccountsChangeInAHandoverWithoutTheNewcomers(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.stop(2)
		closes := w.handOver()
		a, late, key := w.owner(), w.owner(), newKey()
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.ok(w.deactivate(w.at(3, a)))

		time.Sleep(time.Until(closes)) // The newcomers may be in force now, and have copied the accounts.
		w.ok(errorOf(late.Post(w.ctx, late.URL, nil, nil)))
		w.refused(errorOf(late.Post(w.ctx, late.URL, map[string]any{"contact": []string{"mailto:a@a.test"}}, nil)), 503, typeServerInternal, "too few")
	})
}

func TestCertbotAndLegoOutwaitADoorThatCatchesUpForOverAMinute(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		for _, agent := range []string{"CertbotACMEClient/2.1.0", "lego-cli/4.9.1 xenolf-acme/4.9.1"} {
			w.ctx = acmeclient.With(w.ctx, acmeclient.Manner{Agent: agent, Timeout: 2 * time.Minute, FreshNonces: true})
			w.catchUpFor(retryTime + time.Millisecond)
			a := w.owner()
			o := w.ready(a, "a.test")
			finalize := must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(newKey(), "a.test"))))
			w.catchUpFor(retryTime + time.Millisecond)
			w.ok(errorOf(a.Send(w.ctx, http.MethodPost, o.Finalize, finalize)))
			w.ok(errorOf(a.Send(w.ctx, http.MethodPost, o.Finalize, finalize)))

			catchUp := w.fallBehind()
			w.refused(errorOf(w.client(1).Register(w.ctx, newKey())), 503, typeServerInternal, "behind")
			catchUp()
		}
	})
}

func (w *world) dehydratedFinalizesAtADoorThatCatchesUp() error {
	w.ctx = acmeclient.With(w.ctx, acmeclient.Manner{Agent: "dehydrated/0.7.0", Timeout: time.Hour, FreshNonces: true})
	a := w.owner()
	o := w.ready(a, "a.test")
	w.catchUpFor(30*time.Second + time.Millisecond)
	return a.Finalize(w.ctx, o, newKey())
}

func TestDehydratedOutwaitsADoorThatCatchesUpForHalfAMinute(t *testing.T) {
	inWorld(t, Config{}, func(w *world) { w.ok(w.dehydratedFinalizesAtADoorThatCatchesUp()) })
}

func TestAFormerKeyReadsNoOrderAtADoorThatIsCutOff(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		pending, valid := must(a.NewOrder(w.ctx, "a.test")), w.finalized(a, "b.test")
		w.without(1, func() {
			w.ok(w.changeKey(w.at(2, a), newKey()))
			w.lost.Store(new(""))
		})
		for _, url := range []string{pending.URL, valid.URL, valid.Certificate} {
			w.refused(errorOf(a.Post(w.ctx, url, nil, nil)), 503, typeServerInternal, "too few")
		}
	})
}

// Its client may have heard "valid", from another door or before the restart.
func TestADoorThatCannotCatchUpCallsNoOrderProcessing(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		w.ok(a.Poll(w.ctx, o))
		w.restartFrom(1, w.dirs[1])
		w.fallBehind()
		w.unreadable.Store(new(error(&api.RetryError{Reason: "it is behind"})))
		w.refused(w.at(1, a).Poll(w.ctx, o), 503, typeServerInternal)
	})
}

func TestADoorKnowsSinceWhenItHasBeenInTouch(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		door, began := w.operator(1).Accounts, time.Now()
		if time.Sleep(time.Minute); door.InTouchSince().After(began) {
			t.Error("its lease has lapsed with no fault")
		}
		w.without(1, func() { time.Sleep(5 * time.Second) })
		healed := time.Now()
		if time.Sleep(time.Second); door.InTouchSince().Before(healed) || !door.IsCurrent() {
			t.Errorf("the cut healed at %v, and it says %v", healed, door.InTouchSince())
		}
	})
}
