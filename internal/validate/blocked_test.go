package validate

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/request"
)

func TestBlockedKeyIsRefused(t *testing.T) {
	for name, keyOf := range map[string]func(*request.Request) []byte{
		"subject": func(r *request.Request) []byte { return r.Key },
		"account": func(r *request.Request) []byte { return r.Account },
	} {
		run(t, name, func(w *world) {
			r, path := w.honestSites("a.test"), filepath.Join(t.TempDir(), "list")
			spki := keyOf(r)
			w.must(os.WriteFile(path, fmt.Appendf(nil, "%x\n", sha256.Sum256(spki[len(spki)-32:])), 0o600))
			w.config.BlockedKeys = []string{path}
			w.check(r, outcome{problem: request.BadPublicKey, detail: "weak or leaked"})
		})
	}
}
