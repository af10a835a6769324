package verdict

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// ErrUnwritten says that ACME orders cannot be written just now. Nothing that rests on them may leave.
var ErrUnwritten = errors.New("the ACME orders cannot be written")

// Facts are what one operator knows of a request. With the zero value it says no.
type Facts struct {
	Now time.Time

	Proof   Fact // the owner's signature
	Rules   Fact // the names and the key
	Account Fact
	// Pass is this operator's own check of every name, with its date. For a revocation it is
	// the check of its authority, which has no date.
	Pass Fact
	// Order is read only for an ACME order.
	Order Order
	// Unexpired says that the log has not ended the ACME orders of the request's batch. It is read only past the request's lifetime.
	Unexpired bool
	// Held says that an earlier release held the request, and HeldStamp is then its stamp.
	Held      bool
	HeldStamp uint64

	// Indexed says that the rest is whole, up to the slice that the endorsement will name: the operator
	// has every listed key, and all the entries and revocations of the request.
	Indexed bool
	// KeyListed says that the key to certify is listed, in any of its forms.
	KeyListed bool
	// AccountListed says the same of a key that has acted for the request's account: its signer, and
	// for an order each key since the one that made it. It is read only if the request [RestsOnAccount].
	AccountListed bool
	// Granted says that the request is a revocation which the log has.
	Granted bool
	// Entries are those of the request. For a revocation they are the other entries of the
	// requests whose entries it names.
	Entries []Entry
	// Signer is the true [seal.Item.Signer], and SignersEnding is the log's ending of the key that signed.
	// That is left nil for a request that does not depend on its signer's account.
	Signer        string
	SignersEnding *ending.Ending
	// Obstacle is what [ending.Judge] has against an ending. Of the other facts, an ending has only Proof, Account and Indexed.
	Obstacle error
}

// A Fact is the result of one check. The zero value is a check that has not ended.
type Fact struct {
	Known   bool
	Verdict request.Verdict
}

// Of returns the fact that a check has ended so.
func Of(v request.Verdict) Fact { return Fact{true, v} }

// Yes returns the fact that a check passed, which began at that time.
func Yes(checked time.Time) Fact { return Of(request.Verdict{Checked: checked.Unix()}) }

// Holds reports whether the check has ended, and passed.
func (f Fact) Holds() bool { return f.Known && f.Verdict.Yes() }

// or returns the verdict, or "not yet" with that detail if there is none.
func (f Fact) or(detail string) request.Verdict {
	if !f.Known {
		return notYet(detail)
	}
	return f.Verdict
}

// An Order is what an operator has stored of an ACME order.
type Order struct {
	// Door is where the order was made. If it is zero, any operator may pack it.
	Door int
	// Bound says that the operator has said yes to the order, with that key and stamp.
	Bound bool
	Key   mtc.Hash
	Stamp uint64
}

// Bind returns what must be on disk before a yes to the item leaves.
func (o Order) Bind(it seal.Item) Order {
	return Order{Door: o.Door, Bound: true, Key: sha256.Sum256(it.Request.Key), Stamp: it.Stamp}
}

// An Entry is one of a request's entries in the log.
type Entry struct {
	Index uint64
	Door  int
	// Complete says that a quorum of its validators have signed one head that has it.
	Complete bool
	Revoked  bool
}

// Related returns the [seal.Item.Related] of a request that has these [Facts.Entries].
func Related(entries []Entry) *revocation.List {
	if len(entries) == 0 {
		return nil
	}
	ranges := make([]revocation.Range, len(entries))
	for i, e := range entries {
		ranges[i] = revocation.One(e.Index)
	}
	return revocation.New(ranges, nil)
}

// A Candidate is an item that its facts allow, and that has yet to be granted.
type Candidate struct {
	Parcel seal.Ref
	Item   seal.Item
	Was    Order // as in those facts
	// KeysPassed says that this operator has just made the slow test of its keys.
	KeysPassed bool
}
