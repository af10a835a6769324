package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

// patience only bounds a test that is already failing.
const patience = 30 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listen(t testing.TB, address string) net.Listener {
	ln, err := net.Listen("tcp", address)
	must(t, err)
	t.Cleanup(func() { _ = ln.Close() })
	return ln
}

// A node is a network whose handler passes all it gets to a channel.
type node struct {
	*Network
	t      testing.TB
	events chan event
	ended  <-chan struct{}
	stop   func()
}

type event struct {
	from int
	msg  []byte // nil for Disconnected
}

func (n *node) Disconnected(peer int) { n.Receive(peer, nil) }

func (n *node) Receive(from int, msg []byte) {
	select {
	case n.events <- event{from, msg}:
	case <-n.ended:
	}
}

// newNode returns operator self, for which every peer is at the address to.
func newNode(t testing.TB, p *policy.Policy, k *keys.Keys, self int, to string) *node {
	addresses := map[int]string{}
	for number := range p.Members().All() {
		addresses[number] = to
	}
	network, err := New(p, self, k.Peer, addresses, slog.New(slog.DiscardHandler))
	must(t, err)
	return &node{Network: network, t: t, events: make(chan event)}
}

// run serves ln, with an rpc handler that names its caller and echoes.
func (n *node) run(ln net.Listener) *node {
	ctx, cancel := context.WithCancel(n.t.Context())
	done := make(chan error)
	n.ended = ctx.Done()
	go func() {
		done <- n.Run(ctx, ln, n, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, From(r), r.URL.Path)
		}))
	}()
	n.stop = sync.OnceFunc(func() {
		cancel()
		must(n.t, <-done)
	})
	n.t.Cleanup(n.stop)
	return n
}

// next returns the next event that is not left over from reach.
func (n *node) next() event {
	n.t.Helper()
	for {
		select {
		case e := <-n.events:
			if !bytes.HasPrefix(e.msg, []byte("hello")) {
				return e
			}
		case <-time.After(patience):
			n.t.Fatal("nothing arrived")
		}
	}
}

// reach sends to operator 2 until a message of the class arrives.
func reach(a, b *node, c Class) {
	a.t.Helper()
	hello, timeout := []byte(fmt.Sprint("hello", c, time.Now())), time.After(patience)
	for tick := time.Tick(10 * time.Millisecond); ; {
		select {
		case <-tick:
			a.Send(2, c, hello)
		case e := <-b.events:
			if bytes.Equal(e.msg, hello) {
				return
			}
		case <-timeout:
			a.t.Fatal("no connection")
		}
	}
}

// A pair is operators 1 and 2. The first is connected to the second by a wire.
type pair struct {
	policy *policy.Policy
	keys   []*keys.Keys
	a, b   *node
	wire   *wire
	ln     net.Listener // b's
}

func newPair(t testing.TB, delay time.Duration) *pair {
	x := &pair{ln: listen(t, "127.0.0.1:0")}
	x.policy, x.keys = policytest.New(policy.Policy{}, 4)
	x.wire = newWire(t, x.ln.Addr().String(), delay)
	x.b = x.start(t, 2, x.ln)
	x.a = x.start(t, 1, listen(t, "127.0.0.1:0"))
	reach(x.a, x.b, Control)
	reach(x.a, x.b, Bulk)
	return x
}

// start runs an operator that finds only operator 2.
func (x *pair) start(t testing.TB, self int, ln net.Listener) *node {
	n := newNode(t, x.policy, x.keys[self-1], self, "127.0.0.1:0")
	if self != 2 {
		n.link(2).addresses = []string{x.wire.Addr().String()}
	}
	return n.run(ln)
}

func (x *pair) wantMessage(want []byte) {
	x.b.t.Helper()
	if e := x.b.next(); e.from != 1 || (e.msg == nil) != (want == nil) || !bytes.Equal(e.msg, want) {
		x.b.t.Fatalf("got %.20q (%d bytes) from %d, want %.20q", e.msg, len(e.msg), e.from, want)
	}
}

func (x *pair) call(url string) (string, error) {
	resp, err := x.a.Client(2).Get(url)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}

func TestMessagesArriveInOrder(t *testing.T) {
	t.Parallel()
	x := newPair(t, 0)
	sizes := []int{0, 1, bufferSize, Bulk.MaxMessage(), 3}
	for _, size := range sizes {
		x.a.Send(2, Bulk, bytes.Repeat([]byte{byte(size)}, size))
		x.a.SendLazy(2, func() []byte { return nil })
		x.a.SendLazy(2, func() []byte { return fmt.Append(nil, size) })
	}
	x.a.Send(2, Bulk, make([]byte, Bulk.MaxMessage()+1))
	x.a.Send(2, Bulk, []byte("end"))
	for _, size := range sizes {
		x.wantMessage(bytes.Repeat([]byte{byte(size)}, size))
		x.wantMessage(fmt.Append(nil, size))
	}
	x.wantMessage([]byte("end"))
}

func TestControlOvertakesBulk(t *testing.T) {
	t.Parallel()
	x := newPair(t, 0)
	release := make(chan struct{})
	x.a.SendLazy(2, func() []byte { <-release; return []byte("parcel") })
	x.a.Send(2, Control, []byte("vote"))
	x.wantMessage([]byte("vote"))
	close(release)
	x.wantMessage([]byte("parcel"))
}

func TestIdleAndBlockedStreamsStayUp(t *testing.T) {
	t.Parallel()
	x := newPair(t, 0)
	x.a.Send(2, Bulk, []byte("held up in Receive"))
	x.a.Send(2, Bulk, []byte("behind it"))
	time.Sleep(deadAfter + 2*heartbeat)
	x.wantMessage([]byte("held up in Receive"))
	x.wantMessage([]byte("behind it"))
	x.a.Send(2, Control, []byte("no Disconnected came first"))
	x.wantMessage([]byte("no Disconnected came first"))
}

func TestRestart(t *testing.T) {
	t.Parallel()
	x := newPair(t, 0)
	x.a.stop()
	x.wantMessage(nil)
	x.a = x.start(t, 1, listen(t, "127.0.0.1:0"))
	reach(x.a, x.b, Control)

	x.b.stop()
	x.b = x.start(t, 2, listen(t, x.ln.Addr().String()))
	reach(x.a, x.b, Control)
	reach(x.a, x.b, Bulk)
}

func TestPartition(t *testing.T) {
	t.Parallel()
	x := newPair(t, 0)
	_, err := x.call("https://peer/before")
	must(t, err)
	x.wire.setCut(true)
	if _, err := x.call("https://peer/during"); err == nil {
		t.Error("a call crossed the partition")
	}
	x.wantMessage(nil)
	x.wire.setCut(false)
	reach(x.a, x.b, Control)
	_, err = x.call("https://peer/after")
	must(t, err)
}

func TestConcurrentCalls(t *testing.T) {
	t.Parallel()
	x := newPair(t, 5*time.Millisecond)
	var wg sync.WaitGroup
	for i := range 5 * maxCalls {
		wg.Go(func() {
			if got, err := x.call(fmt.Sprintf("https://host%d/%d", i, i)); err != nil || got != fmt.Sprint("1/", i) {
				t.Errorf("call %d: %q, %v", i, got, err)
			}
		})
	}
	wg.Wait()
}

func TestProbeDisturbsNothing(t *testing.T) {
	t.Parallel()
	x := newPair(t, 10*time.Millisecond)
	r, err := newNode(t, x.policy, x.keys[0], 1, x.wire.Addr().String()).Probe(t.Context(), 2)
	must(t, err)
	if r.RoundTrip <= 0 || r.ClockOffset.Abs() > r.RoundTrip {
		t.Errorf("with one clock: %+v", r)
	}
	x.a.Send(2, Control, []byte("same stream"))
	x.wantMessage([]byte("same stream"))
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	x := newPair(t, 0)
	address := x.ln.Addr().String()

	other, _ := policytest.New(policy.Policy{WindowLength: 100}, 4)
	_, err := newNode(t, other, x.keys[0], 1, address).Probe(t.Context(), 2)
	if e, ok := errors.AsType[*PolicyError](err); !ok || e.Theirs != x.policy.Hash() || !strings.Contains(err.Error(), "different policy") {
		t.Errorf("on another policy: %v", err)
	}
	if _, err := newNode(t, x.policy, x.keys[0], 1, address).Probe(t.Context(), 3); !errors.Is(err, ErrWrongKey) {
		t.Errorf("at another operator's address: %v", err)
	}
	// These accept operator 2, so it is operator 2 that refuses them.
	for name, claim := range map[string]struct {
		*policy.Policy
		*keys.Keys
	}{"stranger": {x.policy, keys.Generate()}, "other policy": {other, x.keys[0]}, "itself": {x.policy, x.keys[1]}} {
		n := newNode(t, x.policy, x.keys[0], 1, address)
		n.roster.Load().certificate, err = newCertificate(claim.Policy, claim.Peer)
		must(t, err)
		if _, err := n.Probe(t.Context(), 2); err == nil {
			t.Errorf("%s was let in", name)
		}
	}
	if _, err := New(x.policy, 1, x.keys[1].Peer, nil, nil); err == nil {
		t.Error("New took another operator's key")
	}
}

func TestNewestConnectionWinsAndIsBounded(t *testing.T) {
	t.Parallel()
	x := newPair(t, 0)
	x.a.stop()
	x.wantMessage(nil)
	open := func(msg string) net.Conn {
		conn, _, err := x.a.dialStream(t.Context(), x.a.link(2), Control)
		must(t, err)
		must(t, errors.Join(writeUint(conn, uint32(beat)), writeMessage(conn, []byte(msg))))
		t.Cleanup(func() { hangUp(conn) })
		return conn
	}
	first := open("first")
	x.wantMessage([]byte("first"))
	second := open("second")
	x.wantMessage(nil)
	x.wantMessage([]byte("second"))
	_, _ = io.Copy(io.Discard, first) // returns only once it has been closed

	must(t, writeUint(second, uint32(Control.MaxMessage()+1)))
	x.wantMessage(nil)
}

func TestSilentStrangersKeepNoPeerOut(t *testing.T) {
	x := newPair(t, 0)
	for range files.OfProcess().ForHandshakes() + 10 {
		conn, err := net.Dial("tcp", x.ln.Addr().String())
		must(t, err)
		defer conn.Close()
	}
	_, err := x.a.Probe(t.Context(), 2)
	must(t, err)
	x.a.Send(2, Control, []byte("same stream"))
	x.wantMessage([]byte("same stream"))
}

func TestQueueIsBounded(t *testing.T) {
	it := item{msg: make([]byte, 1000)}
	q := newOutbox(3 * it.cost())
	for _, empty := range []func(){q.clear, func() { q.pop(); q.pop(); q.pop() }, func() {}} {
		for range 5 {
			q.push(it)
		}
		if kept, dropped := len(q.items), q.overflow(); kept != 3 || dropped != 2 {
			t.Errorf("kept %d and dropped %d of 5", kept, dropped)
		}
		empty()
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte("\xff\xff\xff\xff\x00\x00\x00\x02hi"))
	f.Add([]byte("\xff\xff\xff\xfe"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		msg, err := readMessage(bytes.NewReader(stream), Control.MaxMessage())
		if len(msg) > Control.MaxMessage() {
			t.Fatalf("allocated %d bytes", len(msg))
		}
		var frame bytes.Buffer
		if must(t, writeMessage(&frame, msg)); err == nil && !bytes.Contains(stream, frame.Bytes()) {
			t.Errorf("read %x from %x", msg, stream)
		}
	})
}

func BenchmarkBulk(b *testing.B) {
	x, parcel := newPair(b, 0), make([]byte, 256<<10)
	b.SetBytes(int64(64 * len(parcel)))
	for b.Loop() {
		for range 64 {
			x.a.Send(2, Bulk, parcel)
		}
		for range 64 {
			x.b.next()
		}
	}
}

// The time is from the end of a partition to the first message, at a round
// trip of 300 ms.
func BenchmarkReconnect(b *testing.B) {
	x := newPair(b, 150*time.Millisecond)
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		x.wire.setCut(true)
		x.wantMessage(nil)
		time.Sleep(time.Second + time.Duration(i)*redialAfterSilence/5)
		x.wire.setCut(false)
		b.StartTimer()
		reach(x.a, x.b, Control)
	}
}

// A link that an open connection would outlast must also let a restarted operator back in.
func TestAConnectionIsMadeOverASlowLink(t *testing.T) {
	t.Parallel()
	x := newPair(t, deadAfter*3/10)
	reach(x.a, x.b, Bulk)
}
