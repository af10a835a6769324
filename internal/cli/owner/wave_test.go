package owner

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestSitesBeyondTheOpenFilesTakeTheNextBatch(t *testing.T) {
	simulateDays(t, "five sites and three locks", func(w *world) {
		top := w.TempDir()
		for i := range 5 {
			dir := filepath.Join(top, fmt.Sprint(i))
			must(0, os.Mkdir(dir, 0o755))
			put(fmt.Sprintf("names = ['s%d.test']\nwebroot = %q\n", i, w.root), dir, settingsFile)
		}
		for _, force := range []bool{false, true} {
			results, batches := w.renew(Renewal{openFiles: 6, Force: force}, top), make(map[int64]bool)
			for _, result := range results {
				w.wantState(result, Renewed, "")
				batches[result.NotAfter.Unix()] = true
			}
			if len(results) != 5 || len(batches) != 2 {
				w.Errorf("%d results in %d batches", len(results), len(batches))
			}
		}
	})
}
