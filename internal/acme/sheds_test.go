package acme

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// A door that sheds gets no more clients from the name, so no later call would clear the signal.
func TestADoorStopsSheddingWhenNobodyWaits(t *testing.T) {
	for last := lookEvery / 2; last < 2*time.Second; last += lookEvery {
		synctest.Test(t, func(t *testing.T) {
			d := &modelDoor{forecast: newForecast(1, func() bool { return true }), room: serve.Tight}
			for i := range leastUnderWay {
				d.begin("slow" + strconv.Itoa(i))
			}
			d.owners.Go(func() { d.apply() })
			time.Sleep(last)
			for range sparePerCore + 1 { // One of them must wait for the next look.
				d.apply()
			}
			if time.Sleep(time.Hour); d.sheds.Load() {
				t.Errorf("it still sheds an hour after calls that came %v after the first", last)
			}
		})
	}
}

// Any other address takes a place from that one, and has the next turn.
func TestOneAddressCannotMakeADoorShed(t *testing.T) {
	atModelDoor(t, 40, func(d *modelDoor) {
		shed := 0
		for i := range 2000 {
			time.Sleep(time.Second / 200)
			d.owners.Go(func() {
				key := strconv.Itoa(i)
				d.call(applicant{Owner: line.Owner{Source: "stranger", Account: key}, rank: newcomers, key: key, room: []serve.Room{serve.Ample, serve.Tight}[min(i/500, 1)]})
			})
			if i%200 == 0 {
				d.owners.Go(func() {
					owner := "owner" + strconv.Itoa(i)
					if d.call(applicant{Owner: line.Owner{Source: owner}, rank: returning, key: owner, room: []serve.Room{serve.Ample, serve.Tight}[min(i/500, 1)]}) != nil {
						t.Error("an owner was refused")
					}
				})
			}
			if d.sheds.Load() {
				shed++
			}
		}
		if shed > 0 {
			t.Errorf("it shed during %d of 2,000 calls", shed)
		}
	})
}

func TestARefusedRegistrationTakesNoRoomFromOrders(t *testing.T) {
	inWorld(t, Config{Limits: Limits{NewAccounts: 1}}, func(w *world) {
		for range 10 {
			_, _ = w.newcomer()
		}
		f := w.operator(1).server.forecast
		f.mu.Lock()
		defer f.mu.Unlock()
		if len(f.underWay) != 1 {
			t.Errorf("one account was made, and %d count as under way", len(f.underWay))
		}
	})
}

// While the name's port is open, each client has a reason, and one with an order under way can fetch a nonce.
func TestADoorShedsOnlyAFloodThatItCannotAffordToRefuse(t *testing.T) {
	const rate = 40
	for times, floods := range map[float64]bool{1.5: false, 2.5: false, 4: true, 10: true} {
		atModelDoor(t, rate, func(d *modelDoor) {
			d.offer(rate*9/10, 30)
			d.owners.Go(func() { d.offer(int(times*rate), 120) })
			var refused, shed bool
			for range 120 {
				time.Sleep(time.Second)
				refused, shed = refused || d.refuses.Load(), shed || d.sheds.Load()
			}
			if !refused || shed != floods {
				t.Errorf("at %v times its rate it refused: %t; shed: %t", times, refused, shed)
			}
		})
	}
}

// A flood's handshakes can leave so little CPU that few of its calls reach the queue.
func TestADoorSeesTheCallsThatWaitForItsCPU(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		s := w.operator(1).server
		w.slowDown(time.Minute)
		ctx, cancel := context.WithCancel(w.ctx)
		var calls sync.WaitGroup
		defer calls.Wait()
		defer cancel()
		s.forecast.spareStep = 0
		for i := range leastUnderWay {
			s.forecast.begin(strconv.Itoa(i))
		}
		calls.Go(func() { s.forecast.admit(ctx, &applicant{rank: newcomers, room: serve.Ample}) })
		for _, addresses := range []int{1, 1000} {
			for i := range 1000 {
				calls.Go(func() { s.rounds.enter(ctx, strconv.Itoa(i%addresses), starting, false) })
			}
			if time.Sleep(time.Second); s.Sheds() != (addresses > 1) {
				t.Errorf("with the calls of %d addresses, it sheds: %t", addresses, s.Sheds())
			}
		}
	})
}

func TestAnOverloadedDoorRefusesAClientsFirstCall(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		known := dns.client(w.ctx)
		var crowd sync.WaitGroup
		defer crowd.Wait()
		f := w.operator(1).server.forecast
		f.spareStep = 0
		for i := range leastUnderWay {
			f.begin(strconv.Itoa(i))
		}
		for i := range 100 {
			crowd.Go(func() {
				ctx, cancel := context.WithTimeout(w.ctx, 50*time.Second)
				defer cancel()
				f.admit(ctx, &applicant{Owner: line.Owner{Source: strconv.Itoa(i)}, rank: newcomers, room: serve.Ample})
			})
		}
		time.Sleep(time.Second)
		dns.client(w.ctx) // A young queue refuses nobody.
		time.Sleep(30 * time.Second)
		get := func(method, url string) error { return errorOf(known.Send(w.ctx, method, url, nil)) }
		w.refused(get(http.MethodGet, sharedName+PathConsortium), 503, typeServerInternal, "more orders than it can finish", doorURL(1)+PathDirectory)
		w.ok(get(http.MethodHead, known.Directory.NewNonce))
		w.ok(get(http.MethodGet, doorURL(1)+PathDirectory))
		w.withRoom.Store(uint64(operators(2, 3, 4)))
		w.ok(get(http.MethodGet, sharedName+PathConsortium))
	})
}
