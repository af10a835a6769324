package validate

import (
	"context"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
)

const (
	largestByUDP = 1232
	// mostInquiries at once bound the files that failing names can take.
	mostInquiries = 32
)

// largeAnswers finds a block on DNS over TCP that only the resolver meets, and that [nameServers] therefore miss.
type largeAnswers struct {
	sites     *challenge.Client
	inquiries atomic.Int32
}

// lostByResolver reports whether a failed lookup has an answer that needs TCP, which this machine can get and the resolver cannot.
func (l *largeAnswers) lostByResolver(ctx context.Context, failed *resolver.LookupError, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	name, servers := l.locate(ctx, failed.Name, timeout)
	defer l.inquiries.Add(-1)
	if l.inquiries.Add(1) > mostInquiries {
		return false
	}
	return best(ctx, servers, func(ctx context.Context, server netip.AddrPort) finding {
		query := new(dns.Msg).SetQuestion(name, failed.Type).SetEdns0(largestByUDP, true)
		if reply, err := resolver.AskByTCP(ctx, l.sites.Guard.Dial, server, query); err == nil && (reply.Rcode == dns.RcodeSuccess || reply.Rcode == dns.RcodeNameError) {
			if reply.Compress = true; reply.Authoritative && reply.Len() > largestByUDP {
				return open
			}
		}
		return unreachable
	}) == open && !l.sites.Resolver.Fetches(ctx, failed.Name, failed.Type)
}

// locate returns the end of a name's aliases, and the servers of its zone.
func (l *largeAnswers) locate(ctx context.Context, name string, timeout time.Duration) (end string, servers []netip.AddrPort) {
	session := l.sites.Resolver.Begin(ctx, timeout)
	defer session.Close()
	zone, err := session.Get(name, dns.TypeNS)
	if end = dns.Fqdn(name); len(zone.Aliases) > 0 {
		end = zone.Aliases[len(zone.Aliases)-1]
	}
	for above := end; err == nil && len(zone.Records) == 0 && above != ""; {
		_, above, _ = strings.Cut(above, ".")
		if zone, err = session.Get(above, dns.TypeNS); len(zone.Aliases) > 0 {
			zone.Records = nil // another zone's
		}
	}
	return end, locateServers(l.sites, session, zone, dnsPort)
}
