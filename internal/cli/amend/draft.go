package amend

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Changes are what a draft is to do. What is zero stays as it is.
type Changes struct {
	Remove []int
	// Add and Update are operators' public files: of newcomers, and of members.
	Add, Update []string
	// These are each NUMBER=VALUE.
	Names, URLs, PeerAddresses, ACMEURLs []string

	Capacity, Lifetime uint64
	CAAIdentities      []string
	SharedURL          *string
	Instant            *bool
	Draft              mtc.Draft
}

// Draft returns the unsigned proposal to make the changes to p.
func Draft(p *policy.Policy, c Changes, expires time.Time) (*Proposal, error) {
	next := p.Edit()
	next.Capacity, next.Lifetime = cmp.Or(c.Capacity, p.Capacity), cmp.Or(c.Lifetime, p.Lifetime)
	if len(c.CAAIdentities) > 0 {
		next.CAAIdentities = c.CAAIdentities
	}
	if c.SharedURL != nil {
		next.SharedURL = strings.TrimRight(*c.SharedURL, "/")
	}
	if next.MTCDraft = cmp.Or(c.Draft, p.MTCDraft); c.Instant != nil {
		next.Instant = *c.Instant
	}
	if err := c.seat(p, &next); err != nil {
		return nil, err
	}
	if err := c.describe(&next); err != nil {
		return nil, err
	}
	if err := next.CheckAddresses(); err != nil {
		return nil, err
	}
	a, err := p.Draft(next, expires)
	if err != nil {
		return nil, err
	}
	return NewProposal(p, a)
}

func (c Changes) seat(p, next *policy.Policy) error {
	for _, number := range c.Remove {
		if p.Operator(number) == nil {
			return fmt.Errorf("there is no operator %d to remove: the operators are %v", number, p.Members())
		}
	}
	next.Operators = slices.DeleteFunc(next.Operators, func(o policy.Operator) bool { return slices.Contains(c.Remove, o.Number) })
	for _, path := range c.Add {
		o, err := userfile.Load(path, policy.ParseOperator)
		if err != nil {
			return err
		}
		if p.Everyone().Has(o.Number) {
			return fmt.Errorf("%s: a newcomer needs a number that was never used, and these were: %v", path, p.Everyone())
		}
		next.Operators = append(next.Operators, o)
	}
	for _, path := range c.Update {
		o, err := userfile.Load(path, policy.ParseOperator)
		if err != nil {
			return err
		}
		old, err := find(next, o.Number)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if next.MTCDraft != mtc.Draft5 && !o.CosignKey.Equal(old.CosignKey) {
			o.CosignerID = cmp.Or(o.CosignerID, p.NextCosignerID(o.Number))
		}
		o.CosignerID, o.ACMEURL = cmp.Or(o.CosignerID, old.CosignerID), cmp.Or(o.ACMEURL, old.ACMEURL)
		*old = o
	}
	return nil
}

func (c Changes) describe(next *policy.Policy) error {
	for _, field := range []struct {
		pairs []string
		set   func(*policy.Operator, string)
	}{
		{c.Names, func(o *policy.Operator, s string) { o.Name = s }},
		{c.URLs, func(o *policy.Operator, s string) { o.URL = strings.TrimRight(s, "/") }},
		{c.PeerAddresses, func(o *policy.Operator, s string) { o.PeerAddress = s }},
		{c.ACMEURLs, func(o *policy.Operator, s string) { o.ACMEURL = strings.TrimRight(s, "/") }},
	} {
		for _, pair := range field.pairs {
			text, value, found := strings.Cut(pair, "=")
			number, err := strconv.Atoi(text)
			if err != nil || !found {
				return fmt.Errorf("%q: want an operator's number, =, and the value", pair)
			}
			o, err := find(next, number)
			if err != nil {
				return fmt.Errorf("%q: %w", pair, err)
			}
			field.set(o, value)
		}
	}
	return nil
}

func find(next *policy.Policy, number int) (*policy.Operator, error) {
	i := slices.IndexFunc(next.Operators, func(o policy.Operator) bool { return o.Number == number })
	if i < 0 {
		return nil, fmt.Errorf("operator %d has no seat", number)
	}
	return &next.Operators[i], nil
}
