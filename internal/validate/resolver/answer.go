package resolver

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/miekg/dns"
)

// maxAliases bounds a chain of CNAME records.
const maxAliases = 12

var (
	// ErrTimeout means that the resolver did not reply in time.
	ErrTimeout = errors.New("no answer in time")
	// ErrDistrusted means that the resolver is not known to validate DNSSEC.
	ErrDistrusted = errors.New("this operator's resolver is not validating DNSSEC")
)

// An Answer is what the DNS holds for one name and type.
type Answer struct {
	Records []dns.RR      // of the type asked for, at the end of any CNAME chain
	Aliases []string      // the chain's targets, in order
	NoName  bool          // the name does not exist
	Secure  bool          // the resolver verified it by DNSSEC
	TTL     time.Duration // how long it may be kept, empty or not

	// unfinished marks a chain that ends in neither records nor their denial.
	unfinished bool
}

// parseAnswer reads a whole reply, of at most 64 KiB, to a question about name.
func parseAnswer(packet []byte, name string, qtype uint16) (Answer, error) {
	var m dns.Msg
	if err := m.Unpack(packet); err != nil || m.Truncated {
		return Answer{}, errors.New("a malformed answer")
	}
	if m.Rcode != dns.RcodeSuccess && m.Rcode != dns.RcodeNameError {
		return Answer{}, rcodeError(&m)
	}
	a := Answer{NoName: m.Rcode == dns.RcodeNameError, Secure: m.AuthenticatedData}
	if err := a.collect(m.Answer, dns.Fqdn(name), qtype); err != nil {
		return Answer{}, err
	}
	ttl := ^uint32(0)
	for _, rr := range m.Answer {
		ttl = min(ttl, rr.Header().Ttl)
	}
	if len(a.Records) == 0 {
		soa, denied := first[*dns.SOA](m.Ns)
		_, referred := first[*dns.NS](m.Ns)
		end := dns.Fqdn(name)
		if len(a.Aliases) > 0 {
			end = a.Aliases[len(a.Aliases)-1]
		}
		switch {
		case denied && dns.IsSubDomain(soa.Hdr.Name, end):
			ttl = min(ttl, soa.Hdr.Ttl, soa.Minttl) // RFC 2308 section 5
		case len(a.Aliases) > 0:
			ttl, a.unfinished = 0, true
		case referred && !a.NoName, !m.RecursionAvailable:
			return Answer{}, errors.New("no answer, from a server that does not recurse")
		case qtype == dns.TypeCAA: // the one denial that permits something
			return Answer{}, errors.New("an empty answer that lacks the zone's SOA record, and so denies nothing")
		default:
			ttl = 0
		}
	}
	a.TTL = time.Duration(ttl) * time.Second
	return a, nil
}

// collect follows the CNAME chain from owner, and ignores records off it.
func (a *Answer) collect(section []dns.RR, owner string, qtype uint16) error {
	for len(a.Aliases) <= maxAliases {
		var target string
		for _, rr := range section {
			if !strings.EqualFold(rr.Header().Name, owner) {
				continue
			}
			if alias, ok := rr.(*dns.CNAME); ok {
				target = strings.ToLower(alias.Target)
			} else if rr.Header().Rrtype == qtype {
				a.Records = append(a.Records, rr)
			}
		}
		if target == "" || len(a.Records) > 0 {
			return nil
		}
		a.Aliases, owner = append(a.Aliases, target), target
	}
	return errAliasLoop
}

var errAliasLoop = errors.New("a CNAME loop or overlong chain")

// rcodeError adds the resolver's extended error (RFC 8914), such as "DNSSEC Bogus".
func rcodeError(m *dns.Msg) error {
	if opt := m.IsEdns0(); opt != nil {
		if extended, ok := first[*dns.EDNS0_EDE](opt.Option); ok {
			return fmt.Errorf("%s (%s)", dns.RcodeToString[m.Rcode], dns.ExtendedErrorCodeToString[extended.InfoCode])
		}
	}
	return errors.New(dns.RcodeToString[m.Rcode])
}

// first returns the first item of type T.
func first[T, I any](items []I) (found T, ok bool) {
	for _, item := range items {
		if found, ok = any(item).(T); ok {
			break
		}
	}
	return found, ok
}
