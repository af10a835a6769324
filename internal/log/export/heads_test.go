package export_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// Each file still parses: as another log's policy, and as a view from far ahead.
func TestABitThatFlipsInThePolicyOrTheViewIsMended(t *testing.T) {
	l := logtest.New(t, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1)
	for path, place := range map[string]func([]byte) int{
		api.PathPolicy: func(b []byte) int { return bytes.Index(b, []byte("op3")) },
		api.PathView:   func(b []byte) int { return bytes.Index(b, binary.BigEndian.AppendUint64(nil, l.Count()-1)) + 5 },
	} {
		o := export.Options{Dir: t.TempDir()}
		_, err := export.Run(t.Context(), l.Store, o)
		logtest.Must(t, err)
		file := filepath.Join(o.Dir, path)
		good, err := os.ReadFile(file)
		logtest.Must(t, err)
		bad := bytes.Clone(good)
		bad[place(bad)] ^= 1
		logtest.Must(t, os.WriteFile(file, bad, 0o644))
		_, err = export.Run(t.Context(), l.Store, o)
		if now, _ := os.ReadFile(file); err != nil || !bytes.Equal(now, good) {
			t.Errorf("%s is not mended: %v", path, err)
		}
	}
}
