package sites

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

const (
	ttl            = 1
	challengeLabel = "_acme-challenge"
	portAttempts   = 100
)

// listenDNS starts the operator's resolver, with UDP and TCP on one port.
func (v *vantage) listenDNS(address netip.Addr) (err error) {
	for range portAttempts {
		var tcp net.Listener
		if tcp, err = listenTCP(address, v.ports.dns); err != nil {
			return err
		}
		var udp []*net.UDPConn
		if udp, err = listenUDP(v.alive, netip.AddrPortFrom(address, uint16(portOf(tcp)))); err == nil {
			v.ports.dns = portOf(tcp)
			v.serveDNS(udp, tcp, v.resolve)
			return nil
		}
		tcp.Close()
	}
	return err
}

// An answerer gives the reply of the server at an address, and how long that
// takes. The reply is nil for silence.
type answerer func(server netip.Addr, query *dns.Msg, udp bool) (*dns.Msg, time.Duration)

func (n *Internet) serveDNS(udp []*net.UDPConn, tcp net.Listener, answer answerer) {
	for _, conn := range udp {
		n.serving.Go(func() { serveUDP(conn, answer) })
		context.AfterFunc(n.alive, func() { conn.Close() })
	}
	server := &dns.Server{Listener: tcp, Handler: dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		server := w.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
		if reply, delay := answer(server, query, false); reply != nil && pace.For(n.alive, delay) {
			_ = w.WriteMsg(reply) // the asker may have gone
		}
	})}
	n.serving.Go(func() { _ = server.ActivateAndServe() })
	n.serving.Go(func() {
		<-n.alive.Done()
		_ = server.Shutdown() // fails only if it has not started, and then
		tcp.Close()           // this stops it
	})
}

// packet returns the reply to a UDP packet, if it gets one.
func (answer answerer) packet(server netip.Addr, packet []byte) ([]byte, time.Duration) {
	query, size := unpack(packet)
	if query == nil {
		return nil, 0
	}
	reply, delay := answer(server, query, true)
	if reply == nil {
		return nil, 0
	}
	if packet, _ = reply.Pack(); len(packet) > dns.MinMsgSize { // a reply that cannot be encoded is lost
		reply.Truncate(size)
		packet, _ = reply.Pack()
	}
	return packet, delay
}

// unpack returns a query, or nil, and the longest reply that its sender takes. It may leave out the OPT record.
func unpack(packet []byte) (query *dns.Msg, size int) {
	// The usual query has one question, and an OPT record with no options. That record costs as much to unpack as the rest.
	const counts, header, opt = "\x00\x01\x00\x00\x00\x00\x00\x01", 12, 11
	if end := len(packet) - opt; end > header && string(packet[4:header]) == counts && string(packet[end:end+3]) == "\x00\x00\x29" && string(packet[end+9:]) == "\x00\x00" {
		name, rest, err := dns.UnpackDomainName(packet[:end], header)
		if both := new(struct {
			dns.Msg
			question [1]dns.Question
		}); err == nil && rest+4 == end && both.Unpack(packet[:header]) == nil {
			both.question[0] = dns.Question{Name: name, Qtype: binary.BigEndian.Uint16(packet[rest:]), Qclass: binary.BigEndian.Uint16(packet[rest+2:])}
			both.Question = both.question[:]
			return &both.Msg, int(binary.BigEndian.Uint16(packet[end+3:]))
		}
	}
	if query = new(dns.Msg); query.Unpack(packet) != nil {
		return nil, 0
	}
	if edns := query.IsEdns0(); edns != nil {
		return query, int(edns.UDPSize())
	}
	return query, dns.MinMsgSize
}

// resolve answers as a recursive resolver would.
func (v *vantage) resolve(_ netip.Addr, query *dns.Msg, udp bool) (*dns.Msg, time.Duration) {
	var late time.Duration
	if w := v.world.Load(); w != nil {
		var lost bool
		if late, lost = w.brownout(v.operator, ownResolver); lost {
			return nil, 0
		}
	}
	reply, delay := v.lookUp(query, udp)
	if reply != nil && isDenial(reply) {
		// Without it, the asker could not tell the answer from an unfinished one (RFC 2308).
		reply.Ns = soa(topLevel(canonical(query.Question[0].Name)))
	}
	return reply, late + delay
}

func soa(zone string) []dns.RR {
	return []dns.RR{&dns.SOA{Hdr: header(dns.Fqdn(zone), dns.TypeSOA), Ns: "ns.test.", Mbox: "lab.test.", Minttl: ttl}}
}

// isDenial reports whether a reply says that there is no such name or record.
func isDenial(reply *dns.Msg) bool {
	found := slices.ContainsFunc(reply.Answer, func(rr dns.RR) bool { return rr.Header().Rrtype == reply.Question[0].Qtype })
	return reply.Rcode == dns.RcodeNameError || reply.Rcode == dns.RcodeSuccess && !reply.Truncated && !found
}

func (v *vantage) lookUp(query *dns.Msg, udp bool) (*dns.Msg, time.Duration) {
	if query.Response || len(query.Question) != 1 {
		return nil, 0
	}
	reply := new(dns.Msg).SetReply(query)
	reply.RecursionAvailable = true
	name := strings.TrimSuffix(strings.ToLower(query.Question[0].Name), ".")
	if v.broken.Load() {
		reply.Rcode = dns.RcodeServerFailure
	} else if at := v.visit(name); at != nil {
		return at.resolve(reply, udp)
	} else if !v.zone.serves(name) {
		reply.Rcode = dns.RcodeRefused
	} else if w := v.world.Load(); w == nil || !w.IsDomain(name) {
		v.zone.resolve(reply, v.hosts.machines[0])
	}
	return reply, 0
}

func topLevel(name string) string { return name[strings.LastIndexByte(name, '.')+1:] }

func (v *visit) resolve(reply *dns.Msg, udp bool) (*dns.Msg, time.Duration) {
	owner, qtype := reply.Question[0].Name, reply.Question[0].Qtype
	delay, lost := v.world.brownout(v.operator, v.site.NameServer)
	delay += v.world.NameServerLatency(&v.site)
	named, hop := v.unalias(owner)
	switch {
	case lost:
		v.fail(failedLookup | AnyName)
		return nil, 0
	case v.behavior == scenario.DNSSilence:
		v.fail(failedLookup | v.inherited())
		return nil, 0
	case v.behavior == scenario.ServFail:
		v.fail(failedLookup | v.inherited())
		reply.Rcode = dns.RcodeServerFailure
	case v.behavior == scenario.NXDomain:
		v.fail(BadDNS)
		reply.Rcode = dns.RcodeNameError
	case v.prefix != "" && v.prefix != challengeLabel:
		reply.Rcode = dns.RcodeNameError
	case v.behavior == scenario.Truncate && udp:
		reply.Truncated = true
	default:
		if v.behavior == scenario.CNAME {
			reply.Answer, owner = aliases(owner, named, hop, v.site.Class.Hops)
		}
		reply.Answer = append(reply.Answer, v.records(header(owner, qtype))...)
		// A real resolver times each server, and does not wait for the odd late answer.
		if qtype == dns.TypeTXT && !v.authoritative.Load() {
			delay += v.classLatency()
		}
	}
	v.slow(delay, failedLookup)
	return reply, delay
}

// inherited returns AnyName at the base name, whose CAA records govern the rest.
func (v *visit) inherited() Mark {
	if v.position == 0 {
		return AnyName
	}
	return 0
}

func header(owner string, rrtype uint16) dns.RR_Header {
	return dns.RR_Header{Name: owner, Rrtype: rrtype, Class: dns.ClassINET, Ttl: ttl}
}

const aliasLabel = "alias"

// unalias turns a visit to one of a site's aliases into one to the name that they
// start at, which it returns with the number of hops so far.
func (v *visit) unalias(owner string) (named string, hop int) {
	label, rest, _ := strings.Cut(v.prefix, ".")
	number, err := strconv.Atoi(strings.TrimPrefix(label, aliasLabel))
	if v.behavior != scenario.CNAME || !strings.HasPrefix(label, aliasLabel) || err != nil {
		return owner, 0
	}
	v.prefix = rest
	return owner[len(label)+1:], number + 1
}

// aliases returns the rest of named's chain of CNAME records, from owner, and its end.
func aliases(owner, named string, from, hops int) (chain []dns.RR, end string) {
	end = owner
	for hop := from; hop < hops; hop++ {
		next := aliasLabel + strconv.Itoa(hop) + "." + named
		chain = append(chain, &dns.CNAME{Hdr: header(end, dns.TypeCNAME), Target: next})
		end = next
	}
	return chain, end
}

// records returns the site's records of the header's type.
func (v *visit) records(h dns.RR_Header) []dns.RR {
	switch {
	case v.prefix == "" && h.Rrtype == dns.TypeA:
		return []dns.RR{&dns.A{Hdr: h, A: v.address().AsSlice()}}
	case v.prefix == "" && h.Rrtype == dns.TypeCAA:
		return v.caaRecords(h)
	case v.prefix == challengeLabel && h.Rrtype == dns.TypeTXT && v.site.Method == request.DNS01:
		records := v.txtRecord(h, v.position)
		if last := v.site.Names - 1; v.site.Wildcard && v.position == 0 && last != 0 {
			records = append(records, v.txtRecord(h, last)...) // a wildcard shares its base name's
		}
		return records
	}
	return nil
}

// address returns that of the site's web server. A firewall leaves no trace of
// those that it turns away, so whoever learns an address behind one has met it.
func (v *visit) address() netip.Addr {
	if v.behavior != scenario.Firewall || !v.hosts.distinct {
		return v.hosts.address(v.site.Host)
	}
	v.fail(BadConnection)
	return firewalled(v.site.Serial.Index())
}

func (v *visit) txtRecord(h dns.RR_Header, position int) []dns.RR {
	authorization := v.respond(v.token(position), BadDNS|v.sharedRecord())
	if authorization == "" {
		v.show(position, "")
		return nil
	}
	value := request.TXTValue(authorization)
	v.show(position, value)
	return []dns.RR{&dns.TXT{Hdr: h, Txt: []string{value}}}
}

// sharedRecord returns BadAnswer where a wildcard and its base name have their
// records at one name: if one is missing, the other looks like a wrong answer.
func (v *visit) sharedRecord() Mark {
	if v.site.Wildcard && v.position == 0 {
		return BadAnswer
	}
	return 0
}

func (v *visit) caaRecords(h dns.RR_Header) []dns.RR {
	const critical = 128
	caa := &dns.CAA{Hdr: h, Tag: "issue", Value: CAAIdentity}
	switch v.behavior {
	case scenario.CAAAllow:
	case scenario.CAAForbid:
		v.fail(BadCAA | v.inherited())
		caa.Value = "another-ca.test"
	case scenario.CAACritical:
		v.fail(BadCAA | v.inherited())
		caa.Flag, caa.Tag = critical, "future"
	default:
		return nil
	}
	if v.record.Keeps(v.site.Serial) {
		v.record.Write("caa", record.CAA{
			Time: time.Now(), Site: v.site.Serial, Operator: v.operator,
			Name: strings.TrimPrefix(v.site.Name(v.position), "*."), Flag: caa.Flag, Tag: caa.Tag, Value: caa.Value,
		})
	}
	return []dns.RR{caa}
}
