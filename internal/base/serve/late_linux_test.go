package serve

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// lateServer answers after the delay in a call's path, and reports each call that it is done with.
func lateServer(t testing.TB, s Server, text string) (*fixture, <-chan struct{}) {
	done := make(chan struct{}, 1)
	return start(t, s, func(w http.ResponseWriter, r *http.Request) {
		write := func(w http.ResponseWriter) { _, _ = io.WriteString(w, text) }
		if delay, err := time.ParseDuration(r.URL.Path[1:]); err == nil {
			AnswerLate(w, r, delay, write)
			done <- struct{}{}
		} else {
			write(w)
		}
	}), done
}

func getLate(delay time.Duration) string { return strings.Replace(get, "/", "/"+delay.String(), 1) }

func TestLateAnswerComesWholeAndKeepsNoFile(t *testing.T) {
	const delay = time.Second
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	for name, c := range map[string]struct {
		pair          string
		size, earlier int
	}{
		"plain":           {size: 1000},
		"short":           {size: 10},
		"TLS":             {size: 1000, pair: path},
		"long":            {size: 30_000, pair: path},
		"used connection": {size: 1000, earlier: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := strings.Repeat("0123456789", c.size/10)
			f, done := lateServer(t, Server{Certificate: c.pair, Key: c.pair}, text)
			client := f.send(t, "")
			if c.pair != "" {
				client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
			}
			for range c.earlier {
				_, _ = io.WriteString(client, get)
				answer(client)
			}
			asked := time.Now()
			_, _ = io.WriteString(client, getLate(delay))
			if <-done; f.budget.connections() != 0 || f.used() != 0 {
				t.Errorf("%d connections are open, at %d bytes", f.budget.connections(), f.used())
			}
			f.stop() // the answer needs nothing more of the server
			if got, took := answer(client), time.Since(asked); got != text || took < delay*3/4 {
				t.Errorf("after %v, got %d bytes: %.50q", took, len(got), got)
			}
			for f.late.connections() != 0 { // The test times out if its place is never returned.
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
}

// A client's limit is on each read, and TLS gives it nothing of a record until it has the whole.
func TestLateAnswerCanBeReadAsItComes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	const pauses = 12
	text := strings.Repeat("x", 100*pauses+1)
	f, done := lateServer(t, Server{Certificate: path, Key: path}, text)
	for _, version := range []string{"HTTP/1.1", "HTTP/1.0"} {
		client := tls.Client(f.send(t, ""), &tls.Config{InsecureSkipVerify: true})
		must(t, client.Handshake())
		asked := time.Now()
		_, _ = io.WriteString(client, strings.Replace(getLate(pauses*longestPause), "HTTP/1.1", version, 1))
		<-done
		must(t, client.SetReadDeadline(time.Now().Add(longestPause)))
		resp, err := http.ReadResponse(bufio.NewReader(client), nil)
		must(t, err)
		defer resp.Body.Close()
		if time.Since(asked) < headPause {
			t.Errorf("%s: the head came before a proxy would be ready for it", version)
		}
		n, err := resp.Body.Read(make([]byte, len(text)))
		if chunked := resp.ContentLength < 0; n != 100 || err != nil || chunked != (version == "HTTP/1.1") || resp.Header.Get("X-Accel-Buffering") != "no" {
			t.Errorf("%s: the first instalment has %d bytes (%v), of %d, under %v", version, n, err, resp.ContentLength, resp.Header)
		}
	}
}

// An instalment that is lost three times is silent for five pauses, and clients allow 30 s.
func TestLateAnswerLeavesTimeForLosses(t *testing.T) {
	const delay, size = 100 * time.Second, 1000
	f, done := lateServer(t, Server{}, strings.Repeat("x", size))
	client := f.send(t, getLate(delay))
	<-done
	resp, err := http.ReadResponse(bufio.NewReader(client), nil)
	must(t, err)
	n, err := resp.Body.Read(make([]byte, size))
	if pause := delay * time.Duration(n) / size; err != nil || 5*pause > 30*time.Second {
		t.Errorf("an instalment takes %v (%v)", pause, err)
	}
	_, _ = client.Close(), resp.Body.Close()
}

func TestLateAnswersAreBounded(t *testing.T) {
	const memory = 1 << 20
	text := strings.Repeat("wait", 100) // At the least rate, a shorter one would come sooner.
	f, done := lateServer(t, Server{Memory: memory}, text)
	var last net.Conn
	for range memory/lateCost + 1 {
		last = f.send(t, getLate(time.Minute))
		<-done
	}
	must(t, last.SetReadDeadline(time.Now().Add(20*time.Second)))
	if got, kept := answer(last), f.late.connections(); got != text || kept < memory/lateCost*3/4 {
		t.Errorf("beside %d late answers, the next is %q", kept, got)
	}
}

// The kernel limits their number, whatever their size. A machine with 16 GiB allows 65,536.
func TestLateAnswersMayBeAsManyAsTheKernelAllows(t *testing.T) {
	for _, maxOrphans := range []int64{1 << 14, 1 << 16} {
		late := newLateBudget(PublicMemory(0), maxOrphans)
		late.orphans = func() int64 { return 0 }
		for c := (&conn{budget: late.budget, serving: &serving{late: late}}); c.payForLate(2000, time.Hour); {
		}
		if got := late.connections(); got < maxOrphans*7/10 || got > maxOrphans*3/4 {
			t.Errorf("%d answers are late, where the kernel allows %d", got, maxOrphans)
		}
	}
}

// BenchmarkAnswer has both ends of a call on a connection of its own, so the difference is what counts.
func BenchmarkAnswer(b *testing.B) {
	for name, delay := range map[string]time.Duration{"at once": 0, "late": 100 * time.Millisecond} {
		b.Run(name, func(b *testing.B) {
			f, done := lateServer(b, Server{Memory: 512 << 20}, strings.Repeat("x", 1500))
			defer f.stop()
			var reading sync.WaitGroup
			for range b.N {
				c := f.send(b, getLate(delay))
				<-done
				reading.Go(func() { answer(c); c.Close() })
			}
			reading.Wait()
		})
	}
}

func TestParkedCallsLeaveRoomForPollsAndThoseForOthers(t *testing.T) {
	rooms := make(chan Room)
	f := start(t, Server{}, func(w http.ResponseWriter, r *http.Request) {
		room := RoomFor(r.Context())
		parked := Park(t.Context(), w, r, func(http.ResponseWriter, error) context.Context { return nil })
		if parked != (room >= Fair) {
			t.Errorf("with room %d, parked: %v", room, parked)
		}
		if rooms <- room; !parked {
			<-r.Context().Done()
		}
	})
	var seen []Room
	for !slices.Contains(seen, Full) {
		f.send(t, get)
		seen = slices.Compact(append(seen, <-rooms))
	}
	if !slices.Equal(seen, []Room{Ample, Fair, Tight, Full}) {
		t.Errorf("the room went %v", seen)
	}
}

func TestNoPollIsHeldWhileTheProcessIsShortOfFiles(t *testing.T) {
	b := newBudget(1<<30, false)
	c := &conn{budget: b, outer: Ample}
	if room := b.room(c); room != Ample {
		t.Errorf("with few files open, the room is %d", room)
	}
	b.files = 1
	if room := b.room(c); room != Tight {
		t.Errorf("at the limit on files, the room is %d", room)
	}
}

func TestNoConnectionIsTakenWhileTheProcessIsShortOfFiles(t *testing.T) {
	b := newBudget(1<<30, false)
	b.files = 1
	ln, err := (&Server{Address: "127.0.0.1:0"}).listen(b)
	must(t, err)
	client, err := net.Dial("tcp", ln.Addr().String())
	must(t, err)
	defer client.Close()
	time.AfterFunc(100*time.Millisecond, func() { _ = ln.Close() })
	if _, err := ln.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept ended with %v, and not with the listener", err)
	}
}

func TestSilentConnectionsGiveUpTheLastFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, dialed := newBudget(1<<30, false), make(pipes)
		_, silent := net.Pipe()
		_, inCall := net.Pipe()
		b.admit(silent)
		b.admit(inCall).setWaiting(forHead, false)
		b.files = 1
		ln := &listener{Listener: dialed, budget: b}
		go func() { _, _ = ln.Accept() }()
		for _, want := range []int64{2, 1} {
			if time.Sleep(settled * 2 / 3); b.connections() != want {
				t.Errorf("%d connections are open, want %d", b.connections(), want)
			}
		}
		_ = ln.Close()
		close(dialed)
		time.Sleep(time.Second)
	})
}

func TestNoConnectionIsTakenWhileUnansweredCallsFillTheBudget(t *testing.T) {
	b := newBudget(64*plainCost, false)
	var last *conn
	for b.used <= b.part(forBodies) {
		last = &conn{Conn: dialed{}, budget: b}
		b.enter(last, plainCost)
	}
	if b.makeRoom() {
		t.Error("it would take a connection that could only displace another")
	}
	last.setWaiting(forHead, true)
	if !b.makeRoom() {
		t.Error("a silent client keeps the others out")
	}
}
