package peer

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

// A wire is a TCP proxy on loopback that delays traffic and can lose all of it.
type wire struct {
	net.Listener
	delay time.Duration // one way

	mu     sync.Mutex
	broken chan struct{} // closed by a cut, to silence the connections made before it
}

func newWire(t testing.TB, to string, delay time.Duration) *wire {
	w := &wire{Listener: listen(t, "127.0.0.1:0"), delay: delay, broken: make(chan struct{})}
	go func() {
		for {
			near, err := w.Accept()
			if err != nil {
				return
			}
			go w.join(t, near, to)
		}
	}()
	return w
}

func (w *wire) setCut(cut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if cut {
		close(w.broken)
	} else {
		w.broken = make(chan struct{})
	}
}

func (w *wire) join(t testing.TB, near net.Conn, to string) {
	defer near.Close()
	far, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer far.Close()
	w.mu.Lock()
	broken := w.broken
	w.mu.Unlock()
	go w.carry(near, far, broken)
	go w.carry(far, near, broken)
	<-t.Context().Done()
}

func (w *wire) carry(dst io.WriteCloser, src io.Reader, broken <-chan struct{}) {
	type packet struct {
		due  time.Time
		data []byte // nil for the end
	}
	packets := make(chan packet, 4096)
	go func() {
		defer close(packets)
		for {
			b := make([]byte, 32<<10)
			n, err := src.Read(b)
			if err != nil {
				packets <- packet{due: time.Now().Add(w.delay)}
				return
			}
			packets <- packet{time.Now().Add(w.delay), b[:n]}
		}
	}()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		select {
		case <-broken:
			continue
		default:
		}
		if _, err := dst.Write(p.data); err != nil || p.data == nil {
			_ = dst.Close()
		}
	}
}
