package export_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func exportSnapshot(t *testing.T, l *logtest.Log, o export.Options) error {
	snapshot, err := logstore.OpenSnapshot(l.Dir, l.Policy().Founding(), logtest.Logger(t))
	logtest.Must(t, err)
	_, err = export.Run(t.Context(), snapshot, o)
	return err
}

// wantAudited audits all of an export, as a web server would serve it.
func wantAudited(t *testing.T, l *logtest.Log, o export.Options) {
	t.Helper()
	url := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := os.Stat(filepath.Join(o.Dir, r.URL.Path+".gz")); err == nil {
			r.URL.Path += ".gz"
			w.Header().Set("Content-Encoding", "gzip")
		}
		http.FileServer(http.Dir(o.Dir)).ServeHTTP(w, r)
	}))
	results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy().Founding(), Sources: []string{url}, Grace: time.Millisecond})
	if err != nil || results[0].Verdict != audit.OK {
		t.Errorf("an audit of the export gives %+v, %v", results, err)
	}
}

// The next batch's tiles need this one's hashes and entries.
func TestADamagedBatchStopsNoExportThatHasIt(t *testing.T) {
	for name, harm := range map[string]func(*logtest.Log){
		"its outline": func(l *logtest.Log) {
			stored, err := os.Stat(l.BatchFile(1))
			logtest.Must(t, err)
			l.Damage(1, int(stored.Size())-5)
		},
		"its last bundle": func(l *logtest.Log) { l.Damage(1, 5) },
		"two whole files": func(l *logtest.Log) {
			logtest.Must(t, os.Remove(l.BatchFile(0)))
			logtest.Must(t, os.Remove(l.BatchFile(1)))
		},
	} {
		for _, gzip := range []bool{false, true} {
			l, o := logtest.New(t, 3, 300), export.Options{Dir: t.TempDir(), Gzip: gzip}
			logtest.Must(t, exportSnapshot(t, l, o))
			l.Append(3, logtest.Everyone)
			whole := l.Fork()
			harm(whole)
			if err := exportSnapshot(t, whole, o); err != nil {
				t.Fatalf("with damage to %s: %v", name, err)
			}
			wantAudited(t, l, o)
		}
	}
}

func TestABatchThatBothHaveDamagedStopsTheExport(t *testing.T) {
	l, o := logtest.New(t, 3, 3), export.Options{Dir: t.TempDir()}
	logtest.Must(t, exportSnapshot(t, l, o))
	last := api.Tile{Level: api.EntryLevel, Index: l.Latest().Size / 256, Width: 3}
	l.Append(3, logtest.Everyone)
	l.Damage(1, 5)
	logtest.FlipBit(t, filepath.Join(o.Dir, last.Path()), 1)
	if err := exportSnapshot(t, l, o); err == nil || !strings.Contains(err.Error(), "own copy will not do") {
		t.Errorf("got %v", err)
	}
}
