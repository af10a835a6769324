package operator

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

// idleOperator has been opened on an empty disk, and never run. Its node knows of so many windows.
func idleOperator(t *testing.T, resolver string, windows uint64) *Operator {
	p, keys := policytest.New(policy.Policy{}, 4)
	dir := t.TempDir()
	conf := &config.Config{Policy: filepath.Join(dir, "policy.toml"), Keys: filepath.Join(dir, "key"), Data: filepath.Join(dir, "data")}
	conf.Validation.Resolver = resolver
	if err := errors.Join(os.WriteFile(conf.Policy, p.Marshal(), 0o600), keys[0].Save(conf.Keys), datadir.Init(conf.Data, p, 1)); err != nil {
		t.Fatal(err)
	}
	o, err := Open(conf, slog.New(slog.DiscardHandler), Parts{Space: func(string) (uint64, uint64, error) { return 1e12, 1e12, nil }})
	if err != nil {
		t.Fatal(err)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	s := &session{Operator: o, ctx: ended}
	s.view.Store(&node.Summary{Policy: p, Windows: windows})
	o.session.Store(s)
	return o
}

func TestTheNodeIsToldWhyNoYesCanFollow(t *testing.T) {
	for windows, lacks := range map[uint64]bool{1: false, 2: true} {
		o := idleOperator(t, "127.0.0.1:1", windows)
		if l, failing := o.load(), o.currentHealth().Failing; l.LacksLists != lacks || l.CannotVisit || (failing == "copy of the log") != lacks {
			t.Errorf("with none of %d lists, it lacks some: %t, cannot visit: %t, and its health names %q", windows, l.LacksLists, l.CannotVisit, failing)
		}
	}
	if l := idleOperator(t, "", 0).load(); !l.CannotVisit || !l.DiskFails {
		t.Errorf("with no checker it cannot visit: %t; with its accounts closed its disk fails: %t", l.CannotVisit, l.DiskFails)
	}
}
