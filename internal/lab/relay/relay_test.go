package relay

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestPathAddsDelayAndSharesBandwidth(t *testing.T) {
	p := NewPath(Quality{Delay: 50 * time.Millisecond, BitsPerSecond: 8e6}, 1)
	now := time.Unix(1000, 0)
	for i := 1; i <= 3; i++ {
		left, arrives := p.send(now, 10_000)
		if want := time.Duration(i) * 10 * time.Millisecond; left.Sub(now) != want {
			t.Errorf("chunk %d left after %v, want %v", i, left.Sub(now), want)
		}
		if got := arrives.Sub(left); got != 50*time.Millisecond {
			t.Errorf("chunk %d flew for %v", i, got)
		}
	}
}

func TestLossCostsARoundTrip(t *testing.T) {
	p := NewPath(Quality{Delay: 50 * time.Millisecond, Loss: 0.1}, 1)
	now := time.Unix(1000, 0)
	flights := map[time.Duration]int{}
	for range 10_000 {
		_, arrives := p.send(now, 100)
		flights[arrives.Sub(now)]++
	}
	if never, once := flights[50*time.Millisecond], flights[150*time.Millisecond]; never < 8800 || never > 9200 || once < 750 || once > 1050 {
		t.Errorf("flight times %v, want about 9,000 of 50ms and 900 of 150ms", flights)
	}
}

// A starved listener fails once, as in a process that is out of file descriptors.
type starved struct {
	net.Listener
	failed bool
}

func (l *starved) Accept() (net.Conn, error) {
	if !l.failed {
		l.failed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

// dialEcho connects to an echo server through a new relay, whose first Accept fails.
func dialEcho(t *testing.T, q Quality) (*Relay, net.Conn) {
	r, dial := relayEcho(t, q)
	return r, dial()
}

// relayEcho starts that relay. Its echo server takes one connection.
func relayEcho(t *testing.T, q Quality) (r *Relay, dial func() *net.TCPConn) {
	listen := func() net.Listener {
		ln, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { ln.Close() })
		return ln
	}
	echo, front := listen(), listen()
	go func() {
		if conn, err := echo.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn) // The reader notices a failure.
		}
	}()
	r = New(echo.Addr().String(), NewPath(q, 1), NewPath(q, 2))
	go r.Serve(t.Context(), &starved{Listener: front})
	return r, func() *net.TCPConn {
		conn, err := net.DialTCP("tcp", nil, front.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

func TestBytesArriveWholeAndLate(t *testing.T) {
	start := time.Now()
	_, conn := dialEcho(t, Quality{Delay: 20 * time.Millisecond, Loss: 0.01})
	sent, got := make([]byte, 1<<20), make([]byte, 1<<20)
	rand.Read(sent)
	go func() { _, _ = conn.Write(sent) }()
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the echo differs from what was sent (error %v)", err)
	}
	if took := time.Since(start); took < 80*time.Millisecond {
		t.Errorf("a handshake and an echo took %v, less than two round trips", took)
	}
}

func TestCutIsSilentUntilEveryCutIsMended(t *testing.T) {
	r, conn := dialEcho(t, Quality{})
	first, second := r.Cut(), r.Cut()
	_, err := conn.Write([]byte("x"))
	first()
	if err := errors.Join(err, conn.SetReadDeadline(time.Now().Add(100*time.Millisecond))); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read through a cut: %v, want silence", err)
	}
	second()
	if err := conn.SetReadDeadline(time.Time{}); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatalf("read after mending: %v", err)
	}
}

func TestACutKeepsOnlyTheCallersThatStillWait(t *testing.T) {
	for _, size := range []int{100, 3 * chunkSize} {
		r, dial := relayEcho(t, Quality{})
		mend := r.Cut()
		patient, hasty := dial(), dial()
		sent, got := make([]byte, size), make([]byte, size)
		rand.Read(sent)
		_, first := patient.Write(sent)
		_, second := hasty.Write([]byte("hello"))
		limit := time.Now().Add(10 * time.Second)
		if err := errors.Join(first, second, hasty.CloseWrite(), hasty.SetDeadline(limit), patient.SetDeadline(limit)); err != nil {
			t.Fatal(err)
		}
		if _, err := hasty.Read(got); !errors.Is(err, io.EOF) {
			t.Fatalf("the relay kept the socket of a caller that gave up: %v", err)
		}
		mend()
		if _, err := io.ReadFull(patient, got); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("the echo differs from the %d bytes sent during the cut (error %v)", size, err)
		}
	}
}
