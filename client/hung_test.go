package client

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Writing to a pipe that nobody reads hangs, as a mount does whose server is away.
func TestAHungWebRootHoldsUpNoOtherAndEndsWithTheRun(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Period: time.Hour}, 7)
	public, _, _ := ed25519.GenerateKey(nil)
	account, _ := x509.MarshalPKIXPublicKey(public)
	r := &request.Request{Batch: p.OpenBatch(time.Now()) + 1, Method: request.HTTP01, Account: account, Key: account, Names: []string{"a.test"}}
	challenges, err := Challenges(p, r)
	if err != nil {
		t.Fatal(err)
	}
	hung := t.TempDir()
	pipe := filepath.Join(hung, responseFile(challenges[0].Token))
	if err := errors.Join(os.MkdirAll(filepath.Dir(pipe), 0o755), syscall.Mkfifo(pipe, 0o644)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan int, 2)
	orders := []Order{{Request: r, Solver: WebRoot(hung)}, {Request: r, Solver: WebRoot(filepath.Join(hung, "missing"))}}
	go New(p, Options{}).ObtainAll(ctx, orders, func(i int, _ []byte, _ error) { ended <- i })
	for _, want := range []int{1, 0} {
		select {
		case got := <-ended:
			if cancel(); got != want {
				t.Fatalf("order %d has ended before order %d", got, want)
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("order %d does not end", want)
		}
	}
}
