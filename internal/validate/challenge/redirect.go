package challenge

import (
	"context"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/idna"

	"github.com/lantern-trust/lantern/request"
)

const (
	maxRedirects = 10
	maxURLSize   = 2000
)

// A location is a URL that may be fetched.
type location struct {
	url     *url.URL
	host    string // a DNS name, in lower case
	port    uint16
	cookies string
}

// A trail is what a visit keeps as it follows redirects.
type trail struct {
	visited []string       // each a URL and its cookies
	jar     *cookiejar.Jar // nil until a cookie is set
}

func (l location) key() string { return l.url.String() + " " + l.cookies }

func isRedirect(status int) bool {
	switch status {
	case http.StatusMovedPermanently, http.StatusFound, http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		return true
	}
	return false
}

// follow returns where a redirect leads, if validation may go there.
func (c *Client) follow(t *trail, from location, resp *response) (location, *Failure) {
	refuse := func(why string) (location, *Failure) {
		return location{}, final(request.Connection, "a redirect to %.60q %s", resp.location, why)
	}
	if len(resp.location) > maxURLSize {
		return refuse(fmt.Sprintf("is longer than %d bytes", maxURLSize))
	}
	u, err := from.url.Parse(mendSlashes(escape(resp.location), from.url.Scheme))
	if err != nil || resp.location == "" {
		return refuse("is not a URL")
	}
	t.visited = append(t.visited, from.key())
	host, port := asciiHost(u.Hostname()), u.Port()
	if u.Scheme == "http" && port == "80" || u.Scheme == "https" && port == "443" {
		port = "" // Some servers choose a site by the whole Host header.
	}
	u.Host, u.Fragment, u.User = strings.TrimSuffix(host+":"+port, ":"), "", nil
	to := location{url: u, host: strings.TrimSuffix(host, "."), cookies: t.cookies(from.url, resp.cookies, u)}
	to.port = c.port(u.Scheme, port)
	switch {
	case u.Scheme != "http" && u.Scheme != "https":
		return refuse("is neither http nor https")
	case to.port == 0:
		return refuse("is to a port other than 80 and 443")
	case c.CheckHost(to.host) != nil:
		return refuse("is not to a public DNS name")
	case slices.Contains(t.visited, to.key()):
		return refuse("makes a loop")
	case len(t.visited) > maxRedirects:
		return refuse(fmt.Sprintf("is one too many: the limit is %d", maxRedirects))
	}
	return to, nil
}

// unescaped matches a byte that a URL cannot have, or a percent sign with what follows.
var unescaped = regexp.MustCompile(`[^!-~]|%(?:[[:xdigit:]]{2})?`)

var rawInPath = regexp.MustCompile("[\"<>^`{|}]")

// escape mends what servers leave raw in a Location, as browsers do.
func escape(location string) string {
	// With one of these in a path, net/url would encode all of it anew, and so undo %2F.
	path, _, _ := strings.Cut(location, "?")
	location = rawInPath.ReplaceAllStringFunc(strings.ReplaceAll(path, `\`, "/"), url.PathEscape) + location[len(path):]
	return unescaped.ReplaceAllStringFunc(location, func(s string) string {
		if len(s) == 3 && s[0] == '%' {
			return s
		}
		return url.PathEscape(s)
	})
}

// webScheme matches the start of a URL, with all the slashes after its scheme.
var webScheme = regexp.MustCompile(`^(?i:(https?):)(/*)`)

// mendSlashes reads a wrong number of slashes after a scheme as browsers do, on a page of the scheme given.
func mendSlashes(location, from string) string {
	m := webScheme.FindStringSubmatch(location)
	switch {
	case m == nil:
		return location
	case len(m[2]) < 2 && strings.EqualFold(m[1], from):
		return location[len(m[1])+1:]
	}
	return m[1] + "://" + location[len(m[0]):]
}

// asciiHost writes a host in lower case, and a Unicode one in Punycode. It returns
// nothing for one that has no such form: both conversions would make up a name for it.
func asciiHost(host string) string {
	if !strings.ContainsFunc(host, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(host)
	}
	encoded, err := idna.Lookup.ToASCII(host)
	if err != nil || !utf8.ValidString(host) {
		return ""
	}
	return encoded
}

// cookies stores those that a response has set, and returns the header for the next
// URL. Some hosts turn away robots by a redirect that only a cookie gets past.
func (t *trail) cookies(from *url.URL, set []string, to *url.URL) string {
	if t.jar == nil && len(set) == 0 {
		return ""
	}
	if t.jar == nil {
		t.jar, _ = cookiejar.New(nil) // it cannot fail
	}
	for _, line := range set {
		// net/http would drop or change a name or value that browsers send back as it came.
		pair, attributes, _ := strings.Cut(line, ";")
		name, value, named := strings.Cut(pair, "=")
		name, value = strings.Trim(name, " \t"), strings.Trim(value, " \t")
		if cookie, err := http.ParseSetCookie("x=;" + attributes); err == nil && named && !strings.ContainsFunc(name+value, isControl) {
			cookie.Name, cookie.Value = name, value
			t.jar.SetCookies(from, []*http.Cookie{cookie})
		}
	}
	var pairs []string
	for _, cookie := range t.jar.Cookies(to) {
		pairs = append(pairs, cookie.Name+"="+cookie.Value)
	}
	return strings.Join(pairs, "; ")
}

func isControl(r rune) bool { return r < ' ' || r == 0x7f }

// port returns the port to dial for a URL's, which the configuration may have moved,
// or else zero.
func (c *Client) port(scheme, port string) uint16 {
	switch {
	case port == "" && scheme == "http", port == "80", port == strconv.Itoa(int(c.HTTPPort)):
		return c.HTTPPort
	case port == "", port == "443", port == strconv.Itoa(int(c.HTTPSPort)):
		return c.HTTPSPort
	}
	return 0
}

// relocate finds the addresses of a redirect's host, in a visit that began then.
func (c *Client) relocate(ctx context.Context, v *Visit, host string, began time.Time) ([]netip.Addr, *Failure) {
	if host == v.Name {
		return v.Addresses, nil
	}
	left := time.Until(v.Deadline)
	s := c.Resolver.Begin(ctx, left)
	defer s.Close()
	addrs, failure := c.Locate(s, host, v.Attempt)
	if failure != nil && failure.Cause == Silent && left < v.Deadline.Sub(began)/2 {
		return nil, &Failure{Problem: request.Connection, Cause: Silent, Detail: "timed out, after slow answers on the way"}
	}
	return addrs, failure
}
