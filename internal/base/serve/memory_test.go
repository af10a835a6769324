package serve

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

// live returns the heap that can be reached, and the stacks.
func live() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // for the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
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
				}
				for last := int64(0); f.used() != last; time.Sleep(50 * time.Millisecond) {
					last = f.used()
				}
				held, charged := live()-before, f.used()
				t.Logf("a connection holds %d KiB, and is charged %d", held/conns>>10, charged/conns>>10)
				if held > charged {
					t.Fail()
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
