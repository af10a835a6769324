package acme

import (
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// certificate serves an order's chain (section 7.4.2). That has the standalone form if its batch is instant and the
// order is not for the compact one. `alternate` links only to what exists, since some clients fetch every such link.
func (s *Server) certificate(c *call, o *order.Order) (response, error) {
	f, err := s.awaitCertificate(c, o)
	if err != nil {
		return response{}, err
	}
	if f.standalone != nil && (f.compact == nil || f.instant && !o.Wishes().Compact) {
		return s.showStandalone(c, o, f), nil
	}
	return s.showCompact(c, o, f), nil
}

// standalone serves the form that verifies with the policy alone.
func (s *Server) standalone(c *call, o *order.Order) (response, error) {
	switch f, err := s.awaitCertificate(c, o); {
	case err != nil:
		return response{}, err
	case f.standalone == nil:
		return response{}, notFound("the certificate has no standalone form, or none yet")
	default:
		return s.showStandalone(c, o, f), nil
	}
}

// compact serves the form that verifies with a view, or says when to come back for it.
func (s *Server) compact(c *call, o *order.Order) (response, error) {
	switch f, err := s.awaitCertificate(c, o); {
	case err != nil:
		return response{}, err
	case f.compact == nil:
		return response{status: http.StatusAccepted, retryAfter: s.untilTurn(s.room.turn(s.published(), o.ID))}, nil
	default:
		return s.showCompact(c, o, f), nil
	}
}

func (s *Server) showStandalone(c *call, o *order.Order, f forms) response {
	out := response{body: s.chainOf(f.standalone), optional: c.base + pathCertificate + o.ID.String() + pathCompact}
	if f.compact != nil {
		out.alternate = out.optional
	}
	return out
}

func (s *Server) showCompact(c *call, o *order.Order, f forms) response {
	out := response{body: s.chainOf(f.compact)}
	if f.standalone != nil {
		out.alternate = c.base + pathCertificate + o.ID.String() + pathStandalone
	}
	return out
}

// forms has at least one form of an entry's certificate.
type forms struct {
	standalone, compact []byte
	instant             bool // is its batch's policy
}

func (s *Server) formsOf(issued *api.Status) (forms, error) {
	cert, err := mtc.ParseCertificate(issued.Certificate)
	if err != nil || len(cert.Signatures) > 0 {
		return forms{standalone: issued.Certificate, instant: true}, err
	}
	f, newest := forms{compact: issued.Certificate}, s.Log.Latest()
	i := slices.IndexFunc(issued.Entries, func(e api.Entry) bool { return e.Index == cert.Index })
	if i < 0 || newest == nil || newest.Format == window.Format1 || issued.Entries[i].Batch < newest.Boundary {
		return f, nil
	}
	var (
		entry, in = issued.Entries[i], issued.Inclusion
		complete  = func(signers policy.Set) bool { return (signers & entry.Validators).Len() >= s.Policy.Quorum }
	)
	switch f.instant = s.newest().At(entry.Batch).Instant; {
	case complete(s.Log.WindowSigners(entry.Batch)):
		f.standalone, err = s.standaloneIn(entry.Batch, cert, issued.Certificate)
	case f.instant && in != nil && in.Entry.Index == cert.Index && complete(in.Slice.Signers()):
		f.standalone, err = in.Slice.Standalone(s.newest(), cert, in.Path)
	}
	return f, err
}

// standaloneIn makes the standalone form with the signatures on a certificate's own window. In format 3
// those are on the whole log, so it takes another proof.
func (s *Server) standaloneIn(batch uint64, cert *mtc.Certificate, der []byte) ([]byte, error) {
	signed, err := s.Log.Window(batch)
	if err != nil {
		return nil, err
	}
	if signed.Format < window.Format3 {
		return signed.Standalone(s.Policy, der)
	}
	_, path, err := s.Log.ProveIn(cert.Index, signed.Size)
	if err != nil {
		return nil, err
	}
	return signed.SignedSlice().Standalone(s.newest(), cert, path)
}

// awaitCertificate rides out a restart of this operator, since a client that has
// seen "valid" does not ask twice.
func (s *Server) awaitCertificate(c *call, o *order.Order) (forms, error) {
	if err := c.onlyRead(); err != nil {
		return forms{}, err
	}
	if !o.IsFinalized() {
		return forms{}, notFound("the order is not finalized")
	}
	for {
		switch known := s.outcome(c.Context(), o); {
		case known.failure != nil:
			return forms{}, notFound("the order has no certificate: %s", known.failure.Detail)
		case known.issued != nil:
			if f, err := s.formsOf(known.issued); !errors.Is(err, logstore.ErrNotYet) { // Damage is being fetched again.
				return f, err
			}
		}
		if !c.pause() {
			return forms{}, tryLater(time.Second, "this operator does not have the certificate yet")
		}
	}
}

func (s *Server) chainOf(der []byte) chain {
	draft := mtc.Draft5
	if c, err := mtc.ParseCertificate(der); err == nil {
		draft = c.Draft
	}
	return chain{der, s.issuers[draft]}
}

func issuerCertificates(p *policy.Policy) map[mtc.Draft][]byte {
	return map[mtc.Draft][]byte{mtc.Draft5: issuerCertificate(p, mtc.Draft5), mtc.Draft9: issuerCertificate(p, mtc.Draft9)}
}

// appendPEM is pem.Encode without its three copies of a certificate's 13 kB.
func appendPEM(b, der []byte) []byte {
	b = append(b, "-----BEGIN CERTIFICATE-----\n"...)
	for line := range slices.Chunk(der, 48) {
		b = append(base64.StdEncoding.AppendEncode(b, line), '\n')
	}
	return append(b, "-----END CERTIFICATE-----\n"...)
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
	return appendPEM(nil, der)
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
