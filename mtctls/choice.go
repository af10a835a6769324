package mtctls

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A choice is one certificate, with its Leaf.
type choice struct {
	tls.Certificate
	ordinary    bool   // it is another CA's
	caID        string // of one that is not
	validators  policy.Set
	standalone  bool
	placeholder bool      // it is ordinary, but self-signed or for tests
	lastResort  bool      // it is revoked, or its file has gone
	leaving     bool      // it is about to be revoked, and has a successor
	file        string    // its path, if any
	arrived     time.Time // when its batch was published, if its file says
}

func newChoice(certificate tls.Certificate) (*choice, error) {
	if len(certificate.Certificate) == 0 {
		return nil, errors.New("certificate chain is empty")
	}
	der := certificate.Certificate[0]
	c := &choice{Certificate: certificate}
	var err error
	c.Leaf, err = x509.ParseCertificate(der)
	ours, foreign := mtc.ParseCertificate(der)
	if c.ordinary = foreign != nil; !c.ordinary {
		if c.caID, c.validators, c.standalone = ours.CAID, policy.Set(ours.Validators), len(ours.Signatures) > 0; err != nil {
			c.Leaf, err = leafOf(ours, der)
		}
	} else if err == nil && c.Leaf.SignatureAlgorithm == x509.UnknownSignatureAlgorithm {
		err = foreign // A damaged one of ours must not pass for the one that every client takes.
	}
	if err != nil {
		return nil, err
	}
	c.placeholder = c.ordinary && isPlaceholder(c.Leaf)
	return c, nil
}

// leafOf returns what a server needs of a certificate whose issuer crypto/x509 cannot read, as at draft 9.
func leafOf(c *mtc.Certificate, der []byte) (*x509.Certificate, error) {
	key, err := x509.ParsePKIXPublicKey(c.PublicKey)
	return &x509.Certificate{
		Raw: der, SerialNumber: new(big.Int).SetUint64(mtc.Serial(c.Index)), NotBefore: c.NotBefore, NotAfter: c.NotAfter,
		DNSNames: c.Names, PublicKey: key, RawSubjectPublicKeyInfo: c.PublicKey,
	}, err
}

// since returns when clients could first hear of c's batch. In format 3 that is an hour after
// it became valid, and only the odd hour of its validity shows that to one who has no policy.
func (c *choice) since() time.Time {
	closed := c.Leaf.NotBefore
	if validity := c.Leaf.NotAfter.Sub(closed) + time.Second; validity%(24*time.Hour) == time.Hour {
		closed = closed.Add(time.Hour)
	}
	return cmp.Or(c.arrived, closed)
}

func (c *choice) has(name string) bool {
	return slices.ContainsFunc(c.Leaf.DNSNames, func(own string) bool { return strings.EqualFold(own, name) })
}

// newestFirst also puts a certificate with its chain before the same one alone.
func newestFirst(a, b *choice) int {
	return cmp.Or(b.Leaf.NotBefore.Compare(a.Leaf.NotBefore), b.Leaf.SerialNumber.Cmp(a.Leaf.SerialNumber),
		len(b.Certificate.Certificate)-len(a.Certificate.Certificate))
}

// A claim is a name that some certificates have.
type claim struct {
	name     string
	ordinary bool  // none of them is Lantern's
	until    int64 // when the last expires, in Unix seconds
}

// claimsOf returns each name once, in memory that no certificate shares.
func claimsOf(choices []*choice) (claims []claim) {
	byName := make(map[string]claim)
	for _, c := range choices {
		for _, name := range c.Leaf.DNSNames {
			name = strings.ToLower(name)
			held, known := byName[name]
			if held.ordinary = c.ordinary && (held.ordinary || !known); !c.placeholder {
				held.until = max(held.until, c.Leaf.NotAfter.Unix())
			}
			byName[name] = held
		}
	}
	for name, c := range byName {
		c.name = strings.Clone(name)
		claims = append(claims, c)
	}
	return claims
}
