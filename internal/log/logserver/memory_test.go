package logserver_test

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestReadersThatTakeNothingStayWithinTheBudget(t *testing.T) {
	large := logtest.NewLarge(t, 1)
	const budget, readers = 36 << 20, 12
	for name, path := range map[string]string{"tile": api.Tile{Level: api.EntryLevel, Index: large.Latest().Batches[0].Start / bundle.Width, Width: bundle.Width}.Path(), "bundles": api.BundlesPath(0)} {
		t.Run(name, func(t *testing.T) {
			quiet := slog.New(slog.DiscardHandler)
			ln, err := serve.Server{
				Address: "127.0.0.1:0", Memory: budget, Monitor: serve.NewMonitor(quiet, prometheus.NewRegistry()),
				Proxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")},
			}.Listen()
			logtest.Must(t, err)
			go func() { _ = ln.Serve(t.Context(), logserver.New(large.Store, logserver.Limits{}, quiet)) }()
			ask := func(from string) *http.Response {
				conn, err := net.Dial("tcp", ln.Addr().String())
				logtest.Must(t, err)
				t.Cleanup(func() { conn.Close() })
				fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: %s\r\n\r\n", path, from)
				resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
				logtest.Must(t, err)
				return resp
			}
			before := logtest.LiveHeap()
			for range readers {
				ask("192.0.2.1") //nolint:bodyclose // that would read it
			}
			if held := logtest.LiveHeap() - before; held > budget*5/8 {
				t.Errorf("one source's readers hold %d KiB of a budget of %d", held>>10, budget>>10)
			}
			resp := ask("192.0.2.2")
			defer resp.Body.Close()
			if n, err := io.Copy(io.Discard, resp.Body); err != nil || n < 1<<20 || resp.StatusCode != http.StatusOK {
				t.Errorf("another source got status %d, %v", resp.StatusCode, err)
			}
		})
	}
}
