package owner

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestARevokedCertificateStaysUntilItHasASuccessor(t *testing.T) {
	simulateDays(t, "in both forms, with its key", func(w *world) {
		_, newer := w.twoCertificates()
		before, k := snapshot(w.Dir), &kept{Certificate: newer}
		w.revoke(newer)
		w.bad.Store("a.test", true)
		w.timer()
		w.timer()
		for _, form := range []string{k.file(compactSuffix), k.file(standaloneSuffix)} {
			if got := snapshot(w.Dir)[form+asideSuffix]; got == "" || got != before[form] {
				w.Errorf("%s is not kept", form)
			}
		}
		w.bad.Clear()
		time.Sleep(day)
		w.wantState(w.timer(), Renewed, "")
		if left := must(filepath.Glob(filepath.Join(w.Dir, k.file("*")))); len(left) > 0 {
			w.Errorf("its successor leaves %v", left)
		}
	})
}

func TestASwitchThatIsCutOffLeavesALinkAsItWas(t *testing.T) {
	for _, target := range []string{"../vault/key", "../vault/link", filepath.Join(t.TempDir(), "key")} {
		for done := range 3 + len(pairedFiles) {
			top, key := t.TempDir(), newKeyText()
			f := &folder{dir: filepath.Join(top, "site")}
			put(key, top, "vault/key")
			if filepath.IsAbs(target) {
				put(key, target)
			}
			must(0, os.Mkdir(f.dir, 0o755))
			must(0, os.Symlink("key", filepath.Join(top, "vault/link")))
			must(0, os.Symlink(target, f.path(keyFile)))
			for _, step := range f.switchSteps(map[string][]byte{keyFile: []byte(newKeyText())})[:done] {
				must(0, step())
			}
			held := f.holds(keyFile, []byte(key))
			must(0, f.endSwitch())
			if got, _ := os.Readlink(f.path(keyFile)); got != target || !held {
				t.Errorf("after %d steps, the link to %s leads to %q; it had its key meanwhile: %t", done, target, got, held)
			}
		}
	}
}
