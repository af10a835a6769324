package challenge

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lantern-trust/lantern/internal/base/tlshello"
	"github.com/lantern-trust/lantern/request"
)

const (
	alpnProtocol      = "acme-tls/1"
	oidSubjectAltName = "2.5.29.17"
	oidACMEIdentifier = "1.3.6.1.5.5.7.1.31"
	tagDNSName        = asn1.Tag(2) | 0x80 // context-specific
)

// TLSALPN01 makes the handshake of RFC 8737 section 3, and sends nothing after it.
func (c *Client) TLSALPN01(ctx context.Context, v *Visit) *Failure {
	stay := c.room.enter(ctx)
	defer stay.leave()
	v.stay = stay
	secured, failure := converse(stay.ctx, c, v, v.Addresses, c.HTTPSPort, func(conn net.Conn) (*tlshello.Conn, error) {
		return handshake(stay, conn, v.Name, alpnProtocol)
	})
	if failure != nil {
		return stay.explain(failure)
	}
	state := secured.ConnectionState()
	if state.NegotiatedProtocol != alpnProtocol {
		return final(request.TLS, "the server did not choose the protocol %s", alpnProtocol)
	}
	return checkCertificate(state.PeerCertificates[0], v.Name, v.KeyAuthorization)
}

// handshake does not verify the certificate: the site is here to get one.
func handshake(s *stay, conn net.Conn, name, protocol string) (*tlshello.Conn, error) {
	if err := s.charge(handshakeCost); err != nil {
		return nil, err
	}
	secured := tlshello.Unverified(conn, name, protocol)
	if err := secured.Handshake(); err != nil {
		return nil, fmt.Errorf("%w: %w", errHandshake, err)
	}
	return secured, nil
}

func checkCertificate(cert *x509.Certificate, name, keyAuthorization string) *Failure {
	if san, _ := extension(cert, oidSubjectAltName); !namesOnly(san.Value, name) {
		return final(request.Unauthorized, "the certificate must have this name as its one subjectAltName; its DNS names are %.80q",
			strings.Join(cert.DNSNames, " "))
	}
	identifier, ok := extension(cert, oidACMEIdentifier)
	digest := sha256.Sum256([]byte(keyAuthorization))
	switch {
	case !ok:
		return final(request.Unauthorized, "the certificate has no acmeIdentifier extension (%s)", oidACMEIdentifier)
	case !identifier.Critical:
		return final(request.Unauthorized, "the certificate's acmeIdentifier extension is not critical")
	case !bytes.Equal(identifier.Value, append([]byte{byte(asn1.OCTET_STRING), sha256.Size}, digest[:]...)):
		return final(request.IncorrectResponse, "the certificate's acmeIdentifier is not the digest of the key authorization")
	}
	return nil
}

// extension relies on crypto/x509 to refuse a certificate that repeats one.
func extension(cert *x509.Certificate, oid string) (pkix.Extension, bool) {
	i := slices.IndexFunc(cert.Extensions, func(e pkix.Extension) bool { return e.Id.String() == oid })
	if i < 0 {
		return pkix.Extension{}, false
	}
	return cert.Extensions[i], true
}

// namesOnly reads the extension's own bytes, because crypto/x509 skips the kinds
// of name that it does not know.
func namesOnly(san cryptobyte.String, name string) bool {
	var names, only cryptobyte.String
	return san.ReadASN1(&names, asn1.SEQUENCE) && san.Empty() &&
		names.ReadASN1(&only, tagDNSName) && names.Empty() &&
		len(only) == len(name) && strings.EqualFold(string(only), name) // equal lengths rule out Unicode folding
}
