package sites

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// oneSite returns the internet with one http-01 site, which is due now.
func oneSite(t *testing.T, changes ...string) (*Internet, *population.Population, population.Site) {
	s, err := scenario.Parse([]byte(`consortium = { operators = 4, period = "1h" }
		load = { sizes = [1], hosts = { count = 1 }, name_servers = { count = 1 } }`), changes...)
	check(t, err)
	p, _ := policytest.New(policy.Policy{Period: time.Hour, Start: time.Now().Truncate(time.Second)}, 4)
	pop, err := population.New(s, p)
	check(t, err)
	n, err := Listen(Options{Operators: 4})
	check(t, err)
	t.Cleanup(n.Close)
	n.Populate(pop)
	return n, pop, pop.Site(0)
}

// connect returns a function that asks for a token, always on one connection.
func connect(t *testing.T, n *Internet, operator int, site population.Site) (get func(token string) int) {
	conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", n.Validation(operator).HTTPPort))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	in := bufio.NewReader(conn)
	return func(token string) int {
		fmt.Fprintf(conn, "GET %s%s HTTP/1.1\r\nHost: %s\r\n\r\n", challengePath, token, site.Base())
		resp, err := http.ReadResponse(in, nil)
		check(t, err)
		defer resp.Body.Close()
		_, err = io.Copy(io.Discard, resp.Body)
		check(t, err)
		return resp.StatusCode
	}
}

func marks(t *testing.T, n *Internet) Marks {
	shown, err := Remote{n.URL(), n.URL()}.Shown(t.Context(), []population.Serial{0})
	check(t, err)
	return shown[0]
}

func TestHostLimitsEachOperator(t *testing.T) {
	n, pop, site := oneSite(t, "load.host_limits = [{ host = 0, rate = 2 }]")
	token := request.Token(pop.Request(&site).OrderID(pop.Policy()), site.Base())
	get, throttled := connect(t, n, 1, site), 0
	for range 20 {
		if get(token) == http.StatusTooManyRequests {
			throttled++
		}
	}
	if status := connect(t, n, 2, site)(token); throttled == 0 || throttled > 18 || status != http.StatusOK {
		t.Errorf("operator 1 was throttled %d times in 20, and operator 2 got %d", throttled, status)
	}
	if visits, err := (Remote{n.URL(), n.URL()}).LimitedVisits(t.Context()); err != nil || visits[1] != 2*20 || visits[2] != 2*1 {
		t.Errorf("two such machines have had the visits %v (%v)", visits, err)
	}
	if m := marks(t, n); m[0] != Passed|BadStatus|AnyName || m[1] != Passed || m[2] != 0 {
		t.Errorf("the marks are %08b", m)
	}
}

func TestOwnersPutResponsesUpAndTakeThemDown(t *testing.T) {
	n, _, site := oneSite(t, "load.acme = 1")
	get := connect(t, n, 1, site)
	for _, step := range []struct {
		change Response
		want   int
	}{
		{Response{Version: 1, Tokens: []string{"other"}}, http.StatusNotFound},
		{Response{Version: 2, Tokens: []string{"token"}}, http.StatusOK},
		{Response{Version: 4}, http.StatusNotFound},
		{Response{Version: 3, Tokens: []string{"token"}}, http.StatusNotFound}, // overtaken on its way
	} {
		check(t, Remote{n.URL()}.Present(t.Context(), step.change))
		if got := get("token"); got != step.want {
			t.Errorf("after %+v the status is %d, want %d", step.change, got, step.want)
		}
	}
}

func TestOnlyANameServersBrownoutIsTheSitesFault(t *testing.T) {
	n, _, site := oneSite(t, `brownout = [
		{ for = "1h", loss = 1, operators = [1] },
		{ for = "1h", loss = 1, operators = [2], name_servers = [0] },
		{ at = "30m", for = "1m", loss = 1 },
	]`)
	for i, want := range []bool{false, false, true} {
		reply, _ := n.vantages[i].resolve(netip.Addr{}, new(dns.Msg).SetQuestion(site.Base()+".", dns.TypeA), true)
		if answered := reply != nil; answered != want {
			t.Errorf("operator %d: answered is %v", i+1, answered)
		}
	}
	if blamed := marks(t, n).With(BadDNS); blamed != policy.Set(0).With(2) {
		t.Errorf("operators %v may blame the site", blamed)
	}
}

func TestTheLogOutlivesTheProcess(t *testing.T) {
	n, pop, site := oneSite(t)
	path := t.TempDir() + "/log"
	check(t, n.PopulateDurably(pop, path))
	connect(t, n, 3, site)("another")
	check(t, n.PopulateDurably(pop, path))
	if m := marks(t, n); m[2]&BadStatus == 0 {
		t.Errorf("the marks are %08b", m)
	}
}

func TestTheRootRefersToTheSitesNameServer(t *testing.T) {
	n, _, site := oneSite(t)
	query := new(dns.Msg).SetQuestion(site.Base()+".", dns.TypeA)
	referral, _ := n.answerWithAuthority(Root(2), query, true)
	if len(referral.Answer) != 0 || len(referral.Extra) != 1 {
		t.Fatalf("the root says %v", referral)
	}
	server, _ := netip.AddrFromSlice(referral.Extra[0].(*dns.A).A)
	if reply, _ := n.answerWithAuthority(server, query, true); !reply.Authoritative || len(reply.Answer) != 1 || server != serverAddress(2, firstServer) {
		t.Errorf("%v says %v", server, reply)
	}
}

func TestWorkersOnTwoMachinesPassASiteBetweenThem(t *testing.T) {
	var machines Remote
	for position := range 2 {
		n, _, site := oneSite(t, "load.names = { 2 = 1 }")
		n.world.Load().log.pass(&site, 1, position)
		n.world.Load().log.pass(&site, 2, 0)
		machines = append(machines, n.URL())
	}
	shown, err := machines.Shown(t.Context(), []population.Serial{0})
	check(t, err)
	if passed := shown[0].With(Passed); passed != policy.Set(0).With(1) {
		t.Errorf("operators %v were shown both names", passed)
	}
}
