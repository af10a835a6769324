package mtctls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// DefaultLag is the Lag of a Selector that sets none.
const DefaultLag = 24 * time.Hour

// A Selector chooses among a server's certificates. A client accepts a new
// certificate only once it has fetched that batch's window, so after a renewal
// the older one stays in use for Lag, or for half of the time that it has left
// if that is less.
//
// The zero value is ready for use, and safe for concurrent use. A handshake
// looks at every certificate, so a server with many sites keeps one for each.
type Selector struct {
	// Lag is how far behind a client's view may be. Zero means DefaultLag.
	Lag time.Duration
	// Now is the clock; nil means [time.Now].
	Now func() time.Time

	mu           sync.RWMutex
	certificates []*tls.Certificate // newest first, each with its Leaf
}

// Add makes a certificate available, and forgets those that have expired.
// Adding the same one again changes nothing.
func (s *Selector) Add(certificate tls.Certificate) (err error) {
	if len(certificate.Certificate) == 0 {
		return errors.New("certificate chain is empty")
	}
	if certificate.Leaf, err = x509.ParseCertificate(certificate.Certificate[0]); err != nil {
		return err
	}
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.certificates = append(slices.DeleteFunc(s.certificates, func(c *tls.Certificate) bool {
		return now.After(c.Leaf.NotAfter) || bytes.Equal(c.Leaf.Raw, certificate.Leaf.Raw)
	}), &certificate)
	slices.SortStableFunc(s.certificates, func(a, b *tls.Certificate) int { return b.Leaf.NotBefore.Compare(a.Leaf.NotBefore) })
	return nil
}

// GetCertificate is for [tls.Config.GetCertificate]. Among the certificates that
// suit the client, it returns the one that is farthest from both ends of its
// validity. Lag is far enough, and of equals the newest wins.
func (s *Selector) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	now := s.now()
	s.mu.RLock()
	defer s.mu.RUnlock()
	var best *tls.Certificate
	var widest time.Duration
	for _, c := range s.certificates {
		margin := min(now.Sub(c.Leaf.NotBefore), c.Leaf.NotAfter.Sub(now), cmp.Or(s.Lag, DefaultLag))
		if (best == nil || margin > widest) && hello.SupportsCertificate(c) == nil {
			best, widest = c, margin
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no certificate for %q suits the client", hello.ServerName)
	}
	return best, nil
}

func (s *Selector) now() time.Time {
	if s.Now == nil {
		return time.Now()
	}
	return s.Now()
}
