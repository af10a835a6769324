package doctor

import (
	"errors"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"
)

func TestTryingAPortKeepsNobodyFromIt(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	address := ln.Addr().String()
	if _, err := bind(address); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a port that is in use: %v", err)
	}
	must(t, ln.Close())
	trial, err := bind(address)
	must(t, err)
	defer trial.Close()
	ln, err = net.Listen("tcp", address)
	must(t, err)
	must(t, ln.Close())
}

func TestAWidenedListenerMeetsAnotherProgramsPort(t *testing.T) {
	reserved, err := bind(":0") // a port that no other test has, at any address
	must(t, err)
	defer reserved.Close()
	at, err := syscall.Getsockname(int(reserved.(*os.File).Fd()))
	must(t, err)
	port := strconv.Itoa(at.(*syscall.SockaddrInet4).Port)
	own, err := net.Listen("tcp", "127.0.0.1:"+port)
	must(t, err)
	defer own.Close()
	var e exam
	widen := func() { e.ports("operator", [][2]string{{"listen.peer", ":" + port}}, []string{own.Addr().String()}) }
	if widen(); len(e.findings) > 0 {
		t.Errorf("with only its own: %v", e.findings)
	}
	other, err := net.Listen("tcp", "127.0.0.2:"+port)
	must(t, err)
	defer other.Close()
	widen()
	expectFinding(t, e.findings, Fail, "127.0.0.2:"+port)
}
