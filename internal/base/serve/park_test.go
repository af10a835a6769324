package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestParkedCallIsAnsweredAtItsNewsOrAtShutdown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	news, release := context.WithCancel(t.Context())
	parked := make(chan bool)
	f := start(t, Server{Certificate: path, Key: path, Memory: 512 << 20}, func(w http.ResponseWriter, r *http.Request) {
		word := r.URL.Path
		w.Header().Set("Before", "kept")
		parked <- Park(news, w, r, func(w http.ResponseWriter, end error) context.Context {
			if word == "/late" && end == nil {
				return context.Background()
			}
			if word == "/panic" {
				panic("in the answer")
			}
			_, _ = io.WriteString(w, word+" "+w.Header().Get("Before"))
			return nil
		})
	})
	call := func(path string) net.Conn {
		c := tls.Client(f.send(t, ""), &tls.Config{InsecureSkipVerify: true})
		_, _ = io.WriteString(c, strings.Replace(get, "/", path, 1))
		if !<-parked {
			t.Fatal("there was no room")
		}
		return c
	}
	early, late, broken := call("/early"), call("/late"), call("/panic")
	if used := f.used(); used != 3*f.budget.parkedCost {
		t.Errorf("three parked calls cost %d", used)
	}
	release()
	if got, lost := answer(early), answer(broken); got != "/early kept" || !strings.Contains(lost, "EOF") || f.server.Monitor.Err() == nil {
		t.Errorf("got %q and %q, and the monitor says %v", got, lost, f.server.Monitor.Err())
	}
	f.stop()
	if got := answer(late); got != "/late kept" || <-f.ended != nil {
		t.Errorf("at shutdown, got %q", got)
	}
}

// parkingServer parks each call for /park until there is news, and reports why it ended.
func parkingServer(t *testing.T, s Server) (f *fixture, news <-chan context.CancelFunc, ends <-chan error) {
	parked, ended := make(chan context.CancelFunc, 1), make(chan error, 1)
	return start(t, s, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/park" {
			_, _ = io.WriteString(w, "prompt")
			return
		}
		until, release := context.WithCancel(context.Background())
		Park(until, w, r, func(w http.ResponseWriter, end error) context.Context {
			_, _ = io.WriteString(w, "news")
			ended <- end
			return nil
		})
		parked <- release
	}), parked, ended
}

var getParked = strings.Replace(get, "/", "/park", 1)

func TestParkedCallKeepsItsConnectionUntilItsClientHangsUp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	for _, pair := range []string{"", path} {
		f, news, ends := parkingServer(t, Server{Certificate: pair, Key: pair})
		client := f.send(t, "")
		if pair != "" {
			client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
		}
		for range 3 {
			_, _ = io.WriteString(client, getParked)
			(<-news)()
			first, end := answer(client), <-ends
			_, _ = io.WriteString(client, get)
			if second := answer(client); first != "news" || end != nil || second != "prompt" {
				t.Fatalf("got %q, with the end %v, and then %q", first, end, second)
			}
		}
		_, _ = io.WriteString(client, getParked)
		defer (<-news)()
		if _ = client.Close(); !errors.Is(<-ends, ErrHungUp) {
			t.Error("the call was not told that its client had left")
		}
	}
}

// What was sent behind a parked call has been read, so the client must be told to send it again.
func TestParkedCallIsTheLastOfAPipeline(t *testing.T) {
	f, news, _ := parkingServer(t, Server{})
	client := f.send(t, getParked+get)
	(<-news)()
	if text, _ := io.ReadAll(client); !strings.Contains(string(text), "Connection: close") || !strings.HasSuffix(string(text), "news") {
		t.Errorf("got %q", text)
	}
}

// A server that is stopping could only refuse the next call.
func TestConnectionOfAParkedCallIsClosedAtShutdownLikeAnIdleOne(t *testing.T) {
	f, news, _ := parkingServer(t, Server{Linger: time.Hour})
	client := f.send(t, getParked)
	(<-news)()
	answer(client)
	for f.used() != f.budget.connCost { // The test times out if it never comes back, or is never closed.
		time.Sleep(time.Millisecond)
	}
	f.stop()
	must(t, <-f.ended)
	if got := answer(client); !strings.Contains(got, "EOF") {
		t.Errorf("got %q", got)
	}
}
