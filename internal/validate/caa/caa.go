// Package caa decides whether a domain's CAA records (RFC 8659, with the account
// and method parameters of RFC 8657) let this CA issue.
package caa

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// An Authorizer finds and judges CAA records. It is safe for concurrent use.
type Authorizer struct {
	identities []string
	doors      []string // the URLs under which accounts are

	// topLevel maps a top-level domain, where nearly every climb ends, to its
	// level. What an owner can edit is asked afresh for each request.
	topLevel sync.Map
}

// New returns a Authorizer for a CA that owners name by any of the identities, and
// whose accounts are at the front doors with these URLs. There must be a door.
func New(identities, doors []string) *Authorizer {
	return &Authorizer{identities: identities, doors: doors}
}

// An Applicant is what records can set conditions on.
type Applicant struct {
	Wildcard   bool
	Method     string // such as http-01
	Thumbprint string // of the account key
}

// Permit reports why the set forbids issuing to the applicant.
func (c *Authorizer) Permit(set *Set, a Applicant) error {
	var issue, issueWild []string
	for _, record := range set.Records {
		switch strings.ToLower(record.Tag) {
		case "issue":
			issue = append(issue, record.Value)
		case "issuewild":
			issueWild = append(issueWild, record.Value)
		case "iodef", "contactemail", "contactphone", "issuemail", "issuevmc":
			// Understood, and no restriction on certificates for TLS.
		default:
			if record.Flag&criticalFlag != 0 || record.Tag == "" {
				return fmt.Errorf("a CAA record has the unknown critical tag %.20q; remove it or clear its flag", record.Tag)
			}
		}
	}
	if a.Wildcard && len(issueWild) > 0 {
		return c.permitAny("issuewild", issueWild, a)
	}
	return c.permitAny("issue", issue, a)
}

const criticalFlag = 128

func (c *Authorizer) isIdentity(issuer string) bool {
	return slices.ContainsFunc(c.identities, func(id string) bool { return strings.EqualFold(id, issuer) })
}

// permitAny passes if there are no values or one of them authorizes the
// applicant. Otherwise it explains the nearest miss.
func (c *Authorizer) permitAny(tag string, values []string, a Applicant) error {
	if len(values) == 0 {
		return nil
	}
	var miss error
	for _, value := range values {
		p, ok := parseProperty(value)
		if !ok || !c.isIdentity(p.issuer) {
			continue
		}
		switch {
		case !p.allowsAccount(c.doors, a.Thumbprint):
			miss = fmt.Errorf("the accounturi of the CAA %s record is not this account's, %s", tag, c.doors[0]+AccountPath+a.Thumbprint)
		case !p.allowsMethod(a.Method):
			miss = fmt.Errorf("the validationmethods of the CAA %s record do not include %s", tag, a.Method)
		default:
			return nil
		}
	}
	switch {
	case miss != nil:
		return miss
	case len(c.identities) == 0:
		return fmt.Errorf("CAA %s records restrict issuance, and this operator has no CAA identity", tag)
	}
	return fmt.Errorf("CAA records do not allow this CA; add the record: 0 %s %q", tag, c.identities[0])
}
