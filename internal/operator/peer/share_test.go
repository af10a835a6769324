package peer

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

// What a peer sends is checked on the goroutine that read it. So however many messages and
// connections it makes, it keeps at most one core busy on each stream.
func TestAPeerGetsOneCore(t *testing.T) {
	t.Parallel()
	p, keys := policytest.New(policy.Policy{}, 4)
	ln := listen(t, "127.0.0.1:0")
	var busy atomic.Int32
	began, release := make(chan struct{}, 100), make(chan struct{})
	defer close(release)
	receiver := newNode(t, p, keys[1], 2, "127.0.0.1:0")
	receiver.ReceiveACME = func(int, []byte) {
		busy.Add(1)
		began <- struct{}{}
		<-release
	}
	receiver.run(ln)

	sender := newNode(t, p, keys[0], 1, ln.Addr().String())
	var last net.Conn
	for range 20 {
		conn, _, err := sender.dialStream(t.Context(), sender.link(2), ACME)
		must(t, err)
		defer hangUp(conn)
		must(t, errors.Join(writeUint(conn, uint32(beat)), writeMessage(conn, []byte("one")), writeMessage(conn, []byte("two"))))
		if last == nil {
			<-began
		} else {
			_, _ = io.Copy(io.Discard, last) // returns once this connection has taken its place
		}
		last = conn
	}
	if calls := busy.Load(); calls != 1 {
		t.Errorf("%d of one peer's messages are being worked on", calls)
	}
}
