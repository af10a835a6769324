package challenge

import (
	"bytes"
	"io"
	"net/url"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/validate/rules"
)

// The challenges themselves are tested against servers, in package validate.

func FuzzResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 12\r\n\r\ntoken.print\n"))
	f.Add([]byte("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 429 Slow down\r\nRetry-After: 5\r\n\r\n"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		resp, err := get(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(raw), io.Discard}, "a.test", "/", "")
		if err != nil {
			return
		}
		var failure *Failure
		if resp.body, failure = new(Client).decode(resp.body, resp.codings); failure != nil {
			return
		}
		failure = judge(resp, "token.print")
		if failure == nil && (!bytes.Contains(raw, []byte("200")) || !bytes.HasPrefix(resp.body, []byte("token.print"))) {
			t.Fatalf("%q passes", raw)
		}
		if len(resp.body) > maxBodySize || failure != nil && failure.RetryAfter < 0 {
			t.Fatalf("read %+v, %+v", resp, failure)
		}
	})
}

// FuzzRedirect checks that no Location can change the request that follows it.
func FuzzRedirect(f *testing.F) {
	for _, seed := range []string{"https://B.test.:443/a b?c#d", "../x", "http:opaque", "//[::1]/"} {
		f.Add(seed)
	}
	c := Client{HTTPPort: 80, HTTPSPort: 443, CheckHost: rules.BuiltInSuffixes([]string{"test"}).Host}
	f.Fuzz(func(t *testing.T, header string) {
		to, failure := c.follow(new(trail), location{url: &url.URL{Scheme: "http", Host: "a.test", Path: "/"}}, &response{location: header, cookies: []string{header}})
		if failure != nil {
			return
		}
		uri := to.url.RequestURI()
		if to.port != 80 && to.port != 443 || uri[0] != '/' || strings.ContainsAny(uri+to.url.Host, " \r\n\x00") || strings.ContainsAny(to.cookies, "\r\n\x00") {
			t.Fatalf("%q leads to %q at %q, port %d", header, uri, to.url.Host, to.port)
		}
	})
}

func FuzzSubjectAltName(f *testing.F) {
	const only = "\x30\x08\x82\x06a.test"
	f.Add([]byte(only))
	f.Fuzz(func(t *testing.T, san []byte) {
		if namesOnly(san, "a.test") && !strings.EqualFold(string(san[4:]), only[4:]) {
			t.Fatalf("%q passes", san)
		}
	})
}
