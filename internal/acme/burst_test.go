package acme

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/request"
)

// slowLinks have what the peers have sent to operator 1, and it has not read.
type slowLinks [8]chan []byte

func (l *slowLinks) take(from, to int, packet []byte) bool {
	if l == nil || to != 1 {
		return false
	}
	l[from] <- packet
	return true
}

// readSlowly has operator 1 read so many bytes a second from each peer, until stop is called.
func (w *world) readSlowly(rate int) (stop func()) {
	var (
		links     slowLinks
		readers   sync.WaitGroup
		ctx, over = context.WithCancel(w.ctx)
	)
	for from := 2; from <= 7; from++ {
		links[from] = make(chan []byte, 1<<16)
		readers.Go(func() {
			for {
				select {
				case packet := <-links[from]:
					if pace.For(ctx, time.Duration(len(packet))*time.Second/time.Duration(rate)+time.Duration(from)) {
						w.operator(1).Receive(from, packet)
					}
				case <-ctx.Done():
					return
				}
			}
		})
	}
	w.slowLinks.Store(&links)
	return func() {
		w.slowLinks.Store(nil)
		over()
		readers.Wait()
	}
}

func inBurstWorld(t *testing.T, test func(*world)) {
	if testing.Short() {
		t.Skip("it takes thousands of owners")
	}
	inWorld(t, Config{Limits: Limits{NewAccounts: 1e6, Source: 1e6}}, test)
}

// The door needs about half a minute to read what this burst leads to.
func TestBurstAtADoorThatReadsSlowlyLosesNoOwner(t *testing.T) {
	inBurstWorld(t, func(w *world) { w.ok(w.burst(1500, 30_000)) })
}

// A new account needs a quorum's answer within its one call.
func TestBurstAtADoorThatHardlyReadsLosesNoOwner(t *testing.T) {
	inBurstWorld(t, func(w *world) { w.ok(w.burst(500, 2000)) })
}

func TestKnownBugABurstThatOutlastsACallLosesOwners(t *testing.T) {
	inBurstWorld(t, func(w *world) { knownbug.Shows(t, w.burst(300, 100)) })
}

// burst brings new owners, who exit at their first error, to a door that reads at some rate.
func (w *world) burst(owners, rate int) error { return w.burstOf(owners, rate, w.obtain) }

func (w *world) burstOf(owners, rate int, obtain func(*acmeclient.Client, []string) error) error {
	w.stop(7)
	w.room.Store(new(serve.Ample)) // so that calls are parked
	defer w.readSlowly(rate)()
	var running sync.WaitGroup
	lost := make(chan error, owners)
	for i := range owners {
		time.Sleep(2 * time.Millisecond)
		running.Go(func() {
			names := []string{fmt.Sprintf("site%d.test", i)}
			for i%100 == 0 && len(names) < 30 {
				names = append(names, fmt.Sprint("n", len(names), ".", names[0]))
			}
			if err := obtain(w.client(1), names); err != nil {
				lost <- err
			}
		})
	}
	if running.Wait(); len(lost) == 0 {
		return nil
	}
	count := len(lost)
	return fmt.Errorf("%d of %d owners were lost, the first by: %w", count, owners, <-lost)
}

// obtain takes a new owner as far as its entry.
func (w *world) obtain(c *acmeclient.Client, names []string) error {
	a, err := c.Register(w.ctx, newKey())
	if err != nil {
		return err
	}
	o, err := a.NewOrder(w.ctx, names...)
	if err != nil {
		return err
	}
	if err := a.Validate(w.ctx, o, request.DNS01); err != nil {
		return err
	}
	return a.Finalize(w.ctx, o, newKey())
}

func TestBurstOfNewAccountsKeepsNoOwnerFromThePeers(t *testing.T) {
	inWorld(t, Config{Limits: Limits{NewAccounts: 1e6, Source: 1e6}}, func(w *world) {
		a := w.owner()
		defer w.readSlowly(1600)() // about 180 answers a second
		var burst sync.WaitGroup
		defer burst.Wait()
		for range 3000 {
			time.Sleep(time.Millisecond)
			burst.Go(func() {
				if _, err := w.client(1).Register(w.ctx, newKey()); err != nil {
					t.Error(err)
				}
			})
		}
		start := time.Now()
		if _, err := a.Post(w.ctx, a.URL, nil, nil); err != nil || time.Since(start) > holdPoll/2 {
			t.Errorf("reading an account took %v: %v", time.Since(start), err)
		}
	})
}
