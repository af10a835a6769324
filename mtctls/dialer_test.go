package mtctls_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/mtctls/dial"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
)

// A web has a Lantern CA with one mirror, an ordinary CA, and a clock.
type web struct {
	testing.TB
	ca       *policytest.CA
	ordinary *sitetest.CA
	mirrors  *mirrors
	lantern  tls.Certificate
	updater  *mtctls.Updater
	ahead    atomic.Int64 // of the real time
}

func newWeb(t testing.TB) *web {
	w := &web{TB: t, ca: policytest.NewCA(policy.Policy{Start: time.Now().Add(-time.Hour).Truncate(time.Second)}), ordinary: sitetest.NewCA(t)}
	w.lantern, w.mirrors = issue(t, w.ca, site), &mirrors{policy: w.ca.Policy}
	w.mirrors.serve("mirror", w.ca.View()...)
	var err error
	w.updater, err = mtctls.NewUpdater(w.ca.Policy, mtctls.Options{
		Sources: []string{"http://mirror"}, HTTP: &http.Client{Transport: w.mirrors}, MaxAge: 2 * time.Hour, Now: w.now,
	})
	check(t, err)
	return w
}

func (w *web) now() time.Time { return time.Now().Add(time.Duration(w.ahead.Load())) }

// serve returns a dialer whose every connection goes to a new server.
func (w *web) serve(server, client *tls.Config, handler http.Handler) *dial.Dialer {
	s := httptest.NewUnstartedServer(handler)
	s.Listener, s.TLS, s.EnableHTTP2 = mtctls.Listener(w.ca.Policy, s.Listener), server, server.NextProtos == nil
	s.Config.ErrorLog = log.New(io.Discard, "", 0)
	s.StartTLS()
	w.Cleanup(s.Close)
	client.RootCAs, client.Time = w.ordinary.Roots, w.now
	d := dial.New(w.updater, client)
	d.Connect = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", s.Listener.Addr().String())
	}
	w.Cleanup(d.CloseIdleConnections)
	return d
}

func presenting(c tls.Certificate) *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{c}}
}

// echo also tells the protocol, and the length of the client's chain.
var echo = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %s %d", r.Proto, body, len(r.TLS.PeerCertificates))
})

// post sends a body that can be read once, and not after it is closed.
func post(d http.RoundTripper, host string) (string, *tls.ConnectionState, error) {
	body, fill := io.Pipe()
	filled := make(chan error)
	go func() {
		_, _ = io.WriteString(fill, "hello") // It ends once the body is read or closed.
		filled <- fill.Close()
	}()
	resp, err := (&http.Client{Transport: d}).Post("https://"+host, "text/plain", body)
	if <-filled; err != nil {
		return "", nil, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	return string(answer), resp.TLS, err
}

func TestOneDialerTrustsRootsAndLantern(t *testing.T) {
	w := newWeb(t)
	for name, certificate := range map[string]tls.Certificate{"Lantern": w.lantern, "ordinary": w.ordinary.Issue(t, site)} {
		for want, protocols := range map[string][]string{"HTTP/2.0 hello 2": nil, "HTTP/1.1 hello 2": {"http/1.1"}} {
			for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
				server, client := presenting(certificate), presenting(w.ordinary.Issue(t, "client.test"))
				server.NextProtos, server.MaxVersion, server.ClientAuth = protocols, version, tls.RequireAnyClientCert
				d := w.serve(server, client, echo)
				for range 2 {
					if got, state, err := post(d, site); got != want || state == nil || state.Version != version {
						t.Errorf("%s: got %q, %v, %v; want %q", name, got, state, err, want)
					}
				}
			}
		}
	}
}

func TestADialerRefusesWhatNeitherTrusts(t *testing.T) {
	w := newWeb(t)
	forged := issue(t, policytest.NewCA(policy.Policy{Start: w.ca.Policy.Start}), site)
	for name, c := range map[string]struct {
		certificate tls.Certificate
		host, want  string
	}{
		"another root":       {sitetest.NewCA(t).Issue(t, site), site, "unknown authority"},
		"another name":       {w.ordinary.Issue(t, "other.test"), site, "not " + site},
		"an address":         {w.ordinary.Issue(t, site), "192.0.2.1", "IP SANs"},
		"Lantern's, forged":  {forged, site, verify.ErrInvalid.Error()},
		"Lantern's, another": {w.lantern, "other.test", verify.ErrWrongName.Error()},
	} {
		d := w.serve(presenting(c.certificate), &tls.Config{InsecureSkipVerify: true}, echo)
		if _, _, err := post(d, c.host); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
	errPinned := errors.New("pinned")
	for _, client := range []*tls.Config{
		{VerifyConnection: func(s tls.ConnectionState) error { return fmt.Errorf("%w: %d", errPinned, len(s.VerifiedChains)) }},
		{VerifyPeerCertificate: func(_ [][]byte, chains [][]*x509.Certificate) error {
			return fmt.Errorf("%w: %d", errPinned, len(chains))
		}},
	} {
		if _, _, err := post(w.serve(presenting(w.ordinary.Issue(t, site)), client, echo), site); !strings.HasSuffix(fmt.Sprint(err), "pinned: 1") {
			t.Errorf("with a callback: %v", err)
		}
	}
}

func TestMaxAgeBoundsHowLongARevocationIsMissed(t *testing.T) {
	w, both := newWeb(t), &mtctls.Selector{}
	check(t, errors.Join(both.Add(w.lantern), both.Add(w.ordinary.Issue(t, site)), w.updater.Refresh(t.Context())))
	visit := func(server *tls.Config) (issuer string, err error) {
		_, state, err := post(w.serve(server, new(tls.Config), echo), site)
		if err != nil {
			return "", err
		}
		return state.PeerCertificates[0].Issuer.CommonName, nil
	}
	w.ahead.Store(int64(2*time.Hour + 59*time.Minute))
	if issuer, err := visit(&tls.Config{GetCertificate: both.GetCertificate}); err != nil || issuer == "Intermediate" {
		t.Errorf("within the limit: %q, %v", issuer, err)
	}
	w.ahead.Add(int64(2 * time.Minute))
	if _, err := visit(presenting(w.lantern)); !errors.Is(err, verify.ErrWindowTooOld) {
		t.Errorf("past the limit: %v", err)
	}
	if issuer, err := visit(&tls.Config{GetCertificate: both.GetCertificate}); err != nil || issuer != "Intermediate" {
		t.Errorf("past the limit, at a site with both: %q, %v", issuer, err)
	}
	presented, err := mtc.ParseCertificate(w.lantern.Certificate[0])
	check(t, err)
	w.ca.Revoke(revocation.New([]revocation.Range{revocation.One(presented.Index)}, nil))
	w.mirrors.serve("mirror", w.ca.View()...)
	if _, err := visit(presenting(w.lantern)); !errors.Is(err, verify.ErrRevoked) {
		t.Errorf("once the mirror has the next batch: %v", err)
	}
}

func TestADialerCarriesGRPC(t *testing.T) {
	type text = wrapperspb.StringValue
	const path = "/echo.Echo/Echo"
	w := newWeb(t)
	d := w.serve(presenting(w.lantern), new(tls.Config), connect.NewBidiStreamHandler(path, func(_ context.Context, s *connect.BidiStream[text, text]) error {
		for m, err := s.Receive(); err == nil; m, err = s.Receive() {
			_ = s.Send(m)
		}
		return nil
	}))
	stream := connect.NewClient[text, text](&http.Client{Transport: d}, "https://"+site+path, connect.WithGRPC()).CallBidiStream(t.Context())
	for _, word := range []string{"one", "two"} {
		check(t, stream.Send(wrapperspb.String(word)))
		if m, err := stream.Receive(); err != nil || m.GetValue() != word {
			t.Fatalf("got %v, %v; want %q", m, err, word)
		}
	}
	check(t, errors.Join(stream.CloseRequest(), stream.CloseResponse()))
}

func BenchmarkDialer(b *testing.B) {
	w := newWeb(b)
	ordinary := w.serve(presenting(w.ordinary.Issue(b, site)), new(tls.Config), echo)
	for name, transport := range map[string]http.RoundTripper{
		"lantern": w.serve(presenting(w.lantern), new(tls.Config), echo), "ordinary": ordinary,
		"net/http": &http.Transport{DialContext: ordinary.Connect, TLSClientConfig: &tls.Config{RootCAs: w.ordinary.Roots}, ForceAttemptHTTP2: true},
	} {
		for _, kept := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/kept=%v", name, kept), func(b *testing.B) {
				for b.Loop() {
					_, _, err := post(transport, site)
					if check(b, err); !kept {
						(&http.Client{Transport: transport}).CloseIdleConnections()
					}
				}
			})
		}
	}
}

func TestADialerRefusesAGoodCertificateThatIsMisused(t *testing.T) {
	w := newWeb(t)
	check(t, w.updater.Refresh(t.Context()))
	ordinary, stranger := w.ordinary.Issue(t, site), sitetest.NewCA(t).Issue(t, site)
	chain := func(of tls.Certificate, ders ...[]byte) tls.Certificate {
		return tls.Certificate{Certificate: ders, PrivateKey: of.PrivateKey}
	}
	for name, c := range map[string]struct {
		certificate tls.Certificate
		host        string
	}{
		"Lantern's, without its key":       {chain(stranger, w.lantern.Certificate...), site},
		"an ordinary one, without it":      {chain(stranger, ordinary.Certificate...), site},
		"Lantern's, behind a stranger's":   {chain(stranger, stranger.Certificate[0], w.lantern.Certificate[0]), site},
		"Lantern's, for an address":        {w.lantern, "192.0.2.1"},
		"Lantern's, for an IPv6 address":   {w.lantern, "2001:db8::1"},
		"Lantern's, for no name":           {w.lantern, ""},
		"Lantern's, for the root":          {w.lantern, "."},
		"an ordinary one, for no name":     {ordinary, ""},
		"an ordinary one, for the root":    {ordinary, "."},
		"Lantern's, for a name beneath it": {w.lantern, "www." + site},
	} {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			server := presenting(c.certificate)
			server.MaxVersion = version
			conn, err := w.serve(server, new(tls.Config), echo).DialContext(t.Context(), "tcp", net.JoinHostPort(c.host, "443"))
			if err == nil {
				t.Errorf("it accepts %s, in %s", name, tls.VersionName(version))
				check(t, conn.Close())
			}
		}
	}
}
