package rig

import "time"

// Operators and Quorum size the consortium.
const Operators, Quorum = 7, 5

// FirstBatch is 2 because CometBFT makes block 1 as soon as it starts.
const FirstBatch = 2

// A Setup is the first thing that a node reads from its standard input.
type Setup struct {
	Self int
	Dir  string
	// Peers are the addresses of Lantern's links, and Own those of a core's own,
	// by operator. At Self is the address to listen on.
	Peers, Own map[int]string
}

// A Close follows on standard input for each batch.
type Close struct {
	Batch uint64
	Lie   bool          // propose a cut whose data nobody has
	Late  time.Duration // for this long, lack some data of every cut
}

// A Kind is a kind of Event.
type Kind int

// The kinds.
const (
	Ready   Kind = iota // the node is connected and may vote
	Signed              // it has signed Value for Step of Round
	Decided             // it knows the cut in Value, and has computed the window
)

// An Event is what a node writes to its standard output.
type Event struct {
	Kind        Kind
	Node        int
	Batch       uint64
	Round       int
	Step, Value string
	NextLeader  int // with Decided: who leads round 0 of the next batch
}
