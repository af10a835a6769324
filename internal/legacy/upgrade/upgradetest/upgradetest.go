// Package upgradetest connects upgrades in memory, for tests.
package upgradetest

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"

	"github.com/lantern-trust/lantern/internal/legacy/upgrade"
	"github.com/lantern-trust/lantern/policy"
)

// Peers has the handler of each operator that is up.
type Peers [policy.MaxOperator + 1]peer

type peer struct{ atomic.Pointer[http.ServeMux] }

// NewPeers returns a network on which nobody is up.
func NewPeers() *Peers { return new(Peers) }

// Open opens an upgrade, in the place of any earlier one of that operator.
func (ps *Peers) Open(o upgrade.Options) (*upgrade.Upgrade, error) {
	o.Peer = func(operator int) *http.Client { return &http.Client{Transport: &ps[operator]} }
	o.Caller = func(*http.Request) int { return 0 }
	u, err := upgrade.Open(o)
	if err == nil {
		mux := http.NewServeMux()
		u.Register(mux)
		ps[o.Self].Store(mux)
	}
	return u, err
}

func (p *peer) RoundTrip(r *http.Request) (*http.Response, error) {
	mux, answer := p.Load(), httptest.NewRecorder()
	if mux == nil {
		return nil, syscall.ECONNREFUSED
	}
	mux.ServeHTTP(answer, r)
	return answer.Result(), nil
}
