package serve

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// fastPrefix is that of the tests' servers.
var fastPrefix string

// TestMain runs every test with the fast path, and with net/http alone.
func TestMain(m *testing.M) {
	fastPrefix = "/"
	code := m.Run()
	if fastPrefix = ""; code == 0 && !slices.ContainsFunc(os.Args, func(arg string) bool { return strings.HasPrefix(arg, "-test.fuzz") }) {
		code = m.Run()
	}
	os.Exit(code)
}

var plainCalls = []string{
	get,
	post(3, 3, ""),
	post(3, 3, "User-Agent: CertbotACMEClient/5.1.0 (certbot; Debian)\r\nAccept-Encoding: gzip, deflate\r\nAccept: */*\r\nConnection: keep-alive\r\n"),
	post(0, 0, "content-type:\tapplication/jose+json \r\nEmpty:\r\n"),
	post(maxFastBody, maxFastBody, ""),
	"HEAD /acme/new-nonce HTTP/1.1\r\nhost: [::1]:443\r\nConnection: close\r\n\r\n",
}

var unusualCalls = []string{
	"GET /a?b HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET /%41 HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET http://b/ HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET / HTTP/1.0\r\nHost: a\r\n\r\n",
	"GET / HTTP/1.1\nHost: a\n\n",
	"GET / HTTP/1.1\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a b\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: a\r\n\r\n",
	post(1, 1, "Host: b\r\n"),
	post(1, 1, "Content-Length: 2\r\n"),
	post(1, 1, "Content-Length : 2\r\n"),
	post(1, 1, "A: b\r\n c\r\n"),
	post(1, 1, "A: b\r\na: c\r\n"),
	post(1, 1, "A: b\nContent-Length: 2\r\n"),
	post(1, 1, "Connection: Close\r\n"),
	post(1, 1, "Pragma: no-cache\r\n"),
	post(1, 1, "Expect: a pony\r\n"),
	post(-1, 0, ""),
	post(maxFastBody+1, maxFastBody+1, ""),
	post(5, 0, "Transfer-Encoding: chunked\r\n") + "1\r\nx\r\n0\r\n\r\n",
}

func FuzzAHeadIsReadAsGoReadsIt(f *testing.F) {
	for _, call := range slices.Concat(plainCalls, unusualCalls) {
		f.Add([]byte(call[:min(len(call), 300)]))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var h head
		h.parse([]byte(plainCalls[2]), "/") // Nothing may be left of it.
		rest, ok := h.parse(b, "/")
		if !ok {
			return
		}
		in := bufio.NewReader(bytes.NewReader(b))
		want, err := http.ReadRequest(in)
		must(t, err)
		unread, _ := io.ReadAll(in)
		if want.Body = http.NoBody; !reflect.DeepEqual(&h.Request, want) || !bytes.Equal(rest, unread) {
			t.Errorf("got %+v and %q, want %+v and %q", h.Request, rest, want, unread)
		}
	})
}

// echo answers with all that it has been told.
func echo(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	_, fast := w.(*fastConn)
	w.Header().Set("Fast", fmt.Sprint(fast))
	w.Header().Set("Split", "a\r\nInjected: b")
	w.Header()["Bad Name"] = []string{"c"}
	w.WriteHeader(http.StatusCreated)
	fmt.Fprint(w, r.Method, r.Host, r.URL, r.Header, len(body), err)
}

func TestTheFastPathAnswersAsGoDoesAndTakesOnlyPlainCalls(t *testing.T) {
	if fastPrefix != "" {
		t.Skip("it starts both kinds of server")
	}
	fast, usual := start(t, Server{FastPrefix: "/"}, echo), start(t, Server{}, echo)
	exchange := func(f *fixture, call string) (answer string, wasFast bool) {
		c := f.send(t, get)
		defer c.Close()
		in := bufio.NewReader(c)
		for _, next := range []string{"", call} {
			_, _ = io.WriteString(c, next)
			method, _, _ := strings.Cut(next, " ")
			r, err := http.ReadResponse(in, &http.Request{Method: method})
			must(t, err)
			body, _ := io.ReadAll(r.Body)
			r.Body.Close()
			wasFast = r.Header.Get("Fast") == "true"
			r.Header.Del("Fast")
			fields := slices.Sorted(maps.Keys(r.Header))
			r.Header.Del("Date")
			answer = fmt.Sprint(r.Status, r.Close, fields, r.Header, string(body))
		}
		return answer, wasFast
	}
	for i, call := range slices.Concat(plainCalls, unusualCalls) {
		got, wasFast := exchange(fast, call)
		if want, _ := exchange(usual, call); got != want || wasFast != (i < len(plainCalls)) {
			t.Errorf("%.200q: got %s (fast: %v), want %s", call, got, wasFast, want)
		}
	}
}

func TestNoByteOfTheNextCallIsLost(t *testing.T) {
	called := make(chan bool, 2)
	f := start(t, Server{Memory: 64 << 20}, func(w http.ResponseWriter, r *http.Request) {
		if called <- true; r.Method == http.MethodPost {
			time.Sleep(2 * unwatched)
		}
		fmt.Fprint(w, r.Method, r.Context().Err())
	})
	for _, parts := range [][2]string{{post(1, 1, "") + get, ""}, {post(1, 1, ""), get}} {
		c := f.send(t, parts[0])
		<-called
		_, _ = io.WriteString(c, parts[1])
		in := bufio.NewReader(c)
		for _, want := range []string{"POST<nil>", "GET<nil>"} {
			r, err := http.ReadResponse(in, nil)
			must(t, err)
			if got, _ := io.ReadAll(r.Body); string(got) != want {
				t.Errorf("%q: got %q, want %q", parts, got, want)
			}
			r.Body.Close()
		}
		<-called
	}
}

func TestACallEndsWhenItsClientHangsUp(t *testing.T) {
	calls := make(chan context.Context)
	f := start(t, Server{}, func(_ http.ResponseWriter, r *http.Request) {
		calls <- r.Context()
		<-r.Context().Done()
	})
	c := f.send(t, get)
	call := <-calls
	must(t, c.Close())
	select {
	case <-call.Done():
	case <-time.After(20 * time.Second):
		t.Error("it goes on")
	}
}

// The rest of a body must never be taken for a call.
func TestABodyThatIsCutShortEndsItsConnection(t *testing.T) {
	f := start(t, Server{}, func(w http.ResponseWriter, r *http.Request) {
		_, err := ReadBody(r, 100)
		fmt.Fprint(w, err)
	})
	c := f.send(t, post(2, 1, ""))
	must(t, c.(*net.TCPConn).CloseWrite())
	if got, _ := io.ReadAll(c); !bytes.HasSuffix(got, []byte("unexpected EOF")) || fastPrefix != "" && !bytes.Contains(got, []byte("Connection: close")) {
		t.Errorf("got %q", got)
	}
}
