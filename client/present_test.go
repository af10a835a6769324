package client_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A slow solver takes its time to put responses up.
type slow time.Duration

func (slow) Method() request.Method { return request.HTTP01 }

func (s slow) Present(ctx context.Context, _ []client.Challenge) error {
	pace.For(ctx, time.Duration(s))
	return ctx.Err()
}

func (slow) Remove(context.Context, []client.Challenge) error { return nil }

// obtainWithin returns how many of the orders have certificates after some batches.
func (w *world) obtainWithin(t *testing.T, batches int, orders []client.Order) int {
	ctx, cancel := context.WithDeadline(t.Context(), w.Policy.Close(uint64(batches-1)).Add(10*time.Minute))
	defer cancel()
	var got atomic.Int64
	go w.client.ObtainAll(ctx, orders, func(_ int, der []byte, _ error) {
		if der != nil {
			got.Add(1)
		}
	})
	w.runBatches(t, batches)
	<-ctx.Done()
	return int(got.Load())
}

func TestSlowSolvers(t *testing.T) {
	simulate(t, "one that hangs holds up no other", func(t *testing.T, w *world) {
		orders := []client.Order{w.order(t, "a.test", slow(24*time.Hour), new(int)), w.order(t, "b.test", new(client.Standalone), new(int))}
		if got := w.obtainWithin(t, 1, orders); got != 1 {
			t.Errorf("%d have certificates", got)
		}
	})
	simulate(t, "the caller's own are called one at a time", func(t *testing.T, w *world) {
		orders := []client.Order{w.order(t, "a.test", slow(40*time.Minute), new(int)), w.order(t, "b.test", slow(40*time.Minute), new(int))}
		time.AfterFunc(50*time.Minute, func() {
			if sent := len(w.Pending()); sent != 1 {
				t.Errorf("%d have been sent, in the time for one", sent)
			}
		})
		if got := w.obtainWithin(t, 2, orders); got != len(orders) {
			t.Errorf("%d have certificates", got)
		}
	})
	simulate(t, "one that needs hours for all its orders", func(t *testing.T, w *world) {
		w.gate(func(r *request.Request) error {
			if r.Expired(w.Policy, w.Policy.OpenBatch(time.Now())) {
				return api.ErrExpired
			}
			return nil
		}, 1, 2, 3, 4, 5, 6, 7)
		var orders []client.Order
		for _, name := range names(25) {
			orders = append(orders, w.order(t, name, slow(9*time.Minute), new(int)))
		}
		if got := w.obtainWithin(t, 4, orders); got != len(orders) {
			t.Errorf("%d have certificates", got)
		}
	})
}

func TestWebRootNamesALinkOut(t *testing.T) {
	root := t.TempDir()
	link := filepath.Join(root, ".well-known/acme-challenge")
	if err := errors.Join(os.Mkdir(filepath.Dir(link), 0o755), os.Symlink(t.TempDir(), link)); err != nil {
		t.Fatal(err)
	}
	if err := client.WebRoot(root).Present(t.Context(), challenge()); err == nil || !strings.Contains(err.Error(), link+" is a link") {
		t.Errorf("got %v", err)
	}
}

// This is on the real clock, since a pipe that nobody reads would stop a simulated one.
func TestASiteIsIssuedBesideAHungWebRoot(t *testing.T) {
	t.Parallel()
	w := &world{Issuer: issuertest.New(t, policy.Policy{Period: 3 * time.Second})}
	w.client = client.New(w.Policy, client.Options{HTTP: &http.Client{Transport: w.Network()}})
	root := t.TempDir()
	hung, sound := w.order(t, "a.test", client.WebRoot(root), new(int)), w.order(t, "b.test", client.WebRoot(t.TempDir()), new(int))
	challenges, err := client.Challenges(w.Policy, hung.Request)
	if err != nil {
		t.Fatal(err)
	}
	pipe := filepath.Join(root, ".well-known/acme-challenge", challenges[0].Token)
	if err := errors.Join(os.MkdirAll(filepath.Dir(pipe), 0o755), syscall.Mkfifo(pipe, 0o644)); err != nil {
		t.Fatal(err)
	}
	hung.Account = nil // or a new request would have another file
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var closing sync.WaitGroup
	defer closing.Wait()
	defer cancel()
	closing.Go(func() {
		for ctx.Err() == nil {
			w.RunBatch(ctx, everyone)
		}
	})
	w.client.ObtainAll(ctx, []client.Order{hung, sound}, func(i int, der []byte, err error) {
		if cancel(); (der != nil) != (i == 1) {
			t.Errorf("order %d has ended with %v", i, err)
		}
	})
}
