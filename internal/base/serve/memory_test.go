package serve

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/source"
)

// live returns the heap that can be reached, and the stacks.
func live() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // for the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
}

// othersWait reports whether every goroutine but the caller is blocked.
func othersWait() bool {
	stacks := make([]byte, 8<<20)
	return !bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(" [runnable"))
}

// tinyFields returns the header lines that take most memory for their size.
func tinyFields(size int) string {
	var b strings.Builder
	for i := int64(0); b.Len() < size-8; i++ {
		fmt.Fprintf(&b, "%x:\n", i)
	}
	return b.String()
}

func TestConnectionsHoldNoMoreThanTheyAreCharged(t *testing.T) {
	const begun, conns = "GET / HTTP/1.1\r\n", 100
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	for name, text := range map[string]string{
		"idle":                   get,
		"a short header, begun":  begun + tinyFields(4000),
		"a long header, begun":   begun + tinyFields(16_000),
		"a header behind a call": get + begun + tinyFields(4000),
		"a long one behind it":   get + begun + tinyFields(16_000),
		"a trailer":              "POST /held HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + tinyFields(3900) + "\r\n\r\n",
		"an unread answer":       strings.Replace(get, "/ ", "/large ", 1),
	} {
		for _, certificate := range []string{"", path} {
			t.Run(fmt.Sprint(name, "/TLS=", certificate != ""), func(t *testing.T) {
				f := start(t, Server{Memory: 160 << 20, Certificate: certificate, Key: certificate}, func(w http.ResponseWriter, r *http.Request) {
					switch r.URL.Path {
					case "/large":
						_, _ = w.Write(make([]byte, 1<<20))
					case "/held":
						_, _ = io.Copy(io.Discard, r.Body)
						<-r.Context().Done()
					}
				})
				defer func() { f.stop(); <-f.ended }()
				before := live()
				for range conns {
					raw := f.send(t, "")
					defer raw.Close()
					c := raw
					if certificate != "" {
						c = tls.Client(raw, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
					}
					_, err := io.WriteString(c, text)
					must(t, err)
					if strings.Contains(text, "/large") {
						_, _ = c.Read(make([]byte, 1)) // An answer is charged once it is being written, unless it is refused.
					}
				}
				for last := int64(-1); f.used() != last || !othersWait(); time.Sleep(50 * time.Millisecond) {
					last = f.used()
				}
				if held, charged := live()-before, f.used(); held > charged {
					t.Errorf("a connection holds %d KiB, and is charged %d", held/conns>>10, charged/conns>>10)
				}
			})
		}
	}
}

func TestPlainCallToTLSIsToldSo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	if got := answer(start(t, Server{Certificate: path, Key: path}, nil).send(t, get)); !strings.Contains(got, "HTTPS") {
		t.Errorf("got %q", got)
	}
}

// TLS gathers a handshake message of up to 64 KiB, at any time, before it looks at it.
func TestTLSCannotBeMadeToGatherMuch(t *testing.T) {
	ours, theirs := net.Pipe()
	c := newBudget(1<<30, true).admit(ours)
	go func() { _, _ = theirs.Write(make([]byte, 64<<10)); theirs.Close() }()
	if n, _ := io.Copy(io.Discard, c); n > maxSealed+16<<10 {
		t.Errorf("it read %d bytes", n)
	}
}

func TestTwoSourcesCannotKeepAllLargeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that no grace runs out
		const size, large = 96 << 20, 6 << 20
		b := newBudget(size, false)
		ask := func(from string) bool {
			c := &conn{budget: b, source: source.Of(from + ":1")}
			_, ok := b.take(c, large, forAnswers)
			b.setWaiting(c, forSpace, ok)
			return ok
		}
		for ask("192.0.2.1") {
		}
		if b.used > size/2 {
			t.Errorf("one source has %d MiB", b.used>>20)
		}
		for ask("192.0.2.2") {
		}
		if !ask("192.0.2.3") {
			t.Error("a third source gets nothing")
		}
	})
}
