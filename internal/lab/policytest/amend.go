package policytest

import (
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Keys returns the well-known keys of an operator. Generation 0 is those that New and
// Admit give it, and each Rotate moves it on by one.
func Keys(operator, generation int) *keys.Keys {
	operator += generation * (policy.MaxOperator + 1)
	return keys.FromSeeds(seed("cosign", operator), seed("peer", operator))
}

// KeysIn returns the keys that an operator has in p, which only this package amended.
func KeysIn(p *policy.Policy, operator int) *keys.Keys {
	return Keys(operator, generation(p, operator))
}

func generation(p *policy.Policy, operator int) (count int) {
	for q := range p.History() {
		if q.Rekeyed().Has(operator) {
			count++
		}
	}
	return count
}

// A Change edits the values that are to follow a policy.
type Change func(next *policy.Policy)

// Evict empties an operator's seat.
func Evict(operator int) Change {
	return func(next *policy.Policy) {
		next.Operators = slices.DeleteFunc(next.Operators, func(o policy.Operator) bool { return o.Number == operator })
	}
}

// Admit seats a newcomer, as New would have described it.
func Admit(operator int) Change {
	return func(next *policy.Policy) {
		next.Operators = append(next.Operators, describe(operator, policy.Operator{}))
	}
}

// Rotate gives an operator its next keys, and at draft 9 a new cosigner ID.
func Rotate(operator int) Change {
	return func(next *policy.Policy) {
		public := Keys(operator, generation(next, operator)+1).Public()
		i := slices.IndexFunc(next.Operators, func(o policy.Operator) bool { return o.Number == operator })
		next.Operators[i].CosignKey, next.Operators[i].PeerKey = public.CosignKey, public.PeerKey
		if next.MTCDraft == mtc.Draft9 {
			next.Operators[i].CosignerID = next.NextCosignerID(operator)
		}
	}
}

// Instant sets whether slices count for relying parties.
func Instant(instant bool) Change { return func(next *policy.Policy) { next.Instant = instant } }

// FollowDraft sets the draft of entries.
func FollowDraft(d mtc.Draft) Change { return func(next *policy.Policy) { next.MTCDraft = d } }

// Move gives an operator another peer address.
func Move(operator int, address string) Change {
	return func(next *policy.Policy) {
		i := slices.IndexFunc(next.Operators, func(o policy.Operator) bool { return o.Number == operator })
		next.Operators[i].PeerAddress = address
	}
}

// Draft returns an amendment of p with every proof of possession and no approval.
// It expires a year after the start.
func Draft(p *policy.Policy, changes ...Change) (*policy.Amendment, error) {
	values := p.Edit()
	for _, change := range changes {
		change(&values)
	}
	a, err := p.Draft(values, p.Start.AddDate(1, 0, 0))
	if err != nil {
		return nil, fmt.Errorf("policytest: %w", err)
	}
	next := must(a.Preview(p))
	for number := range (next.Joined() | next.Rekeyed()).All() {
		k := KeysIn(next, number)
		a = must(a.Prove(p, number, k.Cosign, k.Peer))
	}
	return a, nil
}

// Approve adds the approvals of some of p's operators.
func Approve(p *policy.Policy, a *policy.Amendment, operators ...int) *policy.Amendment {
	for _, number := range operators {
		a = must(a.Approve(p, number, KeysIn(p, number).Cosign))
	}
	return a
}

// Amendment returns a valid amendment of p, approved by the quorum with the lowest
// numbers. It panics if the rules forbid the changes.
func Amendment(p *policy.Policy, changes ...Change) *policy.Amendment {
	return Approve(p, must(Draft(p, changes...)), slices.Collect(p.Members().All())[:p.Quorum]...)
}
