package challenge

import (
	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/request"
)

// TXTLabel goes before a name, without its wildcard label, to make the name of its dns-01 records.
const TXTLabel = "_acme-challenge."

// DNS01 looks for the key authorization's digest among the TXT records at owner.
// It returns the answer with only the matching record, if there is one.
func DNS01(s *resolver.Session, owner, keyAuthorization string) (resolver.Answer, *Failure) {
	answer, err := s.Get(owner, dns.TypeTXT)
	if err != nil {
		return answer, LookupFailure(err)
	}
	here := " at _acme-challenge"
	if answer.Target() != "" {
		here = ""
	}
	if len(answer.Records) == 0 {
		return answer, final(request.DNS, "there is no TXT record%s; has it reached every name server?", here).AtTarget(answer.Target()).FromCache(answer.Cached)
	}
	want := request.TXTValue(keyAuthorization)
	for i, rr := range answer.Records {
		if TXTValue(rr) == want {
			answer.Records = answer.Records[i : i+1]
			return answer, nil
		}
	}
	return answer, final(request.IncorrectResponse, "no TXT record%s has the right value; found %d, such as %.50q",
		here, len(answer.Records), TXTValue(answer.Records[0])).AtTarget(answer.Target()).FromCache(answer.Cached)
}

// TXTValue joins the strings of a TXT record. The library gives them with a zone file's escapes, which only packing undoes.
func TXTValue(rr dns.RR) string {
	bare := &dns.TXT{Hdr: dns.RR_Header{Name: ".", Rrtype: dns.TypeTXT}, Txt: rr.(*dns.TXT).Txt}
	packed := make([]byte, dns.Len(bare)+1)
	end, err := dns.PackRR(bare, packed, 0, nil, false)
	if err != nil {
		return ""
	}
	var value, part cryptobyte.String
	for data := cryptobyte.String(packed[end-int(bare.Hdr.Rdlength) : end]); data.ReadUint8LengthPrefixed(&part); {
		value = append(value, part...)
	}
	return string(value)
}
