package export_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/export"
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
