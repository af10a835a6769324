package validate

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// refusal returns a job's first verdict as an error, unless it is a yes.
func (w *world) refusal(r *request.Request) error {
	v, _ := w.start()
	if verdict := w.next(w.submit(v, r, urgent)); !verdict.Yes() {
		return errors.New(verdict.Detail)
	}
	return nil
}

func TestKnownBugGoodSitesAreRefused(t *testing.T) {
	t.Parallel()
	run(t, "the operator's firewall drops port 80 from its start", func(w *world) {
		w.config.Timeout.Duration = 500 * time.Millisecond
		w.route(siteAddress, dropPackets)
		knownbug.Shows(w, w.refusal(w.honestSites("a.test")))
	})
	run(t, "the operator's router loses its route soon after its start", func(w *world) {
		v, _ := w.start()
		for i := range probedHosts {
			name, address := fmt.Sprintf("live%d.test", i), fmt.Sprint("192.0.2.", i+2)
			r := w.request(request.HTTP01, name)
			w.zone(name + ". A " + address)
			w.serve(name, w.honest(r, name))
			w.expect(w.submit(v, r, urgent), outcome{})
			w.route(address, failWith(syscall.ENETUNREACH))
		}
		w.route(siteAddress, failWith(syscall.ENETUNREACH))
		var failure error
		if verdict := w.next(w.submit(v, w.honestSites("a.test"), urgent)); !verdict.Yes() {
			failure = errors.New(verdict.Detail)
		}
		knownbug.Shows(w, failure)
	})
	run(t, "a byte order mark", func(w *world) {
		r := w.request(request.HTTP01, "a.test")
		w.site("a.test", reply(http.StatusOK, "\ufeff"+w.response(r, "a.test")))
		knownbug.Shows(w, w.refusal(r))
	})
	run(t, "an empty CAA answer with no SOA", func(w *world) {
		w.tamperWith("a.test.", dns.TypeCAA, func(m *dns.Msg, _ bool) bool {
			m.RecursionAvailable, m.Ns = true, nil
			return true
		})
		knownbug.Shows(w, w.refusal(w.honestSites("a.test")))
	})
}

func TestKnownBugARedirectToAnRSAPSSKeyIsRefused(t *testing.T) {
	t.Parallel()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	// The algorithms of the key in DER, with their parameters.
	const plain, pss = "\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00", "\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0a\x30\x00"
	refusal := func(algorithm string) error {
		w, template := newWorld(t), new(x509.Certificate)
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		w.must(err)
		chain := [][]byte{bytes.Replace(der, []byte(plain), []byte(algorithm), 1)}
		w.change(func() {
			w.tls["b.test"] = &tls.Config{Certificates: []tls.Certificate{{Certificate: chain, PrivateKey: key}}}
		})
		r := w.request(request.HTTP01, "a.test")
		w.site("a.test", http.RedirectHandler("https://b.test/", http.StatusFound).ServeHTTP)
		w.site("b.test", reply(http.StatusOK, w.response(r, "a.test")))
		return w.refusal(r)
	}
	if err := refusal(plain); err != nil {
		t.Fatalf("with a plain RSA key: %v", err)
	}
	knownbug.Shows(t, refusal(pss))
}

// firstNamesPass is a host at which the first name of each request answers, and no other under silent.test.
type firstNamesPass struct{ oneHost }

func (h firstNamesPass) Take(s *Step, caller Caller) {
	if strings.HasPrefix(s.Name, "n0.") {
		s = &Step{Kind: s.Kind}
	}
	h.oneHost.Take(s, caller)
}

func TestKnownBugOneOwnerFillsASharedHost(t *testing.T) {
	neighbourWaits := func(host Checker) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			p, _ := policytest.New(policy.Policy{Start: time.Now()}, 7)
			w := &world{TB: t, policy: p}
			v, err := New(p, Config{MaxConnections: 100}, nil, t.TempDir(), slog.New(slog.DiscardHandler))
			w.must(err)
			v.Hire(host)
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { _ = v.Run(ctx) })
			defer running.Wait()
			defer cancel()
			owner := w.newKey()
			for i := range 60 {
				names := make([]string, request.MaxNames)
				for n := range names {
					names[n] = fmt.Sprintf("n%d.r%d.silent.test", n, i)
				}
				r := w.request(request.HTTP01, names...)
				r.Account = owner
				w.submit(v, r, urgent)
			}
			time.Sleep(2 * time.Second)
			began := time.Now()
			<-w.submit(v, w.request(request.HTTP01, "a.test"), urgent)
			took = time.Since(began)
		})
		return took
	}
	if took := neighbourWaits(oneHost{}); took > 10*time.Second {
		t.Fatalf("beside names that are all silent, a neighbour waits %v", took)
	}
	var failure error
	if took := neighbourWaits(firstNamesPass{}); took > time.Minute {
		failure = fmt.Errorf("a neighbour waits %v behind one owner's 60 requests", took)
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugAStrangerSharesAHostsPace(t *testing.T) {
	v, _ := newWorld(t).start()
	victim, stranger := netip.MustParseAddr(siteAddress), netip.MustParseAddr("2001:db8::1")
	var failure error
	if v.hostKey([]netip.Addr{stranger, victim}) == v.hostKey([]netip.Addr{victim}) {
		failure = errors.New("a visit that goes to a stranger's IPv6 address is charged to the IPv4 address that it lists too")
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugMoreAddressesLiftTheBoundsOnSockets(t *testing.T) {
	t.Parallel()
	const sockets = 16
	w := newWorld(t)
	w.config.MaxConnections = sockets
	var open atomic.Int32
	for _, shared := range []string{"192.0.2.200", "192.0.2.201"} {
		w.route(shared, func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
			open.Add(1)
			defer open.Add(-1)
			return dropPackets(ctx, to, by)
		})
	}
	v, _ := w.start()
	for i := range sockets {
		name, own := fmt.Sprintf("s%d.test", i), fmt.Sprint("192.0.2.", i+1)
		w.zone(name+". A "+own, name+". A 192.0.2.200", name+". A 192.0.2.201")
		w.route(own, dropPackets)
		w.submit(v, w.request(request.HTTP01, name), urgent)
	}
	var failure error
	for began := time.Now(); failure == nil && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		if n := open.Load(); n > sockets {
			failure = fmt.Errorf("two addresses have %d connections, where all may have %d, and each half of that", n, sockets)
		}
	}
	knownbug.Shows(t, failure)
}
