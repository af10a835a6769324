package export_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestMendsDamage(t *testing.T) {
	l, dir := logtest.New(t, 300), t.TempDir()
	run := func() {
		_, err := export.Run(t.Context(), l.Store, export.Options{Dir: dir})
		logtest.Must(t, err)
	}
	run()
	tile := filepath.Join(dir, "1/tile/entries/001")
	good, err := os.ReadFile(tile)
	logtest.Must(t, err)
	mended := func() bool {
		now, err := os.ReadFile(tile)
		return err == nil && bytes.Equal(now, good)
	}
	logtest.FlipBit(t, tile, 1)
	logtest.Must(t, os.Chtimes(tile, time.Time{}, time.Unix(1, 0))) // as a copy from a backup would be
	if run(); !mended() {
		t.Error("a tile that was touched is still damaged")
	}

	logtest.FlipBit(t, tile, 1)
	for runs := 0; !mended(); runs++ {
		if runs == 168 {
			t.Fatal("damage that left no trace is never found")
		}
		logtest.Must(t, os.Chtimes(filepath.Join(dir, ".checked"), time.Time{}, time.Now().Add(time.Hour)))
		l.Append(0, l.Policy().Members())
		run()
	}
}

func TestRunsDoNotOverlap(t *testing.T) {
	l, dir := logtest.New(t, 1), t.TempDir()
	older := l.Fork()
	l.Append(1, l.Policy().Members())
	var second error
	_, err := export.Run(t.Context(), older.Store, export.Options{Dir: dir, Progress: func(int, uint64, uint64) {
		_, second = export.Run(t.Context(), l.Store, export.Options{Dir: dir})
	}})
	if err != nil || second == nil || !strings.Contains(second.Error(), "still running") {
		t.Errorf("the first run: %v; a second during it: %v", err, second)
	}
	_, err = export.Run(t.Context(), l.Store, export.Options{Dir: dir})
	logtest.Must(t, err)
}

func TestTipOwnsUpToEntriesThatTheStoreHasPruned(t *testing.T) {
	l := logtest.New(t, slices.Concat([]int{0, 300, 256}, slices.Repeat([]int{1}, logtest.WindowLength))...)
	pruning := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	logtest.Must(t, pruning.Prune())
	oldest := func(o export.Options, stores ...*logstore.Store) uint64 {
		for _, store := range stores {
			_, err := export.Run(t.Context(), store, o)
			logtest.Must(t, err)
		}
		var tip api.Tip
		data, err := os.ReadFile(filepath.Join(o.Dir, api.PathTip))
		logtest.Must(t, errors.Join(err, json.Unmarshal(data, &tip)))
		return tip.RetainedFrom - tip.OlderKept
	}
	for _, gzip := range []bool{false, true} {
		if got := oldest(export.Options{Dir: t.TempDir(), Gzip: gzip}, l.Store, pruning.Store); got != 1 {
			t.Errorf("an export from before the pruning claims entries from batch %d, want 1", got)
		}
	}
	if got := oldest(export.Options{Dir: t.TempDir()}, pruning.Store); got != 3 {
		t.Errorf("an export from after it claims entries from batch %d, want 3", got)
	}
}

func TestADamagedOldWindowStopsNoExportThatHasIt(t *testing.T) {
	l, dir := logtest.New(t, slices.Repeat([]int{1}, logtest.WindowLength+3)...), t.TempDir()
	run := func() error {
		_, err := export.Run(t.Context(), l.Store, export.Options{Dir: dir})
		return err
	}
	logtest.Must(t, run())
	stored, _ := filepath.Glob(filepath.Join(l.Dir, "windows", "0000000001*"))
	logtest.FlipBit(t, stored[0], 100)
	logtest.Must(t, run())
	logtest.FlipBit(t, filepath.Join(dir, api.WindowPath(1)), 100)
	if run() == nil {
		t.Error("it passes with both copies damaged")
	}
}

func TestAnExportThatRereadsAllGoesPastAnyDamagedWindowThatItHas(t *testing.T) {
	l, dir := logtest.New(t, slices.Repeat([]int{1}, 3*logtest.WindowLength)...), t.TempDir()
	_, err := export.Run(t.Context(), l.Store, export.Options{Dir: dir})
	logtest.Must(t, err)
	stored, _ := filepath.Glob(filepath.Join(l.Dir, "windows", "*"))
	for n, path := range stored[:l.Count()-1] {
		logtest.FlipBit(t, path, 100)
		snapshot, err := logstore.OpenSnapshot(l.Dir, l.Policy(), logtest.Logger(t))
		logtest.Must(t, errors.Join(err, os.RemoveAll(filepath.Join(dir, ".checked"))))
		if _, err := export.Run(t.Context(), snapshot, export.Options{Dir: dir}); err != nil {
			t.Errorf("with window %d damaged: %v", n, err)
		}
		logtest.FlipBit(t, path, 100)
	}
}
