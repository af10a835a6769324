package order

import (
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Message goes from one operator to another, over a link that says who sent it.
type Message interface{ Write(*wire.Writer) }

// An Ask is a front door's request that a challenge be tried. A brief one has no Terms, and is for an
// operator that has had them. Any other is sent without its Order.
type Ask struct {
	Order  mtc.Hash
	Terms  Terms
	Name   int
	Method request.Method
	// Thumbprint is that of the account's key, if it has one. It is never sent.
	Thumbprint string
}

// IsBrief reports whether the Ask has no terms.
func (a *Ask) IsBrief() bool { return len(a.Terms.Names) == 0 }

// Hashed returns the Ask with what follows from its terms. That is much of its cost, and needs no machine.
func (a Ask) Hashed(p *policy.Policy) Ask {
	if a.Order == (mtc.Hash{}) && !a.IsBrief() {
		a.Order = a.Terms.Hash(p)
	}
	return a.With(a.Terms)
}

// With returns the Ask with the terms of its order.
func (a Ask) With(t Terms) Ask {
	if a.Terms = t; a.Thumbprint == "" && !a.IsBrief() {
		a.Thumbprint, _ = request.Thumbprint(t.Account)
	}
	return a
}

// An Answer is what a responder found, or that it cannot tell.
type Answer struct {
	Authz   AuthzID
	Tried   bool
	Verdict request.Verdict
	Pass    Pass // zero unless the challenge passed
}

// Postponed says that a responder is still trying a challenge, past its deadline, since the site's host throttles.
type Postponed struct{ Authz AuthzID }

// An Announce has a front door's newest commit number. If it has an Ask, which counts from 1, it gets a [Stored].
type Announce struct {
	Commit
	Ask uint64
}

// Stored says that its sender's disk has that commit number of its receiver, or a higher one. Life is the sender's.
type Stored struct{ Number, Ask, Life uint64 }

// A Recall asks, at a start, for the commit numbers that its receiver has.
type Recall struct{ Life uint64 }

// Recalled answers a [Recall].
type Recalled struct {
	Life    uint64
	Highest []Commit
}

// A Mark asks for a [Marked] with its number, behind the answers that its receiver has sent so far.
type Mark struct{ Number uint64 }

// Marked answers a [Mark].
type Marked Mark

// A Seek asks whether an order was finalized.
type Seek struct {
	Number uint64 // comes back in the answer
	Order  mtc.Hash
	// The rest is never sent. Entered is the order as the receiver's log has it, and Unsure says that the log cannot tell.
	Entered *Order
	Unsure  bool
}

// Found answers a Seek. If the peer knows of no such thing, all but Number and Order is zero.
type Found struct {
	Number uint64
	Order  mtc.Hash
	Terms  Terms
	Binding
}

// Kept comes before a [Found] to an order's own front door, which may have lost the passes.
type Kept struct {
	Number uint64
	Passes Passes
}

// A Binding is what an [Order] has of these names.
type Binding struct {
	KeyHash mtc.Hash
	Stamp   uint64
	Stamped bool
}

const (
	kindAsk = 1 + iota
	kindAnswer
	kindMark
	kindMarked
	kindSeek
	kindFound
	kindBriefAsk
	kindKept
	kindAnnounce
	kindStored
	kindRecall
	kindRecalled
	kindPostponed
)

func (a Ask) Write(w *wire.Writer) {
	if a.IsBrief() {
		w.U8(kindBriefAsk)
		w.Hash(a.Order)
	} else {
		w.U8(kindAsk)
		a.Terms.write(w)
	}
	w.U8(a.Name)
	w.U8(int(a.Method))
}

func (a Answer) Write(w *wire.Writer) {
	w.U8(kindAnswer)
	w.Hash(a.Authz.Order)
	w.U8(a.Authz.Name)
	w.Bool(a.Tried)
	writeVerdict(w, a.Verdict)
	w.Raw(a.Pass[:])
}

func (p Postponed) Write(w *wire.Writer) {
	w.U8(kindPostponed)
	w.Hash(p.Authz.Order)
	w.U8(p.Authz.Name)
}

func (a Announce) Write(w *wire.Writer) {
	w.U8(kindAnnounce)
	a.write(w)
	w.U64(a.Ask)
}

func (s Stored) Write(w *wire.Writer) {
	w.U8(kindStored)
	w.U64(s.Number)
	w.U64(s.Ask)
	w.U64(s.Life)
}

func (r Recall) Write(w *wire.Writer) {
	w.U8(kindRecall)
	w.U64(r.Life)
}

func (r Recalled) Write(w *wire.Writer) {
	w.U8(kindRecalled)
	w.U64(r.Life)
	writeCommits(w, r.Highest)
}

func (m Mark) Write(w *wire.Writer) {
	w.U8(kindMark)
	w.U64(m.Number)
}

func (m Marked) Write(w *wire.Writer) {
	w.U8(kindMarked)
	w.U64(m.Number)
}

func (s Seek) Write(w *wire.Writer) {
	w.U8(kindSeek)
	w.U64(s.Number)
	w.Hash(s.Order)
}

func (k Kept) Write(w *wire.Writer) {
	w.U8(kindKept)
	w.U64(k.Number)
	w.Bytes(k.Passes)
}

func (f Found) Write(w *wire.Writer) {
	w.U8(kindFound)
	w.U64(f.Number)
	w.Hash(f.Order)
	f.Terms.write(w)
	w.Hash(f.KeyHash)
	w.U64(f.Stamp)
	w.Bool(f.Stamped)
}

// Parse decodes messages that were written one after another.
func Parse(packet []byte) ([]Message, error) {
	var messages []Message
	r := wire.NewReader(packet)
	for r.More() {
		messages = append(messages, readMessage(r))
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("a message about orders: %w", err)
	}
	return messages, nil
}

func readMessage(r *wire.Reader) Message {
	switch kind := r.U8(); kind {
	case kindAsk, kindBriefAsk:
		var a Ask
		names := request.MaxNames
		if kind == kindAsk {
			a.Terms = readTerms(r)
			names = len(a.Terms.Names)
		} else {
			a.Order = r.Hash()
		}
		if a.Name, a.Method = r.U8(), request.Method(r.U8()); a.Name >= names || !a.Method.IsChallenge() {
			r.Fail("no such challenge")
		}
		return a
	case kindAnswer:
		a := Answer{Authz: AuthzID{r.Hash(), r.U8()}, Tried: r.Bool(), Verdict: readVerdict(r)}
		copy(a.Pass[:], r.Raw(passSize))
		return a
	case kindPostponed:
		return Postponed{AuthzID{r.Hash(), r.U8()}}
	case kindAnnounce:
		return Announce{readCommit(r), r.U64()}
	case kindStored:
		return Stored{r.U64(), r.U64(), r.U64()}
	case kindRecall:
		return Recall{r.U64()}
	case kindRecalled:
		return Recalled{r.U64(), readCommits(r)}
	case kindMark:
		return Mark{r.U64()}
	case kindMarked:
		return Marked{r.U64()}
	case kindSeek:
		return Seek{Number: r.U64(), Order: r.Hash()}
	case kindKept:
		return Kept{r.U64(), slices.Clone(r.Raw(r.Count(policy.MaxOperator * namedPassSize)))}
	case kindFound:
		return Found{r.U64(), r.Hash(), readTerms(r), Binding{r.Hash(), r.Batch(), r.Bool()}}
	default:
		r.Fail("unknown kind %d", kind)
		return nil
	}
}
