package serve

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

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
	ln, err := (&Server{Address: "127.0.0.1:0", Monitor: NewMonitor(slog.New(slog.DiscardHandler), prometheus.NewRegistry())}).listen(b)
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
