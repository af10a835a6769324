// Package driver carries out what a node asks for: it opens a node from its
// disk, applies each Ready in the one order that is safe, and performs tasks.
// It starts no goroutine that outlives a call and reads no clock, so the
// operator and the simulator both run it.
package driver

import (
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// A World is what a node acts on. Only Commit may block.
type World interface {
	// Commit returns once the entries are synced.
	Commit([]wal.Entry) error
	Send(to int, class peer.Class, msg []byte)
	// SendStored sends the committed entry with that key, if there is one.
	SendStored(to int, name mtc.Hash)
	Answer(node.Answer)
	Validate(*node.Check)
	// Start has [Perform] called, at any later time and on any goroutine.
	Start(node.Task)
}

// Apply carries out a Ready. Its writes are synced before anything is begun that may
// rest on them. After an error the node must not be used again.
func Apply(r node.Ready, w World) error {
	if r.Err != nil {
		return r.Err
	}
	begin(r, w, true)
	if len(r.Writes) > 0 {
		if err := w.Commit(entries(r.Writes)); err != nil {
			return err
		}
	}
	begin(r, w, false)
	for _, answer := range r.Answers {
		w.Answer(answer)
	}
	for _, check := range r.Checks {
		w.Validate(check)
	}
	return nil
}

// begin carries out the sends and tasks that are early, or the others.
func begin(r node.Ready, w World, early bool) {
	for _, s := range r.Sends {
		for to := range s.To.All() {
			switch {
			case s.Early != early:
			case s.Raw == nil:
				w.SendStored(to, s.Stored)
			default:
				w.Send(to, ClassOf(s.Raw), s.Raw)
			}
		}
	}
	for _, task := range r.Tasks {
		if node.IsEarly(task) == early {
			w.Start(task)
		}
	}
}

// ClassOf returns Bulk for the messages that a close must not wait behind.
func ClassOf(raw []byte) peer.Class {
	switch kind, _, _ := message.Split(raw); kind {
	case message.Parcel, message.Page, message.Ask:
		return peer.Bulk
	}
	return peer.Control
}

// entries tags each write with its kind, so that a start can list it without reading it.
func entries(writes []node.Write) []wal.Entry {
	list := make([]wal.Entry, len(writes))
	for i, w := range writes {
		kind, _, _ := message.Split(w.Raw) // The node has framed or parsed it.
		list[i] = wal.Entry{Batch: w.Batch, Key: w.Name, Tag: tagOf(kind), Data: w.Raw}
	}
	return list
}

// tagOf files a note of a wait as a header with no name. Earlier releases pass over
// that, and would not start on a log with a tag that they do not know.
func tagOf(kind message.Kind) uint8 {
	if kind == message.Waited {
		kind = message.Header
	}
	return uint8(kind)
}
