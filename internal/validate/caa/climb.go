package caa

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/resolver"
)

const (
	// askAhead is how many levels of the climb are asked at once. Deeper names
	// are rare, and must not multiply the queries of one request.
	askAhead = 3
	// maxShared is the memory for one request's records, enough for a dozen.
	maxShared = 2 << 10
	// MaxAge caps the TTL for which an answer is used again.
	MaxAge = time.Minute
)

// A Set is the relevant record set of a name: the closest that is not empty.
type Set struct {
	Owner   string // where it was found
	Records []*dns.CAA
	Expires time.Time // when the resolver's cache will have let go of every answer on the way

	climb []level
}

// A level is the answer for one name of a climb.
type level struct {
	name    string
	records []dns.RR
	expires time.Time
	cached  time.Time // until when the resolver may keep a part of the answer
	secure  bool
}

// ForSiblings returns as much of the set as is worth keeping for Find while a request's
// other names wait: the levels nearest the root, unless their owner has made them large.
func (s *Set) ForSiblings() *Set {
	kept := new(Set)
	for _, l := range s.climb[max(len(s.climb)-askAhead-1, 0):] {
		if resolver.Size(l.records) <= maxShared {
			kept.climb = append(kept.climb, l)
		}
	}
	return kept
}

// Find climbs from name, which has no wildcard label, towards the root (RFC 8659
// section 3). A lookup that fails on the way is an error, which forbids issuance.
//
// sibling is nil, or the Set of another name of the same request, whose answers
// are not asked for again while they last.
func (c *Authorizer) Find(s *resolver.Session, name string, sibling *Set) (*Set, error) {
	now := time.Now()
	for i, at := 0, name; i < askAhead && at != ""; i, at = i+1, parent(at) {
		if _, ok := c.known(at, sibling, now); ok {
			break
		}
		s.Ask(at, dns.TypeCAA)
	}
	set := &Set{climb: make([]level, 0, askAhead)}
	for ; name != "" && len(set.Records) == 0; name = parent(name) {
		l, err := c.lookup(s, name, sibling, now)
		if err != nil {
			return nil, err
		}
		set.climb = append(set.climb, l)
		if l.cached.After(set.Expires) {
			set.Expires = l.cached
		}
		for _, rr := range l.records {
			set.Owner, set.Records = name, append(set.Records, rr.(*dns.CAA))
		}
	}
	// Where verified answers end, so must the signed zones.
	for _, l := range slices.Backward(set.climb) {
		if l.secure {
			continue
		}
		if parent(l.name) != "" && s.MustBeSecure(l.name, len(l.records) == 0) {
			return nil, fmt.Errorf("CAA lookup failed: %.80s is signed, and the answer was not verified (DNSSEC Bogus)", l.name)
		}
		break
	}
	return set, nil
}

func (c *Authorizer) lookup(s *resolver.Session, name string, sibling *Set, now time.Time) (level, error) {
	if l, ok := c.known(name, sibling, now); ok {
		return l, nil
	}
	answer, err := s.Get(name, dns.TypeCAA)
	if err == nil && answer.NoName && parent(name) == "" {
		// Only names under a real top-level domain get this far. A resolver that denies
		// it does not see the DNS as it is, and may have missed the records below too.
		err = errors.New("CAA lookup failed: NXDOMAIN for the top-level domain")
	}
	l := level{name, answer.Records, time.Now().Add(min(answer.TTL, MaxAge)), time.Now().Add(min(answer.Cached, MaxAge)), answer.Secure}
	if err == nil && parent(name) == "" {
		l.name = strings.Clone(name)
		c.topLevel.Store(l.name, l)
	}
	return l, err
}

func (c *Authorizer) known(name string, sibling *Set, now time.Time) (level, bool) {
	if parent(name) == "" {
		entry, _ := c.topLevel.Load(name)
		l, _ := entry.(level)
		return l, now.Before(l.expires)
	}
	if sibling != nil {
		for _, l := range sibling.climb {
			if l.name == name {
				return l, now.Before(l.expires)
			}
		}
	}
	return level{}, false
}

func parent(name string) string {
	_, rest, _ := strings.Cut(name, ".")
	return rest
}
