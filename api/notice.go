package api

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A Notice carries the newest [request.Decision] in which a quorum of operators ask
// for early renewal. It can be checked with the policy alone, until a signer is
// replaced; then see [NoticePoll].
type Notice struct {
	Decision []byte `json:"decision,omitempty"`
	// Unsure is set in the answer of an operator that may have missed a later notice.
	Unsure bool `json:"unsure,omitempty"`
}

// NoticePath returns the path that has a notice only if it is newer than held, which may be nil.
func NoticePath(held *request.Decision) string {
	if held == nil {
		return PathNotice
	}
	return fmt.Sprintf("%s?after=%d&place=%s", PathNotice, held.Rank().Unix(), held.Place())
}

// Verify returns the decision, if it is a notice that a quorum of p's operators have approved.
func (n *Notice) Verify(p *policy.Policy) (*request.Decision, error) {
	d, err := request.ParseDecision(n.Decision)
	switch {
	case err != nil:
		return nil, err
	case !d.IsNotice():
		return nil, errors.New("the decision revokes, and is not a notice")
	}
	if err := d.Verify(p); err != nil {
		return nil, err
	}
	return d, nil
}

// VerifyEver is Verify under p or any policy before it. Retired keys can forge what passes,
// so it is only for a notice that is known to have been taken while they were in force.
func (n *Notice) VerifyEver(p *policy.Policy) (d *request.Decision, err error) {
	for q := range p.History() {
		if d, err = n.Verify(q); !errors.Is(err, request.ErrUnapproved) {
			break
		}
	}
	return d, err
}

// RenewAt is [request.Decision.RenewAt] for any entry of a request. A notice names those that
// exist at its draft, and a revocation takes in the later ones too. It looks up the origin only
// for an index of the few batches, of w or after it, that can have such an entry. notice and w may be nil.
func RenewAt(p *policy.Policy, w *window.Window, notice *request.Decision, index uint64, originOf func(uint64) (*Origin, error)) (at time.Time, named bool, _ error) {
	if at, named = notice.RenewAt(index); named || notice == nil {
		return at, named, nil
	}
	var first uint64
	batches := []mtc.Subtree{{End: math.MaxUint64}} // The last is the open one.
	if w != nil {
		batches[0].Start = mtc.DenseStart(w.Size)
		first, batches = w.First(), slices.Concat(w.Batches, batches)
	}
	place := func(index uint64) int { // A notice may end in the padding after a batch.
		return sort.Search(len(batches), func(i int) bool { return index < batches[i].Start }) - 1
	}
	last, own := place(notice.List.End()-1), place(index)
	if last < 0 || own < last || index >= batches[own].End || uint64(own-last) > p.At(first+uint64(last)).Lifetime+2 {
		return at, false, nil
	}
	origin, err := originOf(index)
	if err != nil {
		return at, false, err
	}
	for _, other := range origin.Indexes {
		if at, named = notice.RenewAt(other); named {
			break
		}
	}
	return at, named, nil
}

// A NoticePoll finds the newest notice in operators' answers. One that the operators in force
// have approved proves itself. One whose signers have since changed stands if more operators
// serve it than may be lying. The zero value has heard nothing.
type NoticePoll struct {
	Newest *request.Decision // nil if none stands
	// doubtful has what each operator served, if that did not prove itself.
	doubtful map[int]*request.Decision
}

// Hear takes one operator's answer. p is the policy in force.
func (poll *NoticePoll) Hear(p *policy.Policy, operator int, n *Notice) error {
	if n.Decision == nil {
		return nil
	}
	d, err := n.Verify(p)
	if err != nil {
		if d, err = n.VerifyEver(p); err != nil {
			return err
		}
		if poll.vouch(p, operator, d) <= p.Faults() {
			return nil
		}
	}
	if poll.isNews(d) {
		poll.Newest = d
	}
	return nil
}

// vouch notes that an operator serves d, and returns how many members of p do.
func (poll *NoticePoll) vouch(p *policy.Policy, operator int, d *request.Decision) (count int) {
	if poll.doubtful == nil {
		poll.doubtful = map[int]*request.Decision{}
	}
	poll.doubtful[operator] = d
	for member := range p.Members().All() {
		if other := poll.doubtful[member]; other != nil && other.SameAs(d) {
			count++
		}
	}
	return count
}

func (poll *NoticePoll) isNews(d *request.Decision) bool {
	return poll.Newest == nil || d.Replaces(poll.Newest)
}

// InDoubt reports whether more answers might bear out a notice that is newer than Newest.
func (poll *NoticePoll) InDoubt() bool {
	for _, d := range poll.doubtful {
		if poll.isNews(d) {
			return true
		}
	}
	return false
}
