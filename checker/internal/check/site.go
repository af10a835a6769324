package check

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// A site is one request, and all that the record says about it. An owner who gives
// up on a request makes another attempt, with the same number and another key.
type site struct {
	number         uint64
	attempt        int
	class          string
	expect, method string
	names          []string
	entry          format.Entry // with only its key and names
	subject        format.Hash  // of those
	key            []byte
	keyHash        format.Hash
	id             format.ID // zero for an ACME order that was not acknowledged, as is order
	order          format.Hash
	thumbprint     string
	sent           time.Time

	mu sync.Mutex // guards the rest during the later passes

	// A key is sent for the last ACME order that its owner made with it in mind, if any.
	lastOrder format.Hash
	ordered   time.Time
	door      int // that made it

	shown     []int64    // for each name and operator, the Unix nanoseconds of the first right answer
	forbidden format.Set // operators that CAA told not to issue
	saidYes   format.Set // operators that a status credits with a yes

	logged    placements              // its entries in the log
	certified placements              // those of its certificates that verify
	told      placements              // those that a status named
	signed    map[placement]time.Time // when each was first shown with a quorum's signatures

	answers
}

func (s *site) String() string { return fmt.Sprintf("site %d (%q)", s.number, s.names[0]) }

func (s *site) isACME() bool { return s.method == "acme" }

func (s *site) hasID() bool { return s.id != format.ID{} }

// A placement is an entry's position and validators.
type placement struct {
	batch, index uint64
	validators   format.Set
}

func placementOf(p format.Place) placement {
	return placement{p.Batch, p.Index, format.SetOf(p.Validators...)}
}

func (s *site) noteSigned(p placement, at time.Time) {
	if s.signed == nil {
		s.signed = map[placement]time.Time{}
	}
	if first, ok := s.signed[p]; !ok || at.Before(first) {
		s.signed[p] = at
	}
}

type placements []placement

func (list *placements) add(p placement) {
	if !slices.Contains(*list, p) {
		*list = append(*list, p)
	}
}

// entries returns what any source has said of the site's entries, with repeats.
func (s *site) entries() placements { return slices.Concat(s.logged, s.certified, s.told) }

func (c *checker) readRequest(l *record.Line) {
	thumbprint, err := format.Thumbprint(l.Account)
	if err != nil || len(l.Names) == 0 {
		c.Violate("record/inconsistent", "site %d has no names, or no account key", l.Site)
		return
	}
	entry := format.EntryFor(l.Key, l.Names)
	s := &site{
		number: l.Site, attempt: l.Attempt, class: l.Class, expect: l.Expect, method: l.Method, names: l.Names, sent: l.Time.UTC(),
		entry: *entry, subject: entry.Subject(), key: l.Key, keyHash: format.Sum(l.Key), thumbprint: thumbprint,
	}
	if !s.isACME() {
		r, err := c.policy.ParseRequest(l.Raw)
		if err != nil || r.ID.String() != l.ID || format.EntryFor(r.Key, r.Names).Subject() != s.subject || !bytes.Equal(r.Account, l.Account) {
			c.Violate("record/inconsistent", "%v: the request's bytes are not what its line says", s)
		}
		s.id, s.order = r.ID, r.Order
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.find(l) != nil || c.bySubject[s.subject] != nil {
		c.Violate("record/inconsistent", "%v has two requests in one attempt, or with one key", s)
	}
	c.sites[s.number], c.bySubject[s.subject] = append(c.sites[s.number], s), s
}

func (c *checker) find(l *record.Line) *site {
	for _, s := range c.sites[l.Site] {
		if s.attempt == l.Attempt {
			return s
		}
	}
	return nil
}

// aboutRequest makes a handler that is called with the line's request, locked.
func (c *checker) aboutRequest(handle func(*site, *record.Line)) func(*record.Line) {
	return c.aboutSite(func(s *site, l *record.Line) {
		if s.attempt == l.Attempt {
			handle(s, l)
		}
	})
}

// aboutSite makes a handler that is called with each request of the line's site, locked.
func (c *checker) aboutSite(handle func(*site, *record.Line)) func(*record.Line) {
	return func(l *record.Line) {
		if c.find(l) == nil {
			c.Violate("record/inconsistent", "a line of type %s is about site %d, which has no such request", l.Type, l.Site)
		}
		for _, s := range c.sites[l.Site] {
			s.mu.Lock()
			handle(s, l)
			s.mu.Unlock()
		}
	}
}

// issued reports whether the request's owner has a certificate that verifies.
func (s *site) issued() bool { return len(s.certified) > 0 && (s.obtained || !s.isACME()) }
