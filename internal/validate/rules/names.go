// Package rules decides which names and subject keys may be in a certificate.
// It needs no network. Its errors say how to fix the input and do not repeat it.
package rules

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"
)

const (
	maxNameLength  = 253
	maxLabelLength = 63
)

// Name reports why a DNS name, perhaps a wildcard, cannot be certified.
// testSuffixes count as public suffixes, though the public DNS lacks them.
func Name(name string, testSuffixes []string) error {
	if len(name) > maxNameLength {
		return fmt.Errorf("the name is longer than %d bytes", maxNameLength)
	}
	base, wildcard := strings.CutPrefix(name, "*.")
	if err := Syntax(base); err != nil {
		return err
	}
	for label := range strings.SplitSeq(base, ".") {
		if err := checkPunycode(label); err != nil {
			return err
		}
	}
	registry, public, err := suffixes(base, testSuffixes)
	switch {
	case err != nil:
		return err
	case wildcard && base == registry:
		return errors.New("a wildcard cannot stand directly on a public suffix")
	case !wildcard && base == public:
		return errors.New("the name is a public suffix; ask for a name under it")
	}
	return nil
}

// Syntax reports why name is not a host name in lower-case letters, digits and hyphens.
func Syntax(name string) error {
	switch {
	case name == "":
		return errors.New("the name is empty")
	case len(name) > maxNameLength:
		return fmt.Errorf("the name is longer than %d bytes", maxNameLength)
	case strings.HasSuffix(name, "."):
		return errors.New("the name ends in a dot; leave it out")
	}
	for label := range strings.SplitSeq(name, ".") {
		if err := checkLabel(label); err != nil {
			return err
		}
	}
	if last := name[strings.LastIndexByte(name, '.')+1:]; strings.Trim(last, "0123456789") == "" {
		return errors.New("an IP address is not a DNS name")
	}
	return nil
}

func checkLabel(label string) error {
	switch {
	case label == "":
		return errors.New("the name has an empty label")
	case len(label) > maxLabelLength:
		return fmt.Errorf("a label is longer than %d bytes", maxLabelLength)
	case label[0] == '-' || label[len(label)-1] == '-':
		return errors.New("a label begins or ends with a hyphen")
	}
	for _, c := range []byte(label) {
		switch {
		case 'a' <= c && c <= 'z', '0' <= c && c <= '9', c == '-':
		case 'A' <= c && c <= 'Z':
			return errors.New("the name has capitals; write it in lower case")
		case c >= 0x80:
			return errors.New("the name is not ASCII; write it in Punycode (xn--)")
		case c == '*':
			return errors.New("a wildcard must be the whole first label")
		default:
			return fmt.Errorf("the name contains %q; only letters, digits and hyphens are allowed", c)
		}
	}
	return nil
}

// checkPunycode allows a label that RFC 5890 section 2.3.1 reserves only if it
// is the one encoding of a valid Unicode label.
func checkPunycode(label string) error {
	if len(label) < 4 || label[2:4] != "--" {
		return nil
	}
	if !strings.HasPrefix(label, "xn--") {
		return errors.New("a label with hyphens in its third and fourth places is reserved")
	}
	if encoded, err := idna.Registration.ToASCII(label); err != nil || encoded != label {
		return errors.New("a label that begins with xn-- is not valid Punycode")
	}
	return nil
}

// suffixes returns the suffix of name that an ICANN registry runs (co.uk), and
// its longest public suffix, which may be a company's (github.io).
func suffixes(name string, testSuffixes []string) (registry, public string, err error) {
	if suffix, ok := testSuffix(name, testSuffixes); ok {
		return suffix, suffix, nil
	}
	if under(name, "arpa") || under(name, "onion") {
		return "", "", errors.New("reverse-zone and special-use names cannot be certified")
	}
	public, icann := publicsuffix.PublicSuffix(name)
	for registry = public; !icann; {
		_, parent, ok := strings.Cut(registry, ".")
		if !ok {
			return "", "", errors.New("the name does not end in a public top-level domain")
		}
		registry, icann = publicsuffix.PublicSuffix(parent)
	}
	return registry, public, nil
}

// RegisteredDomain returns the part of name that was bought from a registry.
// Names that share it usually share their name servers.
func RegisteredDomain(name string, testSuffixes []string) string {
	registry, _, err := suffixes(name, testSuffixes)
	if err != nil || registry == name {
		return name
	}
	rest := name[:len(name)-len(registry)-1]
	return name[strings.LastIndexByte(rest, '.')+1:]
}

func testSuffix(name string, testSuffixes []string) (string, bool) {
	for _, suffix := range testSuffixes {
		if suffix = strings.TrimPrefix(suffix, "."); under(name, suffix) {
			return suffix, true
		}
	}
	return "", false
}

// under reports whether name is zone or lies below it.
func under(name, zone string) bool {
	rest, ok := strings.CutSuffix(name, zone)
	return ok && (rest == "" || strings.HasSuffix(rest, "."))
}
