package serve

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// await gives up after a time that no test is meant to get near.
func await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for end := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

func TestAStopWakesPollsAndLetsOtherCallsFinish(t *testing.T) {
	arrived, release := make(chan struct{}), make(chan struct{})
	f := start(t, Server{Linger: time.Hour}, func(w http.ResponseWriter, r *http.Request) {
		switch arrived <- struct{}{}; r.URL.Path {
		case "/park":
			Park(t.Context(), w, r, func(w http.ResponseWriter, end error) context.Context {
				fmt.Fprint(w, errors.Is(end, context.Canceled))
				return nil
			})
		case "/wait":
			<-Stopping(r.Context())
			fmt.Fprint(w, true)
		default:
			<-release
			fmt.Fprint(w, r.Context().Err())
		}
	})
	polls, call := []net.Conn{f.send(t, getParked), f.send(t, strings.Replace(get, "/", "/wait", 1))}, f.send(t, get)
	for range 3 {
		<-arrived
	}
	f.stop()
	for _, poll := range polls {
		must(t, poll.SetDeadline(time.Now().Add(20*time.Second)))
		if got := answer(poll); got != "true" {
			t.Fatalf("a poll got %q", got)
		}
	}
	close(release)
	if got := answer(call); got != "<nil>" {
		t.Errorf("the call got %q", got)
	}
	must(t, <-f.ended)
}

func TestAStopDoesNotWaitForAConnectionThatIsNeverUsed(t *testing.T) {
	f := start(t, Server{Linger: time.Hour}, nil)
	f.send(t, "")
	await(t, "it is accepted", func() bool { return f.budget.connections() == 1 })
	f.stop()
	await(t, "the server has stopped", func() bool { return len(f.ended) > 0 })
}

// A client that is between two steps does not send its next call again.
func TestAStopServesTheNextCallOfAConnectionInUse(t *testing.T) {
	f := start(t, Server{Linger: time.Hour}, func(http.ResponseWriter, *http.Request) {})
	client := f.send(t, get)
	answer(client)
	await(t, "it is idle", func() bool {
		f.budget.mu.Lock()
		defer f.budget.mu.Unlock()
		at := f.budget.waiting.Front()
		if at == nil || at.Value.(*conn).waits != forHead || at.Value.(*conn).inCall.Load() {
			return false
		}
		at.Value.(*conn).since = time.Now().Add(time.Hour) // however slow this test is
		return true
	})
	f.stop()
	await(t, "it has stopped listening", f.Listener.Listener.(*listener).closed.Load)
	_, _ = io.WriteString(client, get)
	last, err := http.ReadResponse(bufio.NewReader(client), nil)
	must(t, err)
	defer last.Body.Close()
	if !last.Close {
		t.Error("the client is not told to make a new connection")
	}
	must(t, <-f.ended)
}
