package peer

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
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

func TestAPeerWithAnotherProtocolIsNamedSo(t *testing.T) {
	p, keys := policytest.New(policy.Policy{}, 4)
	log := slog.New(slog.DiscardHandler)
	earlier, err := New(p, 2, keys[1].Peer, nil, log)
	logtest.Must(t, err)
	ln, err := tls.Listen("tcp", "127.0.0.1:0", earlier.tlsConfig(nil, "lantern/2 control", rpcProtocol))
	logtest.Must(t, err)
	defer ln.Close()
	go func() {
		if conn, err := ln.Accept(); err == nil {
			_ = conn.(*tls.Conn).Handshake() // which refuses
			conn.Close()
		}
	}()
	n, err := New(p, 1, keys[0].Peer, map[int]string{2: ln.Addr().String()}, log)
	logtest.Must(t, err)
	if _, err := n.Probe(t.Context(), 2); !errors.Is(err, ErrOtherProtocol) || !n.RunsOtherRelease(2) || n.RunsOtherRelease(3) {
		t.Errorf("got %v", err)
	}
}

// HTTP/2 has one ALPN name in every release.
func TestNoCallGoesBetweenTwoReleases(t *testing.T) {
	p, keys := policytest.New(policy.Policy{}, 4)
	first, second := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	current, earlier := newNode(t, p, keys[0], 1, second.Addr().String()), newNode(t, p, keys[1], 2, first.Addr().String())
	template := &x509.Certificate{Subject: pkix.Name{CommonName: p.Hash().String()}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, keys[1].Peer.Public(), keys[1].Peer)
	must(t, err)
	earlier.roster.Load().certificate.Certificate = [][]byte{der}
	current.run(first)
	earlier.run(second)
	if resp, err := current.Client(2).Get("https://peer/"); !errors.Is(err, ErrOtherProtocol) { //nolint:bodyclose // There is none.
		t.Errorf("a call to the earlier release gets %v, %v", resp, err)
	}
	if resp, err := earlier.Client(1).Get("https://peer/"); err == nil { //nolint:bodyclose // There is none.
		t.Errorf("a call from the earlier release gets %v", resp)
	}
}
