package owner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// These show what an owner loses to the rules of journal/decisions/site-directory-rules.md.

func TestKnownBugAReloadRunsTwiceInOneRun(t *testing.T) {
	simulateDays(t, "for one site that has changed, and one that is due", func(w *world) {
		log, top := filepath.Join(w.TempDir(), "log"), w.request("a.test", "b.test")
		timer := Renewal{Reload: "echo >> " + log}
		reloads := func() int {
			put("", log)
			w.renew(timer, top)
			return len(must(os.ReadFile(log)))
		}
		w.renew(Renewal{Force: true, Reload: timer.Reload}, top)
		time.Sleep(2 * day)
		if got := reloads(); got != 1 {
			w.Fatalf("with no order to wait for, it ran %d times", got)
		}
		if timer.Force = true; reloads() != 1 {
			w.Fatal("it did not run once for two orders of one batch")
		}
		time.Sleep(2 * day)
		timer.Force = false
		put("", top, "b.test", wishFile)
		var failure error
		if got := reloads(); got > 1 {
			failure = fmt.Errorf("it ran %d times", got)
		}
		knownbug.Shows(w, failure)
	})
}

func TestKnownBugALinkedKeysGroupCannotReadServerPEM(t *testing.T) {
	f, key := &folder{dir: t.TempDir()}, filepath.Join(t.TempDir(), "key")
	put(newKeyText(), key)
	must(0, errors.Join(os.Chmod(key, 0o640), os.Chmod(filepath.Dir(key), 0o700), os.Symlink(key, f.path(keyFile))))
	must(0, f.writeSecret(serverFile, must(os.ReadFile(key))))
	var failure error
	if mode := must(os.Stat(f.path(serverFile))).Mode(); mode != 0o640 {
		failure = fmt.Errorf("server.pem has mode %v", mode)
	}
	knownbug.Shows(t, failure)
}
