//go:build drill

package upgrade

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// roll upgrades a release that has slices, one operator at a time. A ready order, a revocation
// and an amendment are under way, and both releases issue together at each step.
func (b builds) roll(t *testing.T) {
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
	for _, n := range slices.Concat(c.Operators, c.Mirrors) {
		c.stop(n)
		c.start(n)
		check(t, n.AwaitReady(t.Context()))
		for _, door := range []int{1, 4} {
			orders = append(orders, o.finalize(o.validate(c.register(c.Operator(door), o.key))))
		}
		o.verify(o.collect(orders[len(orders)-2:]...))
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

// Of just a quorum, one has lost its log. The rest have restarted, and still run the release.
func TestKnownBugAnOperatorWithNoLogWaitsForRestartedPeersOfTheLastRelease(t *testing.T) {
	dir := t.TempDir()
	b := builds{fifth, filepath.Join(dir, fifth), buildAll(t, dir, fifth)}
	c := b.found(t, `consortium = { operators = 4, period = "4s", history = 5, history_entries = 10, mirrors = 0 }`)
	peers, last := c.Operators[:2], c.Operator(3)
	for _, n := range c.Operators {
		c.awaitWindow(n, c.FirstBatch+1)
	}
	c.stop(c.Operators...)
	c.start(peers...)
	for _, n := range peers {
		c.await(func() error {
			if health, err := n.Health(t.Context()); health.Published == 0 {
				return fmt.Errorf("%s has not started: %w", n.Name, err)
			}
			return nil
		})
	}
	check(t, os.RemoveAll(filepath.Join(last.Data, "log")))
	c.install(b.current)
	c.start(last)
	due := c.Policy.OpenBatch(time.Now())
	time.Sleep(3 * c.Policy.Period)
	var failure error
	if health, _ := last.Health(t.Context()); health.Published <= due {
		failure = fmt.Errorf("a quorum is up, and publishes nothing: %v", health.Faults)
	}
	knownbug.Shows(t, failure)

	c.stop(peers[0])
	c.start(peers[0]) // which upgrades it
	c.awaitWindow(last, due)
}
