package order

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// PathRevoke is signed by clients and checked by every operator, so it is a format.
const PathRevoke = "/acme/revoke-cert"

// KeyCompromise is the one reason of RFC 5280 that has an effect.
const KeyCompromise = 1

// ReadRevocation decodes the payload of a revocation (RFC 8555, section 7.6).
func ReadRevocation(p *policy.Policy, payload []byte) (_ *mtc.Certificate, reason int, _ error) {
	der, reason, err := readRevocation(payload)
	if err != nil {
		return nil, 0, err
	}
	cert, err := mtc.ParseCertificate(der)
	if err == nil && cert.CAID != p.CAID {
		err = errors.New("the certificate is another CA's")
	}
	return cert, reason, err
}

func readRevocation(payload []byte) (der []byte, reason int, _ error) {
	var in struct {
		Certificate string `json:"certificate"`
		Reason      int    `json:"reason"`
	}
	if err := json.Unmarshal(payload, &in); err != nil || in.Certificate == "" {
		return nil, 0, errors.New(`the payload is not a JSON object with a "certificate", and a number as any "reason"`)
	}
	der, err := base64.RawURLEncoding.DecodeString(in.Certificate)
	if err != nil {
		return nil, 0, errors.New(`"certificate" is not DER in base64url without padding`)
	}
	return der, in.Reason, nil
}

// VerifyRevocation checks that r's proof is a client's own request to revoke this
// certificate, signed by r.Account. A front door can neither list a key that the
// client did not call compromised, nor leave out one that it did. Whether the signer
// has the right, and whether the rest of the list belongs, is for verdicts.
func VerifyRevocation(p *policy.Policy, r *request.Request) error {
	if _, err := CitedOrders(r); err != nil {
		return err
	}
	_, err := AskedToRevoke(p, r)
	return err
}

// AskedToRevoke is [VerifyRevocation], and also returns the index that the client named.
func AskedToRevoke(p *policy.Policy, r *request.Request) (index uint64, _ error) {
	m, err := revocationCall(r)
	if err != nil {
		return 0, err
	}
	if !strings.HasSuffix(m.URL, PathRevoke) {
		return 0, errors.New("the revocation was signed for another URL")
	}
	payload, err := m.Verify(r.Account)
	if err != nil {
		return 0, err
	}
	cert, reason, err := ReadRevocation(p, payload)
	switch list := r.Revocation.List; {
	case err != nil:
		return 0, err
	case !list.HasIndex(cert.Index) || !bytes.Equal(cert.PublicKey, r.Key):
		return 0, errors.New("the client asked to revoke another certificate")
	case list.HasKey(cert.KeyHash) != (reason == KeyCompromise && r.ByKey()):
		return 0, fmt.Errorf("the list of keys does not follow from the client's reason, %d", reason)
	}
	return cert.Index, nil
}
