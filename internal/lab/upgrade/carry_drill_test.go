//go:build drill

package upgrade

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
)

// carryOver upgrades with receipts outstanding. Of 3f+1 operators, f were down when those were
// given, and another f upgrade late. So the first f must learn of the requests, and check them.
func (b builds) carryOver(t *testing.T, operators int) {
	c := b.found(t, fmt.Sprintf(`consortium = { operators = %d, period = "8s", lifetime = 48, mirrors = 1 }`, operators))
	f, o := c.Policy.Faults(), c.newOwner()
	late, prompt, holders, absent := c.Operators[:f], c.Operators[f:], c.Operators[:operators-f], c.Operators[operators-f:]
	door, sites, view := prompt[0], t.TempDir(), filepath.Join(t.TempDir(), "view")
	request := func(site string) []string {
		return []string{"request", "--policy", c.PolicyPath, "--operator", fmt.Sprint(door.Number), "--webroot", o.root, "--out", filepath.Join(sites, site), site}
	}

	account, atLateDoor, closed := c.register(door, o.key), c.register(late[0], o.key), c.register(door, c.newKey())
	_, err := closed.Post(t.Context(), closed.URL, map[string]string{"status": "deactivated"}, nil)
	check(t, err)
	settled, orders, unfinalized := o.submit(door), []order{o.finalize(o.validate(account))}, o.validate(account)
	unwanted := o.finalize(o.validate(account))
	c.tryAndGoBack(door)
	c.run(b.release, "", request("old.own.test")...)
	oldCertificate := filepath.Join(sites, "old.own.test", "cert.pem")
	c.run(b.release, "", "verify", "--policy", c.PolicyPath, "--state", view, oldCertificate)

	outstanding := []order{o.validate(account), o.validate(atLateDoor)}
	revoked := o.collect(unwanted)[unwanted.name]
	c.stop(absent...)
	var receipts []receipt
	var interrupted string
	c.cutBetweenCloses(holders, func() {
		if receipts == nil {
			o.finalize(outstanding[0])
			o.finalize(outstanding[1])
		}
		if receipts == nil && b.commit != first { // which has no revocation
			_, err := account.Post(t.Context(), account.Directory.RevokeCert, map[string]string{"certificate": base64.RawURLEncoding.EncodeToString(revoked)}, nil)
			check(t, err)
		}
		receipts, interrupted = slices.Concat(receipts, o.submit(door), o.submit(late[0])), o.name("interrupted")
		c.interrupt(filepath.Join(sites, interrupted), request(interrupted))
	})

	c.install(b.current)
	c.upgradeThroughPowerCuts(prompt)
	c.stop(c.Mirrors...)
	c.start(c.Mirrors...)
	c.run(b.current, "", request(interrupted)...)
	o.verify(o.wantOutcomes(prompt, receipts))
	o.verify(o.collect(append(orders, outstanding[0])...))

	// One of those that are late has lost its disk.
	c.strike(scenario.EmptyDisk, late[len(late)-1])
	c.start(late...)
	o.finalize(unfinalized)
	if _, err := closed.NewOrder(t.Context(), o.name("closed")); !isProblem(err, "unauthorized") {
		t.Errorf("an order from an account that was deactivated: %v", err)
	}
	c.run(b.current, "", "revoke", "--policy", c.PolicyPath, "--key", filepath.Join(sites, "old.own.test", "key.pem"), oldCertificate)
	o.wantOutcomes(c.Operators, append(settled, receipts...))
	o.verify(o.collect(outstanding[1], unfinalized))

	c.awaitRun("verify", "--policy", c.PolicyPath, "--state", view, "--source", c.Mirrors[0].URL, filepath.Join(sites, interrupted, "cert.pem"))
	c.run(b.current, "revoked", "verify", "--policy", c.PolicyPath, "--state", view, oldCertificate)
	if b.commit != first {
		c.run(b.current, "revoked", "verify", "--policy", c.PolicyPath, o.save(revoked))
	}
	c.awaitRun(slices.Concat([]string{"audit", "--policy", c.PolicyPath}, c.URLs(), c.MirrorURLs())...)
	c.stop(door)
	c.run(b.release, "has version 5", "operator", "--config", door.Config)

	again := c.Policy.Edit()
	again.Capacity++
	refounded, err := policy.New(again)
	check(t, err)
	check(t, errors.Join(os.RemoveAll(door.Data), cluster.ReplaceFile(c.PolicyPath, refounded.Marshal())))
	c.run(b.current, "a key signs for one log only", "init", "--config", door.Config)
}

func isProblem(err error, kind string) bool {
	problem, ok := errors.AsType[*acmeclient.Problem](err)
	return ok && problem.Kind() == kind
}

// tryAndGoBack has one operator run this build while no other does, and then the release again.
func (c consortium) tryAndGoBack(n *cluster.Node) {
	c.stop(n)
	c.install(c.current)
	c.start(n)
	c.awaitHealth(n, "has said nothing")
	c.stop(n)
	c.install(c.release)
	c.start(n)
	check(c.T, n.AwaitReady(c.Context()))
}

// interrupt runs the release's lantern until a site's directory has its receipt.
func (c consortium) interrupt(dir string, args []string) {
	command := exec.CommandContext(c.Context(), filepath.Join(c.release, "lantern"), args...)
	check(c.T, command.Start())
	c.await(func() error {
		if pending, _ := os.ReadFile(filepath.Join(dir, "pending.json")); strings.Contains(string(pending), `"holds"`) {
			return nil
		}
		_, err := os.Stat(filepath.Join(dir, "cert.pem"))
		return err
	})
	_ = errors.Join(command.Process.Kill(), command.Wait()) // It may have finished.
}

// upgradeThroughPowerCuts cuts the operators' power as soon as one is about to pledge, and again as soon as one knows slice 0.
func (c consortium) upgradeThroughPowerCuts(nodes []*cluster.Node) {
	for _, file := range []string{"ready", "start"} {
		c.start(nodes...)
		for deadline := time.Now().Add(patience); !slices.ContainsFunc(nodes, func(n *cluster.Node) bool {
			_, err := os.Stat(filepath.Join(n.Data, "wal", file))
			return err == nil
		}); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				c.Fatalf("no operator has written wal/%s", file)
			}
		}
		c.strike(scenario.PowerCut, nodes...)
	}
	c.start(nodes...)
}

// outlastAPause leaves all operators down for longer than the requests' lifetime.
func (b builds) outlastAPause(t *testing.T) {
	c := b.found(t, `consortium = { operators = 4, period = "8s", lifetime = 3 }`)
	o := c.newOwner()
	account := c.register(c.Operator(1), o.key)
	var receipts []receipt
	var orders []order
	c.cutBetweenCloses(c.Operators, func() {
		receipts, orders = append(receipts, o.submit(c.Operator(1))...), append(orders, o.finalize(o.validate(account)))
	})
	pace.Until(t.Context(), c.Policy.Close(c.Policy.OpenBatch(time.Now())+c.Policy.Lifetime+1))
	c.install(b.current)
	c.start(c.Operators...)
	o.verify(o.wantOutcomes(c.Operators, receipts))
	o.verify(o.collect(orders...))
	s, err := client.NewOperator(c.Operator(1).URL, http.DefaultClient).Status(t.Context(), receipts[0].ID, 0)
	if check(t, err); *s.Batch > receipts[0].Batch()+2 { // Its receipt may be of the batch after its own.
		t.Errorf("a request of batch %d is entered in batch %d", receipts[0].Batch(), *s.Batch)
	}
}

// mendAShortEntry upgrades while some entries wait for the signature of a validator that is gone.
func (b builds) mendAShortEntry(t *testing.T) {
	c := b.found(t, `consortium = { operators = 4, period = "8s", lifetime = 48 }`)
	o, staying := c.newOwner(), c.Operators[1:]
	hasten, err := c.Strike(scenario.Event{Action: scenario.SlowValidation, Operators: []int{4}, Delay: tomlfile.Duration{Duration: time.Hour}})
	check(t, err)
	var receipts []receipt
	c.cutBetweenCloses(c.Operators[:1], func() { receipts = o.submit(c.Operator(2))[:1] })
	missed := c.Policy.OpenBatch(time.Now())
	c.awaitWindow(c.Operator(2), missed)
	c.cutBetweenCloses(staying, func() {})
	check(t, hasten())
	c.install(b.current)
	c.start(staying...)
	o.verify(o.wantOutcomes(staying, receipts))

	c.start(c.Operator(1))
	source, err := logclient.New(c.Operator(2).URL, c.Policy, nil)
	check(t, err)
	c.await(func() error {
		w, err := source.Window(t.Context(), missed)
		if err == nil && w.Signers() != c.Policy.Members() {
			err = fmt.Errorf("the release's window %d is signed by %v only", missed, w.Signers())
		}
		return err
	})
}
