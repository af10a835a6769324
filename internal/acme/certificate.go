package acme

import (
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// certificate serves an order's chain (section 7.4.2).
func (s *Service) certificate(c *call, o *order.Order) (response, error) {
	if err := c.onlyRead(); err != nil {
		return response{}, err
	}
	o, err := s.dispelDoubt(c.Context(), o)
	if err != nil {
		return response{}, err
	}
	if !o.IsFinalized() {
		return response{}, notFound("the order is not finalized")
	}
	der, failure := s.outcome(c.Context(), o)
	switch {
	case failure != nil:
		return response{}, notFound("the order has no certificate: %s", failure.Detail)
	case der == nil:
		return response{}, tryLater(time.Second, "this operator does not have the certificate yet")
	}
	return response{body: chain(append(encodePEM(der), s.issuerCert...))}, nil
}

func encodePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// issuerCertificate returns the second certificate of every chain, which some
// clients insist on. It stands for the CA and vouches for nothing: it has no
// signature (RFC 9925), and nobody has its private key. It is the same at every
// operator.
func issuerCertificate(p *policy.Policy) []byte {
	type (
		validity  struct{ NotBefore, NotAfter time.Time }
		publicKey struct {
			Algorithm struct{ Kind, Curve asn1.ObjectIdentifier }
			Point     asn1.BitString
		}
		tbs struct {
			Version    int `asn1:"explicit,tag:0"`
			Serial     int
			Signature  pkix.AlgorithmIdentifier
			Issuer     asn1.RawValue
			Validity   validity
			Subject    asn1.RawValue
			Key        publicKey
			Extensions []pkix.Extension `asn1:"explicit,tag:3"`
		}
		certificate struct {
			TBS       tbs
			Algorithm pkix.AlgorithmIdentifier
			Signature asn1.BitString
		}
	)
	unsigned := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 6, 36}}
	name := asn1.RawValue{FullBytes: mtc.IssuerName(p.CAID)}
	point, keyID := ownerlessPoint(p), mtc.KeyID(p.CAID)
	key := publicKey{Point: asn1.BitString{Bytes: point, BitLength: 8 * len(point)}}
	key.Algorithm.Kind = asn1.ObjectIdentifier{1, 2, 840, 10045, 2, 1}     // id-ecPublicKey
	key.Algorithm.Curve = asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7} // P-256

	der, err := asn1.Marshal(certificate{Algorithm: unsigned, TBS: tbs{
		Version: 2, Serial: 1, Signature: unsigned, Issuer: name, Subject: name, Key: key,
		// RFC 5280, section 4.1.2.5: no well-defined end.
		Validity: validity{p.Start.UTC(), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)},
		Extensions: []pkix.Extension{
			{Id: asn1.ObjectIdentifier{2, 5, 29, 14}, Value: append([]byte{asn1.TagOctetString, byte(len(keyID))}, keyID...)}, // subjectKeyIdentifier
			{Id: asn1.ObjectIdentifier{2, 5, 29, 15}, Critical: true, Value: []byte("\x03\x02\x02\x04")},                      // keyCertSign
			{Id: asn1.ObjectIdentifier{2, 5, 29, 19}, Critical: true, Value: []byte("\x30\x03\x01\x01\xff")},                  // cA
		},
	}})
	if err != nil {
		panic(err) // nothing in it comes from outside but a checked policy
	}
	return encodePEM(der)
}

// ownerlessPoint returns an uncompressed P-256 point whose x is a hash of the
// policy. To know its private key is to solve a discrete logarithm.
func ownerlessPoint(p *policy.Policy) []byte {
	for seed := sha256.Sum256(p.Message("issuer key", nil)); ; seed = sha256.Sum256(seed[:]) {
		if _, y := elliptic.UnmarshalCompressed(elliptic.P256(), append([]byte{2}, seed[:]...)); y != nil {
			return append(append([]byte{4}, seed[:]...), y.FillBytes(make([]byte, 32))...)
		}
	}
}
