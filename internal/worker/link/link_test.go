package link

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A pipe is a stream whose other end is the test.
type pipe struct {
	in, out chan message
	closed  chan struct{}
}

func (p pipe) Send(m any) error {
	select {
	case p.out <- slices.Clone(*m.(*message)):
		return nil
	case <-p.closed:
		return io.EOF
	}
}

func (p pipe) Receive(into any) error {
	select {
	case m := <-p.in:
		return codec{}.Unmarshal(m, into)
	case <-p.closed:
		return io.EOF
	}
}

// expectBreak runs a link over a pipe, and wants it to end for a reason once spoil has returned.
func expectBreak(t *testing.T, want string, spoil func(*Link[int, []byte], pipe)) {
	synctest.Test(t, func(t *testing.T) {
		p := pipe{make(chan message, 1), make(chan message), make(chan struct{})}
		l := newLink[int, []byte](p, maxQueued, func() { close(p.closed) })
		spoil(l, p)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := l.Run(ctx, func(*int) error { return errors.New("the receiver refuses") }); !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	})
}

func TestAnEndThatDoesNotReadIsGivenUp(t *testing.T) {
	expectBreak(t, "not reading", func(l *Link[int, []byte], _ pipe) {
		for range maxQueued + 1 {
			l.Send(new(make([]byte, fullMessage)))
		}
	})
}

func TestBadItemsBreakTheLink(t *testing.T) {
	expectBreak(t, "an item has", func(l *Link[int, []byte], _ pipe) { l.Send(new(make([]byte, MaxItem))) })
	expectBreak(t, "cannot unmarshal", func(_ *Link[int, []byte], p pipe) { p.in <- message{0x61, 'x'} })
	expectBreak(t, "unexpected EOF", func(_ *Link[int, []byte], p pipe) { p.in <- message{0x19, 1} })
	expectBreak(t, "the receiver refuses", func(_ *Link[int, []byte], p pipe) { p.in <- message{1} })
}

// dialEcho returns a link to a handler that sends each item back.
func dialEcho(t *testing.T) *Link[[]byte, []byte] {
	return dial(t, Handler(path, func(ctx context.Context, l *Link[[]byte, []byte]) error {
		return l.Run(ctx, func(item *[]byte) error {
			l.Send(item)
			return nil
		})
	}))
}

const path = "/test/Echo"

func dial(t *testing.T, core http.Handler) *Link[[]byte, []byte] {
	server := httptest.NewUnstartedServer(core)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "example.com"
	return Dial[[]byte, []byte](t.Context(), NewTransport(server.Listener.Addr().String(), config), path)
}

func TestACoreOfAnotherReleaseIsNamedSo(t *testing.T) {
	for name, core := range map[string]http.HandlerFunc{"earlier": http.NotFound, "later": Refuse} {
		if err := dial(t, core).Run(t.Context(), nil); !errors.Is(err, ErrOtherRelease) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestItemsComeWholeAndInOrder(t *testing.T) {
	l := dialEcho(t)
	// The largest item comes on top of a message that is all but full.
	want := []int{fullMessage - 6, MaxItem - 5}
	for size := range 2000 {
		want = append(want, size)
	}
	for _, size := range want {
		l.Send(new(make([]byte, size)))
	}
	var got []int
	err := l.Run(t.Context(), func(item *[]byte) error {
		if got = append(got, len(*item)); len(got) == len(want) {
			return io.EOF
		}
		return nil
	})
	if !slices.Equal(got, want) {
		t.Errorf("%d of %d came back, or in another order: %v", len(got), len(want), err)
	}
}

// Clients choose how much a worker has to send. If that could break its link, it would break the next too.
func TestAWorkersBacklogDoesNotBreakItsLink(t *testing.T) {
	l := dialEcho(t)
	for range maxQueued + 1 {
		l.Send(new(make([]byte, fullMessage)))
	}
	if err := l.Run(t.Context(), func(*[]byte) error { return errors.New("it works") }); err.Error() != "it works" {
		t.Error(err)
	}
}

func TestAMessageOverTheLimitIsNotRead(t *testing.T) {
	l := dialEcho(t)
	l.queued = []message{slices.Repeat(message{0x40}, fullMessage+MaxItem+1)} // of empty items
	l.wake <- struct{}{}
	if err := l.Run(t.Context(), func(*[]byte) error { return errors.New("it was read") }); strings.Contains(err.Error(), "it was read") {
		t.Error(err)
	}
}
