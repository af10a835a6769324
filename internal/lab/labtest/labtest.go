// Package labtest gives a test a cluster of real processes, with sites.
package labtest

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

// Options describe the cluster. The zero value is seven operators with a period
// of five seconds.
type Options struct {
	Scenario string // the text of a scenario file
	// These are as in [cluster.Options].
	TLS, Hooks bool
	Name       string
	Elapsed    time.Duration
	Configure  func(operator int, c *config.Config)
}

// Start returns a cluster that is ready. It is closed when the test ends, and
// the test fails if a process has crashed.
func Start(t testing.TB, o Options) *rig.Rig {
	t.Helper()
	s, err := scenario.Parse([]byte(o.Scenario))
	if err != nil {
		t.Fatal(err)
	}
	r, err := rig.Start(t.Context(), s, rig.Options{
		Options:  cluster.Options{Dir: t.TempDir(), TLS: o.TLS, Name: o.Name, Hooks: o.Hooks, Elapsed: o.Elapsed, Configure: o.Configure},
		Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := r.Close(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, n := range r.Local() {
				t.Logf("the end of %s's log:\n%s", n.Name, n.LogTail(10))
			}
		}
	})
	return r
}
