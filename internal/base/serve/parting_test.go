package serve

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// The client wakes from a long sleep just as the stop ends, and its poll arrives too late.
func TestAStopHasACallThatIsOnItsWaySentAgain(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	f := start(t, Server{Certificate: path, Key: path, Linger: time.Hour, Memory: 64 << 20}, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set(headerNonce, "next"); r.Header.Get("Park") != "" {
			parkBriefly(w, r)
		}
	})
	var clients []net.Conn
	for _, header := range []string{"", "Park: yes\r\n"} {
		c := tls.Client(f.send(t, ""), &tls.Config{InsecureSkipVerify: true})
		_, _ = io.WriteString(c, post(0, 0, header))
		if got := answer(c); got != "" {
			t.Fatal(got)
		}
		clients = append(clients, c)
	}
	f.stop()
	must(t, <-f.ended)
	for _, c := range clients {
		_, _ = io.WriteString(c, post(0, 0, "")) // The answer shows whether it arrived.
		resp, err := http.ReadResponse(bufio.NewReader(c), nil)
		must(t, err)
		var problem struct{ Type string }
		must(t, json.NewDecoder(resp.Body).Decode(&problem))
		must(t, resp.Body.Close())
		if problem.Type != "urn:ietf:params:acme:error:badNonce" || resp.StatusCode != http.StatusTemporaryRedirect || resp.Header.Get(headerNonce) != "next" || !resp.Close {
			t.Errorf("the call got %s in %+v", problem.Type, resp)
		}
	}
}

func TestAStopWaitsForADistantHandshake(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	f := start(t, Server{Certificate: path, Key: path, Linger: time.Hour}, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") })
	c := tls.Client(f.send(t, ""), &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error {
		f.stop()
		time.Sleep(parting * 3 / 2)
		return nil
	}})
	_, _ = io.WriteString(c, get) // The answer shows whether it arrived.
	if got := answer(c); got != "ok" {
		t.Errorf("got %q", got)
	}
	must(t, <-f.ended)
}

// For a call with no body, net/http begins a read before the handler, and ends it with a deadline after the answer.
func TestAReadThatACallOvertakesDoesNotEndTheConnection(t *testing.T) {
	client, server := net.Pipe()
	defer client.Close()
	c := newBudget(1<<20, false).admit(server)
	c.note(http.Header{headerNonce: {"next"}})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = stream{c, c}.Read(make([]byte, 1))
	}()
	await(t, "it reads", c.reading.Load)
	c.inCall.Store(true)
	must(t, c.SetReadDeadline(time.Unix(1, 0)))
	if <-ended; c.budget.connections() != 1 {
		t.Error("the connection was closed")
	}
}

// A crossing loses each call after its first, as if the server had dismissed it while the call was on its way.
type crossing struct {
	net.Conn
	used bool
	stop func()
}

func (c *crossing) Write(b []byte) (int, error) {
	if c.used {
		c.stop()
		return len(b), nil
	}
	c.used = true
	return c.Conn.Write(b)
}

func TestAStopHasAGETOrHEADThatIsOnItsWaySentAgain(t *testing.T) {
	t.Parallel()
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "pair.pem")
			writePair(t, path, 1)
			client := http.Client{Transport: &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
				f := start(t, Server{Certificate: path, Key: path, Linger: time.Hour, Memory: 64 << 20}, func(w http.ResponseWriter, r *http.Request) {
					w.Header().Set(headerNonce, r.RequestURI)
				})
				return &crossing{Conn: tls.Client(f.send(t, ""), &tls.Config{InsecureSkipVerify: true}), stop: f.stop}, nil
			}}}
			defer client.CloseIdleConnections()
			for _, uri := range []string{"/first", "/second?query"} {
				r, err := http.NewRequestWithContext(t.Context(), method, "https://door.test"+uri, nil)
				must(t, err)
				resp, err := client.Do(r)
				must(t, err)
				if must(t, resp.Body.Close()); resp.StatusCode != http.StatusOK || resp.Header.Get(headerNonce) != uri {
					t.Errorf("%s got %+v", uri, resp)
				}
			}
		})
	}
}

// The proxy hands its answer on. dehydrated follows no redirect, and exits on badNonce.
func TestKnownBugAStopCutsACallThatIsOnItsWayFromAProxy(t *testing.T) {
	t.Parallel()
	f := start(t, Server{Linger: time.Hour, Proxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerNonce, "next")
		_, _ = io.WriteString(w, "ok")
	})
	pooled := &crossing{Conn: f.send(t, ""), stop: f.stop}
	call := func() error {
		_, _ = io.WriteString(pooled, post(0, 0, "X-Forwarded-For: 192.0.2.1\r\n")) // The answer shows whether it arrived.
		if got := answer(pooled); got != "ok" {
			return fmt.Errorf("the call got %s", got)
		}
		return nil
	}
	must(t, call())
	knownbug.Shows(t, call())
	must(t, <-f.ended)
}
