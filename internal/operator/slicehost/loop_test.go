package slicehost

import (
	"bytes"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
	"golang.org/x/sync/semaphore"
)

func TestOnePeerQueuesOnlySoManyBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Host{ctx: t.Context(), bulk: make(chan func(), queueLength)}
		flood := func(from int) {
			for range queueLength {
				s.postMessage(stream{from, s.bulk}, int64(peer.Bulk.MaxMessage()), func() {})
			}
		}
		expect := func(when string, want int) {
			if synctest.Wait(); len(s.bulk) != want {
				t.Errorf("%s, %d of the largest messages wait, want %d", when, len(s.bulk), want)
			}
		}
		go flood(7)
		expect("with one peer", 2)
		(<-s.bulk)()
		expect("once the loop has taken one", 2)
		go flood(2)
		expect("with two peers", 4)
	})
}

func TestOnlyWellSignedMessagesReachTheSlicer(t *testing.T) {
	ca := afterOneSlice()
	var logged bytes.Buffer
	h := &Host{ctx: t.Context(), urgent: make(chan func(), 2), verifier: newMemo(message.NewVerifier())}
	h.config.Logger = slog.New(slog.NewTextHandler(&logged, nil))
	h.view.Store(&View{Summary: slicer.Summary{Policy: ca.Policy}})
	for signer, want := range []int{0, 1} { // Operator 2's signature, made by 1 and then by 2.
		signed := ca.SignSlice(signer + 1)
		signed.Signatures[0].Operator = 2
		h.Receive(2, message.Join(message.SliceSigned, signed.Marshal()))
		if len(h.urgent) != want {
			t.Errorf("signed by operator %d, %d messages are queued", signer+1, len(h.urgent))
		}
	}
	if !strings.Contains(logged.String(), "level=WARN") {
		t.Errorf("the bad signature is not a warning: %q", &logged)
	}
}

func TestSigningDoesNotWaitForTheSlicersThatClientsUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{ctx: t.Context(), urgent: make(chan func(), 2), cores: semaphore.NewWeighted(1), mended: make(chan struct{})}
		close(h.mended)
		var signed, pruned atomic.Bool
		h.tools.Prune = func(uint64) error { pruned.Store(true); return nil }
		h.tools.Sign = func(*policy.Policy, *window.Slice, time.Time) (window.Signature, error) {
			signed.Store(true)
			return window.Signature{}, nil
		}
		h.cores.TryAcquire(1)
		world{h}.Start(&slicer.Prune{})
		world{h}.Start(&slicer.Sign{})
		if synctest.Wait(); !signed.Load() || pruned.Load() {
			t.Errorf("with every shared core taken it has signed: %t, and pruned: %t", signed.Load(), pruned.Load())
		}
	})
}

// An RSA key's test waits for others to join it, and a yes for the disk.
func TestDoorsDoNotWaitForEachOthersWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{ctx: t.Context(), urgent: make(chan func(), 3), cores: semaphore.NewWeighted(1), mended: make(chan struct{})}
		close(h.mended)
		h.config.Desk = func(slicer.Task, *semaphore.Weighted) slicedriver.Desk {
			time.Sleep(time.Second)
			return nil
		}
		began := time.Now()
		for range cap(h.urgent) {
			world{h}.Start(&slicer.Examine{})
		}
		if h.jobs.Wait(); time.Since(began) != time.Second {
			t.Errorf("three waits of a second took %v", time.Since(began))
		}
	})
}
