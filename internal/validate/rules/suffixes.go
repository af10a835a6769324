package rules

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/weppos/publicsuffix-go/publicsuffix"
)

const (
	// SuffixListLife is the age at which a suffix list is stale. Top-level domains
	// come and go every few weeks.
	SuffixListLife = 90 * 24 * time.Hour

	maxSuffixListSize = 4 << 20 // over ten times the list's
	beginPrivate      = "===BEGIN PRIVATE DOMAINS==="
	endPrivate        = "===END PRIVATE DOMAINS==="
)

// Suffixes is one edition of the Public Suffix List, and a policy's test suffixes.
// It does not change.
//
// The list's ICANN section says where registries sell names, and so which names
// nobody owns. Its private section, with github.io and the like, says only that
// the names below have different tenants.
type Suffixes struct {
	// Date is when the edition was published.
	Date time.Time

	icann, all *publicsuffix.List
	// above has each name with an ICANN rule below it, and wild those with a wildcard
	// rule directly below, such as sch.uk for *.sch.uk.
	above, wild map[string]bool
	test        []string
}

// BuiltInSuffixes returns the edition that was compiled in.
func BuiltInSuffixes(testSuffixes []string) *Suffixes {
	_, text, _ := strings.Cut(publicsuffix.ListVersion, "(")
	date, _ := time.Parse(time.ANSIC+")", text) // with no date, it is stale
	rules := publicsuffix.DefaultRules()
	return newSuffixes(rules[:], date, testSuffixes)
}

// LoadSuffixes reads a copy of public_suffix_list.dat. Its date is that of its
// VERSION line, or else the file's. With no path, it returns the edition that was compiled in.
func LoadSuffixes(path string, testSuffixes []string) (*Suffixes, error) {
	if path == "" {
		return BuiltInSuffixes(testSuffixes), nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	s, err := readSuffixes(io.LimitReader(f, maxSuffixListSize), info.ModTime(), testSuffixes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func readSuffixes(r io.Reader, date time.Time, testSuffixes []string) (*Suffixes, error) {
	var (
		rules          []publicsuffix.Rule
		private, whole bool
		lines          = newLines(r)
	)
	for n := 1; lines.Scan(); n++ {
		line := strings.TrimSpace(lines.Text())
		if comment, ok := strings.CutPrefix(line, "//"); ok {
			comment = strings.TrimSpace(comment)
			private, whole = private || comment == beginPrivate, whole || comment == endPrivate
			if published, err := time.Parse("VERSION: 2006-01-02_15-04-05_UTC", comment); err == nil {
				date = published
			}
		} else if line != "" {
			rule, err := parseRule(strings.Fields(line)[0])
			if err != nil {
				return nil, fmt.Errorf("line %d is not a rule of the Public Suffix List: %w", n, err)
			}
			rule.Private = private
			rules = append(rules, *rule)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	if !private || !whole || len(rules) == 0 {
		return nil, errors.New("not a whole Public Suffix List, with an ICANN and a private section; download it again")
	}
	return newSuffixes(rules, date, testSuffixes), nil
}

func parseRule(text string) (*publicsuffix.Rule, error) {
	text, err := publicsuffix.ToASCII(text)
	if err != nil {
		return nil, err
	}
	name, wildcard := strings.CutPrefix(text, "*.")
	if !wildcard {
		name = strings.TrimPrefix(name, "!")
	}
	if err := Syntax(name); err != nil {
		return nil, err
	}
	return publicsuffix.NewRule(text)
}

func newSuffixes(rules []publicsuffix.Rule, date time.Time, testSuffixes []string) *Suffixes {
	s := &Suffixes{Date: date, icann: publicsuffix.NewList(), all: publicsuffix.NewList(), above: make(map[string]bool), wild: make(map[string]bool)}
	for _, suffix := range testSuffixes {
		s.test = append(s.test, strings.TrimPrefix(suffix, "."))
	}
	for i := range rules {
		rule := &rules[i]
		_ = s.all.AddRule(rule) // it cannot fail
		if rule.Private {
			continue
		}
		_ = s.icann.AddRule(rule)
		name := rule.Value
		if rule.Type == publicsuffix.WildcardType {
			s.wild[name] = true
		} else {
			name = parent(name)
		}
		for ; name != ""; name = parent(name) {
			s.above[name] = true
		}
	}
	return s
}

// Stale reports whether the edition is too old to rely on.
func (s *Suffixes) Stale(now time.Time) bool { return now.Sub(s.Date) > SuffixListLife }

// RegisteredDomain returns the part of name that was bought from a registry.
// Names that share it usually share their name servers.
func (s *Suffixes) RegisteredDomain(name string) string { return s.domain(s.icann, name) }

// Domain returns the part of name that one owner or tenant has, which is what a
// rate limit should count: a.duckdns.org, where RegisteredDomain is duckdns.org.
func (s *Suffixes) Domain(name string) string { return s.domain(s.all, name) }

func (s *Suffixes) domain(list *publicsuffix.List, name string) string {
	suffix, ok := s.suffix(list, name)
	if !ok || suffix == name {
		return name
	}
	return name[strings.LastIndexByte(name[:len(name)-len(suffix)-1], '.')+1:]
}

// suffix returns the longest public suffix of name. It reports false if the list
// does not know the top-level domain.
func (s *Suffixes) suffix(list *publicsuffix.List, name string) (string, bool) {
	for _, suffix := range s.test {
		if under(name, suffix) {
			return suffix, true
		}
	}
	switch rule := list.Find(name, &publicsuffix.FindOptions{}); {
	case rule == nil: // some registries, such as za, have no rule for the top
		top := name[strings.LastIndexByte(name, '.')+1:]
		return top, s.above[top]
	case rule.Type == publicsuffix.ExceptionType:
		return parent(rule.Value), true
	case rule.Type == publicsuffix.WildcardType:
		return name[strings.LastIndexByte(name[:len(name)-len(rule.Value)-1], '.')+1:], true
	default:
		return rule.Value, true
	}
}

func parent(name string) string {
	_, rest, _ := strings.Cut(name, ".")
	return rest
}

// under reports whether name is zone or lies below it.
func under(name, zone string) bool {
	rest, ok := strings.CutSuffix(name, zone)
	return ok && (rest == "" || strings.HasSuffix(rest, "."))
}
