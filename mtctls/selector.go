package mtctls

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// DefaultLag is the Lag of a Selector that sets none: a day, and the hour
// between two updates.
const DefaultLag = 25 * time.Hour

// A Selector chooses among a server's certificates, for any number of sites. It
// serves the smallest that the client can check:
//
//  1. the newest compact certificate whose batch the client announces;
//  2. the newest standalone one, if it announces that it checks those;
//  3. the site's ordinary certificate, from another CA, unless that has expired, or is self-signed or a staging CA's.
//
// A client announces in the trust_anchors extension: see [Listener].
// With no ordinary certificate, the rest is a guess:
//
//  4. for a client that announces nothing, the newest compact one that closed over Lag ago;
//  5. the newest standalone one, which needs only the policy;
//  6. the one that is farthest from both ends of its validity.
//
// The zero value is ready for use, and safe for concurrent use.
type Selector struct {
	// Lag is how far behind a client's view may be. Zero means DefaultLag.
	Lag time.Duration
	// Now is the clock; nil means [time.Now].
	Now func() time.Time

	mu     sync.RWMutex
	byName map[string]holders
	first  string // the name that is served to a client which gives none
	starts []*start
	faulty atomic.Int64
}

// Add makes a certificate available, in either form or from another CA, and forgets
// those for its names that have expired. Adding the same one again changes nothing.
func (s *Selector) Add(certificate tls.Certificate) error {
	c, err := newChoice(certificate)
	if err != nil {
		return err
	}
	defer s.chooseFirst()
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, claim := range claimsOf([]*choice{c}) {
		s.change(claim.name, func(h *holders) {
			h.added = append(without(h.added, func(held *choice) bool { return now.After(held.Leaf.NotAfter) || held.Leaf.Equal(c.Leaf) }), c)
		})
	}
	return nil
}

// Remove takes back what Add gave for some names, such as "example.com" or "*.example.com".
// A site that Watch has found goes with its folder.
func (s *Selector) Remove(names ...string) {
	defer s.chooseFirst()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		s.change(plainName(name), func(h *holders) { h.added = nil })
	}
}

// index moves a folder from some names to others, in one step.
func (s *Selector) index(f *folder, from, to []claim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range from {
		s.change(c.name, func(h *holders) { h.remove(f, c) })
	}
	for _, c := range to {
		s.change(c.name, func(h *holders) {
			if h.add(f, c); len(from) > 0 { // The name may have gone for a moment.
				h.settled = s.now().Add(longHandshake).Unix()
			}
		})
	}
}

func (s *Selector) change(name string, edit func(*holders)) {
	if s.byName == nil {
		s.byName = make(map[string]holders)
	}
	h, known := s.byName[name]
	if known {
		h.settled = s.now().Add(longHandshake).Unix()
	}
	edit(&h)
	if s.byName[name] = h; h.empty() {
		delete(s.byName, name)
	}
}

func (s *Selector) chooseFirst() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.byName[s.first]; !ok && len(s.byName) > 0 {
		s.first = slices.Min(slices.Collect(maps.Keys(s.byName)))
	}
}

// Has reports whether a certificate has the name, or its wildcard.
func (s *Selector) Has(name string) bool {
	if s.early(name, func(choices []*choice) bool { return len(choices) > 0 }) {
		return true
	}
	_, both := s.holdersOf(name)
	return !both[0].empty() || !both[1].empty()
}

// Count returns how many names it has found, and how many of Watch's folders are known to have a fault.
func (s *Selector) Count() (names, faulty int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.byName), int(s.faulty.Load())
}

// GetCertificate is for [tls.Config.GetCertificate].
func (s *Selector) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	var best *choice
	// Another folder may have a smaller one, but none that the client is surer to take.
	isSure := func(choices []*choice) bool {
		var r rank
		best, r = s.choose(hello, choices)
		return best != nil && r.rule <= ruleOrdinary
	}
	if !s.early(hello.ServerName, isSure) {
		best, _ = s.choose(hello, s.named(hello.ServerName))
	}
	if best == nil {
		return nil, fmt.Errorf("no certificate for %q suits the client", hello.ServerName)
	}
	return &best.Certificate, nil
}

func (s *Selector) choose(hello *tls.ClientHelloInfo, choices []*choice) (best *choice, highest rank) {
	now := s.now()
	for _, c := range choices {
		if r := s.rank(c, s.sign(hello, c, now), now); (best == nil || r.above(highest)) && hello.SupportsCertificate(&c.Certificate) == nil {
			best, highest = c, r
		}
	}
	return best, highest
}

// named returns the certificates for a name, and then those for its wildcard, each newest first.
func (s *Selector) named(name string) []*choice {
	names, both := s.holdersOf(name)
	return append(choicesOf(names[0], both[0]), choicesOf(names[1], both[0], both[1])...)
}

// holdersOf returns a name and its wildcard, and the holders of each.
func (s *Selector) holdersOf(name string) ([2]string, [2]holders) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	name = cmp.Or(plainName(name), s.first)
	_, parent, _ := strings.Cut(name, ".")
	wildcard := "*." + parent
	return [2]string{name, wildcard}, [2]holders{s.byName[name], s.byName[wildcard]}
}

func plainName(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// A sign is how a server knows that a client can check a certificate of Lantern's.
type sign int

const (
	noSign sign = iota
	guessed
	unsigned // it announces the batch, but may lack a signature that the certificate needs
	announced
)

func (s *Selector) sign(hello *tls.ClientHelloInfo, c *choice, now time.Time) sign {
	var anchors *mtc.TrustAnchors
	conn, recorded := hello.Conn.(*helloConn)
	if recorded {
		anchors = conn.trustAnchors()
	}
	switch {
	case c.ordinary:
	case anchors != nil && conn.announces(c):
		if !c.standalone && (c.validators&^policy.Set(anchors.Unsigned)).Len() < conn.policy.Quorum {
			return unsigned
		}
		return announced
	case c.standalone, anchors == nil && now.Sub(c.since()) >= s.lag():
		return guessed
	}
	return noSign
}

// The rules of [Selector], and then those of [Selector.Watch].
const (
	ruleAnnouncedCompact = iota
	ruleAnnouncedStandalone
	ruleOrdinary
	ruleOldCompact
	ruleStandalone
	ruleFarthest
	ruleLeaving
	rulePlaceholder
	ruleExpired
	ruleLastResort
)

// A rank orders certificates.
type rank struct {
	rule   int
	margin time.Duration // within a rule
}

func (r rank) above(other rank) bool {
	return r.rule < other.rule || r.rule == other.rule && r.margin > other.margin
}

func (s *Selector) rank(c *choice, known sign, now time.Time) rank {
	from, until := c.Leaf.NotBefore, c.Leaf.NotAfter
	// A client's clock may be fast. Of 14 days, this leaves out the last 79 minutes.
	lasts := until.Sub(now) > until.Sub(from)/256
	switch {
	case c.lastResort:
		return rank{rule: ruleLastResort}
	case now.After(until):
		return rank{rule: ruleExpired, margin: until.Sub(now)}
	case c.leaving:
		return rank{rule: ruleLeaving}
	case c.placeholder:
		return rank{rule: rulePlaceholder}
	case c.ordinary:
		return rank{rule: ruleOrdinary, margin: min(now.Sub(from), 0)}
	case !lasts || known == noSign:
		return rank{rule: ruleFarthest, margin: min(now.Sub(c.since()), until.Sub(now), s.lag())}
	case known == announced && !c.standalone:
		return rank{rule: ruleAnnouncedCompact}
	case known == announced:
		return rank{rule: ruleAnnouncedStandalone}
	case known == unsigned:
		return rank{rule: ruleAnnouncedStandalone, margin: -1}
	case !c.standalone:
		return rank{rule: ruleOldCompact}
	}
	return rank{rule: ruleStandalone}
}

func (s *Selector) lag() time.Duration { return cmp.Or(s.Lag, DefaultLag) }

func (s *Selector) now() time.Time {
	if s.Now == nil {
		return time.Now()
	}
	return s.Now()
}
