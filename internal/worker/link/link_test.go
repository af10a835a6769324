package link

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A blob is encoded as itself, after the letter b.
type blob []byte

func (b *blob) AppendBinary(to []byte) ([]byte, error) { return append(append(to, 'b'), *b...), nil }

func (b *blob) UnmarshalBinary(from []byte) error {
	if *b = slices.Clone(from[1:]); from[0] != 'b' {
		return errors.New("cannot unmarshal it")
	}
	return nil
}

func over[In, Out any](conn net.Conn) *Link[In, Out] {
	return newLink[In, Out](func(context.Context) (net.Conn, error) { return conn, nil }, maxQueued, 0)
}

// expectBreak runs a link over a pipe, and wants it to end for a reason once spoil has returned and the other end has said its bytes.
func expectBreak(t *testing.T, want string, spoil func(*Link[blob, blob]), said ...byte) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		go func() { _, _ = far.Write(said) }()
		l := over[blob, blob](near)
		if spoil != nil {
			spoil(l)
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience+time.Millisecond)
		defer cancel()
		if err := l.Run(ctx, func(*blob) error { return errors.New("the receiver refuses") }); !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	})
}

func TestAnEndThatDoesNotReadIsGivenUp(t *testing.T) {
	expectBreak(t, "not reading", func(l *Link[blob, blob]) {
		for range maxQueued + 1 {
			l.Send(new(make(blob, fullWrite)))
		}
	})
}

func TestASilentEndIsGivenUp(t *testing.T) {
	expectBreak(t, "i/o timeout", nil)
	expectBreak(t, "i/o timeout", nil, 0, 0, 0, 2, 'b')
}

func TestAnIdleLinkLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go func() { _ = over[blob, blob](far).Run(ctx, nil) }()
		if err := over[blob, blob](near).Run(ctx, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}

func TestBadItemsBreakTheLink(t *testing.T) {
	expectBreak(t, "an item has", func(l *Link[blob, blob]) { l.Send(new(make(blob, MaxItem))) })
	expectBreak(t, "cannot unmarshal", nil, 0, 0, 0, 1, 'x')
	expectBreak(t, "the receiver refuses", nil, 0, 0, 0, 0, 0, 0, 0, 1, 'b')
}

func TestAnItemOverTheLimitIsNotRead(t *testing.T) {
	for _, kind := range []uint32{0, farewell} {
		expectBreak(t, "sent an item of", nil, binary.BigEndian.AppendUint32(nil, kind|(MaxItem+1))...)
	}
}

const path = "/test/Echo"

// dialEcho returns a link to a handler that sends each item back.
func dialEcho(t *testing.T) *Link[blob, blob] {
	return dial(t, path, Handler(func(ctx context.Context, l *Link[blob, blob]) error {
		return l.Run(ctx, func(item *blob) error {
			if string(*item) == "bad" {
				return errors.New("that will not do")
			}
			l.Send(item)
			return nil
		})
	}))
}

func dial(t *testing.T, at string, serve Server) *Link[blob, blob] {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{at, "h2"}}
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		at: func(_ *http.Server, conn *tls.Conn, _ http.Handler) { Refuse(conn, serve(t.Context(), conn)) },
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "example.com"
	return Dial[blob, blob](NewTransport(server.Listener.Addr().String(), config), path)
}

func TestACoreOfAnotherReleaseIsNamedSo(t *testing.T) {
	if err := dial(t, "/other/Echo", nil).Run(t.Context(), nil); !errors.Is(err, ErrOtherRelease) {
		t.Error(err)
	}
}

func TestAWorkerHearsWhyItsLinkHasEnded(t *testing.T) {
	l := dialEcho(t)
	l.Send(new(blob("bad")))
	if err := l.Run(t.Context(), nil); !strings.Contains(err.Error(), "that will not do") {
		t.Error(err)
	}
}

func TestItemsComeWholeAndInOrder(t *testing.T) {
	l := dialEcho(t)
	// The largest item comes on top of a write that is all but full.
	want := []int{fullWrite - 6, MaxItem - 1}
	for size := range 2000 {
		want = append(want, size)
	}
	for _, size := range want {
		l.Send(new(make(blob, size)))
	}
	var got []int
	err := l.Run(t.Context(), func(item *blob) error {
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
		l.Send(new(make(blob, fullWrite)))
	}
	if err := l.Run(t.Context(), func(*blob) error { return errors.New("it works") }); err.Error() != "it works" {
		t.Error(err)
	}
}
