package caa

import (
	"regexp"
	"slices"
	"strings"
)

// AccountPath, between a front door's URL and a thumbprint, makes an account's URL.
const AccountPath = "/acme/account/"

// The grammars of RFC 8659 section 4.2 and RFC 8657 section 4. A value is at
// most a DNS message long, and matching takes linear time.
const (
	space     = `[ \t]*`
	label     = `[A-Za-z0-9](?:-*[A-Za-z0-9])*`
	issuer    = label + `(?:\.` + label + `)*`
	parameter = label + space + `=` + space + `[\x21-\x3a\x3c-\x7e]*` + space
)

var (
	issueValue  = regexp.MustCompile(`^` + space + `(?:` + issuer + space + `)?(?:;` + space + `(?:` + parameter + `(?:;` + space + parameter + `)*)?)?$`)
	methodsList = regexp.MustCompile(`^[A-Za-z0-9-]+(?:,[A-Za-z0-9-]+)*$`)
)

// A property is the value of an issue or issuewild record.
type property struct {
	issuer     string
	parameters map[string][]string // by their tags, in lower case
}

// parseProperty reports false for a malformed value, which authorizes nobody.
// Unknown parameters are ignored.
func parseProperty(value string) (property, bool) {
	if !issueValue.MatchString(value) {
		return property{}, false
	}
	name, parameters, _ := strings.Cut(value, ";")
	p := property{issuer: strings.TrimSpace(name)}
	if parameters == "" {
		return p, true
	}
	p.parameters = map[string][]string{}
	for pair := range strings.SplitSeq(parameters, ";") {
		tag, value, _ := strings.Cut(pair, "=")
		tag = strings.ToLower(strings.TrimSpace(tag))
		p.parameters[tag] = append(p.parameters[tag], strings.TrimSpace(value))
	}
	return p, true
}

// allowsAccount applies RFC 8657 section 3: two accounturi parameters are unsatisfiable.
// An account has a URL at every front door. Any other URL is another CA's account,
// whatever it ends in.
func (p property) allowsAccount(doors []string, thumbprint string) bool {
	uris := p.parameters["accounturi"]
	if len(uris) != 1 {
		return len(uris) == 0
	}
	door, ok := strings.CutSuffix(uris[0], AccountPath+thumbprint)
	return ok && slices.Contains(doors, door)
}

// allowsMethod requires the method to be on every list.
func (p property) allowsMethod(method string) bool {
	for _, list := range p.parameters["validationmethods"] {
		if !methodsList.MatchString(list) || !slices.Contains(strings.Split(list, ","), method) {
			return false
		}
	}
	return true
}
