// Package order keeps what one operator knows of each ACME order: its terms,
// the operator's own challenge results and, at the front door that made it,
// what the client has been told.
package order

import (
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/acme/jws"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const version = 1

// Terms are what an order's ID hashes: a request without its key and proof.
type Terms struct {
	Batch   uint64
	Account []byte // as SubjectPublicKeyInfo DER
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

// Write encodes the terms.
func (t *Terms) Write(w *wire.Writer) {
	w.U64(t.Batch)
	w.Bytes(t.Account)
	w.Bytes(t.Salt)
	w.U32(len(t.Names))
	for _, name := range t.Names {
		w.Bytes([]byte(name))
	}
}

// ReadTerms decodes terms that are within the limits of a request.
func ReadTerms(r *wire.Reader) Terms {
	t := Terms{Batch: r.Batch(), Account: readCopy(r, request.MaxKeySize), Salt: readCopy(r, request.MaxSaltSize)}
	t.Names = make([]string, r.Count(request.MaxNames))
	for i := range t.Names {
		t.Names[i] = string(r.Raw(r.Count(request.MaxNameSize)))
	}
	return t
}

func readCopy(r *wire.Reader, limit int) []byte { return slices.Clone(r.Raw(r.Count(limit))) }

// An Order is one version of an order. Outside [Store.Update] it is immutable.
type Order struct {
	ID mtc.Hash
	Terms
	// Results has the operator's own result for each name.
	Results []Result
	// Authzs has the authorization of each name, and is empty unless this
	// operator is the order's front door.
	Authzs []Authz
	// Seals has what the operators sealed of the Authzs that have an outcome.
	Seals []byte
	// Failed and Missed are the operators that failed one of those, and that had no
	// result for one. Neither can say yes to the order.
	Failed, Missed policy.Set
	// Replaces is the certificate that the client says it is renewing.
	Replaces string

	// KeyHash is the SHA-256 of the subject key, and zero until the order is
	// finalized.
	KeyHash mtc.Hash
	// Due is the first batch that may settle the request that it then became.
	Due uint64
	// Receipt is that request's receipt in JSON, at the order's front door.
	Receipt []byte

	commit *commit // nil if the version was read from disk
}

// IsFinalized reports whether the order has become a request.
func (o *Order) IsFinalized() bool { return o.KeyHash != mtc.Hash{} }

// Finalize sets the order's key unless it has one, and reports whether it did.
func (o *Order) Finalize(keyHash mtc.Hash, due uint64) bool {
	if o.IsFinalized() {
		return false
	}
	o.KeyHash, o.Due = keyHash, due
	return true
}

// RequestID returns the ID of the request that a finalized order became.
func (o *Order) RequestID(p *policy.Policy) request.ID {
	return request.NewID(p, o.Batch, o.ID, o.KeyHash)
}

// A Result is what one operator found when it tried a challenge.
type Result struct {
	// Tried is false if the operator has no opinion, which is not a no.
	Tried   bool
	Verdict request.Verdict
}

// Passed reports whether the operator saw the right response.
func (r Result) Passed() bool { return r.Tried && r.Verdict.Yes() }

// Failed reports whether the operator tried and did not.
func (r Result) Failed() bool { return r.Tried && !r.Verdict.Yes() }

// Write encodes the result.
func (r Result) Write(w *wire.Writer) {
	w.Bool(r.Tried)
	w.Bool(r.Failed())
	if r.Failed() {
		lane.WriteNo(w, r.Verdict)
	}
}

// ReadResult decodes a result. Its detail is short and printable.
func ReadResult(r *wire.Reader) Result {
	result := Result{Tried: r.Bool()}
	if r.Bool() {
		result.Verdict = lane.ReadNo(r)
	}
	return result
}

// A State is the state of an authorization and its one answered challenge.
type State uint8

// The states. Their numbers are stored.
const (
	Pending State = iota
	Processing
	Valid
	Invalid
	Deactivated
)

// An Authz is the front door's account of one name.
type Authz struct {
	State  State
	Method request.Method // of the challenge that the client answered, if any
	// At is when the state last changed, in Unix seconds.
	At int64
	// Signed is the client's request for the challenge, while it is Processing.
	Signed []byte
	// Problem is the problem document of an Invalid challenge.
	Problem []byte
}

func (o *Order) clone() *Order {
	c := *o
	c.Results, c.Authzs = slices.Clone(o.Results), slices.Clone(o.Authzs)
	return &c
}

func (o *Order) marshal() []byte {
	w := make(wire.Writer, 0, 384+len(o.Receipt))
	w.U8(version)
	o.Write(&w)
	for _, result := range o.Results {
		result.Write(&w)
	}
	w.U32(len(o.Authzs))
	for _, a := range o.Authzs {
		w.U8(int(a.State))
		w.U8(int(a.Method))
		w.U64(uint64(a.At))
		w.Bytes(a.Signed)
		w.Bytes(a.Problem)
	}
	w.Bytes(o.Seals)
	w.U64(uint64(o.Failed))
	w.U64(uint64(o.Missed))
	w.Bytes([]byte(o.Replaces))
	w.Hash(o.KeyHash)
	w.U64(o.Due)
	w.Bytes(o.Receipt)
	return w
}

func parse(id mtc.Hash, b []byte) (*Order, error) {
	r := wire.NewReader(b)
	if v := r.U8(); v != version {
		r.Fail("it has version %d, not %d", v, version)
	}
	o := &Order{ID: id, Terms: ReadTerms(r)}
	o.Results = make([]Result, len(o.Names))
	for i := range o.Results {
		o.Results[i] = ReadResult(r)
	}
	o.Authzs = make([]Authz, r.Count(len(o.Names)))
	for i := range o.Authzs {
		o.Authzs[i] = Authz{
			State: State(r.U8()), Method: request.Method(r.U8()), At: int64(r.U64()),
			Signed: r.Raw(r.Count(jws.MaxSize)), Problem: r.Bytes(),
		}
	}
	o.Seals, o.Failed, o.Missed = r.Bytes(), policy.Set(r.U64()), policy.Set(r.U64())
	o.Replaces = string(r.Bytes())
	o.KeyHash, o.Due, o.Receipt = r.Hash(), r.U64(), r.Bytes()
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("stored order %v: %w", id, err)
	}
	return o, nil
}
