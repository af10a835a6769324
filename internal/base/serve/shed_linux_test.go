package serve

import (
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

func TestABusyServerLeavesTheSharedNamesClientsToTheKernel(t *testing.T) {
	t.Parallel()
	var busy atomic.Bool
	busy.Store(true)
	f := start(t, Server{Shared: func() Shared { return Shared{Busy: busy.Load()} }, SharedAddresses: []string{"127.0.0.78:0"}, Memory: 64 << 20}, sayOK)
	socket := f.shared[0].Listener.(*sharedSocket)
	await(t, "it sheds", func() bool { return !socket.valve.take() })
	time.Sleep(followPause)
	var waiting []net.Conn
	for {
		c, err := net.DialTimeout("tcp", socket.Addr().String(), time.Second/2)
		if err != nil {
			break
		}
		defer c.Close()
		if waiting = append(waiting, c); len(waiting) > 4*leastQueued {
			t.Fatal("the kernel drops none")
		}
	}
	if got := answer(f.send(t, get)); got != "ok" || len(waiting) < leastQueued {
		t.Errorf("%d wait, and its own address gave %q", len(waiting), got)
	}
	busy.Store(false)
	for _, c := range waiting {
		_, _ = io.WriteString(c, getShared) // The answer shows whether it arrived.
		if got := answer(c); got != "ok" {
			t.Errorf("a client that waited got %q", got)
		}
	}
}

func TestAValveOpensAtTwiceItsPaceUntilNobodyWaits(t *testing.T) {
	var v valve
	now, backlog := time.Now(), 0
	// offer returns how many are taken of so many in each look.
	offer := func(each int, d time.Duration, busy bool) (taken int) {
		for end := now.Add(d); now.Before(end); now = now.Add(followPause) {
			backlog = v.look(now, busy)
			for i := 0; i < each && v.take(); i++ {
				taken++
			}
		}
		return taken
	}
	if got := offer(10, time.Minute, false); got != 6000 || backlog != math.MaxInt32 {
		t.Errorf("at rest it took %d of 6,000, with a queue of %d", got, backlog)
	}
	if got := offer(1000, time.Second, true); got > 0 || backlog < 400 || backlog > 500 {
		t.Errorf("while busy it took %d, with a queue of %d", got, backlog)
	}
	if got := offer(1000, time.Second, false); got < 150 || got > 250+leastPace*pace.Cores()*2 {
		t.Errorf("with room again it took %d in a second", got)
	}
	if offer(1000, shedding, false); backlog == math.MaxInt32 {
		t.Error("it has let a crowd in")
	}
	if offer(10, shedding+time.Second, false); backlog != math.MaxInt32 {
		t.Errorf("after the crowd its queue is %d", backlog)
	}
}

func TestAServerThatHasLongBeenBusyRefusesConnections(t *testing.T) {
	t.Parallel()
	var busy, unsure atomic.Bool
	busy.Store(true)
	shared := func() Shared { return Shared{Busy: busy.Load(), Unsure: unsure.Load()} }
	f := start(t, Server{Shared: shared, SharedAddresses: []string{"127.0.0.79:0"}, Memory: 64 << 20}, sayOK)
	socket := f.shared[0].Listener.(*sharedSocket)
	dial := func() error {
		c, err := net.DialTimeout("tcp", socket.Addr().String(), time.Second/2)
		if err == nil {
			c.Close()
		}
		return err
	}
	refuses := func() bool { return errors.Is(dial(), syscall.ECONNREFUSED) }
	await(t, "it sheds", func() bool { return !socket.valve.take() })
	must(t, dial())
	socket.valve.mu.Lock()
	socket.valve.began = time.Now().Add(-lasting)
	socket.valve.mu.Unlock()
	await(t, "it refuses", refuses)
	unsure.Store(true)
	await(t, "it listens while it is cut off", func() bool { return dial() == nil })
	unsure.Store(false)
	await(t, "it refuses again", refuses)
	busy.Store(false)
	await(t, "it listens again", func() bool { return dial() == nil })
}

func TestEachBurstHasItsTimeBeforeAValveRefuses(t *testing.T) {
	var v valve
	now := time.Now()
	for range 2 {
		began := now
		for v.look(now, true) > 0 && now.Sub(began) < 2*lasting {
			now = now.Add(followPause)
		}
		if now.Sub(began) != lasting {
			t.Errorf("it refuses after %v", now.Sub(began))
		}
		now = now.Add(shedding)
	}
}

func TestABusyServerKeepsTheNamesConnectionsThatHaveNoReservedPlace(t *testing.T) {
	b := newBudget(1024*plainCost, false)
	posted := func(onShared bool) *conn {
		c := b.admit(dialed{from: netip.AddrFrom4([4]byte{10, 0, byte(b.open >> 8), byte(b.open)})})
		c.posts = true
		c.onShared.Store(onShared)
		return c
	}
	for posted(true).keep() {
	}
	b.shared = func() Shared { return Shared{Busy: true} }
	if name, own := posted(true).keep(), posted(false).keep(); !name || own {
		t.Errorf("the name's is kept: %t; the server's own: %t", name, own)
	}
}
