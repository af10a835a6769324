package window

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A window that a reader is given carries the chain that leads to its policy. So
// every function here that takes a policy and a window can be given the founding
// policy, and goes by the one in force for that window.

var (
	// ErrUnknownPolicy is the error for a window that names a policy which the reader
	// does not know yet. The next records of the chain tell whether it is genuine.
	ErrUnknownPolicy = errors.New("an amendment is missing")
	// ErrNotInForce is the error for a window that contradicts the amendments known.
	ErrNotInForce = errors.New("not under the policy in force")
)

// WithChain returns s carrying as much of c as leads to the policies that it names.
func (s *Signed) WithChain(c *Chain) *Signed {
	c = c.Prefix(c.policy.At(s.Number + policy.Delay).Revision())
	if c.Len() == 0 {
		return s
	}
	w := *s.Window
	w.chain = c
	return &Signed{Window: &w, Signatures: s.Signatures}
}

// WithChain returns the view with [Signed.WithChain] of each of its windows.
func (v View) WithChain(c *Chain) View {
	with := make(View, len(v))
	for i, s := range v {
		with[i] = s.WithChain(c)
	}
	return with
}

// Chain returns the chain that w carries, which may be the empty one of p's consortium.
func (w *Window) Chain(p *policy.Policy) *Chain {
	if w.chain == nil {
		return NewChain(p)
	}
	return w.chain
}

// Chain returns the chain of the view's newest window, or the empty one.
func (v View) Chain(p *policy.Policy) *Chain {
	if len(v) == 0 {
		return NewChain(p)
	}
	return v[0].Chain(p)
}

// Newest returns the newest policy known to a reader that holds p and v.
func (v View) Newest(p *policy.Policy) *policy.Policy {
	if len(v) == 0 {
		return p
	}
	return v[0].chain.Newest(p)
}

// Under returns the policy in force for w, to a reader that holds p.
func (w *Window) Under(p *policy.Policy) *policy.Policy { return w.chain.Newest(p).At(w.Number) }

// CheckKnown returns nil if p, or the chain that w carries, has the policy in force
// for w and any that is on its way. A reader must not rely on w before that: it would
// go on trusting keys which w says are about to be withdrawn.
func (w *Window) CheckKnown(p *policy.Policy) error {
	p = w.chain.Newest(p)
	if err := w.naming().check(p); err != nil {
		return err
	}
	if w.Amendment != pendingHash(p, w.Number) {
		return fmt.Errorf("%w: window %d names policy %s as on its way", ErrUnknownPolicy, w.Number, w.Amendment)
	}
	return nil
}

// A naming is what a window or a slice says of the policy.
type naming struct {
	kind               string // how an error calls the number
	batch              uint64
	inForce, amendment mtc.Hash
}

func (w *Window) naming() naming {
	if w.Format < Format2 {
		return naming{"window", w.Number, w.Policy, w.Amendment}
	}
	return naming{"window", w.Number, w.InForce, w.Amendment}
}

// check holds n to what p knows. An amendment on its way may be news.
func (n naming) check(p *policy.Policy) error {
	named, inForce := n.inForce, p.At(n.batch)
	switch {
	case named != inForce.RevisionHash() && inForce == p && !hasRevision(p, named):
		return fmt.Errorf("%w: %s %d is under policy %s", ErrUnknownPolicy, n.kind, n.batch, named)
	case named != inForce.RevisionHash():
		return fmt.Errorf("%s %d is %w: it names %s, not %s", n.kind, n.batch, ErrNotInForce, named, inForce.RevisionHash())
	case inForce != p && n.amendment != pendingHash(p, n.batch):
		return fmt.Errorf("%s %d is %w: it differs on which amendment is on its way", n.kind, n.batch, ErrNotInForce)
	}
	return nil
}

func hasRevision(p *policy.Policy, hash mtc.Hash) bool {
	for q := range p.History() {
		if q.RevisionHash() == hash {
			return true
		}
	}
	return false
}

func pendingHash(p *policy.Policy, n uint64) mtc.Hash {
	if pending := p.Pending(n); pending != nil {
		return pending.RevisionHash()
	}
	return mtc.Hash{}
}

// followsPolicyOf reports whether w can come after older, for all that they say of
// the policy.
func (w *Window) followsPolicyOf(older *Window) bool {
	return older.Format < Format2 || w.naming().follows(older.naming())
}

// follows reports whether n can be of a later batch than the window older. An amendment
// is on its way in exactly two windows, and then in force.
func (n naming) follows(older naming) bool {
	gap, pending := n.batch-older.batch, older.amendment != mtc.Hash{}
	switch {
	case n.inForce == older.inForce:
		return !pending || gap < policy.Delay && n.amendment == older.amendment
	case pending:
		return gap > policy.Delay || n.inForce == older.amendment
	}
	return gap > policy.Delay
}

// Newest returns the newest policy known to a reader that holds p and s, which may be nil.
func (s *Signed) Newest(p *policy.Policy) *policy.Policy {
	if s == nil {
		return p
	}
	return s.chain.Newest(p)
}

// MarshalAlone returns what a reader with only the founding policy needs to check s:
// its encoding or, if it carries amendments, that of the view which has just s.
func (s *Signed) MarshalAlone() []byte {
	if s.chain == nil {
		return s.Marshal()
	}
	return View{s}.Marshal()
}
