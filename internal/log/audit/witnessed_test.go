package audit_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/witness"
	"github.com/lantern-trust/lantern/mtc"
)

func TestWitnessesAreDemandedBeforeTheFirstWindowToo(t *testing.T) {
	secret, public, err := note.GenerateKey(rand.Reader, "north.test")
	logtest.Must(t, err)
	signer, err := cosignature.NewSignerForCosignatureV1(secret)
	logtest.Must(t, err)
	file := filepath.Join(t.TempDir(), "witnesses.txt")
	logtest.Must(t, os.WriteFile(file, fmt.Appendf(nil, "witness north %s http://127.0.0.1:1\nquorum north\n", public), 0o600))
	witnesses, err := witness.Load(file)
	logtest.Must(t, err)

	l := logtest.NewDense(t, mtc.Draft5)
	var cosigned atomic.Pointer[[]byte]
	url := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := cosigned.Load(); c != nil && strings.Contains(r.URL.Path, "witness") {
			_, _ = w.Write(*c)
		} else {
			l.Handler.ServeHTTP(w, r)
		}
	}))
	cosign := func(checkpoint []byte) {
		text, _, _ := strings.Cut(string(checkpoint), "\n\n")
		signed, err := note.Sign(&note.Note{Text: text + "\n"}, signer)
		logtest.Must(t, err)
		cosigned.Store(&signed)
	}
	want := func(verdict audit.Verdict, reason string) {
		t.Helper()
		expect(t, l, run(t, l, audit.Options{Witnesses: witnesses, References: []string{url}}, url), verdict, reason)
	}
	want(audit.Unwitnessed, "no checkpoint")
	first := l.Grow(3, l.Policy().Members())
	want(audit.Unwitnessed, "no operator has its cosignature")
	cosign(first.Checkpoint(l.Policy()))
	want(audit.OK, "")
	l.Grow(5, l.Policy().Members())
	want(audit.Unwitnessed, "only an earlier log")
}
