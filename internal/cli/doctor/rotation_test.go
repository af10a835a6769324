package doctor

import (
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/policy"
)

type deaf struct{}

func (deaf) Receive(int, []byte) {}
func (deaf) Disconnected(int)    {}

func TestAPeerMayShowItsNextKeyInAHandover(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	ca := policytest.NewCA(policy.Policy{Operators: []policy.Operator{
		{PeerAddress: "127.0.0.1:1"}, {PeerAddress: ln.Addr().String()}, {PeerAddress: "127.0.0.3:1"}, {PeerAddress: "127.0.0.4:1"},
		{PeerAddress: "127.0.0.5:1"}, {PeerAddress: "127.0.0.6:1"}, {PeerAddress: "127.0.0.7:1"},
	}})
	ca.Amend([]policytest.Change{policytest.Rotate(2)})
	rotating, err := peer.New(ca.Policy, 2, policytest.Keys(2, 1).Peer, nil, slog.New(slog.DiscardHandler))
	must(t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = rotating.Run(t.Context(), ln, deaf{}, http.NotFoundHandler()) })
	t.Cleanup(running.Wait)
	e := exam{config: new(config.Config), Identity: &config.Identity{Policy: ca.Policy, Keys: policytest.Keys(1, 0), Number: 1}, inForce: ca.Policy.Previous()}
	e.peers(t.Context())
	expectFinding(t, e.findings[:1], OK, "round trip")
}
