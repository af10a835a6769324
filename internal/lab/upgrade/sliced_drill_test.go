//go:build drill

package upgrade

import (
	"encoding/base64"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
)

// switchOver upgrades a release that has slices. A ready order, a revocation and an amendment are
// under way. A quorum upgrades and issues while the last operator still runs the release.
func (b builds) switchOver(t *testing.T) {
	c := b.found(t, `consortium = { operators = 4, period = "8s", lifetime = 48, mirrors = 1 }`)
	o, site, view := c.newOwner(), t.TempDir(), filepath.Join(t.TempDir(), "view")
	account := c.register(c.Operator(1), o.key)
	c.run(b.release, "", "request", "--policy", c.PolicyPath, "--webroot", o.root, "--out", site, "old.own.test")
	c.amend("--lifetime", "40")
	c.run(b.release, "", "verify", "--policy", c.PolicyPath, "--state", view, filepath.Join(site, "cert.pem"))
	orders, ready, unwanted := []order{o.finalize(o.validate(account))}, o.validate(account), o.finalize(o.validate(account))
	revoked := o.collect(unwanted)[unwanted.name]
	_, err := account.Post(t.Context(), account.Directory.RevokeCert, map[string]string{"certificate": base64.RawURLEncoding.EncodeToString(revoked)}, nil)
	check(t, err)

	c.install(b.current)
	for step, nodes := range [][]*cluster.Node{c.Operators[:3], c.Operators[3:], c.Mirrors} {
		c.stop(nodes...)
		c.start(nodes...)
		c.awaitReady(nodes...)
		for _, door := range []int{1, max(nodes[len(nodes)-1].Number, 2)} {
			orders = append(orders, o.finalize(o.validate(c.register(c.Operator(door), o.key))))
		}
		o.verify(o.collect(orders[len(orders)-2:]...))
		if step == 0 {
			c.awaitRefusal(c.Operator(1), c.Operator(4))
		}
	}
	o.verify(o.collect(append(orders, o.finalize(ready))...))
	c.run(b.current, "", "renew", "--policy", c.PolicyPath, site)
	c.awaitRun("verify", "--policy", c.PolicyPath, "--state", view, "--source", c.Mirrors[0].URL, filepath.Join(site, "cert.pem"))
	c.await(func() error {
		if output, err := c.try(b.current, "verify", "--policy", c.PolicyPath, "--state", view, o.save(revoked)); err == nil || !strings.Contains(output, "revoked") {
			return fmt.Errorf("of the revoked certificate: %s", output)
		}
		return nil
	})
	if lifetime := c.newestPolicy().Lifetime; lifetime != 40 {
		t.Errorf("the lifetime is %d", lifetime)
	}
	c.awaitRun(slices.Concat([]string{"audit", "--policy", c.PolicyPath}, c.URLs(), c.MirrorURLs())...)
	c.wantNothingSetAside()
}

// wantNothingSetAside fails if an operator took the release's data for damaged. It would fetch that again, and answer as ever.
func (c consortium) wantNothingSetAside() {
	c.Helper()
	for _, n := range c.Operators {
		if aside, _ := filepath.Glob(filepath.Join(n.Data, "*.damaged")); len(aside) > 0 {
			c.Errorf("%s has set aside %v", n.Name, aside)
		}
	}
}

// awaitRefusal waits until an operator that has upgraded names one that has not, and that one hears nobody.
func (c consortium) awaitRefusal(upgraded, left *cluster.Node) {
	c.await(func() error {
		if h, _ := upgraded.Health(c.Context()); !slices.ContainsFunc(h.Peers, func(p api.Peer) bool { return p.Operator == left.Number && p.OtherRelease && !p.Up }) {
			return fmt.Errorf("%s has the peers %+v", upgraded.Name, h.Peers)
		}
		if h, _ := left.Health(c.Context()); len(h.Peers) == 0 || slices.ContainsFunc(h.Peers, func(p api.Peer) bool { return p.Up }) {
			return fmt.Errorf("%s has the peers %+v", left.Name, h.Peers)
		}
		return nil
	})
}

// mendAShortOrder upgrades while an order's entry waits for the signature of a validator that is gone.
// The operator that can take its place passed the order, and was down when it was finalized.
func (b builds) mendAShortOrder(t *testing.T) {
	c := b.found(t, `consortium = { operators = 4, period = "20s", lifetime = 48, instant = false }`)
	o := c.newOwner()
	account := c.register(c.Operator(2), o.key)
	var short order
	c.cutBetweenCloses(c.Operators, func() {
		short = o.validate(account)
		c.stop(c.Operator(4))
		o.finalize(short)
	})
	c.install(b.current)
	c.start(c.Operators[1:]...)
	o.verify(o.collect(short))
}
