package serving

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
)

// BenchmarkCall has the CPU of a worker, its core and a lean client, for a handler that does nothing.
func BenchmarkCall(b *testing.B) {
	for _, c := range []struct {
		name, path    string
		size, clients int
	}{
		{"acme", bothWays[0], 600, 200},
		{"acme chain", bothWays[0], 18 << 10, 200},
		{"stream", bothWays[1], 600, 200},
		{"stream 18 kB", bothWays[1], 18 << 10, 200},
		{"stream 8 MB", bothWays[1], 8 << 20, 1},
	} {
		b.Run(c.name, func(b *testing.B) {
			reply := serve.Reply{Fields: serve.Fields{}.Add("Content-Type", "application/json"), Body: make([]byte, c.size)}
			w := newRig(b, plenty, func(w http.ResponseWriter, _ *http.Request) { reply.Write(w) }).worker("a")
			call := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nUser-Agent: b\r\nAccept: */*\r\nContent-Length: 500\r\n\r\n%500s", c.path, "")
			var (
				clients sync.WaitGroup
				made    atomic.Int64
			)
			b.ReportAllocs()
			b.SetBytes(int64(c.size))
			b.ResetTimer()
			began := cpuTime()
			for n := range c.clients {
				clients.Go(func() {
					from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(n+1))}}
					conn := must(from.Dial("tcp", strings.TrimPrefix(w.url, "http://")))
					defer conn.Close()
					for in := bufio.NewReaderSize(conn, 64<<10); made.Add(1) <= int64(b.N); must(in.Discard(c.size)) {
						must(io.WriteString(conn, call))
						for len(must(in.ReadSlice('\n'))) > len("\r\n") {
						}
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
