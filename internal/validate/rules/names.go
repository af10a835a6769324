// Package rules decides which names may be certified, and which keys may be used.
// It needs no network. Its errors say how to fix the input and do not repeat it.
package rules

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/net/idna"
)

const (
	maxNameLength  = 253
	maxLabelLength = 63
)

// Name reports why a DNS name, perhaps a wildcard, cannot be certified.
func (s *Suffixes) Name(name string) error {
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
	suffix, err := s.publicSuffix(base)
	switch {
	case err != nil:
		return err
	case base != suffix && !s.wild[base] && (!wildcard || !s.above[base]):
		return nil
	case wildcard:
		return errors.New("a wildcard cannot stand directly on a public suffix")
	}
	return errors.New("the name is a public suffix; ask for a name under it")
}

// Host reports why a URL's host, in lower case, is not a name in the public DNS.
// Browsers visit more names than may be certified, such as those with underscores.
func (s *Suffixes) Host(host string) error {
	if err := Syntax(strings.Map(func(r rune) rune {
		if r == '_' || r == '-' {
			return 'x'
		}
		return r
	}, host)); err != nil {
		return err
	}
	_, err := s.publicSuffix(host)
	return err
}

func (s *Suffixes) publicSuffix(name string) (string, error) {
	suffix, ok := s.suffix(s.icann, name)
	switch {
	case under(name, "arpa") || under(name, "onion"):
		return "", errors.New("reverse-zone and special-use names cannot be certified")
	case !ok:
		return "", errors.New("the name does not end in a public top-level domain")
	}
	return suffix, nil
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

// The library's own rule for hyphens counts bytes, and not characters.
var (
	registration = idna.New(idna.ValidateForRegistration(), idna.CheckHyphens(false))
	strayHyphen  = regexp.MustCompile(`^-|^..--|-$`)
)

// checkPunycode allows a label that RFC 5890 section 2.3.1 reserves only if it
// is the one encoding of a valid Unicode label.
func checkPunycode(label string) error {
	if len(label) < 4 || label[2:4] != "--" {
		return nil
	}
	if !strings.HasPrefix(label, "xn--") {
		return errors.New("a label with hyphens in its third and fourth places is reserved")
	}
	decoded, _ := registration.ToUnicode(label) // ToASCII fails alike.
	if encoded, err := registration.ToASCII(label); err != nil || encoded != label || strayHyphen.MatchString(decoded) {
		return errors.New("a label that begins with xn-- is not valid Punycode")
	}
	return nil
}
