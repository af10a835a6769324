package order

import (
	"fmt"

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

// An Answer is what a checker found, or that it cannot tell.
type Answer struct {
	Authz   AuthzID
	Tried   bool
	Verdict request.Verdict
	Pass    Pass // zero unless the challenge passed
}

// A Ping asks for a [Pong], which shows a front door that a checker is there just now.
// Only earlier releases send one.
type Ping struct{}

// A Pong answers a [Ping].
type Pong struct{}

// A Seek asks whether an order was finalized.
type Seek struct{ Order mtc.Hash }

// Found answers a Seek. If the peer knows of no such thing, all but Order is zero.
type Found struct {
	Order   mtc.Hash
	Terms   Terms
	KeyHash mtc.Hash
}

// A Witness says that its sender saw an order finalized by a key that then acted for the account.
// It travels as an [Answer] about a name that no order has, which earlier releases pass over.
type Witness struct {
	Order mtc.Hash
	Key   [passSize]byte // the start of the subject key's hash
}

const witnessName = 255

const (
	kindAsk = 1 + iota
	kindAnswer
	kindPing
	kindPong
	kindSeek
	kindFound
	kindBriefAsk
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

func (w Witness) Write(to *wire.Writer) {
	Answer{Authz: AuthzID{w.Order, witnessName}, Pass: w.Key}.Write(to)
}

func (Ping) Write(w *wire.Writer) { w.U8(kindPing) }
func (Pong) Write(w *wire.Writer) { w.U8(kindPong) }

func (s Seek) Write(w *wire.Writer) {
	w.U8(kindSeek)
	w.Hash(s.Order)
}

func (f Found) Write(w *wire.Writer) {
	w.U8(kindFound)
	w.Hash(f.Order)
	f.Terms.write(w)
	w.Hash(f.KeyHash)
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
		if a.Name, a.Method = r.U8(), request.Method(r.U8()); a.Name >= names || a.Method < request.HTTP01 || a.Method > request.TLSALPN01 {
			r.Fail("no such challenge")
		}
		return a
	case kindAnswer:
		a := Answer{Authz: AuthzID{r.Hash(), r.U8()}, Tried: r.Bool(), Verdict: readVerdict(r)}
		if copy(a.Pass[:], r.Raw(passSize)); a.Authz.Name == witnessName && !a.Tried && a.Verdict.Yes() {
			return Witness{a.Authz.Order, a.Pass}
		}
		return a
	case kindPing:
		return Ping{}
	case kindPong:
		return Pong{}
	case kindSeek:
		return Seek{r.Hash()}
	case kindFound:
		return Found{r.Hash(), readTerms(r), r.Hash()}
	default:
		r.Fail("unknown kind %d", kind)
		return nil
	}
}
