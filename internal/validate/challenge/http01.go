package challenge

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/request"
)

const (
	maxRedirects = 10
	maxURLSize   = 2000
)

// A location is a URL that may be fetched.
type location struct {
	url  *url.URL
	host string // a DNS name, in lower case
	port uint16
}

// HTTP01 fetches the challenge response of RFC 8555 section 8.3, following
// redirects as the Baseline Requirements allow (section 3.2.2.4.19).
func (c *Client) HTTP01(ctx context.Context, v *Visit) *Failure {
	at := location{&url.URL{Scheme: "http", Host: v.Name, Path: "/.well-known/acme-challenge/" + v.Token}, v.Name, c.HTTPPort}
	addrs := v.Addresses
	var visited []string
	for {
		resp, failure := c.fetch(ctx, v, at, addrs, len(visited) > 0)
		if failure == nil && !isRedirect(resp.status) {
			failure = judge(resp, v.KeyAuthorization)
		} else if failure == nil {
			visited = append(visited, at.url.String())
			at, failure = c.follow(at, resp.header.Get("Location"), visited)
			if failure != nil {
				return failure
			}
			if addrs, failure = c.relocate(ctx, v, at.host); failure == nil {
				continue
			}
		}
		if failure != nil && len(visited) > 0 {
			failure.Detail = fmt.Sprintf("after a redirect to %s://%.60s: %s", at.url.Scheme, at.host, failure.Detail)
		}
		return failure
	}
}

func (c *Client) fetch(ctx context.Context, v *Visit, at location, addrs []netip.Addr, redirected bool) (resp response, _ *Failure) {
	failure := c.converse(ctx, v, addrs, at.port, func(conn net.Conn) (err error) {
		if at.url.Scheme == "https" {
			if conn, err = handshake(conn, at.host, "http/1.1"); err != nil {
				return err
			}
		}
		resp, err = get(conn, at.url.Host, at.url.RequestURI())
		return err
	})
	last := &v.Hops[len(v.Hops)-1]
	last.Status = resp.status
	if redirected {
		last.URL = fmt.Sprintf("%.200s", at.url)
	}
	return resp, failure
}

// relocate finds the addresses of a redirect's host.
func (c *Client) relocate(ctx context.Context, v *Visit, host string) ([]netip.Addr, *Failure) {
	if host == v.Name {
		return v.Addresses, nil
	}
	s := c.Resolver.Begin(ctx, time.Until(v.Deadline))
	defer s.Close()
	return c.Locate(s, host, v.Attempt)
}

func isRedirect(status int) bool {
	switch status {
	case http.StatusMovedPermanently, http.StatusFound, http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		return true
	}
	return false
}

// follow returns where a Location header leads, if validation may go there.
func (c *Client) follow(from location, header string, visited []string) (location, *Failure) {
	refuse := func(why string) (location, *Failure) {
		return location{}, final(request.Connection, "a redirect to %.60q %s", header, why)
	}
	if len(header) > maxURLSize {
		return refuse(fmt.Sprintf("is longer than %d bytes", maxURLSize))
	}
	u, err := from.url.Parse(header)
	if err != nil || header == "" || strings.Contains(u.RawQuery, " ") {
		return refuse("is not a URL")
	}
	u.Fragment, u.User = "", nil
	to := location{url: u, host: strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")}
	var portOK bool
	to.port, portOK = c.port(u)
	switch {
	case u.Scheme != "http" && u.Scheme != "https":
		return refuse("is neither http nor https")
	case !portOK:
		return refuse("is to a port other than 80 and 443")
	case c.CheckHost(to.host) != nil:
		return refuse("is not to a public DNS name")
	case slices.Contains(visited, u.String()):
		return refuse("makes a loop")
	case len(visited) > maxRedirects:
		return refuse(fmt.Sprintf("is one too many: the limit is %d", maxRedirects))
	}
	return to, nil
}

// port returns the port to dial for a URL, which the configuration may have moved.
func (c *Client) port(u *url.URL) (uint16, bool) {
	switch port := u.Port(); {
	case port == "" && u.Scheme == "http", port == "80", port == strconv.Itoa(int(c.HTTPPort)):
		return c.HTTPPort, true
	case port == "", port == "443", port == strconv.Itoa(int(c.HTTPSPort)):
		return c.HTTPSPort, true
	}
	return 0, false
}

// judge reads the last response of a chain.
func judge(resp response, keyAuthorization string) *Failure {
	if resp.status != http.StatusOK {
		return statusFailure(resp)
	}
	body := string(bytes.TrimRight(resp.body, " \t\r\n"))
	token, _, _ := strings.Cut(keyAuthorization, ".")
	switch {
	case len(resp.body) >= maxBodySize:
		return final(request.IncorrectResponse, "the body is %d bytes or more, and must be the key authorization alone; it begins %.40q", maxBodySize, body)
	case body == keyAuthorization:
		return nil
	case len(body) == len(keyAuthorization) && strings.HasPrefix(body, token+"."):
		return final(request.IncorrectResponse, "the body is the key authorization of another account")
	}
	return final(request.IncorrectResponse, "the body is not the key authorization; it begins %.40q", body)
}

func statusFailure(resp response) *Failure {
	f := final(request.Unauthorized, "the site answered with status %d, not 200", resp.status)
	f.RetryAfter = retryAfter(resp.header.Get("Retry-After"))
	switch status := resp.status; {
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable && f.RetryAfter > 0:
		f.Cause = Throttled
	case status == http.StatusRequestTimeout, status/100 == 5:
		f.Cause = Passing
	case status/100 == 3:
		f.Detail = fmt.Sprintf("the site answered with status %d; only 301, 302, 307 and 308 are followed", status)
	}
	return f
}

// retryAfter reads either form of the header (RFC 9110 section 10.2.3).
func retryAfter(header string) time.Duration {
	if header == "" {
		return 0
	}
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	date, _ := http.ParseTime(header)
	return max(0, time.Until(date))
}
