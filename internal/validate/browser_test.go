package validate

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"net/http"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/request"
)

// These sites are odd, and a browser reaches them all the same.

func TestBodyCompressedUnasked(t *testing.T) {
	t.Parallel()
	for name, compress := range map[string]func(io.Writer) io.WriteCloser{
		"gzip":        func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) },
		"deflate":     func(w io.Writer) io.WriteCloser { return zlib.NewWriter(w) },
		"deflate raw": func(w io.Writer) io.WriteCloser { z, _ := flate.NewWriter(w, 6); return z },
		"br":          func(w io.Writer) io.WriteCloser { return brotli.NewWriter(w) },
		"zstd":        func(w io.Writer) io.WriteCloser { z, _ := zstd.NewWriter(w); return z },
	} {
		for padding, want := range map[int]outcome{0: {}, 100_000: {problem: request.IncorrectResponse, detail: "128 bytes or more"}} {
			run(t, name, func(w *world) {
				r := w.request(request.HTTP01, "a.test")
				w.site("a.test", func(out http.ResponseWriter, _ *http.Request) {
					out.Header().Set("Content-Encoding", strings.Fields(name)[0])
					body := compress(out)
					_, _ = io.WriteString(body, w.response(r, "a.test")+strings.Repeat("\n", padding))
					body.Close()
				})
				w.check(r, want)
			})
		}
	}
}

func TestRedirectThatNeedsACookie(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	r := w.request(request.HTTP01, "a.test")
	w.site("a.test", func(out http.ResponseWriter, in *http.Request) {
		if _, err := in.Cookie("human"); err == nil {
			w.honest(r, "a.test")(out, in)
			return
		}
		http.SetCookie(out, &http.Cookie{Name: "human", Value: "1"})
		http.Redirect(out, in, in.URL.Path, http.StatusFound)
	})
	w.check(r, outcome{})
}

func TestOddCookiesComeBackAsTheyWereSet(t *testing.T) {
	t.Parallel()
	for _, pair := range []string{"k=a,b", "k=a b", `k={"a":1}`, "k[a]=1", "k=é", `k="quoted"`} {
		run(t, pair, func(w *world) {
			r := w.request(request.HTTP01, "a.test")
			w.site("a.test", func(out http.ResponseWriter, in *http.Request) {
				if in.Header.Get("Cookie") == pair {
					w.honest(r, "a.test")(out, in)
					return
				}
				out.Header()["Set-Cookie"] = []string{pair + "\t; Path=/", "elsewhere=1; Path=/other", "nul=\x00"}
				http.Redirect(out, in, in.URL.Path, http.StatusFound)
			})
			w.check(r, outcome{})
		})
	}
}

func TestOddLocations(t *testing.T) {
	t.Parallel()
	for location, want := range map[string]string{"http:/x": "/x", "HTTP:///a.test/x": "/x", "/a%2Fb{c?d={e|f}": "/a%2Fb%7Bc?d={e|f}"} {
		run(t, location, func(w *world) {
			r := w.request(request.HTTP01, "a.test")
			w.site("a.test", func(out http.ResponseWriter, in *http.Request) {
				if in.RequestURI == want {
					reply(http.StatusOK, w.response(r, "a.test"))(out, in)
					return
				}
				out.Header().Set("Location", location)
				out.WriteHeader(http.StatusFound)
			})
			w.check(r, outcome{})
		})
	}
}

func TestANewlineAfterGzip(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	r := w.request(request.HTTP01, "a.test")
	w.site("a.test", func(out http.ResponseWriter, _ *http.Request) {
		out.Header().Set("Content-Encoding", "gzip")
		body := gzip.NewWriter(out)
		_, _ = io.WriteString(body, w.response(r, "a.test"))
		body.Close()
		_, _ = io.WriteString(out, "\n")
	})
	w.check(r, outcome{})
}

func TestRedirectToOddTLS(t *testing.T) {
	t.Parallel()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	for name, edit := range map[string]func(*tls.Config){
		"a negative serial": func(c *tls.Config) {
			chain := c.Certificates[0].Certificate
			chain[0] = bytes.Replace(chain[0], []byte("\x02\x03\x12\x34\x56"), []byte("\x02\x03\x92\x34\x56"), 1)
			c.Certificates[0].Leaf = new(x509.Certificate)
		},
		"RSA key exchange": func(c *tls.Config) {
			c.MaxVersion, c.CipherSuites = tls.VersionTLS12, []uint16{tls.TLS_RSA_WITH_AES_128_GCM_SHA256}
		},
		"ML-KEM alone":         func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768} },
		"P-384 alone":          func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.CurveP384} },
		"asks who the user is": func(c *tls.Config) { c.ClientAuth = tls.RequestClientCert },
	} {
		run(t, name, func(w *world) {
			template := &x509.Certificate{SerialNumber: big.NewInt(0x123456)}
			der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
			w.must(err)
			server := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
			edit(server)
			w.change(func() { w.tls["b.test"] = server })
			r := w.request(request.HTTP01, "a.test")
			w.site("a.test", http.RedirectHandler("https://b.test/", http.StatusFound).ServeHTTP)
			w.site("b.test", reply(200, w.response(r, "a.test")))
			w.check(r, outcome{})
		})
	}
}

func TestRedirectsThatAreOddlyWritten(t *testing.T) {
	t.Parallel()
	for name, location := range map[string]string{
		"the default port": " http://a.test:80/x/y", "backslashes": ` http:\\a.test\x\y`, "a folded line": "\r\n\t/x/y",
	} {
		run(t, name, func(w *world) {
			r := w.request(request.HTTP01, "a.test")
			w.site("a.test", func(out http.ResponseWriter, in *http.Request) {
				if in.URL.Path == "/x/y" && in.Host == "a.test" {
					_, _ = io.WriteString(out, w.response(r, "a.test"))
				} else if conn, _, err := http.NewResponseController(out).Hijack(); err == nil {
					defer conn.Close()
					_, _ = io.WriteString(conn, "HTTP/1.1 302 Found\r\nLocation:"+location+"\r\nContent-Length: 0\r\n\r\n")
				}
			})
			w.check(r, outcome{})
		})
	}
}
