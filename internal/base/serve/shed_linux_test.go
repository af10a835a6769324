package serve

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// isDropping reports whether a socket ignores new clients just now.
func (s *sharedSocket) isDropping() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.drops
}

// makeLasting has a valve that sheds take that to have lasted.
func (v *valve) makeLasting() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.began = time.Now().Add(-lasting)
}

func TestABusyServerLeavesTheSharedNamesClientsToTheKernel(t *testing.T) {
	t.Parallel()
	var busy atomic.Bool
	busy.Store(true)
	f := start(t, Server{Shared: func() Shared { return Shared{Busy: busy.Load()} }, SharedAddresses: []string{"127.0.0.78:0"}, Memory: 64 << 20}, sayOK)
	socket := f.shared[0].Listener.(*sharedSocket)
	await(t, "it sheds", socket.isDropping)
	if _, err := net.DialTimeout("tcp", socket.Addr().String(), time.Second/2); !os.IsTimeout(err) {
		t.Errorf("a new client got %v", err)
	}
	if got := answer(f.send(t, get)); got != "ok" {
		t.Errorf("its own address gave %q", got)
	}
	time.AfterFunc(time.Second/2, func() { busy.Store(false) })
	c, err := net.Dial("tcp", socket.Addr().String())
	must(t, err)
	defer c.Close()
	_, _ = io.WriteString(c, getShared) // The answer shows whether it arrived.
	if got := answer(c); got != "ok" {
		t.Errorf("a client that waited got %q", got)
	}
}

// TCP_DEFER_ACCEPT keeps the crowd half open until it calls, as distance does.
func TestAServerThatShedsResetsNobodyAsItCloses(t *testing.T) {
	t.Parallel()
	var busy atomic.Bool
	f := start(t, Server{Shared: func() Shared { return Shared{Busy: busy.Load()} }, SharedAddresses: []string{"127.0.0.80:0"}, Memory: 64 << 20}, sayOK)
	socket := f.shared[0].Listener.(*sharedSocket)
	control(socket.open, func(fd int) { must(t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 30)) })
	crowd := make([]net.Conn, 100)
	for i := range crowd {
		c, err := net.Dial("tcp", socket.Addr().String())
		must(t, err)
		defer c.Close()
		crowd[i] = c
	}
	busy.Store(true)
	time.Sleep(3 * followPause)
	for _, c := range crowd {
		_, _ = io.WriteString(c, getShared) // The answer shows whether it arrived.
	}
	time.Sleep(3500 * time.Millisecond) // A packet that was dropped is now repeated only after seconds.
	socket.valve.makeLasting()
	for i, c := range crowd {
		if got := answer(c); got != "ok" {
			t.Fatalf("client %d got %q", i, got)
		}
	}
}

func TestAValveOpensAtTwiceItsPaceUntilNobodyWaits(t *testing.T) {
	var v valve
	now, least := time.Now(), leastPace*pace.Cores()
	// offer returns how many are taken of so many in each look.
	offer := func(each int, d time.Duration, busy bool) (taken int) {
		for end := now.Add(d); now.Before(end); now = now.Add(followPause) {
			state, _ := v.look(now, busy)
			open := state == portOpen
			for i := 0; i < each && open; i++ {
				open, taken = v.take(), taken+1
			}
		}
		return taken
	}
	if got := offer(10, time.Minute, false); got != 6000 {
		t.Errorf("at rest it took %d of 6,000", got)
	}
	if got := offer(1000, time.Second, true); got > 0 {
		t.Errorf("while busy it took %d", got)
	}
	if got := offer(1000, time.Second, false); got < 150 || got > 250+2*least {
		t.Errorf("with room again it took %d in a second", got)
	}
	if offer(1000, shedding, false); !v.limited {
		t.Error("it has let a crowd in")
	}
	if offer(10, shedding+time.Second, false); v.limited {
		t.Error("it is still limited after the crowd")
	}
}

// Clients that were dropped together repeat their SYNs together, and the gaps soon exceed their patience.
func TestAValveWithRoomAgainTakesTheClientsThatComeBackTogether(t *testing.T) {
	var v valve
	now := time.Now()
	v.look(now, true)
	for range 5 * time.Second / followPause {
		now = now.Add(followPause)
		v.look(now, false)
	}
	taken := 1
	for v.take() {
		taken++
	}
	if due := 4 * leastPace * pace.Cores(); taken < due {
		t.Errorf("after five quiet seconds it took %d, where %d are due", taken, due)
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
	await(t, "it sheds", socket.isDropping)
	if refuses() {
		t.Error("it refuses at once")
	}
	socket.valve.makeLasting()
	await(t, "it refuses", refuses)
	unsure.Store(true)
	await(t, "it listens while it is cut off", func() bool { return os.IsTimeout(dial()) })
	if time.Sleep(2 * lastHandshakes); refuses() {
		t.Error("it has closed while it is cut off")
	}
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
		for state, _ := v.look(now, true); state != portClosed && now.Sub(began) < 2*lasting; state, _ = v.look(now, true) {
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

// A provider with many orders under way may need another connection to the name, for a nonce. A closed port cannot tell it from a new client.
func TestKnownBugAFloodShutsOutAClientThatIsBeingServed(t *testing.T) {
	t.Parallel()
	var busy atomic.Bool
	f := start(t, Server{Shared: func() Shared { return Shared{Busy: busy.Load()} }, SharedAddresses: []string{"127.0.0.81:0"}, Memory: 64 << 20}, sayOK)
	socket := f.shared[0].Listener.(*sharedSocket)
	first, err := net.Dial("tcp", socket.Addr().String())
	must(t, err)
	defer first.Close()
	busy.Store(true)
	await(t, "it sheds", socket.isDropping)
	socket.valve.makeLasting()
	_, _ = io.WriteString(first, getShared) // The answer shows whether it arrived.
	if got := answer(first); got != "ok" {
		t.Errorf("its first connection got %q", got)
	}
	second, err := net.DialTimeout("tcp", socket.Addr().String(), 5*time.Second)
	if err == nil {
		second.Close()
	}
	knownbug.Shows(t, err)
}

// A flood fills the short queue, so the kernel answers with cookies and keeps no state. It then takes a handshake's last packet for a
// stranger's. Only a privileged filter could drop SYNs alone. TCP_DEFER_ACCEPT holds that packet back, at either end.
func TestKnownBugAClientWithASYNCookieIsResetAsThePortCloses(t *testing.T) {
	t.Parallel()
	var failure error
	for try := 0; try < 3 && failure == nil; try++ { // A client holds its packet back for only a moment.
		failure = callWithACookie(t)
	}
	knownbug.Shows(t, failure)
}

func callWithACookie(t *testing.T) error {
	socket, err := listenShared("127.0.0.82:0")
	must(t, err)
	defer socket.Close()
	go func() {
		for c, err := socket.Accept(); err == nil; c, err = socket.Accept() {
			_, _ = io.WriteString(c, "ok") // The client shows whether it arrived.
			c.Close()
		}
	}()
	deferAccept := func(fd int) { must(t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 30)) }
	open := socket.open
	control(open, deferAccept)
	socket.tune(false, 1)
	dialer := net.Dialer{Timeout: time.Second, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { deferAccept(int(fd)) })
	}}
	var last net.Conn
	for range 4 {
		if last, err = dialer.Dial("tcp", socket.Addr().String()); err != nil {
			return err // This kernel gives no cookies.
		}
		defer last.Close()
	}
	socket.tune(true, anyBacklog)
	_, _ = io.WriteString(last, "call") // The read shows whether it arrived.
	socket.shut(open)
	must(t, last.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err = last.Read(make([]byte, 2))
	return err
}
