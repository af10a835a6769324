package resolver

import (
	"encoding/binary"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"
)

const (
	recursionBit = 0x80 // in the header's fourth byte
	authenticBit = 0x20 // likewise
	uncheckedBit = 0x10 // likewise: checking disabled
	rcodeMask    = 0x0f // likewise

	pointerBits = 0xc0 // of a label's length
	// minSOASize is that of two root names and five numbers, of which the last is the minimum TTL.
	minSOASize = 2 + 5*4
)

// A reply is what counts in a DNS message. Most replies are denials, so it does
// without the records that dns.Msg would build for every section.
type reply struct {
	rcode            int
	recursed, secure bool
	answers          []dns.RR

	// From the authority section.
	zone     string // that owns the first SOA record, if there is one
	zoneTTL  uint32 // for which that lets a denial be kept (RFC 2308 section 5)
	referred bool   // it has an NS record
}

// read reports whether a packet is a whole reply to one question.
func (r *reply) read(packet []byte) bool {
	_, question, ok := splitReply(packet)
	if !ok || packet[2]&truncatedBit != 0 {
		return false
	}
	r.rcode, r.recursed, r.secure = int(packet[3]&rcodeMask), packet[3]&recursionBit != 0, packet[3]&authenticBit != 0
	count := func(section int) int { return int(binary.BigEndian.Uint16(packet[4+2*section:])) }
	offset := headerSize + len(question)
	for range count(1) {
		rr, next, err := dns.UnpackRR(packet, offset)
		if err != nil || next == offset {
			return false
		}
		r.answers, offset = append(r.answers, rr), next
	}
	rest := cryptobyte.String(packet[offset:])
	for i := range count(2) + count(3) {
		var (
			owner      = len(packet) - len(rest)
			authority  = i < count(2)
			kind       uint16
			ttl        uint32
			data       cryptobyte.String
			unreadable error
		)
		if !skipName(&rest) || !rest.ReadUint16(&kind) || !rest.Skip(2) || !rest.ReadUint32(&ttl) || !rest.ReadUint16LengthPrefixed(&data) {
			return false
		}
		switch {
		case !authority && kind == dns.TypeOPT:
			r.rcode |= int(ttl>>24) << 4
		case authority && kind == dns.TypeNS:
			r.referred = true
		case authority && kind == dns.TypeSOA && r.zone == "":
			r.zone, _, unreadable = dns.UnpackDomainName(packet, owner)
			if unreadable != nil || len(data) < minSOASize {
				return false
			}
			r.zoneTTL = min(ttl, binary.BigEndian.Uint32(data[len(data)-4:]))
		}
	}
	return true
}

func skipName(s *cryptobyte.String) bool {
	for {
		var length uint8
		switch {
		case !s.ReadUint8(&length):
			return false
		case length == 0:
			return true
		case length&pointerBits != 0:
			return length&pointerBits == pointerBits && s.Skip(1)
		case !s.Skip(int(length)):
			return false
		}
	}
}

// denies reports whether the reply has the SOA record of a zone that holds name.
func (r *reply) denies(name string) bool {
	if r.zone == "" || strings.Contains(name, `\`) { // a dot may be part of a label
		return r.zone != "" && dns.IsSubDomain(r.zone, name)
	}
	for rest := name; rest != ""; _, rest, _ = strings.Cut(rest, ".") {
		if strings.EqualFold(rest, r.zone) {
			return true
		}
	}
	return r.zone == "."
}
