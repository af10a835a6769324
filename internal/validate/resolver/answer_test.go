package resolver

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/miekg/dns"
)

// FuzzReply checks what callers rely on. The client's behaviour is tested against
// a server, in package validate.
func FuzzReply(f *testing.F) {
	m := new(dns.Msg).SetQuestion("a.test.", dns.TypeCAA)
	m.Response, m.Compress = true, true
	for _, line := range []string{"a.test. CNAME b.test.", `b.test. CAA 0 issue "ca.example"`} {
		rr, err := dns.NewRR(line)
		if err != nil {
			f.Fatal(err)
		}
		m.Answer = append(m.Answer, rr)
		packet, err := m.Pack()
		if err != nil {
			f.Fatal(err)
		}
		f.Add(packet)
	}
	soa := &dns.SOA{Hdr: dns.RR_Header{Name: "test.", Rrtype: dns.TypeSOA, Ttl: 90}, Ns: "ns.test.", Mbox: "x.test.", Minttl: 60}
	m.Answer, m.Ns = nil, []dns.RR{soa}
	denial, err := m.SetEdns0(1232, false).Pack()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(denial)
	f.Fuzz(func(t *testing.T, packet []byte) {
		if _, _, ok := splitReply(packet); !ok {
			return
		}
		answer, err := parseAnswer(packet, "a.test", dns.TypeCAA)
		if err != nil {
			return
		}
		compareWithLibrary(t, packet)
		if packet[2]&truncatedBit != 0 || len(answer.Aliases) > maxAliases || answer.unfinished && len(answer.Aliases) == 0 {
			t.Fatalf("accepted %+v", answer)
		}
		for _, rr := range answer.Records {
			if _, ok := rr.(*dns.CAA); !ok {
				t.Fatalf("a record is a %T", rr)
			}
		}
	})
}

// compareWithLibrary takes a reply that was accepted.
func compareWithLibrary(t *testing.T, packet []byte) {
	var (
		got reply
		m   dns.Msg
	)
	_, question, _ := splitReply(packet)
	if m.Unpack(packet) != nil || !got.read(packet) || slices.Max(question[:len(question)-4]) >= pointerBits {
		return // no query has a pointer, so no such reply is delivered
	}
	want := reply{rcode: m.Rcode, recursed: m.RecursionAvailable, secure: m.AuthenticatedData, answers: m.Answer}
	for _, rr := range m.Ns {
		want.referred = want.referred || rr.Header().Rrtype == dns.TypeNS
		if soa, ok := rr.(*dns.SOA); ok && want.zone == "" {
			want.zone, want.zoneTTL = soa.Hdr.Name, min(soa.Hdr.Ttl, soa.Minttl)
		}
	}
	if got.zoneTTL != want.zoneTTL && !bytes.Equal(repack(&m), packet) {
		want.zoneTTL = got.zoneTTL // the library takes an SOA record that is cut short
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	for _, name := range []string{"a.test.", "atest.", `a\.test.`, "A.TEST.", "."} {
		if got.denies(name) != (want.zone == "." || want.zone != "" && dns.IsSubDomain(want.zone, name)) {
			t.Errorf("the zone %q denies %q: %v", got.zone, name, got.denies(name))
		}
	}
}

func repack(m *dns.Msg) []byte {
	m.Compress = true
	packet, _ := m.Pack() // none is as good as another
	return packet
}
