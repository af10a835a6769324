package acme

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

// asStockClients runs a test with each of the clients that exit at a 503.
func asStockClients(t *testing.T, in func(*testing.T, func(*world)), test func(*world)) {
	t.Parallel()
	for name, agent := range map[string]string{"certbot": "CertbotACMEClient/2.1.0", "lego": "lego-cli/4.9.1 xenolf-acme/4.9.1", "dehydrated": "dehydrated/0.7.0"} {
		t.Run(name, func(t *testing.T) {
			in(t, func(w *world) {
				w.ctx = acmeclient.With(w.ctx, acmeclient.Manner{Agent: agent, Timeout: 2 * time.Minute}) // lego's, with redirects
				test(w)
			})
		})
	}
}

func (w *world) asCertbot() {
	w.ctx = acmeclient.With(w.ctx, acmeclient.Manner{Agent: "CertbotACMEClient/2.1.0", Timeout: 2 * time.Minute})
}

func inPlainWorld(t *testing.T, test func(*world)) { inWorld(t, Config{}, test) }

func TestStockClientsOutwaitADoorThatSealsOneOrderASecond(t *testing.T) {
	asStockClients(t, inPlainWorld, func(w *world) { w.ok(w.finalizeTogether(100, time.Second)) })
}

func TestStockClientsOutwaitADoorThatHardlySeals(t *testing.T) {
	asStockClients(t, inPlainWorld, func(w *world) { w.ok(w.finalizeTogether(30, 2*time.Second)) })
}

// The door needs about a minute to read the answers.
func TestStockClientsOutwaitABurstOfAccountsThatOutlastsACall(t *testing.T) {
	asStockClients(t, inBurstWorld, func(w *world) { w.ok(w.registerTogether(300, 100)) })
}

func (w *world) registerTogether(owners, rate int) error {
	return w.burstOf(owners, rate, func(c *acmeclient.Client, _ []string) error { return errorOf(c.Register(w.ctx, newKey())) })
}

func TestARepeatedRegistrationSaysWhetherItMadeTheAccount(t *testing.T) {
	asStockClients(t, inPlainWorld, func(w *world) {
		a := &acmeclient.Account{Client: w.client(1), Key: newKey()}
		second := http.StatusOK
		if strings.HasSuffix(w.t.Name(), "/certbot") { // The real one sends a second only as a repeat, with a new nonce.
			second = http.StatusCreated
		}
		for _, want := range []int{http.StatusCreated, second} {
			w.lost.Store(new(""))
			time.AfterFunc(time.Minute/2, func() { w.lost.Store(nil) })
			got, err := a.Post(w.ctx, a.Directory.NewAccount, struct{}{}, nil)
			if w.ok(err); got.Status != want {
				w.t.Errorf("got %d, want %d", got.Status, want)
			}
		}
	})
}

func TestARepeatedRegistrationCountsOnce(t *testing.T) {
	withRoomForTwo := func(t *testing.T, test func(*world)) { inWorld(t, Config{Limits: Limits{NewAccounts: 2}}, test) }
	asStockClients(t, withRoomForTwo, func(w *world) {
		w.catchUpFor(70*time.Second + time.Millisecond)
		w.ok(errorOf(w.client(1).Register(w.ctx, newKey())))
		w.owner()
		w.refused(errorOf(w.client(1).Register(w.ctx, newKey())), 429, typeRateLimited)
	})
}

// With two operators dead, a slow third closes a door now and then.
func TestAFinalizeOutlastsAMomentWithNoQuorum(t *testing.T) {
	asStockClients(t, inPlainWorld, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.sliceTime.Store(int64(40 * time.Second))
		time.AfterFunc(holdPoll+time.Millisecond, func() { w.desk.set(func() { w.desk.closed = &api.RetryError{Reason: "cut off"} }) })
		time.AfterFunc(time.Minute/2+time.Millisecond, func() { w.desk.set(func() { w.desk.closed = nil }) })
		w.ok(a.Finalize(w.ctx, o, newKey()))
	})
}

func TestADownloadOutlastsACatchUpAtAnyDoor(t *testing.T) {
	asStockClients(t, inPlainWorld, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		must(a.Collect(w.ctx, o))
		for door := 1; door <= 2; door++ {
			w.restartFrom(door, w.dirs[door])
			catchUp := w.fallBehind()
			w.unreadable.Store(new(error(&api.RetryError{Reason: "it is behind"})))
			time.AfterFunc(40*time.Second+time.Millisecond, func() { w.unreadable.Store(nil); catchUp() })
			if _, err := w.at(door, a).Post(w.ctx, urlAt(door, o.Certificate), nil, nil); err != nil {
				w.t.Errorf("at door %d: %v", door, err)
			}
		}
	})
}

func TestACallIsNotRepeatedForEver(t *testing.T) {
	asStockClients(t, inPlainWorld, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.refuse(1 << 30)
		finalize := must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(newKey(), "a.test"))))
		w.unsealed(errorOf(a.Send(w.ctx, http.MethodPost, o.Finalize, finalize)))
		began := time.Now()
		if w.unsealed(errorOf(a.Send(w.ctx, http.MethodPost, o.Finalize, finalize))); time.Since(began) > holdPoll+overtime {
			w.t.Errorf("its repeat went round again, for %v", time.Since(began))
		}
	})
}

// A relayingWorker has had a call since a moment, and vouches for none.
type relayingWorker time.Time

func (relayingWorker) Vouches([]byte) bool { return false }
func (r relayingWorker) Began() time.Time  { return time.Time(r) }

func TestDehydratedOutwaitsADoorThatCatchesUpBehindAWorker(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.ctx = WithRelay(w.ctx, relayingWorker(time.Now()))
		w.ok(w.dehydratedFinalizesAtADoorThatCatchesUp())
	})
}

// A balancer sends the call to another worker every 26 s.
func TestDehydratedOutwaitsItsBalancer(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		signed := must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(newKey(), "a.test"))))
		w.catchUpFor(70*time.Second + time.Millisecond)
		for relayed := WithRelay(w.ctx, relayingWorker(time.Now())); ; {
			try, hangUp := context.WithCancel(relayed)
			timer := time.AfterFunc(26*time.Second, hangUp)
			got := w.serveAs(try, "dehydrated/0.7.0", o.Finalize, signed, 0)
			if hangUp(); timer.Stop() {
				if got != http.StatusOK {
					t.Errorf("it got %d", got)
				}
				return
			}
		}
	})
}
