package serve

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// pipes is a listener on fake time.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if c, ok := <-p; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (pipes) Close() error   { return nil }
func (pipes) Addr() net.Addr { return nil }

func TestHowLongAClientMayBeSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, dialed := newBudget(4<<20, false), make(pipes)
		s := Server{Monitor: NewMonitor(slog.New(slog.DiscardHandler), prometheus.NewRegistry())}
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			ended <- (&Listener{Listener: &listener{Listener: dialed, budget: b}, server: s, budget: b}).Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, err := io.ReadAll(r.Body)
				if time.Sleep(2 * TransferTimeout); err == nil && r.Context().Err() == nil {
					_, _ = io.WriteString(w, "whole")
				}
			}))
		}()
		for name, c := range map[string]struct {
			before, within time.Duration
			served         bool
		}{
			"in a proxy's pool": {before: 90 * time.Second, served: true},
			"for good":          {before: idleTime + time.Second},
			"with a slow body":  {within: TransferTimeout - time.Second, served: true},
			"with a stuck body": {within: TransferTimeout + time.Second},
		} {
			client, server := net.Pipe()
			dialed <- server
			time.Sleep(c.before)
			_, _ = io.WriteString(client, post(2, 1, ""))
			time.Sleep(c.within)
			go func() { _, _ = io.WriteString(client, "x") }()
			if got := answer(client); (got == "whole") != c.served {
				t.Errorf("%s: got %q", name, got)
			}
			_ = client.Close()
		}
		client, server := net.Pipe()
		dialed <- server
		_, _ = io.WriteString(client, "OPTIONS * HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n")
		go func() { _, _ = io.Copy(io.Discard, client) }()
		if time.Sleep(2 * (idleTime + TransferTimeout)); b.connections() > 0 {
			t.Error("a body that no handler reads may take for ever")
		}
		_ = client.Close()
		stop()
		synctest.Wait()
		close(dialed)
		must(t, <-ended)
	})
}
