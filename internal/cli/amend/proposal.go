// Package amend drafts, explains, signs and submits amendments, for `lantern amend`.
package amend

import (
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

const (
	amendmentBlock = "LANTERN AMENDMENT"
	policyBlock    = "LANTERN POLICY"
)

// A Proposal is an amendment that breaks no rule, and whose signatures so far are valid.
type Proposal struct {
	Amendment     *policy.Amendment
	Before, After *policy.Policy
}

// NewProposal checks an amendment of p.
func NewProposal(p *policy.Policy, a *policy.Amendment) (*Proposal, error) {
	if err := checkNext(p, a); err != nil {
		return nil, err
	}
	after, err := a.Preview(p)
	if err != nil {
		return nil, err
	}
	return &Proposal{Amendment: a, Before: p, After: after}, nil
}

// checkNext says what became of an amendment of one of the policies before p.
func checkNext(p *policy.Policy, a *policy.Amendment) error {
	if q := successor(p, a); q != nil && q.Amendment().Hash() == a.Hash() {
		return fmt.Errorf("it has already been made: it is amendment %d, in force from batch %d", q.Revision(), q.First())
	} else if q != nil {
		return fmt.Errorf("another change to the same policy came first, as amendment %d: draft this one again", q.Revision())
	}
	return nil
}

// successor returns the policy in p's history that replaced the one which a amends.
func successor(p *policy.Policy, a *policy.Amendment) *policy.Policy {
	for q := range p.History() {
		if q.Revision() > 0 && q.Amendment().Amends() == a.Amends() {
			return q
		}
	}
	return nil
}

// Marshal returns the proposal's file. That has the earlier amendments too, so that a
// machine with no network and only the founding policy can check it.
func (p *Proposal) Marshal() []byte {
	file := pem.EncodeToMemory(&pem.Block{Type: amendmentBlock, Bytes: p.Amendment.Marshal()})
	if p.Before.Revision() == 0 {
		return file
	}
	return append(file, pem.EncodeToMemory(&pem.Block{Type: policyBlock, Bytes: p.Before.Marshal()})...)
}

// Parse parses and checks a proposal's file, for a reader that trusts p.
func Parse(p *policy.Policy, data []byte) (*Proposal, error) {
	blocks, err := userfile.Blocks(data, amendmentBlock, policyBlock)
	if err != nil {
		return nil, err
	}
	if blocks[0].Type != amendmentBlock || len(blocks) > 2 || len(blocks) == 2 && blocks[1].Type != policyBlock {
		return nil, errors.New("want one amendment, as lantern amend draft writes it")
	}
	a, err := policy.ParseAmendment(blocks[0].Bytes)
	if err != nil {
		return nil, err
	}
	if len(blocks) == 2 {
		before, err := policy.Parse(blocks[1].Bytes)
		if err != nil {
			return nil, fmt.Errorf("the policy that it amends: %w", err)
		}
		if before.Extends(p) {
			p = before
		}
	}
	return NewProposal(p, a)
}

// Load reads copies of one proposal, and gathers their signatures.
func Load(p *policy.Policy, paths ...string) (all *Proposal, _ error) {
	for _, path := range paths {
		one, err := userfile.Load(path, func(data []byte) (*Proposal, error) { return Parse(p, data) })
		if err != nil {
			return nil, err
		}
		if all != nil {
			one.Amendment, err = one.Amendment.Merge(one.Before, all.Amendment)
		}
		if err != nil {
			return nil, fmt.Errorf("%s and %s: %w", path, paths[0], err)
		}
		all = one
	}
	return all, nil
}

// Sign adds all that k can: an approval if it has a cosigning key in force, and a proof
// of possession if the amendment brings it in. It says what it added.
func (p *Proposal) Sign(k *keys.Keys) (added []string, err error) {
	if err := k.Allows(p.Before); err != nil {
		return nil, err
	}
	a, public := p.Amendment, k.Public()
	if i := slices.IndexFunc(p.Before.Operators, func(o policy.Operator) bool { return o.CosignKey.Equal(public.CosignKey) }); i >= 0 {
		o := p.Before.Operators[i]
		if a, err = a.Approve(p.Before, o.Number, k.Cosign); err != nil {
			return nil, err
		}
		added = append(added, fmt.Sprintf("Approved as operator %d (%s).", o.Number, o.Name))
	}
	if number, err := k.Number(p.After); err == nil && p.newKeys().Has(number) && k.Are(p.After.Operator(number)) {
		if a, err = a.Prove(p.Before, number, k.Cosign, k.Peer); err != nil {
			return nil, err
		}
		added = append(added, fmt.Sprintf("Proved possession of operator %d's new keys.", number))
	}
	if len(added) == 0 {
		return nil, errors.New("these keys are neither in force nor brought in by the amendment")
	}
	p.Amendment = a
	return added, nil
}

// newKeys returns the operators that must prove possession.
func (p *Proposal) newKeys() policy.Set { return p.After.Joined() | p.After.Rekeyed() }
