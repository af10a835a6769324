package acme

import (
	"encoding/base64"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func (w *world) giveUp(a *acmeclient.Account, o *acmeclient.Order) error {
	return errorOf(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
}

// deactivatedAfterBackups returns a ready order whose authorization is deactivated, and each operator's disk from before that.
func (w *world) deactivatedAfterBackups(a *acmeclient.Account) (o *acmeclient.Order, backups [8]string) {
	o = w.ready(a, "a.test")
	for n := 7; n > 0; n-- { // so that no peer's has a later number than the door's
		backups[n] = w.backUp(n)
	}
	time.Sleep(5 * time.Second)
	w.ok(w.giveUp(a, o))
	return o, backups
}

func (w *world) statusAt(a *acmeclient.Account, url string) (string, error) {
	var got struct{ Status string }
	_, err := a.Post(w.ctx, url, nil, &got)
	return got.Status, err
}

func urlsOf(o *acmeclient.Order) []string {
	return []string{o.Authorizations[0], strings.Replace(o.Authorizations[0], pathAuthz, pathChallenge, 1) + "/dns-01", o.URL}
}

// wantForgotten checks that an order's door denies it, as any other operator does.
func (w *world) wantForgotten(a *acmeclient.Account, o *acmeclient.Order) {
	w.t.Helper()
	for _, url := range urlsOf(o) {
		status, err := w.statusAt(a, url)
		if err == nil {
			w.t.Fatalf("%s is %s", url, status)
		}
		w.refused(err, 404, typeUnauthorized, "lost with a disk")
	}
	w.refused(a.Finalize(w.ctx, copyOf(o), newKey()), 404, typeUnauthorized, "lost with a disk")
}

// wantUntold checks that calls about an order, made at once, all get 503.
func (w *world) wantUntold(a *acmeclient.Account, o *acmeclient.Order) {
	var calls sync.WaitGroup
	for _, url := range urlsOf(o) {
		calls.Go(func() {
			status, err := w.statusAt(a, url)
			if p, ok := errors.AsType[*acmeclient.Problem](err); !ok || p.Status != http.StatusServiceUnavailable {
				w.t.Errorf("%s is %q, with the error %v", url, status, err)
			}
		})
	}
	calls.Wait()
}

// cutOrders loses the messages about orders between operator 1 and some peers, and no others.
func (w *world) cutOrders(peers ...int) { w.ordersCut.Store(uint64(operators(peers...))) }

func TestADeactivationOutlastsEveryOperatorsRestoreInTurn(t *testing.T) {
	for _, turns := range [][]int{{1, 2, 3, 4, 5, 6, 7}, {7, 6, 5, 4, 3, 2, 1}} {
		onFakeTime(t, Config{}, func(w *world) {
			a := w.owner()
			o, backups := w.deactivatedAfterBackups(a)
			for _, n := range turns {
				w.restartFrom(n, backups[n])
				time.Sleep(5 * time.Second)
			}
			w.wantForgotten(a, o)
		})
	}
}

func TestADeactivationOutlastsRestoresAfterAFullStop(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o, backups := w.deactivatedAfterBackups(a)
		for n := 1; n <= 7; n++ {
			w.stop(n)
		}
		w.dirs[1] = backups[1]
		for n := 1; n <= 7; n++ {
			w.start(n)
		}
		w.wantForgotten(a, o)
	})
}

func TestADeactivationOutlastsRestoresWhileItsDoorIsDown(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o, backups := w.deactivatedAfterBackups(a)
		w.stop(1)
		for n := 2; n <= 7; n++ {
			w.restartFrom(n, backups[n])
			time.Sleep(5 * time.Second)
		}
		w.dirs[1] = backups[1]
		w.start(1)
		w.wantForgotten(a, o)
		w.restartFrom(1, w.dirs[1])
		w.wantForgotten(a, o)
	})
}

func TestADeactivationOutlastsARestoreWhileTwoThatStoredItAreDown(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		backup := w.backUp(1)
		w.cutOrders(6, 7)
		w.ok(w.giveUp(a, o))
		w.stop(4)
		w.stop(5)
		w.cutOrders()
		w.restartFrom(1, backup)
		w.wantForgotten(a, o)
	})
}

func TestARestoredDoorWithNoQuorumShowsNoOlderOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o, backups := w.deactivatedAfterBackups(a)
		w.cutOrders(2, 3, 4, 5, 6, 7)
		w.restartFrom(1, backups[1])
		time.Sleep(5 * time.Second)
		must(a.NewOrder(w.ctx, "b.test"))
		w.wantUntold(a, o)
		w.refused(errorOf(a.Post(w.ctx, a.URL+"/orders/0", nil, nil)), 503, typeServerInternal, "has restarted")
		w.restartFrom(1, w.dirs[1]) // What it wrote meanwhile must not hide that its disk is old.
		fresh := must(a.NewOrder(w.ctx, "b.test"))
		w.cutOrders()
		w.wantForgotten(a, o)
		w.ok(a.Validate(w.ctx, fresh, request.DNS01))
		w.ok(a.Finalize(w.ctx, fresh, newKey()))
	})
}

func TestAnAuthorizationsEndIsToldOnlyOnceFiveStoreItsCommit(t *testing.T) {
	for _, end := range []string{statusDeactivated, statusInvalid} {
		onFakeTime(t, Config{}, func(w *world) {
			a := w.owner()
			o := must(a.NewOrder(w.ctx, "a.test"))
			if end == statusDeactivated {
				w.cutOrders(5, 6, 7)
				w.refused(w.giveUp(a, o), 503, typeServerInternal, "yet to store")
			} else {
				w.sitesShow(w.policy.Members(), timedOut, time.Second)
				time.AfterFunc(time.Second/2, func() { w.cutOrders(5, 6, 7) })
				w.refused(a.Validate(w.ctx, o, request.DNS01), 503, typeServerInternal, "yet to store")
			}
			w.wantUntold(a, o)
			w.restartFrom(1, w.dirs[1])
			w.wantUntold(a, o)
			w.cutOrders(6, 7)
			if status, err := w.statusAt(a, o.Authorizations[0]); status != end {
				w.t.Errorf("it is %q, with the error %v", status, err)
			}
		})
	}
}

func TestAFailureIsToldIfFiveStoreItsCommitWhileTheClientCanWait(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.sitesShow(w.policy.Members(), timedOut, time.Second)
		w.operator(1).Orders.Look(func(*order.Machine) { w.operator(1).Orders.Concluded = func(order.Conclusion) { w.cutOrders(5, 6, 7) } })
		time.AfterFunc(holdPoll-time.Second, func() { w.cutOrders() })
		w.refused(a.Validate(w.ctx, o, request.DNS01), 400, "connection")
	})
}

func TestAListSaysThatItLacksAnOrderWhichTheLogCannotGiveYet(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		w.finalized(a, "a.test")
		time.Sleep(time.Minute) // The store then has only what the log lacks.
		w.unindexed.Store(new(error(&api.RetryError{})))
		w.restartFrom(1, w.dirs[1])
		var got orderList
		if must(a.Post(w.ctx, a.URL+"/orders/0", nil, &got)); len(got.Orders) != 0 || !got.Incomplete {
			t.Errorf("the list is %+v", got)
		}
	})
}

func TestARestoredDoorCallsNoFailedOrderPending(t *testing.T) {
	for _, failing := range []policy.Set{operators(2, 5, 6), operators(1, 2, 3)} {
		onFakeTime(t, Config{}, func(w *world) {
			a := w.owner()
			o := must(a.NewOrder(w.ctx, "a.test"))
			backup := w.backUp(1)
			w.sitesShow(failing, timedOut, time.Second)
			w.refused(a.Validate(w.ctx, o, request.DNS01), 400, "connection")
			w.restartFrom(1, backup)
			w.wantForgotten(a, o)
		})
	}
}

func TestARestoredDoorCallsNoReadyOrderPending(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		backup := w.backUp(1)
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		time.Sleep(2 * time.Second)
		for n := 2; n <= 7; n++ { // Nobody waited for that number, and they have stored it all the same.
			w.stop(n)
		}
		w.restartFrom(1, backup)
		for n := 2; n <= 7; n++ {
			w.start(n)
		}
		w.wantForgotten(a, o)
	})
}

func TestTwoLiarsNeitherFailNorHoldAnOrderAtARestartedDoor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const forOrders = 1
		a, packet := w.owner(), wire.Writer{forOrders}
		o := must(a.NewOrder(w.ctx, "a.test"))
		order.Answer{Authz: order.AuthzID{Order: idOf(o)}, Tried: true, Verdict: timedOut}.Write(&packet)
		w.cutOrders(6, 7)
		w.restartFrom(1, w.dirs[1])
		began := time.Now()
		for _, from := range []int{6, 7} {
			w.operator(1).Receive(from, packet)
		}
		if status, err := w.statusAt(a, o.URL); status != statusPending || time.Since(began) > 3*time.Second {
			w.t.Errorf("after %v it is %q, with the error %v", time.Since(began), status, err)
		}
	})
}

func TestARestoredDoorSaysThatItHasLostAnIssuedOrdersAuthorization(t *testing.T) {
	for _, finalized := range []bool{true, false} {
		onFakeTime(t, Config{}, func(w *world) {
			a, key := w.owner(), newKey()
			o := w.ready(a, "a.test")
			if finalized {
				w.ok(a.Finalize(w.ctx, o, key))
			}
			backup := w.backUp(1)
			w.ok(a.Finalize(w.ctx, o, key))
			w.ok(w.giveUp(a, o))
			w.nextBatch()
			w.restartFrom(1, backup)
			w.refused(errorOf(a.Post(w.ctx, o.Authorizations[0], nil, nil)), 404, typeMalformed, "restored disk")
			w.wantEverywhere(statusValid, a, o)
		})
	}
}

// The door's log is behind as well, and the backup is from before the finalize, or from before its stamp.
func TestARestoredDoorGivesAFinalizedOrderNoSecondStamp(t *testing.T) {
	for _, begun := range []bool{false, true} {
		under(t, policy.Policy{Instant: true}, Config{}, func(w *world) {
			a, key := w.owner(), newKey()
			o := w.ready(a, "a.test")
			if begun {
				w.refuse(1 << 30)
				w.unsealed(a.Finalize(w.ctx, o, key))
			}
			backup := w.backUp(1)
			w.locked(func() { w.refusals, w.withholding = 0, operators(5, 6, 7) })
			w.unsealed(a.Finalize(w.ctx, o, key))
			stamp := must(w.operator(2).Orders.Store.Order(idOf(o))).Stamp
			w.stop(1)
			w.nextBatch()
			w.locked(func() { w.withholding = 0 })
			w.dirs[1] = backup
			w.start(1)
			time.Sleep(5 * time.Second)
			w.ok(a.Finalize(w.ctx, o, key))
			if got := must(w.operator(1).Orders.Store.Order(idOf(o))).Stamp; got != stamp || o.Status != statusValid {
				w.t.Errorf("it is %s, with stamp %d for %d", o.Status, got, stamp)
			}
		})
	}
}

func TestADoorThatLostAnEnteredOrderPacksItWithTheLogsStamp(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.ok(a.Finalize(w.ctx, o, key))
		stamp := must(w.operator(2).Orders.Store.Order(idOf(o))).Stamp
		w.nextBatch()
		w.locked(func() {
			w.statuses[o.Request] = &api.Status{State: api.Included, Entries: w.statuses[o.Request].Entries, MissingSigners: operators(7)}
		})
		w.cutOrders(2, 3, 4, 5, 6, 7)
		w.restartFrom(1, t.TempDir())
		w.ok(a.Finalize(w.ctx, o, key))
		if got := must(w.operator(1).Orders.Store.Order(idOf(o))).Stamp; got != stamp {
			t.Errorf("it has stamp %d for %d", got, stamp)
		}
	})
}

func TestARestoredDoorSaysThatItsListsAreIncomplete(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		list := func(incomplete bool, want ...string) {
			t.Helper()
			var got struct {
				Orders            []string
				LanternIncomplete bool
			}
			if must(a.Post(w.ctx, a.URL+"/orders/0", nil, &got)); got.LanternIncomplete != incomplete || !slices.Equal(got.Orders, want) {
				t.Errorf("the list is %+v", got)
			}
		}
		issued, open := w.finalized(a, "a.test"), w.ready(a, "b.test")
		w.nextBatch()
		id := certificateID(must(a.Collect(w.ctx, issued))[0])
		backup := w.backUp(1)
		list(false, issued.URL, open.URL)
		lost := &acmeclient.Order{URL: w.replacing(a, id)}
		w.restartFrom(1, backup)
		list(true, issued.URL)
		if status := must(w.pollAt(1, a, lost)); status != statusProcessing {
			t.Errorf("the order that it lost is %s", status)
		}
		// Each door counts only the replacements that it lists.
		payload := map[string]any{"identifiers": []identifier{{"dns", "a.test"}}, "replaces": id}
		there := w.at(2, a)
		must(there.Post(w.ctx, there.Directory.NewOrder, payload, nil))
		second := w.replacing(a, id)
		w.refused(errorOf(a.Post(w.ctx, a.Directory.NewOrder, payload, nil)), 409, typeAlreadyReplaced, second)
		for range 4 * w.policy.Lifetime {
			w.nextBatch()
		}
		list(false)
	})
}

func TestARestoredDoorCitesNoDeactivatedAuthorization(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender := w.owner(), w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		revoke := func() error { return errorOf(mender.Post(w.ctx, mender.Directory.RevokeCert, payload, nil)) }
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		_, backups := w.deactivatedAfterBackups(mender)
		w.cutOrders(2, 3, 4, 5, 6, 7)
		w.restartFrom(1, backups[1])
		w.refused(revoke(), 503, typeServerInternal, "has restarted")
		w.cutOrders()
		w.refused(revoke(), 403, typeUnauthorized, "valid authorizations")
	})
}

func TestADeactivationThatAnEarlierReleaseSharedOutranksThePass(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		for n := 2; n <= 5; n++ {
			w.stop(n)
			store, _, err := orderstore.Open(orderstore.Options{Dir: filepath.Join(w.dirs[n], "orders"), Period: w.policy.Period})
			w.ok(err)
			told := *must(store.Order(idOf(o)))
			told.Results = []order.Result{{Tried: true, Verdict: request.Refusal(request.Unauthorized, 0, "its owner has deactivated the authorization")}}
			w.ok(store.Commit([]*order.Order{&told}, nil))
			store.Close()
			w.start(n)
		}
		time.Sleep(5 * time.Second)
		w.refused(a.Finalize(w.ctx, o, newKey()), 400, typeUnauthorized, "refuse the order", "has deactivated")
	})
}

// Three peers know the order's key. The only one of them that has its stamp could be lying, and the rest do not answer.
func TestADoorThatLostAnOrderWaitsToLearnItsStamp(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.locked(func() { w.withholding = operators(2, 3, 4) })
		w.unsealed(a.Finalize(w.ctx, o, key))
		stamped := must(w.operator(5).Orders.Store.Order(idOf(o)))
		w.stop(1)
		for n := 2; n <= 3; n++ {
			w.ok(w.operator(n).Orders.Do(w.ctx, stamped.ID, func(m *order.Machine) error {
				return m.Adopt(order.Found{Order: stamped.ID, Terms: stamped.Terms, Binding: order.Binding{KeyHash: stamped.KeyHash}})
			}))
		}
		w.nextBatch()
		w.locked(func() { w.withholding = 0 })
		w.cutOrders(4, 6, 7)
		w.dirs[1] = t.TempDir()
		w.start(1)
		w.refused(a.Finalize(w.ctx, o, key), 503, typeServerInternal, "cannot tell")
		w.cutOrders()
		w.ok(a.Finalize(w.ctx, o, key))
	})
}
