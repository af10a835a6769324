package resolver

import (
	"slices"
	"time"

	"github.com/miekg/dns"
)

// MustBeSecure reports whether the resolver's own verified answers show that name is in a
// signed zone, so that it should have verified another answer about it, or a denial.
// A resolver in permissive mode passes a forged answer as if the zone were unsigned.
func (s *Session) MustBeSecure(name string, denial bool) bool {
	verified := func(qtype uint16) ([]dns.RR, bool) {
		answer, _ := s.get(name, qtype, time.Now().Add(time.Until(s.deadline)/4)) // an error shows nothing
		return answer.Records, answer.Secure && len(answer.Aliases) == 0
	}
	signers, ok := verified(dns.TypeDS)
	switch {
	case !ok:
		return false
	case len(signers) == 0: // it is inside its parent's zone, or heads an unsigned one
		_, ok = verified(dns.TypeSOA) // not NS, whose answer would change which servers the resolver asks
		return ok
	case !slices.ContainsFunc(signers, isAlwaysSupported), s.isVerifiedAlias(name):
		return false
	case denial: // which a resolver may call insecure for its iterations: RFC 9276 section 3.2
		params, ok := verified(dns.TypeNSEC3PARAM)
		return !ok || !slices.ContainsFunc(params, hasIterations)
	}
	return true
}

// isVerifiedAlias finds the zones that have a CNAME at their top, though they should not. Its target may be unsigned.
func (s *Session) isVerifiedAlias(name string) bool {
	answer, _ := s.await(s.ask(name, dns.TypeCNAME), time.Now().Add(time.Until(s.deadline)/4))
	return answer.Secure && len(answer.Aliases) > 0
}

// isAlwaysSupported follows RFC 8624, less SHA-1, which some systems turn off.
func isAlwaysSupported(rr dns.RR) bool {
	ds, ok := rr.(*dns.DS)
	return ok && ds.DigestType == dns.SHA256 && slices.Contains([]uint8{dns.RSASHA256, dns.RSASHA512, dns.ECDSAP256SHA256}, ds.Algorithm)
}

func hasIterations(rr dns.RR) bool {
	param, ok := rr.(*dns.NSEC3PARAM)
	return ok && param.Iterations > 0
}
