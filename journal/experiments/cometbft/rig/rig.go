// Package rig is all of a node but its agreement core: it exchanges reports over
// Lantern's links, and takes 100 ms to evaluate a cut.
package rig

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	evaluation = 100 * time.Millisecond
	// GossipGap is the time between repeats of what a peer may have missed.
	GossipGap = 500 * time.Millisecond

	reportKind = 0 // other first bytes are the core's
)

// A Core decides one cut for each batch, and calls [Node.Decide] with it.
type Core interface {
	peer.Handler
	Run(ctx context.Context)
}

// A Cut is a batch, its reporters, and a mark of the proposer's start. The mark
// stands for its report, which differs after a lost disk.
type Cut = mtc.Hash

const atReporters, atMark, atLie = 8, 16, 24

// Reporters returns the operators whose reports make a cut.
func Reporters(c Cut) policy.Set { return policy.Set(binary.BigEndian.Uint64(c[atReporters:])) }

// A Node is the operator around a Core. It is safe for concurrent use.
type Node struct {
	Setup
	Policy *policy.Policy
	Keys   *keys.Keys
	Links  *peer.Network
	Boot   uint64 // random for each start

	core Core

	mu       sync.Mutex
	events   *json.Encoder
	changed  chan struct{}
	last     Close
	closedAt time.Time
	reports  map[uint64]policy.Set
	first    map[uint64]policy.Set // the first quorum of them
	windows  map[Cut]bool          // false while one is being computed
}

// Check ends the node on an error, which fails the trial.
func Check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Must is Check for a call with a result.
func Must[T any](v T, err error) T {
	Check(err)
	return v
}

// Main runs a node until its standard input ends.
func Main(newCore func(*Node) Core) {
	in := json.NewDecoder(os.Stdin)
	n := &Node{
		Boot: rand.Uint64(), events: json.NewEncoder(os.Stdout), changed: make(chan struct{}),
		reports: map[uint64]policy.Set{}, first: map[uint64]policy.Set{}, windows: map[Cut]bool{},
	}
	Check(in.Decode(&n.Setup))
	p, all := policytest.New(policy.Policy{}, Operators)
	n.Policy, n.Keys = p, all[n.Self-1]
	n.Links = Must(peer.New(p, n.Self, n.Keys.Peer, n.Peers, slog.New(slog.DiscardHandler)))
	n.core = newCore(n)
	ctx, listener := context.Background(), Must(net.Listen("tcp", n.Peers[n.Self]))
	go func() { Check(n.Links.Run(ctx, listener, n, http.NotFoundHandler())) }()
	go n.core.Run(ctx)
	go func() {
		for range time.Tick(GossipGap) {
			n.sendReport()
		}
	}()
	disk := n.OpenLog("reports", func(wal.Entry) error { return nil })
	for c := (Close{}); in.Decode(&c) == nil; {
		Check(disk.Commit([]wal.Entry{{Batch: c.Batch, Data: []byte{reportKind}}}))
		n.update(func() { n.last, n.closedAt = c, time.Now() })
		time.AfterFunc(c.Late, func() { n.update(func() {}) })
		n.addReport(n.Self, c.Batch)
		n.sendReport()
	}
}

// OpenLog opens a write-ahead log in the node's directory.
func (n *Node) OpenLog(name string, replay func(wal.Entry) error) *wal.Log {
	dir := filepath.Join(n.Dir, name)
	Check(os.MkdirAll(dir, 0o700))
	return Must(wal.Open(wal.Dir(dir), func(e wal.Entry, load func() ([]byte, error)) error {
		e.Data = Must(load())
		return replay(e)
	}))
}

func (n *Node) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
}

// Changed is closed when Cut or Evaluate may next have another answer.
func (n *Node) Changed() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.changed
}

// Await waits until a condition on Cut or Evaluate holds, or ctx ends.
func (n *Node) Await(ctx context.Context, condition func() bool) bool {
	for changed := n.Changed(); !condition(); changed = n.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Broadcast sends a message to all other operators.
func (n *Node) Broadcast(msg []byte) {
	for to := range n.Policy.Members().All() {
		if to != n.Self {
			n.Links.Send(to, peer.Control, msg)
		}
	}
}

// Closed returns the last batch that has closed.
func (n *Node) Closed() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.last.Batch
}

// sendReport names the reports that it has too, as a stand-in for fetching them.
func (n *Node) sendReport() {
	n.mu.Lock()
	msg := binary.BigEndian.AppendUint64([]byte{reportKind}, n.last.Batch)
	if time.Since(n.closedAt) > GossipGap {
		for operator := range n.reports[n.last.Batch].All() {
			msg = append(msg, byte(operator))
		}
	}
	n.mu.Unlock()
	n.Broadcast(msg)
}

func (n *Node) addReport(operator int, batch uint64) {
	n.update(func() {
		if n.reports[batch] = n.reports[batch].With(operator); n.reports[batch].Len() == Quorum {
			n.first[batch] = cmp.Or(n.first[batch], n.reports[batch])
		}
	})
}

// Receive takes reports, and passes the rest to the core.
func (n *Node) Receive(from int, msg []byte) {
	if msg[0] != reportKind {
		n.core.Receive(from, msg)
	} else if batch := binary.BigEndian.Uint64(msg[1:]); batch != 0 {
		n.addReport(from, batch)
		for _, operator := range msg[9:] {
			n.addReport(int(operator), batch)
		}
	}
}

// Disconnected tells the core.
func (n *Node) Disconnected(operator int) { n.core.Disconnected(operator) }

// Cut returns the cut that this node would propose, once it has five reports.
func (n *Node) Cut(batch uint64) (c Cut, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	binary.BigEndian.PutUint64(c[:], batch)
	binary.BigEndian.PutUint64(c[atReporters:], uint64(n.first[batch]))
	binary.BigEndian.PutUint64(c[atMark:], n.Boot)
	if n.last.Lie {
		c[atLie] = 1
	}
	return c, n.first[batch] != 0
}

// Evaluate sets the work on a cut going, if its data is here.
func (n *Node) Evaluate(c Cut) (hasData, done bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if done, started := n.windows[c]; started {
		return true, done
	}
	if c[atLie] != 0 || Reporters(c)&^n.reports[binary.BigEndian.Uint64(c[:])] != 0 || time.Since(n.closedAt) < n.last.Late {
		return false, false
	}
	n.windows[c] = false
	time.AfterFunc(evaluation, func() { n.update(func() { n.windows[c] = true }) })
	return true, false
}

// AwaitWindow waits until a cut has been evaluated.
func (n *Node) AwaitWindow(c Cut) {
	n.Await(context.Background(), func() bool { _, done := n.Evaluate(c); return done })
}

// Decide announces a decision, once the node could sign its window.
func (n *Node) Decide(batch uint64, c Cut, nextLeader int) {
	go func() {
		n.AwaitWindow(c)
		n.Emit(Event{Kind: Decided, Batch: batch, Value: c.String(), NextLeader: nextLeader})
	}()
}

// Emit tells the driver of an event.
func (n *Node) Emit(e Event) {
	n.mu.Lock()
	defer n.mu.Unlock()
	e.Node = n.Self
	Check(n.events.Encode(e))
}
