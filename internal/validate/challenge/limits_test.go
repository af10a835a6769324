package challenge

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/request"
)

const answer = "token.print"

// clientOf returns a Client whose every connection is a pipe to site.
func clientOf(site func(net.Conn, netip.AddrPort)) *Client {
	dial := func(ctx context.Context, to netip.AddrPort, _ time.Time) (net.Conn, error) {
		ours, theirs := net.Pipe()
		context.AfterFunc(ctx, func() { ours.Close() })
		go func() {
			defer theirs.Close()
			site(theirs, to)
		}()
		return ours, nil
	}
	return &Client{
		Guard: guard.New(dial, []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}), HTTPPort: 80, HTTPSPort: 443,
		CheckHost: rules.BuiltInSuffixes([]string{"test"}).Host,
	}
}

func visitTo(host byte) *Visit {
	return &Visit{
		Name: "a.test", Addresses: []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 2, host})},
		Token: "token", KeyAuthorization: answer, Deadline: time.Now().Add(time.Minute),
	}
}

func skipRequest(conn net.Conn) { _, _ = conn.Read(make([]byte, 4096)) }

func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func compress(coding string, windowBits int, plain []byte) []byte {
	var packed bytes.Buffer
	var w io.WriteCloser = brotli.NewWriterOptions(&packed, brotli.WriterOptions{Quality: 5, LGWin: windowBits})
	if coding == "zstd" {
		w, _ = zstd.NewWriter(&packed, zstd.WithWindowSize(1<<windowBits))
	}
	_, _ = w.Write(plain)
	_ = w.(interface{ Flush() error }).Flush() // so that the header cannot give the length
	_ = w.Close()
	return packed.Bytes()
}

func TestASiteDoesNotChooseWhatADecoderTakes(t *testing.T) {
	for coding, widest := range map[string]int{"br": 24, "zstd": 23} {
		bomb := compress(coding, widest, bytes.Repeat([]byte("a"), 1<<widest))
		if size := allocated(func() { _, _ = new(Client).decode(bomb, []string{coding}) }); size > 1<<20 {
			t.Errorf("%d bytes of %s took %d KiB", len(bomb), coding, size>>10)
		}
		const plain = "the international community of the government, the government" // in brotli's dictionary
		for bits := 10; bits <= widest; bits++ {
			if got, failure := new(Client).decode(compress(coding, bits, []byte(plain)), []string{coding}); string(got) != plain {
				t.Errorf("%s with a window of %d bits: %q, %v", coding, bits, got, failure)
			}
		}
	}
}

func selfSigned(t *testing.T, template *x509.Certificate, copies int) *tls.Config {
	public, key, _ := ed25519.GenerateKey(rand.Reader)
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: slices.Repeat([][]byte{der}, copies), PrivateKey: key}}, SessionTicketsDisabled: true}
}

// The library would take a longer chain, and session tickets without end.
func TestTheLimitOnReadingIsBelowTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := selfSigned(t, &x509.Certificate{DNSNames: []string{strings.Repeat("a", 2000)}}, 100)
		var sent atomic.Int64
		c := clientOf(func(conn net.Conn, _ netip.AddrPort) { _ = tls.Server(countingConn{conn, &sent}, config).Handshake() })
		if f := c.TLSALPN01(t.Context(), visitTo(1)); f == nil || f.Cause != Final || !strings.Contains(f.Detail, "sent more than") || sent.Load() > maxRead {
			t.Errorf("after %d bytes: %v", sent.Load(), f)
		}
	})
}

type countingConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c countingConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.sent.Add(int64(n))
	return n, err
}

func liveHeap() int {
	var m runtime.MemStats
	for range 6 { // Pools and clean-ups each let go only at a later collection.
		runtime.GC()
	}
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// Each site sends what takes most memory for its length, and then nothing.
func TestVisitsHoldNoMoreThanTheyAreCharged(t *testing.T) {
	var cookies strings.Builder
	for i := range 1500 {
		fmt.Fprintf(&cookies, "Set-Cookie:%x=\n", i)
	}
	for name, site := range map[string]struct {
		headers     string
		certificate x509.Certificate
	}{
		"an ordinary site": {},
		"cookies":          {headers: cookies.String()},
		"names":            {certificate: x509.Certificate{DNSNames: make([]string, 20_000)}},
		"URIs":             {certificate: x509.Certificate{URIs: slices.Repeat([]*url.URL{{}}, 20_000)}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const visits = 20
				var serial atomic.Int64
				hold := make(chan struct{})
				c := clientOf(func(conn net.Conn, to netip.AddrPort) {
					if to.Port() == 80 {
						skipRequest(conn)
						fmt.Fprintf(conn, "HTTP/1.1 302\n%sLocation: https://a.test/\n\n", site.headers)
						return
					}
					own := site.certificate // or the library would parse one for all
					own.Subject.CommonName = fmt.Sprint(serial.Add(1))
					secure := tls.Server(conn, selfSigned(t, &own, 1))
					_ = secure.SetDeadline(time.Now().Add(time.Second))
					go func() { <-hold; conn.Close() }()
					skipRequest(secure)
					<-hold
				})
				before := liveHeap()
				var all sync.WaitGroup
				for range visits {
					all.Go(func() { _ = c.HTTP01(t.Context(), visitTo(1)) })
				}
				time.Sleep(10 * time.Second)
				held := liveHeap() - before
				c.room.mu.Lock()
				if held > c.room.used+visits*freeCost {
					t.Errorf("a visit holds %d KiB, and is charged %d", held/visits>>10, c.room.used/visits>>10)
				}
				c.room.mu.Unlock()
				close(hold)
				if all.Wait(); c.room.used != 0 || len(c.room.stays) != 0 {
					t.Errorf("%d bytes are still charged", c.room.used)
				}
			})
		})
	}
}

func TestACrowdOfLargeAnswersGivesWayToOtherSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large, modest, crowd = 30_000, 4000, 1500
		c := clientOf(func(conn net.Conn, to netip.AddrPort) {
			skipRequest(conn)
			if to.Addr().As4()[3] == 1 {
				fmt.Fprintf(conn, "HTTP/1.1 200\n%s", strings.Repeat("A:\n", large/3))
				skipRequest(conn)
				return
			}
			fmt.Fprintf(conn, "HTTP/1.1 200\nA: %s\n", strings.Repeat("a", modest))
			time.Sleep(5 * time.Second)
			fmt.Fprint(conn, "\n"+answer)
		})
		var all sync.WaitGroup
		all.Go(func() {
			if f := c.HTTP01(t.Context(), visitTo(2)); f != nil {
				t.Errorf("a slow, modest site: %v", f)
			}
		})
		var cutOff atomic.Int64
		for range crowd {
			time.Sleep(time.Millisecond)
			all.Go(func() {
				if f := c.HTTP01(t.Context(), visitTo(1)); f.Detail == errCutOff.Error() {
					cutOff.Add(1)
					if f.Problem != request.ServerInternal || f.Cause != Throttled {
						t.Errorf("this machine's shortage counts against the site: %+v", *f)
					}
				}
			})
		}
		all.Wait()
		if stayed := crowd - int(cutOff.Load()); stayed*large*readFactor > limit.Visits.Most || stayed < crowd/2 {
			t.Errorf("%d of %d visits stayed", stayed, crowd)
		}
	})
}

func TestNoHostIsMadeUpForARedirect(t *testing.T) {
	c := clientOf(nil)
	for host, want := range map[string]string{"\xff\xfe.test": "", "%ff%fe.test": "", "a\xc3.test": "", "\u212a_.test": "", "b\u00fc.test": "xn--b-eha.test"} {
		from := location{url: &url.URL{Scheme: "http", Host: "a.test", Path: "/"}}
		if to, failure := c.follow(new(trail), from, &response{location: "http://" + host + "/"}); to.host != want || (failure == nil) != (want != "") {
			t.Errorf("%q leads to %q, %v", host, to.host, failure)
		}
	}
}
