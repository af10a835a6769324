package caa

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/request"
)

// A dns-persist-01 record has the syntax of an issue record, and names this CA and its accounts as those do.

// ErrOthers means that a dns-persist-01 record is for another CA or account.
var ErrOthers = errors.New("it is for another CA or account")

// ErrNoDigest means that a record for this CA does not say whose it is in the one way that counts.
var ErrNoDigest = errors.New("it must have one accountdigest, and no accounturi; add what `lantern request --dns-persist` prints")

// A Claim is what a dns-persist-01 record is asked to allow.
type Claim struct {
	Domain     string    // whose record it is
	Below      bool      // the name is a wildcard, or is under the domain
	Account    string    // what ends the account's URL
	Thumbprint string    // of its present key
	Until      time.Time // the last moment at which a certificate could come of it
}

// Persists reports why the value of a dns-persist-01 record does not allow a claim. As in draft-ietf-acme-dns-persist-04,
// an accounturi voids it: a client has its URL from one front door, which could name an account of its own.
func (c *Authorizer) Persists(value string, claim Claim) error {
	if issuer, _, _ := strings.Cut(value, ";"); !c.isIdentity(strings.TrimSpace(issuer)) {
		return ErrOthers
	}
	p, ok := parseProperty(value)
	uris, digests, policies, ends := p.parameters["accounturi"], p.parameters["accountdigest"], p.parameters["policy"], p.parameters["persistuntil"]
	switch {
	case !ok:
		return errors.New("it is not written as a CAA issue value is")
	case len(uris) > 0 || len(digests) != 1:
		return ErrNoDigest
	case !c.isDigest(digests[0], claim):
		return ErrOthers
	case len(policies) > 1 || len(ends) > 1:
		return errors.New("it repeats a parameter")
	case claim.Below && (len(policies) == 0 || !strings.EqualFold(policies[0], "wildcard")):
		return errors.New("it covers no wildcard or subdomain without policy=wildcard")
	case len(ends) == 0:
		return nil
	}
	if end, err := strconv.ParseUint(ends[0], 10, 63); err != nil {
		return errors.New("its persistUntil is not a time in Unix seconds")
	} else if int64(end) < claim.Until.Unix() {
		return fmt.Errorf("its persistUntil has passed, or is under %.0f hours away", time.Until(claim.Until).Hours())
	}
	return nil
}

func (c *Authorizer) isDigest(digest string, claim Claim) bool {
	return slices.ContainsFunc(c.doors, func(door string) bool {
		url := door + AccountPath + claim.Account
		return digest == request.AccountDigest(claim.Domain, claim.Thumbprint, url) || digest == request.AccountDigest("*", claim.Thumbprint, url)
	})
}
