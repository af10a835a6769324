package sites

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// For a real resolver, the sites are authoritative servers. A referral cannot
// name a port, so here an operator is known by the addresses that it is given:
// 127.(authorityNet+operator).x.y, where x.y is the number of a server.
const (
	authorityNet = 16
	rootServer   = 1 // also has .test, and the domains that sites share
	firstServer  = 2 // of the scenario's name servers
	// deadServers follow those, and never answer. There are enough that a resolver
	// is slow to learn them all.
	firstDead   = firstServer + scenario.MaxHosts
	deadServers = 5000
	referralTTL = 2 * 24 * 60 * 60
)

// Root returns the address at which an operator's resolver finds the root zone,
// once [Internet.ServeAuthority] has been called.
func Root(operator int) netip.Addr { return serverAddress(operator, rootServer) }

func serverAddress(operator, server int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(authorityNet + operator), byte(server >> 8), byte(server)})
}

// ServeAuthority starts the root and the sites' name servers, on port 53 of all
// of loopback. That takes Linux, and the privilege to bind the port.
func (n *Internet) ServeAuthority() error {
	const port = 53
	tcp, err := listenAllLoopback(n.alive, port)
	if err != nil {
		return fmt.Errorf("name servers for a real resolver: %w", err)
	}
	udp, err := listenAllLoopbackUDP(n.alive, port)
	if err != nil {
		tcp.Close()
		return fmt.Errorf("name servers for a real resolver: %w", err)
	}
	n.authoritative.Store(true)
	n.serveDNS(udp, tcp, n.answerWithAuthority)
	return nil
}

func (n *Internet) answerWithAuthority(address netip.Addr, query *dns.Msg, udp bool) (*dns.Msg, time.Duration) {
	if !address.Is4() || query.Response || len(query.Question) != 1 {
		return nil, 0
	}
	b := address.As4()
	operator, server := int(b[1])-authorityNet, int(b[2])<<8|int(b[3])
	if operator < 1 || operator > len(n.vantages) || server >= firstDead {
		return nil, 0
	}
	v, name := n.vantages[operator-1], canonical(query.Question[0].Name)
	at := v.visit(name)
	if at != nil && server == rootServer && !at.allShow(scenario.NXDomain) {
		return at.refer(query), 0
	}
	if reply := v.aboutServers(name, query); reply != nil {
		return reply, 0
	}
	reply, delay := v.resolve(address, query, udp)
	if reply == nil {
		return nil, 0
	}
	reply.Authoritative, reply.RecursionAvailable = true, false
	if reply.Ns != nil && at != nil && server != rootServer {
		reply.Ns = soa(at.site.Base())
	}
	return reply, delay
}

// allShow reports whether all of the site's names show the operator a behavior.
func (v *visit) allShow(b scenario.Behavior) bool { return v.behavior == b && !v.site.Class.OneName }

// refer sends the resolver on to the site's name server.
func (v *visit) refer(query *dns.Msg) *dns.Msg {
	server := firstServer + v.site.NameServer
	if v.allShow(scenario.DNSSilence) {
		v.fail(failedLookup)
		server = firstDead + v.site.Serial.Index()%deadServers
	}
	reply := new(dns.Msg).SetReply(query)
	reply.Ns, reply.Extra = v.delegation(v.site.Base()+".", server)
	return reply
}

const serverName = "ns%d.test"

func (v *vantage) delegation(zone string, server int) (ns, glue []dns.RR) {
	name := fmt.Sprintf(serverName+".", server)
	nsHeader, glueHeader := header(zone, dns.TypeNS), header(name, dns.TypeA)
	nsHeader.Ttl, glueHeader.Ttl = referralTTL, referralTTL
	return []dns.RR{&dns.NS{Hdr: nsHeader, Ns: name}}, []dns.RR{&dns.A{Hdr: glueHeader, A: serverAddress(v.operator, server).AsSlice()}}
}

// aboutServers answers a question about the root or a name server, or returns nil.
func (v *vantage) aboutServers(name string, query *dns.Msg) *dns.Msg {
	server := rootServer
	if name != "" {
		if !strings.HasPrefix(name, "ns") {
			return nil
		}
		if _, err := fmt.Sscanf(name+"\n", serverName+"\n", &server); err != nil {
			return nil
		}
	}
	reply := new(dns.Msg).SetReply(query)
	reply.Authoritative = true
	switch ns, glue := v.delegation(".", server); {
	case name == "" && query.Question[0].Qtype == dns.TypeNS:
		reply.Answer, reply.Extra = ns, glue
	case name != "" && query.Question[0].Qtype == dns.TypeA:
		reply.Answer = glue
	default:
		reply.Ns = soa(".")
	}
	return reply
}
