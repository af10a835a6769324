package acme

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/request"
)

// signedLate returns an order that is polled at its door while it is short, and only the first operators have its
// revocation. It calls meanwhile once all have that. The last signature then comes.
func (w *world) signedLate(a *acmeclient.Account, first int, meanwhile func(*acmeclient.Order)) *acmeclient.Order {
	o := w.finalized(a, "a.test")
	w.nextBatch()
	signed := w.statusOf(o.Request)
	short := api.Status{State: api.Included, Entries: signed.Entries, MissingSigners: operators(7)}
	barred := short
	signed.Bar, barred.Bar = request.AlreadyRevoked, request.AlreadyRevoked
	w.locked(func() { w.statuses[o.Request] = &short })
	for n := 1; n <= first; n++ {
		w.ownStatuses.Store(n, &barred)
	}
	must(w.pollAt(1, a, o))
	w.locked(func() { w.statuses[o.Request] = &barred })
	w.ownStatuses.Clear()
	meanwhile(o)
	w.locked(func() { w.statuses[o.Request] = signed })
	return o
}

func (w *world) wantEverywhere(want string, a *acmeclient.Account, o *acmeclient.Order) {
	for n := range w.policy.Members().All() {
		if status := must(w.pollAt(n, a, o)); status != want {
			w.t.Errorf("it is %s at operator %d", status, n)
		}
	}
}

func TestADoorThatHasARevocationFirstDoesNotCallItsOrderValid(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.wantEverywhere(statusInvalid, a, w.signedLate(a, 1, func(o *acmeclient.Order) { must(w.pollAt(2, a, o)) }))
	})
}

func TestAnOrderThatJustFiveFoundRevokedStaysInvalidWhenTwoLoseTheirDisks(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.signedLate(a, 5, func(*acmeclient.Order) {})
		for n := 1; n < 7; n += 2 {
			w.restartFrom(n, t.TempDir())
			w.restartFrom(n+1, t.TempDir())
			w.wantEverywhere(statusInvalid, a, o)
		}
	})
}

func TestAnOrderThatTooFewFoundRevokedEndsAsValid(t *testing.T) {
	for _, barred := range []int{3, 4} {
		t.Run(fmt.Sprint(barred), func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a := w.owner()
				w.wantEverywhere(statusValid, a, w.signedLate(a, barred, func(*acmeclient.Order) {}))
			})
		})
	}
}

func TestAFailedOrderIsNotValidWhileTwoThatKnowAreDownAndOneHasLostItsDisk(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.signedLate(a, 5, func(*acmeclient.Order) {})
		w.restartFrom(1, t.TempDir())
		time.Sleep(time.Minute)
		w.stop(2)
		w.stop(3)
		if status, _ := w.pollAt(1, a, o); status == statusValid {
			t.Error("it is valid")
		}
		w.start(2)
		w.start(3)
		time.Sleep(pollAgain)
		w.wantEverywhere(statusInvalid, a, o)
	})
}

// The four that have no trace of its failure are a majority.
func TestAFailedOrderStaysInvalidIfOneThatKnowsIsDownAndTwoHaveLostTheirDisks(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.signedLate(a, 5, func(*acmeclient.Order) {})
		w.restartFrom(1, t.TempDir())
		w.restartFrom(2, t.TempDir())
		time.Sleep(time.Minute)
		w.stop(3)
		if status, _ := w.pollAt(1, a, o); status == statusValid {
			t.Error("it is valid")
		}
		w.start(3)
		time.Sleep(pollAgain)
		w.wantEverywhere(statusInvalid, a, o)
	})
}

func TestKnownBugARevokedOrderTurnsValidOnceFiveDisksLackItsFailure(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.signedLate(a, 5, func(*acmeclient.Order) {})
		for n := 1; n <= 3; n++ {
			w.restartFrom(n, t.TempDir())
			time.Sleep(time.Minute)
		}
		var failure error
		if status := must(w.pollAt(1, a, o)); status != statusInvalid {
			failure = fmt.Errorf("it is %s", status)
		}
		knownbug.Shows(w.t, failure)
	})
}

// split returns a revoked order that operators 1 to 5 have found short. Those that are early get its last
// signature, and are for it, while 1 and 2 are down. The rest are against it, while 6 and 7 are down, as they still are.
func (w *world) split(a *acmeclient.Account, early ...int) *acmeclient.Order {
	o := w.signedLate(a, 2, func(o *acmeclient.Order) {
		w.stop(1)
		w.stop(2)
		barred := w.statusOf(o.Request)
		short := *barred
		short.Bar = 0
		for n, status := range map[int]*api.Status{4: barred, 5: barred, 6: &short, 7: &short} {
			w.ownStatuses.Store(n, status)
		}
		must(w.pollAt(3, a, o))
	})
	for _, n := range early {
		w.ownStatuses.Delete(n)
	}
	must(w.pollAt(3, a, o))
	w.ownStatuses.Clear()
	w.start(1)
	w.start(2)
	w.stop(6)
	w.stop(7)
	return o
}

func TestARevokedOrderEndsWithTwoDownIfFourAgree(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		if status := must(w.pollAt(4, a, w.split(a, 3))); status != statusInvalid {
			w.t.Errorf("five are up, and it is %s", status)
		}
	})
}

func TestARevokedOrderEndsWithAllUpHoweverTheySplit(t *testing.T) {
	for _, c := range []struct {
		early []int
		want  string
	}{{[]int{3, 4, 6}, statusInvalid}, {[]int{3, 4, 6, 7}, statusValid}} {
		t.Run(c.want, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a := w.owner()
				o := w.split(a, c.early...)
				must(w.pollAt(5, a, o))
				w.start(6)
				w.start(7)
				time.Sleep(pollAgain)
				w.wantEverywhere(c.want, a, o)
			})
		})
	}
}

func TestKnownBugARevokedOrderThatSplitsThreeToTwoWaitsForTheRest(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		var failure error
		if must(w.pollAt(5, a, w.split(a, 3, 4))) == statusProcessing {
			failure = errors.New("five are up, and it is processing")
		}
		knownbug.Shows(w.t, failure)
	})
}

func TestABackupRevivesNoAuthorizationWhileTwoThatRememberAreDown(t *testing.T) {
	for _, name := range []string{"ready", "finalized"} {
		t.Run(name, func(t *testing.T) {
			inInstantWorld(t, func(w *world) {
				a, backup := w.owner(), t.TempDir()
				o := w.ready(a, "a.test")
				url, want := o.URL, statusInvalid
				if name == "finalized" {
					w.ok(a.Finalize(w.ctx, o, newKey()))
					url, want = o.Authorizations[0], statusDeactivated
				}
				w.stop(1)
				w.ok(os.CopyFS(backup, os.DirFS(w.dirs[1])))
				w.start(1)
				w.stop(6)
				w.stop(7)
				must(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
				w.start(6)
				w.start(7)
				w.restartFrom(1, backup)
				w.stop(4)
				w.stop(5)
				w.refused(errorOf(a.Post(w.ctx, url, nil, nil)), 503, typeServerInternal, "cannot tell")
				w.start(4)
				time.Sleep(pollAgain)
				var shown struct{ Status string }
				if must(a.Post(w.ctx, url, nil, &shown)); shown.Status != want {
					t.Errorf("it is %s", shown.Status)
				}
				w.restartFrom(1, w.dirs[1])
				w.stop(4)
				must(a.Post(w.ctx, url, nil, nil)) // It knows now, and needs no third.
			})
		})
	}
}

// Nobody lies, and no disk is lost. Operators 6 and 7 are only behind.
func TestTwoThatAreBehindGiveARevokedOrderNoSecondEnd(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		signed := w.statusOf(o.Request)
		short := api.Status{State: api.Included, Entries: signed.Entries, MissingSigners: operators(5)}
		barred := short
		signed.Bar, barred.Bar = request.AlreadyRevoked, request.AlreadyRevoked
		have := func(s *api.Status, numbers ...int) {
			for _, n := range numbers {
				w.ownStatuses.Store(n, s)
			}
		}
		have(&barred, 1, 2)
		have(&short, 3, 4, 5, 6, 7)
		must(w.pollAt(1, a, o))
		have(signed, 1, 2, 3, 4, 5)
		first := must(w.pollAt(1, a, o))
		have(&barred, 6, 7)
		second := must(w.pollAt(3, a, o))
		have(signed, 6, 7)
		time.Sleep(pollAgain)
		if last := must(w.pollAt(4, a, o)); first == statusValid && (second == statusInvalid || last == statusInvalid) {
			t.Errorf("it is %s at 1, %s at 3, %s at 4, and %s at 1 again", first, second, last, must(w.pollAt(1, a, o)))
		}
	})
}

func TestASecondPollRevivesNoAuthorization(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, backup := w.owner(), t.TempDir()
		o := w.ready(a, "a.test")
		w.stop(1)
		w.ok(os.CopyFS(backup, os.DirFS(w.dirs[1])))
		w.start(1)
		w.stop(6)
		w.stop(7)
		must(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		w.start(6)
		w.start(7)
		w.restartFrom(1, backup)
		w.stop(4)
		w.stop(5)
		var polls sync.WaitGroup
		for range 2 {
			polls.Go(func() {
				var shown struct{ Status string }
				_, err := a.Post(w.ctx, o.URL, nil, &shown)
				if err == nil && shown.Status != statusInvalid {
					t.Errorf("a poll says %s", shown.Status)
				}
			})
			time.Sleep(2 * time.Second)
		}
		polls.Wait()
		w.start(4)
		w.start(5)
		time.Sleep(pollAgain)
		var shown struct{ Status string }
		if must(a.Post(w.ctx, o.URL, nil, &shown)); shown.Status != statusInvalid {
			t.Errorf("it is %s", shown.Status)
		}
	})
}
