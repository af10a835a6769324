// Package checking lets workers check sites, keys and owners' signatures for a core.
//
// The core decides everything: what is tried and when, each host's limits, what a result
// means, and what is stored. A worker only takes steps. So its work can go to another at
// any moment, and nothing that it says after its link has broken is heard.
//
//	message.go  what the two ends say
//	encoding.go its bytes
//	core.go     a worker, as a validate.Checker of the core's
//	prove.go    signatures that the core has one check
//	doubt.go    what the core does not take from one
//	worker.go   the worker's end
package checking

import (
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

// Path is where a worker opens its link.
const Path = link.Root + "Check"

// A task is from the core. The first is a setup, and each has one of the fields after ID.
type task struct {
	ID       uint64
	Step     *validate.Step
	Prove    [][]byte // requests
	Setup    *setup
	Finalize *finalize // its answer is one of Proofs: the key to certify, or nothing
}

// A finalize is an ACME call, the key that must have signed it, and the names of its order.
type finalize struct {
	Body  []byte
	Key   []byte
	Names []string
}

type setup struct {
	Policy   []byte
	Settings validate.Settings
}

// A report is from the worker. With only an ID, it says that a step has begun.
type report struct {
	ID     uint64
	Result *validate.Result
	Proofs []string // for each request, why it is not its owner's, or nothing
	Room   *validate.Room
	// Allowances come with a Room: the worker's settings that only a lab should have.
	Allowances []string
}
