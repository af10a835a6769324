// Package slicedriver carries out what a [slicer.Machine] asks for: it opens a slicer from its
// disk, applies each Ready in the one order that is safe, and performs tasks. It starts no
// goroutine and reads no clock, so the operator and the simulator both run it.
package slicedriver

import (
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Open starts a slicer from its write-ahead log, which the caller must close. Nothing on a
// disk says that it is not an old copy, so the slicer then recovers from its peers.
func Open(c slicer.Config, fs wal.FS, clock time.Time) (*slicer.Machine, *wal.Log, error) {
	writes, log, err := read(fs, c.Policy)
	if err != nil {
		return nil, nil, err
	}
	machine, err := slicer.Restore(c, clock, writes)
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return machine, log, nil
}

// Check fails with [wal.ErrDamaged] if no slicer could start from a write-ahead log. It changes nothing.
func Check(dir string, p *policy.Policy) error {
	return wal.Inspect(dir, func(fs wal.FS) error {
		_, log, err := read(fs, p)
		if err != nil {
			return err
		}
		return log.Close()
	})
}

func read(fs wal.FS, p *policy.Policy) (writes []slicer.Write, _ *wal.Log, _ error) {
	log, err := wal.Open(fs, func(e wal.Entry, load func() ([]byte, error)) error {
		raw, err := load()
		writes = append(writes, slicer.Write{Until: e.Batch, Name: e.Key, Raw: raw})
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if slice := slicer.FirstMissing(p, writes); slice > 0 {
		return nil, nil, errors.Join(fmt.Errorf("%w: the files with slice %d are missing", wal.ErrDamaged, slice), log.Close())
	}
	return writes, log, nil
}

// A World is what a slicer acts on. Only Commit may block.
type World interface {
	// Commit returns once the entries are synced.
	Commit([]wal.Entry) error
	Send(to int, class peer.Class, raw []byte)
	// SendStored sends the committed entry with that key, if there is one.
	SendStored(to int, name mtc.Hash)
	Answer(slicer.Answer)
	// Start has [Tools.Perform] called, at any later time and on any goroutine.
	Start(slicer.Task)
}

// Apply carries out a Ready. Its writes are synced before anything is begun that may
// rest on them. After an error the slicer must not be used again.
func Apply(r slicer.Ready, w World) error {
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
	return nil
}

// begin carries out the sends and tasks that are early, or the others.
func begin(r slicer.Ready, w World, early bool) {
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
		if slicer.IsEarly(task) == early {
			w.Start(task)
		}
	}
}

// ClassOf returns Bulk for the messages that a vote must not wait behind.
func ClassOf(raw []byte) peer.Class {
	if message.IsBulk(raw) {
		return peer.Bulk
	}
	return peer.Control
}

func entries(writes []slicer.Write) []wal.Entry {
	list := make([]wal.Entry, len(writes))
	for i, w := range writes {
		kind, _, _ := message.Split(w.Raw) // The slicer has framed or parsed it.
		list[i] = wal.Entry{Batch: w.Until, Key: w.Name, Tag: uint8(kind), Data: w.Raw}
	}
	return list
}
