package operator

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/operator/driver"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	reopenPause = time.Second
	// queueLength is enough for what peers send during a slow sync.
	queueLength = 512
	// queueBytes is the most that one peer's messages may have in each queue.
	queueBytes = 2 * peer.MaxMessage
	// stepTime is how long the loop takes inputs before it acts on them, or as long as its
	// last effects took. All that came during a slow sync then goes into the next.
	stepTime = 2 * time.Millisecond
)

// A session is one life of the node. After a failed write nobody knows what is
// on the disk, so the session ends, and the next starts as after a crash.
type session struct {
	*Operator
	ctx    context.Context // ends with the session
	node   *node.Node      // only the loop touches it
	wal    *wal.Log
	stored readBack
	// offers has room for the answer to each parcel on its way. Only the loop touches it.
	offers map[mtc.Hash]chan<- node.Answer

	// The inputs, by rank. Anyone can send queries, so they have a queue of their
	// own, which no parcel waits in.
	urgent, bulk, queries chan func()
	queued                sync.Map // a *semaphore.Weighted of queueBytes, by stream

	view         atomic.Pointer[node.Summary] // for those who cannot wait for the loop
	confirmation signal

	jobs    sync.WaitGroup
	cores   *semaphore.Weighted // for the jobs that are not urgent
	closing bool                // it is pressing for a close; only the loop touches it
	lookups *source.Turns       // the cores that describe outcomes
	reports reports
}

// A failure is what ended a session.
type failure struct {
	err error
	at  time.Time
}

// runNode runs one session after another. It gives up only on damaged state.
func (o *Operator) runNode(ctx context.Context) error {
	for {
		err := o.runSession(ctx)
		if errors.Is(err, wal.ErrDamaged) {
			return errors.Join(err, errors.New(`see "Lost disk" in docs/runbooks.md`))
		}
		if ctx.Err() == nil {
			o.lastFailure.Store(&failure{err, time.Now()})
			o.log.Error("stopped issuing; starting again from the disk", "error", err)
		}
		if !pace.For(ctx, reopenPause) {
			return nil
		}
	}
}

func (o *Operator) runSession(ctx context.Context) error {
	cores := runtime.GOMAXPROCS(0)
	n, log, err := o.openNode()
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(ctx)
	s := &session{
		Operator: o, ctx: ctx, node: n, wal: log, offers: map[mtc.Hash]chan<- node.Answer{},
		urgent: make(chan func(), queueLength), bulk: make(chan func(), queueLength), queries: make(chan func(), queueLength),
		cores:   semaphore.NewWeighted(int64(max(1, cores-1))),
		lookups: source.NewTurns(max(1, cores-1)),
	}
	s.view.Store(&node.Summary{Recovering: true, Policy: n.Summary().Policy})
	o.session.Store(s)
	o.changed.notify()
	err = s.loop()
	o.session.Store(nil)
	end()
	s.setClosing(false)
	o.desk.Update(line.Credit{}, 0)
	o.desk.Shut()
	n.Abandon()
	s.jobs.Wait()
	return cmp.Or(err, log.Close())
}

func (s *session) loop() error {
	timer := time.NewTimer(0)
	var applying time.Duration
	for {
		input := func() {}
		select {
		case <-s.ctx.Done():
			return nil
		case <-timer.C:
		case input = <-s.urgent:
		case input = <-s.bulk:
		case input = <-s.queries:
		}
		s.node.Tick(s.parts.now())
		for until := time.Now().Add(max(stepTime, applying)); input != nil; input = s.nextInput(until) {
			input()
		}
		s.node.Tick(s.parts.now())
		s.watchClose()
		s.node.SetLoad(s.load())
		ready := s.node.Advance()
		timer.Reset(ready.Wait)
		began := time.Now()
		if err := driver.Apply(ready, world{s}); err != nil {
			return err
		}
		applying = time.Since(began)
		s.updateView()
		s.watchClose()
	}
}

// nextInput returns an input that is waiting, urgent ones first, or nil.
func (s *session) nextInput(until time.Time) func() {
	if time.Now().After(until) {
		return nil
	}
	for _, queue := range []chan func(){s.urgent, s.bulk, s.queries} {
		select {
		case input := <-queue:
			return input
		default:
		}
	}
	return nil
}

func (s *session) updateView() {
	old, now := s.view.Load(), s.node.Summary()
	s.desk.SetLeft(now.Left)
	s.desk.Update(now.Credit, now.Up)
	last, before := now.Outcomes.Last(), old.Outcomes.Last()
	published := last != nil && (before == nil || last.Batch != before.Batch)
	news := last != before || now.Recovering != old.Recovering || now.Policy != old.Policy
	if news || now.Confirmed != old.Confirmed || now.Closed != old.Closed || now.Windows != old.Windows || now.Doors != old.Doors || now.ReadLong != old.ReadLong {
		s.view.Store(new(now))
		s.confirmation.notify()
	}
	if now.Closed.Reason != "" && old.Closed.Reason == "" {
		s.desk.Shut()
	}
	if news {
		s.changed.notify()
	}
	if published && !old.Recovering {
		s.counters.followed(last, s.parts.now().Sub(s.policy.Close(last.Batch)))
	}
}

// post hands the loop an input, unless the session ends first.
func (s *session) post(queue chan func(), input func()) {
	select {
	case queue <- input:
	case <-s.ctx.Done():
	}
}

// ask runs f on the loop, and waits for it.
func (s *session) ask(f func(*node.Node)) error {
	done := make(chan struct{})
	s.post(s.queries, func() {
		f(s.node)
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-s.ctx.Done():
		return errCatchingUp()
	}
}

// ready returns the session, once it may answer clients.
func (o *Operator) ready() (*session, error) {
	s := o.session.Load()
	if s == nil || s.view.Load().Recovering {
		return nil, errCatchingUp()
	}
	return s, nil
}

func errCatchingUp() error {
	return &api.RetryError{Reason: "this operator is catching up with the others", After: time.Second}
}

// inbox checks peers' messages on their own goroutines, and queues them.
type inbox struct{ *Operator }

func (in inbox) Receive(from int, raw []byte) {
	s := in.session.Load()
	if s == nil {
		return
	}
	m, err := message.Decode(s.view.Load().Policy, in.parts.keys, raw)
	if err != nil {
		in.badMessages[from].Do(func() { in.log.Warn("dropped a peer's message", "peer", from, "error", err) })
		return
	}
	s.postMessage(stream{from, driver.ClassOf(raw)}, len(raw), func() { s.node.Receive(from, m) })
}

// A stream is one peer's messages of one class.
type stream struct {
	peer  int
	class peer.Class
}

// postMessage is post for a message of that size. It waits while its stream has its fill.
func (s *session) postMessage(from stream, size int, input func()) {
	queue := s.urgent
	if from.class == peer.Bulk {
		queue = s.bulk
	}
	stored, _ := s.queued.LoadOrStore(from, semaphore.NewWeighted(queueBytes))
	room := stored.(*semaphore.Weighted)
	if room.Acquire(s.ctx, int64(size)) == nil {
		s.post(queue, func() {
			room.Release(int64(size))
			input()
		})
	}
}

func (in inbox) Disconnected(peer int) {
	in.acme.Accounts.Disconnected(peer)
	if s := in.session.Load(); s != nil {
		s.post(s.urgent, func() { s.node.Disconnected(peer) })
	}
}
