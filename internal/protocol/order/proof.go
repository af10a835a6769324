package order

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// PathFinalize is followed by an order's ID. Clients sign it and every operator
// checks it, so it is a format.
const PathFinalize = "/acme/finalize/"

// A Proof is the proof of an ACME request. Its encoding is Finalize, a zero byte,
// which JSON never has, the founders' Passes, and each of KeyChanges with its length.
// Any other passes follow in the form of one more, which begins with a zero.
type Proof struct {
	Finalize []byte // the client's JWS, or its [CompactFinalize]
	Passes   Passes
	// KeyChanges lead from the key in the order's terms to the one that signed
	// Finalize, if the account has changed its key in between.
	KeyChanges [][]byte
}

// Marshal returns the proof's encoding.
func (proof Proof) Marshal(p *policy.Policy) []byte {
	passes := make(Passes, passesSize(p))
	copy(passes, proof.Passes)
	w := wire.Writer(slices.Concat(proof.Finalize, []byte{0}, passes))
	for _, signed := range proof.KeyChanges {
		w.Bytes(signed)
	}
	if named := proof.Passes.named(p); len(named) > 0 {
		w.Bytes(append([]byte{0}, named...))
	}
	return w
}

// ParseProof decodes what it can. All of it is checked where it is used.
func ParseProof(p *policy.Policy, b []byte) Proof {
	signed, rest := cutFinalize(b)
	r := wire.NewReader(rest)
	proof := Proof{Finalize: signed, Passes: r.Raw(passesSize(p))}
	for r.More() {
		part := r.Bytes()
		if named, ok := bytes.CutPrefix(part, []byte{0}); ok && !r.More() {
			proof.Passes = append(proof.Passes, named...)
		} else {
			proof.KeyChanges = append(proof.KeyChanges, part)
		}
	}
	return proof
}

// keys follows the key changes from the order's key, which comes first, to the signer.
func (proof Proof) keys(first []byte) ([][]byte, error) {
	keys := [][]byte{first}
	for i, signed := range proof.KeyChanges {
		end, err := ending.Read(keys[i], signed)
		if err != nil {
			return nil, fmt.Errorf("key change: %w", err)
		}
		keys = append(keys, end.Next)
	}
	return keys, nil
}

func (proof Proof) signer(first []byte) ([]byte, error) {
	keys, err := proof.keys(first)
	if err != nil {
		return nil, err
	}
	return keys[len(keys)-1], nil
}

// AccountKeys returns every key that has acted for a request whose proof holds. Only an order can have several.
func AccountKeys(p *policy.Policy, r *request.Request) [][]byte {
	var proof Proof
	if r.Method == request.ACME && r.Revocation == nil {
		proof = ParseProof(p, r.Proof)
	}
	keys, _ := proof.keys(r.Account) // VerifyProof has followed them.
	return keys
}

// VerifyProof checks that r's account finalized exactly this order with exactly
// this key. It takes the place of [request.Verifier] for [request.ACME], and
// depends on nothing but its arguments. Whether the names were validated, and
// whether the signer still acts for the account, is for [Machine.Facts] to say.
//
// The CSR's own signature is left to the front door. It shows only that the owner
// has the subject key, which a native request does not show at all.
func VerifyProof(p *policy.Policy, r *request.Request) error {
	if r.Method != request.ACME {
		return fmt.Errorf("a request by %v is not an ACME order", r.Method)
	}
	if r.Revocation != nil {
		return VerifyRevocation(p, r)
	}
	proof := ParseProof(p, r.Proof)
	signer, err := proof.signer(r.Account)
	if err != nil {
		return err
	}
	m, err := parseFinalize(proof.Finalize, r.Key)
	if err != nil {
		return fmt.Errorf("finalize request: %w", err)
	}
	// The nonce and the host were the front door's affair.
	if !strings.HasSuffix(m.URL, PathFinalize+r.OrderID(p).String()) {
		return errors.New("the finalize request was signed for another URL")
	}
	payload, err := m.Verify(signer)
	if err != nil {
		return fmt.Errorf("finalize request: %w", err)
	}
	csr, err := ReadCSR(payload, r.Names)
	if err != nil {
		return err
	}
	if !bytes.Equal(csr.RawSubjectPublicKeyInfo, r.Key) {
		return errors.New("the request's key is not the one in the CSR")
	}
	return nil
}

func parseCSR(payload []byte) (*x509.CertificateRequest, error) {
	var in struct {
		CSR string `json:"csr"`
	}
	if in.CSR = string(jws.OnlyMember(payload, "csr")); in.CSR == "" && (json.Unmarshal(payload, &in) != nil || in.CSR == "") {
		return nil, errors.New(`the payload is not a JSON object with a "csr"`)
	}
	der, err := base64.RawURLEncoding.DecodeString(in.CSR)
	if err != nil {
		return nil, errors.New(`"csr" is not DER in base64url without padding`)
	}
	csr, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, fmt.Errorf("the CSR is malformed, or its key is in a form that is not supported, such as a compressed point or a curve with no name: %w", err)
	}
	return csr, nil
}

// ReadCSR returns the CSR in the payload of a finalize request, which must ask for exactly these
// names (RFC 8555, section 7.4). A common name counts as one.
func ReadCSR(payload []byte, names []string) (*x509.CertificateRequest, error) {
	csr, err := parseCSR(payload)
	if err != nil {
		return nil, err
	}
	asked := slices.Clone(csr.DNSNames)
	if csr.Subject.CommonName != "" {
		asked = append(asked, csr.Subject.CommonName)
	}
	asked = CanonicalNames(asked)
	if name, ok := firstNotIn(asked, names); ok {
		return nil, fmt.Errorf("the CSR must ask for the names of the order and no other, but has %q as a name or common name", name)
	}
	if name, ok := firstNotIn(names, asked); ok {
		return nil, fmt.Errorf("the CSR must ask for all the names of the order, but lacks %q", name)
	}
	return csr, nil
}

func firstNotIn(names, sorted []string) (string, bool) {
	for _, name := range names {
		if _, found := slices.BinarySearch(sorted, name); !found {
			return name, true
		}
	}
	return "", false
}

// CanonicalNames puts names, in place, in the form that a request has them.
// Only ASCII is folded: Unicode would turn the Kelvin sign into a k.
func CanonicalNames(names []string) []string {
	for i, name := range names {
		names[i] = strings.Map(func(r rune) rune {
			if 'A' <= r && r <= 'Z' {
				return r + 'a' - 'A'
			}
			return r
		}, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
