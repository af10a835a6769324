package serve

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
)

func TestParkedCallIsAnsweredAtItsNewsOrAtShutdown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	news, release := context.WithCancel(t.Context())
	parked := make(chan bool)
	f := start(t, Server{Certificate: path, Key: path, Memory: 512 << 20}, func(w http.ResponseWriter, r *http.Request) {
		word := r.URL.Path
		w.Header().Set("Before", "kept")
		parked <- Park(news, w, r, func(w http.ResponseWriter, last bool) context.Context {
			if word == "/late" && !last {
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
