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

// maxAddresses of one answer are kept. Visits try far fewer.
const maxAddresses = 64

var (
	// ErrTimeout means that the resolver did not reply in time.
	ErrTimeout = errors.New("no answer in time")
	// ErrDistrusted means that the resolver is not known to validate DNSSEC.
	ErrDistrusted = errors.New("this operator's resolver is not validating DNSSEC")
)

// A LookupError is a question that got no usable answer.
type LookupError struct {
	Name string
	Type uint16
	Err  error
}

func (e *LookupError) Error() string {
	return fmt.Sprintf("%s lookup failed: %v", dns.TypeToString[e.Type], e.Err)
}

func (e *LookupError) Unwrap() error { return e.Err }

// An Answer is what the DNS holds for one name and type.
type Answer struct {
	Records []dns.RR      // of the type asked for, at the end of any CNAME chain
	Aliases []string      // the chain's targets, in order
	NoName  bool          // the name does not exist
	Secure  bool          // the resolver verified it by DNSSEC
	TTL     time.Duration // how long it may be kept, empty or not
	// Cached is how long the resolver may keep any part of it.
	Cached time.Duration

	// unfinished marks a chain that ends in neither records nor their denial.
	unfinished bool
}

// Target returns the name at the end of the chain of CNAMEs, or "" if there is none.
func (a Answer) Target() string {
	if len(a.Aliases) == 0 {
		return ""
	}
	return strings.TrimSuffix(a.Aliases[len(a.Aliases)-1], ".")
}

// Size returns about the memory that the records of an Answer take.
func Size(records []dns.RR) (size int) {
	const record, text = 96, 16
	for _, rr := range records {
		size += record
		switch rr := rr.(type) {
		case *dns.CAA:
			size += len(rr.Tag) + len(rr.Value)
		case *dns.TXT:
			for _, s := range rr.Txt {
				size += text + len(s)
			}
		}
	}
	return size
}

func (a *Answer) size() int {
	size := Size(a.Records)
	for _, alias := range a.Aliases {
		size += len(alias)
	}
	return size
}

// parseAnswer reads a whole reply, of at most 64 KiB, to a question about name.
func parseAnswer(packet []byte, name string, qtype uint16) (Answer, error) {
	var r reply
	if !r.read(packet) {
		return Answer{}, errors.New("a malformed answer")
	}
	if r.rcode != dns.RcodeSuccess && r.rcode != dns.RcodeNameError {
		return Answer{}, rcodeError(r.rcode, packet)
	}
	a, end := Answer{NoName: r.rcode == dns.RcodeNameError, Secure: r.secure}, dns.Fqdn(name)
	if err := a.collect(r.answers, end, qtype); err != nil {
		return Answer{}, err
	}
	ttl, longest := ^uint32(0), r.zoneTTL
	for _, rr := range r.answers {
		ttl, longest = min(ttl, rr.Header().Ttl), max(longest, rr.Header().Ttl)
	}
	if len(a.Records) == 0 {
		if len(a.Aliases) > 0 {
			end = a.Aliases[len(a.Aliases)-1]
		}
		switch {
		case r.denies(end):
			ttl = min(ttl, r.zoneTTL)
		case len(a.Aliases) > 0:
			ttl, a.unfinished = 0, true
		case r.referred && !a.NoName, !r.recursed:
			return Answer{}, errors.New("no answer, from a server that does not recurse")
		case qtype == dns.TypeCAA: // the one denial that permits something
			return Answer{}, errors.New("an empty answer that lacks the zone's SOA record, and so denies nothing; its name servers must send that (RFC 2308 section 3)")
		default:
			ttl = 0
		}
	}
	a.TTL, a.Cached = time.Duration(ttl)*time.Second, time.Duration(longest)*time.Second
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
			} else if rr.Header().Rrtype == qtype && (len(a.Records) < maxAddresses || qtype != dns.TypeA && qtype != dns.TypeAAAA) {
				rr.Header().Name = owner // one copy: two bytes of a reply can stand for a thousand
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

var (
	errAliasLoop     = errors.New("a CNAME loop or overlong chain")
	errServerFailure = errors.New("SERVFAIL")
)

// rcodeError adds the resolver's extended error (RFC 8914), such as "DNSSEC Bogus".
func rcodeError(rcode int, packet []byte) error {
	err := errServerFailure
	if rcode != dns.RcodeServerFailure {
		err = errors.New(dns.RcodeToString[rcode])
	}
	var m dns.Msg
	if m.Unpack(packet) == nil && m.IsEdns0() != nil {
		for _, option := range m.IsEdns0().Option {
			if extended, ok := option.(*dns.EDNS0_EDE); ok {
				return fmt.Errorf("%w (%s)", err, dns.ExtendedErrorCodeToString[extended.InfoCode])
			}
		}
	}
	return err
}
