package resolver

import (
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
	f.Fuzz(func(t *testing.T, packet []byte) {
		if _, _, ok := splitReply(packet); !ok {
			return
		}
		answer, err := parseAnswer(packet, "a.test", dns.TypeCAA)
		if err != nil {
			return
		}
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
