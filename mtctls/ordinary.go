package mtctls

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"regexp"
	"slices"
	"time"
)

// complete adds to an ordinary certificate's chain what it lacks, from the CAs' certificates in its folder. A root is of no use there.
func (c *choice) complete(pool []*x509.Certificate) {
	if !c.ordinary || len(pool) == 0 {
		return
	}
	chain := parseAll(c.Certificate.Certificate)
	for i := 0; i < len(chain); i++ {
		issued := func(by *x509.Certificate) bool { return bytes.Equal(by.RawSubject, chain[i].RawIssuer) }
		next := slices.IndexFunc(pool, func(by *x509.Certificate) bool {
			return issued(by) && !isSelfIssued(by) && chain[i].CheckSignatureFrom(by) == nil
		})
		if next >= 0 && !slices.ContainsFunc(chain, issued) {
			chain, c.Certificate.Certificate = append(chain, pool[next]), append(c.Certificate.Certificate, pool[next].Raw)
		}
	}
}

// poolOf returns those of some CAs' certificates that have not expired.
func poolOf(issuers [][]byte) []*x509.Certificate {
	return slices.DeleteFunc(parseAll(issuers), func(c *x509.Certificate) bool { return time.Now().After(c.NotAfter) })
}

func parseAll(chain [][]byte) (all []*x509.Certificate) {
	for _, der := range chain {
		if c, err := x509.ParseCertificate(der); err == nil {
			all = append(all, c)
		}
	}
	return all
}

func isSelfIssued(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, c.RawIssuer) }

// stagingIssuer matches the names that Let's Encrypt gives its test hierarchies.
var stagingIssuer = regexp.MustCompile(`^(\(STAGING\)|Fake LE) `)

// isPlaceholder reports whether another CA's certificate is one that no stock client takes.
func isPlaceholder(c *x509.Certificate) bool {
	return isSelfIssued(c) || stagingIssuer.MatchString(c.Issuer.CommonName)
}

// Lapsed reports whether a client that announces nothing meets a site whose ordinary
// certificates have all expired. It is then given a guess, which a stock client refuses.
func (s *Selector) Lapsed(hello *tls.ClientHelloInfo) (lapsed bool) {
	if conn, recorded := hello.Conn.(*helloConn); recorded && conn.trustAnchors() != nil {
		return false
	}
	for _, c := range s.named(hello.ServerName) {
		if c.ordinary && !c.placeholder {
			if lapsed = s.now().After(c.Leaf.NotAfter); !lapsed {
				break
			}
		}
	}
	return lapsed
}
