package main

import (
	"os"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/policy"
)

func TestABrokenTrailStopsAResumeAndNoHalt(t *testing.T) {
	t.Chdir(t.TempDir())
	c := &config.Config{Policy: "policy.toml", Keys: "key", Data: "data"}
	c.Listen.Admin, c.Listen.Public, c.Listen.Peer, c.Validation.Resolver = "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"
	settings, err := c.Marshal()
	logtest.Must(t, err)
	saveFiles(t, map[string][]byte{"config.toml": settings})
	logtest.Must(t, datadir.Init(c.Data, policytest.NewCA(policy.Policy{}).Policy, 1))
	logtest.Must(t, os.Mkdir(string(trail.In(c.Data)), 0o700))

	expectRun(t, "halt --config config.toml --reason drill", true, "no line in the audit trail")
	expectRun(t, "resume --config config.toml", false, trail.File)
	if reason, err := datadir.Halted(c.Data); reason != "drill" {
		t.Errorf("the halt's reason is %q: %v", reason, err)
	}

	// A start learns from the trail which checks no longer count.
	logtest.Must(t, os.Remove(string(trail.In(c.Data))))
	expectRun(t, "resume --config config.toml", true, "The change is stored")
	if last, err := trail.In(c.Data).Last(trail.Halt, trail.Resume); last.Event != trail.Resume {
		t.Errorf("the end of a halt that had no line has none either: %+v, %v", last, err)
	}
}
