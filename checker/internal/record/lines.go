package record

import (
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
)

// A Line has the members of every type of line that the checker reads.
// internal/lab/record.md says which type has which.
type Line struct {
	Type string
	Time time.Time

	// The run.
	Version    int
	Scenario   string
	Policy     string
	FirstBatch uint64 `json:"first_batch"`
	Batches    uint64
	Stops      bool
	Open       bool
	Every      int
	Liars      []int
	Mirrors    []string
	Doors      map[string][]string
	Action     string
	Detail     string
	Lines      int

	// Clients.
	Site        uint64
	Attempt     int
	Operator    int
	Class       string
	Expect      string
	Method      string
	Names       []string
	Account     []byte
	Key         []byte
	ID          string
	Order       string
	Rejected    bool
	Raw         []byte
	State       string
	Inclusion   *Inclusion
	Published   uint64
	Status      *Status
	Certificate []byte
	Error       string

	// Revocations.
	By   string
	Held []uint64

	// Sites.
	Name     string
	Answer   string
	Behavior string
	Flag     int
	Tag      string
	Value    string

	// Observers.
	Source  string
	Window  format.Hash
	Slice   format.Hash
	Number  uint64
	Signers []int
	Batch   uint64
	Started time.Time
	Count   uint64
	Root    format.Hash
	Index   uint64
	Entries [][]byte
}

// An Inclusion says that a signed slice has a request's entry.
type Inclusion struct {
	Entry   format.Place
	Path    []format.Hash
	Slice   format.Hash
	Signers []int
}

// A Status is an operator's answer about a request.
type Status struct {
	ID       string
	State    string
	Batch    uint64
	Detail   string
	Verdicts []struct {
		Operator   int
		Yes, Final bool
		Problem    string
	}
	Entries     []format.Place
	Certificate []byte
}
