package acme

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// deactivatedAfterBackups returns a ready order whose authorization is deactivated, and each operator's disk from before that.
func (w *world) deactivatedAfterBackups(a *acmeclient.Account) (o *acmeclient.Order, backups [8]string) {
	o = w.ready(a, "a.test")
	for n := 1; n <= 7; n++ {
		backups[n] = w.t.TempDir()
		w.stop(n)
		w.ok(os.CopyFS(backups[n], os.DirFS(w.dirs[n])))
		w.start(n)
	}
	time.Sleep(5 * time.Second)
	must(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
	return o, backups
}

func TestARestoredDoorShowsNoDeactivatedAuthorizationOfAnOpenOrderAsValid(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		a := w.owner()
		o, backups := w.deactivatedAfterBackups(a)
		for n := 1; n <= 7; n++ {
			w.stop(n)
		}
		w.dirs[1] = backups[1]
		w.lost.Store(new("has deactivated")) // so that nobody reminds it unasked
		for n := 1; n <= 7; n++ {
			w.start(n)
		}
		time.Sleep(5 * time.Second)
		w.lost.Store(nil)
		if body := string(must(a.Post(w.ctx, o.Authorizations[0], nil, nil)).Body); !strings.Contains(body, statusDeactivated) {
			w.t.Errorf("it says %s", body)
		}
	})
}

func TestADeactivationOutlastsEveryOperatorsRestoreInTurn(t *testing.T) {
	for _, turns := range [][]int{{1, 2, 3, 4, 5, 6, 7}, {7, 6, 5, 4, 3, 2, 1}} {
		onFakeTime(t, Config{}, func(w *world) {
			a := w.owner()
			o, backups := w.deactivatedAfterBackups(a)
			for _, n := range turns {
				w.restartFrom(n, backups[n])
				time.Sleep(5 * time.Second)
			}
			w.refused(a.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady, statusInvalid)
		})
	}
}

func TestADeactivationOutlastsRestoresAfterAFullStop(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		a := w.owner()
		o, backups := w.deactivatedAfterBackups(a)
		for _, each := range []func(int){w.stop, w.start, func(n int) { w.restartFrom(n, backups[n]); time.Sleep(5 * time.Second) }} {
			for n := 1; n <= 7; n++ {
				each(n)
			}
		}
		w.refused(a.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady, statusInvalid)
	})
}

func TestADeactivationOutlastsRestoresWhileItsDoorIsDown(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		a := w.owner()
		o, backups := w.deactivatedAfterBackups(a)
		w.stop(1)
		for n := 2; n <= 7; n++ {
			w.restartFrom(n, backups[n])
			time.Sleep(5 * time.Second)
		}
		w.dirs[1] = backups[1]
		w.start(1)
		time.Sleep(5 * time.Second)
		w.refused(a.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady, statusInvalid)
	})
}

func TestOnlyThreePeersOrItsDoorDeactivateAnAuthorization(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		const forOrders = 1
		for _, sayers := range []policy.Set{operators(6, 7), operators(5, 6, 7)} {
			a, packet := w.owner(), wire.Writer{forOrders}
			o := w.ready(a, "a.test")
			order.Renounce{Terms: must(w.operator(1).Orders.Store.Order(idOf(o))).Terms}.Write(&packet)
			for range 10 {
				for from := range sayers.All() {
					for n := 1; n <= 4; n++ {
						w.operator(n).Receive(from, packet)
					}
				}
				time.Sleep(time.Second)
			}
			if err := a.Finalize(w.ctx, o, newKey()); (err == nil) != (sayers.Len() == 2) {
				w.t.Errorf("on the word of %v, its finalize gets %v", sayers, err)
			}
		}
	})
}

func TestKnownBugARestoredDoorWithNoQuorumShowsADeactivatedAuthorizationAsValid(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		a := w.owner()
		o, backups := w.deactivatedAfterBackups(a)
		w.lost.Store(new("has deactivated"))
		w.restartFrom(1, backups[1])
		time.Sleep(time.Second)
		for n := 2; n <= 7; n++ {
			w.stop(n)
		}
		var failure error
		if got, err := a.Post(w.ctx, o.Authorizations[0], nil, nil); err == nil && !strings.Contains(string(got.Body), statusDeactivated) {
			failure = errors.New("it is valid")
		}
		knownbug.Shows(w.t, failure)
	})
}

// failedAfterBackup returns an order whose challenge some operators have failed, at a door that has forgotten that.
func (w *world) failedAfterBackup(a *acmeclient.Account, failing policy.Set) *acmeclient.Order {
	o := must(a.NewOrder(w.ctx, "a.test"))
	backup := w.backUp(1)
	w.sitesShow(failing, timedOut, time.Second)
	w.refused(a.Validate(w.ctx, o, request.HTTP01), 400, "connection")
	w.restartFrom(1, backup)
	return o
}

func (w *world) statusAt(a *acmeclient.Account, url string) (status, body string) {
	var got struct{ Status string }
	resp := must(a.Post(w.ctx, url, nil, &got))
	return got.Status, string(resp.Body)
}

func TestARestoredDoorCallsNoFailedOrderPending(t *testing.T) {
	for first := range 3 {
		onFakeTime(t, Config{}, func(w *world) {
			a := w.owner()
			o := w.failedAfterBackup(a, operators(2, 5, 6))
			urls := []string{o.URL, o.Authorizations[0], strings.Replace(o.Authorizations[0], pathAuthz, pathChallenge, 1) + "/http-01"}
			for _, url := range slices.Concat(urls[first:], urls[:first]) {
				if status, body := w.statusAt(a, url); status != statusInvalid || !strings.Contains(body, "timed out") || strings.Contains(body, "passed it") {
					w.t.Errorf("asked first for %s, it says %s", urls[first], body)
				}
			}
		})
	}
}

func TestARestoredDoorAddsUpTheNoesOfAnOrdersNames(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test", "b.test"))
		backup := w.backUp(1)
		w.sitesShow(operators(2, 3), timedOut, time.Second)
		w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: o.Authorizations[:1]}, request.HTTP01))
		w.sitesShow(operators(4), timedOut, time.Second)
		w.refused(a.Validate(w.ctx, &acmeclient.Order{Authorizations: o.Authorizations[1:]}, request.HTTP01), 400, "connection")
		w.restartFrom(1, backup)
		if status, body := w.statusAt(a, o.URL); status != statusInvalid || !strings.Contains(body, "acme:error:connection") || !strings.Contains(body, "b.test: ") {
			w.t.Errorf("it says %s", body)
		}
	})
}

func TestTwoLiarsFailNoUntriedOrderAtARestartedDoor(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		const forOrders = 1
		a, packet := w.owner(), wire.Writer{forOrders}
		o := must(a.NewOrder(w.ctx, "a.test"))
		order.Answer{Authz: order.AuthzID{Order: idOf(o)}, Tried: true, Verdict: timedOut}.Write(&packet)
		w.stop(7) // so that the search stays open for a second
		w.restartFrom(1, w.dirs[1])
		time.Sleep(5 * time.Second)
		for _, from := range []int{6, 7, 6, 7} {
			time.AfterFunc(time.Second/2, func() { w.operator(1).Receive(from, packet) })
		}
		if status, body := w.statusAt(a, o.URL); status != statusPending {
			w.t.Errorf("it says %s", body)
		}
	})
}

func TestKnownBugAFailureThatOnlyTwoPeersSawIsPendingAtARestoredDoor(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		a := w.owner()
		var failure error
		if status, _ := w.statusAt(a, w.failedAfterBackup(a, operators(1, 2, 3)).URL); status == statusPending {
			failure = errors.New("it is pending")
		}
		knownbug.Shows(w.t, failure)
	})
}

func TestARestoredDoorSaysThatItHasLostAnIssuedOrdersAuthorization(t *testing.T) {
	for _, entered := range []bool{true, false} {
		onFakeTime(t, Config{}, func(w *world) {
			a := w.owner()
			o := must(a.NewOrder(w.ctx, "a.test"))
			backup := w.backUp(1)
			w.ok(a.Validate(w.ctx, o, request.HTTP01))
			w.ok(a.Finalize(w.ctx, o, newKey()))
			if w.restartFrom(1, backup); !entered { // It learns from its peers before its log has caught up.
				must(w.operator(1).Orders.Seek(w.ctx, idOf(o)))
			}
			w.refused(errorOf(a.Post(w.ctx, o.Authorizations[0], nil, nil)), 404, typeMalformed, "restored disk")
		})
	}
}

func TestKnownBugARestoredDoorTakesASecondReplacement(t *testing.T) {
	onFakeTime(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		id := certificateID(must(a.Collect(w.ctx, o))[0])
		backup := w.backUp(1)
		w.replacing(a, id)
		again := func() error {
			return errorOf(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}, "replaces": id}, nil))
		}
		w.refused(again(), 409, typeAlreadyReplaced)
		var failure error
		if w.restartFrom(1, backup); again() == nil {
			failure = errors.New("it takes another order")
		}
		knownbug.Shows(w.t, failure)
	})
}
