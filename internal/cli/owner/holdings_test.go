package owner

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logsearch"
)

func TestASiteVouchesForItsUnfinishedRequest(t *testing.T) {
	simulateDays(t, "until it is dropped", func(w *world) {
		w.cutShort(w.Job)
		key := must(load(&folder{dir: w.Dir}, pendingFile, parsePending)).request.Key
		isKnown := func() bool {
			keys, err := Holdings([]string{w.Dir})
			return slices.ContainsFunc(must(keys, err), func(k logsearch.Key) bool { return bytes.Equal(k.Whole, key) && slices.Equal(k.Names, w.Names) })
		}
		if !isKnown() {
			w.Error("the key of the unfinished request is unknown")
		}
		w.New, w.NewKey = true, true
		if must(Run(w.Context(), w.Job)); isKnown() {
			w.Error("a key that was given up, and may be a thief's, is known")
		}
	})
}
