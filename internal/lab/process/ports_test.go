package process

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"
)

// A child has a copy of its parent's sockets from fork until exec.
func TestReservedPortIsFreeWhileChildrenStart(t *testing.T) {
	var (
		children sync.WaitGroup
		done     = make(chan struct{})
	)
	for range 4 {
		children.Go(func() {
			for range 10 {
				if err := exec.Command(os.Args[0], "-test.list=^$").Run(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	go func() { children.Wait(); close(done) }()
	for {
		select {
		case <-done:
			return
		default:
			if err := reserveAndListen(); err != nil {
				t.Error(err)
			}
		}
	}
}

func reserveAndListen() error {
	var ports Ports
	defer ports.Close()
	address, err := ports.Reserve()
	if err != nil {
		return err
	}
	ln, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return ln.Close()
}

func TestNobodyElseGetsAPortOfTheBlock(t *testing.T) {
	var holder, other Ports
	defer holder.Close()
	defer other.Close()
	first, err := holder.ReserveBlock(t.Context(), blockPorts)
	if err != nil {
		t.Fatal(err)
	}
	for range 50 {
		address, err := other.Reserve()
		if err != nil {
			t.Fatal(err)
		}
		if port := int(netip.MustParseAddrPort(address).Port()); port >= first && port < first+blockPorts {
			t.Fatalf("port %d is in the block from %d", port, first)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := other.ReserveBlock(ctx, 1); err == nil {
		t.Error("the block was given twice")
	}
}
