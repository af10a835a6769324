package acme

import (
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// certificate serves an order's chain (section 7.4.2), in the compact form. It links
// to the standalone form only if that can be had, since some clients fetch every link.
func (s *Server) certificate(c *call, o *order.Order) (response, error) {
	issued, err := s.awaitCertificate(c, o)
	if err != nil {
		return response{}, err
	}
	out := response{body: s.chainOf(issued.Certificate)}
	if _, ok := s.standaloneBatch(issued); ok {
		out.alternate = c.base + pathCertificate + o.ID.String() + pathStandalone
	}
	return out, nil
}

// standalone serves the form that verifies with the policy alone.
func (s *Server) standalone(c *call, o *order.Order) (response, error) {
	issued, err := s.awaitCertificate(c, o)
	if err != nil {
		return response{}, err
	}
	batch, ok := s.standaloneBatch(issued)
	if !ok {
		return response{}, notFound("the certificate has no standalone form, or none yet")
	}
	signed, err := s.Log.Window(batch)
	if err != nil {
		return response{}, err
	}
	der, err := s.standaloneIn(signed, issued.Certificate)
	return response{body: s.chainOf(der), alternate: c.base + pathCertificate + o.ID.String()}, err
}

// standaloneIn makes the standalone form with the signatures on a certificate's own window. In format 3
// those are on the whole log, so it takes another proof.
func (s *Server) standaloneIn(signed *window.Signed, der []byte) ([]byte, error) {
	if signed.Format < window.Format3 {
		return signed.Standalone(s.Policy, der)
	}
	cert, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	_, path, err := s.Log.ProveIn(cert.Index, signed.Size)
	if err != nil {
		return nil, err
	}
	return signed.SignedSlice().Standalone(s.newest(), cert, path)
}

// standaloneBatch returns a certificate's batch, and whether five of its validators
// have signed that batch's own window in a format with subtree signatures.
func (s *Server) standaloneBatch(issued *api.Status) (uint64, bool) {
	cert, err := mtc.ParseCertificate(issued.Certificate)
	if err != nil {
		return 0, false
	}
	newest := s.Log.Latest()
	i := slices.IndexFunc(issued.Entries, func(e api.Entry) bool { return e.Index == cert.Index })
	if i < 0 || newest == nil || newest.Format == window.Format1 || issued.Entries[i].Batch < newest.Boundary {
		return 0, false
	}
	entry := issued.Entries[i]
	return entry.Batch, (s.Log.WindowSigners(entry.Batch) & entry.Validators).Len() >= s.Policy.Quorum
}

// awaitCertificate rides out a restart of this operator, since a client that has
// seen "valid" does not ask twice.
func (s *Server) awaitCertificate(c *call, o *order.Order) (*api.Status, error) {
	if err := c.onlyRead(); err != nil {
		return nil, err
	}
	if !o.IsFinalized() {
		return nil, notFound("the order is not finalized")
	}
	for {
		issued, failure, _ := s.outcome(c.Context(), o)
		switch {
		case failure != nil:
			return nil, notFound("the order has no certificate: %s", failure.Detail)
		case issued != nil:
			return issued, nil
		case !c.pause():
			return nil, tryLater(time.Second, "this operator does not have the certificate yet")
		}
	}
}

func (s *Server) chainOf(der []byte) chain {
	draft := mtc.Draft5
	if c, err := mtc.ParseCertificate(der); err == nil {
		draft = c.Draft
	}
	return append(encodePEM(der), s.issuers[draft]...)
}

func issuerCertificates(p *policy.Policy) map[mtc.Draft][]byte {
	return map[mtc.Draft][]byte{mtc.Draft5: issuerCertificate(p, mtc.Draft5), mtc.Draft9: issuerCertificate(p, mtc.Draft9)}
}

func encodePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// issuerCertificate returns the second certificate of every chain, which some
// clients insist on. It stands for the CA and vouches for nothing: it has no
// signature (RFC 9925), and nobody has its private key. It is the same at every
// operator.
func issuerCertificate(p *policy.Policy, draft mtc.Draft) []byte {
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
	name := asn1.RawValue{FullBytes: draft.IssuerName(p.CAID)}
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
