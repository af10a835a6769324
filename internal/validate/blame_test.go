package validate

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/request"
)

// These sites are good, and must not be blamed for how the operator looks at them.

func TestTheSecondLookOutwaitsEveryLinkOfAChain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.zone("_acme-challenge.a.test. 9 CNAME b.test.", "b.test. 1 TXT old", "c.test. 9 CNAME d.test.", `d.test. 1 CAA 0 issue ";"`)
	v, _ := w.start()
	for _, name := range []string{"a.test", "c.test"} {
		f := v.prober.do(t.Context(), &Step{Name: name, Method: request.DNS01, Timeout: patience}).Failure
		if f == nil || f.FreshAfter < 9*time.Second {
			t.Errorf("%s: %+v", name, f)
		}
	}
}

func TestCAAAndTXTEachHaveASecondLook(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.policy.Period = 4 * time.Second
	r := w.request(request.DNS01, "a.test")
	w.zone("_acme-challenge.a.test. TXT " + w.txtValue(r, "a.test"))
	v, _ := w.start()
	caa, _ := dns.NewRR(`a.test. 0 CAA 0 issue "other.example"`)
	txt, _ := dns.NewRR("_acme-challenge.a.test. 0 TXT old")
	w.change(func() {
		w.tamper = func(m *dns.Msg, _ bool) bool {
			for staleFor, old := range []dns.RR{caa, txt} {
				if q := m.Question[0]; q.Name == old.Header().Name && q.Qtype == old.Header().Rrtype && v.Stats().Attempts <= uint64(staleFor) {
					m.Rcode, m.Answer, m.Ns = dns.RcodeSuccess, []dns.RR{old}, nil
				}
			}
			return true
		}
	})
	w.expect(w.submit(v, r, urgent), outcome{})
}

func TestASlowALookupBesideAnAAAARecord(t *testing.T) {
	t.Parallel()
	for six, attempt := range map[string]int{"fe80::1": 0, "2001:db8::1": 1} {
		run(t, six, func(w *world) {
			w.zone("a.test. A "+siteAddress, "a.test. AAAA "+six)
			w.tamperWith("a.test.", dns.TypeA, func(*dns.Msg, bool) bool { time.Sleep(1500 * time.Millisecond); return true })
			v, _ := w.start()
			r := v.prober.do(w.Context(), &Step{Name: "a.test", Method: request.HTTP01, Timeout: patience, Attempt: attempt})
			if !strings.Contains(fmt.Sprint(r.Addresses), siteAddress) {
				w.Errorf("it found %v: %v", r.Addresses, r.Failure)
			}
		})
	}
}

func TestAddressesThatHangHideNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration = 6 * time.Second
	r := w.request(request.HTTP01, "a.test")
	w.serve("a.test", w.honest(r, "a.test"))
	for i := range 5 {
		address := fmt.Sprint("192.0.2.", i+1)
		if w.zone("a.test. A " + address); i < 4 {
			w.route(address, func(ctx context.Context, _ netip.AddrPort, _ time.Time) (net.Conn, error) {
				conn, _ := net.Pipe()
				context.AfterFunc(ctx, func() { conn.Close() })
				return conn, nil
			})
		}
	}
	w.check(r, outcome{})
}

func TestAWorkerThatCanOpenNoConnectionSaysSo(t *testing.T) {
	t.Parallel()
	for name, err := range map[string]error{"no files": syscall.EMFILE, "no route": fmt.Errorf("%w: %w", guard.ErrBlocked, syscall.ENETUNREACH)} {
		run(t, name, func(w *world) {
			w.site("a.test", reply(404, ""))
			v, _ := w.start()
			worker, err2 := newProber(v.Settings(w.policy), w.config, v.Rules, v.log, w.dial)
			w.must(err2)
			worker.worker = true
			ctx, stop := context.WithCancel(w.Context())
			var running sync.WaitGroup
			running.Go(func() { worker.Run(ctx) })
			defer running.Wait()
			defer stop()
			visit := func() *Result {
				return worker.do(ctx, &Step{Kind: Visit, Name: "a.test", Method: request.HTTP01, Timeout: patience, Addresses: []netip.Addr{netip.MustParseAddr(siteAddress)}})
			}
			w.route(siteAddress, failWith(err))
			for range stuckAfter {
				if r := visit(); !r.Ours || r.Failure.Cause != challenge.Local {
					w.Errorf("the site is blamed: %+v", r.Failure)
				}
			}
			if room := worker.Room(); !room.Failing || !room.Unsure {
				w.Errorf("its room is %+v", room)
			}
			w.route(siteAddress, nil)
			if visit(); worker.Room().Failing {
				w.Error("it is still failing")
			}
		})
	}
}

// oddSites have the right response, and are refused all the same.
var oddSites = map[string]struct {
	setUp   func(*world) *request.Request
	refusal outcome
}{
	"a byte order mark": {func(w *world) *request.Request { // RFC 8555 section 8.3 lets only white space at the end go
		r := w.request(request.HTTP01, "a.test")
		w.site("a.test", reply(http.StatusOK, "\ufeff"+w.response(r, "a.test")))
		return r
	}, outcome{problem: request.IncorrectResponse, detail: "byte order mark"}},
	"an empty CAA answer with no SOA": {func(w *world) *request.Request {
		w.tamperWith("a.test.", dns.TypeCAA, func(m *dns.Msg, _ bool) bool {
			m.RecursionAvailable, m.Ns = true, nil
			return true
		})
		return w.honestSites("a.test")
	}, outcome{problem: request.DNS, detail: "its name servers must send that", retried: true}},
	"a redirect to an RSA-PSS key": {func(w *world) *request.Request {
		// The algorithms of the key in DER, with their parameters.
		const plain, pss = "\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00", "\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0a\x30\x00"
		key, err := rsa.GenerateKey(rand.Reader, 2048)
		w.must(err)
		template := new(x509.Certificate)
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		w.must(err)
		chain := [][]byte{bytes.Replace(der, []byte(plain), []byte(pss), 1)}
		w.change(func() {
			w.tls["b.test"] = &tls.Config{Certificates: []tls.Certificate{{Certificate: chain, PrivateKey: key}}}
		})
		w.zone("b.test. A " + siteAddress)
		w.site("a.test", http.RedirectHandler("https://b.test/", http.StatusFound).ServeHTTP)
		r := w.request(request.HTTP01, "a.test")
		w.serve("b.test", reply(http.StatusOK, w.response(r, "a.test")))
		return r
	}, outcome{problem: request.TLS, detail: "RSA-PSS"}},
}

func TestARefusalNamesWhatToChange(t *testing.T) {
	t.Parallel()
	for name, site := range oddSites {
		run(t, name, func(w *world) { w.check(site.setUp(w), site.refusal) })
	}
}
