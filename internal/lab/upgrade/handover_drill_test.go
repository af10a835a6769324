//go:build drill

package upgrade

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// pledgingCommit is the release whose pledged keys took no part in a handover.
const pledgingCommit = "e9294e5f3e4244c7002ca660bcc5452523d2ebe5"

// Window n evicts operators 6 and 7, which go. Operator 5 then loses its disk, and is rebuilt
// with the current policy file. Under the release, window n+1 never comes.
func TestAnUpgradeEndsAHandoverThatIsStuck(t *testing.T) {
	b := buildFrom(t, pledgingCommit)
	c := b.found(t, `consortium = { period = "6s" }`)
	c.install(b.release)
	next := c.evict("6", "7")
	c.Operator(6).Kill()
	c.Operator(7).Kill()
	id := c.acknowledge(next)

	rebuilt := c.Operator(5)
	rebuilt.Kill()
	check(t, errors.Join(os.RemoveAll(rebuilt.Data), cluster.ReplaceFile(c.PolicyPath, next.Marshal())))
	c.run(b.release, "", "init", "--config", rebuilt.Config)
	check(t, rebuilt.Start())
	pace.Until(t.Context(), next.Close(next.First()))
	key, err := os.ReadFile(keyOf(rebuilt))
	check(t, err)
	if c.publishes(next.First()-1, time.Second) || !strings.Contains(string(key), next.RevisionHash().String()) {
		t.Fatal("the release is not stuck on a pledged key")
	}

	c.install(b.current)
	for _, number := range []int{5, 1, 2, 3, 4} {
		check(t, errors.Join(c.Operator(number).Stop(), c.Operator(number).Start()))
		if batch := max(next.First(), next.OpenBatch(time.Now())); !c.publishes(batch, time.Minute) {
			t.Fatalf("after operator %d's upgrade, batch %d is not published", number, batch)
		}
	}
	status, err := client.NewOperator(rebuilt.URL, http.DefaultClient).Status(t.Context(), id, 0)
	if err != nil || !status.Settled() {
		t.Errorf("the request that had a receipt when the log stopped: %+v, %v", status, err)
	}
	c.run(b.current, "", "audit", "--policy", c.PolicyPath, c.Operator(1).URL, rebuilt.URL)
}

func keyOf(n *cluster.Node) string { return filepath.Join(filepath.Dir(n.Config), "keys.pem") }

// install chooses the build that operators run from their next start.
func (c consortium) install(build string) {
	bin := filepath.Dir(c.Lantern)
	check(c.T, errors.Join(os.Remove(bin), os.Symlink(build, bin)))
}

// evict returns the policy without some operators, as soon as a window has recorded it.
func (c consortium) evict(numbers ...string) *policy.Policy {
	file := filepath.Join(c.TempDir(), "evict.amendment")
	c.run(c.release, "", "amend", "draft", "--policy", c.PolicyPath, "--remove", strings.Join(numbers, ","), "--out", file)
	for _, n := range c.Operators[:c.Policy.Quorum] {
		c.run(c.release, "", "amend", "sign", "--policy", c.PolicyPath, "--key", keyOf(n), file)
	}
	c.run(c.release, "", "amend", "submit", "--policy", c.PolicyPath, file)
	text, err := exec.CommandContext(c.Context(), c.Lantern, "amend", "fetch", "--policy", c.PolicyPath).Output()
	check(c.T, err)
	next, err := policy.Parse(text)
	check(c.T, err)
	return next
}

// acknowledge returns the ID of a request that has a receipt.
func (c consortium) acknowledge(p *policy.Policy) request.ID {
	r := &request.Request{Batch: p.OpenBatch(time.Now()), Method: request.DNS01, Key: issuertest.SPKI(issuertest.NewKey()), Names: []string{"stuck.test"}}
	check(c.T, request.Sign(p, issuertest.NewKey(), r))
	_, errs, err := client.NewOperator(c.Operator(1).URL, http.DefaultClient).Submit(c.Context(), r)
	check(c.T, errors.Join(append(errs, err)...))
	return r.ID(p)
}

// publishes reports whether operator 1 publishes a batch in time.
func (c consortium) publishes(batch uint64, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(c.Context(), within)
	defer cancel()
	return pace.Poll(ctx, 100*time.Millisecond, func() bool {
		health, _ := c.Operator(1).Health(ctx)
		return health.Published > batch
	})
}
