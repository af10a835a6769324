package validate

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/request"
)

func TestHTTP01Responses(t *testing.T) {
	t.Parallel()
	const right = "@" // stands for the key authorization, which has 87 bytes
	wrong := request.IncorrectResponse
	for name, c := range map[string]struct {
		status int
		body   string
		want   outcome
	}{
		"right":                {200, right, outcome{}},
		"trailing white space": {200, right + " \t\r\n", outcome{}},
		"127 bytes":            {200, right + strings.Repeat("\n", 40), outcome{}},
		"128 bytes":            {200, right + strings.Repeat("\n", 41), outcome{problem: wrong, detail: "128 bytes or more"}},
		"leading white space":  {200, " " + right, outcome{problem: wrong}},
		"empty":                {200, "", outcome{problem: wrong}},
		"inside HTML":          {200, "<p>" + right + "</p>", outcome{problem: wrong, detail: `"<p>`}},
		"control bytes":        {200, "\x1b[2J\x00\xff\n" + strings.Repeat("é", 500), outcome{problem: wrong, detail: `\x1b[2J\x00\xff\n`}},
		"404, right body":      {404, right, outcome{problem: request.Unauthorized, detail: "status 404"}},
		"201, right body":      {201, right, outcome{problem: request.Unauthorized, detail: "status 201"}},
		"500, right body":      {500, right, outcome{problem: request.Unauthorized, detail: "status 500", retried: true}},
		"429 for ever":         {429, right, outcome{problem: request.Unauthorized, detail: "status 429", retried: true}},
	} {
		run(t, name, func(w *world) {
			r := w.request(request.HTTP01, "a.test")
			w.site("a.test", reply(c.status, strings.Replace(c.body, right, w.response(r, "a.test"), 1)))
			w.check(r, c.want)
		})
	}
}

func TestHTTP01Framing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		raw  string
		want outcome
	}{
		"until the close":  {"HTTP/1.0 200 OK\r\n\r\n@", outcome{}},
		"chunked":          {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n57\r\n@\r\n0\r\n\r\n", outcome{}},
		"early hints":      {"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 87\r\n\r\n@", outcome{}},
		"LF alone":         {"\r\nHTTP/1.1 200\nContent-Length: 87\n\n@", outcome{}},
		"odd headers":      {"HTTP/1.1 200 OK\r\n Folded\r\nNo colon\r\nA b: \x00\r\n: x\r\ncontent-length : 87, 87\r\n\r\n@ and more", outcome{}},
		"a long header":    {"HTTP/1.1 200 OK\r\nA: " + strings.Repeat("b", 20_000) + "\r\n\r\n@", outcome{}},
		"odd codings":      {"HTTP/1.1 200 OK\r\nTransfer-Encoding: identity\r\nContent-Encoding: UTF-8\r\n\r\n@", outcome{}},
		"chunks, twice":    {"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n" + strings.Repeat("Transfer-Encoding: Chunked\r\n", 2) + "\r\n57\r\n@\r\n0\r\n\r\n", outcome{}},
		"chunks with LF":   {"HTTP/1.1 200 OK\r\nContent-Length: -1\r\nTransfer-Encoding: chunked\r\n\r\n57;a=b\n@\n0\n\n", outcome{}},
		"a long chunk":     {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n57\r\n@!\r\n0\r\n\r\n", outcome{problem: request.Connection, detail: "longer than its size"}},
		"endless chunk":    {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;" + strings.Repeat("x", 40_000), outcome{problem: request.Unauthorized, detail: "chunks are larger"}},
		"an empty length":  {"HTTP/1.1 200 OK\r\nContent-Length: \r\n\r\n@", outcome{}},
		"the most headers": {"HTTP/1.1 200 OK\r\nA: " + strings.Repeat("b", 32<<10-24) + "\r\n\r\n@", outcome{}},
		"two lengths":      {"HTTP/1.1 200 OK\r\nContent-Length: 87\r\nContent-Length: 88\r\n\r\n@!", outcome{problem: request.Connection, detail: "Content-Length"}},
		"not in gzip":      {"HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\n\r\n@", outcome{problem: request.IncorrectResponse, detail: "gzip"}},
		"cut in a chunk":   {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n60\r\n@", outcome{problem: request.Connection, detail: "closed", retried: true}},
		"cut short":        {"HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n@", outcome{problem: request.Connection, detail: "closed", retried: true}},
		"cut in a header":  {"HTTP/1.1 200 OK\r\nContent-Le", outcome{problem: request.Connection, detail: "closed", retried: true}},
		"cut in the code":  {"HTTP/1.1 2", outcome{problem: request.Connection, detail: "closed", retried: true}},
		"no answer":        {"", outcome{problem: request.Connection, detail: "closed", retried: true}},
		"not HTTP":         {"@\r\n\r\n", outcome{problem: request.Connection, detail: "not HTTP"}},
		"huge headers":     {"HTTP/1.1 200 OK\r\n" + strings.Repeat("A: b\r\n", 9000) + "\r\n@", outcome{problem: request.Unauthorized, detail: "32 KiB"}},
		"endless hints":    {strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", 9000), outcome{problem: request.Unauthorized, detail: "32 KiB"}},
	} {
		run(t, name, func(w *world) {
			r := w.request(request.HTTP01, "a.test")
			raw := strings.Replace(c.raw, "@", w.response(r, "a.test"), 1)
			w.site("a.test", func(out http.ResponseWriter, _ *http.Request) {
				if conn, _, err := http.NewResponseController(out).Hijack(); err == nil {
					_, _ = io.WriteString(conn, raw)
					conn.Close()
				}
			})
			w.check(r, c.want)
		})
	}
}

func TestHTTP01Ownership(t *testing.T) {
	t.Parallel()
	run(t, "the answer is on another virtual host", func(w *world) {
		r := w.request(request.HTTP01, "a.test")
		w.site("a.test", http.NotFound)
		w.site("b.test", w.honest(r, "a.test"))
		w.check(r, outcome{problem: request.Unauthorized, detail: "404"})
	})
	run(t, "the site answers for another account", func(w *world) {
		owner, r := w.request(request.HTTP01, "a.test"), w.request(request.HTTP01, "a.test")
		w.site("a.test", reply(200, request.KeyAuthorization(request.Token(r.OrderID(w.policy), "a.test"), w.thumbprint(owner))))
		w.check(r, outcome{problem: request.IncorrectResponse, detail: "another account"})
	})
	run(t, "the site answers for an earlier order", func(w *world) {
		r := w.request(request.HTTP01, "a.test")
		w.site("a.test", reply(200, w.response(r, "a.test")))
		r.Salt = []byte{1}
		w.check(r, outcome{problem: request.IncorrectResponse})
	})
	run(t, "one name of a hundred fails", func(w *world) {
		var names []string
		for i := range request.MaxNames {
			names = append(names, fmt.Sprintf("n%02d.a.test", i))
		}
		r := w.honestSites(names...)
		w.check(r, outcome{})
		w.serve(names[73], http.NotFound)
		w.check(r, outcome{problem: request.Unauthorized, name: 73})
	})
}

func TestHTTP01Redirects(t *testing.T) {
	t.Parallel()
	refused := func(detail string) outcome { return outcome{problem: request.Connection, detail: detail} }
	for _, c := range []struct {
		status int
		to     string
		want   outcome
	}{
		{301, "http://b.test/", outcome{}},
		{302, "//b.test/x?y=z#fragment", outcome{}},
		{307, "https://b.test/", outcome{}}, // its certificate is self-signed, and for another name
		{308, "http://user:secret@b.test/", outcome{}},
		{302, "http://b.test:80/", outcome{}},
		{302, "https://b.test:443/", outcome{}},
		{303, "http://b.test/", outcome{problem: request.Unauthorized, detail: "303; only 301, 302, 307 and 308"}},
		{300, "http://b.test/", outcome{problem: request.Unauthorized, detail: "300; only"}},
		{302, "http://b.test:8080/", refused("port other than 80 and 443")},
		{302, "ftp://b.test/", refused("neither http nor https")},
		{302, "/again", refused("makes a loop")},
		{302, "", refused("not a URL")},
		{302, "http://b.test/?a HTTP/1.0", outcome{}}, // the space is escaped
		{302, "http://B.test/caf\xe9/100%?q=é", outcome{}},
		{302, "http://my_site.b.test/", outcome{}},
		{302, "http://bücher.test/", outcome{}},
		{302, "https://s3.amazonaws.com/bucket/", outcome{}},
		{302, "/" + strings.Repeat("x", 2000), refused("longer than 2000")},
		{302, "http://192.0.2.1/", refused("not to a public DNS name")},
		{302, "http://[2001:db8::1]/", refused("not to a public DNS name")},
		{302, "http://localhost/", refused("not to a public DNS name")},
		{302, "http://private.test/", refused("private.test: the name has only private or reserved addresses")},
		{302, "http://gone.test/", outcome{problem: request.DNS, detail: "after a redirect to http://gone.test"}},
	} {
		run(t, fmt.Sprintf("%d %.30s", c.status, c.to), func(w *world) {
			r := w.request(request.HTTP01, "a.test")
			w.site("a.test", func(out http.ResponseWriter, _ *http.Request) {
				out.Header().Set("Location", c.to)
				out.WriteHeader(c.status)
			})
			w.zone("b.test. A 192.0.2.2", "private.test. A 10.0.0.1")
			for _, host := range []string{"my_site.b.test", "xn--bcher-kva.test", "s3.amazonaws.com"} {
				w.site(host, reply(200, w.response(r, "a.test")))
			}
			for _, host := range []string{"b.test", "b.test:80", "b.test:443", "b.test:8080"} {
				w.serve(host, reply(200, w.response(r, "a.test")))
			}
			w.check(r, c.want)
			if dials := w.dials(); dials[0].String() != "192.0.2.1:80" || slices.ContainsFunc(dials, func(a netip.AddrPort) bool {
				return a.Addr().IsPrivate() || a.Port() != 80 && a.Port() != 443
			}) {
				w.Errorf("dialed %v", dials)
			}
		})
	}
}

func TestHTTP01RedirectChains(t *testing.T) {
	t.Parallel()
	chain := func(w *world, hops int, delay time.Duration) *request.Request {
		r := w.request(request.HTTP01, "a.test")
		end := reply(200, w.response(r, "a.test"))
		w.site("a.test", func(out http.ResponseWriter, in *http.Request) {
			time.Sleep(delay)
			if n, _ := strconv.Atoi(in.URL.Path[1:]); n < hops {
				http.Redirect(out, in, "/"+strconv.Itoa(n+1), http.StatusFound)
			} else {
				end(out, in)
			}
		})
		return r
	}
	run(t, "10 hops", func(w *world) { w.check(chain(w, 10, 0), outcome{}) })
	run(t, "11 hops", func(w *world) {
		w.check(chain(w, 11, 0), outcome{problem: request.Connection, detail: "the limit is 10"})
	})
	run(t, "all hops share one deadline", func(w *world) {
		w.config.Timeout.Duration = 200 * time.Millisecond
		w.check(chain(w, 10, 50*time.Millisecond), outcome{problem: request.Connection, detail: "timed out", retried: true})
	})
}

func TestAddresses(t *testing.T) {
	t.Parallel()
	const six, four = "2001:db8::1", siteAddress
	acceptAndHang := func(context.Context, netip.AddrPort, time.Time) (net.Conn, error) {
		conn, _ := net.Pipe()
		return conn, nil
	}
	for name, c := range map[string]struct {
		aaaa   string
		route  func(context.Context, netip.AddrPort, time.Time) (net.Conn, error)
		dialed []string
	}{
		"IPv6 comes first":       {six, nil, []string{six}},
		"AAAA drops packets":     {six, dropPackets, []string{six, four}},
		"AAAA accepts and hangs": {six, acceptAndHang, []string{six, four}},
		"AAAA refuses":           {six, failWith(syscall.ECONNREFUSED), []string{six, four}},
		"no IPv6 here":           {six, failWith(syscall.EADDRNOTAVAIL), []string{six, four}},
		"AAAA is reserved":       {"fd00::1", nil, []string{four}},
		"AAAA is mapped IPv4":    {"::ffff:10.0.0.1", nil, []string{four}},
	} {
		run(t, name, func(w *world) {
			w.config.Timeout.Duration = 2 * time.Second
			r := w.honestSites("a.test")
			w.zone("a.test. AAAA " + c.aaaa)
			w.route(c.aaaa, c.route)
			w.check(r, outcome{})
			if !slices.EqualFunc(w.dials(), c.dialed, func(a netip.AddrPort, s string) bool { return a.Addr().String() == s }) {
				w.Errorf("dialed %v, want %v", w.dials(), c.dialed)
			}
		})
	}
	for name, dead := range map[string]guard.DialFunc{"refuse": failWith(syscall.ECONNREFUSED), "drop packets": dropPackets} {
		run(t, "all addresses but the last "+name, func(w *world) {
			w.config.Timeout.Duration = 4 * time.Second
			r := w.request(request.HTTP01, "a.test")
			w.serve("a.test", w.honest(r, "a.test"))
			for i := range 7 {
				w.zone(fmt.Sprint("a.test. A 192.0.2.", 10+i))
				w.route(fmt.Sprint("192.0.2.", 10+i), dead)
			}
			w.zone("a.test. A 192.0.2.99")
			w.check(r, outcome{})
		})
	}
	run(t, "a retry takes further addresses", func(w *world) {
		r := w.request(request.HTTP01, "a.test")
		w.serve("a.test", w.honest(r, "a.test"))
		for i := range 20 {
			w.zone(fmt.Sprint("a.test. A 192.0.2.", 10+i))
			w.route(fmt.Sprint("192.0.2.", 10+i), failWith(syscall.ECONNREFUSED))
		}
		w.zone("a.test. A 192.0.2.99")
		w.check(r, outcome{retried: true})
	})
	run(t, "a slow address is not cut off for a dead one", func(w *world) {
		w.config.Timeout.Duration = 4 * time.Second
		r := w.request(request.HTTP01, "a.test")
		w.zone("a.test. AAAA " + six)
		w.site("a.test", func(out http.ResponseWriter, in *http.Request) {
			time.Sleep(2500 * time.Millisecond)
			w.honest(r, "a.test")(out, in)
		})
		w.route(four, dropPackets)
		w.check(r, outcome{})
	})
	run(t, "AAAA is reserved, and A fails once", func(w *world) {
		r, failed := w.honestSites("a.test"), new(atomic.Bool)
		w.zone("a.test. AAAA fd00::1")
		w.tamperWith("a.test.", dns.TypeA, func(m *dns.Msg, tcp bool) bool { return failed.Swap(true) || servfail(m, tcp) })
		w.check(r, outcome{retried: true})
	})
	run(t, "no address", func(w *world) {
		w.check(w.request(request.HTTP01, "a.test"), outcome{problem: request.DNS, detail: "no A or AAAA"})
	})
	run(t, "only the configuration allows a range", func(w *world) {
		w.config.AllowRanges = nil
		w.check(w.honestSites("a.test"), outcome{problem: request.Connection, detail: "private or reserved"})
		if dials := w.dials(); len(dials) > 0 {
			w.Errorf("dialed %v", dials)
		}
	})
	run(t, "only the configuration moves a port", func(w *world) {
		w.config.HTTPPort = 5002
		w.check(w.honestSites("a.test"), outcome{})
		if dials := w.dials(); len(dials) != 1 || dials[0].Port() != 5002 {
			w.Errorf("dialed %v", dials)
		}
	})
}
