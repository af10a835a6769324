package mtctls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

// DefaultLag is the Lag of a Selector that sets none: a day, and the hour
// between two updates.
const DefaultLag = 25 * time.Hour

// A Selector chooses among a server's certificates, for any number of sites. It
// serves the smallest that the client can check:
//
//  1. the newest compact certificate whose batch the client has;
//  2. or else the newest standalone one, which needs only the policy;
//  3. or else the one that is farthest from both ends of its validity.
//
// A client tells which batches it has in the trust_anchors extension: see
// [Listener]. One that does not is taken to have those that closed over Lag ago.
//
// The zero value is ready for use, and safe for concurrent use.
type Selector struct {
	// Lag is how far behind a client's view may be. Zero means DefaultLag.
	Lag time.Duration
	// Now is the clock; nil means [time.Now].
	Now func() time.Time

	mu     sync.RWMutex
	byName map[string][]*choice // newest first
	first  string               // the name that is served to a client which gives none
}

// A choice is one certificate, with its Leaf.
type choice struct {
	tls.Certificate
	standalone bool
	lastResort bool      // it is revoked, or its file has gone
	leaving    bool      // it is about to be revoked, and has a successor
	file       string    // its path, if any
	folder     string    // that it was read from, if any
	arrived    time.Time // when its batch was published, if its file says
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

func newestFirst(a, b *choice) int {
	return cmp.Or(b.Leaf.NotBefore.Compare(a.Leaf.NotBefore), b.Leaf.SerialNumber.Cmp(a.Leaf.SerialNumber))
}

func newChoice(certificate tls.Certificate) (*choice, error) {
	if len(certificate.Certificate) == 0 {
		return nil, errors.New("certificate chain is empty")
	}
	der := certificate.Certificate[0]
	ours, foreign := mtc.ParseCertificate(der)
	leaf, err := x509.ParseCertificate(der)
	if err != nil && foreign == nil {
		leaf, err = leafOf(ours, der)
	}
	if err != nil {
		return nil, err
	}
	certificate.Leaf = leaf
	return &choice{Certificate: certificate, standalone: foreign == nil && len(ours.Signatures) > 0}, nil
}

// leafOf returns what a server needs of a certificate whose issuer crypto/x509 cannot read, as at draft 9.
func leafOf(c *mtc.Certificate, der []byte) (*x509.Certificate, error) {
	key, err := x509.ParsePKIXPublicKey(c.PublicKey)
	return &x509.Certificate{
		Raw: der, SerialNumber: new(big.Int).SetUint64(mtc.Serial(c.Index)), NotBefore: c.NotBefore, NotAfter: c.NotAfter,
		DNSNames: c.Names, PublicKey: key, RawSubjectPublicKeyInfo: c.PublicKey,
	}, err
}

// Add makes a certificate of either form available, and forgets those for its
// names that have expired. Adding the same one again changes nothing.
func (s *Selector) Add(certificate tls.Certificate) error {
	c, err := newChoice(certificate)
	if err == nil {
		s.replace(nil, []*choice{c})
	}
	return err
}

// replace takes some certificates out and puts others in, in one step.
func (s *Selector) replace(out, in []*choice) {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = make(map[string][]*choice)
	}
	for _, c := range out {
		for _, name := range c.Leaf.DNSNames {
			s.byName[name] = slices.DeleteFunc(s.byName[name], func(held *choice) bool { return held == c })
			if len(s.byName[name]) == 0 {
				delete(s.byName, name)
			}
		}
	}
	for _, c := range in {
		for _, name := range c.Leaf.DNSNames {
			choices := append(slices.DeleteFunc(s.byName[name], func(held *choice) bool {
				return now.After(held.Leaf.NotAfter) || held.folder == c.folder && bytes.Equal(held.Leaf.Raw, c.Leaf.Raw)
			}), c)
			slices.SortStableFunc(choices, newestFirst)
			s.byName[name] = choices
		}
	}
	if s.byName[s.first] == nil && len(s.byName) > 0 {
		s.first = slices.Min(slices.Collect(maps.Keys(s.byName)))
	}
}

// GetCertificate is for [tls.Config.GetCertificate].
func (s *Selector) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	now := s.now()
	hasBatch := s.batchesOf(hello, now)
	var best *choice
	var highest rank
	for _, c := range s.named(hello.ServerName) {
		if r := s.rank(c, hasBatch, now); (best == nil || r.above(highest)) && hello.SupportsCertificate(&c.Certificate) == nil {
			best, highest = c, r
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no certificate for %q suits the client", hello.ServerName)
	}
	return &best.Certificate, nil
}

// named returns the certificates for a name, and then those for its wildcard.
func (s *Selector) named(name string) []*choice {
	s.mu.RLock()
	defer s.mu.RUnlock()
	name = cmp.Or(strings.ToLower(strings.TrimSuffix(name, ".")), s.first)
	_, parent, _ := strings.Cut(name, ".")
	return slices.Concat(s.byName[name], s.byName["*."+parent])
}

// batchesOf returns a function that tells whether a client has the batch of
// a certificate.
func (s *Selector) batchesOf(hello *tls.ClientHelloInfo, now time.Time) func(*choice) bool {
	if conn, ok := hello.Conn.(*helloConn); ok {
		if anchors := conn.trustAnchors(); anchors != nil {
			return func(c *choice) bool {
				batch, ok := conn.policy.BatchOfValidity(c.Leaf.NotBefore, c.Leaf.NotAfter)
				return ok && anchors.Has(batch)
			}
		}
	}
	return func(c *choice) bool { return now.Sub(c.since()) >= s.lag() }
}

// A rank orders certificates by the rules of [Selector].
type rank struct {
	rule   int
	margin time.Duration // under the third rule, and once expired
}

func (r rank) above(other rank) bool {
	return r.rule < other.rule || r.rule == other.rule && r.margin > other.margin
}

func (s *Selector) rank(c *choice, hasBatch func(*choice) bool, now time.Time) rank {
	from, until := c.Leaf.NotBefore, c.Leaf.NotAfter
	// A client's clock may be fast. Of 14 days, this leaves out the last 79 minutes.
	lasts := until.Sub(now) > until.Sub(from)/256
	switch {
	case c.lastResort:
		return rank{rule: 6}
	case now.After(until):
		return rank{rule: 5, margin: until.Sub(now)}
	case c.leaving:
		return rank{rule: 4}
	case lasts && !c.standalone && hasBatch(c):
		return rank{rule: 1}
	case lasts && c.standalone:
		return rank{rule: 2}
	}
	return rank{rule: 3, margin: min(now.Sub(c.since()), until.Sub(now), s.lag())}
}

func (s *Selector) lag() time.Duration { return cmp.Or(s.Lag, DefaultLag) }

func (s *Selector) now() time.Time {
	if s.Now == nil {
		return time.Now()
	}
	return s.Now()
}
