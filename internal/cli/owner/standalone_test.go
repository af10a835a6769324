package owner

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/policy"
)

func TestSpellingsOfAnAddressShareItsServer(t *testing.T) {
	var ports process.Ports
	defer ports.Close()
	address := must(ports.Reserve())
	host, port, _ := net.SplitHostPort(address)
	s := must(newSession(t.Context(), Options{Policy: policytest.NewCA(policy.Policy{}).Policy, Progress: io.Discard}))
	defer s.Close()
	for _, typed := range []string{address, host + ":0" + port, "[::ffff:" + host + "]:" + port} {
		solver, err := s.solver(Challenge{Standalone: typed})
		if err != nil {
			t.Fatal(err)
		}
		must(0, solver.Present(t.Context(), []client.Challenge{{Token: "t", KeyAuthorization: typed}}))
		answer, err := new(http.Transport).RoundTrip(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/.well-known/acme-challenge/t", nil)))
		must(0, err)
		if got := must(io.ReadAll(answer.Body)); answer.Body.Close() != nil || string(got) != typed {
			t.Errorf("%s: got %q", typed, got)
		}
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	_ = s.awaitClose(stopped, s.Policy.Close(0))
	if conn, err := net.Dial("tcp", address); err == nil {
		conn.Close()
		t.Error("the port is held during the wait for a close")
	}
	for _, wide := range []string{":80", "0.0.0.0:80", "[::]:80"} {
		all, one := must(net.ResolveTCPAddr("tcp", wide)), &net.TCPAddr{IP: net.IPv6loopback, Port: 80}
		if !includes(all, &net.TCPAddr{Port: 80}) || !includes(all, one) || includes(one, all) || includes(all, &net.TCPAddr{Port: 81}) {
			t.Errorf("%s must include just the addresses of its port", wide)
		}
	}
}

func TestARevocationFreesItsPortBeforeTheClose(t *testing.T) {
	s, v := new(session), client.Revocation{}
	defer s.Close()
	must(0, s.authorize(&v, Revocation{Challenge: Challenge{Standalone: "127.0.0.1:0"}}, nil))
	for range 2 {
		if must(0, v.Solver.Present(t.Context(), nil)); len(s.server.listeners) != 1 {
			t.Error("it does not listen")
		}
		if must(0, v.Solver.Remove(t.Context(), nil)); len(s.server.listeners) != 0 {
			t.Error("it listens with no response up")
		}
	}
}
