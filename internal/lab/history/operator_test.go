package history_test

import (
	"log/slog"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

func TestOperatorsGoOnFromOnePast(t *testing.T) {
	p, keys := policytest.New(policy.Policy{Instant: true}, 4)
	past := history.Past{Batches: 3, Entries: 300, Accounts: 10, Keys: []string{"ed25519", "p256", "p384", "rsa2048", "ml-dsa-44"}}
	windows := map[mtc.Hash]bool{}
	for number := 1; number <= 2; number++ {
		data := t.TempDir()
		logtest.Must(t, datadir.Init(data, p, number))
		dir, err := datadir.Open(data, p, number)
		logtest.Must(t, err)
		defer dir.Close()
		logtest.Must(t, past.Write(t.Context(), dir, p, keys))

		store, err := logstore.Open(dir.Log, p, logstore.Config{}, slog.New(slog.DiscardHandler))
		logtest.Must(t, err)
		last := store.Latest()
		windows[last.Hash()] = true
		logtest.Must(t, origins.Inspect(p, dir.Recent, dir.Requests, func(o *origins.Origins) error {
			_, err := o.RequestOf(last.Size - 1)
			return err
		}))
		core, promises, err := slicedriver.Open(slicer.Config{Policy: p, Self: number, Keys: message.NewKeyring(number, keys[number-1]), Boot: 1, Log: slog.New(slog.DiscardHandler)}, wal.Dir(dir.WAL), p.Opening(3))
		logtest.Must(t, err)
		logtest.Must(t, promises.Close())
		if batch := core.Summary().Batch; batch != 3 {
			t.Errorf("operator %d starts in batch %d", number, batch)
		}
	}
	if len(windows) != 1 {
		t.Error("the operators have different windows")
	}
}
