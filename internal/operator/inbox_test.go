package operator

import (
	"testing"
	"testing/synctest"

	"github.com/lantern-trust/lantern/internal/operator/peer"
)

func TestOnePeerQueuesOnlySoManyBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &session{ctx: t.Context(), bulk: make(chan func(), queueLength)}
		flood := func(from int) {
			for range queueLength {
				s.postMessage(stream{from, peer.Bulk}, peer.MaxMessage, func() {})
			}
		}
		expect := func(when string, want int) {
			if synctest.Wait(); len(s.bulk) != want {
				t.Errorf("%s, %d of the largest messages wait, want %d", when, len(s.bulk), want)
			}
		}
		go flood(7)
		expect("with one peer", 2)
		(<-s.bulk)()
		expect("once the loop has taken one", 2)
		go flood(2)
		expect("with two peers", 4)
	})
}
