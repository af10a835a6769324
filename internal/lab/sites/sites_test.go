package sites

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns the internet with 12 sites of one class, which are due now.
func start(t testing.TB, class string) (*Internet, *population.Population) {
	s, err := scenario.Parse([]byte(`class = [{ share = 1, expect = "issued", ` + class + ` }]
		consortium = { operators = 4, period = "1s" }
		[load]
		sizes = [12]
		spread = [0, 0]
		names = { 1 = 1, 3 = 1 }
		methods = { http-01 = 1, dns-01 = 1, tls-alpn-01 = 1 }
		name_server_latency = { median = "5ms" }
		wildcards = 0.5
		shared_domains = 0.5`))
	check(t, err)
	p, _ := policytest.New(policy.Policy{Period: time.Second, Start: time.Now().Truncate(time.Second)}, 4)
	pop, err := population.New(s, p)
	check(t, err)
	n, err := Listen(Options{Operators: 4})
	check(t, err)
	t.Cleanup(n.Close)
	n.Populate(pop)
	return n, pop
}

// verdicts has a real validator check every site as an operator. It returns
// the last verdict on each, or the first if hasty.
func verdicts(t *testing.T, n *Internet, pop *population.Population, operator int, hasty bool) []request.Verdict {
	config := n.Validation(operator)
	if hasty {
		config.Timeout.Duration = 500 * time.Millisecond
	}
	v, err := validate.New(pop.Policy(), config, nil, t.TempDir(), slog.New(slog.DiscardHandler))
	check(t, err)
	var running, waiting sync.WaitGroup
	running.Go(func() { _ = v.Run(t.Context()) })
	t.Cleanup(running.Wait)
	list, keys := make([]request.Verdict, pop.Count(0)), pop.SubjectKeys()
	for i := range list {
		site := pop.Site(population.NewSerial(0, i))
		r := pop.Request(&site)
		r.Key = keys.SPKI(&site)
		var once sync.Once
		waiting.Add(1)
		v.Submit(validate.Job{ID: r.ID(pop.Policy()), Request: r, Need: func() validate.Need { return validate.Urgent }, Done: func(verdict request.Verdict) {
			if hasty || verdict.Yes() || verdict.Final {
				once.Do(func() { list[i] = verdict; waiting.Done() })
			}
		}})
	}
	waiting.Wait()
	return list
}

// Each behavior is shown to operator 1 alone. The sites' log must agree with
// what real validators conclude.
func TestBehaviors(t *testing.T) {
	passes := map[scenario.Behavior]bool{
		scenario.Honest: true, scenario.Redirect: true, scenario.RedirectHTTPS: true, scenario.CNAME: true,
		scenario.CAAAllow: true, scenario.Truncate: true, scenario.Throttle: true, scenario.ShortLived: true,
	}
	for _, behavior := range scenario.Behaviors() {
		if behavior == scenario.Flaky { // It has no fixed outcome.
			continue
		}
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			class := fmt.Sprintf("behavior = %q, to = [1], one_name = true, hops = 2", behavior)
			if behavior == scenario.Late || behavior == scenario.ShortLived {
				class += `, after = "1h"`
			}
			n, pop := start(t, class)
			silent := behavior == scenario.Silence || behavior == scenario.Firewall || behavior == scenario.DNSSilence
			misled, other := verdicts(t, n, pop, 1, silent), verdicts(t, n, pop, 2, false)
			want := policy.Set(0).With(2)
			if passes[behavior] {
				want = want.With(1)
			}
			for i := range misled {
				shown, err := Remote{n.URL()}.Shown(t.Context(), []population.Serial{population.NewSerial(0, i)})
				check(t, err)
				if misled[i].Yes() != passes[behavior] || !other[i].Yes() || shown[0].With(Passed) != want {
					t.Errorf("site %d: operator 1 says %+v and operator 2 says %+v; the log has %v, want %v", i, misled[i], other[i], shown[0], want)
				}
				blamed := shown[0].With(Grounds(misled[i].Problem.String()))
				if !passes[behavior] && blamed != policy.Set(0).With(1) || shown[0][1] != Passed {
					t.Errorf("site %d: operator 1 says %+v, and the marks are %08b", i, misled[i], shown[0])
				}
			}
		})
	}
}

func ask(t *testing.T, n *Internet, operator int, name string, qtype uint16) *dns.Msg {
	t.Helper()
	reply, err := dns.Exchange(new(dns.Msg).SetQuestion(name+".", qtype), n.Validation(operator).Resolver)
	check(t, err)
	return reply
}

func TestUsersRecords(t *testing.T) {
	n, _ := start(t, `name = "any"`)
	remote := Remote{n.URL()}
	check(t, remote.AddRecord("_acme-challenge.Shop.test CNAME acme.test"))
	check(t, remote.AddRecord("acme.test TXT one"))
	check(t, remote.AddRecord("acme.test TXT two"))
	check(t, remote.RemoveRecord("acme.test TXT one"))
	if answer := ask(t, n, 1, "_acme-challenge.shop.test", dns.TypeTXT).Answer; len(answer) != 2 || !strings.HasSuffix(answer[1].String(), `"two"`) {
		t.Errorf("the answer is %v, want an alias and one value", answer)
	}
	check(t, remote.AddRecord("loop.test CNAME loop.test"))
	check(t, remote.AddRecord("www.example.org A 127.0.0.1"))
	check(t, remote.BreakResolver(2, true))
	for _, c := range []struct {
		operator int
		name     string
		rcode    int
	}{
		{1, "test", dns.RcodeSuccess}, {1, "nobody.test", dns.RcodeNameError}, {1, "example.com", dns.RcodeRefused},
		{1, "www.example.org", dns.RcodeSuccess}, {1, "org", dns.RcodeSuccess}, {1, "other.org", dns.RcodeNameError},
		{1, "loop.test", dns.RcodeServerFailure}, {2, "acme.test", dns.RcodeServerFailure},
	} {
		if got := ask(t, n, c.operator, c.name, dns.TypeA).Rcode; got != c.rcode {
			t.Errorf("%s at operator %d: got %s, want %s", c.name, c.operator, dns.RcodeToString[got], dns.RcodeToString[c.rcode])
		}
	}
}

func TestBadCommandsAreRefused(t *testing.T) {
	n, _ := start(t, `name = "any"`)
	remote := Remote{n.URL()}
	_, unknownSite := remote.Shown(t.Context(), []population.Serial{population.NewSerial(1, 0)})
	for want, err := range map[string]error{
		"is not a DNS name":      remote.Point(Host{Name: "a..test", HTTP: "127.0.0.1:80"}),
		"is not a record":        remote.AddRecord("a.test NOSUCH x"),
		"$INCLUDE":               remote.AddRecord("$INCLUDE zone"),
		"one line":               remote.AddRecord("a.test TXT x\nb.test TXT y"),
		"not a loopback address": remote.Point(Host{Name: "a.test", HTTP: "192.0.2.1:80"}),
		"no operator 5":          remote.BreakResolver(5, true),
		"no site":                unknownSite,
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPointedNameReachesTheUsersServer(t *testing.T) {
	n, _ := start(t, `name = "any"`)
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.Host) })
	plain, secure := httptest.NewServer(echo), httptest.NewTLSServer(echo)
	defer plain.Close()
	defer secure.Close()
	check(t, n.Point(Host{Name: "shop.test", HTTP: plain.Listener.Addr().String(), TLS: secure.Listener.Addr().String(), LieTo: policy.Set(0).With(2)}))

	for operator, reaches := range map[int]bool{1: true, 2: false} {
		address := ask(t, n, operator, "www.shop.test", dns.TypeA).Answer[0].(*dns.A).A.String()
		for scheme, port := range map[string]int{"http": n.Validation(operator).HTTPPort, "https": n.Validation(operator).HTTPSPort} {
			req, err := http.NewRequest(http.MethodGet, scheme+"://"+net.JoinHostPort(address, strconv.Itoa(port)), nil)
			check(t, err)
			req.Host = "www.shop.test"
			transport := http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{ServerName: req.Host, InsecureSkipVerify: true}}
			var body []byte
			if resp, err := transport.RoundTrip(req); err == nil {
				body, _ = io.ReadAll(resp.Body)
				resp.Body.Close()
			}
			if (string(body) == req.Host) != reaches {
				t.Errorf("operator %d got %q by %s", operator, body, scheme)
			}
		}
	}
}

func FuzzResolver(f *testing.F) {
	n, pop := start(f, `behavior = "cname"`)
	site := pop.Site(0)
	for _, name := range []string{site.Base(), "_acme-challenge." + site.Base(), "a-0-0.test"} {
		packet, err := new(dns.Msg).SetQuestion(name+".", dns.TypeTXT).Pack()
		check(f, err)
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		if reply, _ := answerer(n.vantages[0].resolve).packet(loopback(), packet); reply != nil {
			check(t, new(dns.Msg).Unpack(reply))
		}
	})
}

// BenchmarkResolver keeps 2,000 queries to a name server 5 ms away in flight,
// from four sockets as an operator does.
func BenchmarkResolver(b *testing.B) {
	const sockets, inFlight = 4, 500
	n, pop := start(b, `name = "any"`)
	site := pop.Site(0)
	query, err := new(dns.Msg).SetQuestion(site.Base()+".", dns.TypeA).Pack()
	check(b, err)
	var askers sync.WaitGroup
	b.ResetTimer()
	for range sockets {
		conn, err := net.Dial("udp", n.Validation(1).Resolver)
		check(b, err)
		defer conn.Close()
		check(b, conn.(*net.UDPConn).SetReadBuffer(udpBuffer))
		askers.Go(func() {
			reply, count := make([]byte, maxQuerySize), b.N/sockets
			for i := 0; i < count+inFlight; i++ {
				if i < count {
					_, _ = conn.Write(query) // a loss shows when its reply is read
				}
				if i < inFlight {
					continue
				}
				_ = conn.SetReadDeadline(time.Now().Add(5 * time.Second))
				if _, err := conn.Read(reply); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	askers.Wait()
}
