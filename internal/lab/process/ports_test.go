package process

import (
	"net"
	"os"
	"os/exec"
	"sync"
	"testing"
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
