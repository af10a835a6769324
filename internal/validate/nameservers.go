package validate

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
)

const (
	dnsPort = 53
	// mostNameServers are tried, and what they show stands for nameServersGap.
	mostNameServers = 4
	nameServersGap  = 10 * time.Second
)

// nameServers find a firewall that lets DNS out by UDP alone, so that the resolver fails at each large
// answer. They are the root's. This machine may rightly have no DNS of its own, so
// only servers that answer it by UDP can accuse it, and only if the resolver is here too.
type nameServers struct {
	sites   *challenge.Client
	port    uint16
	timeout time.Duration

	found    error
	probedAt time.Time
}

// probe reports why a lookup's failure may be this machine's.
func (n *nameServers) probe(ctx context.Context) error {
	if !n.sites.Resolver.IsLocal() || time.Since(n.probedAt) < nameServersGap {
		return n.found
	}
	n.found = nil
	if servers := n.locate(ctx); best(ctx, servers, n.askByTCP) != open && best(ctx, servers, n.askByUDP) == open {
		n.found = fmt.Errorf("the root name servers answer by UDP, and take no TCP connection at port %d, which large answers need", n.port)
	}
	n.probedAt = time.Now()
	return n.found
}

func (n *nameServers) locate(ctx context.Context) (servers []netip.AddrPort) {
	session := n.sites.Resolver.Begin(ctx, n.timeout)
	defer session.Close()
	zone, _ := session.Get(".", dns.TypeNS) // with none, nobody accuses
	return locateServers(n.sites, session, zone, n.port)
}

// locateServers returns addresses for some of a zone's NS records.
func locateServers(sites *challenge.Client, session *resolver.Session, zone resolver.Answer, port uint16) (servers []netip.AddrPort) {
	for _, record := range zone.Records[:min(len(zone.Records), mostNameServers)] {
		if ns, ok := record.(*dns.NS); ok {
			if address := locateIPv4(sites, session, ns.Ns); address.IsValid() {
				servers = append(servers, netip.AddrPortFrom(address, port))
			}
		}
	}
	return servers
}

func (n *nameServers) askByTCP(ctx context.Context, server netip.AddrPort) finding {
	conn, err := n.sites.Guard.Dial(ctx, server, time.Now().Add(n.timeout))
	if err != nil {
		return unreachable
	}
	defer conn.Close()
	return open
}

func (n *nameServers) askByUDP(ctx context.Context, server netip.AddrPort) finding {
	client := dns.Client{Timeout: n.timeout}
	if _, _, err := client.ExchangeContext(ctx, new(dns.Msg).SetQuestion(".", dns.TypeSOA).SetEdns0(largestByUDP, false), server.String()); err != nil {
		return unreachable
	}
	return open
}
