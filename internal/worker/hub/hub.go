// Package hub is the listener at which an operator's core meets its workers. It admits
// those whose credentials are listed, each to the paths of its roles.
package hub

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

const (
	// rereadEvery is how soon a credential that is made or deleted takes effect.
	rereadEvery      = time.Second
	handshakeTimeout = 4 * time.Second
)

// Config is the [workers] table of an operator's configuration.
type Config struct {
	// Listen is the host:port that workers dial. Without it there are none, since they need machines
	// and credentials. Set it when one machine is short of CPU or files, or to keep clients and sites from
	// the signing key: four raise the native rate by over half (journal/decisions/measuring-the-line-and-workers.md).
	Listen string `toml:"listen,omitempty"`
	// Credentials is the folder that lists them. The default is "workers".
	Credentials string `toml:"credentials,omitempty"`
}

// A Hub is safe for concurrent use, once its handlers are set.
type Hub struct {
	config       Config
	log          *slog.Logger
	mux          http.ServeMux
	roster       atomic.Pointer[credential.Roster]
	complaints   rate.Sometimes
	forClients   map[string]int64 // the memory of each path that carries clients' calls
	forLinks     map[string]func(context.Context, *tls.Conn)
	pendingConns source.PendingConns
	// These have, by *tls.Conn, what lets go of a stranger's and of a worker's.
	guests, conns sync.Map
	// strays has, by name, when a worker last called a path that this release lacks.
	strays  sync.Map
	strayed rate.Sometimes // logs that

	connections, attending, ownCalls, clientCalls limit.Room[string] // by name

	mu    sync.Mutex
	links []*Link
}

// A Link is a worker at work in one of its roles.
type Link struct {
	credential.Member
	Role    credential.Role
	Address string
	// Trouble, if set, says what keeps it from its work, or nothing.
	Trouble func() string
}

// New reads the credentials. It fails only if what it cannot read would keep every worker out.
func New(c Config, log *slog.Logger) (*Hub, error) {
	h := &Hub{config: c, log: log, complaints: rate.Sometimes{Interval: time.Minute}, strayed: rate.Sometimes{Interval: time.Minute}, forClients: map[string]int64{}}
	h.forLinks = map[string]func(context.Context, *tls.Conn){}
	h.roster.Store(new(credential.Roster))
	h.mux.HandleFunc("/", h.noteStray)
	if err := h.reread(); err != nil && h.roster.Load().Core == nil {
		return nil, err
	}
	return h, nil
}

func (h *Hub) reread() error {
	roster, err := h.roster.Load().Reread(h.config.Credentials)
	h.roster.Store(roster)
	h.conns.Range(func(conn, _ any) bool {
		if _, listed := roster.Identify(new(conn.(*tls.Conn).ConnectionState())); !listed {
			cut(conn.(net.Conn))
		}
		return true
	})
	if err != nil {
		return fmt.Errorf("workers.credentials: %w", err)
	}
	return nil
}

type callerKey struct{}

// Handle serves a pattern to the workers that have a role.
func (h *Hub) Handle(pattern string, role credential.Role, handler http.Handler) {
	h.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if ctx, err := h.admit(r.Context(), r.TLS, r.RemoteAddr, role); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
		} else {
			handler.ServeHTTP(w, r.WithContext(ctx))
		}
	})
}

// HandleLinks serves the links at a path to the workers that have a role.
func (h *Hub) HandleLinks(path string, role credential.Role, serve link.Server) {
	h.forLinks[path] = func(ctx context.Context, conn *tls.Conn) {
		defer cut(conn)
		if !h.welcome(conn) {
			return
		}
		ctx, err := h.admit(ctx, new(conn.ConnectionState()), conn.RemoteAddr().String(), role)
		if err == nil {
			err = serve(ctx, conn)
		}
		if err != nil {
			link.Refuse(conn, err)
		}
	}
}

// admit returns the context of a call by a worker that has a role.
func (h *Hub) admit(ctx context.Context, state *tls.ConnectionState, address string, role credential.Role) (context.Context, error) {
	m, listed := h.roster.Load().Identify(state)
	if !listed || !m.May(role) {
		return nil, fmt.Errorf("this worker's credential does not let it %s", role)
	}
	return context.WithValue(ctx, callerKey{}, Link{Member: m, Role: role, Address: address}), nil
}

// HandleClients is Handle for a path at which serving workers pass on many calls at once.
// Those of one worker may take up memory, in bytes, beside what their handler spends.
func (h *Hub) HandleClients(path string, memory int64, handler http.Handler) {
	h.forClients[path] = memory
	h.Handle(path, credential.Serve, handler)
}

// Caller returns the worker that made a call. ctx is the call's.
func Caller(ctx context.Context) credential.Member { return ctx.Value(callerKey{}).(Link).Member }

// Attend shows the worker that made a call as at work, for as long as work takes. ctx is the call's.
// It refuses a worker that has too many links.
func (h *Hub) Attend(ctx context.Context, trouble func() string, work func() error) error {
	l := ctx.Value(callerKey{}).(Link)
	release := h.attending.Enter(l.Name+" "+string(l.Role), limit.WorkerLinks)
	if release == nil {
		return fmt.Errorf("%d workers are using the credential of %s; give each its own", limit.WorkerLinks.Most, l.Name)
	}
	defer release()
	l.Trouble = trouble
	h.strays.Delete(l.Name) // It may have been upgraded.
	h.change(func() { h.links = append(h.links, &l) })
	defer h.change(func() { h.links = slices.DeleteFunc(h.links, func(other *Link) bool { return other == &l }) })
	h.log.Info("a worker has come", "worker", l.Name, "to", l.Role, "address", l.Address)
	err := work()
	h.log.Warn("a worker has gone", "worker", l.Name, "to", l.Role, "reason", err)
	return err
}

func (h *Hub) change(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

// Workers returns those that are listed, and the links of those that are here.
func (h *Hub) Workers() (listed []credential.Member, links []*Link) {
	h.change(func() { links = slices.Clone(h.links) })
	return h.roster.Load().Members(), links
}

// Serve serves a listener until ctx ends.
func (h *Hub) Serve(ctx context.Context, ln net.Listener) error {
	server := &http.Server{
		Handler: http.HandlerFunc(h.serveCall), TLSConfig: h.tlsConfig(), HTTP2: link.Health(), Protocols: new(http.Protocols),
		BaseContext: func(net.Listener) context.Context { return ctx }, ConnContext: h.receive, ConnState: h.track,
		ErrorLog: slog.NewLogLogger(h.log.Handler(), slog.LevelDebug),
	}
	server.Protocols.SetHTTP2(true)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){}
	for path, serve := range h.forLinks {
		server.TLSConfig.NextProtos = append(server.TLSConfig.NextProtos, path)
		server.TLSNextProto[path] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) { serve(ctx, conn) }
	}
	go func() {
		for pace.For(ctx, rereadEvery) {
			if err := h.reread(); err != nil {
				h.complaints.Do(func() { h.log.Error("cannot read a worker's credential", "error", err) })
			}
		}
		_ = server.Close()
	}()
	if err := server.ServeTLS(strangers{ln}, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("workers.listen: %w", err)
	}
	return nil
}

func (h *Hub) tlsConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			if core := h.roster.Load().Core; core != nil {
				return core, nil
			}
			return nil, errors.New("no worker has a credential")
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, listed := h.roster.Load().Identify(&state); !listed {
				return errors.New("the worker's credential is not listed")
			}
			return nil
		},
	}
}
