package owner

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
)

func TestKnownBugOneRenewalReloadsTwice(t *testing.T) {
	simulateDays(t, "while its order waits for the close", func(w *world) {
		log := w.file(nil)
		w.Reload = "echo >> " + log
		w.twoCertificates()
		time.Sleep(2 * day)
		put("", log)
		w.renew(Renewal{Force: true}, w.Dir)
		var failure error
		if runs := len(must(os.ReadFile(log))); runs > 1 {
			failure = fmt.Errorf("the command ran %d times", runs)
		}
		knownbug.Shows(w, failure)
	})
}

func TestKnownBugASiteDoesNotVouchForAnEntryThatItNeverHad(t *testing.T) {
	simulateDays(t, "that of a dropped request", func(w *world) {
		w.site()
		job := w.Job
		job.NewKey = true
		w.cutShort(job)
		dropped := must(load(&folder{dir: w.Dir}, pendingFile, parsePending))
		must(Run(w.Context(), w.Job))
		var failure error
		if !slices.ContainsFunc(must(Holdings([]string{w.Dir})), func(k logsearch.Key) bool { return k.Hash == sha256.Sum256(dropped.request.Key) }) {
			failure = fmt.Errorf("entry %d would be a surprise", dropped.Receipt.Index)
		}
		knownbug.Shows(w, failure)
	})
}

func TestKnownBugCertbotsAccountKeyCannotBeRead(t *testing.T) {
	file := filepath.Join(t.TempDir(), "private_key.json")
	put(string(must(jose.JSONWebKey{Key: issuertest.NewKey()}.MarshalJSON())), file)
	_, err := pinKey(file)
	knownbug.Shows(t, err)
}
