package owner

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
)

func TestASiteVouchesForItsUnfinishedRequest(t *testing.T) {
	simulateDays(t, "until it is dropped", func(w *world) {
		w.cutShort(w.Job)
		key := must(load(&folder{dir: w.Dir}, pendingFile, parsePending)).request.Key
		isKnown := func() bool {
			keys, err := Holdings(w.Policy, []string{w.Dir})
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

// vouchesOnlyFor wants a request's key to count in that request's entries, and nowhere else.
func (w *world) vouchesOnlyFor(p *pending) {
	keys := only(must(Holdings(w.Policy, []string{w.Dir})), func(k logsearch.Key) bool { return k.Hash == sha256.Sum256(p.request.Key) })
	if len(keys) == 0 || slices.ContainsFunc(keys, func(k logsearch.Key) bool { return k.Names != nil || k.Request == nil || *k.Request != p.ID }) {
		w.Errorf("the site vouches for %+v", keys)
	}
}

func TestASiteVouchesForAnEntryThatItNeverHad(t *testing.T) {
	simulateDays(t, "that of a dropped request", func(w *world) {
		w.site()
		job := w.Job
		job.NewKey = true
		w.cutShort(job)
		dropped := must(load(&folder{dir: w.Dir}, pendingFile, parsePending))
		must(Run(w.Context(), w.Job))
		w.vouchesOnlyFor(dropped)
		put("", w.Dir, keysDir, "damaged"+droppedSuffix)
		w.vouchesOnlyFor(dropped)
	})
	simulateDays(t, "another of a revoked certificate's request", func(w *world) {
		f := &folder{dir: w.Dir}
		w.cutShort(w.Job)
		first := must(load(f, pendingFile, parsePending))
		must(Run(w.Context(), w.Job))
		older := f.certificateIn(certificateFile)
		w.renew(Renewal{Force: true, NewKey: true}, w.Dir)
		w.revoke(older.Certificate)
		for range 3 {
			w.renew(Renewal{}, w.Dir)
			w.vouchesOnlyFor(first)
			time.Sleep(day)
		}
	})
}

func TestKnownBugASiteDoesNotVouchForWhatItsClientGotBetweenTwoRuns(t *testing.T) {
	simulateDays(t, "the client has replaced it", func(w *world) {
		c := newStockClient(w)
		c.order("a.test")
		missed := certificateIn(c.theirs, certificateFile).KeyHash
		c.order("a.test")
		c.serves(Renewed, "")
		var alarm error
		if !slices.ContainsFunc(must(Holdings(w.Policy, []string{c.ours})), func(k logsearch.Key) bool { return k.Hash == missed }) {
			alarm = errors.New("its own key is unknown")
		}
		knownbug.Shows(w, alarm)
	})
}
