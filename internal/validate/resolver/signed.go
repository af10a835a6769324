package resolver

import (
	"slices"
	"time"

	"github.com/miekg/dns"
)

// MustBeSecure reports whether the resolver's own verified answers show that it should have
// verified one about name: the name heads a zone that its parent says is signed.
// A resolver in permissive mode passes a forged answer as if the zone were unsigned.
func (s *Session) MustBeSecure(name string, denial bool) bool {
	verified := func(qtype uint16) []dns.RR {
		answer, _ := s.get(name, qtype, time.Now().Add(time.Until(s.deadline)/4)) // an error shows nothing
		if !answer.Secure || len(answer.Aliases) > 0 {
			return nil
		}
		return answer.Records
	}
	// A resolver may call a denial by NSEC3 insecure, for its iterations: RFC 9276 section 3.2.
	return slices.ContainsFunc(verified(dns.TypeDS), isAlwaysSupported) &&
		!(denial && slices.ContainsFunc(verified(dns.TypeNSEC3PARAM), hasIterations))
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
