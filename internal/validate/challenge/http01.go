package challenge

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/request"
)

// HTTP01 fetches the challenge response of RFC 8555 section 8.3, following
// redirects as the Baseline Requirements allow (section 3.2.2.4.19).
func (c *Client) HTTP01(ctx context.Context, v *Visit) *Failure {
	v.stay = c.room.enter(ctx)
	defer v.stay.leave()
	return v.stay.explain(c.browse(v.stay.ctx, v))
}

func (c *Client) browse(ctx context.Context, v *Visit) *Failure {
	var (
		began = time.Now()
		addrs = v.Addresses
		trail trail
		at    = location{url: &url.URL{Scheme: "http", Host: v.Name, Path: "/.well-known/acme-challenge/" + v.Token}, host: v.Name, port: c.HTTPPort}
	)
	for {
		resp, failure := c.fetch(ctx, v, at, addrs, len(trail.visited) > 0)
		if failure == nil && !isRedirect(resp.status) {
			failure = judge(resp, v.KeyAuthorization)
		} else if failure == nil {
			at, failure = c.follow(&trail, at, resp)
			if failure != nil {
				return failure
			}
			addrs, failure = c.relocate(ctx, v, at.host, began)
			if failure == nil {
				continue
			}
		}
		if failure != nil && len(trail.visited) > 0 {
			failure.Detail = fmt.Sprintf("after a redirect to %s://%.60s: %s", at.url.Scheme, at.host, failure.Detail)
		}
		return failure
	}
}

func (c *Client) fetch(ctx context.Context, v *Visit, at location, addrs []netip.Addr, redirected bool) (*response, *Failure) {
	stay := v.stay
	resp, failure := converse(ctx, c, v, addrs, at.port, func(conn net.Conn) (_ *response, err error) {
		if at.url.Scheme == "https" {
			conn, err = handshake(stay, conn, at.host, "http/1.1")
		}
		if err != nil {
			return nil, err
		}
		return get(conn, at.url.Host, at.url.RequestURI(), at.cookies)
	})
	last := &v.Hops[len(v.Hops)-1]
	if resp != nil {
		last.Status = resp.status
	}
	if redirected {
		last.URL = fmt.Sprintf("%.200s", at.url)
	}
	if failure == nil && len(resp.codings) > 0 && resp.status == http.StatusOK {
		resp.body, failure = c.decode(resp.body, resp.codings)
	}
	return resp, failure
}

// judge reads the last response of a chain.
func judge(resp *response, keyAuthorization string) *Failure {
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
	case strings.HasPrefix(body, "\ufeff"):
		return final(request.IncorrectResponse, "the body begins with a byte order mark, and must be the key authorization alone; save the file without one")
	case len(body) == len(keyAuthorization) && strings.HasPrefix(body, token+"."):
		return final(request.IncorrectResponse, "the body is the key authorization of another account")
	}
	return final(request.IncorrectResponse, "the body is not the key authorization; it begins %.40q", body)
}

func statusFailure(resp *response) *Failure {
	f := final(request.Unauthorized, "the site answered with status %d, not 200", resp.status)
	f.RetryAfter = retryAfter(resp.retryAfter)
	switch status := resp.status; {
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable: // which is what nginx says at its limits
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
