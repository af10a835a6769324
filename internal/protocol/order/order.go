package order

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// ErrUnknown means that there is no such order.
var ErrUnknown = errors.New("no such order")

// Terms are what an order's ID hashes: a request without its key and proof.
type Terms struct {
	Batch   uint64
	Account []byte // the account's key when the order was made
	Salt    []byte
	Names   []string
}

// TermsOf returns the terms of a finalized order. They share no memory with
// the parcel that r was read from.
func TermsOf(r *request.Request) Terms {
	return Terms{Batch: r.Batch, Account: slices.Clone(r.Account), Salt: slices.Clone(r.Salt), Names: r.Names}
}

// Request returns the request that the order becomes when it is finalized.
func (t *Terms) Request(key, proof []byte) *request.Request {
	return &request.Request{
		Batch: t.Batch, Method: request.ACME, Account: t.Account, Salt: t.Salt, Names: t.Names,
		Key: key, Proof: proof,
	}
}

// Hash returns the order's ID.
func (t *Terms) Hash(p *policy.Policy) mtc.Hash { return t.Request(nil, nil).OrderID(p) }

// Expiry returns the time from which the order cannot be finalized: when its
// request would be [request.Request.Expired].
func (t *Terms) Expiry(p *policy.Policy) time.Time {
	return p.Close(t.Batch + p.At(t.Batch).Lifetime - 2)
}

// Expired is [Terms.Expiry] by the log, which is final, so that a wrong clock
// ends no order. next is the first batch that is not published.
func (t *Terms) Expired(p *policy.Policy, next uint64) bool {
	return next >= t.Batch+p.At(t.Batch).Lifetime-1
}

// PastTrying reports whether a front door's log and clock agree that the order has expired.
// While they differ it still asks, and the other operators decide.
func (t *Terms) PastTrying(p *policy.Policy, next uint64, now time.Time) bool {
	return t.Expired(p, next) && !now.Before(t.Expiry(p))
}

// An Order is what one operator knows of an order. A version that has left the
// machine never changes.
type Order struct {
	ID mtc.Hash
	Terms
	// Results has the operator's own result for each name.
	Results []Result
	// KeyHash is the SHA-256 of the subject key, and zero until the order is
	// finalized. The operator says yes to no other.
	KeyHash mtc.Hash
	// Stamp is the batch in which its front door first packed it, if Stamped says that this operator
	// knows. The order gets no first entry after the next batch, or under another stamp.
	Stamp   uint64
	Stamped bool
	// Shrunk says that it was stored as a remnant, and so has an entry. See [Order.AppendRemnant].
	Shrunk bool

	// The rest is empty except at the order's front door.

	Owner    string // the account's ID
	Replaces string // the certificate that the client says it is renewing
	// Run is the [Commits.Run] in which it was placed, or zero if an earlier release did that.
	Run    uint64
	Authzs []Authz
	// Passes has what the operators gave for the Authzs that are valid. Other operators
	// keep those of the request that they were shown.
	Passes Passes
	// Failed and Missed are the operators that failed one of those, and that had no
	// result for one. The front door counts on neither.
	Failed, Missed policy.Set
	// Reserved is the hash of the first subject key that the client sent. It is on
	// disk before a request leaves, so the front door submits no other.
	Reserved mtc.Hash
	// Unsent is the request, from finalize until the slicer has its last word on it. Any other
	// operator has it only for a [seal.KeptOrder] that has outlasted its parcel.
	Unsent []byte
	// Refusals has each operator's last no to a request that got no entry.
	Refusals []OperatorResult
	// Abandoned says why an earlier release called the order invalid, where the log alone might give it a certificate.
	Abandoned string
}

func newOrder(id mtc.Hash, t Terms) *Order {
	return &Order{ID: id, Terms: t, Results: make([]Result, len(t.Names))}
}

// Entered returns an order as the record of its entry has it.
func Entered(id mtc.Hash, r *request.Request, stamp uint64) *Order {
	o := newOrder(id, TermsOf(r))
	o.KeyHash, o.Stamp, o.Stamped = sha256.Sum256(r.Key), stamp, true
	return o
}

// IsOwn reports whether this operator is the order's front door, and remembers that.
func (o *Order) IsOwn() bool { return len(o.Authzs) > 0 }

// IsFinalized reports whether the order has become a request.
func (o *Order) IsFinalized() bool { return o.KeyHash != mtc.Hash{} }

// RequestID returns the ID of the request that a finalized order became.
func (o *Order) RequestID(p *policy.Policy) request.ID {
	return request.NewID(p, o.Batch, o.ID, o.KeyHash)
}

// IsOver reports whether every batch that could give a finalized order an entry is published.
// next is the first batch that is not.
func (o *Order) IsOver(p *policy.Policy, next uint64) bool {
	return o.Stamped && (next > o.Stamp+1 || o.Expired(p, o.Stamp)) || o.IsPastEntry(p, next)
}

// IsPastEntry is [Order.IsOver] whatever the stamp.
func (t *Terms) IsPastEntry(p *policy.Policy, next uint64) bool {
	return next >= t.Batch+p.At(t.Batch).Lifetime
}

// Has reports whether an authorization is in the given state.
func (o *Order) Has(state State) bool {
	return slices.ContainsFunc(o.Authzs, func(a Authz) bool { return a.State == state })
}

// IsReady reports whether every authorization is valid.
func (o *Order) IsReady() bool {
	return o.IsOwn() && !slices.ContainsFunc(o.Authzs, func(a Authz) bool { return a.State != Valid })
}

// A Result is what one operator found when it tried a challenge.
type Result struct {
	// Tried is false if the operator has no opinion, which is not a no.
	Tried   bool
	Method  request.Method // of a pass, unless the first release stored it
	Verdict request.Verdict
	// GivenUp says that an earlier release was told of a deactivation after the order's finalize. The result serves only that order.
	GivenUp bool
}

// Passed reports whether the operator saw the right response.
func (r Result) Passed() bool { return r.Tried && r.Verdict.Yes() }

// Failed reports whether the operator tried and did not.
func (r Result) Failed() bool { return r.Tried && !r.Verdict.Yes() }

// A State is the state of an authorization and its one answered challenge.
type State uint8

// The states. Their numbers are stored.
const (
	Pending State = iota
	Processing
	Valid
	Invalid
	Deactivated
	// Skipped is invalid without having been tried. Only orders that the second release stored have it.
	Skipped
)

// String returns the state's name in RFC 8555, section 7.1.6.
func (s State) String() string {
	return [...]string{"pending", "processing", "valid", "invalid", "deactivated", "invalid"}[s]
}

// An Authz is the front door's account of one name.
type Authz struct {
	State  State
	Method request.Method // of the challenge that the client answered, if any
	// At is when the state last changed, in Unix seconds.
	At int64
	// Results has the result of each operator that had one, or only the noes if it is Valid.
	Results []OperatorResult
	// Problem takes their place in an order that the first release stored. It is
	// a problem document.
	Problem []byte
}

// An OperatorResult is a result with its source.
type OperatorResult = verdict.Reason

// An AuthzID names the authorization of one name of an order.
type AuthzID struct {
	Order mtc.Hash
	Name  int // index in the order's names
}

func (a AuthzID) String() string { return a.Order.String() + "/" + strconv.Itoa(a.Name) }
