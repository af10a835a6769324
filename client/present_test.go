package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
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
