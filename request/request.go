// Package request defines what a site owner sends to the consortium and what
// comes back before the outcome: the signed request, the challenge responses
// that it implies, the operators' verdicts, and the receipt.
//
// It does no I/O. docs/reference/api.md gives every format byte by byte.
package request

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const version = 1

var errCutShort = errors.New("request is cut short")

// Limits on the fields of a request.
const (
	MaxNames     = 100
	MaxNameSize  = 253
	MaxKeySize   = 4 << 10 // the account key, and the subject key
	MaxSaltSize  = 192     // an ACME order's has 57 bytes, and then what it replaces
	MaxProofSize = 32 << 10

	// MaxSize is the size of the largest encoded request.
	MaxSize = 6 + 2*(2+MaxKeySize) + 1 + MaxSaltSize + 1 + MaxNames*(1+MaxNameSize) + 2 + MaxProofSize
)

// A Method is the way in which an owner shows control of the names.
type Method uint8

// The first three methods are the challenges of RFC 8555 and RFC 8737.
const (
	HTTP01 Method = 1 + iota
	DNS01
	TLSALPN01
	// ACME marks an order that was validated beforehand, challenge by
	// challenge. Its Proof is the finalize JWS.
	ACME
	// Signature and Approval are for a [Revocation] alone.
	Signature
	Approval
	// DNSPersist01 is a challenge whose record names an account, and stays up.
	DNSPersist01
)

// IsChallenge reports whether operators visit the names when they get the request.
func (m Method) IsChallenge() bool { return HTTP01 <= m && m <= TLSALPN01 || m == DNSPersist01 }

// ByDNS reports whether a challenge is answered in DNS alone, and so can validate a wildcard.
func (m Method) ByDNS() bool { return m == DNS01 || m == DNSPersist01 }

// String returns the method's name, such as "http-01".
func (m Method) String() string {
	if m < HTTP01 || m > DNSPersist01 {
		return fmt.Sprintf("method %d", uint8(m))
	}
	return [...]string{HTTP01: "http-01", DNS01: "dns-01", TLSALPN01: "tls-alpn-01", ACME: "acme", Signature: "signature", Approval: "approval", DNSPersist01: "dns-persist-01"}[m]
}

// An ID names a request: its batch number, then a hash of everything that
// shapes its entry. It does not cover the proof, so signing a request again
// does not make a new one.
type ID [36]byte

// Batch returns the request's batch number, which tells an operator how long
// it must remember the ID.
func (id ID) Batch() uint64 { return uint64(binary.BigEndian.Uint32(id[:])) }

// String returns the ID in hex.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the ID in hex.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads an ID in hex.
func (id *ID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return fmt.Errorf("a request ID is %d hex digits, not %d", hex.EncodedLen(len(id)), len(text))
	}
	if _, err := hex.Decode(id[:], text); err != nil {
		return fmt.Errorf("request ID: %w", err)
	}
	return nil
}

// A Request asks for one certificate, or for a revocation.
//
// Its other methods require a request that passes [Request.Check], as all
// that come from [Parse] or have been through [Sign] do.
type Request struct {
	// Batch is the batch that was open when the request was made. The request
	// counts only from that batch until the policy's lifetime has passed.
	Batch   uint64
	Method  Method
	Account []byte   // the key that signs the request, as SubjectPublicKeyInfo DER
	Key     []byte   // the key to certify, likewise
	Names   []string // in ascending byte order, without repeats
	Salt    []byte   // makes the challenge tokens differ between orders
	Proof   []byte   // shows that the account asked for this; see Sign

	Revocation *Revocation // nil in a request for a certificate
}

// Check reports whether r can be encoded and turned into a log entry. It
// looks at structure alone, so that its answer never changes between
// releases: which names and keys deserve a certificate is for verdicts.
func (r *Request) Check() error {
	if r.Revocation != nil {
		if err := r.checkRevocation(); err != nil {
			return err
		}
	}
	switch {
	case r.Batch > math.MaxUint32:
		return fmt.Errorf("batch number %d is too large", r.Batch)
	case r.Method < HTTP01 || r.Method > DNSPersist01:
		return fmt.Errorf("unknown %v", r.Method)
	case (r.Method == Signature || r.Method == Approval) && r.Revocation == nil:
		return fmt.Errorf("the method %v is only for revocations", r.Method)
	case r.Method == Approval:
		return nil
	case len(r.Account) == 0 || len(r.Account) > MaxKeySize:
		return fmt.Errorf("account key is %d bytes, not 1 to %d", len(r.Account), MaxKeySize)
	case len(r.Key) == 0 || len(r.Key) > MaxKeySize:
		return fmt.Errorf("subject key is %d bytes, not 1 to %d", len(r.Key), MaxKeySize)
	case len(r.Salt) > MaxSaltSize:
		return fmt.Errorf("salt is %d bytes, over the limit of %d", len(r.Salt), MaxSaltSize)
	case len(r.Proof) > MaxProofSize:
		return fmt.Errorf("proof is %d bytes, over the limit of %d", len(r.Proof), MaxProofSize)
	case len(r.Names) == 0 || len(r.Names) > MaxNames:
		return fmt.Errorf("request has %d names, not 1 to %d", len(r.Names), MaxNames)
	}
	for i, name := range r.Names {
		if name == "" || len(name) > MaxNameSize {
			return fmt.Errorf("name %d is %d bytes, not 1 to %d", i+1, len(name), MaxNameSize)
		}
		if i > 0 && r.Names[i-1] >= name {
			return fmt.Errorf("name %q is repeated or out of order", name)
		}
	}
	return mtc.CheckSubject(r.Key, r.Names)
}

// Expired reports whether it is too late to submit r while batch open is open.
// The last batch of r's lifetime is kept for finishing what was submitted.
func (r *Request) Expired(p *policy.Policy, open uint64) bool {
	return open >= r.Batch+p.At(r.Batch).Lifetime-1
}

// CountsIn reports whether the request may be entered in batch n. It
// keeps the lifetime of its own batch, whatever amendments follow.
func (id ID) CountsIn(p *policy.Policy, n uint64) bool {
	t := id.Batch()
	return t <= n && n < t+p.At(t).Lifetime
}

// OrderID hashes all of r but its subject key and proof, which an ACME client
// reveals only after validation. Challenge tokens derive from it.
func (r *Request) OrderID(p *policy.Policy) mtc.Hash {
	message := append(make([]byte, 0, 1024), p.Message("order", nil)...) // on the stack, even with an RSA key
	if len(r.Names) > 16 {
		message = slices.Grow(message, r.Size()) // at once, and not by steps
	}
	return sha256.Sum256(r.appendOrder(message))
}

// ID returns the request's name under policy p.
func (r *Request) ID(p *policy.Policy) ID {
	return NewID(p, r.Batch, r.OrderID(p), sha256.Sum256(r.Key))
}

// NewID returns the ID of the request with the given batch number, order ID and
// SHA-256 of its subject key.
func NewID(p *policy.Policy, batch uint64, order, key mtc.Hash) ID {
	body := append(append(make([]byte, 0, 64), order[:]...), key[:]...)
	sum := sha256.Sum256(p.Message("request", body))

	var id ID
	binary.BigEndian.PutUint32(id[:], uint32(batch))
	copy(id[4:], sum[:])
	return id
}

// Append appends the request's one encoding to dst.
func (r *Request) Append(dst []byte) []byte {
	return appendBytes16(appendBytes16(r.appendOrder(slices.Grow(dst, r.Size())), r.Key), r.Proof)
}

// Size returns the length of the request's encoding.
func (r *Request) Size() int {
	size := 14 + len(r.Account) + len(r.Salt) + len(r.Key) + len(r.Proof) + r.Revocation.size()
	for _, name := range r.Names {
		size += 1 + len(name)
	}
	return size
}

func (r *Request) appendOrder(dst []byte) []byte {
	first := byte(version)
	if r.Revocation != nil {
		first = versionRevocation
	}
	dst = binary.BigEndian.AppendUint32(r.Revocation.append(append(dst, first)), uint32(r.Batch))
	dst = appendBytes16(append(dst, byte(r.Method)), r.Account)
	dst = append(append(dst, byte(len(r.Salt))), r.Salt...)
	dst = append(dst, byte(len(r.Names)))
	for _, name := range r.Names {
		dst = append(append(dst, byte(len(name))), name...)
	}
	return dst
}

func appendBytes16(dst, b []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(b))), b...)
}

// Parse decodes a request of at most [MaxSize] bytes. It accepts only what
// [Request.Append] writes for a request that passes [Request.Check], and does
// not look inside the proof. The result's byte slices alias b.
func Parse(b []byte) (*Request, error) {
	if len(b) > MaxSize {
		return nil, fmt.Errorf("request is %d bytes, over the limit of %d", len(b), MaxSize)
	}
	var (
		s     = cryptobyte.String(b)
		r     = new(Request)
		first uint8
		batch uint32
		err   error
	)
	switch {
	case !s.ReadUint8(&first) || first == version:
	case first == versionRevocation:
		r.Revocation, err = readRevocation(&s)
	default:
		err = fmt.Errorf("request has version %d, not %d or %d", first, version, versionRevocation)
	}
	if err != nil {
		return nil, err
	}
	ok := s.ReadUint32(&batch) && s.ReadUint8((*uint8)(&r.Method)) &&
		s.ReadUint16LengthPrefixed((*cryptobyte.String)(&r.Account)) &&
		s.ReadUint8LengthPrefixed((*cryptobyte.String)(&r.Salt)) &&
		readNames(&s, &r.Names) &&
		s.ReadUint16LengthPrefixed((*cryptobyte.String)(&r.Key)) &&
		s.ReadUint16LengthPrefixed((*cryptobyte.String)(&r.Proof))
	if !ok {
		return nil, errCutShort
	}
	if !s.Empty() {
		return nil, fmt.Errorf("request is followed by %d more bytes", len(s))
	}
	r.Batch = uint64(batch)
	if err := r.Check(); err != nil {
		return nil, err
	}
	return r, nil
}

func readNames(s *cryptobyte.String, out *[]string) bool {
	var count uint8
	if !s.ReadUint8(&count) {
		return false
	}
	*out = make([]string, count)
	for i := range *out {
		var name cryptobyte.String
		if !s.ReadUint8LengthPrefixed(&name) {
			return false
		}
		(*out)[i] = string(name)
	}
	return true
}
