package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/upgrade"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade/upgradetest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

const disks = "testdata/release"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The first release lost its power when all four operators had precommitted to batch 1. One of them
// may have decided it, so this build must leave that batch, and their disks, to the release.
func TestTheReleasesDisks(t *testing.T) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(disks)))
	p, err := policy.Load(filepath.Join(dir, "policy.toml"))
	check(t, err)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var operators sync.WaitGroup
		defer operators.Wait()
		peers := upgradetest.NewPeers()
		for number := range p.Members().All() {
			data, log := filepath.Join(dir, fmt.Sprint("operator-", number)), slog.New(slog.DiscardHandler)
			before := readAll(t, datadir.Layout(data).WAL)
			check(t, os.Chmod(filepath.Join(data, "keys.pem"), 0o600))
			k, err := keys.Load(filepath.Join(data, "keys.pem"))
			check(t, err)
			store, err := logstore.Open(datadir.Layout(data).Log, p, logstore.Config{}, log)
			check(t, err)
			u, err := peers.Open(upgrade.Options{
				Self: number, Data: data, Keys: message.NewKeyring(number, k), Log: store, Logger: log,
				Mark: func() error { t.Errorf("operator %d has left the release", number); return nil },
			})
			check(t, err)
			operators.Go(func() {
				if _, err := u.Start(ctx); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(u.Waiting(), "batch 1: this one has voted") {
					t.Errorf("operator %d: %v, %s", number, err, u.Waiting())
				}
				if err := u.Close(); err != nil || !maps.Equal(before, readAll(t, datadir.Layout(data).WAL)) {
					t.Errorf("operator %d has changed its write-ahead log: %v", number, err)
				}
			})
		}
	})
}

func readAll(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	names, err := os.ReadDir(dir)
	for _, name := range names {
		data, failed := os.ReadFile(filepath.Join(dir, name.Name()))
		files[name.Name()], err = string(data), errors.Join(err, failed)
	}
	if err != nil {
		t.Error(err)
	}
	return files
}
