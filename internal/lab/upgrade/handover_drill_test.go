//go:build drill

package upgrade

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/policy"
)

// endAStuckHandover upgrades with an amendment on its way. Window n evicts operators 6 and 7, which go.
// Operator 5 then loses its disk, and is rebuilt with the current policy file. Under the second
// release, window n+1 never comes.
func (b builds) endAStuckHandover(t *testing.T) {
	c := b.found(t, `consortium = { period = "10s", lifetime = 48 }`)
	o, next := c.newOwner(), c.evict("6", "7")
	staying, rebuilt := c.Operators[:5], c.Operator(5)
	c.Operator(6).Kill()
	c.Operator(7).Kill()
	receipts := o.submit(c.Operator(1))
	rebuilt.Kill()
	check(t, errors.Join(os.RemoveAll(rebuilt.Data), cluster.ReplaceFile(c.PolicyPath, next.Marshal())))
	c.run(b.release, "", "init", "--config", rebuilt.Config)
	c.start(rebuilt)
	pace.Until(t.Context(), next.Close(next.First()-1).Add(next.Period/2))

	c.stop(staying...)
	c.install(b.current)
	c.start(staying...)
	c.awaitWindow(rebuilt, next.First())
	o.verify(o.wantOutcomes(staying, receipts))
	c.awaitRun("audit", "--policy", c.PolicyPath, c.Operator(1).URL, rebuilt.URL)
}

func keyOf(n *cluster.Node) string { return filepath.Join(filepath.Dir(n.Config), "keys.pem") }

// evict returns the policy without some operators, as soon as a window has recorded it.
func (c consortium) evict(numbers ...string) *policy.Policy {
	c.amend("--remove", strings.Join(numbers, ","))
	return c.newestPolicy()
}

func (c consortium) newestPolicy() *policy.Policy {
	text, err := exec.CommandContext(c.Context(), c.Lantern, "amend", "fetch", "--policy", c.PolicyPath).Output()
	check(c.T, err)
	next, err := policy.Parse(text)
	check(c.T, err)
	return next
}

// amend returns once a window has recorded a change, which the release's commands make.
func (c consortium) amend(change ...string) {
	file := filepath.Join(c.TempDir(), "amendment")
	c.run(c.release, "", append([]string{"amend", "draft", "--policy", c.PolicyPath, "--out", file}, change...)...)
	for _, n := range c.Operators[:c.Policy.Quorum] {
		c.run(c.release, "", "amend", "sign", "--policy", c.PolicyPath, "--key", keyOf(n), file)
	}
	c.run(c.release, "", "amend", "submit", "--policy", c.PolicyPath, file)
}
