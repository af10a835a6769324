package order

import (
	"bytes"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A stored order is this version, and then the parts in which it differs from an earlier one, each after
// its kind. So all the changes of an order take about as much as the whole of it.
const version = 3

// The kinds of part. Their numbers are stored.
const (
	partTerms = iota
	partOwner
	partResult
	partAuthz
	partPasses
	partLost
	partReserved
	partKey
	partReceipt // of earlier releases, and passed over
	partUnsent
	partAbandoned
	partStamp
	partRefusals
	partLife    // likewise
	partRemnant // in the place of partTerms
	partStarter // Only earlier releases write it, after its partAuthz.
	partGivenUp // after its partResult
	partBarred  // of earlier releases, like the next two
	partServed
	partVote
	partRun
)

// The reasons for which an earlier release has ended a revoked order, as [Order.Abandoned] has them.
const (
	KeyListed    = "its key was revoked as compromised before its certificate was complete"
	EntryRevoked = "its entry was revoked before its certificate was complete"
)

// Append appends what makes the order of an earlier version, or all of it if that is nil.
func (o *Order) Append(to []byte, old *Order) []byte {
	w := wire.Writer(to)
	if w.U8(version); old == nil {
		w.U8(partTerms)
		o.write(&w)
		old = &blank
	}
	return o.appendChanges(w, old)
}

// AppendRemnant appends what the record of an order's entry lacks. [Order.Restore] makes it whole again.
func (o *Order) AppendRemnant(to []byte) []byte {
	w := wire.Writer(append(to, version, partRemnant, byte(len(o.Names))))
	w.U64(o.Batch)
	left := Order{Results: o.Results, Run: o.Run, Owner: o.Owner, Replaces: o.Replaces, Authzs: o.Authzs, Failed: o.Failed, Missed: o.Missed, Abandoned: o.Abandoned}
	left.Stamp, left.Stamped = o.Stamp, o.Stamped
	return left.appendChanges(w, &blank)
}

// Restore completes a remnant with the order as the log has it. It keeps the earlier stamp, since a later one would refuse those who mend it.
func (o *Order) Restore(entered *Order) {
	if !o.Stamped || entered.Stamp < o.Stamp {
		o.Stamp = entered.Stamp
	}
	o.Terms, o.KeyHash, o.Reserved, o.Stamped = entered.Terms, entered.KeyHash, entered.KeyHash, true
}

func (o *Order) appendChanges(w wire.Writer, old *Order) []byte {
	part := func(kind int, differs bool) bool {
		if differs {
			w.U8(kind)
		}
		return differs
	}
	if part(partRun, o.Run != old.Run) {
		w.U64(o.Run)
	}
	if part(partOwner, o.IsOwn() && old == &blank) {
		writeString(&w, o.Owner)
		writeString(&w, o.Replaces)
	}
	for name := range unshared(o.Results, old.Results) {
		if result := &o.Results[name]; part(partResult, *result != old.Results[name]) {
			w.U8(name)
			w.Bool(result.Tried)
			w.U8(int(result.Method))
			writeVerdict(&w, result.Verdict)
			if w.Time(result.Verdict.Checked); part(partGivenUp, result.GivenUp) {
				w.U8(name)
			}
		}
	}
	for name := range unshared(o.Authzs, old.Authzs) { // Nothing in one changes unless its state does.
		if a := &o.Authzs[name]; part(partAuthz, a.State != old.Authzs[name].State) {
			w.U8(name)
			a.write(&w)
		}
	}
	if part(partPasses, !bytes.Equal(o.Passes, old.Passes)) {
		w.Bytes(o.Passes)
	}
	if part(partLost, o.Failed != old.Failed || o.Missed != old.Missed) {
		w.U64(uint64(o.Failed))
		w.U64(uint64(o.Missed))
	}
	if part(partReserved, o.Reserved != old.Reserved) {
		w.Hash(o.Reserved)
	}
	if part(partKey, o.KeyHash != old.KeyHash) {
		w.Hash(o.KeyHash)
		w.U64(0) // a batch, in earlier releases
	}
	if part(partStamp, o.Stamped != old.Stamped) {
		w.U64(o.Stamp)
	}
	if part(partRefusals, len(o.Refusals) != len(old.Refusals)) {
		writeResults(&w, o.Refusals)
	}
	if part(partUnsent, !bytes.Equal(o.Unsent, old.Unsent)) {
		w.Bytes(o.Unsent)
	}
	if part(partAbandoned, o.Abandoned != old.Abandoned) {
		writeString(&w, o.Abandoned)
	}
	return w
}

// unshared returns list, or nothing if it is the very same as old.
func unshared[T any](list, old []T) []T {
	if len(list) > 0 && &list[0] == &old[0] {
		return nil
	}
	return list
}

// blank is what a whole order is stored as a change of.
var blank = Order{Results: make([]Result, request.MaxNames), Authzs: make([]Authz, request.MaxNames)}

func (a *Authz) write(w *wire.Writer) {
	w.U8(int(a.State))
	w.U8(int(a.Method))
	w.Time(a.At)
	w.Bytes(a.Problem)
	writeResults(w, a.Results)
}

func writeResults(w *wire.Writer, results []OperatorResult) {
	w.U8(len(results))
	for _, result := range results {
		w.U8(result.Operator)
		writeVerdict(w, result.Verdict)
	}
}

// Unmarshal decodes a whole order, and then its changes in turn. The order keeps their bytes.
func Unmarshal(id mtc.Hash, versions ...[]byte) (*Order, error) {
	o := &Order{ID: id}
	for i, b := range versions {
		r := wire.NewReader(b)
		switch v := r.U8(); {
		case v == version:
			for r.More() {
				o.readPart(r)
			}
		case i == 0 && (v == 1 || v == 2):
			o.readReleased(r, v)
		default:
			r.Fail("it has version %d", v)
		}
		if len(o.Names) == 0 {
			r.Fail("it has no names")
		}
		if err := r.Done(); err != nil {
			return nil, fmt.Errorf("stored order %v: %w", id, err)
		}
	}
	return o, nil
}

func (o *Order) readPart(r *wire.Reader) {
	switch kind := r.U8(); kind {
	case partTerms:
		*o = *newOrder(o.ID, readTerms(r))
	case partRemnant:
		*o = *newOrder(o.ID, Terms{Names: make([]string, r.U8()), Batch: r.Batch()})
		o.Shrunk = true
	case partLife:
		r.U64()
	case partRun:
		o.Run = r.U64()
	case partOwner:
		o.Owner, o.Replaces, o.Authzs = string(r.Bytes()), string(r.Bytes()), make([]Authz, len(o.Names))
	case partResult:
		name, result := r.U8(), Result{Tried: r.Bool(), Method: request.Method(r.U8()), Verdict: readVerdict(r)}
		result.Verdict.Checked = r.Time()
		*at(r, o.Results, name) = result
	case partAuthz:
		*at(r, o.Authzs, r.U8()) = Authz{State: readState(r), Method: request.Method(r.U8()), At: r.Time(), Problem: r.Bytes(), Results: readResults(r)}
	case partStarter:
		// The challenge was started by a key that may have ended. Its one try is the owner's.
		*at(r, o.Authzs, r.U8()) = Authz{}
		r.Bytes()
	case partGivenUp:
		at(r, o.Results, r.U8()).GivenUp = true
	case partBarred, partServed:
	case partVote:
		const voteInvalid = 1 // Its owner may have been told so by another operator.
		if r.U8() == voteInvalid && o.Abandoned == "" {
			o.Abandoned = EntryRevoked
		}
	case partPasses:
		o.Passes = r.Bytes()
	case partLost:
		o.Failed, o.Missed = policy.Set(r.U64()), policy.Set(r.U64())
	case partReserved:
		o.Reserved = r.Hash()
	case partKey:
		o.KeyHash, _ = r.Hash(), r.U64()
	case partStamp:
		o.Stamp, o.Stamped = r.U64(), true
	case partRefusals:
		o.Refusals = readResults(r)
	case partReceipt:
		const place, longestPath = 8 + len(mtc.Hash{}) + 4 + 4, 32
		r.Raw(place)
		r.Hashes(longestPath)
	case partUnsent:
		o.Unsent = r.Bytes()
	case partAbandoned:
		o.Abandoned = string(r.Bytes())
	default:
		r.Fail("unknown part %d", kind)
	}
}

func at[T any](r *wire.Reader, byName []T, name int) *T {
	if name >= len(byName) {
		r.Fail("it has no name %d", name)
		return new(T)
	}
	return &byName[name]
}

func readState(r *wire.Reader) State {
	state := State(r.U8())
	if state > Skipped {
		r.Fail("unknown state %d", state)
	}
	return state
}

func readResults(r *wire.Reader) (results []OperatorResult) {
	for range r.U8() {
		results = append(results, OperatorResult{Operator: r.U8(), Verdict: readVerdict(r)})
	}
	return results
}
