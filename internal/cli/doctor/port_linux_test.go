package doctor

import (
	"errors"
	"net"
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
