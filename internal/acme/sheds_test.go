package acme

import (
	"strconv"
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
