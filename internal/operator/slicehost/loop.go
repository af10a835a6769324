package slicehost

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

const (
	// queueLength is enough for what peers send during a slow sync.
	queueLength = 512
	// callPause gathers calls, so that the slicer does not take a step for each request.
	callPause = 2 * time.Millisecond
)

// loop gives the slicer all that came during its last step, so that one sync serves it all.
func (h *Host) loop() error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var chain *window.Chain
	for {
		input := func() {}
		select {
		case <-h.ctx.Done():
			return context.Cause(h.ctx)
		case <-timer.C:
		case <-h.calls.ready:
		case input = <-h.urgent:
		case input = <-h.bulk:
		}
		h.machine.Tick(h.config.Now())
		input()
		for _, queue := range []chan func(){h.urgent, h.bulk} {
			for range len(queue) {
				(<-queue)()
			}
		}
		for _, call := range h.calls.take() {
			call(h.machine)
		}
		if now := h.store.Chain(); now != chain {
			chain = now
			h.machine.Learn(chain)
		}
		h.machine.Tick(h.config.Now())
		ready := h.machine.Advance()
		timer.Reset(ready.Wait)
		if err := slicedriver.Apply(ready, world{h}); err != nil {
			return err
		}
		h.look()
		h.config.Stepped(h.View(), ready.Answers)
		if h.lacking > 0 && h.View().Stored >= h.lacking {
			return ErrReopen
		}
	}
}

// post hands the loop an input, unless Run ends first.
func (h *Host) post(queue chan func(), input func()) {
	select {
	case queue <- input:
	case <-h.ctx.Done():
	}
}

// A stream is what one peer sends to one queue.
type stream struct {
	from  int
	queue chan func()
}

// Receive implements [peer.Handler]. It checks a message's signatures on the caller's goroutine,
// so that a peer's messages cost only that peer's stream.
func (h *Host) Receive(from int, raw []byte) {
	m, err := message.DecodeSliced(h.policy(), h.verifier, raw)
	if err != nil {
		h.complaints[from].Do(func() { h.config.Logger.Warn("dropped a peer's message", "peer", from, "error", err) })
		return
	}
	queue := h.urgent
	if message.IsBulk(raw) {
		queue = h.bulk
	}
	h.postMessage(stream{from, queue}, int64(len(raw)), func() { h.machine.Receive(from, m) })
}

// postMessage is post for a message of that size. It waits while its stream has its fill.
func (h *Host) postMessage(from stream, size int64, input func()) {
	stored, _ := h.queued.LoadOrStore(from, semaphore.NewWeighted(int64(limit.SliceInbox.Most)))
	room := stored.(*semaphore.Weighted)
	if room.Acquire(h.ctx, size) == nil {
		h.post(from.queue, func() {
			room.Release(size)
			input()
		})
	}
}

// Disconnected implements [peer.Handler].
func (h *Host) Disconnected(peer int) { h.post(h.urgent, func() { h.machine.Disconnected(peer) }) }

// world is the [slicedriver.World].
type world struct{ *Host }

// Commit and Prune do nothing for a stand-in.
func (w world) Commit(entries []wal.Entry) error {
	if w.lacking > 0 {
		return nil
	}
	return w.wal.Commit(entries)
}

func (w world) Prune(below uint64) error {
	if w.lacking > 0 {
		return nil
	}
	return w.wal.Prune(below)
}

func (w world) Send(to int, class peer.Class, raw []byte) { w.config.Network.Send(to, class, raw) }

// Answer leaves the answers to the loop, which gives them once the view shows their causes.
func (w world) Answer(slicer.Answer) {}

func (w world) SendStored(to int, name mtc.Hash) {
	w.config.Network.SendLazy(to, func() []byte {
		raw, _ := w.wal.Read(name) // The peer asks another.
		return raw
	})
}

// Start leaves a core free for the urgent tasks. One that mostly waits takes none, or
// each door's parcels would wait for all that the other doors' are waiting for.
func (w world) Start(task slicer.Task) {
	w.jobs.Go(func() {
		if _, serves := task.(*slicer.Recall); !serves && !w.awaitMending() {
			return
		}
		tools := w.tools
		switch task.(type) {
		case *slicer.Prepare, *slicer.Examine:
			tools.Desk = mortalDesk{w.config.Desk(task, w.cores), w.ctx}
		case *slicer.Recall, *slicer.Backfill, *slicer.CopyEndings, *slicer.Prune:
			if w.cores.Acquire(w.ctx, 1) != nil {
				return
			}
			defer w.cores.Release(1)
		}
		err := tools.Perform(task)
		w.post(w.urgent, func() { w.machine.Done(task, err) })
	})
}

// A mortalDesk stops waiting for its disks when the slicer's life ends. The next life can vote and sign without them.
type mortalDesk struct {
	slicedriver.Desk
	life context.Context
}

func (d mortalDesk) GrantAll(candidates []verdict.Candidate) []request.Verdict {
	return slicedriver.GrantAll(d.Desk, candidates)
}

func (d mortalDesk) Sync() error {
	synced := make(chan error, 1)
	go func() { synced <- d.Desk.Sync() }()
	select {
	case err := <-synced:
		return err
	case <-d.life.Done():
		return d.life.Err()
	}
}
