// Package ration shares out what outlasts a batch: the disk, and the revocation lists.
//
// One [Cost] is charged twice. A front door charges its [Clients], so that none of them can
// use up the door. Every operator charges the door, in a [Ledger], so that a door which
// charges nobody can use up only its own share.
package ration

import "github.com/lantern-trust/lantern/request"

// A Cost is what some requests leave behind if they are granted.
type Cost struct {
	// Bytes are kept for a window: in the outcomes, the log and the observations.
	Bytes int
	// Keys is the size of owners' revocation lists that name a key. Every verifier
	// downloads those, and a key is kept for ever.
	Keys int
	// Entries is the size of owners' other revocation lists.
	Entries int
	// Issues says that one of the requests is for a certificate.
	Issues bool
}

const (
	recordSize = 72 // what is kept with a request, and its place in the index
	entrySize  = 48 // a log entry, less its names
	// EvidenceSize is an observation on disk, less its name and what its site has added.
	EvidenceSize = 128
)

// Plus returns the cost of both.
func (c Cost) Plus(d Cost) Cost {
	return Cost{c.Bytes + d.Bytes, c.Keys + d.Keys, c.Entries + d.Entries, c.Issues || d.Issues}
}

// Of returns the cost of a request. That of a finalized order leaves out its challenges.
func Of(r *request.Request) Cost {
	c := Cost{Bytes: recordSize + r.Size() - len(r.Proof), Issues: r.Revocation == nil}
	switch {
	case c.Issues:
		c.Bytes += entrySize
	case r.Method == request.Approval: // A list has room for it beside all that the ledgers allow.
	case len(r.Revocation.List.Keys()) > 0:
		c.Keys = r.Revocation.List.Size()
	default:
		c.Entries = r.Revocation.List.Size()
	}
	if c.Issues && r.Method == request.ACME {
		c.Bytes += EvidenceSize // the line that ties it to its order
	}
	for _, name := range r.Names {
		if c.Issues {
			c.Bytes += 2 + len(name)
		}
	}
	return c.Plus(OfChecks(r))
}

// OfChecks returns the part of a request's cost that is spent once its names have passed.
func OfChecks(r *request.Request) Cost {
	c := Cost{Issues: r.Revocation == nil}
	if r.Method.IsChallenge() {
		for _, name := range r.Names {
			c.Bytes += OfChallenge(name).Bytes
		}
	}
	return c
}

// OfChallenge returns the cost of checking one name.
func OfChallenge(name string) Cost { return Cost{Bytes: EvidenceSize + len(name), Issues: true} }

// A Claim is a cost that a client asks its front door to bear.
type Claim struct {
	Cost
	// Payer names a source, or an account that has limits of its own.
	Payer string
	// Count is for how many requests a native one counts.
	Count int
	// Weight is the payer's configured limit over the default one. Less than 1 counts as 1.
	Weight float64
	// Name is the first of a certificate whose revocation has shown its authority. Its registered domain pays too.
	Name string
	// Known says that one of the account's last requests passed.
	Known bool
	// Decided marks the first copy of a part of the operators' decision, which the door never refuses.
	Decided bool
	// Owed marks the rest of the cost of an order that the door has taken. Its payer's next orders wait for that.
	Owed bool
}

// ClaimOf returns what a request claims, short of who pays.
func ClaimOf(r *request.Request) Claim {
	c := Claim{Cost: Of(r)}
	if c.Keys+c.Entries > 0 && !r.Method.IsChallenge() {
		c.Name = r.Names[0]
	}
	return c
}

// Left is what a front door can still have a quorum endorse in the open batch.
type Left struct {
	Requests int // of the policy's capacity, or as large a part of it as the door has left of its quota
	Bytes    int // of the door's own share; it may be negative
	Spent    int // the bytes that it has had
}
