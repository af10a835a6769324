package serve

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/source"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writePair writes a certificate and its key to one file.
func writePair(t *testing.T, path string, serial int64) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	certificate, err := x509.CreateCertificate(nil, template, template, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	must(t, os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
}

func TestCertificateFollowsItsFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	pair := &keyPair{certificate: path, key: path, log: slog.New(slog.DiscardHandler), reloads: rate.Sometimes{Every: 1}}
	expect := func(serial int64) {
		t.Helper()
		if got, _ := pair.get(nil); got.Leaf.SerialNumber.Int64() != serial {
			t.Errorf("serving certificate %v, want %d", got.Leaf.SerialNumber, serial)
		}
	}
	writePair(t, path, 1)
	expect(1)
	must(t, os.WriteFile(path, []byte("half written"), 0o600))
	expect(1)
	if _, err := (Server{Address: "127.0.0.1:0", Certificate: path, Key: path, Monitor: &Monitor{}}).Listen(); err == nil {
		t.Error("listening with a bad certificate")
	}
	writePair(t, path, 2)
	expect(2)
}

// A fixture is a running server.
type fixture struct {
	*Listener
	stop   context.CancelFunc
	ended  chan error
	logged *bytes.Buffer
}

func start(t testing.TB, s Server, h http.HandlerFunc) *fixture {
	f := &fixture{ended: make(chan error, 1), logged: new(bytes.Buffer)}
	s.Name, s.Address, s.Memory = "test", "127.0.0.1:0", cmp.Or(s.Memory, 4<<20)
	s.Monitor = NewMonitor(slog.New(slog.NewTextHandler(f.logged, nil)), prometheus.NewRegistry())
	var err error
	f.Listener, err = s.Listen()
	must(t, err)
	var ctx context.Context
	ctx, f.stop = context.WithCancel(t.Context())
	go func() { f.ended <- f.Serve(ctx, h) }()
	return f
}

// send opens a connection, and writes text to it.
func (f *fixture) send(t testing.TB, text string) net.Conn {
	c, err := net.Dial("tcp", f.Addr().String())
	must(t, err)
	t.Cleanup(func() { c.Close() })
	_, _ = io.WriteString(c, text) // it may be evicted at once
	return c
}

func (f *fixture) used() int64 {
	f.budget.mu.Lock()
	defer f.budget.mu.Unlock()
	return f.budget.used
}

func answer(c net.Conn) string {
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

const get = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

func post(announced, sent int, header string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", header, announced, strings.Repeat("x", sent))
}

func TestShutdownAnswersHeldCalls(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	called := make(chan struct{})
	f := start(t, Server{Certificate: path, Key: path}, func(w http.ResponseWriter, r *http.Request) {
		close(called)
		<-r.Context().Done()
		_, _ = io.WriteString(w, "try later")
	})
	c := tls.Client(f.send(t, ""), &tls.Config{InsecureSkipVerify: true})
	_, _ = io.WriteString(c, get)
	<-called
	f.stop()
	if got := answer(c); got != "try later" {
		t.Errorf("got %q", got)
	}
	must(t, <-f.ended)
}

func TestCrowdsShutNobodyOut(t *testing.T) {
	for name, text := range map[string]string{
		"silent":         "",
		"idle":           get,
		"half a header":  "GET / HTTP/1.1\r\n" + strings.Repeat("a:b\r\n", 3000),
		"no body":        post(1000, 0, ""),
		"unread body":    strings.Replace(post(1000, 0, ""), "POST", "GET", 1),
		"slow body":      post(60_000, 59_999, ""),
		"reads no reply": strings.Replace(get, "/ ", "/endless ", 1),
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, Server{Memory: 1 << 20}, func(w http.ResponseWriter, r *http.Request) {
				for block := make([]byte, 1<<20); r.URL.Path == "/endless"; {
					if _, err := w.Write(block); err != nil {
						return
					}
				}
				if r.Method == http.MethodPost {
					n, err := io.Copy(io.Discard, r.Body)
					fmt.Fprint(w, n, err)
				}
			})
			for range 100 {
				f.send(t, text)
			}
			// A call that is being worked on cannot be evicted, so the crowd has to settle.
			for end := time.Now().Add(5 * time.Second); answer(f.send(t, post(2000, 2000, ""))) != "2000 <nil>"; time.Sleep(50 * time.Millisecond) {
				if time.Now().After(end) {
					t.Fatal("a prompt client is not served")
				}
			}
			if open := f.budget.connections(); open > 32 {
				t.Errorf("%d connections are open", open)
			}
		})
	}
}

// Calls that the server is slow to answer are not the client's fault, and stay.
func TestLargeCallsLeaveRoomForSmallOnesAndOtherSources(t *testing.T) {
	const size, large = 64 << 20, 256 << 10
	arrived, release := make(chan error), make(chan struct{})
	f := start(t, Server{Memory: size, Proxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}, func(w http.ResponseWriter, r *http.Request) {
		_, err := io.Copy(io.Discard, r.Body)
		arrived <- err
		if err == nil {
			<-release
		}
	})
	try := func(bytes int, from string) error {
		f.send(t, post(bytes, bytes, "X-Forwarded-For: "+from+"\r\nConnection: close\r\n"))
		return <-arrived
	}
	taken := 0
	for ; try(large, "192.0.2.1") == nil; taken++ {
		if taken*large*bodyFactor > size {
			t.Fatal("bodies are not charged")
		}
	}
	if taken < 50 {
		t.Errorf("only %d large calls fit", taken)
	}
	must(t, try(2000, "192.0.2.1"))
	must(t, try(large, "192.0.2.2"))
	close(release)
	for f.used() != 0 { // The test times out if anything is never returned.
		time.Sleep(10 * time.Millisecond)
	}
}

func TestHeldCallsLeaveRoomForAnswers(t *testing.T) {
	held := make(chan bool)
	f := start(t, Server{}, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			fmt.Fprint(w, Charge(r.Context(), 200<<10), ", ", Charge(r.Context(), 2<<20))
			return
		}
		holds := MayHold(r.Context())
		if held <- holds; holds {
			<-r.Context().Done()
		}
	})
	for holds := true; holds; {
		f.send(t, get)
		select {
		case holds = <-held:
		case <-time.After(30 * time.Second):
			t.Fatal("the held calls leave no room for another to be read")
		}
	}
	if got, want := answer(f.send(t, post(0, 0, ""))), "<nil>, "+ErrBusy.Error(); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestVictimIsOfTheLargestSource(t *testing.T) {
	b := newBudget(1<<20, false)
	from := func(address string) *conn {
		c := &conn{budget: b, source: source.Of(address + ":1")}
		b.add(c, b.connCost)
		b.setWaiting(c, forHead, true)
		return c
	}
	from("192.0.2.1")
	first, _ := from("192.0.2.2"), from("192.0.2.2")
	if b.victim(nil, b.isUnsafe) != first {
		t.Error("the source with one connection loses it")
	}
	if b.victim(nil, func(c *conn) bool { return time.Since(c.since) > time.Hour }) != nil {
		t.Error("a young connection is a victim")
	}
}

func TestPanicIsLoggedAndCounted(t *testing.T) {
	f := start(t, Server{}, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			panic(http.ErrAbortHandler)
		}
		panic("a bug")
	})
	m := f.server.Monitor
	answer(f.send(t, post(0, 0, "")))
	must(t, m.Err())
	answer(f.send(t, get))
	f.stop()
	must(t, <-f.ended)
	families, err := m.registry.(prometheus.Gatherer).Gather()
	must(t, err)
	var count float64
	for _, family := range families {
		if family.GetName() == "lantern_panics_total" {
			count = family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	if count != 1 || m.Err() == nil {
		t.Errorf("%v panics are counted, and the monitor says %v", count, m.Err())
	}
	if text := f.logged.String(); !strings.Contains(text, `level=ERROR msg="a handler panicked"`) || !strings.Contains(text, "serve_test.go") {
		t.Errorf("the log has %q", text)
	}
}

func TestCrowdedListenerEndsConnectionsBeforeItMustCutThemOff(t *testing.T) {
	f := start(t, Server{}, func(http.ResponseWriter, *http.Request) {})
	kept := func() bool {
		resp, err := http.ReadResponse(bufio.NewReader(f.send(t, get)), nil)
		must(t, err)
		defer resp.Body.Close()
		return !resp.Close
	}
	age := func(since time.Time) {
		f.budget.mu.Lock()
		defer f.budget.mu.Unlock()
		if oldest := f.budget.waiting.Front(); oldest != nil {
			oldest.Value.(*conn).since = since
		}
	}
	for n := int64(1); n*f.budget.connCost <= f.budget.part(forAnswers); n++ {
		if !kept() {
			t.Fatalf("connection %d is not kept", n)
		}
	}
	if age(time.Now().Add(time.Hour)); kept() {
		t.Error("a connection is kept, though all the others have only just been used")
	}
	if age(time.Now().Add(-settled)); !kept() {
		t.Error("a connection is not kept, though another has long been idle")
	}
}

// Otherwise one client could send call after call on the connections that it has, and no other would be accepted.
func TestListenerThatTakesNoConnectionKeepsNone(t *testing.T) {
	b := newBudget(64*plainCost, false)
	silent := &conn{budget: b}
	b.enter(silent, plainCost)
	silent.setWaiting(forHead, true)
	silent.since = time.Now().Add(-settled)
	for !b.isBehind() {
		b.enter(&conn{budget: b}, plainCost)
	}
	if b.makeRoom() || b.mayKeep() {
		t.Error("those who are in may stay, while nobody else gets in")
	}
}

// A dialed is a connection from an address.
type dialed struct {
	net.Conn
	from netip.Addr
}

func (dialed) Close() error { return nil }

func (d dialed) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(d.from, 1)) }

func TestNewConnectionDisplacesNoneThatHasJustComeButOneSourcesCrowd(t *testing.T) {
	for name, crowd := range map[string]struct {
		from func(int) byte
		safe bool
	}{
		"many sources": {func(i int) byte { return byte(2 + i) }, true},
		"a proxy":      {func(int) byte { return 1 }, true},
		"one source":   {func(int) byte { return 2 }, false},
	} {
		b := newBudget(64*plainCost, false)
		b.proxies = []netip.Prefix{netip.MustParsePrefix("192.0.2.1/32")}
		var all []*conn
		for b.used <= b.part(forBodies) {
			c := b.admit(dialed{from: netip.AddrFrom4([4]byte{192, 0, 2, crowd.from(len(all))})})
			c.since, all = time.Now().Add(time.Hour), append(all, c)
		}
		if takes := b.makeRoom(); takes == crowd.safe {
			t.Errorf("%s: it takes another: %v", name, takes)
		}
		silent := 1
		if all[0].proxied {
			silent += int(b.part(forResting) / b.connCost)
		}
		for _, c := range all[:silent] {
			c.since = time.Now().Add(-grace)
		}
		if !b.makeRoom() {
			t.Errorf("%s: silent connections keep all others out", name)
		}
	}
}
