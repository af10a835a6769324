package population

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Suffix is the top-level domain of every site.
const Suffix = "test"

// GuestDomain has the names of real clients that join a run.
const GuestDomain = "guest." + Suffix

// MaxAttempts is the most requests that an owner makes for one site.
const MaxAttempts = 16

// Site is one site and its owner's choices.
type Site struct {
	Serial Serial
	Class  *scenario.Class
	Due    time.Time      // when its request is sent
	Method request.Method // of its challenges; never request.ACME
	// Names is how many names it has. They are known by position: the base
	// name, then www under it, then n2, n3 and so on.
	Names      int
	Wildcard   bool // the last position is a wildcard under the base name instead
	Host       int
	NameServer int
	// Audience is the operators that are shown the class's behavior.
	Audience policy.Set

	ACME   bool
	Client scenario.Client // of an ACME owner
	Owner  Owner
	// Rivals says that its owner finalizes each order with the keys of two attempts
	// at once: an even one, and the next.
	Rivals   bool
	Flood    bool // its request is part of one
	Provider bool // sent together with its neighbours in the batch
	Resend   bool
	Door     int // the operator that is tried first
	// Attempt counts the requests that its owner has given up on. Each has a
	// subject key of its own, so the log shows which of them an entry is for.
	Attempt int

	keyType int    // index in scenario.KeyTypes
	domain  int    // -1 if the base name is a registered domain
	word    uint64 // decides the base name's letters
	oddName int    // the position that behaves as its class, or -1 for all
}

// Site returns the site with the given serial, which must exist.
func (p *Population) Site(serial Serial) Site {
	wave, d := p.wave(serial), p.dice(siteStream, uint64(serial))
	group := p.good
	if wave.Flood() {
		group = wave.flood.classes
	} else if wave.fails(serial.Index()) {
		group = p.failing
	}
	s := Site{
		Serial:     serial,
		Class:      group.list[d.choose(group.weights)],
		Due:        wave.Time(serial.Index()),
		Method:     request.HTTP01 + request.Method(d.choose(p.methods)),
		Names:      1 + d.choose(p.names),
		Host:       d.zipf(p.load.Hosts),
		ACME:       d.chance(p.load.ACME),
		Resend:     d.chance(p.load.Resend),
		keyType:    d.choose(p.keys),
		NameServer: d.zipf(p.load.NameServers),
		word:       d.next(),
		domain:     -1,
		oddName:    -1,
	}
	s.Names, s.Flood = cmp.Or(s.Class.Names, s.Names), wave.Flood()
	if s.Class.Behavior.NeedsHTTP() {
		s.Method = request.HTTP01
	}
	s.Wildcard = s.Method == request.DNS01 && d.chance(p.load.Wildcards)
	if d.chance(p.load.SharedDomains) {
		s.domain = d.zipf(p.load.Domains)
	}
	p.drawOwner(&s, &d, wave)
	p.drawBehavior(&s, &d)
	return s
}

// drawOwner picks the account and the front door. A provider has one of each
// for a whole block of sites, and sends them when the block's first is due. So
// does a flood.
func (p *Population) drawOwner(s *Site, d *dice, wave Wave) {
	first := max(wave.First, s.Serial.Index()/p.load.Bulk*p.load.Bulk)
	block := p.dice(blockStream, uint64(NewSerial(s.Serial.Batch(), first)))
	if f := wave.flood; f != nil {
		s.ACME, s.Resend, s.Provider, s.Due = false, false, true, wave.Time(first)
		s.Door = p.members[first/p.load.Bulk%len(p.members)]
		s.Owner = Owner{kind: floodOwner + ownerKind(f.number), number: block.below(f.Accounts), sources: f.Sources}
		if block.chance(f.ACME) {
			s.ACME, s.Provider, s.Client, s.Owner.key = true, false, scenario.Certbot, p256Account
		}
		return
	}
	if large := p.load.ACMEProviders; s.ACME && large.Share > 0 && d.chance(large.Share) {
		s.Owner, s.Client = provider(d.below(large.Count)), scenario.Provider
		s.Door = p.members[s.Owner.number%len(p.members)]
		return
	}
	junk := s.Class.Expect != scenario.Issued && d.chance(p.load.JunkAccounts)
	if s.Provider = !s.ACME && block.chance(p.load.Providers); s.Provider {
		d, s.Due = &block, wave.Time(first)
	}
	s.Door = p.members[d.choose(p.doors)]
	s.Owner.number = d.zipf(p.load.Accounts)
	switch {
	case s.ACME && d.chance(p.load.RSAAccounts):
		s.Owner.key = rsaAccount
	case s.ACME || d.chance(p.load.P256Accounts):
		s.Owner.key = p256Account
	}
	if junk {
		s.Owner.kind = junkOwner
	}
	if s.ACME {
		s.Client, s.Rivals = scenario.Clients()[d.choose(p.clients)], d.chance(p.load.Rivals)
	}
}

func (p *Population) drawBehavior(s *Site, d *dice) {
	if hosts := s.Class.Hosts; len(hosts) > 0 {
		s.Host = hosts[d.below(len(hosts))]
	}
	if s.Class.OneName {
		s.oddName = d.below(s.Names)
		if s.Wildcard && s.oddName == s.Names-1 {
			s.oddName = 0 // in the DNS, a wildcard is its base name
		}
	}
	for _, operator := range s.Class.To {
		s.Audience = s.Audience.With(operator)
	}
	for s.Audience.Len() < s.Class.ToRandom {
		s.Audience = s.Audience.With(p.members[d.below(len(p.members))])
	}
	if s.Audience == 0 {
		s.Audience = p.policy.Members()
	}
}

// Shows reports whether the name at a position shows an operator its class's
// behavior and latency, and not an honest site.
func (s *Site) Shows(operator, position int) bool {
	return s.Audience.Has(operator) && (s.oddName < 0 || s.oddName == position)
}

// ShowsAt is Shows for a name. In the DNS, a wildcard is its base name.
func (s *Site) ShowsAt(operator int, name string) bool {
	position, _ := s.split(strings.TrimSuffix(strings.TrimSuffix(name, s.Base()), "."))
	return s.Shows(operator, position)
}

// Base returns the site's shortest name: word-batch-index.test, with a shared
// domain before the suffix for some.
func (s *Site) Base() string {
	b := appendWord(make([]byte, 0, 48), s.word)
	b = strconv.AppendInt(append(b, '-'), int64(s.Serial.Batch()), 36)
	b = strconv.AppendInt(append(b, '-'), int64(s.Serial.Index()), 36)
	if s.domain >= 0 {
		b = appendDomain(append(b, '.'), s.domain)
	}
	return string(append(b, "."+Suffix...))
}

func appendDomain(b []byte, domain int) []byte {
	d := dice(domain)
	return strconv.AppendInt(appendWord(b, d.next()), int64(domain), 10)
}

// IsDomain reports whether name is one of the domains that sites share.
func (p *Population) IsDomain(name string) bool {
	label, ok := strings.CutSuffix(name, "."+Suffix)
	domain, err := strconv.Atoi(strings.TrimLeftFunc(label, unicode.IsLetter))
	return ok && err == nil && domain >= 0 && domain < p.load.Domains.Count && string(appendDomain(nil, domain)) == label
}

// appendWord appends two to four syllables, so that names compress about as
// badly as real ones.
func appendWord(b []byte, bits uint64) []byte {
	const consonants, vowels = "bcdfghklmnprstvw", "aeiouaeo"
	for range 2 + bits%3 {
		bits >>= 7
		b = append(b, consonants[bits&15], vowels[bits>>4&7])
	}
	return b
}

// Name returns the name at a position.
func (s *Site) Name(position int) string {
	switch {
	case s.Wildcard && position == s.Names-1:
		return "*." + s.Base()
	case position == 0:
		return s.Base()
	case position == 1:
		return "www." + s.Base()
	}
	return "n" + strconv.Itoa(position) + "." + s.Base()
}

// SortedNames returns the names as a request lists them.
func (s *Site) SortedNames() []string {
	names := make([]string, s.Names)
	for position := range names {
		names[position] = s.Name(position)
	}
	slices.Sort(names)
	return names
}

// Lookup finds the site that a lower-case name belongs to, and the position of
// the closest of its names that the name is equal to or under. The rest of the
// name, such as "_acme-challenge", is returned as prefix. A wildcard is found
// at its base name, position 0.
func (p *Population) Lookup(name string) (s Site, position int, prefix string, ok bool) {
	for rest := name; rest != ""; {
		label, after, _ := strings.Cut(rest, ".")
		if serial, ok := p.parseLabel(label); ok {
			if found := p.named(serial); found.base == rest {
				s = found.Site
				position, prefix = s.split(strings.TrimSuffix(name[:len(name)-len(rest)], "."))
				return s, position, prefix, true
			}
		}
		rest = after
	}
	return Site{}, 0, "", false
}

type namedSite struct {
	Site
	base string
}

// named is Site, for one that is asked for a dozen times within seconds.
func (p *Population) named(serial Serial) *namedSite {
	slot := &p.lately[serial.Index()%len(p.lately)]
	s := slot.Load()
	if s == nil || s.Serial != serial {
		s = &namedSite{Site: p.Site(serial)}
		s.base = s.Base()
		slot.Store(s)
	}
	return s
}

func (p *Population) parseLabel(label string) (Serial, bool) {
	_, numbers, _ := strings.Cut(label, "-")
	batchText, indexText, ok := strings.Cut(numbers, "-")
	if !ok {
		return 0, false
	}
	batch, batchErr := strconv.ParseUint(batchText, 36, 31)
	index, indexErr := strconv.ParseUint(indexText, 36, 31)
	serial := NewSerial(int(batch), int(index))
	return serial, batchErr == nil && indexErr == nil && p.Has(serial)
}

// split divides the labels before the base name into a position and a prefix.
func (s *Site) split(labels string) (position int, prefix string) {
	start := strings.LastIndexByte(labels, '.') + 1
	if last := labels[start:]; last == "www" {
		position = 1
	} else if digits, ok := strings.CutPrefix(last, "n"); ok {
		if n, err := strconv.Atoi(digits); err == nil && n > 1 && strconv.Itoa(n) == digits {
			position = n
		}
	}
	if position == 0 || position >= s.Names || s.Wildcard && position == s.Names-1 {
		return 0, labels
	}
	return position, labels[:max(start-1, 0)]
}

// Request returns the site's first request, without its key and proof. That is
// enough for its OrderID.
func (p *Population) Request(s *Site) *request.Request {
	return &request.Request{
		Batch:   p.load.First + uint64(s.Serial.Batch()),
		Method:  s.Method,
		Account: p.Account(s).SPKI,
		Names:   s.SortedNames(),
	}
}

// HostLatency returns the time that the site's host takes to answer anything.
func (p *Population) HostLatency(s *Site) time.Duration {
	d := p.dice(hostStream, uint64(s.Host))
	return d.latency(p.load.HostLatency)
}

// NameServerLatency returns the time that the site's name server takes.
func (p *Population) NameServerLatency(s *Site) time.Duration {
	d := p.dice(nameServerStream, uint64(s.NameServer))
	return d.latency(p.load.NameServerLatency)
}

// ClassLatency returns the time that the site's class adds to the challenge
// response that an operator gets for the name at a position.
func (p *Population) ClassLatency(s *Site, operator, position int) time.Duration {
	if !s.Shows(operator, position) {
		return 0
	}
	d := p.dice(latencyStream, uint64(s.Serial)<<14|uint64(position)<<6|uint64(operator))
	return d.latency(s.Class.Latency)
}
