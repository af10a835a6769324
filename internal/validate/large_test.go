package validate

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/request"
)

// nameServer is a route to one that answers by TCP with so many strings of 100 bytes.
func nameServer(hundreds, rcode int) func(context.Context, netip.AddrPort, time.Time) (net.Conn, error) {
	return func(context.Context, netip.AddrPort, time.Time) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			stream := dns.Conn{Conn: far}
			if query, err := stream.ReadMsg(); err == nil {
				reply, header := new(dns.Msg).SetRcode(query, rcode), dns.RR_Header{Name: query.Question[0].Name, Rrtype: dns.TypeTXT, Class: dns.ClassINET}
				reply.Authoritative, reply.Answer = true, []dns.RR{&dns.TXT{Hdr: header, Txt: slices.Repeat([]string{strings.Repeat("x", 100)}, hundreds)}}
				_ = stream.WriteMsg(reply)
			}
		}()
		return near, nil
	}
}

// failLookup returns the last verdict on a name that has such a server, and gets SERVFAIL from the resolver.
func (w *world) failLookup(hundreds, rcode int, bogus bool) request.Verdict {
	w.zone("_acme-challenge.a.test. CNAME x.b.test.", "b.test. NS ns.b.test.", "ns.b.test. A "+siteAddress)
	w.route(siteAddress, nameServer(hundreds, rcode))
	w.tamperWith("_acme-challenge.a.test.", dns.TypeTXT, func(m *dns.Msg, _ bool) bool {
		if !bogus || !m.CheckingDisabled {
			m.Rcode = dns.RcodeServerFailure
		}
		return true
	})
	v, _ := w.start()
	verdicts := w.submit(v, w.request(request.DNS01, "a.test"), urgent)
	no := w.next(verdicts)
	for !no.Final {
		no = w.next(verdicts)
	}
	return no
}

func TestALargeAnswerThatOnlyTheResolverCannotFetchBlamesNoSite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hundreds int
		rcode    int
		bogus    bool
		want     request.Problem
	}{
		"a large answer":          {20, 0, false, request.ServerInternal},
		"but not a small one":     {1, 0, false, request.DNS},
		"nor one that was forged": {20, 0, true, request.DNS},
		"nor a large error":       {20, dns.RcodeServerFailure, false, request.DNS},
	} {
		run(t, name, func(w *world) {
			if no := w.failLookup(c.hundreds, c.rcode, c.bogus); no.Problem != c.want {
				w.Errorf("got %+v", no)
			}
		})
	}
}

func TestAResolverThatTakesNoTCPBlamesNoSite(t *testing.T) {
	t.Parallel()
	run(t, "whose answer is truncated", func(w *world) {
		udp, err := net.ListenPacket("udp", "127.0.0.9:0")
		w.must(err)
		defer udp.Close()
		go func() { _ = dns.ActivateAndServe(nil, udp, w) }()
		w.config.Resolver = udp.LocalAddr().String()
		w.zone("_acme-challenge.a.test. TXT " + strings.Repeat("x", 2000))
		v, _ := w.start()
		if no := w.next(w.submit(v, w.request(request.DNS01, "a.test"), urgent)); no.Problem != request.ServerInternal || !strings.Contains(no.Detail, "its resolver by TCP") {
			w.Errorf("got %+v", no)
		}
	})
}
