//go:build drill

package upgrade

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// Operator 7 gives each half of the others the keys of the other half's key changes, in a
// second encoding. Under the release, each half then takes the other for forgers, for ever.
func TestAnUpgradeMendsAccountsThatAreStuck(t *testing.T) {
	b := buildFrom(t, pledgingCommit)
	halves := [2]wire.Writer{{2}, {2}} // packets about accounts
	for i := range 2 * 66 {
		changed, odd := ordertest.RSAKeyChange()
		account.Offer{Record: changed}.Write(&halves[i%2])
		account.Offer{Record: account.Record{ID: changed.ID, Key: odd}}.Write(&halves[1-i%2])
	}
	c := b.found(t, `consortium = { period = "4s", lifetime = 12 }`)
	c.install(b.release)
	c.sendAs(7, func(to int) []byte { return halves[to%2] })
	restart := func(numbers ...int) {
		for _, n := range numbers {
			check(t, errors.Join(c.Operator(n).Stop(), c.Operator(n).Start()))
			time.Sleep(time.Second)
		}
	}
	restart(1, 2)
	if c.tryToRegister(1) == nil {
		t.Fatal("the release is not stuck")
	}

	c.install(b.current)
	restart(1, 2, 3, 4, 5, 6)
	for door := 1; door <= 6; door++ {
		check(t, c.tryToRegister(door))
	}
	root := t.TempDir()
	site := httptest.NewServer(http.FileServer(http.Dir(root)))
	defer site.Close()
	check(t, c.Sites.Point(sites.Host{Name: "good.test", HTTP: site.Listener.Addr().String()}))
	c.run(b.current, "", "request", "--policy", c.PolicyPath, "--webroot", root, "--out", filepath.Join(t.TempDir(), "site"), "good.test")
}

func (c consortium) tryToRegister(door int) error {
	ctx, cancel := context.WithTimeout(c.Context(), 3*c.Policy.Period)
	defer cancel()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(c.T, err)
	server, err := acmeclient.Dial(ctx, http.DefaultClient, c.Operator(door).ACME)
	check(c.T, err)
	_, err = server.Register(ctx, key)
	return err
}

type deaf struct{}

func (deaf) Receive(int, []byte) {}
func (deaf) Disconnected(int)    {}

// sendAs stops an operator for good, and sends each of its peers an ACME packet in its name.
func (c consortium) sendAs(number int, packet func(to int) []byte) {
	check(c.T, c.Operator(number).Stop())
	settings, err := config.Load(c.Operator(number).Config)
	check(c.T, err)
	identity, err := settings.Identity()
	check(c.T, err)
	network, err := peer.New(c.Policy, number, identity.Keys.Peer, settings.PeerAddresses(), slog.New(slog.DiscardHandler))
	check(c.T, err)
	network.ReceiveACME = func(int, []byte) {}
	listener, err := net.Listen("tcp", settings.Listen.Peer)
	check(c.T, err)
	ctx, leave := context.WithCancel(c.Context())
	defer leave()
	go func() { _ = network.Run(ctx, listener, deaf{}, http.NotFoundHandler()) }() // It ends with ctx.
	time.Sleep(3 * time.Second)
	for to := range c.Policy.Members().All() {
		if to != number {
			network.Send(to, peer.ACME, packet(to))
		}
	}
	time.Sleep(2 * time.Second)
}
