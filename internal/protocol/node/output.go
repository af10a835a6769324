package node

import (
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// A World is what a node acts on. Only Commit may block.
type World interface {
	// Commit returns once the entries are synced.
	Commit([]wal.Entry) error
	Send(to int, class peer.Class, msg []byte)
	// SendStored sends the committed entry with that key, if there is one.
	SendStored(to int, name mtc.Hash)
	// Validate starts a check, whose verdicts go to [Node.Verdict].
	Validate(*Check)
	// Start runs a job, at any later time and on any goroutine.
	Start(Job)
}

// A Job is slow work, done beside the loop.
type Job struct {
	// Urgent jobs stand between a close and its publication.
	Urgent bool
	// Run does not touch the node. The function that it returns does, and must
	// be called as an input.
	Run func(Store) func()
}

// A Store is an operator's disk, as jobs see it. It is safe for concurrent use,
// and what a method writes is synced when it returns.
type Store interface {
	// Read, Stage and Prune are those of the write-ahead log.
	Read(name mtc.Hash) ([]byte, error)
	Stage([]wal.Entry) error
	Prune(below uint64) error
	// StageBatch and Publish are those of the public log.
	StageBatch(*window.Window, []bundle.Bundle) error
	Publish(*window.Signed) error
	// Keep stores a proof that an operator lied.
	Keep(evidence []byte)
}

// An Output is the effects of one step.
type Output struct {
	// Wait is how long the node can do without an Advance, if no input comes.
	Wait time.Duration

	writes  []wal.Entry
	size    int  // of writes
	needed  bool // an effect depends on them
	effects []func(World)
	err     error
}

// Apply carries out the effects. This is the one place where order matters: no
// hold, report, vote, signature or receipt leaves before everything that the
// node has stored is synced. After an error the node must not be used again.
func (o Output) Apply(w World) error {
	if o.err != nil {
		return o.err
	}
	if len(o.writes) > 0 {
		if err := w.Commit(o.writes); err != nil {
			return err
		}
	}
	for _, effect := range o.effects {
		effect(w)
	}
	return nil
}

// maxUnsynced is how many bytes may wait for an effect that needs them synced.
const maxUnsynced = 1 << 20

// output hands over the effects. What peers sent is kept back until something
// depends on it, so that following six lanes costs no more syncs than writing one.
func (n *Node) output() Output {
	out := n.out
	n.out = Output{err: out.err}
	if !out.needed && out.size < maxUnsynced {
		n.out.writes, n.out.size, out.writes = out.writes, out.size, nil
	}
	out.Wait = n.wake.Sub(n.now)
	return out
}

// store writes a message that belongs to a batch. With a name, it can be fetched.
func (n *Node) store(batch uint64, name mtc.Hash, raw []byte) {
	if !n.restoring {
		n.out.writes = append(n.out.writes, entry(batch, name, raw))
		n.out.size += len(raw)
	}
}

// soon adds an effect that depends on nothing stored.
func (n *Node) soon(effect func(World)) { n.out.effects = append(n.out.effects, effect) }

// afterSync adds an effect that must follow all that has been stored.
func (n *Node) afterSync(effect func(World)) {
	n.out.needed = true
	n.soon(effect)
}

func (n *Node) send(to int, class peer.Class, raw []byte) {
	n.afterSync(func(w World) { w.Send(to, class, raw) })
}

func (n *Node) broadcast(class peer.Class, raw []byte) {
	for _, p := range n.peers {
		n.send(p.number, class, raw)
	}
}

// state stores one of this operator's statements on a batch, and sends it to all.
func (n *Node) state(batch uint64, kind message.Kind, body []byte) {
	raw := message.Join(kind, body)
	n.store(batch, mtc.Hash{}, raw)
	n.broadcast(peer.Control, raw)
}

// onDisk starts a job that uses the disk. If it fails, so does the node.
func (n *Node) onDisk(urgent bool, work func(Store) error, then func()) {
	job := Job{Urgent: urgent, Run: func(s Store) func() {
		if err := work(s); err != nil {
			return func() { n.fail(err) }
		}
		return then
	}}
	n.afterSync(func(w World) { w.Start(job) })
}

// compute starts a job that needs only the processor.
func (n *Node) compute(urgent bool, work, then func()) {
	job := Job{Urgent: urgent, Run: func(Store) func() {
		work()
		return then
	}}
	n.soon(func(w World) { w.Start(job) })
}

func nothing() {}
