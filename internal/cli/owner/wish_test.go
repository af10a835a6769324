package owner

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAForcedRenewalThatCannotBeNotedSaysToAskAgain(t *testing.T) {
	simulateDays(t, "the note cannot be written", func(w *world) {
		must(0, os.MkdirAll(filepath.Join(w.site(), wishFile, "in the way"), 0o700))
		w.wantState(w.renew(Renewal{Force: true, NewKey: true}, w.Dir)["a.test"], Failed, "give it again")
	})
}
