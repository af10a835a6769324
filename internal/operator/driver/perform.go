package driver

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Tools are what tasks need. They are safe for concurrent use, and what a method
// writes is synced when it returns.
type Tools interface {
	// Read, Stage and Prune are those of the write-ahead log.
	Read(name mtc.Hash) ([]byte, error)
	Stage([]wal.Entry) error
	Prune(below uint64) error
	// StageBatch and Publish are those of the public log.
	StageBatch(*node.StageBatch) error
	Publish(*window.Signed) error
	// Keep stores a proof that an operator lied.
	Keep(evidence []byte)
	// Cosign signs a window with the operator's signing key.
	Cosign(*policy.Policy, *window.Window, time.Time) (window.Signature, error)
	// Prove leaves nil in the place of each request that its owner did not make.
	Prove([]*request.Request, []request.ID)
}

// Perform does a task, and fills in its results. It does not touch the node.
func Perform(task node.Task, with Tools) (err error) {
	switch t := task.(type) {
	case *node.Prove:
		return prove(t, with)
	case *node.Rehearse:
		return reloading(t.Input, with, func() { tally.Rehearse(t.Input, t.Cache) })
	case *node.Tally:
		return reloading(t.Input, with, func() { t.Result = tally.Run(t.Input, t.Cache) })
	case *node.StageBatch:
		return with.StageBatch(t)
	case *node.StageOutcomes:
		return stageList(t.List, with)
	case *node.Index:
		t.List.Index()
	case *node.Sign:
		t.Signature, err = with.Cosign(t.Policy, t.Window, t.At)
	case *node.Publish:
		return with.Publish(t.Signed.WithChain(t.Chain))
	case *node.Settle:
		t.Run()
		return with.Prune(t.PruneBelow)
	case *node.Accuse:
		return accuse(t, with)
	default:
		return fmt.Errorf("a task of unknown type %T", task)
	}
	return err
}

// stagedPages is a million outcomes. Staging copies them, and liars can make a list a gigabyte.
const stagedPages = 2048

// stageList writes a list a part at a time, each with the header.
func stageList(list *tally.List, with Tools) error {
	for left := list.Pages; ; {
		part := &tally.List{Header: list.Header, Pages: left[:min(len(left), stagedPages)]}
		left = left[len(part.Pages):]
		if err := with.Stage(entries(node.ListWrites(part))); err != nil || len(left) == 0 {
			return err
		}
	}
}

func prove(t *node.Prove, with Tools) error {
	if t.Requests == nil {
		m, err := load(t.Policy, with.Read, t.Parcel)
		if err != nil {
			return ignoreNotFound(err) // pruned, from the node too
		}
		t.Requests = m.Body.(*message.Unpacked).Requests
	}
	if t.Only == nil {
		with.Prove(t.Requests, t.IDs)
		return nil
	}
	requests, ids := make([]*request.Request, len(t.Only)), make([]request.ID, len(t.Only))
	for i, position := range t.Only {
		requests[i], ids[i] = t.Requests[position], t.IDs[position]
	}
	with.Prove(requests, ids)
	clear(t.Requests)
	for i, position := range t.Only {
		t.Requests[position] = requests[i]
	}
	return nil
}

// reloading runs a tally that may read shelved parcels back, and returns the first failure to.
// If one has been pruned, the node has gone on to a later batch.
func reloading(in *tally.Input, with Tools, run func()) (failure error) {
	var first sync.Once
	in.Reload = func(shelved *lane.Parcel) *lane.Contents {
		raw, err := with.Read(shelved.Name)
		var m *message.Message
		if err == nil {
			m, err = message.Parse(in.Policy, raw)
		}
		if err != nil {
			first.Do(func() { failure = err })
			return nil
		}
		return m.Body.(*message.Unpacked).Contents()
	}
	run()
	return ignoreNotFound(failure)
}

func accuse(t *node.Accuse, with Tools) (err error) {
	if t.First == nil {
		t.First, err = with.Read(t.Stored)
	}
	if err == nil {
		with.Keep(evidence.New(t.First, t.Second))
	}
	return ignoreNotFound(err)
}

func ignoreNotFound(err error) error {
	if errors.Is(err, wal.ErrNotFound) {
		return nil
	}
	return err
}
